"""Objects that are written once and then left alone, so that only the group can lose them."""

import random
from collections.abc import Iterable

from .crew import together
from .judge.tally import grouped
from .record import Call, now
from .service import RECOVERY
from .session import Session, held
from .stage import Stage

SIZES = (16, 200, 1024, 1024, 5000)
LARGE = (70_000, 300_000)


def names(label: str, count: int, kinds: Iterable[str] = ("inventory", "escrow")) -> list[str]:
    return [f"{kind}/{label}-{n}" for kind in kinds for n in range(count)]


def saved(stage: Stage, *labels: str) -> list[Call]:
    """The acknowledged writes and imports, so far, of the objects with these labels."""
    calls = (call for call in stage.record.calls if call.ok and call.op in ("write", "import"))
    return [call for call in calls if any(f"/{label}-" in call.key for label in labels)]


def touch(
    stage: Stage, cluster: str, keys: Iterable[str], ending: str = "release", **options: object
) -> list[Call]:
    """Claims, saves and lets go of each object, and gives the claims. A bare class mints."""
    session = Session(stage.lab, stage.record, cluster, "stock")
    opening = stage.service.demand
    if not opening("FULL_SERVICE", session.label, lambda: session.open().message, now() + RECOVERY):
        return []
    claims = []

    def visit(key: str) -> None:
        claim = session.activate(key, 0, **options) if "/" in key else session.activate(key)
        claims.append(claim)
        if claim.ok:
            holding, dice = held(claim), random.Random(key)
            session.save(holding, dice.choice(LARGE if dice.random() < 0.04 else SIZES))
            session.do(ending, holding)

    keys = list(keys)
    # A session's mints must use rising request numbers.
    for kind in (key for key in keys if "/" not in key):
        visit(kind)
    together(visit, [key for key in keys if "/" in key])
    session.close()
    return claims


def lay(stage: Stage, cluster: str, keys: Iterable[str], ending: str = "release") -> list[str]:
    """Creates or fetches the objects at a time when nothing stands in the way."""
    claims = touch(stage, cluster, keys, ending, create=True)
    for claim in claims:
        stage.expect("FULL_SERVICE", claim.ok, claim)
    return [claim.key for claim in claims if claim.ok]


def outcomes(calls: Iterable[Call]) -> str:
    """For notes: how many ended in each way, and one message of each."""
    alike = grouped(calls, lambda call: call.outcome)
    return "; ".join(f"{len(c)} {outcome} {c[0].message}".strip() for outcome, c in alike.items())
