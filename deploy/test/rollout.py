"""Takes the chart's hosts through docs/kubernetes.md, while a player saves. Run by `check`."""

import base64
import http.client
import json
import random
import re
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from pods import Image, Json, Network, Pod, render

RELEASE, SCRATCH = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
CHART, CERTS = RELEASE / "deploy/chart", SCRATCH / "certs"
SMALL = {"javaOptions": "-Xmx192m -XX:TieredStopAtLevel=1"}


def tenure(*words: object) -> str:
    return subprocess.check_output([RELEASE / "bin/tenure", *map(str, words)], text=True)


def operator(at: Pod, *words: object) -> str:
    return tenure(*words, f"--host={at.dns}:7480", f"--tls={CERTS}/operator-ann.pem")


def until(what: str, holds: Callable[[], bool]) -> None:
    end = time.monotonic() + 90
    while not holds():
        assert time.monotonic() < end, f"gave up waiting until {what}"
        time.sleep(0.2)


def certificate(pod: str) -> str:
    cluster = pod.rpartition("-")[0]
    names = f"{pod}.{cluster}-hosts.game.svc.cluster.local,{cluster}.game.svc.cluster.local"
    tenure("certs", "host", f"{cluster}/{pod}", "--address", names, "--dir", CERTS)
    return (CERTS / f"host-{cluster}-{pod}.pem").read_text()


def as_folder(pem: str) -> dict[str, str]:
    blocks = re.findall(r"-----BEGIN.*?-----END[^\n]*\n", pem, re.DOTALL)
    own, *others = (block for block in blocks if "PRIVATE KEY" not in block)
    (key,) = (block for block in blocks if "PRIVATE KEY" in block)
    return {"tls.key": key, "tls.crt": own, "ca.crt": "".join(others)}


class Player(threading.Thread):
    """Holds one session and one object throughout, and calls through the ready pods' service."""

    def __init__(self, pods: list[Pod]) -> None:
        super().__init__(daemon=True)
        self.pods, self.saved, self.playing = pods, 0, True
        self._tls = ssl.create_default_context(cafile=CERTS / "authority.pem")
        self._tls.load_cert_chain(CERTS / "game-server-game.pem")
        self._session = self._post("sessions", {})["session"]
        claim = {"session": self._session, "request": random.randrange(1, 2**40), "create": True}
        epoch = self._post("objects/inventory/ann/activate", claim)["epoch"]
        self._hold = {"session": self._session, "epoch": epoch}

    def run(self) -> None:
        while self.playing:
            self._post(f"sessions/{self._session}/renew", {})
            state = base64.b64encode(str(self.saved + 1).encode()).decode()
            save = {"version": self.saved + 1, "state": state}
            self._post("objects/inventory/ann/write", self._hold | save)
            self.saved += 1
            time.sleep(0.05)

    def saves_again(self) -> None:
        before = self.saved
        until("the player saves", lambda: self.saved > before + 1 or not self.is_alive())
        assert self.is_alive(), "the player was refused"

    def finish(self) -> None:
        self.saves_again()
        self.playing = False
        self.join()
        state = self._post("objects/inventory/ann/read", self._hold)["state"]
        assert int(base64.b64decode(state)) == self.saved

    def _post(self, path: str, body: Json) -> Json:
        while True:
            pod = random.choice(self.pods)
            if not pod.passes("readiness"):
                continue
            link = http.client.HTTPSConnection(pod.dns, 7480, timeout=2, context=self._tls)
            try:
                link.request("POST", "/v1/" + path, json.dumps(body))
                answer: Json = json.load(link.getresponse())
            except (OSError, http.client.HTTPException):
                continue
            finally:
                link.close()
            if "error" not in answer:
                return answer
            assert answer["error"] in ("UNAVAILABLE", "UNKNOWN", "OVERLOADED", "RULES_UNMET"), (
                answer
            )


