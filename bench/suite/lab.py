"""A group of real host processes, for as long as a section needs it."""

import json
import os
import re
import shutil
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from suite.bench import MAIN, Bench, Json, Word, run, say
from suite.machine import SERVERS, core_list, cpu_seconds


def classes(inventories_survive: str = "rack", replicas: int = 3) -> Json:
    rules = ["at most 1 per rack"]
    return {
        "inventory": {"replicas": replicas, "survive": inventories_survive, "rules": rules},
        "escrow": {"replicas": replicas, "survive": "cluster", "rules": rules},
    }


@dataclass(frozen=True)
class Host:
    id: str
    cluster: str
    rack: str
    pid: int
    address: str
    http: str
    data: Path


@dataclass(frozen=True)
class Lab:
    bench: Bench
    folder: Path
    client_cores: Sequence[int]
    topology: Path
    java_options: str
    overlay: Path | None
    # Whether the generator must do all that it can, at the price of pauses.
    outruns_clients: bool = False

    def hosts(self, cluster: str | None = None) -> list[Host]:
        """Those that are running."""
        return [
            Host(
                f"{host['cluster']}/{host['name']}",
                host["cluster"],
                host["rack"],
                host["pid"],
                host["address"],
                host["http"],
                Path(host["data"]),
            )
            for host in json.loads((self.folder / "hosts.json").read_text())
            if host["state"] == "running" and cluster in (None, host["cluster"])
        ]

    def cpu_seconds(self) -> float:
        return cpu_seconds(host.pid for host in self.hosts())

    def wide_area_bytes(self) -> int:
        """What the open connections between hosts of different clusters have carried so far."""
        hosts = self.hosts()
        by_pid = {str(host.pid): host.cluster for host in hosts}
        by_port = {host.address.rpartition(":")[2]: host.cluster for host in hosts}
        total = 0
        for line in run(["ss", "-tinpHO", "state", "established"]).splitlines():
            # Each connection is counted at the end that dialled.
            dial = re.search(r":(\d+) +users:.*?pid=(\d+)", line)
            ends = {by_port.get(dial[1]), by_pid.get(dial[2])} if dial else {None}
            if len(ends) == 2 and None not in ends:
                total += sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", line)))
        return total

    def up(self) -> None:
        self.control("up", self.topology, "--timeout", "5m")

    def control(self, *words: Word) -> None:
        words = ("lab", *words, "--dir", self.folder)
        if self.overlay:
            command = self.bench.java(MAIN, *words, overlay=self.overlay)
        else:
            command = self.bench.tenure(*words)
        given = os.environ.get("TENURE_JAVA_OPTS", "")
        run(command, {"TENURE_JAVA_OPTS": f"{self.java_options} {given}"})

    def command(self, *words: Word) -> str:
        return run(self.bench.tenure(*words, "--host", self.hosts()[0].http))


@contextmanager
def group(
    bench: Bench,
    topology: Json,
    java_options: str = "",
    overlay: Path | None = None,
    while_starting: Callable[[Lab], None] = lambda _: None,
) -> Iterator[Lab]:
    """Hosts and clients share all the cores."""
    hosts = sum(cluster["hosts"] for cluster in topology["clusters"].values())
    defaults: Json = {
        "joined": list(topology["clusters"]),
        "classes": classes(),
        "heap": f"{bench.machine.heap_mib(hosts, most=2048)}MiB",
    }
    if "java-options" not in topology:
        # Or each host would size its collector and compiler as if it had the whole machine.
        cores = max(2, min(4, len(bench.machine.cores) // hosts))
        java_options = f"-XX:ActiveProcessorCount={cores} {java_options}"
    file = bench.new_file("topology", defaults | topology)
    lab = Lab(bench, bench.new_path("lab"), bench.machine.cores, file, java_options, overlay)
    say(f"starting {hosts} hosts")
    try:
        with ThreadPoolExecutor(1) as pool:
            starting = pool.submit(lab.up)
            while_starting(lab)
            starting.result()
        yield lab
    finally:
        if (lab.folder / "hosts.json").exists():
            lab.control("down")
        for data in lab.folder.glob("hosts/*/*/data"):
            shutil.rmtree(data)


@contextmanager
def three_servers(bench: Bench, java_options: str = "", tls: bool = False) -> Iterator[Lab]:
    """One cluster, on the cores that the peers' three servers get. Clients have the rest."""
    topology: Json = {"clusters": {"use": {"hosts": SERVERS}}} | ({"tls": True} if tls else {})
    with group(bench, topology, java_options) as lab:
        for host, cores in zip(lab.hosts(), bench.machine.server_cores(), strict=True):
            pin(host, cores)
        yield replace(lab, client_cores=bench.machine.client_cores())


def pin(host: Host, cores: Sequence[int]) -> None:
    run(["taskset", "--all-tasks", "--cpu-list", "--pid", core_list(cores), host.pid])
