"""Whether a large cluster keeps its leases while its hosts are short of processor time."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

from suite.bench import Bench, Failed, Json, say, sleep_until
from suite.lab import Host, Lab, classes, group
from suite.load import offering

HOSTS_PER_CORE = 7
ACTIVATIONS_PER_HOST = 6
HOSTS_PER_POLLER = 10
SECONDS_PER_CHANGE = 20
LOGGED = {
    "lostLeases": "no longer active",
    "expiredSessions": "expires: it was not renewed",
    "elections": "leads its controller",
    "hostsMarkedDown": "is down: ",
    "configurationsStored": "HeldConfiguration - configuration",
}


def leases(bench: Bench) -> Json:
    """Lost leases and holds among 7 hosts a core, with status polled and changes made."""
    hosts = HOSTS_PER_CORE * len(bench.machine.cores)
    inventory = classes()["inventory"]
    topology = {
        "clusters": {"use": {"hosts": hosts, "racks": 5}},
        "classes": {"inventory": inventory, "escrow": inventory},
        "shards": min(1024, 5 * hosts),
        "heap": f"{bench.machine.heap_mib(hosts, most=512)}MiB",
        "java-options": ["-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"],
    }
    rate = ACTIVATIONS_PER_HOST * hosts
    seconds = bench.seconds(40, 180)
    with (
        group(bench, topology) as lab,
        offering(lab, {"rate": rate, "objects": 20 * rate}, 10, seconds) as load,
    ):
        load.wait_until(0)
        before = _logged(lab)
        end = load.start() + seconds
        polled = lab.hosts()[::HOSTS_PER_POLLER]
        with ThreadPoolExecutor(len(polled) + 1) as pool:
            stall = pool.submit(_longest_stall, end)
            polls = [pool.submit(_poll, host, end) for host in polled]
            changes = _change(lab, end)
        answers = [answered for each in polls for answered in each.result()]
        logged = {what: when - before[what] for what, when in _logged(lab).items()}
        during = {what: when.total() for what, when in logged.items()}
        # A load that is granted nothing has no report.
        say(f"the hosts logged {logged}")
        report = load.report()
    return {
        "hosts": hosts,
        **during,
        "lostLeasesBeforeTheStart": before["lostLeases"].total(),
        "longestStallSeconds": round(stall.result(), 1),
        "lostHolds": report.evicted,
        "refused": report.refused,
        "grantedPerSecond": report.rate,
        "changesMade": f"{sum(changes)} of {len(changes)}",
        "pollsAnswered": f"{sum(answers)} of {len(answers)}",
    }


def _logged(lab: Lab) -> dict[str, Counter[str]]:
    """How many of each in each second."""
    logs = [log.read_text(errors="replace") for log in lab.folder.glob("hosts/*/*/host.log")]
    lines = [line for log in logs for line in log.splitlines()]
    return {
        what: Counter(line[11:19] for line in lines if words in line)
        for what, words in LOGGED.items()
    }


def _longest_stall(end: float) -> float:
    """Of this process, and so at most of the whole machine, which no lease is meant to outlast."""
    longest = 0.0
    while (now := time.time()) < end:
        time.sleep(0.05)
        longest = max(longest, time.time() - now)
    return longest


def _poll(host: Host, end: float) -> list[bool]:
    answered = []
    while time.time() < end:
        due = time.time() + 1
        for path in ("/v1/status", "/v1/repair"):
            try:
                with urlopen(host.http + path, timeout=10) as answer:
                    answer.read()
                answered.append(True)
            except OSError:
                answered.append(False)
        sleep_until(due)
    return answered


def _change(lab: Lab, end: float) -> list[bool]:
    made = []
    while time.time() < end:
        due = min(end, time.time() + SECONDS_PER_CHANGE)
        try:
            version = json.loads(lab.command("config", "show", "--json"))["version"]
            lab.command("config", "inject", "use", "--after", version)
            made.append(True)
        except Failed as failure:
            say(str(failure))
            made.append(False)
        sleep_until(due)
    return made
