"""A game server's certificate file, with the revocations that have been appended to it."""

import base64
import contextlib
import re
import ssl
from collections.abc import Iterator
from pathlib import Path

INTEGER, SEQUENCE, LONG_FORM = 0x02, 0x30, 0x80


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
    serials = set()
    for block in re.findall(rb"-----BEGIN X509 CRL-----([^-]*)", file.read_bytes()):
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


class Tls:
    """Whom a client trusts."""

    def __init__(self, source: str | Path | ssl.SSLContext) -> None:
        self._file: Path | None = None
        self._revoked: set[int] = set()
        if isinstance(source, ssl.SSLContext):
            if source.cert_store_stats()["crl"]:
                raise ValueError("a context may ignore revocations; pass the file's path as `tls`")
            self.context = source
        else:
            self._file = Path(source)
            self._revoked = revoked_in(self._file)
            self.context = ssl.create_default_context(cafile=source)
            self.context.load_cert_chain(source)

    def is_revoked(self, serial: int) -> bool:
        """It takes up new revocations, and goes by the known ones while the file is unfit."""
        if self._file:
            with contextlib.suppress(OSError, ValueError):
                self._revoked |= revoked_in(self._file)
        return serial in self._revoked
