"""An S3 store on the loopback, SeaweedFS, behind a proxy that deals its faults."""

import http.client
import json
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .crew import until
from .lab import Lab, LabError
from .record import now

WEED = Path.home() / ".cache/tenure/s3/bin/weed"  # Where .ci/run installs it.
PORT = 8333
PLACE = "s3://game/history"
LATE = 14  # Seconds: longer than an archiver waits for a request that stands still.
FAULTS = ("refused", "conflict", "unanswered", "failed though done", "late", "cut short")


class Bucket:
    def __init__(self, lab: Lab, dice: random.Random) -> None:
        self.share = 0.0  # Of the requests that meet a fault.
        self.dealt: Counter[str] = Counter()
        self._lab = lab
        self._dice = dice

    @contextmanager
    def serving(self) -> Iterator[None]:
        """In a network of the audit's own. The lab's commands know of no other store."""
        if not WEED.exists():
            raise LabError(f"there is no {WEED}; see .ci/run")
        folder = self._lab.folder.with_name("s3")
        folder.mkdir()
        keys = [{"accessKey": "audit", "secretKey": "audit"}]
        anybody = {"name": "anonymous", "actions": ["Admin"]}
        users = [anybody, {"name": "audit", "actions": ["Admin"], "credentials": keys}]
        (folder / "s3.json").write_text(json.dumps({"identities": users}))
        line = [str(WEED), "server", "-s3", "-s3.config=s3.json", "-dir=.", "-volume.max=64"]
        line += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
        line += ["-master.peers=none", "-master.volumeSizeLimitMB=16"]
        with (
            (folder / "log").open("w") as log,
            subprocess.Popen(line, cwd=folder, stdout=log, stderr=log) as store,
            ThreadingHTTPServer(("127.0.0.1", 0), self._handler()) as proxy,
        ):
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            try:
                if failure := until(_make_bucket, now() + 60):
                    raise LabError(f"the store did not start: {failure}")
                self._lab.prefix = [
                    "env",
                    f"AWS_ENDPOINT_URL=http://127.0.0.1:{proxy.server_port}",
                    "AWS_EC2_METADATA_DISABLED=true",
                    "AWS_REGION=us-east-1",
                    "AWS_ACCESS_KEY_ID=audit",
                    "AWS_SECRET_ACCESS_KEY=audit",
                ]
                yield
            finally:
                store.kill()
                proxy.shutdown()

    def _draw(self, method: str) -> str:
        if self._dice.random() >= self.share:
            return ""
        fault = self._dice.choice([f for f in FAULTS if method == "PUT" or f != "conflict"])
        self.dealt[f"{method} {fault}"] += 1
        return fault

    def _handler(self) -> type[BaseHTTPRequestHandler]:
        draw = self._draw

        class Proxy(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def relay(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                fault = draw(self.command)
                if fault == "refused":
                    return self.fail(503, "SlowDown")
                if fault == "conflict":
                    return self.fail(409, "ConditionalRequestConflict")
                time.sleep(LATE if fault == "late" else 0)
                answer = _ask(self.command, self.path, body, dict(self.headers))
                data = answer.read()
                if fault == "failed though done":
                    return self.fail(500, "InternalError")
                self.close_connection = bool(fault)
                if fault != "unanswered":
                    headers = dict(answer.getheaders())
                    if headers.pop("Transfer-Encoding", ""):
                        headers["Content-Length"] = str(len(data))
                    sent = data[: len(data) // 2] if fault == "cut short" else data
                    self.reply(answer.status, headers, sent)

            def fail(self, status: int, code: str) -> None:
                data = f"<Error><Code>{code}</Code></Error>".encode() * (self.command != "HEAD")
                self.reply(status, {"Content-Length": str(len(data))}, data)

            def reply(self, status: int, headers: dict[str, str], data: bytes) -> None:
                self.send_response_only(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                with suppress(OSError):
                    self.end_headers()
                    self.wfile.write(data)

        for method in ("GET", "HEAD", "PUT", "POST", "DELETE"):
            setattr(Proxy, f"do_{method}", Proxy.relay)
        return Proxy


def _ask(method: str, path: str, body: bytes, headers: dict[str, str]) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
    connection.request(method, path, body, headers)
    return connection.getresponse()


def _make_bucket() -> str:
    try:
        answer = _ask("PUT", "/game", b"", {})
    except OSError as failure:
        return repr(failure)
    return "" if answer.status == 200 else answer.read().decode()
