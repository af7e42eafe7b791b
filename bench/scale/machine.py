"""One machine's part of each step. It touches only its own processes and files."""

import gzip
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from scale import copies, costs, faults, trace
from scale.changes import Operator, sleep_until
from scale.plan import TENURE, Play


class Machine:
    def __init__(self, name: str, lab: Path, out: Path) -> None:
        self.name, self.lab, self.out = name, lab, out
        self.plan = json.loads((out / "plan.json").read_text())
        self.serves = name in json.loads((out / "lab.json").read_text())["machines"]
        self.drives = name in self.plan["drivers"]

    def up(self) -> int:
        if not self.serves:
            return 0
        if not (self.lab / "hosts.json").exists():
            topology = str(self.out / "lab.json")
            return self._lab("up", topology, "--machine", self.name, "--timeout", "5m")
        stopped = [host for host in self._hosts() if not costs.running(host)]
        with ThreadPoolExecutor() as pool:
            ids = map(costs.host_id, stopped)
            return max(pool.map(lambda host: self._lab("start", host), ids), default=0)

    def idle(self) -> int:
        if self.serves:
            self._save("idle.costs", costs.measure(self._hosts(), 20))
        return 0

    def scan(self) -> int:
        if self.serves:
            self._save("copies", [copies.scan(host) for host in self._hosts()])
        return 0

    def preload(self, history: bool, preloaded: int) -> int:
        options = ["--preload-only", "--preloaded", str(preloaded)]
        return self._load("preload", {}, options, history) if self.drives else 0

    def read_back(self, without: list[str]) -> int:
        """The objects of a cluster that is off are asked for at the next one, its heir."""
        clusters = self.plan["workload"]["clusters"]
        names = list(clusters)
        asked = {
            name: next(clusters[each] for each in (names * 2)[place:] if each not in without)
            for place, name in enumerate(names)
        }
        if not self.drives:
            return 0
        return self._load("read-back", {"clusters": asked}, ["--read-back"], history=True)

    def play(self, play: Play) -> int:
        with ThreadPoolExecutor(8) as pool:
            parts = [pool.submit(self._trace, play)]
            if self.serves:
                parts += [pool.submit(self._deal_faults, play), pool.submit(self._watch, play)]
            if self.name == next(iter(self.plan["drivers"])):
                parts.append(pool.submit(self._operate, play))
            status = self._offer(play) if self.drives else 0
            for part in parts:
                part.result()
        return status

    def _offer(self, play: Play) -> int:
        rates = [event for event in play.events if event.kind == "rate"]
        keys = play.workload | {
            "rate": play.rate,
            "warmup": f"{play.warmup}s",
            "duration": f"{play.seconds}s",
            "steps": [{"from": f"{each.second}s", "rate": int(each.what)} for each in rates],
        }
        # The load starts measuring on the next whole second.
        start = time.strftime("%Y-%m-%dT%H:%M:%S.5Z", time.gmtime(play.start_at - 1))
        saved = str(self.out / f"{play.name}.waits")
        options = ["--skip-preload", "--start-at", start, "--save", saved]
        return self._load(play.name, keys, options, history=True)

    def _load(self, name: str, keys: dict[str, Any], options: list[str], history: bool) -> int:
        workload = self.out / f"{name}.workload.json"
        workload.write_text(json.dumps(self.plan["workload"] | keys))
        command = [TENURE, "load", str(workload), "--threads", str(self.plan["threads"])]
        command += self.plan["drivers"][self.name] + options
        calls = self.out / f"{name}.jsonl"
        if history:
            command += ["--history", str(calls), "--sample", str(self.plan["sample"])]
        status = subprocess.run(command, check=False).returncode
        if calls.exists():
            with calls.open("rb") as plain, gzip.open(f"{calls}.gz", "wb", 4) as packed:
                shutil.copyfileobj(plain, packed)
            calls.unlink()
        return status

    def _operate(self, play: Play) -> None:
        self._save(f"{play.name}.events", Operator(self.plan["http"], play).run())

    def _trace(self, play: Play) -> None:
        hosts = self._hosts() if self.serves else []
        # A second early, so that reading the counters is not part of what follows an event.
        moments = [play.time_of(second) - 1 for second in play.phase_bounds()]
        with ThreadPoolExecutor(1) as pool:
            counters = pool.submit(trace.counters, hosts, moments)
            folder = self.lab if self.serves else self.out
            seconds = trace.seconds(hosts, folder, play.time_of(0), play.time_of(play.seconds))
        ids = [costs.host_id(host) for host in hosts]
        whole = {"hosts": ids, "seconds": seconds, "counters": counters.result()}
        (self.out / f"{play.name}.trace.gz").write_bytes(gzip.compress(json.dumps(whole).encode()))

    def _deal_faults(self, play: Play) -> None:
        operator = Operator(self.plan["http"], play)
        faults.deal(play, self.lab, self._hosts, lambda host: self._lab("start", host), operator)

    def _watch(self, play: Play) -> None:
        """Costs are those before the first event; the logs are read after the last."""
        sleep_until(play.time_of(0))
        steady = play.phase_bounds()[1]
        self._save(f"{play.name}.costs", costs.measure(self._hosts(), max(1, steady - 1)))
        sleep_until(play.time_of(play.seconds))
        self._save(f"{play.name}.logs", [costs.read_log(host) for host in self._hosts()])

    def _lab(self, *words: str) -> int:
        command = [TENURE, "lab", *words, "--dir", str(self.lab)]
        status = subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode
        # A lab does not sync its own files, and a power loss soon after would empty them.
        for file in [*self.lab.glob("*.json"), *self.lab.glob("hosts/*/*/host.json")]:
            with file.open("rb") as opened:
                os.fsync(opened)
        return status

    def _hosts(self) -> Any:
        return json.loads((self.lab / "hosts.json").read_text())

    def _save(self, name: str, value: object) -> None:
        (self.out / name).write_text(json.dumps(value))
