"""Makes a run's configuration changes on time, and watches each event's work until it is done."""

import json
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from typing import Any
from urllib.parse import urlencode, urljoin

from scale.plan import Event, Play, heir

CHANGES = ("add", "retire")
INSIST_SECONDS = 25
_NAMED: dict[str, str] = {}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def ask(url: str, body: object = None, timeout: float = 30) -> Any:
    """Names the group once a host has asked for that."""
    answer = _ask(url, body, timeout)
    if isinstance(answer, dict) and "?group=ID" in str(answer.get("error")):
        group = _ask(urljoin(url, "/v1/status"), None, 30).get("group")
        if group:
            _NAMED["group"] = group
            return _ask(url, body, timeout)
    return answer


def _ask(url: str, body: object, timeout: float) -> Any:
    if _NAMED:
        url += ("&" if "?" in url else "?") + urlencode(_NAMED)
    request = urllib.request.Request(
        url,
        None if body is None else json.dumps(body).encode(),
        {"Content-Type": "application/json"},
    )
    try:
        with urllib.request.urlopen(request, timeout=timeout) as answer:
            return json.loads(answer.read() or "{}")
    except urllib.error.HTTPError as refused:
        return {"error": refused.read().decode()}
    except (OSError, HTTPException) as failed:
        return {"error": str(failed)}


class Operator:
    def __init__(self, http: dict[str, dict[str, str]], play: Play) -> None:
        self.http, self.play = http, play

    def run(self) -> dict[str, Any]:
        with ThreadPoolExecutor(len(self.play.events) + 1) as pool:
            events = list(pool.map(self._follow, self.play.events))
        play = self.play
        return {
            "from": play.time_of(0),
            "seconds": play.seconds,
            "rate": play.rate,
            "events": events,
        }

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
        if event.kind in CHANGES:
            body: dict[str, Any] = {"clusters": [event.what]}
            if event.kind == "retire":
                last = {
                    e.what: e.kind for e in self.play.events if e <= event and e.kind in CHANGES
                }
                gone = [name for name, kind in last.items() if kind == "retire"]
                body |= {"strand": True, "heir": heir(event.what, list(self.http), gone)}
            # The rest of the run depends on it, so it is asked for again, as an operator would.
            while True:
                answer = self._ask("use", f"/v1/config/{event.kind}", body)
                if "version" in answer or time.time() > began + INSIST_SECONDS:
                    break
                seen.setdefault("refusals", []).append(answer["error"][:200])
                time.sleep(2)
            seen |= {"answeredS": round(time.time() - began, 2), "version": answer.get("version")}
            if seen["version"] is None:
                return seen
            seen["unfinished"] = self._count(began, self._unfinished)
        elif event.kind == "off":
            safe = self.await_safe(event.what)
            changes = (each for each in self.play.events if each[1:] == ("retire", event.what))
            since = self.play.time_of(max((each.second for each in changes), default=0))
            seen["safeSAfterRetiring"] = round(time.time() - since, 1) if safe else None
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

    def _ask(self, cluster: str, path: str, body: object = None) -> Any:
        """Asks a host in the first rack, so a run should fail the others."""
        return ask(f"http://{self.http[cluster]['r1']}{path}", body)