def found(eu: list[Pod], us: Pod) -> None:
    pods = [*eu, us]
    for pod in pods:
        pod.start()
    until("all have started", lambda: all(pod.passes("startup") for pod in pods))
    assert not any(pod.passes("readiness") for pod in pods)
    (SCRATCH / "group.yaml").write_text(f"""
        clusters:
          eu: {{http: "{eu[0].dns}:7480", hosts: {len(eu)}, shards: 16}}
          us: {{http: "{us.dns}:7480", shards: 4}}
        classes:
          inventory: {{survive: rack, rules: [at most 1 per rack]}}""")
    tenure("apply", SCRATCH / "group.yaml", f"--tls={CERTS}/operator-ann.pem")
    until("all are ready", lambda: all(pod.passes("readiness") for pod in pods))
    assert racks(us) == {pod.name: pod.zone for pod in eu} | {us.name: "node-of-" + us.name}


def racks(at: Pod) -> dict[str, str]:
    clusters = json.loads(operator(at, "status", "--json"))["clusters"]
    return {host["name"]: host["tags"]["rack"] for each in clusters for host in each["hosts"]}


def replace(pod: Pod) -> None:
    assert pod.pre_stop().wait(90) == 0
    assert pod.stop(signal.SIGTERM) == 143
    pod.start()
    until(f"{pod.name} is ready", lambda: pod.passes("readiness"))


def the_last_host_of_a_zone_waits(crashed: Pod, last: Pod) -> None:
    crashed.stop(signal.SIGKILL)
    hook = last.pre_stop()
    until("its hook says no", lambda: "is not safe to stop" in last.log.read_text())
    assert hook.poll() is None
    crashed.start()
    assert hook.wait(90) == 0


def a_host_sees_only_its_own_key_and_takes_up_the_next(pod: Pod) -> None:
    (CERTS / f"host-eu-{pod.name}.pem").unlink()
    renewed = {pod.name + ".pem": certificate(pod.name)}
    pod.update_secret(renewed)
    until("it has the new key", lambda: "Reloaded" in pod.log.read_text())
    assert pod.keys_in_sight() == renewed


def main() -> None:
    network = Network(SCRATCH / "hosts")
    image = Image(RELEASE, SCRATCH / "image", network.names)
    tenure("certs", "authority", "--dir", CERTS)
    tenure("certs", "operator", "ann", "--dir", CERTS)
    tenure("certs", "game-server", "game", "--dir", CERTS)
    manifests = render(CHART, "eu", SMALL)
    stateful = manifests["StatefulSet/eu"]["spec"]
    version = tenure("--version").split()[1]
    assert stateful["template"]["spec"]["containers"][0]["image"] == "tenure:" + version
    names = [f"eu-{n}" for n in range(stateful["replicas"])]
    secret = {name + ".pem": certificate(name) for name in names}
    eu = [
        Pod(image, network, manifests, name, "abc"[n % 3], secret) for n, name in enumerate(names)
    ]
    # The other value of each choice.
    other = {"hosts": 1, "rackFrom": "node", "tls": {"volume": {"csi": {"driver": "any"}}}}
    manifests = render(CHART, "us", SMALL | other | {"join": [f"{p.dns}:7400" for p in eu[:2]]})
    us = Pod(image, network, manifests, "us-0", "", as_folder(certificate("us-0")))
    try:
        found(eu, us)
        player = Player(eu)
        player.start()
        a_host_sees_only_its_own_key_and_takes_up_the_next(eu[1])
        the_last_host_of_a_zone_waits(eu[0], eu[3])
        for pod in reversed(eu):
            replace(pod)
            player.saves_again()
        operator(eu[0], "remove", eu[-1].name)
        eu[-1].pre_stop().wait(40)  # It has no cluster to ask, and must not wait for one.
        eu[-1].stop(signal.SIGTERM)
        player.finish()
        assert set(racks(us)) == {*names[:-1], us.name}
        assert all(pod.passes("liveness") for pod in [*eu[:-1], us])
    except BaseException:
        for pod in [*eu, us]:
            print(f"--- {pod.name}", *pod.log.read_text().splitlines()[-25:], sep="\n")
        raise
    print(f"The chart's hosts kept {player.saved} saves through a rolling restart")


main()
