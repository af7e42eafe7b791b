"""The standard workload on 14 regions."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from statistics import median

from suite import world
from suite.api import game_server
from suite.bench import Bench, Json, run
from suite.lab import Lab, group
from suite.load import offering
from suite.world import REGIONS

WAITS = ["free", "local", "roaming", "first-ever", "minted", "take-over", "write"]


def tenure(bench: Bench) -> Json:
    """Each kind of wait, and how those that cross regions compare with their round trips."""
    with group(bench, world.topology(bench, REGIONS)) as lab:
        figures = _waits(lab)
        return figures if bench.quick else figures | _journeys(lab)


def all_survive_cluster(bench: Bench) -> Json:
    """The same, with both classes `survive: cluster`."""
    with group(bench, world.topology(bench, REGIONS, "cluster")) as lab:
        return _waits(lab)


def ask_all(bench: Bench) -> Json:
    """The same, on experiments/ask-all."""
    modules = ["-Pextras", "-pl", "experiments/ask-all", "-am"]
    run(["mvn", "-q", "-B", "-f", bench.tree / "pom.xml", *modules, "compile"])
    overlay = bench.tree / "experiments/ask-all/target/classes"
    with group(bench, world.topology(bench, REGIONS), overlay=overlay) as lab:
        return _waits(lab)


def _waits(lab: Lab) -> Json:
    workload = world.workload(REGIONS, lab.bench.machine.scaled(2_000))
    seconds = lab.bench.seconds(10, 30)
    with offering(lab, workload, lab.bench.seconds(10, 20), seconds) as load:
        cpu = load.server_cpu_seconds()
        report = load.report()
    trips = world.round_trips()
    first_ever = [
        summary["waits"]["first-ever"]["p50Ms"] / max(trips[region].values())
        for region, summary in report.json["clusters"].items()
        if "first-ever" in summary["waits"]
    ]
    return {
        "hosts": len(lab.hosts()),
        "grantedPerSecond": report.rate,
        "serverCores": cpu / seconds,
        "refused": report.refused,
        "p50Ms": {wait: report.p50(wait) for wait in report.p99s(*WAITS)},
        "p99Ms": report.p99s(*WAITS),
        "firstEverVsFarthestTrip": _spread(first_ever),
    }


def _journeys(lab: Lab) -> Json:
    """Takes an object of each class from every region to every other, and back."""
    with ThreadPoolExecutor(len(REGIONS)) as pool:
        journeys = list(pool.map(lambda home: _journeys_from(lab, home), REGIONS))
    return {kind: _spread([ms for each in journeys for ms in each[kind]]) for kind in journeys[0]}


def _journeys_from(lab: Lab, home: str) -> dict[str, list[float]]:
    """What each wait has beyond the trips to the old home and the standbys, in ms.

    On the way out that leaves the nearest directory copy. The way back follows a pointer.
    """
    trips = world.round_trips()
    standby = {at: sorted(trips[at].values())[1] for at in REGIONS}
    waits: dict[str, list[float]] = {}

    def note(kind: str, wait: float) -> None:
        waits.setdefault(kind, []).append(wait)

    with ExitStack() as stack:
        servers = {at: stack.enter_context(game_server(lab.hosts(at)[0])) for at in REGIONS}
        others = [region for region in REGIONS if region != home]
        for away, kind in itertools.product(others, ["inventory", "escrow"]):
            servers[home].visit(f"{kind}/{home}-to-{away}", 0)
        # A name that is a few milliseconds old is not yet known to be decided at every copy.
        time.sleep(1)
        for away in others:
            for kind, copies in [("inventory", 0.0), ("escrow", standby[home] + standby[away])]:
                name = f"{kind}/{home}-to-{away}"
                allowed = trips[home][away] + copies
                note(f"{kind}OutExtraMs", servers[away].visit(name, 1) - allowed)
                note(f"{kind}BackExtraMs", servers[home].visit(name, 2) - allowed)
            note("httpLocalMs", servers[home].visit(f"inventory/{home}-to-{away}", 3))
            note("httpMintedMs", servers[home].mint("inventory").wait_ms)
    return waits


def _spread(values: list[float]) -> Json:
    return {"median": median(values), "max": max(values)}
