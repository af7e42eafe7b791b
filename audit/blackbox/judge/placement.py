"""Promise 1, from what was found on the disks and from how long slow ones held writes up."""

from ..group import REPLICAS
from ..record import Record
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
    _judge_syncs(record, tally)
    for room in sorted(record.rooms, key=lambda room: room.free):
        tally.check("NO_HOST_PASSES_ITS_THRESHOLD", room.free > room.threshold, room)
    for search in record.searches:
        if any(t.start < search.end and search.write.start < t.end for t in record.tamperings):
            continue
        clusters = grouped(search.copies, lambda copy: copy.cluster)
        placed = {
            cluster
            for cluster, copies in clusters.items()
            if len({copy.rack for copy in copies}) >= REPLICAS
        }
        tally.check("ON_THREE_RACKS", search.home in placed, search.write, search.copies)
        if search.standbys:
            enough = len(placed - {search.home}) >= search.standbys
            tally.check("ON_A_STANDBY", enough, search.write, search.copies)


def _judge_syncs(record: Record, tally: Tally) -> None:
    writes = sorted((c for c in record.calls if c.op == "write"), key=lambda call: call.start)
    for attempts in grouped(writes, lambda call: (call.key, call.state)).values():
        sent = attempts[0].start
        answered = min((call.end for call in attempts if call.ok), default=None)
        for disk in record.slow_disks:
            if answered is not None and disk.start <= sent and answered <= disk.end:
                tally.check("SYNCED_FIRST", answered - sent >= disk.delay, disk, *attempts)
