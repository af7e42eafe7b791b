"""Which writes were saved. One that the record does not settle is neither saved nor undone."""

from ..record import Call, Record
from .tally import grouped


class Fates:
    def __init__(self, record: Record) -> None:
        calls = sorted(record.calls, key=lambda call: call.start)
        self.attempts = grouped((c for c in calls if c.op == "write"), lambda call: call.state)
        self.writes = [attempts[0] for attempts in self.attempts.values()]
        self._shown = {c.state for c in calls if c.ok and c.op in ("write", "activate", "read")}
        self._grants = grouped((c for c in calls if c.op == "activate" and c.ok), lambda c: c.key)

    def saved(self, state: str) -> bool:
        return state in self._shown

    def undone(self, state: str) -> bool:
        """It was never sent, or was refused, or a later owner went on without it."""
        possible = [write for write in self.attempts[state] if write.possible]
        return not self.saved(state) and all(map(self._superseded, possible))

    def _superseded(self, write: Call) -> bool:
        return any(grant.epoch > write.epoch for grant in self._grants[write.key])
