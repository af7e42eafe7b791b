"""A game server's session. Every attempt that it makes goes into the record."""

import itertools
import random
import threading
import time
from dataclasses import dataclass, replace
from urllib.parse import quote

from . import states
from .api import Answer, Json
from .lab import Host, Lab
from .record import UNKNOWN, UNREACHED, Call, Letter, Record, now

PASSING = (UNKNOWN, UNREACHED, "UNAVAILABLE", "OVERLOADED")
ATTEMPTS = 4

_serial = itertools.count(1)


@dataclass
class Holding:
    key: str
    epoch: int
    version: int


class Session:
    def __init__(self, lab: Lab, record: Record, cluster: str, server: str) -> None:
        self.cluster = cluster
        self.label = f"{server}#{next(_serial)}"
        self.wanted: tuple[tuple[str, int], ...] = ()
        self.keys: set[str] = set()  # Those that it holds or awaits.
        self.attempts = ATTEMPTS
        self.only: list[Host] = []  # The hosts that it calls, if not all of its cluster.
        self._lab = lab
        self._record = record
        self._id = ""
        self._requests = itertools.count(1)
        self._silent = threading.Event()

    @property
    def live(self) -> bool:
        return bool(self._id) and not self._silent.is_set()

    @property
    def id(self) -> str:
        return self._id

    def open(self) -> Call:
        call, answer = self._send(Call("open", 0, 0), "/v1/sessions", {"label": self.label})
        if call.ok:
            self._id = answer.body["session"]
            threading.Thread(target=self._keep_alive, daemon=True).start()
        return call

    def go_silent(self) -> None:
        self._silent.set()

    def close(self) -> None:
        self.go_silent()
        if self._id:
            self._send(Call("close", 0, 0), f"/v1/sessions/{self._id}", None, method="DELETE")

    def activate(self, key: str, request: int = 0, **options: object) -> Call:
        """A key without an id mints. A request number makes it a repeat."""
        call = Call("activate", 0, 0, key=key, request=request or next(self._requests))
        call = replace(
            call, accept_loss=bool(options.get("acceptLoss")), create=bool(options.get("create"))
        )
        self.keys.add(key)
        wait = options.get("waitMs", 0)
        assert isinstance(wait, int)
        body = {"request": call.request, **options}
        return self._on_object(call, "/activate" if "/" in key else "", body, wait / 1000)

    def mint(self, kind: str, state: str) -> Call:
        call = Call("activate", 0, 0, key=kind, request=next(self._requests), first_state=state)
        self.keys.add(kind)
        return self._on_object(call, "", {"request": call.request, "state": states.encode(state)})

    def reserve(self, kind: str) -> Call:
        call = Call("reserve", 0, 0, key=kind, request=next(self._requests))
        return self._on_object(call, "/reserve", {"request": call.request})

    def prefetch(self, key: str, create: bool = False) -> Call:
        call = Call("prefetch", 0, 0, key=key, create=create)
        return self._on_object(call, "/prefetch", {"create": create})

    def write(self, holding: Holding, version: int, state: str, release: bool = False) -> Call:
        call = Call("write", 0, 0, key=holding.key, epoch=holding.epoch, releases=release)
        body = {"epoch": str(holding.epoch), "version": version, "state": states.encode(state)}
        body |= {"release": True} if release else {}
        return self._on_object(replace(call, version=version, state=state), "/write", body)

    def save(self, holding: Holding, size: int = 64, release: bool = False) -> Call:
        call = self.write(holding, holding.version + 1, states.fresh(size), release)
        if call.ok:
            holding.version = call.version
        return call

    def do(self, op: str, holding: Holding) -> Call:
        """Reads, releases or deletes."""
        call = Call(op, 0, 0, key=holding.key, epoch=holding.epoch)
        return self._on_object(call, f"/{op}", {"epoch": str(holding.epoch)})

    def _on_object(self, call: Call, verb: str, body: Json, wait: float = 0) -> Call:
        path = path_of(call.key) + verb
        for attempt in range(self.attempts):
            time.sleep(0.1 * attempt)
            done, _ = self._send(call, path, {"session": self._id, **body}, 5 + wait)
            if done.outcome not in PASSING:
                break
        return done

    def renew(self, timeout: float) -> tuple[Call, Answer]:
        return self._send(Call("renew", 0, 0), f"/v1/sessions/{self._id}/renew", {}, timeout)

    def _keep_alive(self) -> None:
        rest = 1.0
        while not self._silent.wait(rest):
            call, answer = self.renew(2)
            rest = 1.0 if call.ok else 0.2
            self.wanted = call.wanted
            for key, epoch in call.wanted + _grants(answer.body.get("doubted", [])):
                # A grant whose answer was lost. A new mint's id is not among the keys yet.
                if key not in self.keys and key.split("/")[0] not in self.keys:
                    stray = ("release", Holding(key, epoch, 0))
                    threading.Thread(target=self.do, args=stray, daemon=True).start()

    def _send(
        self, call: Call, path: str, body: Json | None, timeout: float = 5, method: str = "POST"
    ) -> tuple[Call, Answer]:
        host = random.choice(self.only) if self.only else self._lab.any_of(self.cluster)
        start = now()
        answer = Answer(UNREACHED, body={"message": "no host of the cluster runs"})
        if host:
            answer = self._lab.game_server.call(host.url, method, path, body, timeout)
        call = replace(call, start=start, end=now(), session=self.label, host=str(host))
        call = answered(call, answer)
        self._record.calls.append(call)
        if call.outcome == "SESSION_EXPIRED":
            self.go_silent()
        return call, answer


def path_of(key: str) -> str:
    return "/v1/objects/" + "/".join(quote(part, safe="") for part in key.split("/", 1))


def answered(call: Call, answer: Answer) -> Call:
    body = answer.body
    return replace(
        call,
        outcome=answer.outcome,
        status=answer.status,
        message=answer.message,
        key=f"{call.key}/{body['id']}" if "id" in body and "/" not in call.key else call.key,
        epoch=int(body.get("epoch", call.epoch)),
        version=body.get("version", call.version),
        state=states.decode(body["state"]) if "state" in body else call.state,
        needs_standing=body.get("needsStanding", False),
        created=body.get("created", False),
        inbox=tuple(map(_letter, body.get("inbox", []))),
        repeat=body.get("repeat", False),
        owner=body.get("ownerLabel", ""),
        ttl=body.get("ttlMs", 0) / 1000,
        standing=body.get("standingMs", 0) / 1000,
        wanted=_grants(body.get("wanted", [])),
        revoked=_grants(body.get("revoked", [])),
    )


def _letter(listed: Json) -> Letter:
    sender = "{class}/{id}".format_map(listed["from"]) if "from" in listed else ""
    return Letter(states.decode(listed["body"]), sender, listed["letter"], "returned" in listed)


def _grants(listed: list[Json]) -> tuple[tuple[str, int], ...]:
    return tuple((f"{grant['class']}/{grant['id']}", int(grant["epoch"])) for grant in listed)


def held(grant: Call) -> Holding:
    return Holding(grant.key, grant.epoch, grant.version)
