"""Imported objects that no game uses, so that handovers and repairs take a while."""

import base64
import hashlib
import json
from pathlib import Path

from .terms import Json

PREFIX = "ballast"
COUNT = 12_000  # In each class.


def _state(name: str) -> str:
    return base64.b64encode(hashlib.shake_128(name.encode()).digest(600)).decode()


def write(file: Path, clusters: list[str]) -> None:
    with file.open("w") as out:
        for n in range(COUNT):
            name, home = f"{PREFIX}{n}", clusters[n % len(clusters)]
            out.write(json.dumps({"id": name, "state": _state(name), "home": home}) + "\n")


def intact(line: Json) -> bool:
    return bool(line["id"].startswith(PREFIX) and line.get("state") == _state(line["id"]))
