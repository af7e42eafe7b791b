#!/usr/bin/env python3
"""Restarts, reboots, copies and puts back real hosts.

Each host is started as `deploy/tenure.service` says, but without systemd: as an unprivileged user,
with a /run that it cannot write to, a firmware UUID that it cannot read, and the unit's runtime
folder and credential. A machine is a mount namespace with a boot id and a UUID of its own.

It needs root, and makes its own network namespace.

    audit/reboots.py [--old ../0.4.1/bin/tenure] [STORY...]
"""

import argparse
import base64
import configparser
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
TENURE = str(ROOT / "bin/tenure")
NOBODY = 65534
COMMAND = "cluster recover --current"
WITNESSES = {"cold-start": "witnesses"}
# Mounts the machine's parts over the real ones, and then drops every privilege.
ENTER = f"""
mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id && mount --bind "$0/run" /run &&
mount --bind "$0/class" /sys/class && mount --bind "$0/data" /var/lib &&
exec setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups --no-new-privs "$@"
"""


class Machine:
    count = 0

    def __init__(self, folder: Path, cluster: str, name: str, tenure: str = TENURE) -> None:
        Machine.count += 1
        self.cluster, self.name, self.tenure = cluster, name, tenure
        self.port = 7400 + Machine.count
        self.url = f"http://127.0.0.1:{self.port + 1000}"
        self.path = folder / f"{cluster}-{name}-{Machine.count}"
        self.data = self.path / "data/tenure"
        self.join: list[int] = []
        self.settings = WITNESSES  # Under it more can go wrong than under the default.
        self.process: subprocess.Popen[bytes] | None = None
        self.data.mkdir(parents=True)
        os.chown(self.data, NOBODY, NOBODY)
        firmware = self.path / "class/dmi/id/product_uuid"
        firmware.parent.mkdir(parents=True)
        firmware.write_text(f"{uuid.uuid4()}\n")
        firmware.chmod(0o400)
        self.power_off()

    def start(self) -> None:
        unit = configparser.ConfigParser(interpolation=None, strict=False)
        unit.read(ROOT / "deploy/tenure.service")
        service = unit["Service"]
        assert service["RuntimeDirectoryPreserve"] == "yes"
        runtime = self.path / "run" / service["RuntimeDirectory"]
        runtime.mkdir(exist_ok=True)
        os.chown(runtime, NOBODY, NOBODY)
        credential, source = service["LoadCredential"].split(":")
        given = self.path / "run/credentials" / credential
        given.parent.mkdir(exist_ok=True)
        given.write_text((self.path / Path(source).relative_to("/sys")).read_text())
        file = self.path / "host.json"
        keys = {
            "cluster": self.cluster,
            "name": self.name,
            "data": "/var/lib/tenure",
            "tags": {"rack": self.name},
            "listen": f"127.0.0.1:{self.port}",
            "http": self.url.removeprefix("http://"),
            "join": [f"127.0.0.1:{port}" for port in self.join],
            "settings": self.settings if self.tenure == TENURE else {},
        }
        file.write_text(json.dumps(keys))
        environment = os.environ | {
            "RUNTIME_DIRECTORY": f"/run/{runtime.name}",
            "CREDENTIALS_DIRECTORY": "/run/credentials",
            "TENURE_JAVA_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1 -XX:-UsePerfData",
        }
        enter = ["unshare", "--mount", "sh", "-c", ENTER, str(self.path)]
        with (self.path / "host.log").open("ab") as log:
            self.process = subprocess.Popen(
                [*enter, self.tenure, "host", str(file)], stdout=log, stderr=log, env=environment
            )
        running.append(self.process)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def power_off(self) -> None:
        self.kill()
        shutil.rmtree(self.path / "run", ignore_errors=True)
        (self.path / "run").mkdir()
        (self.path / "boot_id").write_text(f"{uuid.uuid4()}\n")

    def call(self, path: str, body: object = None) -> tuple[bool, Any]:
        sent = None if body is None else json.dumps(body).encode()
        try:
            with urllib.request.urlopen(self.url + path, sent, timeout=20) as answer:
                return True, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return False, refusal.read().decode()
        except OSError as silence:
            return False, str(silence)

    def run(self, words: str) -> tuple[bool, str]:
        command = [self.tenure, *words.split(), "--host", self.url]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return done.returncode == 0, done.stdout + done.stderr

    def visit(self, state: str | None = None) -> tuple[bool, Any]:
        """Gives this cluster's object's state and epoch, and then saves another state."""
        ok, lease = self.call("/v1/sessions", {"label": "reboots"})
        if not ok:
            return False, lease
        path, session = f"/v1/objects/inventory/{self.cluster}", {"session": lease["session"]}
        claim = {"request": 1, "create": True, "ifOwned": "wait", "waitMs": 15_000}
        ok, grant = self.call(f"{path}/activate", session | claim)
        if not ok:
            return False, grant
        hold = session | {"epoch": grant["epoch"]}
        if state:
            bytes64 = base64.b64encode(state.encode()).decode()
            write = {"version": grant["version"] + 1, "state": bytes64}
            ok, _ = self.call(f"{path}/write", hold | write)
        self.call(f"{path}/release", hold)
        return ok, (base64.b64decode(grant["state"]).decode(), int(grant["epoch"]))


