"""Game servers on a shipped client: one that competes, and one that only keeps what it has."""

import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from . import states
from .crew import Crew
from .library import LibraryClient
from .record import Call, Tenancy, now
from .roamer import CLASSES, NAMES, OUTSTAY, SIZES
from .stage import Stage

WRITERS = 8  # Of one keeper.


def compete(client: LibraryClient, dice: random.Random, stopping: threading.Event) -> None:
    """One turn with an object that the roamers want too."""
    kind = dice.choice(CLASSES)
    key = kind if dice.random() < 0.1 else f"{kind}/{dice.choice(NAMES)}"
    mode, wait = dice.choices([("fail", 1), ("wait", 2000), ("take", 15_000)], [6, 3, 1])[0]
    if dice.random() < 0.3:
        client.prefetch(f"{kind}/{dice.choice(NAMES)}")
    if key == kind and dice.random() < 0.5:
        grant = client.mint(kind, states.fresh(dice.choice(SIZES)))
    else:
        grant = client.activate(key, mode, wait, create=dice.random() < 0.6)
    if not grant.ok:
        return
    version = grant.version
    sizes = dice.choice((SIZES, [states.ALIKE]))
    for _ in range(dice.randint(0, 3)):
        # An unknown write takes its version: the client repeats it before it sends another.
        version += client.write(grant, version + 1, dice.choice(sizes)).possible
        client.glance(grant)
        if dice.random() < 0.3:
            client.do("read", grant)
    end = now() + (OUTSTAY if dice.random() < 0.03 else 0)
    while client.glance(grant).owned and now() < end and not stopping.wait(0.02):
        pass
    if dice.random() < 0.3:
        client.write(grant, version + 1, release=True)
    else:
        client.do("delete" if dice.random() < 0.1 else "release", grant)
    client.glance(grant)
    if dice.random() < 0.2:
        client.write(grant, version + 1)


@contextmanager
def keeping(stage: Stage, client: LibraryClient, keys: list[str]) -> Iterator[None]:
    """Holds the objects and saves them in turn. Within the block it must lose none."""
    grants = [client.activate(key) for key in keys]
    for grant in grants:
        stage.expect("FULL_SERVICE", grant.ok, grant)
    versions = {grant: grant.version for grant in grants if grant.ok}

    def save(some: list[Call]) -> None:
        for grant in some:
            versions[grant] += client.write(grant, versions[grant] + 1, 1024).ok
            client.glance(grant)
            time.sleep(0.05)

    start = now()
    with Crew() as crew:
        for n in range(WRITERS):
            crew.repeat(partial(save, list(versions)[n::WRITERS]), 0.05)
        yield
    for grant in versions:
        client.do("read", grant)
    stage.record.tenancies.append(Tenancy(tuple(keys), start, now()))
    for grant in versions:
        client.do("release", grant)
