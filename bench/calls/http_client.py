"""A game server on plain HTTP, which answers the lines of the conformance suite's adapters."""

import base64
import itertools
import json
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException
from typing import Any

Json = dict[str, Any]
Name = tuple[str, str]

PASSING = ("UNKNOWN", "UNAVAILABLE", "OVERLOADED")
TIMEOUT_S = 15


class RefusedError(Exception):
    """Its text is the error's code."""


def path(name: Name, call: str) -> str:
    return f"/v1/objects/{name[0]}/{name[1]}/{call}"


def encoded(state: str) -> str:
    return base64.b64encode(state.encode()).decode()


class HttpClient:
    def __init__(self, hosts: list[str]) -> None:
        self.hosts = itertools.cycle(hosts)
        self.local = threading.local()
        self.requests = itertools.count(1)
        self.caller = uuid.uuid4().hex
        self.held: dict[str, tuple[Name, Json]] = {}
        self.beside = ThreadPoolExecutor(100)
        self.closed = threading.Event()
        self.session = self.call("POST", "/v1/sessions", {"label": "http"})["session"]
        threading.Thread(target=self.renew, daemon=True).start()

    def ask(self, *words: str) -> str:
        try:
            return f"ok {self.obey(list(words))}".strip()
        except RefusedError as refused:
            return f"error {refused}"

    def close(self) -> None:
        self.closed.set()
        self.beside.shutdown()
        self.call("DELETE", f"/v1/sessions/{self.session}")

    def obey(self, words: list[str]) -> str:
        match words:
            case ["activate", kind, name, how, *create]:
                grant = self.activate((kind, name), how, create=bool(create))
                self.held[name] = ((kind, name), grant)
                return f"{grant['version']} {base64.b64decode(grant['state']).decode()}"
            case ["activate-together", how, *rest]:
                names = list(zip(rest[::2], rest[1::2], strict=True))
                grants = self.activate_together(names, how)
                self.held |= {name[1]: (name, grants[name]) for name in names}
                return " ".join(str(grants[name]["version"]) for name in names)
            case ["write" | "write-and-release" as verb, name, state]:
                held, grant = self.held[name]
                grant["version"] += 1
                write = {"version": grant["version"], "state": encoded(state)}
                write |= self.proof(grant) | {"release": verb != "write"}
                return str(self.call("POST", path(held, "write"), write)["version"])
            case ["release", name]:
                self.release(*self.held.pop(name))
                return ""
            case ["tag", kind, name]:
                return str(self.call("GET", path((kind, name), "look"))["tag"])
            case ["update", kind, name, tag, state]:
                return self.update((kind, name), tag, state)
            case ["add", kind, name, amount]:
                return self.add((kind, name), int(amount))
        raise ValueError(f"no such command: {words}")

    def update(self, name: Name, tag: str, state: str) -> str:
        body = {"tag": tag, "key": uuid.uuid4().hex, "state": encoded(state), "caller": self.caller}
        made = self.call("POST", path(name, "update"), body)
        return f"{made['version']} {made['tag']}"

    def add(self, name: Name, amount: int) -> str:
        deadline, backoff = time.monotonic() + TIMEOUT_S, 0.002
        while True:
            seen = self.call("GET", path(name, "look"))
            total = int(base64.b64decode(seen["state"])) + amount
            try:
                return self.update(name, seen["tag"], str(total))
            except RefusedError as refused:
                if str(refused) not in ("CONFLICT", "WRONG_VERSION") or time.monotonic() > deadline:
                    raise
            time.sleep(random.uniform(0, backoff))
            backoff = min(2 * backoff, 0.064)

    def activate_together(self, names: list[Name], how: str) -> dict[Name, Json]:
        """The loop of docs/wire.md."""
        order = sorted(names, key=lambda name: (name[0].encode(), name[1].encode()))
        held: dict[Name, Json] = {}
        try:
            while missing := [name for name in order if name not in held]:
                results = dict(zip(missing, self.try_all(missing), strict=True))
                held |= {name: got["grant"] for name, got in results.items() if "grant" in got}
                owned = [name for name in missing if name not in held]
                for code in (results[name]["failure"]["error"] for name in owned):
                    if code != "OWNED" or how == "fail":
                        raise RefusedError(code)
                if owned:
                    for name in order[order.index(owned[0]) :]:
                        if name in held:
                            self.release(name, held.pop(name))
                    evictions = self.beside.map(self.evict, owned[1:] if how == "take" else [])
                    held[owned[0]] = self.activate(owned[0], how)
                    list(evictions)
        except RefusedError:
            for name, grant in held.items():
                self.release(name, grant)
            raise
        return held

    def try_all(self, names: list[Name]) -> list[Json]:
        objects = [{"class": c, "id": i, "request": next(self.requests)} for c, i in names]
        body = {"session": self.session, "objects": objects}
        return list(self.call("POST", "/v1/activate", body)["results"])

    def evict(self, name: Name) -> None:
        self.release(name, self.activate(name, "take"))

    def activate(self, name: Name, how: str, create: bool = False) -> Json:
        claim = {"request": next(self.requests), "ifOwned": how, "create": create}
        return self.call("POST", path(name, "activate"), {"session": self.session} | claim)

    def release(self, name: Name, grant: Json) -> None:
        self.call("POST", path(name, "release"), self.proof(grant))

    def proof(self, grant: Json) -> Json:
        return {"session": self.session, "epoch": grant["epoch"]}

    def renew(self) -> None:
        while not self.closed.wait(1):
            self.attempt("POST", f"/v1/sessions/{self.session}/renew", {})

    def call(self, method: str, target: str, body: Json | None = None) -> Json:
        deadline = time.monotonic() + TIMEOUT_S
        unsure = False
        while code := (answer := self.attempt(method, target, body)).get("error"):
            unsure |= code == "UNKNOWN" and method != "GET"
            if code not in PASSING or time.monotonic() > deadline:
                raise RefusedError("UNKNOWN" if unsure and code != "CONFLICT" else code)
            time.sleep(0.1)
        return answer

    def attempt(self, method: str, target: str, body: Json | None) -> Json:
        if getattr(self.local, "connection", None) is None:
            self.local.connection = HTTPConnection(next(self.hosts), timeout=65)
        try:
            sent = None if body is None else json.dumps(body).encode()
            self.local.connection.request(method, target, sent)
            return dict(json.load(self.local.connection.getresponse()))
        except (OSError, HTTPException):
            self.local.connection.close()
            self.local.connection = None
            return {"error": "UNKNOWN"}
