"""Stands in for a container engine and a kubelet, as far as the Dockerfile and the chart use them.

Each pod has its own network, processes and read-only root, and runs as the image's user.
It must run as root, in namespaces of its own, which end whatever it leaves.
"""

import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import-untyped]

Json = dict[str, Any]
JDK = "/opt/java/openjdk"


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def first_process(container: subprocess.Popen[bytes]) -> int:
    return int(subprocess.check_output(["pgrep", "--parent", str(container.pid)]))


class Image:
    """This machine's /usr and JDK stand for the base image."""

    def __init__(self, release: Path, root: Path, names: Path) -> None:
        self.root, self.user, self.entrypoint = root, "0:0", list[str]()
        self.env = {"JAVA_HOME": JDK, "PATH": f"{JDK}/bin:/usr/sbin:/usr/bin"}
        sh(f"""mkdir {root}; mount -t tmpfs -o mode=755 image {root}; cd {root}
            mkdir -p usr dev proc etc tmp .{JDK}; touch etc/hosts
            for each in bin sbin lib lib64; do ln -s usr/$each $each; done
            cp -a /etc/passwd /etc/group /etc/alternatives etc
            echo 'hosts: files' >etc/nsswitch.conf
            mount --bind -o ro /usr usr; mount --bind -o ro $JAVA_HOME .{JDK}
            mount --bind -o ro {names} etc/hosts
            mount --rbind /dev dev; mount -t proc proc proc""")
        for line in (release / "deploy/Dockerfile").read_text().replace("\\\n", "").splitlines():
            if line and not line.startswith("#"):
                self._follow(release, *line.split(" ", 1))

    def _follow(self, release: Path, word: str, rest: str) -> None:
        if word == "COPY":
            source, target = rest.split()
            shutil.copytree(release / source, f"{self.root}{target}")
        elif word == "RUN":
            subprocess.run(["chroot", self.root, "sh", "-c", rest], env=self.env, check=True)
        elif word == "ENV":
            name, value = rest.split("=", 1)
            self.env[name] = value.replace("$PATH", self.env["PATH"])
        elif word == "USER":
            self.user = rest
        elif word == "ENTRYPOINT":
            self.entrypoint = yaml.safe_load(rest)
        else:
            assert word in ("FROM", "EXPOSE"), word


class Network:
    """One bridge, and the names of a headless service."""

    def __init__(self, names: Path) -> None:
        self.names, self._addresses, self._dealt = names, {"localhost": "127.0.0.1"}, 1
        self._publish()
        sh(f"""mount --bind {names} /etc/hosts; mount -t tmpfs run /run; ip link set lo up
            ip link add name pods type bridge; ip link set pods up
            ip address add 10.244.0.1/24 dev pods""")

    def attach(self, name: str) -> str:
        """Gives a namespace, at an address that has never been used."""
        self._dealt += 1
        space, address = f"pod{self._dealt}", f"10.244.0.{self._dealt}"
        sh(f"""ip netns add {space}; ip link add name {space} type veth peer name eth0 netns {space}
            ip link set {space} master pods up; ip -n {space} address add {address}/24 dev eth0
            ip -n {space} link set eth0 up; ip -n {space} link set lo up""")
        self._addresses[name] = address
        self._publish()
        return space

    def detach(self, name: str, space: str) -> None:
        sh(f"ip link delete {space}; ip netns delete {space}")
        del self._addresses[name]
        self._publish()

    def _publish(self) -> None:
        """In place and at one length, since it is mounted, and is read meanwhile."""
        text = "".join(f"{ip} {name}\n" for name, ip in self._addresses.items())
        with os.fdopen(os.open(self.names, os.O_WRONLY | os.O_CREAT, 0o644), "w") as file:
            file.write(text.ljust(2_000) + "\n")


def render(chart: Path, release: str, values: Json) -> dict[str, Json]:
    """The manifests, by KIND/NAME."""
    command = ["helm", "template", release, str(chart), "--namespace=game", "--values=-"]
    text = subprocess.check_output(command, input=yaml.safe_dump(values), text=True)
    return {f"{each['kind']}/{each['metadata']['name']}": each for each in yaml.safe_load_all(text)}


