"""A player logs in on a second server, with the recipes of docs/trades.md."""

import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import ClassVar

from .. import group
from ..faults import restart
from ..lab import Lab, LabError
from ..library import addresses, launch
from ..record import now
from ..service import RECOVERY
from ..stage import Stage

HANGS = 240  # Seconds for one order.
PLAYERS = 300

# Microseconds from accepting to the login, and those that the old server takes to stop play.
TIMINGS = [(lag, 20_000) for lag in range(0, 420_000, 7000)]
TIMINGS += [(lag, 0) for lag in range(-3000, 1800, 60)]


class TradeLogin(Stage):
    topology = group.plain(dict.fromkeys(("use", "deu", "usw"), 1), replicas=1)
    topology["classes"]["inventory"]["survive"] = "cluster"
    promises: ClassVar = {
        "A login during a trade duplicates nothing, and loses nothing": [
            "LOGIN_MEETS_A_TRADE",
            "TRADE_IS_WHOLE_OR_UNDONE",
        ]
    }

    def play(self) -> None:
        servers = addresses(self.lab, "use"), addresses(self.lab, "deu")
        with _recipes(self.lab) as order:
            trades = order("trade", *servers, *(f"{lag},{linger}" for lag, linger in TIMINGS))
        for trade in trades:
            _, _, seller, buyer = trade
            right = (seller, sorted(buyer.split(","))) in (
                ("rope", ["coin", "lamp"]),
                ("lamp", ["coin", "rope"]),
            )
            self.expect("TRADE_IS_WHOLE_OR_UNDONE", right, trade)
        endings = Counter((calls, seller) for _, calls, seller, _ in trades)
        self.record.note(f"accept and settle, and the seller's item: {dict(endings)}")
        met = any(calls != "OK,OK" for calls, _ in endings)
        self.expect("LOGIN_MEETS_A_TRADE", met and len(trades) == len(TIMINGS), endings)


class Take(Stage):
    topology = group.plain({"use": 4}) | {"java-options": []}
    promises: ClassVar = {
        "A healthy owner is asked to save before it is taken from": [
            "OWNER_HOLDS_UNTIL_TAKEN",
            "OWNER_IS_ASKED_FIRST",
            "LOGIN_HAS_THE_LAST_SAVE",
        ]
    }

    def play(self) -> None:
        # Either way, a primary may have no connection on which to tell the owner.
        self._round(warm=False, meanwhile=lambda: None)
        self._round(warm=True, meanwhile=self._restart_in_turn)

    def _round(self, warm: bool, meanwhile: Callable[[], None]) -> None:
        hosts = addresses(self.lab, "use")
        with _recipes(self.lab) as order:
            order("hold", hosts, PLAYERS, warm)
            self.record.note(f"{PLAYERS} servers hold a player each")
            meanwhile()
            time.sleep(8)
            logins = order("take", hosts)
        self.expect("OWNER_HOLDS_UNTIL_TAKEN", len(logins) == PLAYERS, len(logins), "logins")
        for login in logins:
            _, before, heard, items = login
            self.expect("OWNER_HOLDS_UNTIL_TAKEN", not before, login)
            self.expect("OWNER_IS_ASKED_FIRST", heard.startswith("leave"), login)
            self.expect("LOGIN_HAS_THE_LAST_SAVE", items == "coin", login)

    def _restart_in_turn(self) -> None:
        for host in self.lab.hosts:
            restart(self.lab, self.record, [host])
            inactive = partial(self.service.inactive, host)
            self.service.demand("EVERY_HOST_ACTIVE", str(host), inactive, now() + RECOVERY)
            time.sleep(4)


@contextmanager
def _recipes(lab: Lab) -> Iterator[Callable[..., list[list[str]]]]:
    """Gives a way to send `Recipes.java` an order, and have the lines of its answer."""
    process = launch(lab, "Recipes.java", "512m")

    def order(*words: object) -> list[list[str]]:
        assert process.stdin and process.stdout
        watchdog = threading.Timer(HANGS, process.kill)
        watchdog.daemon = True
        watchdog.start()
        print(*words, sep="\t", file=process.stdin, flush=True)
        lines: list[list[str]] = []
        for line in process.stdout:
            if line == "\n":
                watchdog.cancel()
                return lines
            lines.append(line.rstrip("\n").split("\t"))
        raise LabError(f"Recipes.java failed or hung at {words[0]}")

    try:
        yield order
    finally:
        process.kill()
        process.wait()
