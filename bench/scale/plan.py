"""The shape of a run: clusters, racks, the workload, and which machine drives which players."""

import argparse
import json
import lzma
import math
import os
import re
import subprocess
from collections.abc import Collection
from pathlib import Path
from typing import Any, NamedTuple

from scale.costs import host_id

TENURE = os.environ.get("TENURE", str(Path(__file__).resolve().parents[2] / "bin/tenure"))
CLUSTERS = "use usc usw bra uks deu swe uae ind sgp jpn kor aus zaf can".split()  # noqa: SIM905
RACKS_PER_CLUSTER = 4
THRESHOLD_MIB = 2048
RULED_OUT = "use/h17"
LOG_PAUSES = ["-Xlog:async", "-Xlog:gc:stdout:utctime"]
KINDS = (
    "rate",
    "add",
    "retire",
    "freeze",
    "kill",
    "fill",
    "stall",
    "starve",
    "sicken",
    "off",
    "heal",
    "stop",
    "start",
    "mark",
    "cut",
    "profile",
)


class Event(NamedTuple):
    second: int
    kind: str
    what: str

    @staticmethod
    def parse(text: str) -> "Event":
        second, _, rest = text.partition(":")
        kind, _, what = rest.partition("=")
        form = r"\d+|\d+(\.\d+)?x" if kind == "rate" else ".+"
        if not (second.isdigit() and kind in KINDS and re.fullmatch(form, what)):
            raise SystemExit(f"--at {text} is not SECOND:EVENT; see --help")
        return Event(int(second), kind, what)

    def names(self, host: Any) -> bool:
        cluster = host["cluster"]
        known_as = {cluster, f"{cluster}/{host['rack']}", f"{cluster}/{host['name']}"}
        return bool(known_as & set(self.what.split(",")))

    def among(self, hosts: list[Any]) -> "Event":
        """Puts names for a share such as 1%: that many of the hosts, evenly spread, or one."""
        if not re.fullmatch(r"[1-9]\d?%", self.what):
            return self
        count = math.ceil(len(hosts) * int(self.what[:-1]) / 100)
        chosen = (hosts[(2 * i + 1) * len(hosts) // (2 * count)] for i in range(count))
        return self._replace(what=",".join(map(host_id, chosen)))

    def loses_racks(self) -> bool:
        return self.kind in ("freeze", "kill") and "/r" in self.what


class Play(NamedTuple):
    name: str
    start_at: int
    rate: int
    warmup: int
    seconds: int
    events: list[Event]
    workload: dict[str, Any]

    def starting(self, at: int, rate: int) -> "Play":
        """Puts rates for multiples such as 2.5x."""
        events = [
            each._replace(what=str(round(rate * float(each.what[:-1]))))
            if each.kind == "rate" and each.what.endswith("x")
            else each
            for each in self.events
        ]
        return self._replace(start_at=at, rate=rate, events=events)

    def time_of(self, second: int) -> int:
        return self.start_at + self.warmup + second

    def phase_bounds(self) -> list[int]:
        return sorted({0, *(event.second for event in self.events), self.seconds})

    def check(self, hosts: list[Any]) -> None:
        """Before the load starts, since a slip would otherwise show only in the report."""
        for event in self.events:
            if event.second >= self.seconds:
                raise SystemExit(f"{event.kind} at {event.second} s is not within --seconds")
            for who in event.what.split(",") if event.kind not in ("rate", "mark") else []:
                if not any(map(event._replace(what=who).names, hosts)):
                    raise SystemExit(f"{who} is no cluster, rack or host of the plan")


def heir(cluster: str, clusters: list[str], gone: Collection[str]) -> str:
    """Where the load sends a cluster's players: to the next one of the list that is there."""
    return next(each for each in (clusters * 2)[clusters.index(cluster) :] if each not in gone)


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--servers", nargs="+", required=True, help="the machines that run hosts")
    add("--drivers", nargs="+", required=True, help="the machines that offer load")
    add("--hosts", type=int, required=True, help="in all clusters together")
    add("--unit", type=int, default=1, help="racks are multiples of so many hosts, as on a machine")
    add("--least", type=int, default=1, help="the units of the smallest rack; default 1")
    add("--clusters", type=int, default=15, help="up to 15, the default; the last is a spare")
    add("--no-spare", action="store_true", help="join the last cluster too")
    add("--ratio", type=float, default=0.845, help="of a cluster's traffic to the one before")
    add("--retiring", nargs="+", default=[], help="clusters whose heirs get hosts for both")
    add("--objects", type=int, required=True)
    add("--shrink", type=int, default=1, help="makes states this many times smaller, up to 12")
    add("--threads", type=int, default=4, help="on each driver; default 4")
    add("--sample", type=int, default=1, help="record the history of one object in this many")
    add("--lab", type=json.loads, default={}, help="more keys for the lab's file, as JSON")


def apportion(total: int, shares: list[float], least: int) -> list[int]:
    counts = [least] * len(shares)
    for _ in range(total - sum(counts)):
        counts[max(range(len(shares)), key=lambda i: shares[i] / (counts[i] + 0.5))] += 1
    return counts


def clusters(shares: dict[str, float], hosts: int, least: int, unit: int) -> dict[str, Any]:
    """Large clusters get more racks, of unequal sizes. With only three, each holds everything."""
    all_racks = min(hosts // unit, RACKS_PER_CLUSTER * len(shares))
    racks = [
        (name, shares[name] / count * (0.96 if count > 3 else 1) ** (rack - (count - 1) / 2))
        for name, count in zip(shares, apportion(all_racks, list(shares.values()), 3), strict=True)
        for rack in range(count)
    ]
    sizes: dict[str, list[int]] = {name: [] for name in shares}
    units = apportion(hosts // unit, [weight for _, weight in racks], least)
    for (name, _), count in zip(racks, units, strict=True):
        sizes[name].append(count * unit)
    return {name: {"hosts": sum(each), "rack-sizes": each} for name, each in sizes.items()}


def parts(traffic: dict[str, float], drivers: list[str]) -> dict[str, list[str]]:
    """A driver takes neighbouring clusters, since escrows roam only within one process."""
    names = list(traffic)
    count = max(1, min(len(drivers) // 4, len(names) // 2))
    groups = [names[len(names) * i // count : len(names) * (i + 1) // count] for i in range(count)]
    shares = [sum(traffic[name] for name in group) for group in groups]
    options = [
        ["--clusters", ",".join(group), "--part", f"{part + 1}/{processes}"]
        for group, processes in zip(groups, apportion(len(drivers), shares, 1), strict=True)
        for part in range(processes)
    ]
    return dict(zip(drivers, options, strict=True))


def write(args: argparse.Namespace) -> int:
    rules = ["at most 1 per rack", f"host != {RULED_OUT}", f"freedisk > {THRESHOLD_MIB}MiB"]
    shares = {name: args.ratio**place for place, name in enumerate(CLUSTERS[: args.clusters])}
    peaks = dict(shares)
    for name in args.retiring:
        peaks[heir(name, list(shares), args.retiring)] += shares[name]
    sized = clusters(peaks, args.hosts, args.least, args.unit)
    lab = {
        "clusters": sized,
        "joined": list(sized) if args.no_spare else list(sized)[:-1],
        "rtt": "azure",
        "classes": {
            "inventory": {"replicas": 3, "survive": "rack", "rules": rules},
            "escrow": {"replicas": 3, "survive": "cluster", "rules": rules},
        },
        "frozen-disk-readings": True,
        "machines": args.servers,
        "insecure": True,
    } | args.lab
    lab["java-options"] = [*LOG_PAUSES, *args.lab.get("java-options", [])]
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / "lab.json").write_text(json.dumps(lab))
    listing = [TENURE, "lab", "plan", args.out / "lab.json", "--json"]
    hosts = json.loads(subprocess.run(listing, stdout=subprocess.PIPE, check=True).stdout)
    seeds = {name: [host for host in hosts if host["cluster"] == name] for name in sized}
    # The last of each rack, since a cluster's first host leads it and should not be polled.
    for name, members in seeds.items():
        seeds[name] = list({host["rack"]: host for host in members}.values())
    workload = {
        "objects": args.objects,
        "cluster-ratio": args.ratio,
        "state-median": f"{1536 // args.shrink}B",
        "escrow-state-min": f"{300 // args.shrink}B",
        "escrow-state-max": f"{2048 // args.shrink}B",
        "clusters": {name: {"hosts": [host["address"] for host in seeds[name]]} for name in sized},
    }
    plan = {
        "workload": workload,
        "drivers": parts(shares, args.drivers),
        "hosts": [{key: host[key] for key in ("cluster", "rack", "name")} for host in hosts],
        "threads": args.threads,
        "sample": args.sample,
        "http": {name: {host["rack"]: host["http"] for host in seeds[name]} for name in sized},
    }
    (args.out / "plan.xz").write_bytes(lzma.compress(json.dumps(plan).encode()))
    return 0


def read(out: Path) -> Any:
    return json.loads(lzma.decompress((out / "plan.xz").read_bytes()))
