"""Stops an operator's command just as it sends a chosen request."""

import asyncio
import itertools
import re
import signal
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from urllib.parse import urlsplit

from .lab import Host, Lab, LabError
from .service import RECOVERY


@contextmanager
def stalled(
    lab: Lab, host: Host, request: bytes, *words: str, nth: int = 1
) -> Iterator[subprocess.Popen[str]]:
    """The command goes on at SIGCONT, and is killed when the block ends."""
    reached, matches = threading.Event(), itertools.count(1)

    def overhear(data: bytes) -> None:
        if re.match(request, data) and next(matches) == nth:
            command.send_signal(signal.SIGSTOP)
            reached.set()

    with _relay(lab, host, overhear) as url:
        line = lab.operators_line(replace(host, url=url), *words)
        with subprocess.Popen(
            line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as command:
            try:
                if not reached.wait(RECOVERY):
                    raise LabError(f"{words[0]} never sent {request!r}")
                yield command
            finally:
                command.kill()


@contextmanager
def _relay(lab: Lab, host: Host, overhear: Callable[[bytes], None]) -> Iterator[str]:
    """Gives an address that leads to the host."""
    far = urlsplit(host.url)
    outwards = lab.context("operator")

    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 16):
                overhear(data)
                sink.write(data)
                await sink.drain()
        sink.close()

    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection(far.hostname, far.port, ssl=outwards)
        with suppress(asyncio.CancelledError):
            await asyncio.gather(pump(reader, requests), pump(answers, writer))

    with asyncio.Runner() as runner:
        loop = runner.get_loop()
        door = runner.run(asyncio.start_server(connect, far.hostname, 0, ssl=_inwards(lab, host)))
        serving = threading.Thread(target=loop.run_forever)
        serving.start()
        try:
            yield f"{far.scheme}://{far.hostname}:{door.sockets[0].getsockname()[1]}"
        finally:
            loop.call_soon_threadsafe(loop.stop)
            serving.join()
            door.close()


def _inwards(lab: Lab, host: Host) -> ssl.SSLContext | None:
    if not lab.tls:
        return None
    file = lab.folder.with_name("relay.pem")
    file.unlink(missing_ok=True)
    lab.tenure("certs", "host", str(host), "--dir", str(lab.folder / "certs"), "--out", str(file))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(file)
    return context
