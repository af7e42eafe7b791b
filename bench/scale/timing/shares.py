"""Divides the time of some machines' cores among computing, sending, the disk and waiting.

The kernel's totals for user and system time are shared out in proportion to what it charged each
thread and program, so the parts add up. A shard loop's own reads of files count as sending.
"""

import math
import re
from collections import Counter

from scale.timing.fleet import Fleet, median
from scale.timing.table import Line

THREADS = {
    "shards": re.compile(r"core"),
    "control": re.compile(r"control"),
    "generator": re.compile(r"tenure-client|load-pacer|ForkJoinPool"),
    "compilers": re.compile(r"C[12] Compiler|Training replay|warming"),
    "collectors": re.compile(r"GC Thread|G1 |Z[A-Z]|VM Thread"),
}
ON_DISK = re.compile(
    r"thread/(disk|read-ahead)/|other/(jbd2|kswapd|kworker-(ext4|flush|writeback|kblockd|loop|dio))"
)
SCRIPT = re.compile(r"other/(python|run/|ss/)")
TICKS_A_SECOND = 100


def of(fleet: Fleet, machines: list[str], start: float, end: float) -> Line:
    """In percent of all their cores' time, but for the last three."""
    spent: Counter[str] = Counter()
    for machine in machines:
        totals = fleet.totals[machine]
        spent.update({key: round(1000 * totals.growth(key, start, end)) for key in totals.columns})

    def total(prefix: str, suffix: str, among: re.Pattern[str] | None = None) -> int:
        keys = (key for key in spent if key.startswith(prefix) and key.endswith(suffix))
        return sum(spent[key] for key in keys if not among or among.search(key))

    percent = 100 / (total("cpu/", "") or math.nan)
    user = percent * (spent["cpu/user"] + spent["cpu/nice"])
    user /= spent["ours/user"] + total("other/", "/user") or math.nan
    system = percent * spent["cpu/system"]
    system /= spent["ours/system"] + total("other/", "/system") or math.nan

    def others(among: re.Pattern[str] | None = None) -> float:
        return user * total("other/", "/user", among) + system * total("other/", "/system", among)

    threads = {name: user * total("thread/", "/user", kind) for name, kind in THREADS.items()}
    own_disk = system * total("thread/", "/system", ON_DISK)
    return {
        "computing": user * spent["ours/user"],
        **{f"of it {name}": share for name, share in threads.items() if share},
        "our system calls": system * spent["ours/system"] - own_disk,
        "interrupts": percent * (spent["cpu/softirq"] + spent["cpu/irq"]),
        "other programs": others() - others(ON_DISK) - others(SCRIPT),
        "disk: system": own_disk + others(ON_DISK),
        "disk: idle for it": percent * spent["cpu/iowait"],
        "this script": others(SCRIPT),
        "stolen": percent * spent["cpu/stolen"],
        "idle": percent * spent["cpu/idle"],
        "some thread waits for a core": _of_time(fleet, machines, ["stalledMs/cpu"], start, end),
        **_shard_loops(fleet, machines, start, end),
    }


def programs(fleet: Fleet, machines: list[str]) -> Line:
    """The core-seconds of the busiest others, throughout, on the mean machine."""
    spent: Counter[str] = Counter()
    for totals in map(fleet.totals.__getitem__, machines):
        for key in totals.named("other/"):
            spent[key.split("/")[1]] += round(totals.growth(key, 0, math.inf))
    return {name: ticks / TICKS_A_SECOND / len(machines) for name, ticks in spent.most_common(10)}


def _shard_loops(fleet: Fleet, machines: list[str], start: float, end: float) -> Line:
    """Of one core, for each host."""
    hosts = Counter(fleet.machine_of.values())
    if not (serving := [each for each in machines if hosts[each]]):
        return {}
    each = sum(hosts[machine] for machine in serving) / len(serving)
    runs = _of_time(fleet, serving, ["thread/core/user", "thread/core/system"], start, end)
    waits = _of_time(fleet, serving, ["thread/core/waitedMs"], start, end)
    return {"a shard loop runs; waits": (runs * 1000 / TICKS_A_SECOND / each, waits / each)}


def _of_time(fleet: Fleet, machines: list[str], keys: list[str], start: float, end: float) -> float:
    """The median machine's milliseconds, in percent of the time."""
    spent = (sum(fleet.totals[m].growth(key, start, end) for key in keys) for m in machines)
    return median(spent) / 10 / (end - start or math.nan)
