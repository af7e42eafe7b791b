"""Each way of calling Tenure, on three warm hosts with no other load."""

import base64
import json
import os
import time
from pathlib import Path
from statistics import median, quantiles

from suite.api import game_server
from suite.bench import Bench, Json, Word, timed
from suite.lab import Lab, classes, three_servers
from suite.sections.cycles import cycle

IMPORTED = 200_000


def clients(bench: Bench) -> Json:
    """The Java client, blocking and asynchronous, one hot object, and HTTP."""
    with three_servers(bench) as lab:
        cycle(lab, {"objects": 20_000}, warmup=8, seconds=1)
        return bench.java_tool("ClientBench", lab.hosts()[0].address) | {
            "http1KiB": _http(lab, 1 << 10, cycles=1_000),
            "http4MiB": _http(lab, 4 << 20, cycles=10),
        }


def commands(bench: Bench) -> Json:
    """Import, export, the operator's other commands, and restarting a whole cluster."""
    with three_servers(bench) as lab:
        file = _objects_file(bench)
        exported = bench.new_path("export.jsonl")
        rates = {
            "import": IMPORTED / timed(lambda: lab.command("import", "inventory", file)),
            "export": IMPORTED / timed(lambda: lab.command("export", "inventory", exported)),
            "list": IMPORTED / timed(lambda: lab.command("object", "list", "inventory")),
        }
        seconds = {
            words: _seconds(lab, *words.split())
            for words in [
                "status",
                "config show",
                "config history",
                "class list",
                "object show inventory/player-1",
                "repair status",
            ]
        }
        class_file = bench.new_file("classes", classes(replicas=2))
        seconds["class apply --dry-run"] = _seconds(lab, "class", "apply", class_file, "--dry-run")
        seconds["lab down"] = timed(lambda: lab.control("down"))
        seconds["lab up, from the disks"] = timed(lab.up)
    return {"objectsPerSecond": rates, "seconds": seconds}


def placer(bench: Bench) -> Json:
    """The placer alone, on 3,000 hosts in 60 racks."""
    return bench.java_tool("PlacerBench")


def _http(lab: Lab, state_bytes: int, cycles: int) -> Json:
    """One connection. The first half of the cycles only warm up."""
    waits = []
    with game_server(lab.hosts()[0], state_bytes) as server:
        for number in range(2 * cycles):
            began = time.monotonic()
            server.visit(f"inventory/http-{state_bytes}-{number % 10}", number // 10)
            waits.append((time.monotonic() - began) * 1000)
    measured = waits[cycles:]
    p99 = quantiles(measured, n=100, method="inclusive")[-1]
    return {"cycleP50Ms": median(measured), "cycleP99Ms": p99}


def _seconds(lab: Lab, *words: Word) -> float:
    return median(timed(lambda: lab.command(*words)) for _ in range(3))


def _objects_file(bench: Bench) -> Path:
    path = bench.new_path("import.jsonl")
    with path.open("w") as file:
        for number in range(IMPORTED):
            state = base64.b64encode(os.urandom(1024)).decode()
            print(json.dumps({"id": f"player-{number}", "state": state}), file=file)
    return path
