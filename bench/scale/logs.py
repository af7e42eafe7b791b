"""What a host's log says: changes, verdicts, the collector's pauses, and its last lines."""

import re
from datetime import datetime
from pathlib import Path
from typing import Any

from scale import costs

CHANGE = re.compile(r"^(\S+) .* configuration (\d+)(:| is settled)", re.MULTILINE)
PAUSE = re.compile(r"^\[(\S+)\] GC\(\d+\) Pause .*->(\d+)M\S* ([\d.]+)ms$", re.MULTILINE)
VERDICTS = {
    "set aside": r"Moving shards off (\S+):",
    "demoted": r"Moving primaries off (\S+):",
    "replaced": r"Replacing (\S+) in",
    "down": r"(\S+) is down:",
    "elected": r"(\S+) leads its controller",
}
ROUTINE = re.compile(r"\] GC\(|asks POST /v1/catalog")
LINES_KEPT = 1000


def read(host: Any) -> dict[str, Any]:
    text = (Path(host["data"]).parent / "host.log").read_text(errors="replace")
    seen: dict[str, Any] = {"had": {}, "settled": {}}
    for stamp, version, kind in CHANGE.findall(text):
        seen["had" if kind == ":" else "settled"].setdefault(version, _time(stamp))
    return seen | {
        "id": costs.host_id(host),
        "running": costs.running(host),
        "verdicts": [
            (_time(stamp), kind, who)
            for kind, words in VERDICTS.items()
            for stamp, who in re.findall(rf"^(\d\S+) .* - {words}", text, re.MULTILINE)
        ],
        "pauses": [
            (round(_time(stamp), 1), round(float(ms)), int(heap))
            for stamp, heap, ms in PAUSE.findall(text)
        ],
        "lines": [line[:300] for line in text.splitlines() if not ROUTINE.search(line)][
            -LINES_KEPT:
        ],
    }


def _time(stamp: str) -> float:
    return datetime.fromisoformat(stamp).timestamp()
