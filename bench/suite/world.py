"""The standard workload's 14 regions, with the lab's published round trips between them."""

import csv
from collections.abc import Sequence

from suite.bench import ROOT, Bench, Json
from suite.lab import classes

# From the busiest down. Those next to each other are neighbours.
REGIONS = [
    "use",
    "usc",
    "usw",
    "bra",
    "uks",
    "deu",
    "swe",
    "uae",
    "ind",
    "sgp",
    "jpn",
    "kor",
    "aus",
    "zaf",
]
HOST_MIB = 400
# Nine in ten roamers and new names are prefetched, two seconds ahead.
ANNOUNCED: Json = {"announced-share": 0.9}


def round_trips() -> dict[str, dict[str, float]]:
    table = ROOT / "cli/src/main/resources/io/tenure/cli/lab/regions.csv"
    rows = csv.DictReader(line for line in table.read_text().splitlines() if line[0] != "#")
    return {row["region"]: {other: float(row[other]) for other in REGIONS} for row in rows}


def topology(bench: Bench, regions: Sequence[str], inventories_survive: str = "rack") -> Json:
    """Three hosts in each region; or one, with one replica, if the machine cannot hold three."""
    hosts = 3 * len(regions)
    machine = bench.machine
    fits = hosts * HOST_MIB <= machine.memory_mib and hosts <= 6 * len(machine.cores)
    each = 3 if fits else 1
    return {
        "clusters": {region: {"hosts": each} for region in regions},
        "classes": classes(inventories_survive, replicas=each),
        "rtt": "azure",
    }


def workload(regions: Sequence[str], rate: int) -> Json:
    return {"clusters": {region: {} for region in regions}, "rate": rate, "objects": 20 * rate}