running: list[subprocess.Popen[bytes]] = []


def until(what: str, attempt: Callable[[], tuple[bool, Any]], seconds: float = 60) -> Any:
    deadline = time.monotonic() + seconds
    while not (outcome := attempt())[0]:
        assert time.monotonic() < deadline, f"{what}: {outcome[1]}"
        time.sleep(0.2)
    return outcome[1]


def must(host: Machine, words: str) -> str:
    return str(until(words, lambda: host.run(words)))


def group(folder: Path, sizes: dict[str, int], joined: str, tenure: str = TENURE) -> list[Machine]:
    hosts = [
        Machine(folder, cluster, f"h{n + 1}", tenure)
        for cluster, size in sizes.items()
        for n in range(size)
    ]
    firsts = [host for host in hosts if host.name == "h1"]
    for host in hosts:
        host.join = [each.port for each in hosts if each.cluster == host.cluster or each in firsts]
        host.start()
    for host in hosts:
        until("listening", lambda: host.call("/v1/cluster"))  # noqa: B023
    for host in firsts:
        must(host, "cluster init --shards 2")
    must(hosts[0], f"config inject {joined} --after 0 --wait")
    classes = folder / "classes.yaml"
    classes.write_text(f"inventory: {{survive: rack, replicas: {min(sizes.values())}}}")
    must(hosts[0], f"class apply {classes} --wait")
    for host in firsts:
        if host.cluster in joined.split(","):
            until("a first save", lambda: host.visit("old"))  # noqa: B023
    time.sleep(5)
    return hosts


def each(hosts: list[Machine], *steps: Callable[[Machine], None]) -> None:
    for step in steps:
        for host in hosts:
            step(host)


def serves(why: str, hosts: list[Machine], state: str = "old") -> int:
    began = time.monotonic()
    for host in hosts:
        until(why, lambda: host.call("/health"))  # noqa: B023
    took = time.monotonic() - began
    found, epoch = until(why, hosts[0].visit)
    assert found == state, f"{why}: {found}"
    print(f"  {why}: serves after {took:.1f} s", flush=True)
    return int(epoch)


def waits(why: str, hosts: list[Machine]) -> None:
    """Its status, its log and a client's error all name the command."""
    host = hosts[-1]
    until(why, lambda: (COMMAND in str(answer := host.call("/health")), answer))
    time.sleep(5)
    assert not any(one.call("/health")[0] for one in hosts), why
    ok, error = host.visit()
    assert not ok and COMMAND in error, error
    assert COMMAND in host.run("status")[1], host.run("status")[1]
    assert COMMAND in (host.path / "host.log").read_text()
    print(f"  {why}: waits", flush=True)


def snapshot(host: Machine) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in (host.data / "files").iterdir()}


def roll_back(host: Machine, files: dict[Path, bytes]) -> None:
    """As a device does: the files' births and inodes show nothing."""
    for file in (host.data / "files").iterdir():
        if file not in files:
            file.unlink()
    for file, contents in files.items():
        if not file.exists() or file.read_bytes() != contents:
            file.write_bytes(contents)
            os.chown(file, NOBODY, NOBODY)


def lone(folder: Path, _: str | None) -> None:
    hosts = group(folder, {"a": 3}, "a")
    each(hosts, Machine.kill, Machine.start)
    serves("every process restarts", hosts)
    for host in hosts:
        each([host], Machine.power_off, Machine.start)
        serves(f"{host.name} reboots", hosts)
    each(hosts, Machine.power_off, Machine.start)
    waits("a power cut", hosts)
    each(hosts, Machine.kill, Machine.start)
    waits("and a restart after it", hosts)
    assert hosts[1].run(COMMAND)[0]
    serves("the command", hosts)


