"""A game server's certificate file, with the revocations that have been appended to it."""

import asyncio
import base64
import contextlib
import re
import ssl
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

INTEGER, SEQUENCE, LONG_FORM = 0x02, 0x30, 0x80
WATCH_SECONDS = 0.5


def elements(der: bytes, wanted_tag: int) -> Iterator[bytes]:
    """The contents of those DER elements, side by side, that have the tag."""
    while der:
        tag, length, start = der[0], der[1], 2
        if length >= LONG_FORM:
            start += length - LONG_FORM
            length = int.from_bytes(der[2:start], "big")
        if start + length > len(der):
            raise ValueError("it is cut short")
        if tag == wanted_tag:
            yield der[start : start + length]
        der = der[start + length :]


def revoked_in(file: Path) -> set[int]:
    """`ssl` would go by only one list for each authority, so the serial numbers are read here."""
    serials, pem = set(), file.read_bytes()
    if pem.count(b"-----BEGIN") != pem.count(b"-----END"):
        raise ValueError(f"a revocation or certificate in {file} is cut short; replace it")
    for block in re.findall(rb"-----BEGIN X509 CRL-----([^-]*)", pem):
        try:
            (signed,) = elements(base64.b64decode(block), SEQUENCE)
            body, _algorithm = elements(signed, SEQUENCE)
            _algorithm, _issuer, *entries = elements(body, SEQUENCE)
            for entry in elements(b"".join(entries), SEQUENCE):
                (serial,) = elements(entry, INTEGER)
                serials.add(int.from_bytes(serial, "big", signed=True))
        except (ValueError, IndexError) as error:
            raise ValueError(f"a revocation in {file} is damaged; replace it") from error
    return serials


def context_from(file: Path) -> ssl.SSLContext:
    """OpenSSL refuses two markers on a line, as an append to a file with no last newline leaves."""
    pem = file.read_bytes()
    if b"----------BEGIN" in pem:
        with tempfile.TemporaryDirectory() as private:  # `ssl` reads a key only from a file.
            mended = Path(private, file.name)
            mended.write_bytes(pem.replace(b"----------BEGIN", b"-----\n-----BEGIN"))
            return context_from(mended)
    context = ssl.create_default_context(cafile=file)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # The authority need not be a root.
    context.load_cert_chain(file)
    return context


class Tls:
    """Whom a client trusts."""

    def __init__(self, source: str | Path | ssl.SSLContext) -> None:
        self._file: Path | None = None
        self._revoked: set[int] = set()
        self._pem: bytes | None = None
        self._reader: threading.Thread | None = None
        if isinstance(source, ssl.SSLContext):
            if source.cert_store_stats()["crl"]:
                raise ValueError("a context may ignore revocations; pass the file's path as `tls`")
            self._context = source
        else:
            self._file = Path(source)
            self._take_up(self._file)

    def context(self) -> ssl.SSLContext:
        """For a new connection, with the key and the authorities that the file has by now."""
        self._read()
        return self._context

    def is_revoked(self, serial: int) -> bool:
        """It takes up a changed file, and goes by the last good one while that is unfit."""
        self._read()
        return serial in self._revoked

    async def until_revoked(self, serial: int) -> None:
        """All connections share a reader. It is a thread, so a slow disk holds up no renewal."""
        while serial not in self._revoked:
            if self._file and not (self._reader and self._reader.is_alive()):
                self._reader = threading.Timer(WATCH_SECONDS, self._read)
                self._reader.daemon = True
                self._reader.start()
            await asyncio.sleep(WATCH_SECONDS)

    def _read(self) -> None:
        if self._file:
            with contextlib.suppress(OSError, ValueError):
                self._take_up(self._file)

    def _take_up(self, file: Path) -> None:
        if (pem := file.read_bytes()) != self._pem:
            self._revoked.update(revoked_in(file))
            self._context, self._pem = context_from(file), pem
