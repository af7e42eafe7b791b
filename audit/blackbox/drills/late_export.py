"""An export stalls during a handover, and its host hears late that the handover has finished."""

import json
import signal
import time
from functools import partial
from typing import ClassVar

from .. import catalog, group, steps, stock
from ..crew import together
from ..record import now
from ..service import HANDOVER, RECOVERY
from ..stage import Stage
from ..stall import stalled

LEAVER, HEIR = "use", "usc"
KEYS = stock.names("held", 1500, ["inventory"])


class LateExport(Stage):
    topology = group.plain({LEAVER: 1, HEIR: 4}) | {
        "shards": 1,
        "classes": {"inventory": {"replicas": 1, "survive": "rack"}},
    }
    promises: ClassVar = {
        "An export that succeeds has every object": ["LEAVER_CLEARS_UP", "EXPORT_OMITS_NOTHING"]
    }

    def play(self) -> None:
        heirs = self.lab.of(HEIR)
        # Other clusters send their news to the first three.
        entrance = [host for host in heirs if [host] != self.lab.leader(HEIR)][-1]
        others = ",".join(str(host) for host in heirs if host is not entrance)
        catalog.Shipment(self, KEYS, [LEAVER]).deliver(self.lab.of(LEAVER), now() + RECOVERY)
        owner = steps.opened(self, LEAVER)
        self.expect("FULL_SERVICE", all(grant.ok for grant in together(owner.activate, KEYS)))
        self.change(partial(self.operators.retire, LEAVER, LEAVER, HEIR))

        def unsettled() -> str:
            return "" if self.lab.get(entrance, "/v1/config/status").body.get("settled") else "no"

        self.service.demand("CHANGE_ACCEPTED", "it settles", unsettled, now() + RECOVERY)
        parts = self.lab.get(entrance, "/v1/catalog/inventory").body["objects"]
        seat = next(part["seat"] for part in parts if part["cluster"] == LEAVER)
        page, file = f"/v1/catalog/inventory/page?seat={seat}&", self.lab.folder.with_name("export")
        request = f"GET {page}".replace("?", r"\?").encode()
        with stalled(
            self.lab, entrance, request, "export", "inventory", str(file), nth=3
        ) as export:
            self.lab.command("cut", str(entrance), others)
            owner.close()
            left = partial(self._left, page)
            self.service.demand("LEAVER_CLEARS_UP", LEAVER, left, now() + HANDOVER + RECOVERY)
            export.send_signal(signal.SIGCONT)
            time.sleep(2)
            self.lab.command("heal")
            self.record.note(f"the export says {export.communicate(timeout=100)[0][-200:]!r}")
        lines = [] if export.returncode else file.read_text().splitlines()
        found = len({json.loads(line)["id"] for line in lines})
        self.expect("EXPORT_OMITS_NOTHING", export.returncode or found == len(KEYS), found)
        again = partial(catalog.export, self, entrance, "inventory")
        self.service.demand("EXPORT_FINISHES", "after healing", again, now() + RECOVERY)
        counts = [len(each.lines) for each in self.record.exports]
        self.expect("EXPORT_OMITS_NOTHING", counts == [len(KEYS)], counts)

    def _left(self, page: str) -> str:
        whole = "hash=0&end=4294967296&cursor=0&rereads"
        body = self.lab.get(self.lab.of(LEAVER)[0], page + whole).body
        return "" if body.get("objects") == [] and body["cursor"] == "0" else str(body)[:200]
