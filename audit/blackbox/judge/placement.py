"""Promise 1, from what was found on the disks."""

from ..group import REPLICAS
from ..record import Record
from .tally import Tally, grouped


def judge(record: Record, tally: Tally) -> None:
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
