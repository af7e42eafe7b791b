"""Adding and retiring clusters under the standard workload."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from suite import world
from suite.api import GameServer, ask, game_server
from suite.bench import Bench, Json, sleep_until, wait_for
from suite.lab import Lab, group
from suite.load import Load, Report, offering

JOINED = ["use", "usc", "uks", "deu", "swe"]
SPARE = "can"
RETIRED = "uks"
HEIR = "deu"
STAYING = [cluster for cluster in JOINED if cluster != RETIRED]
STEADY_SECONDS = 12
ADD_SECONDS = 8
PROBES = 8
HANDOVER_LIMIT_SECONDS = 600


def planned(bench: Bench) -> Json:
    """Adds a cluster, then retires a reachable one that has a fifth of the traffic."""
    return _planned(bench, {}, "local")


def announced(bench: Bench) -> Json:
    """The same with prefetching, and judged by all activations of free objects."""
    return _planned(bench, world.ANNOUNCED, "free")


def _planned(bench: Bench, keys: Json, wait: str) -> Json:
    seconds = STEADY_SECONDS + ADD_SECONDS + bench.seconds(45, 120)
    with _loaded(bench, "inventory", seconds, keys) as (lab, load, claim):
        load.wait_until(STEADY_SECONDS)
        added = time.time()
        ask(lab.hosts(HEIR)[0], "/v1/config/add", {"clusters": [SPARE]})
        load.wait_until(STEADY_SECONDS + ADD_SECONDS)
        retired = time.time()
        figures = _retire(lab, claim, strand=False)
        report = load.report(*STAYING)
    spans = {"add": (added, retired), "retire": (retired, time.time())}
    steady = report.typical_5s(added, wait)
    add = report.worst_5s(added, retired, wait)
    retire = report.worst_5s(retired, time.time(), wait)
    return figures | {
        "steadyP99Ms": steady,
        "steadyWorstRatio": report.worst_5s(0, added, wait) / steady,
        "addP99Ratio": add / steady,
        "retireP99Ratio": retire / steady,
        "changeP99Ratio": max(add, retire) / steady,
        **_waits(report, added, spans),
    }


def outage(bench: Bench) -> Json:
    """Cuts that cluster off, and retires it ten seconds later."""
    with _loaded(bench, "escrow", STEADY_SECONDS + bench.seconds(50, 150)) as (lab, load, claim):
        load.wait_until(STEADY_SECONDS)
        cut = time.time()
        lab.control("cut", RETIRED, ",".join([*STAYING, SPARE]))
        sleep_until(cut + 10)
        retired = time.time()
        figures = _retire(lab, claim, strand=True)
        report = load.report(*STAYING)
    spans = {"dark": (cut, retired), "retire": (retired, time.time())}
    steady = report.typical_5s(before=cut)
    return figures | {
        "steadyP99Ms": steady,
        "steadyWorstRatio": report.worst_5s(0, cut) / steady,
        "darkP99Ratio": report.worst_5s(cut, retired) / steady,
        "retireP99Ratio": report.worst_5s(retired, time.time()) / steady,
        **_waits(report, cut, spans),
    }


def _waits(report: Report, steady_until: float, spans: dict[str, tuple[float, float]]) -> Json:
    """The p99s behind the ratios: of the median 5 s before the change, and of each span's worst."""
    return {
        f"{wait}P99Ms": {"steady": report.typical_5s(steady_until, wait)}
        | {name: report.worst_5s(*span, wait) for name, span in spans.items()}
        for wait in ("local", "protected", "offered")
    } | {"refused": report.refused, "stranded": report.stranded, "evicted": report.evicted}


@contextmanager
def _loaded(
    bench: Bench, probe_class: str, seconds: int, keys: Json | None = None
) -> Iterator[tuple[Lab, Load, Callable[[], object]]]:
    """Also gives a way to claim, at the heir, free objects that live in the cluster to retire."""
    names = [f"{probe_class}/probe-{number}" for number in range(PROBES)]
    topology = world.topology(bench, [*JOINED, SPARE]) | {"joined": JOINED}
    workload = world.workload(JOINED, bench.machine.scaled(3_000)) | (keys or {})
    with group(bench, topology) as lab, ExitStack() as stack:
        with game_server(lab.hosts(RETIRED)[0]) as server:
            for name in names:
                server.visit(name, 0)
        claimants = [stack.enter_context(game_server(lab.hosts(HEIR)[0])) for _ in names]

        def claim() -> object:
            with ThreadPoolExecutor(PROBES) as pool:
                return list(pool.map(GameServer.activate, claimants, names, [1] * PROBES))

        yield lab, stack.enter_context(offering(lab, workload, 25, seconds)), claim


def inherited_records(lab: Lab) -> int:
    counters = (ask(host, "/v1/counters") for host in lab.hosts(HEIR))
    return sum(each.get("handover_inherited", 0) for each in counters)


def is_handed_over(lab: Lab) -> bool:
    status = ask(lab.hosts(HEIR)[0], "/v1/config/status")
    return len(status["unfinished"]) == len(status["stranded"])


def _retire(lab: Lab, claim: Callable[[], object], strand: bool) -> Json:
    """Times count from the operator's request. The handover may outlast the load."""
    began = time.monotonic()
    change = {"clusters": [RETIRED], "heir": HEIR, "strand": strand}
    ask(lab.hosts(HEIR)[0], "/v1/config/retire", change)
    accepted = time.monotonic()
    claim()
    granted = time.monotonic()
    wait_for("the handover", lambda: is_handed_over(lab), HANDOVER_LIMIT_SECONDS, every=1)
    return {
        "acceptedSeconds": accepted - began,
        "grantedSeconds": granted - began,
        "handoverSeconds": time.monotonic() - began,
        "inheritedRecords": inherited_records(lab),
    }
