"""Writes that no owner makes."""

import itertools
import json
import statistics
import subprocess
import time
import urllib.request
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from calls.clients import ROOT, Client, create, hosts_of, must


def home_of(lab: Path, kind: str, name: str) -> str:
    with urllib.request.urlopen(f"{hosts_of(lab)[0]['http']}/v1/objects/{kind}/{name}") as shown:
        return str(json.load(shown)["home"])


def from_afar(lab: Path, owner: Client, stranger: Client, size: int, rounds: int) -> str:
    name = uuid.uuid4().hex
    create(owner, "inventory", name, "old")
    tag, waits, state = must(stranger, "tag", "inventory", name), [], ""
    for turn in range(rounds):
        state = str(turn % 10) * size
        began = time.perf_counter()
        tag = must(stranger, "update", "inventory", name, tag, state).split()[1]
        waits.append(time.perf_counter() - began)
    home = home_of(lab, "inventory", name)
    if must(owner, "activate", "inventory", name, "fail") != f"{rounds + 1} {state}":
        raise SystemExit(f"{name} is not as it was updated")
    return f"median {1000 * statistics.median(waits):.0f} ms, and it is at {home}"


def from_the_command(lab: Path, owner: Client) -> str:
    create(owner, "inventory", "edited", "old")
    (state := lab / "state").write_text("new")
    host = hosts_of(lab)[0]
    write = [str(ROOT / "bin/tenure"), "object", "write", "inventory/edited", str(state)]
    subprocess.run([*write, "--host", host["http"]], check=True, capture_output=True)
    return f"`object write` at {host['cluster']} leaves it at {home_of(lab, 'inventory', 'edited')}"


def adders(lab: Path, servers: list[Client], kind: str, seconds: int, faults: bool) -> str:
    """The first server's cluster has the object, and its hosts fail one after another."""
    name = uuid.uuid4().hex
    create(servers[0], kind, name, "0")
    end = time.monotonic() + seconds

    def add_often(server: Client) -> Counter[str]:
        outcomes: Counter[str] = Counter()
        while time.monotonic() < end:
            answer = server.ask("add", kind, name, "1")
            outcomes["ok" if answer.startswith("ok") else answer.removeprefix("error ")] += 1
        return outcomes

    with ThreadPoolExecutor(len(servers)) as pool:
        adding = pool.map(add_often, servers)
        struck = strike(lab, home_of(lab, kind, name), end) if faults else 0
        each = list(adding)
    total = sum(each, Counter[str]())
    stored = int(must(servers[0], "activate", kind, name, "fail").split()[1])
    if not total["ok"] <= stored <= total["ok"] + total["UNKNOWN"]:
        raise SystemExit(f"the sum is {stored} after {dict(total)}")
    shares = [outcomes["ok"] for outcomes in each]
    return f"{struck} faults, sum {stored}, answers {dict(total)}, shares {shares}"


def strike(lab: Path, cluster: str, end: float) -> int:
    hosts = [f"{cluster}/{host['name']}" for host in hosts_of(lab) if host["cluster"] == cluster]
    faults = itertools.cycle([("kill", "start"), ("pause", "resume"), ("kill", "start")])
    count = 0
    while time.monotonic() < end - 5:
        for verb in next(faults):
            time.sleep(2.5)
            command = [str(ROOT / "bin/tenure"), "lab", verb, hosts[count % len(hosts)]]
            subprocess.run([*command, "--dir", lab], check=True, capture_output=True)
        count += 1
    return count
