"""JSON over HTTP, with one kept connection for each thread and host."""

import http.client
import json
import select
import ssl
import threading
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from .record import OK, UNKNOWN, UNREACHED

Json = dict[str, Any]


@dataclass(frozen=True)
class Answer:
    outcome: str
    status: int = 0
    body: Json = field(default_factory=dict)

    @property
    def ok(self) -> bool:
        return self.outcome == OK

    @property
    def message(self) -> str:
        return str(self.body.get("message", ""))


class Api:
    def __init__(self, context: ssl.SSLContext | None) -> None:
        self._context = context
        self._local = threading.local()

    def call(
        self, url: str, method: str, path: str, body: Json | None = None, timeout: float = 5
    ) -> Answer:
        try:
            connection = self._connect(url, timeout)
        except OSError as failure:
            return Answer(UNREACHED, body={"message": repr(failure)})
        try:
            payload = None if body is None else json.dumps(body).encode()
            connection.request(method, path, payload, {"Content-Type": "application/json"})
            response = connection.getresponse()
            text = response.read().decode()
            answer = {"text": text} if path == "/metrics" else json.loads(text)
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            return Answer(UNKNOWN, body={"message": repr(failure)})
        outcome = OK if response.status == 200 else answer.get("error", "UNNAMED")
        return Answer(outcome, response.status, answer)

    def _connect(self, url: str, timeout: float) -> http.client.HTTPConnection:
        kept: dict[str, http.client.HTTPConnection] = vars(self._local)
        connection = kept.pop(url, None)
        if connection is None or _closed(connection):
            address = urlsplit(url).netloc
            if self._context:
                connection = http.client.HTTPSConnection(
                    address, timeout=timeout, context=self._context
                )
            else:
                connection = http.client.HTTPConnection(address, timeout=timeout)
            connection.connect()
        connection.sock.settimeout(timeout)
        kept[url] = connection
        return connection


def _closed(connection: http.client.HTTPConnection) -> bool:
    """An idle connection has something to read only when the host has closed it."""
    if connection.sock is None:
        return True
    poll = select.poll()
    poll.register(connection.sock, select.POLLIN)
    return bool(poll.poll(0))
