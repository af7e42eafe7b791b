"""Demands that the group serves."""

import random
from collections.abc import Callable

from .crew import together, until
from .group import REPLICAS
from .lab import Host, Lab
from .operators import Operators, parse
from .record import Call, Demand, Record, now
from .session import Session, held

RECOVERY = 30  # Seconds from healing to full service.
HANDOVER = 60  # And from then until every list is finished.


class Service:
    def __init__(self, lab: Lab, record: Record, operators: Operators) -> None:
        self._lab = lab
        self._record = record
        self._operators = operators

    def demand(self, rule: str, what: str, attempt: Callable[[], str], deadline: float) -> bool:
        failure = until(attempt, deadline)
        self._record.demands.append(Demand(rule, what, failure))
        return not failure

    def cycle(self, key: str, cluster: str) -> str:
        """Activates, writes, reads and releases, each at the first attempt and within 5 s."""
        session = Session(self._lab, self._record, cluster, "reader")
        session.attempts = 1
        try:
            call = session.open()
            if call.ok:
                call = session.activate(key)
            if call.outcome == "NOT_FOUND":
                return ""  # The judge decides whether it may be gone.
            if call.ok:
                call = _use(session, call)
            return "" if call.ok else str(call)
        finally:
            session.close()

    def full_service(self, healed: float) -> None:
        deadline = healed + RECOVERY

        def active(host: Host) -> None:
            self.demand("EVERY_HOST_ACTIVE", str(host), lambda: self.inactive(host), deadline)

        def served(key: str) -> None:
            def attempt() -> str:
                return self.cycle(key, random.choice(self._operators.latest.clusters))

            if not self.demand("FULL_SERVICE", key, attempt, deadline):
                late = until(attempt, deadline + HANDOVER)
                self._record.note(f"{key} was {'never read back' if late else 'read back late'}")

        together(active, self._lab.hosts)
        self._record.note(f"hosts are active {now() - healed:.1f} s after healing")
        keys = sorted({c.key for c in self._record.calls if c.op == "activate" and c.ok})
        together(served, keys)
        self._record.note(f"{len(keys)} objects read {now() - healed:.1f} s after healing")
        self.demand("HANDOVER_FINISHES", "after healing", self.unfinished, deadline + HANDOVER)

    def inactive(self, host: Host) -> str:
        if host.cluster not in self._operators.latest.clusters:
            return ""
        answer = self._lab.get(host, "/health")
        return "" if answer.ok else f"{answer.outcome} {answer.body}"

    def unsafe_to_stop(self, host: Host) -> str:
        if len(self._lab.of(host.cluster)) > REPLICAS:
            body = self._lab.get(host, f"/v1/safe-to-stop/{host.name}").body
            return "" if body.get("safe") else str(body)
        # With no host to spare, writes pause and so it is never called safe. Repair must be done.
        return self.unmended(host)

    def unmended(self, host: Host) -> str:
        body = self._lab.get(host, "/v1/repair").body
        mended = body.get("classes") and not any(
            c["repairing"] + c["unmet"] for c in body["classes"]
        )
        return "" if mended and not body["replicasToCopy"] else str(body)

    def unfinished(self) -> str:
        body = self._lab.get(self._joined_host(), "/v1/config/status").body
        done = body.get("settled") and body["version"] == self._operators.latest.version
        return "" if done and not body["unfinished"] else str(body)

    def needed(self, retired: str, at: str) -> str:
        body = self._lab.get(self._lab.of(at)[0], "/v1/config/status").body
        return "" if retired in body.get("safeToSwitchOff", []) else str(body)

    def fetch_history(self) -> None:
        versions = self._lab.get(self._joined_host(), "/v1/config/history").body.get("versions", [])
        self._record.history.extend(map(parse, versions))

    def _joined_host(self) -> Host:
        joined = (c for c in self._operators.latest.clusters if c in self._lab.clusters)
        return random.choice(self._lab.of(next(joined)))


def _use(session: Session, grant: Call) -> Call:
    holding = held(grant)
    call = session.save(holding)
    for op in ("read", "release"):
        if call.ok:
            call = session.do(op, holding)
    return call
