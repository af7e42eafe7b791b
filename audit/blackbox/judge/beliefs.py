"""What docs/java-client.md promises of `isOwned`, `onLost` and a call's exceptions."""

from ..record import Record
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    objects = grouped(record.calls, lambda call: call.key)
    for (key, epoch), glances in grouped(record.glances, lambda g: (g.key, g.epoch)).items():
        successors = [c for c in objects[key] if c.op == "activate" and c.ok and c.epoch > epoch]
        endings = [call.end for call in objects[key] if call.epoch == epoch and call.lets_go]
        endings += [glance.end for glance in glances if not glance.owned or glance.losses]
        last = max((g for g in glances if g.owned), key=lambda g: g.start, default=None)
        if last and successors:
            first = min(successors, key=lambda grant: grant.end)
            tally.check("IS_OWNED_ENDS_FIRST", last.start < first.end, last, first)
        if last and endings:
            ended = min(endings)
            tally.check("IS_OWNED_ENDS_FOR_GOOD", last.start < ended, last, f"ended {ended:.3f}")
        twice = [glance for glance in glances if "," in glance.losses]
        tally.check("LOSS_IS_TOLD_ONCE", not twice, *twice[:1])
    for tenancy in record.tenancies:
        for call in filter(tenancy.covers, record.calls):
            tally.check("OWNERS_KEEP_THEIR_OBJECTS", call.ok, call)
        for glance in filter(tenancy.covers, record.glances):
            tally.check("OWNERS_KEEP_THEIR_OBJECTS", glance.owned, glance)
    clients = {glance.session for glance in record.glances}
    for call in (call for call in record.calls if call.session in clients):
        tally.check("ONLY_TENURE_EXCEPTIONS", call.outcome != "EXCEPTION", call)
