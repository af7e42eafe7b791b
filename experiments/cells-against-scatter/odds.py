#!/usr/bin/env python3
"""How much likelier three failures in a row are to lose a shard in cells than scattered.

A second failure must come while a shard lacks a copy, and a third while it has one. So the rate
goes as the sum, over the fatal sets of hosts, of the integral of the second time over the first.
"""

WAIT, FAILOVER = 10, 0.5
HOSTS, SHARDS, TABLES, CELL = 450, 5_120, 3, 5


def scattered(mib: float, rate: float = 32) -> float:
    """Each fatal set has one shard, which a host of its own copies. One table has the bytes."""
    copying = mib * HOSTS / 3 / SHARDS / rate
    large = WAIT * (FAILOVER + copying) + copying * (FAILOVER + copying / 2)
    return SHARDS * (large + (TABLES - 1) * WAIT * FAILOVER)


def in_cells(mib: float, rate: float, ahead: float) -> float:
    """`ahead` is what the three survivors copy before no shard has one copy, in hosts."""
    first, second = mib / (CELL - 1) / rate, ahead * mib / (CELL - 2) / rate
    return HOSTS / CELL * 10 * (WAIT * (FAILOVER + second) + first * (FAILOVER + second / 2))


print("GiB on a host | 0.5.0 at 30 MiB/s | 55 MiB/s | and last copies first | and one substitute")
for gib in (1, 2, 5, 10, 100):
    ways = ((30, 2), (55, 2), (55, 1), (55, 0.5))
    odds = (in_cells(gib * 1024, *way) / scattered(gib * 1024) for way in ways)
    print(gib, *(f"{each:.1f}" for each in odds), sep=" | ")
