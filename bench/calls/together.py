"""Activating several objects, all or none."""

import statistics
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from calls.clients import Client, create, must


def player(client: Client, objects: int, state: str) -> list[tuple[str, str]]:
    prefix = uuid.uuid4().hex
    names = [(("inventory", "wallet")[i % 2], f"{prefix}-{i}") for i in range(objects)]
    for name in names:
        create(client, *name, state)
    return names


def claim(client: Client, how: str, names: list[tuple[str, str]]) -> str:
    return must(client, "activate-together", how, *(word for name in names for word in name))


def uncontended(client: Client, objects: int, size: int, rounds: int) -> str:
    """One object and several take turns. The first half of the rounds is a warm-up."""
    players = [player(client, objects, "x" * size) for _ in range(10)]
    alone, together = [], []
    for turn in range(2 * rounds):
        names = players[turn % len(players)]
        began = time.perf_counter()
        claim(client, "take", names[:1])  # The line `activate` would add the printing of the state.
        alone.append(time.perf_counter() - began)
        must(client, "release", names[0][1])
        began = time.perf_counter()
        claim(client, "take", names)
        together.append(time.perf_counter() - began)
        for _, name in names:
            must(client, "release", name)
    one, several = (1000 * statistics.median(each[rounds:]) for each in (alone, together))
    return f"one {one:.2f} ms, {objects} {several:.2f} ms: {several / one:.2f} times"


def rivals(servers: list[Client], how: str, logins: int) -> str:
    """Each saves all five objects in its turn, so one that split them would see them differ."""
    names = player(servers[0], 5, "x")
    start = threading.Barrier(len(servers), timeout=90)

    def log_in_often(index: int) -> list[float]:
        server, waits = servers[index], []
        for _ in range(logins):
            start.wait()
            began = time.perf_counter()
            versions = claim(server, how, names[::-1] if index % 2 else names)
            waits.append(time.perf_counter() - began)
            if len(set(versions.split())) != 1:
                raise SystemExit(f"the objects were split: their versions are {versions}")
            for _, name in names:
                must(server, "write-and-release", name, "x")
        return waits

    with ThreadPoolExecutor(len(servers)) as pool:
        waits = sorted(w for each in pool.map(log_in_often, range(len(servers))) for w in each)
    return (
        f"none of {len(waits)} split or failed; median {1000 * statistics.median(waits):.1f} ms,"
        f" longest {1000 * waits[-1]:.0f} ms"
    )
