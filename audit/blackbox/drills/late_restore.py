"""A restore without --overwrite stalls, while another finishes the job and a game server saves."""

import signal
from typing import ClassVar

from .. import group, steps, stock
from ..record import Record
from ..service import RECOVERY
from ..session import held
from ..stage import Stage
from ..stall import stalled

HOME = "use"
RESTORED, NEW = "inventory/restored", "inventory/new"


class LateRestore(Stage):
    topology = group.plain({HOME: 1}) | {
        "shards": 4,
        "classes": {"inventory": {"replicas": 1, "survive": "rack"}},
    }
    promises: ClassVar = {
        "A restore undoes no write without consent": ["RESTORE_IS_UNFINISHED", "SAVE_STAYS"]
    }
    one_group = False

    def play(self) -> None:
        (host,) = self.lab.hosts
        folder = str(self.lab.folder.with_name("backup"))
        stock.lay(self, HOME, [RESTORED])
        steps.require(self, host, "backup", folder)
        steps.found_again(self)
        restore = ("restore", folder, "--revive-erased")
        with stalled(self.lab, host, b"GET /v1/http-addresses", *restore):
            under_way = self.lab.get(host, "/v1/restore").body
            self.expect("RESTORE_IS_UNFINISHED", under_way.get("backup"), under_way)
        with stalled(self.lab, host, b"GET /v1/classes", *restore) as late:
            steps.require(self, host, *restore)
            owner = steps.opened(self, HOME, record=Record())
            grants = [steps.claim(owner, key, RECOVERY, create=True) for key in (RESTORED, NEW)]
            saves = [owner.save(held(grant)) for grant in grants]
            owner.close()
            late.send_signal(signal.SIGCONT)
            self.record.note(f"the late restore says {late.communicate(timeout=100)[0][-300:]!r}")
        for save in saves:
            look = owner.look(save.key)
            self.expect("SAVE_STAYS", save.ok and look.state == save.state, save, look)
