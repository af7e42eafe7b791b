"""A game server's certificate file, with the revocations that have been appended to it."""

import asyncio
import base64
import contextlib
import os
import re
import ssl
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

INTEGER, SEQUENCE, LONG_FORM = 0x02, 0x30, 0x80
WATCH_SECONDS = 0.5
FOLDER = ("tls.key", "tls.crt", "ca.crt")
REVOKED = "its certificate was revoked; make another with `tenure certs host`"
UNVOUCHED = "an authority that may have signed its certificate is no longer in the file here"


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


def files_of(path: Path) -> list[Path]:
    """A folder's three files, or the one that has all."""
    return [path / name for name in FOLDER] if path.is_dir() else [path]


def revoked_in(pem: bytes, file: Path) -> set[int]:
    """`ssl` would go by only one list for each authority, so the serial numbers are read here."""
    serials = set()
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


def context_from(pem: bytes, files: list[Path]) -> ssl.SSLContext:
    """OpenSSL refuses two markers on a line, as an append to a file with no last newline leaves."""
    if b"----------BEGIN" in pem:
        with tempfile.TemporaryDirectory() as private:  # `ssl` reads a key only from a file.
            mended = Path(private, "tls.pem")
            mended.write_bytes(pem.replace(b"----------BEGIN", b"-----\n-----BEGIN"))
            return context_from(mended.read_bytes(), [mended])
    certificates = files[1:] or files
    context = ssl.create_default_context(cafile=certificates[0])
    context.load_verify_locations(certificates[-1])
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # The authority need not be a root.
    context.load_cert_chain(certificates[0], files[0])
    return context


def serials_of(connection: asyncio.StreamWriter) -> set[int]:
    """Of a host's certificate, and of the authorities between that and a trusted one."""
    # The method is public only from Python 3.13.
    secured = connection.get_extra_info("ssl_object")._sslobj
    own, *above = secured.get_verified_chain() or [None]
    return {int(each.get_info()["serialNumber"], 16) for each in [own, *above[:-1]] if each}


def vouchers_of(connection: asyncio.StreamWriter) -> set[bytes]:
    """The authorities that may have vouched for a host. `ssl` does not say which one did."""
    issuer = (connection.get_extra_info("peercert") or {}).get("issuer")
    context: ssl.SSLContext = connection.get_extra_info("sslcontext")
    trusted = context.get_ca_certs(binary_form=True)
    described = zip(trusted, context.get_ca_certs(), strict=True)
    return {der for der, fields in described if fields["subject"] == issuer} or set(trusted)


class Tls:
    """Whom a client trusts."""

    def __init__(self, source: str | Path | ssl.SSLContext) -> None:
        self._file: Path | None = None
        self._revoked: set[int] = set()
        self._trust = os.getenv("TENURE_TRUST")  # Further authorities and revocations.
        self._pem = self._trusted = b""
        self._reader: threading.Thread | None = None
        if isinstance(source, ssl.SSLContext):
            if source.cert_store_stats()["crl"]:
                raise ValueError("a context may ignore revocations; pass the file's path as `tls`")
            self._context = source
        else:
            self._file = Path(source)
            self._take_up(self._file, own=True, trust=True)

    def context(self) -> ssl.SSLContext:
        """For a new connection, with the key and the authorities that the file has by now."""
        self._read()
        return self._context

    def is_revoked(self, connection: asyncio.StreamWriter) -> bool:
        """It takes up a changed file, and goes by the last good one while that is unfit."""
        self._read()
        return not self._revoked.isdisjoint(serials_of(connection))

    async def until_distrusted(self, connection: asyncio.StreamWriter) -> str:
        """Says why. All connections share a reading thread, so a slow disk holds up no renewal."""
        serials, vouchers = serials_of(connection), vouchers_of(connection)
        checked = connection.get_extra_info("sslcontext")
        while self._revoked.isdisjoint(serials):
            if checked is not self._context:
                checked = self._context
                if not vouchers.issubset(checked.get_ca_certs(binary_form=True)):
                    return UNVOUCHED
            if self._file and not (self._reader and self._reader.is_alive()):
                self._reader = threading.Timer(WATCH_SECONDS, self._read)
                self._reader.daemon = True
                self._reader.start()
            await asyncio.sleep(WATCH_SECONDS)
        return REVOKED

    def _read(self) -> None:
        if self._file:
            try:
                self._take_up(self._file, own=True, trust=True)
            except (OSError, ValueError):
                # One unfit file holds up no change of the other.
                for own in (False, True):
                    with contextlib.suppress(OSError, ValueError):
                        self._take_up(self._file, own=own, trust=not own)

    def _take_up(self, file: Path, *, own: bool, trust: bool) -> None:
        files = files_of(file)
        pem = b"\n".join(each.read_bytes() for each in files) if own else self._pem
        trusted = Path(self._trust).read_bytes() if trust and self._trust else self._trusted
        if not pem or (pem, trusted) != (self._pem, self._trusted):
            self._revoked.update(revoked_in(pem, file))
            self._revoked.update(revoked_in(trusted, Path(self._trust or "")))
            context = context_from(pem, files)
            for block in re.findall(rb"-----BEGIN CERTIFICATE-----([^-]*)", trusted):
                context.load_verify_locations(cadata=base64.b64decode(block))
            self._context, self._pem, self._trusted = context, pem, trusted
