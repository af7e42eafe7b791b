"""The group under test."""

from collections.abc import Iterable

from .api import Json

CLUSTERS = {"use": (6, 4), "deu": (4, 4), "jpn": (3, 3), "aus": (3, 3)}  # Hosts and racks.
FOUNDERS = ["use", "deu", "jpn"]
REPLICAS = 3
MIB = 1 << 20

# Both share a rack with another host, so no rule needs them.
BANNED = "use/h6"
SMALL = "use/h5"
SMALL_QUOTA = 48 * MIB
MIN_FREE = 16 * MIB


def classes(mail_replicas: int = 3, mail_survives: str = "rack", avoid: str = "h1") -> Json:
    """Operators vary the arguments. What the disks are held to never changes."""
    spread = "at most 1 per rack"
    strict = [spread, f"host != {BANNED}", f"freedisk > {MIN_FREE // MIB}MiB"]
    return {
        "inventory": {
            "replicas": REPLICAS,
            "survive": "rack",
            "rules": [*strict, f"prefer host != {avoid}"],
        },
        "escrow": {"replicas": REPLICAS, "survive": "cluster", "rules": strict},
        "mail": {"replicas": mail_replicas, "survive": mail_survives, "rules": [spread]},
        "ballast": {"replicas": REPLICAS, "survive": "rack", "rules": [spread]},
    }


def topology() -> Json:
    return {
        "clusters": {name: {"hosts": h, "racks": r} for name, (h, r) in CLUSTERS.items()},
        "joined": FOUNDERS,
        "rtt": "azure",
        "shards": 16,
        "hosts": {SMALL: {"quota": f"{SMALL_QUOTA // MIB}MiB"}},
        "java-options": ["-XX:TieredStopAtLevel=1"],
        "classes": classes(),
    }


def plain(hosts: dict[str, int], replicas: int = REPLICAS, rules: Iterable[str] = ()) -> Json:
    """A drill's group: every cluster joined, a rack for each host, and a spread over the racks."""
    placed = {"replicas": replicas, "rules": ["at most 1 per rack", *rules]}
    survives = {"inventory": "rack", "escrow": "cluster", "mail": "rack"}
    return topology() | {
        "clusters": {name: {"hosts": count} for name, count in hosts.items()},
        "joined": list(hosts),
        "hosts": {},
        "classes": {name: placed | {"survive": kind} for name, kind in survives.items()},
    }
