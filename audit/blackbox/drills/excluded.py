"""Operators move a class's states in bulk, and the kernel counts what passes an excluded host."""

import json
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import ClassVar

from .. import group, states, steps, wires
from ..crew import together
from ..lab import Host
from ..record import Record, now
from ..service import RECOVERY
from ..stage import Stage

HOME, AWAY = "use", "usc"
STATE_BYTES, OBJECTS = 100_000, 200


class Excluded(Stage):
    topology = group.plain({HOME: 5, AWAY: 5}, rules=["host != h1"]) | {"shards": 16}
    del topology["classes"]["escrow"]
    topology["classes"]["mail"].update(rules=[])
    own_network = True
    promises: ClassVar = {
        "No backup, restore, import or export passes an excluded host": [
            "OTHER_CLASSES_PASS",
            "NO_STATE_PASSES",
            "THE_REST_IS_RESTORED",
        ]
    }

    def play(self) -> None:
        lab = self.lab
        self._excluded = [host for host in lab.hosts if host.name == "h1"]
        _, named, other, *_ = lab.of(HOME)
        folder = lab.folder.with_name
        saved = {f"p{n}": states.fresh(STATE_BYTES) for n in range(OBJECTS)}
        lines = (
            json.dumps({"id": name, "state": states.encode(state), "home": (HOME, AWAY)[n % 2]})
            for n, (name, state) in enumerate(saved.items())
        )
        folder("states.jsonl").write_text("\n".join(lines))
        self._obey(named, "import", "inventory", str(folder("states.jsonl")))
        self._obey(named, "backup", str(folder("calm")))
        self._obey(named, "export", "inventory", str(folder("exported.jsonl")))
        self._obey(named, "restore", str(folder("calm")), "--overwrite")
        # A command that cannot reach a host turns to others.
        lab.kill([other, lab.of(AWAY)[1]])
        self._obey(named, "backup", str(folder("short")))
        self._obey(named, "restore", str(folder("short")), "--overwrite")
        game = steps.opened(self, HOME, only=[named], record=Record())
        for look in together(game.look, [f"inventory/{name}" for name in saved]):
            self.expect("THE_REST_IS_RESTORED", look.state == saved[look.key.split("/")[1]], look)
        with self._counting() as passed:
            steps.require(self, named, "import", "mail", str(folder("states.jsonl")))
            self.expect("OTHER_CLASSES_PASS", passed() > STATE_BYTES, passed())

    def _obey(self, host: Host, *words: str) -> None:
        with self._counting() as passed:
            attempt = partial(self.lab.refusal, host, *words)
            self.service.demand("FULL_SERVICE", words[0], attempt, now() + RECOVERY)
            self.record.note(f"{words[0]}: {passed()} bytes pass in large packets")
            self.expect("NO_STATE_PASSES", passed() < STATE_BYTES, *words, passed(), "bytes")

    @contextmanager
    def _counting(self) -> Iterator[Callable[[], int]]:
        """Gives the bytes in full packets to or from the excluded hosts' HTTP ports."""
        ports = ", ".join(host.url.rpartition(":")[2] for host in self._excluded)
        rules = "\n".join(
            f"tcp {end} {{ {ports} }} meta length > 1400 counter name passed"
            for end in ("sport", "dport")
        )
        wires.nft(f"""table ip tap {{
            counter passed {{ }}
            chain counting {{ type filter hook input priority 0\n{rules}\n}}
        }}""")
        yield lambda: int(wires.nft("list counter ip tap passed").partition("bytes ")[2].split()[0])
        wires.nft("delete table ip tap")