class Pod:
    """One ordinal of a StatefulSet. `files` has what each secret or CSI volume holds."""

    def __init__(
        self,
        image: Image,
        network: Network,
        manifests: dict[str, Json],
        name: str,
        zone: str,
        files: dict[str, str],
    ) -> None:
        self.name, self.zone = name, zone
        self._image, self._network, self._manifests, self._files = image, network, manifests, files
        spec = manifests["StatefulSet/" + name.rpartition("-")[0]]["spec"]
        self._spec = spec["template"]["spec"]
        (self._container,) = self._spec["containers"]
        self.dns = f"{name}.{spec['serviceName']}.game.svc.cluster.local"
        self._folder = image.root.parent / name
        self.log = self._folder / "log"
        self._user, self._group = image.user.split(":")
        assert int(self._user) == self._spec["securityContext"]["runAsUser"]
        self._env = dict(image.env)
        fields = {
            "metadata.name": name,
            "spec.nodeName": "node-of-" + name,
            "metadata.labels['topology.kubernetes.io/zone']": zone,
        }
        for each in self._container["env"]:
            path = each.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            self._env[each["name"]] = fields[path] if path else self._expand(each["value"])

    def start(self) -> None:
        self._space = self._network.attach(self.dns)
        names = [each["name"] for each in self._spec["volumes"]]
        self._volumes = {name: self._volume(name) for name in ["data", *names]}
        self._sidecars = []
        for each in self._spec.get("initContainers", []):
            self._sidecars.append(self._run(each, each["command"]))
            probe, end = each["startupProbe"]["exec"]["command"], time.monotonic() + 60
            while self._run(each, probe).wait() != 0:
                assert time.monotonic() < end, f"{each['name']} did not start"
                time.sleep(0.1)
        command = [*self._image.entrypoint, *map(self._expand, self._container["args"])]
        self._process = self._run(self._container, command)

    def _run(self, container: Json, command: list[str]) -> subprocess.Popen[bytes]:
        root, mounts = self._image.root, list[str]()
        for mount in container["volumeMounts"]:
            target = Path(f"{root}{mount['mountPath']}")
            target.mkdir(parents=True, exist_ok=True)
            mode = "ro" if mount.get("readOnly") else "rw"
            mounts.append(f"mount --bind -o {mode} {self._volumes[mount['name']]} {target}")
        script = f"""{"; ".join(mounts)}; mount -t proc proc {root}/proc
            mount -o remount,bind,ro {root}
            exec chroot --userspec={self._image.user} {root} {shlex.join(self._in_env(command))}"""
        enter = ["nsenter", f"--net=/run/netns/{self._space}", "unshare", "--mount", "--pid"]
        with self.log.open("a") as log:
            os.chown(self.log, int(self._user), -1)
            return subprocess.Popen(
                [*enter, "--fork", "--kill-child", "sh", "-ec", script], stdout=log, stderr=log
            )

    def keys_in_sight(self) -> dict[str, str]:
        """The files that the host can read, of those that hold a key."""
        mounted = (each["name"] for each in self._container["volumeMounts"])
        files = (file for name in mounted for file in self._volumes[name].glob("*.pem"))
        return {file.name: text for file in files if "PRIVATE KEY" in (text := file.read_text())}

    def update_secret(self, files: dict[str, str]) -> None:
        self._files = self._files | files
        self._fill(self._volumes["keys"], files)

    def passes(self, probe: str) -> bool:
        """Like a kubelet, it has no certificate and checks none."""
        get = self._container[probe + "Probe"]["httpGet"]
        port = {each["name"]: each["containerPort"] for each in self._container["ports"]}
        context = ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        url = f"{get['scheme'].lower()}://{self.dns}:{port[get['port']]}{get['path']}"
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            opener.open(url, timeout=2).close()
        except OSError:
            return False
        return True

    def pre_stop(self) -> subprocess.Popen[bytes]:
        command = self._container["lifecycle"]["preStop"]["exec"]["command"]
        enter = ["nsenter", f"--target={first_process(self._process)}", "--mount", "--net", "--pid"]
        user = [f"--setuid={self._user}", f"--setgid={self._group}"]
        return subprocess.Popen([*enter, "--root", "--wd", *user, *self._in_env(command)])

    def stop(self, how: signal.Signals) -> int:
        os.kill(first_process(self._process), how)
        status = self._process.wait(40)
        for sidecar in self._sidecars:
            os.kill(first_process(sidecar), how)
            sidecar.wait(40)
        self._network.detach(self.dns, self._space)
        return status

    def _expand(self, text: str) -> str:
        return re.sub(r"\$\((\w+)\)", lambda name: self._env[name[1]], text)

    def _in_env(self, command: list[str]) -> list[str]:
        return ["env", "-i", *(f"{name}={value}" for name, value in self._env.items()), *command]

    def _volume(self, name: str) -> Path:
        """Only a claim outlives its pod. All belong to root and the pod's fsGroup."""
        folder = self._folder / name
        source = next((each for each in self._spec["volumes"] if each["name"] == name), None)
        if source:
            shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True, exist_ok=True)
        if not source:
            (folder / "lost+found").mkdir(exist_ok=True)
        elif "configMap" in source:
            self._fill(folder, self._manifests["ConfigMap/" + source["configMap"]["name"]]["data"])
        elif "emptyDir" not in source:
            self._fill(folder, self._files)
        os.chown(folder, 0, self._spec["securityContext"]["fsGroup"])
        folder.chmod(0o2775)
        return folder

    def _fill(self, folder: Path, files: dict[str, str]) -> None:
        for name, text in files.items():
            (folder / name).write_text(text)
            os.chown(folder / name, 0, self._spec["securityContext"]["fsGroup"])
            (folder / name).chmod(0o440)
