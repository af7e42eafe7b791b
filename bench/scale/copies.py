"""Checks from the disks' raw bytes that each acknowledged write is in three racks of a cluster.

A state made by `tenure load` starts with its offset, its size, the CRC-32 of its object's id and
its version. So it can be found in a log with no help from the store's code.
"""

import json
import lzma
import re
import struct
import zlib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

HEADER = struct.Struct(">IIIQ")
VERSION_ZEROS = re.compile(rb"\x00{6,}")


def scan(host: Any) -> dict[str, Any]:
    latest: dict[int, int] = {}
    for segment in Path(host["data"]).glob("files/log-*"):
        data = segment.read_bytes()
        for zeros in VERSION_ZEROS.finditer(data):
            for start in (zeros.end() - 19, zeros.end() - 18):
                if 0 <= start <= len(data) - HEADER.size:
                    offset, size, crc, version = HEADER.unpack_from(data, start)
                    if offset < 1 << 22 and HEADER.size <= size <= 1 << 22 and version < 1 << 16:
                        latest[crc] = max(version, latest.get(crc, 0))
    return {"cluster": host["cluster"], "rack": host["rack"], "latest": list(latest.items())}


def judge(out: Path, before: float) -> int:
    """Escrows are left out, as they are soon deleted."""
    acknowledged: dict[str, int] = {}
    for history in out.glob("*/*.jsonl.xz"):
        with lzma.open(history) as lines:
            for call in map(json.loads, lines):
                written = call.get("op") == "write" and call["outcome"] == "OK"
                if written and int(call["endUs"]) < before * 1e6:
                    kind, _, name = call["object"].partition("/")
                    if kind == "inventory":
                        acknowledged[name] = max(int(call["version"]), acknowledged.get(name, 0))
    found = defaultdict(list)
    for file in out.glob("*/copies.xz"):
        for host in json.loads(lzma.decompress(file.read_bytes())):
            for crc, version in host["latest"]:
                found[crc].append((host["cluster"], host["rack"], version))
    short = []
    for name, version in acknowledged.items():
        racks = {held[:2] for held in found[zlib.crc32(name.encode())] if held[2] >= version}
        if max(Counter(cluster for cluster, _ in racks).values(), default=0) < 3:
            short.append(f"{name} version {version} is only in {sorted(racks)}")
    print(f"{len(acknowledged)} objects were written; {len(short)} are in fewer than three racks")
    print(*short[:20], sep="\n")
    return 1 if short or not acknowledged else 0
