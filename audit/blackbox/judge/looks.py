"""A look shows the last saved state."""

from ..record import Record
from .fates import Fates
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    fates = Fates(record)
    done = grouped((call for call in record.calls if call.ok), lambda call: call.key)
    for look in (call for call in record.calls if call.op == "look" and call.ok):
        newer = [c for c in done[look.key] if c.end < look.start and c.version > look.version]
        tally.check("LOOK_SEES_EVERYTHING", not newer, *newer[:1], look)
        if look.state:
            sent = any(
                (write.key, write.version) == (look.key, look.version) and write.start < look.end
                for write in fates.attempts[look.state]
            )
            tally.check("LOOK_SHOWS_ONLY_SAVES", sent and not fates.undone(look.state), look)
