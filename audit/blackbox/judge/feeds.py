"""The feed has every save, in order, and nothing else, unless it tells of a gap."""

import math
from itertools import pairwise

from ..record import Feed, Record
from .fates import Fates
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    fates = Fates(record)
    for feed in record.feeds:
        fed = {change.line.state for change in feed.changes}
        for write in fates.writes:
            if write.key.startswith(f"{feed.kind}/") and fates.saved(write.state):
                by = min((a.end for a in fates.attempts[write.state] if a.ok), default=math.inf)
                excused = any(start <= by and write.start <= end for start, end in feed.gaps)
                tally.check("EVERY_SAVE_IS_FED", write.state in fed or excused, feed, write)
        _judge_lines(feed, fates, tally)


def _judge_lines(feed: Feed, fates: Fates, tally: Tally) -> None:
    confirmed = (change for change in feed.changes if not change.unconfirmed)
    # The changes of a cluster that was said to be behind may come late.
    behind = any(end == math.inf for _, end in feed.gaps)
    for changes in grouped(confirmed, lambda change: change.line.key).values():
        firsts = list(dict.fromkeys(changes))
        for change in (change for change in firsts if change.line.state):
            line = change.line
            sent = any(
                (w.key, w.version) == (line.key, line.version) for w in fates.attempts[line.state]
            )
            tally.check("ONLY_SAVES_ARE_FED", sent and not fates.undone(line.state), change)
        for one, after in pairwise(sorted(firsts, key=lambda c: c.order) if behind else firsts):
            rises = one.order < after.order and one.line.version <= after.line.version
            tally.check("FED_IN_ORDER", rises, one, after)
