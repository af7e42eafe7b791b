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
SLOW_CALL = re.compile(
    r'^(\d\S+) .* slow call: (\w+) of "(\w+)\S* ended (\w+) after (\d+) ms, '
    r"(\d+) of them at stage (\w+)(?:, waiting for (\S+))?",
    re.MULTILINE,
)
REPAIR = re.compile(
    r"^(\d\S+) .* - (?:(\d+) shards are short of a copy|every shard has all its copies again)",
    re.MULTILINE,
)
HANDED_OVER = re.compile(r"^(\d\S+) .* - handover is finished", re.MULTILINE)
ROUTINE = re.compile(r"\] GC\(|asks POST /v1/catalog| slow call: ")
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
        "slow": [
            (round(_time(stamp)), call, kind, outcome, int(ms), int(at_stage), stage, awaited)
            for stamp, call, kind, outcome, ms, at_stage, stage, awaited in SLOW_CALL.findall(text)
        ],
        "short": [(_time(stamp), int(count or 0)) for stamp, count in REPAIR.findall(text)],
        "handedOver": [_time(stamp) for stamp in HANDED_OVER.findall(text)],
        "lines": [line[:300] for line in text.splitlines() if not ROUTINE.search(line)][
            -LINES_KEPT:
        ],
    }


def _time(stamp: str) -> float:
    return datetime.fromisoformat(stamp).timestamp()
