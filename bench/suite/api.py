"""The HTTP API of docs/http.md, as an operator and as a game server."""

import base64
import http.client
import itertools
import json
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass

from suite.bench import Failed, Json
from suite.lab import Host

TIMEOUT_SECONDS = 90
RENEW_SECONDS = 2
RETRY_SECONDS = 0.02
PASSING = {"UNAVAILABLE", "OVERLOADED", "UNKNOWN"}


class Connection:
    """One call at a time. Errors that pass are retried."""

    def __init__(self, host: Host) -> None:
        address = host.http.removeprefix("http://")
        self._http = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            self._http.request(method, path, None if body is None else json.dumps(body).encode())
            answer: Json = json.loads(self._http.getresponse().read())
            if "error" not in answer:
                return answer
            if answer["error"] not in PASSING or time.monotonic() > deadline:
                raise Failed(f"{method} {path}: {answer}")
            time.sleep(RETRY_SECONDS)

    def close(self) -> None:
        self._http.close()


def ask(host: Host, path: str, body: Json | None = None) -> Json:
    with closing(Connection(host)) as connection:
        return connection.call("GET" if body is None else "POST", path, body)


@dataclass(frozen=True)
class Grant:
    name: str
    epoch: str
    version: int
    wait_ms: float


class GameServer:
    """A session. Objects are named CLASS/ID, and their state is their name and version."""

    def __init__(self, connection: Connection, state_bytes: int) -> None:
        self._connection = connection
        self._state_bytes = state_bytes
        self._requests = itertools.count(1)
        self.session = connection.call("POST", "/v1/sessions", {"label": "bench"})["session"]

    def activate(self, name: str, version: int) -> Grant:
        """Fails unless the object is at that version; at 0 it is created."""
        answer, wait = self._claim(f"{name}/activate", {"create": version == 0})
        state = self._state(name, version) if version else ""
        if (answer["version"], answer["state"]) != (version, state):
            raise Failed(f"WRONG: {name} is not as it was written at version {version}")
        return Grant(name, answer["epoch"], version, wait)

    def mint(self, class_name: str) -> Grant:
        answer, wait = self._claim(class_name, {})
        return Grant(f"{class_name}/{answer['id']}", answer["epoch"], 0, wait)

    def save_and_release(self, grant: Grant) -> None:
        version = grant.version + 1
        state = self._state(grant.name, version)
        self._post(
            f"{grant.name}/write", {"epoch": grant.epoch, "version": version, "state": state}
        )
        self._post(f"{grant.name}/release", {"epoch": grant.epoch})

    def visit(self, name: str, version: int) -> float:
        """A whole cycle. Returns the activation's wait in ms."""
        grant = self.activate(name, version)
        self.save_and_release(grant)
        return grant.wait_ms

    def _claim(self, path: str, body: Json) -> tuple[Json, float]:
        began = time.monotonic()
        answer = self._post(path, body | {"request": next(self._requests)})
        return answer, (time.monotonic() - began) * 1000

    def _post(self, path: str, body: Json) -> Json:
        return self._connection.call(
            "POST", f"/v1/objects/{path}", body | {"session": self.session}
        )

    def _state(self, name: str, version: int) -> str:
        return base64.b64encode(f"{name}@{version}".encode().ljust(self._state_bytes)).decode()


@contextmanager
def game_server(host: Host, state_bytes: int = 1024) -> Iterator[GameServer]:
    with closing(Connection(host)) as connection:
        server = GameServer(connection, state_bytes)
        ended = threading.Event()

        def renew() -> None:
            while not ended.wait(RENEW_SECONDS):
                ask(host, f"/v1/sessions/{server.session}/renew", {})

        renewer = threading.Thread(target=renew)
        renewer.start()
        try:
            yield server
        finally:
            ended.set()
            renewer.join()
