"""Promise 2: an owner that follows the docs has stopped acting before the next one starts."""

import math
from itertools import pairwise

from ..record import Call, Record
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    calls = sorted(record.calls, key=lambda call: call.end)
    sessions = grouped((c for c in calls if not c.key), lambda call: call.session)
    reigns = grouped((c for c in calls if c.epoch), lambda call: (call.key, call.epoch))
    grants = (call for call in calls if call.op == "activate" and call.ok)
    for same_object in grouped(grants, lambda grant: grant.key).values():
        firsts = [same[0] for _, same in sorted(grouped(same_object, lambda g: g.epoch).items())]
        for old, new in pairwise(firsts):
            if old.session != new.session:
                end = min(
                    _let_go(reigns[old.key, old.epoch]), lease_end(old, sessions[old.session])
                )
                overlap = end > max(old.end, new.end)
                tally.check("OWNERS_NEVER_OVERLAP", not overlap, old, f"held to {end:.3f}", new)


def lease_end(grant: Call, session: list[Call]) -> float:
    """When the session's calls first left its owner without a right to act on the grant."""
    end = sent = -math.inf
    for call in session:
        if call.end > max(end, grant.end):
            break
        if (grant.key, grant.epoch) in call.revoked or call.outcome == "SESSION_EXPIRED":
            end = min(end, call.end)
            break
        if call.ok and call.op in ("open", "renew") and call.start >= sent:
            sent = call.start  # An answer that was overtaken takes nothing back.
            end = call.start + (min(call.ttl, call.standing) if grant.needs_standing else call.ttl)
    return min([end, *(call.start for call in session if call.op == "close")])


def _let_go(reign: list[Call]) -> float:
    return min((c.start for c in reign if c.lets_go), default=math.inf)
