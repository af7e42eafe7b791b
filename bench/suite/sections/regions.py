"""The standard workload on 14 regions."""

import itertools
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from statistics import median, quantiles

from suite import world
from suite.api import ask, game_server
from suite.bench import Bench, Json, run
from suite.lab import Lab, group
from suite.load import offering
from suite.world import REGIONS

WAITS = ["free", "local", "protected", "roaming", "first-ever", "minted", "take-over", "write"]
# Long enough for a new name or a move to be known at every directory copy.
NEWS_SECONDS = 0.2


def tenure(bench: Bench) -> Json:
    """Each kind of wait, and how those that cross regions compare with their round trips."""
    with group(bench, world.topology(bench, REGIONS)) as lab:
        figures = _waits(lab)
        return figures if bench.quick else figures | _journeys(lab)


def all_survive_cluster(bench: Bench) -> Json:
    """The same, with both classes `survive: cluster`."""
    with group(bench, world.topology(bench, REGIONS, "cluster")) as lab:
        return _waits(lab)


def announced(bench: Bench) -> Json:
    """The same, with most of what must come from elsewhere prefetched."""
    with group(bench, world.topology(bench, REGIONS)) as lab:
        return _waits(lab, world.ANNOUNCED)


def misannounced(bench: Bench) -> Json:
    """The same, when a fifth of the prefetches name the wrong object."""
    with group(bench, world.topology(bench, REGIONS)) as lab:
        return _waits(lab, world.ANNOUNCED | {"announced-wrong": 0.2})


def recipes(bench: Bench) -> Json:
    """Trades and logins between two regions, in ms, beside the round trips that each must make."""
    regions = ["use", "usc", "uks", "deu", "jpn", "kor"]
    pairs = [("use", "deu"), ("uks", "jpn"), ("kor", "usc")]
    trips = world.round_trips()
    standby = {at: sorted(trips[at][other] for other in regions)[1] for at in regions}

    def between(lab: Lab, home: str, away: str) -> Json:
        hosts = (lab.hosts(at)[0].address for at in (home, away))
        waits = bench.java_tool("RecipeBench", *hosts)
        fetch = standby[away] + trips[home][away] + standby[home]
        # docs/trades.md counts them.
        trade = 7 * standby[home] + 6 * standby[away] + trips[home][away]
        needed = {
            "trade": trade + fetch,
            "tradeAnnounced": trade,
            "login": fetch,
            "loginAnnounced": 0,
            "loginWhileOnline": fetch + standby[home],
        }
        return {name: {"ms": ms, "tripsMs": needed[name]} for name, ms in waits.items()}

    with (
        group(bench, world.topology(bench, regions, "cluster")) as lab,
        ThreadPoolExecutor() as pool,
    ):
        figures = pool.map(lambda pair: between(lab, *pair), pairs)
        return {"-".join(pair): each for pair, each in zip(pairs, figures, strict=True)}


def transfers(bench: Bench) -> Json:
    """Each call of docs/transfers.md in ms, beside its round trips, and one busy object's rate."""
    regions = ["use", "deu", "jpn"]
    trips = world.round_trips()
    near, far = (sorted(trips[at][other] for other in regions)[1] for at in regions[:2])
    between = trips["use"]["deu"]

    def measure(survive: str, here: float, there: float) -> Json:
        with group(bench, world.topology(bench, regions, survive)) as lab:
            waits = bench.java_tool("TransferBench", *(lab.hosts(at)[0].address for at in regions))
        needed = {
            "write": here,
            "atomicWrite": 2 * here,
            "look": 0,
            "lookAway": between,
            "send": here,
            "letterArrives": 2 * here + 3 * there + 1.5 * between,
            "post": here,
            "postAway": between + here,
            "partyAway": here + between + there,
        }
        timed = {name: {"ms": waits[name], "tripsMs": ms} for name, ms in needed.items()}
        return timed | {"lettersPerSecond": waits["lettersPerSecond"]}

    return {"rack": measure("rack", 0, 0), "cluster": measure("cluster", near, far)}


