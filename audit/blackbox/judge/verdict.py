"""The promises, each with its rules."""

from ..record import OK, Record
from . import (
    backups,
    beliefs,
    catalogs,
    configurations,
    feeds,
    leases,
    locality,
    looks,
    losses,
    objects,
    placement,
    transfers,
)
from .tally import Tally

PROMISES = {
    "1 Saved means placed": ["ON_THREE_RACKS", "ON_A_STANDBY"],
    "2 One owner": [
        "ONE_OWNER_PER_EPOCH",
        "EPOCHS_RISE",
        "STALE_EPOCH_REJECTED",
        "ONE_STATE_PER_VERSION",
        "OWNERS_NEVER_OVERLAP",
    ],
    "3 The owner sees everything": [
        "GRANT_SEES_EVERYTHING",
        "READ_SEES_EVERYTHING",
        "ONLY_WRITES_APPEAR",
    ],
    "4 Configuration only moves forward": [
        "NO_HOST_REVERTS",
        "CONFIGURATION_NEVER_FORKS",
        "TIMESTAMPS_RISE",
        "ONLY_ADDS_OR_REMOVES",
        "NO_CHANGE_PAST_AN_ACTIVE_HOST",
        "OPERATOR_IS_TOLD_THE_TRUTH",
    ],
    "5 Partitions delay or refuse, never duplicate": [
        "NEVER_NOT_FOUND",
        "NEVER_EMPTY_OR_OLDER",
        "DELETED_STAYS_DELETED",
        "STRANDED_IS_REFUSED",
        "OUTLIVES_A_CLUSTER",
    ],
    "6 Faults stay local": [
        "NO_EVICTION",
        "WORK_GOES_ON",
        "LOCAL_WORK_NEVER_FAILS",
        "AT_FULL_SPEED",
    ],
    "Rolling restart": ["RESTART_PROCEEDS", "RESTART_EVICTS_NOBODY"],
    "Recovery": [
        "EVERY_HOST_ACTIVE",
        "FULL_SERVICE",
        "HANDOVER_FINISHES",
        "CHANGE_ACCEPTED",
        "NO_HOST_CRASHES",
        "LAB_OBEYS",
    ],
    "The API is as documented": [
        "REPEAT_IS_THE_SAME_GRANT",
        "REFUSAL_GRANTS_NOTHING",
        "BOTH_OR_NEITHER",
        "MINTED_WITH_ITS_STATE",
        "PREFETCH_CREATES_NOTHING",
        "ERRORS_AS_DOCUMENTED",
    ],
}

# What a game server that sends only well-formed calls may be told, from docs/http.md.
STATUSES = {
    200: [OK],
    404: ["NOT_FOUND"],
    409: ["OWNED", "STALE_EPOCH", "WRONG_VERSION"],
    410: ["SESSION_EXPIRED", "LOST"],
    429: ["OVERLOADED"],
    503: ["UNAVAILABLE", "NOT_JOINED", "STRANDED", "RULES_UNMET"],
    504: ["UNKNOWN"],
}
NOT_WHILE_CLOSED = ("activate", "reserve", "prefetch", "post", "write-all")
SHOWN = 3  # Breaches of each rule.


def judge(record: Record) -> Tally:
    tally = Tally()
    parts = (placement, objects, losses, leases, beliefs, catalogs, configurations, locality)
    for part in (*parts, backups, transfers, looks, feeds):
        part.judge(record, tally)
    for demand in record.demands:
        tally.check(demand.rule, not demand.failure, f"{demand.what}:", demand.failure)
    for call in record.calls:
        if call.status:
            documented = call.outcome in STATUSES.get(call.status, []) or (
                (call.status, call.outcome) == (400, "INVALID")
                and call.op in NOT_WHILE_CLOSED
                and transfers.may_be_closed(record, call.key, call.start, call.end)
            )
            tally.check("ERRORS_AS_DOCUMENTED", documented, call.status, call)
    return tally


def report(record: Record, promises: dict[str, list[str]] = PROMISES) -> tuple[list[str], bool]:
    """A line for each promise, and whether all were kept. A rule never tried is no pass."""
    tally = judge(record)
    lines, kept = [], True
    named = {rule for rules in promises.values() for rule in rules}
    others = sorted(set(tally.checked) - named)
    for promise, rules in (promises | ({"Every other rule": others} if others else {})).items():
        broken = [rule for rule in rules if rule in tally.broken]
        untried = [rule for rule in rules if not tally.checked[rule]]
        word = "BROKEN" if broken else "UNTRIED" if untried else "kept"
        kept = kept and word == "kept"
        lines.append(f"{word:8}{promise} ({sum(tally.checked[rule] for rule in rules)} checks)")
        for rule in broken:
            breaches = tally.broken[rule]
            lines.append(f"  {rule}: {len(breaches)} of {tally.checked[rule]}")
            lines += [f"    {breach[:900]}" for breach in breaches[:SHOWN]]
        lines += [f"  {rule}: never tried" for rule in untried]
    return lines, kept
