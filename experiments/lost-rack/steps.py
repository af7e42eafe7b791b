#!/usr/bin/env python3
"""Prints a failover's timeline from the logs of a build with trace.patch."""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

SPAN_MS = 9_000


def show(logs: Iterable[Path], fault_ms: float) -> None:
    steps = defaultdict[str, list[float]](list)
    calls = []
    for log in logs:
        text = log.read_text(errors="replace")
        for at, step, count, more in re.findall(r"^TRACE (\d+) (\S+) (\d+) (.*)", text, re.M):
            since = int(at) - fault_ms
            if step == "call" and 0 <= since < SPAN_MS:
                calls.append((int(count), since - int(count), more))
            elif 0 <= since < SPAN_MS:
                steps[step] += [since] * int(count)
    print(f"{'ms after the fault':20} count  first median   p90   last")
    for times, step in sorted((sorted(times), step) for step, times in steps.items()):
        ranks = (times[int(share * (len(times) - 1))] for share in (0, 0.5, 0.9, 1))
        print(f"{step:18} {len(times):7}", *(f"{each:6.0f}" for each in ranks))
    calls.sort(reverse=True)
    slow = [call for call in calls if call[0] > 1_000]
    print(f"calls over 500 ms: {len(calls)}; over 1 s: {len(slow)}")
    ways = Counter(" ".join(re.findall(r"\b[A-Z]{4,}\b", story)) for _, _, story in slow)
    print("those over 1 s met:", ways.most_common(6))
    for took, began, story in calls[:3] + calls[10:201:95]:
        print(f"  {took} ms from {began:.0f}: {story[:400]}")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit("usage: steps.py SECONDS-SINCE-1970 LOG...")
    show(map(Path, sys.argv[2:]), float(sys.argv[1]) * 1000)