def ask_all(bench: Bench) -> Json:
    """The same, on experiments/ask-all."""
    modules = ["-Pextras", "-pl", "experiments/ask-all", "-am"]
    run(["mvn", "-q", "-B", "-f", bench.tree / "pom.xml", *modules, "compile"])
    overlay = bench.tree / "experiments/ask-all/target/classes"
    with group(bench, world.topology(bench, REGIONS), overlay=overlay) as lab:
        return _waits(lab)


def _waits(lab: Lab, keys: Json | None = None) -> Json:
    workload = world.workload(REGIONS, lab.bench.machine.scaled(2_000)) | (keys or {})
    seconds = lab.bench.seconds(10, 30)
    with offering(lab, workload, lab.bench.seconds(10, 20), seconds) as load:
        load.wait_until(0)
        sent_before = lab.wide_area_bytes()
        cpu = load.server_cpu_seconds()
        sent = lab.wide_area_bytes() - sent_before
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
        "freeVsLocalP99": report.p99("free") / report.p99("local"),
        "percentOfFree": {
            wait: 100 * report.count(wait) / report.count("free")
            for wait in report.p99s("roaming", "first-ever", "minted")
        },
        "wideAreaBytesEach": sent / seconds / report.rate,
        "firstEverVsFarthestTrip": _spread(first_ever),
    }


def _journeys(lab: Lab) -> Json:
    """Takes an object of each class from every region to every other, and back."""
    tours = list(itertools.product(REGIONS, ["inventory", "escrow"]))
    waits: dict[str, list[float]] = {}
    with ThreadPoolExecutor(len(tours)) as pool:
        for notes in pool.map(lambda tour: list(_journeys_from(lab, *tour)), tours):
            for figure, ms in notes:
                waits.setdefault(figure, []).append(ms)
    return {figure: _spread(values) for figure, values in waits.items()}


def _journeys_from(lab: Lab, home: str, kind: str) -> Iterator[tuple[str, float]]:
    """What each wait has beyond its trips, in ms. A local activation's wait should cover that.

    `Extra` is beyond the old home and the standbys. `OverAllowed` is beyond the nearest directory
    copy too, which a claimant without a right pointer may ask.
    """
    trips = world.round_trips()
    standby = {at: sorted(trips[at].values())[1] if kind == "escrow" else 0 for at in REGIONS}
    others = [region for region in REGIONS if region != home]
    with ExitStack() as stack:
        servers = {at: stack.enter_context(game_server(lab.hosts(at)[0])) for at in REGIONS}

        def extra(name: str, version: int, old: str, new: str) -> float:
            return servers[new].visit(name, version) - trips[old][new] - standby[old] - standby[new]

        names = {away: f"{kind}/{home}-to-{away}" for away in others}
        for name in names.values():
            servers[home].visit(name, 0)
        time.sleep(NEWS_SECONDS)
        # An older product does not say where the copies are, and is allowed no trip to one.
        copies = {
            away: ask(lab.hosts(home)[0], f"/v1/objects/{name}?placement").get("directory", [away])
            for away, name in names.items()
        }
        for away, third in zip(others, others[1:] + others[:1], strict=True):
            name = names[away]
            directory = min(trips[away][copy] for copy in copies[away])
            first_visit = extra(name, 1, home, away)
            yield f"{kind}OutExtraMs", first_visit
            yield f"{kind}OutOverAllowedMs", first_visit - directory
            yield f"{kind}BackExtraMs", extra(name, 2, away, home)
            yield "httpLocalMs", servers[home].visit(name, 3)
            servers[third].visit(name, 4)
            time.sleep(NEWS_SECONDS)
            stale_pointer = extra(name, 5, third, away)
            yield f"{kind}StaleExtraMs", stale_pointer
            yield f"{kind}StaleOverAllowedMs", stale_pointer - directory
            if kind == "inventory":
                yield "httpMintedMs", servers[home].mint(kind).wait_ms


def _spread(values: list[float]) -> Json:
    return {
        "median": median(values),
        "p95": quantiles(values, n=20, method="inclusive")[-1],
        "max": max(values),
    }
