"""Classes with no rule at all, in a cluster whose largest rack has half of the hosts."""

from functools import partial
from typing import ClassVar

from .. import disks, group, stock
from ..record import now
from ..service import RECOVERY
from ..stage import Stage

HOME = "use"


class Spread(Stage):
    topology = group.plain({HOME: 8}) | {
        "clusters": {HOME: {"hosts": 8, "rack-sizes": [4, 2, 2]}},
        "classes": {"inventory": {"replicas": group.REPLICAS, "survive": "rack"}},
    }
    promises: ClassVar = {
        "`survive: rack` needs no rule": ["ON_THREE_RACKS", "GRANT_SEES_EVERYTHING", "FULL_SERVICE"]
    }

    def play(self) -> None:
        mended = partial(self.service.unmended, self.lab.hosts[0])
        self.service.demand("FULL_SERVICE", "at rest", mended, now() + RECOVERY)
        stock.lay(self, HOME, stock.names("spread", 200, ["inventory"]))
        self.record.searches += disks.survey(self.lab.hosts, stock.saved(self, "spread"))
        racks = [host.rack for host in self.lab.hosts]
        largest = max(racks, key=racks.count)
        self.record.note(f"destroy {largest}")
        self.lab.switch_off([host for host in self.lab.hosts if host.rack == largest])
        self.service.full_service(now())