def regions(folder: Path, _: str | None) -> None:
    hosts = group(folder, {"a": 3, "b": 1, "c": 1}, "a,b,c")
    a, b = hosts[:3], hosts[3:4]
    for host in a:
        host.settings = {}
    each(a, Machine.power_off, Machine.start)
    waits("a power cut in a", a)
    assert a[0].run(COMMAND)[0]
    serves("the command", a)
    for host in a:
        host.settings = WITNESSES
    for region in a, b:
        each(region, Machine.power_off, Machine.start)
        serves(f"a power cut in {region[0].cluster}, set to witnesses", region)
    each(hosts, Machine.kill, Machine.start)
    serves("every process of the group restarts", hosts)
    each(hosts, Machine.power_off, Machine.start)
    waits("the whole group's power cut", hosts)
    assert hosts[0].run(COMMAND + " --all-clusters")[0]
    serves("one command", hosts)
    b[0].settings = {}
    each(b, Machine.kill, Machine.start)
    serves("a restart, set to ask", b)
    each(b, Machine.power_off, Machine.start)
    waits("a reboot, set to ask", b)


def spare(folder: Path, _: str | None) -> None:
    a = group(folder, {"a": 1, "b": 1}, "a")[:1]
    each(a, Machine.power_off, Machine.start)
    serves("a lone cluster's power cut beside a spare, set to witnesses", a)


def copies(folder: Path, _: str | None) -> None:
    original, _b = group(folder, {"a": 1, "b": 1}, "a,b")
    original.kill()
    copy = Machine(folder, "a", "h1")
    copy.join = original.join
    subprocess.run(["cp", "-a", f"{original.data}/.", copy.data], check=True)
    copy.start()
    waits("a copy on another machine", [copy])
    copy.kill()
    original.start()
    serves("its original", [original])


def put_back(folder: Path, _: str | None) -> None:
    hosts = group(folder, {"a": 3}, "a")
    each(hosts, Machine.kill)
    images = [snapshot(host) for host in hosts]
    each(hosts, Machine.start)
    highest = serves("after the snapshot", hosts)
    for reboots in False, True:
        until("a later save", lambda: hosts[0].visit("new"))
        each(hosts, Machine.power_off if reboots else Machine.kill)
        for host, image in zip(hosts, images, strict=True):
            roll_back(host, image)
        each(hosts, Machine.start)
        waits(f"disks are put back {'with' if reboots else 'without'} a reboot", hosts)
        ok, refusal = hosts[0].run("cluster recover --put-back")
        assert not ok and "--above-era" in refusal, refusal
        must(hosts[0], f"cluster recover --put-back --above-era {highest >> 54}")
        must(hosts[0], "cluster recover --keep-older")
        epoch = serves("the runbook", hosts)
        assert epoch >> 54 > highest >> 54
        highest = epoch


def upgrade(folder: Path, old: str | None) -> None:
    assert old, "this story needs --old"
    hosts = group(folder, {"a": 3, "b": 1, "c": 1}, "a,b,c", old)
    a, b = hosts[:3], hosts[3]
    b.kill()
    copy = Machine(folder, "b", "h1")
    subprocess.run(["cp", "-a", f"{b.data}/.", copy.data], check=True)
    b.start()
    for host in b, *a[:2]:
        host.tenure = TENURE
        each([host], Machine.power_off if host in a else Machine.kill, Machine.start)
        serves(f"{host.cluster}/{host.name} is upgraded", hosts)
        for _ in range(2 if host in a else 0):
            each(a, Machine.kill, Machine.start)
            serves("and every process of a restarts", a)
    for host in a[2], hosts[4]:
        host.tenure = TENURE
        each([host], Machine.kill, Machine.start)
        serves(f"{host.cluster}/{host.name} is upgraded", hosts)
    time.sleep(5)
    each(a, Machine.power_off, Machine.start)
    serves("a power cut in a", a)
    b.kill()
    copy.join = b.join
    copy.start()
    time.sleep(10)
    assert not copy.call("/health")[0]
    print("  a copy from before the upgrade: does not serve", flush=True)


STORIES = {story.__name__: story for story in (lone, regions, spare, copies, put_back, upgrade)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stories", nargs="*", help=", ".join(STORIES))
    parser.add_argument("--old", help="the command of the release before, for the story upgrade")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    given = parser.parse_args()
    if not given.inside:
        subprocess.run([TENURE, "prepare"], check=True)
        inside = 'ip link set lo up && exec "$@" --inside'
        os.execvp("unshare", ["unshare", "--net", "sh", "-c", inside, "sh", *sys.argv])
    for name in given.stories or [name for name in STORIES if name != "upgrade" or given.old]:
        folder = Path(tempfile.mkdtemp(prefix="reboots-"))
        folder.chmod(0o755)
        print(f"{name}, in {folder}", flush=True)
        try:
            STORIES[name](folder, given.old)
        finally:
            while running:
                running[-1].kill()
                running.pop().wait()
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
