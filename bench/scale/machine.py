"""One machine's part of each step. It touches only its own processes and files."""

import json
import lzma
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from scale import copies, costs, faults, logs, plan, sampler, start, trace, waits
from scale.changes import Operator, ask, sleep_until
from scale.plan import TENURE, Play, heir
from scale.results import merge

LOG_ENDS = 4000
HANDOVER_SECONDS = 120
# An import is safe to repeat, and one driver's missing objects would spoil every later step.
IMPORT_TRIES = 3


class Machine:
    def __init__(self, name: str, lab: Path, out: Path) -> None:
        self.name, self.lab, self.out = name, lab, out
        self.plan = plan.read(out)
        self.servers = json.loads((out / "lab.json").read_text())["machines"]
        self.serves = name in self.servers
        self.drives = name in self.plan["drivers"]
        self.operates = name == next(iter(self.plan["drivers"]))

    def up(self) -> int:
        sampler.start(self.name, self.lab, self.out)
        if not self.serves:
            return self._await_group() if self.drives else 0
        if not (self.lab / "hosts.json").exists():
            topology = str(self.out / "lab.json")
            return self._lab("up", topology, "--machine", self.name, "--timeout", "3m")
        stopped = [host for host in self._hosts() if not costs.running(host)]
        with ThreadPoolExecutor() as pool:
            ids = map(costs.host_id, stopped)
            return max(pool.map(lambda host: self._lab("start", host), ids), default=0)

    def sample(self) -> int:
        hosts_each = len(self.plan["hosts"]) / len(self.servers)
        return sampler.Sampler(self.lab, self.out, hosts_each).run()

    def down(self) -> int:
        sampler.stop(self.out)
        if not self.serves:
            return 0
        self._save("logs", [logs.read(host) for host in self._hosts()])
        return self._lab("down")

    def idle(self) -> int:
        if self.serves:
            self._save("idle.costs", costs.measure(self._hosts(), 20))
        return 0

    def scan(self) -> int:
        if self.serves:
            self._save("copies", [copies.scan(host) for host in self._hosts()])
        return 0

    def preload(self, by_calls: bool) -> int:
        if not self.drives:
            return 0
        own = self.plan["drivers"][self.name][1].partition(",")[0]
        imports = ["--import", "--host", self.plan["http"][own]["r1"]]
        return self._load("preload", {}, ["--preload-only"] if by_calls else imports, by_calls)

    def read_back(self, without: list[str], added: list[str]) -> int:
        """The objects of a cluster that is off or new are asked for in the next, where they lie."""
        clusters = self.plan["workload"]["clusters"]
        asked = {
            name: clusters[heir(name, list(clusters), without + (added if name in added else []))]
            for name in clusters
        }
        retired = set(without) & set(clusters)
        if self.serves:
            self._switch_off(retired)
        if not self.drives:
            return 0
        on = self._await_off(retired)
        status = self._load("read-back", {"clusters": asked}, ["--read-back"], history=True)
        if on:
            print(f"FAILED: {', '.join(on)} could not be switched off; the load exited {status}")
        return status or int(bool(on))

    def held(self, ramp: str, p99_ms: float) -> int | None:
        """The greatest rate at which an earlier play served this driver promptly."""
        packed = self.out / f"{ramp}.waits.xz"
        if not packed.exists():
            return None
        with tempfile.TemporaryDirectory() as scratch:
            saved = Path(scratch, "waits")
            saved.write_bytes(waits.unpack(packed.read_bytes()))
            series = merge([saved], ())["series"]
        workload = json.loads((self.out / f"{ramp}.workload.json").read_text())
        return start.held(workload, series, p99_ms)

    def agree(self, play: Play, settle: int, start_in: int) -> Play:
        agreeing = start.Start(self.plan, play.name)
        if self.drives:
            agreeing.ready(self.name, play.rate)
        if self.operates:
            agreeing.decide(settle, start_in)
        decided = agreeing.wait()
        if self.operates:
            self._save(f"{play.name}.start", decided)
            print(play.name, json.dumps(decided), flush=True)
        return play.starting(decided["at"], decided["rate"])

    def play(self, play: Play) -> int:
        with ThreadPoolExecutor(8) as pool:
            parts = [pool.submit(self._trace, play)]
            if self.serves:
                parts += [pool.submit(self._deal_faults, play), pool.submit(self._profile, play)]
            if self.operates:
                parts.append(pool.submit(self._operate, play))
            status = self._offer(play) if self.drives else 0
            for part in parts:
                part.result()
        return status

    def _switch_off(self, retired: set[str]) -> None:
        """Any that the play ended too soon for."""
        url = f"http://{self.plan['http']['use']['r1']}/v1/config/status"
        deadline = time.time() + HANDOVER_SECONDS
        hosts = [host for host in self._hosts() if host["cluster"] in retired]
        while (hosts := list(filter(costs.running, hosts))) and time.time() < deadline:
            safe = ask(url).get("safeToSwitchOff", [])
            for host in hosts:
                if host["cluster"] in safe:
                    os.kill(host["pid"], signal.SIGKILL)
            time.sleep(2)

    def _await_off(self, retired: set[str]) -> list[str]:
        """Gives those in which some rack still answers."""
        deadline = time.time() + HANDOVER_SECONDS
        off: dict[str, float | None] = dict.fromkeys(sorted(retired))
        while (on := [name for name, at in off.items() if not at]) and time.time() < deadline:
            for name in on:
                racks = self.plan["http"][name].values()
                if all("error" in ask(f"http://{host}/v1/http-address") for host in racks):
                    off[name] = time.time()
            # A rack's other machines look as often.
            time.sleep(2)
        self._save("read-back.off", off)
        return on

    def _await_group(self) -> int:
        deadline = time.time() + 200
        for cluster in json.loads((self.out / "lab.json").read_text())["joined"]:
            host = f"http://{random.choice(list(self.plan['http'][cluster].values()))}"
            while (answer := ask(f"{host}/health")).get("error") or not _is_open(host):
                if time.time() > deadline:
                    raise SystemExit(f"FAILED: {cluster} does not serve: {answer}")
                time.sleep(2)
        return 0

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
        saved = self.out / f"{play.name}.waits"
        options = ["--skip-preload", "--start-at", start, "--save", str(saved)]
        status = self._load(play.name, keys, options, history=True)
        _compress(saved, waits.pack)
        return status

    def _load(self, name: str, keys: dict[str, Any], options: list[str], history: bool) -> int:
        workload = self.out / f"{name}.workload.json"
        workload.write_text(json.dumps(self.plan["workload"] | keys))
        command = [TENURE, "load", str(workload), "--threads", str(self.plan["threads"])]
        command += self.plan["drivers"][self.name] + options
        urls = [url for racks in self.plan["http"].values() for url in racks.values()]
        ids = (
            ask(f"http://{url}/v1/status").get("group") for url in random.sample(urls, len(urls))
        )
        os.environ["TENURE_GROUP"] = next(filter(None, ids), "")
        calls = self.out / f"{name}.jsonl"
        if history:
            command += ["--history", str(calls), "--sample", str(self.plan["sample"])]
        status = self._run(name, command, IMPORT_TRIES if "--import" in options else 1)
        _compress(calls, partial(lzma.compress, preset=2))
        return status

    def _run(self, step: str, command: list[str], tries: int = 1) -> int:
        """Keeps what it says, and prints one line, since hundreds of machines print at once."""
        log, began = self.out / f"{step}.log", time.time()
        with log.open("w") as file:
            status, tried = 1, 0
            while status and tried < tries:
                status = subprocess.run(command, stdout=file, stderr=file, check=False).returncode
                tried += 1
        said = log.read_text(errors="replace")
        if len(said) > 2 * LOG_ENDS:
            log.write_text(f"{said[:LOG_ENDS]}\n...\n{said[-LOG_ENDS:]}")
        last = said.strip().rpartition("\n")[2][:300]
        counted = re.search(r"^(?:Preloading|Reading back): (\d+)$", said, re.MULTILINE)
        outcome = {"from": began, "to": time.time(), "status": status, "last": last, "tries": tried}
        self._save(f"{step}.step", outcome | {"objects": int(counted[1]) if counted else 0})
        print(f"FAILED: {last}" if status else f"ok {time.time() - began:.0f} s")
        return status

    def _operate(self, play: Play) -> None:
        self._save(f"{play.name}.events", Operator(self.plan["http"], play).run())

    def _trace(self, play: Play) -> None:
        hosts = self._hosts() if self.serves else []
        whole = trace.follow(hosts, self.lab if self.serves else self.out, play, self.plan)
        whole["machine"] = self.name
        whole["logs"] = [logs.read(host) for host in self._hosts()] if self.serves else []
        self._save(f"{play.name}.trace", whole)

    def _deal_faults(self, play: Play) -> None:
        operator = Operator(self.plan["http"], play)
        faults.deal(play, self.lab, self._hosts, lambda host: self._lab("start", host), operator)

    def _profile(self, play: Play) -> None:
        for event in (each for each in play.events if each.kind == "profile"):
            sleep_until(play.time_of(event.second))
            for host in filter(event.names, self._hosts()):
                self._save(f"{play.name}.{event.second}.stacks", trace.profile(host))

    def _lab(self, *words: str) -> int:
        status = self._run(words[0], [TENURE, "lab", *words, "--dir", str(self.lab)])
        # A lab does not sync its own files, and a power loss soon after would empty them.
        for file in [*self.lab.glob("*.json"), *self.lab.glob("hosts/*/*/host.json")]:
            with file.open("rb") as opened:
                os.fsync(opened)
        return status

    def _hosts(self) -> Any:
        return json.loads((self.lab / "hosts.json").read_text())

    def _save(self, name: str, value: object) -> None:
        (self.out / f"{name}.xz").write_bytes(lzma.compress(json.dumps(value).encode()))


def _is_open(host: str) -> bool:
    """In a large cluster under load, a few shards are always on the move."""
    status = ask(f"{host}/v1/repair")
    shards = [each["shards"] for each in status.get("classes", [])]
    return len(shards) > 1 and status["unavailableShards"] <= sum(shards) // 100


def _compress(file: Path, pack: Callable[[bytes], bytes]) -> None:
    if file.exists():
        Path(f"{file}.xz").write_bytes(pack(file.read_bytes()))
        file.unlink()
