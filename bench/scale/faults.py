"""Deals a run's faults to this machine's hosts. All but `sicken` work on any release."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from scale import costs
from scale.changes import Operator, ask, sleep_until
from scale.plan import THRESHOLD_MIB, Event, Play

SIGNALS = {"freeze": signal.SIGSTOP, "kill": signal.SIGKILL, "stop": signal.SIGTERM}
SPINNERS_PER_CORE = 8
HEALTHY = {"lateMs": 0, "diskMs": 0, "stallMs": 0, "everyMs": 1000, "speed": 1}
SICKNESSES = [{"lateMs": 20}, {"diskMs": 40}, {"stallMs": 200}]


def deal(
    play: Play, lab: Path, hosts: Callable[[], Any], start: Callable[[str], int], operator: Operator
) -> None:
    with ThreadPoolExecutor(len(play.events) + 1) as pool:
        for event in play.events:
            sleep_until(play.time_of(event.second))
            if event.kind == "cut":
                pool.submit(_cut, hosts(), event, list(operator.http), _healed_at(play, event))
            named = [host for host in hosts() if event.names(host)]
            pids = [host["pid"] for host in named if costs.running(host)]
            if event.kind == "start":
                pool.map(start, [costs.host_id(host) for host in named if host["pid"] not in pids])
            elif not pids:
                continue
            elif event.kind in SIGNALS:
                _signal(pids, SIGNALS[event.kind])
            elif event.kind == "heal":
                _signal(pids, signal.SIGCONT)
            elif event.kind == "stall":
                pool.submit(_stall, pids, _healed_at(play, event))
            elif event.kind == "starve":
                pool.submit(_starve, _healed_at(play, event))
            elif event.kind == "sicken":
                pool.submit(_sicken, named, event, _healed_at(play, event))
            elif event.kind == "off":
                pool.submit(_switch_off, pids, event.what, operator)
            elif event.kind == "fill":
                _fill_disk(lab)


def _healed_at(play: Play, fault: Event) -> int:
    cures = (each for each in play.events if each.kind == "heal" and each.what == fault.what)
    return play.time_of(min((c.second for c in cures if c > fault), default=play.seconds))


def _signal(pids: list[int], which: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, which)


def _cut(hosts: Any, event: Event, clusters: list[str], until: int) -> None:
    """Game servers still reach both sides, so each side serves under the view that it has."""
    apart = event.what.split(",")
    rest = [cluster for cluster in clusters if cluster not in apart]
    for cuts in ([{"from": apart, "to": rest}, {"from": rest, "to": apart}], []):
        for host in hosts:
            ask(f"{host['http']}/v1/lab/cuts", {"cuts": cuts})
        sleep_until(until)


def _stall(pids: list[int], until: int) -> None:
    while time.time() < until - 0.5:
        _signal(pids, signal.SIGSTOP)
        time.sleep(0.2)
        _signal(pids, signal.SIGCONT)
        time.sleep(0.8)


def _sicken(hosts: Any, event: Event, until: int) -> None:
    order = event.what.split(",")
    for host in hosts:
        name = costs.host_id(host)
        how = SICKNESSES[order.index(name) % len(SICKNESSES) if name in order else 0]
        print(name, "sickens:", how, ask(f"{host['http']}/v1/lab/slow", HEALTHY | how))
    sleep_until(until)
    for host in hosts:
        ask(f"{host['http']}/v1/lab/slow", HEALTHY)


def _switch_off(pids: list[int], cluster: str, operator: Operator) -> None:
    if operator.await_safe(cluster):
        _signal(pids, signal.SIGKILL)


def _starve(until: int) -> None:
    """Each in a session of its own, since Linux may share a processor equally among sessions."""
    spinners = [
        subprocess.Popen([sys.executable, "-S", "-c", "while True: pass"], start_new_session=True)
        for _ in range(SPINNERS_PER_CORE * len(os.sched_getaffinity(0)))
    ]
    sleep_until(until)
    for spinner in spinners:
        spinner.kill()
    for spinner in spinners:
        spinner.wait()


def _fill_disk(lab: Path) -> None:
    """Leaves less room above the threshold than its share of a lost rack would take."""
    surplus = shutil.disk_usage(lab).free - (THRESHOLD_MIB << 20) * 115 // 100
    with (lab / "ballast").open("ab") as ballast:
        os.posix_fallocate(ballast.fileno(), ballast.tell(), max(1, surplus))
