"""One machine's part of each step. It touches only its own processes and files."""

import base64
import json
import lzma
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from scale import copies, costs, faults, logs, trace
from scale.changes import Operator, ask, sleep_until
from scale.plan import RULED_OUT, TENURE, Play, heir

LOG_ENDS = 4000


class Machine:
    def __init__(self, name: str, lab: Path, out: Path) -> None:
        self.name, self.lab, self.out = name, lab, out
        self.plan = json.loads((out / "plan.json").read_text())
        self.serves = name in json.loads((out / "lab.json").read_text())["machines"]
        self.drives = name in self.plan["drivers"]
        self.operates = name == next(iter(self.plan["drivers"]))

    def up(self) -> int:
        if not self.serves:
            return self._await_group() if self.drives else 0
        if not (self.lab / "hosts.json").exists():
            topology = str(self.out / "lab.json")
            return self._lab("up", topology, "--machine", self.name, "--timeout", "3m")
        stopped = [host for host in self._hosts() if not costs.running(host)]
        with ThreadPoolExecutor() as pool:
            ids = map(costs.host_id, stopped)
            return max(pool.map(lambda host: self._lab("start", host), ids), default=0)

    def down(self) -> int:
        if not self.serves:
            return 0
        self._save("logs", [logs.read(host) for host in self._hosts()])
        return self._lab("down")

    def settle(self) -> int:
        """Loading may have moved work off some hosts. One that stays idle is no reason to stop."""
        deadline = time.time() + 60
        for host in self._hosts() if self.serves else []:
            peers = sum(each["cluster"] == host["cluster"] for each in self.plan["hosts"])
            while True:
                classes = ask(f"{host['http']}/v1/repair").get("classes", [])
                share = sum(each["shards"] for each in classes) // peers
                led = trace.read(host)["sizes"].get("primaries", 0)
                if led >= 0.75 * share or costs.host_id(host) == RULED_OUT:
                    break
                if time.time() > deadline:
                    print(f"{costs.host_id(host)} leads {led} of {share}")
                    break
                time.sleep(3)
        return 0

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
        asked = {name: clusters[heir(name, list(clusters), without + added)] for name in clusters}
        self._switch_off(set(without) & set(clusters))
        if not self.drives:
            return 0
        return self._load("read-back", {"clusters": asked}, ["--read-back"], history=True)

    def agree(self, play: str, seconds: int) -> int:
        """When to start. The first driver says, in an object that the others look up."""
        host, name = f"http://{self.plan['http']['use']['r1']}", f"start-of-{play}"
        state = base64.b64encode(b"%d" % (time.time() + seconds)).decode()
        deadline = time.time() + 60
        while time.time() < deadline:
            if self.operates:
                ask(f"{host}/v1/catalog/inventory", {"objects": [{"id": name, "state": state}]})
            answer = ask(f"{host}/v1/objects/inventory/{name}?state")
            if answer.get("state"):
                start = int(base64.b64decode(answer["state"]))
                if start < time.time() - 45:
                    raise SystemExit(f"{play} has been played; give this one another name")
                return start
            time.sleep(2)
        raise SystemExit(f"the first driver has named no start: {answer}")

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
        url, deadline = (
            f"http://{self.plan['http']['use']['r1']}/v1/config/status",
            time.time() + 60,
        )
        hosts = [h for h in self._hosts() if h["cluster"] in retired] if self.serves else []
        if not (self.drives or any(map(costs.running, hosts))):
            return
        while needed := retired - set(ask(url).get("safeToSwitchOff", [])):
            if time.time() > deadline:
                raise SystemExit(f"FAILED: {sorted(needed)} cannot be switched off yet")
            time.sleep(2)
        for host in filter(costs.running, hosts):
            os.kill(host["pid"], signal.SIGKILL)

    def _await_group(self) -> int:
        deadline = time.time() + 200
        for cluster in json.loads((self.out / "lab.json").read_text())["joined"]:
            host = f"http://{self.plan['http'][cluster]['r1']}"
            while (answer := ask(f"{host}/health")).get("error") or not _has_all_shards(host):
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
        _compress(saved)
        return status

    def _load(self, name: str, keys: dict[str, Any], options: list[str], history: bool) -> int:
        workload = self.out / f"{name}.workload.json"
        workload.write_text(json.dumps(self.plan["workload"] | keys))
        command = [TENURE, "load", str(workload), "--threads", str(self.plan["threads"])]
        command += self.plan["drivers"][self.name] + options
        calls = self.out / f"{name}.jsonl"
        if history:
            command += ["--history", str(calls), "--sample", str(self.plan["sample"])]
        status = self._run(name, command)
        _compress(calls)
        return status

    def _run(self, step: str, command: list[str]) -> int:
        """Keeps what it says, and prints one line, since hundreds of machines print at once."""
        log, began = self.out / f"{step}.log", time.time()
        with log.open("w") as file:
            status = subprocess.run(command, stdout=file, stderr=file, check=False).returncode
        said = log.read_text(errors="replace")
        if len(said) > 2 * LOG_ENDS:
            log.write_text(f"{said[:LOG_ENDS]}\n...\n{said[-LOG_ENDS:]}")
        last = said.strip().rpartition("\n")[2][:300]
        counted = re.search(r"^(?:Preloading|Reading back): (\d+)$", said, re.MULTILINE)
        outcome = {"from": began, "to": time.time(), "status": status, "last": last}
        self._save(f"{step}.step", outcome | {"objects": int(counted[1]) if counted else 0})
        print(f"FAILED: {last}" if status else f"ok {time.time() - began:.0f} s")
        return status

    def _operate(self, play: Play) -> None:
        self._save(f"{play.name}.events", Operator(self.plan["http"], play).run())

    def _trace(self, play: Play) -> None:
        hosts = self._hosts() if self.serves else []
        whole = trace.follow(hosts, self.lab if self.serves else self.out, play)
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


def _has_all_shards(host: str) -> bool:
    status = ask(f"{host}/v1/repair")
    return len(status.get("classes", [])) > 1 and not status["unavailableShards"]


def _compress(file: Path) -> None:
    if file.exists():
        Path(f"{file}.xz").write_bytes(lzma.compress(file.read_bytes(), preset=2))
        file.unlink()
