"""A network namespace for each host, around a router whose faults the hosts meet through TCP.

The router is the audit's own namespace. Every namespace turns a lab's ports on 127.0.0.1 into
their hosts' own addresses, so the lab's files and certificates stay as they are.
"""

import copy
import os
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager

from .crew import together
from .lab import Host, Lab, LabError

INSIDE = "TENURE_AUDIT_HAS_OWN_NETWORK"
MTU = 1500
GAMES = "games"  # The one namespace of all the shipped clients.
End = Host | str
LOOPBACK = f"ip link set lo mtu {MTU} up; echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"


def enter_own_network() -> None:
    """Starts this program again in a namespace, where its rules can touch nobody else's traffic."""
    if not os.environ.get(INSIDE):
        line = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe(line[0], line, os.environ | {INSIDE: "yes"})
    _shell([], f"{LOOPBACK}; echo 1 > /proc/sys/net/ipv4/ip_forward")


class Wires:
    def __init__(self, lab: Lab) -> None:
        self._lab = lab
        self._nets = {str(end): f"10.7.{n}" for n, end in enumerate([*lab.hosts, GAMES])}
        self._entries: dict[str, list[str]] = {}
        self._generation = 0

    @contextmanager
    def laid(self) -> Iterator[None]:
        """Restarts every host, in a namespace of its own."""
        self._lab.kill(self._lab.hosts)
        with ExitStack() as holders:
            for host in self._lab.hosts:
                self._plug_in(host, holders)
            self._plug_in(None, holders)
            self._lab.games_prefix = self._entries[GAMES]
            _shell([], "nft -f -", self._translation(None))
            self.heal()
            together(self.start, self._lab.hosts)
            yield

    def start(self, host: Host) -> None:
        inside = copy.copy(self._lab)
        inside.prefix = self._entries[str(host)]
        inside.start(host)

    def harm(
        self, side: Sequence[End], other: Sequence[End], rule: str = "drop", back: bool = True
    ) -> None:
        """Replaces the fault in force by an nftables statement for packets between two sides."""
        ways = ((self._set(side), self._set(other)), (self._set(other), self._set(side)))
        self._enforce(
            f"ip saddr {source} ip daddr {target} {rule}" for source, target in ways[: 1 + back]
        )

    def forget(self, side: Sequence[End], other: Sequence[End], back: bool = True) -> None:
        """Drops the packets of all connections that are open between them now, and of no other."""
        self._generation += 1
        self.harm(side, other, f"ct mark != {self._generation} drop", back)

    def heal(self) -> None:
        self._enforce([])

    def _enforce(self, rules: Iterable[str]) -> None:
        dating = f"tcp flags == syn ct mark set {self._generation}"
        lines = [
            "add table ip faults",
            "add chain ip faults between { type filter hook forward priority 0; }",
            "flush chain ip faults between",
            *(f"add rule ip faults between {rule}" for rule in (dating, *rules)),
        ]
        _shell([], "nft -f -", "\n".join(lines))

    def _plug_in(self, host: Host | None, holders: ExitStack) -> None:
        line = ["unshare", "--net", "sh", "-c", "echo; cat"]
        holder = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holders.enter_context(holder)
        assert holder.stdout
        holder.stdout.readline()
        name = str(host or GAMES)
        net, entry = self._nets[name], ["nsenter", "--net", f"--target={holder.pid}"]
        self._entries[name] = entry
        port = name.replace("/", "-")
        _shell(
            [],
            f"ip link add name {port} mtu {MTU} type veth peer name wire netns {holder.pid};"
            f"ip address add {net}.1/24 dev {port}; ip link set dev {port} up",
        )
        # Otherwise the router would see many segments as one packet.
        _shell(
            entry,
            f"{LOOPBACK}; ip address add {net}.2/24 dev wire;"
            f"ip link set dev wire gso_max_segs 1 up; ip route add default via {net}.1",
        )
        _shell(entry, "nft -f -", self._translation(host))

    def _translation(self, at: Host | None) -> str:
        others = ", ".join(
            f"{address.rpartition(':')[2]} : {self._nets[str(host)]}.2"
            for host in self._lab.hosts
            if host is not at
            for address in (host.address, host.url)
        )
        inward = "dnat to 127.0.0.1" if at else ""
        return f"""table ip ports {{
            chain away {{
                type nat hook output priority -100
                ip daddr 127.0.0.1 dnat to tcp dport map {{ {others} }}
            }}
            chain leaving {{
                type nat hook postrouting priority 100
                ip saddr 127.0.0.1 oifname != lo masquerade
            }}
            chain arriving {{
                type nat hook prerouting priority -100
                {inward}
            }}
        }}"""

    def _set(self, hosts: Sequence[End]) -> str:
        return "{ " + ", ".join(f"{self._nets[str(host)]}.2" for host in hosts) + " }"


def nft(commands: str) -> str:
    """Only in the audit's own network."""
    assert os.environ.get(INSIDE)
    return _shell([], "nft -f -", commands)


def _shell(entry: list[str], script: str, given: str = "") -> str:
    line = [*entry, "sh", "-ec", script]
    done = subprocess.run(line, input=given, capture_output=True, text=True, check=False)
    if done.returncode:
        raise LabError(f"`{script}` failed; is there `ip` and `nft`? {done.stderr.strip()[-400:]}")
    return done.stdout
