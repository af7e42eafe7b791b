"""Objects that all fall due at once. None is ever cleared, so each keeps coming back."""

import subprocess
import time
from contextlib import closing
from pathlib import Path

from calls.clients import ROOT, hosts_of, java
from calls.http_client import HttpClient

MINTS_EACH_SECOND = 8_000
PATIENCE_S = 300


def all_are_offered(lab: Path, count: int) -> None:
    hosts = [host for host in hosts_of(lab) if host["cluster"] == "use"]
    began = time.time()
    due = began + count / MINTS_EACH_SECOND
    source = "bench/tools/src/main/java/io/tenure/bench/DueBench.java"
    seeds = ",".join(host["address"] for host in hosts)
    subprocess.run([*java(), source, str(count), str(int(1000 * due)), seeds], check=True, cwd=ROOT)
    print(f"{count} minted in {time.time() - began:.0f} s, {due - time.time():.0f} s before due")

    seen: set[str] = set()
    gather(lab, "use", seen, count // 3, due)
    tenure("lab", "kill", f"use/{hosts[-1]['name']}", "--dir", str(lab))
    print("a host is killed")
    gather(lab, "use", seen, count, due)

    tenure("config", "retire", "use", "--host", hosts[0]["http"])
    print("the cluster is retired")
    inherited: set[str] = set()
    gather(lab, "deu", inherited, count, due)
    if inherited != seen:
        raise SystemExit("the heir has offered other objects")


def tenure(*words: str) -> None:
    subprocess.run([str(ROOT / "bin/tenure"), *words], check=True, capture_output=True)


def gather(lab: Path, cluster: str, seen: set[str], wanted: int, due: float) -> None:
    urls = [host["http"] for host in hosts_of(lab) if host["cluster"] == cluster]
    began, offers = max(due, time.time()), 0
    with closing(HttpClient([url.removeprefix("http://") for url in urls])) as server:
        while len(seen) < wanted:
            asking = {"session": server.session, "waitMs": 1000}
            ids = [each["id"] for each in server.call("POST", "/v1/due/inventory", asking)["due"]]
            if (ids and time.time() < due - 0.001) or time.time() > began + PATIENCE_S:
                raise SystemExit(f"{len(seen)} offered, {time.time() - due:.3f} s after their time")
            seen.update(ids)
            offers += len(ids)
    print(f"{cluster} has offered {len(seen)}: {offers} offers in {time.time() - began:.1f} s")
