"""Promise 4."""

from itertools import pairwise

from ..record import OK, UNCHANGED, UNKNOWN, Configuration, Record
from .tally import Tally, grouped

LEAST_SKIP = 1_000_000  # After a rebuild that may have forgotten some, numbers jump by this much.


def judge(record: Record, tally: Tally) -> None:
    _judge_hosts(record, tally)
    versions: dict[int, Configuration] = {}
    for seen in [*record.history, *(sighting.configuration for sighting in record.sightings)]:
        first = versions.setdefault(seen.version, seen)
        tally.check("CONFIGURATION_NEVER_FORKS", first == seen, first, seen)
    for old, new in pairwise(versions[version] for version in sorted(versions)):
        tally.check("TIMESTAMPS_RISE", old.timestamp < new.timestamp, old, new)
        if new.version == old.version + 1:
            before, after = set(old.clusters), set(new.clusters)
            tally.check("ONLY_ADDS_OR_REMOVES", before <= after or after <= before, old, new)
    decided = {seen.comment: seen.version for seen in versions.values()}
    for change in record.changes:
        version = decided.get(change.comment)
        if change.outcome == UNCHANGED:
            true = version is None and change.version == change.after
        elif version is None:
            true = change.outcome != OK
        else:
            true = change.outcome in (OK, UNKNOWN) and version == change.after + 1
        tally.check("OPERATOR_IS_TOLD_THE_TRUTH", true, change, "became", version)


def _judge_hosts(record: Record, tally: Tally) -> None:
    sightings = sorted(record.sightings, key=lambda sighting: sighting.end)
    for seen in grouped(sightings, lambda sighting: sighting.host).values():
        for old, new in pairwise(seen):
            forward = new.configuration.version >= old.configuration.version
            tally.check("NO_HOST_REVERTS", forward, old, new)
    appeared = {s.configuration.version: s for s in reversed(sightings)}
    for sighting in sightings:
        if sighting.active:
            version = sighting.configuration.version
            later = min((each for each in appeared if each > version), default=0)
            past = later if later >= version + LEAST_SKIP else version + 1
            ahead = [s for each, s in appeared.items() if each > past and s.end < sighting.start]
            tally.check("NO_CHANGE_PAST_AN_ACTIVE_HOST", not ahead, *ahead[:1], sighting)
