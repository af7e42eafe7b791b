"""Agrees when a play starts, and at what rate, through objects in the group under test."""

import base64
import json
import statistics
import time
from typing import Any

from scale.changes import ask

# Long enough for the others to finish loading.
PATIENCE_SECONDS = 600
STRAGGLER_SECONDS = 45
REFUSED_SHARE = 0.001


class Start:
    def __init__(self, plan: Any, play: str) -> None:
        self.http = {name: f"http://{racks['r1']}" for name, racks in plan["http"].items()}
        self.drivers, self.play = list(plan["drivers"]), play

    def ready(self, driver: str, rate: int) -> None:
        self._post(f"{driver}-ready", rate)

    def decide(self, settle: int, start_in: int) -> None:
        """On the first driver. The rate is one that two in three would offer, as some are slow."""
        rates = sorted(self._await_drivers())
        began = time.time()
        while (short := self._short()) and time.time() < began + settle:
            time.sleep(2)
        decided = {
            "at": int(time.time()) + start_in,
            "rate": rates[len(rates) // 3],
            "settledS": round(time.time() - began),
            "stillShort": short,
        }
        self._post("start", decided)

    def wait(self) -> Any:
        deadline = time.time() + PATIENCE_SECONDS
        while not (decided := self._read("start")):
            if time.time() > deadline:
                raise SystemExit("FAILED: the first driver has named no start")
            time.sleep(2)
        if decided["at"] < time.time() - STRAGGLER_SECONDS:
            raise SystemExit(f"FAILED: {self.play} has been played; give this one another name")
        return decided

    def _await_drivers(self) -> list[int]:
        rates: dict[str, int] = {}
        deadline = time.time() + PATIENCE_SECONDS
        while len(rates) < len(self.drivers) and time.time() < deadline:
            for driver in self.drivers - rates.keys():
                if rate := self._read(f"{driver}-ready"):
                    rates[driver] = rate
            if len(rates) >= 0.9 * len(self.drivers):
                deadline = min(deadline, time.time() + STRAGGLER_SECONDS)
            time.sleep(0.5)
        return list(rates.values())

    def _short(self) -> dict[str, int | None]:
        """The joined clusters with shards that lack a copy or a primary. None is for no answer."""
        short: dict[str, int | None] = {}
        for cluster in ask(f"{self.http['use']}/v1/config").get("clusters", ["use"]):
            status = ask(f"{self.http[cluster]}/v1/repair", timeout=5)
            if "classes" not in status:
                short[cluster] = None
            elif count := max(
                sum(each["underReplicated"] for each in status["classes"]),
                status["unavailableShards"],
            ):
                short[cluster] = count
        return short

    def _post(self, what: str, value: object) -> None:
        state = base64.b64encode(json.dumps(value).encode()).decode()
        batch = {"objects": [{"id": f"{what}-{self.play}", "state": state}]}
        deadline = time.time() + STRAGGLER_SECONDS
        while time.time() < deadline:
            answer = ask(f"{self.http['use']}/v1/catalog/inventory", batch)
            if self._read(what):
                return
            time.sleep(1)
        raise SystemExit(f"FAILED: the group does not store {what}: {answer}")

    def _read(self, what: str) -> Any:
        url = f"{self.http['use']}/v1/objects/inventory/{what}-{self.play}?state"
        state = ask(url).get("state")
        return state and json.loads(base64.b64decode(state))


def held(workload: Any, series: list[Any], p99_ms: float) -> int:
    """The greatest rate of a ramp that was served promptly, or else its least."""
    rates = {0: workload["rate"]} | {int(s["from"][:-1]): s["rate"] for s in workload["steps"]}
    prompt = []
    for (start, rate), end in zip(rates.items(), [*list(rates)[1:], len(series)], strict=True):
        # A queue that grows shows most in the second half.
        late = series[(start + end) // 2 : end]
        refused, granted = (sum(each[key] for each in late) for key in ("refused", "granted"))
        p99s = [each["localP99Ms"] for each in late]
        if refused < REFUSED_SHARE * granted and statistics.median(p99s) <= p99_ms:
            prompt.append(rate)
    return int(max(prompt, default=min(rates.values())))
