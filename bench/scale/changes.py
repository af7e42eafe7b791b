"""Makes a run's configuration changes on time, and watches each event's work until it is done."""

import json
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from scale.plan import Event, Play


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def ask(url: str, body: object = None) -> Any:
    request = urllib.request.Request(
        url,
        None if body is None else json.dumps(body).encode(),
        {"Content-Type": "application/json"},
    )
    try:
        with urllib.request.urlopen(request, timeout=30) as answer:
            return json.loads(answer.read() or "{}")
    except urllib.error.HTTPError as refused:
        return {"error": refused.read().decode()}
    except OSError as failed:
        return {"error": str(failed)}


class Operator:
    def __init__(self, http: dict[str, dict[str, str]], play: Play) -> None:
        self.http, self.play = http, play

    def run(self) -> dict[str, Any]:
        with ThreadPoolExecutor(len(self.play.events) + 1) as pool:
            events = list(pool.map(self._follow, self.play.events))
        return {"from": self.play.time_of(0), "seconds": self.play.seconds, "events": events}

    def await_safe(self, cluster: str) -> bool:
        """False if the run ends before the cluster is safe to switch off."""
        while time.time() < self.play.time_of(self.play.seconds):
            if cluster in self._ask("use", "/v1/config/status").get("safeToSwitchOff", []):
                return True
            time.sleep(2)
        return False

    def _follow(self, event: Event) -> dict[str, Any]:
        began = self.play.time_of(event.second)
        sleep_until(began)
        seen: dict[str, Any] = event._asdict()
        if event.kind in ("add", "retire"):
            body: dict[str, Any] = {"clusters": [event.what]}
            if event.kind == "retire":
                # The heir is where the load sends the retired cluster's players.
                names = list(self.http)
                body |= {"strand": True, "heir": names[(names.index(event.what) + 1) % len(names)]}
            answer = self._ask("use", f"/v1/config/{event.kind}", body)
            seen |= {"answeredS": round(time.time() - began, 2), "version": answer.get("version")}
            if seen["version"] is None:
                return seen | {"refused": answer}
            seen["unfinished"] = self._count(began, self._unfinished)
        elif event.kind == "off":
            safe = self.await_safe(event.what)
            changes = (each for each in self.play.events if each[1:] == ("retire", event.what))
            since = self.play.time_of(max((each.second for each in changes), default=0))
            seen["safeSAfterRetiring"] = round(time.time() - since, 1) if safe else None
        elif event.loses_racks():
            clusters = {rack.partition("/")[0] for rack in event.what.split(",")}
            time.sleep(5)
            seen["backlog"] = self._count(began, lambda: self._backlog(clusters))
        return seen

    def _count(self, began: float, left: Callable[[], int | None]) -> list[tuple[int, int | None]]:
        """What is left every 2 s, until nothing is or the run ends. None is for no answer."""
        counts: list[tuple[int, int | None]] = []
        while time.time() < self.play.time_of(self.play.seconds):
            counts.append((round(time.time() - began), left()))
            if counts[-1][1] == 0:
                break
            time.sleep(2)
        return counts

    def _unfinished(self) -> int | None:
        status = self._ask("use", "/v1/config/status")
        if "unfinished" not in status:
            return None
        return sum(each not in status["stranded"] for each in status["unfinished"])

    def _backlog(self, clusters: set[str]) -> int | None:
        counts = [self._ask(cluster, "/v1/repair").get("replicasToCopy") for cluster in clusters]
        return None if None in counts else sum(counts)

    def _ask(self, cluster: str, path: str, body: object = None) -> Any:
        """Asks a host in the first rack, so a run should fail the others."""
        return ask(f"http://{self.http[cluster]['r1']}{path}", body)
