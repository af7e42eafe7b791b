"""What single calls promise in a calm, and what of it outlives a cluster."""

import time
from functools import partial
from typing import ClassVar

from .. import group, states, stock
from ..crew import Crew, together
from ..record import Call, now
from ..session import Session, held
from ..stage import Stage

CLUSTERS = ("use", "deu", "swe")
KINDS = ("inventory", "escrow")
ARRIVAL = 5  # Seconds: many round trips.


class Calls(Stage):
    topology = group.plain(dict.fromkeys(CLUSTERS, 3))
    promises: ClassVar = {
        "Prefetch": ["PREFETCH_BRINGS", "PREFETCH_DISTURBS_NOBODY", "PREFETCH_CREATES_NOTHING"],
        "Write and release": ["BOTH_OR_NEITHER", "STALE_EPOCH_REJECTED"],
        "Late copies": ["LATE_COPY_IS_STALE"],
        "Minting": ["MINTED_WITH_ITS_STATE", "RESERVED_IS_NOT_THERE", "FULL_SERVICE"],
        "Ending a session": ["SESSION_IS_ENDED", "OWNERS_NEVER_OVERLAP"],
    }

    def play(self) -> None:
        self._here, self._there, third = self.dice("roles").sample(CLUSTERS, len(CLUSTERS))
        for trial in (self._prefetch, self._leave, self._repeat_late, self._end_a_session):
            together(trial, KINDS)
        minter = self._session(self._here)
        first = minter.mint("escrow", states.fresh())
        reserved = [minter.reserve("escrow") for _ in range(10)]
        prefix = first.key.rpartition("-")[0]
        keys = [f"{prefix}-{reservation.request}" for reservation in reserved]
        for cluster in (self._here, self._there):
            self._expect_absent(cluster, keys)
        for reservation in reserved[:5]:
            grant = minter.activate("escrow", reservation.request)
            self.expect("FULL_SERVICE", grant.ok, grant)
        self.lab.command("cut", self._here, f"{self._there},{third}")
        # No standby hears of this one. If granted all the same, it too must outlive its cluster.
        minter.activate("escrow", reserved[5].request)
        self.lab.switch_off(self.lab.of(self._here))
        self.change(partial(self.operators.retire, self._there, self._here))
        minted = {c.key for c in self.record.calls if c.session == minter.label and c.epoch}
        together(self._outlives, minted)
        self._expect_absent(self._there, keys[6:])

    def _expect_absent(self, cluster: str, keys: list[str]) -> None:
        for claim in stock.touch(self, cluster, keys):
            self.expect("RESERVED_IS_NOT_THERE", claim.outcome == "NOT_FOUND", claim)

    def _outlives(self, key: str) -> None:
        cycle = partial(self.service.cycle, key, self._there)
        self.service.demand("FULL_SERVICE", key, cycle, now() + 60)

    def _session(self, cluster: str) -> Session:
        session = Session(self.lab, self.record, cluster, "caller")
        self.expect("FULL_SERVICE", session.open().ok, session.label)
        return session

    def _grant(self, session: Session, key: str) -> Call:
        grant = session.activate(key, create=True)
        self.expect("FULL_SERVICE", grant.ok, grant)
        return grant

    def _prefetch(self, kind: str) -> None:
        owner, guest = self._session(self._here), self._session(self._there)
        holding = held(self._grant(owner, f"{kind}/expected"))
        guest.prefetch(holding.key)
        guest.prefetch(f"{kind}/unborn", create=True)
        for _ in range(15):
            time.sleep(0.2)
            write = owner.save(holding)
            self.expect("PREFETCH_DISTURBS_NOBODY", write.ok and not owner.wanted, write)
        owner.save(holding, release=True)

        def elsewhere() -> str:
            body = self.lab.get(self.lab.of(self._there)[0], f"/v1/objects/{holding.key}").body
            return "" if body.get("home") == self._there and not body.get("owner") else str(body)

        self.service.demand("PREFETCH_BRINGS", holding.key, elsewhere, now() + ARRIVAL)
        self._grant(guest, holding.key)
        for session in (guest, owner):
            claim = session.activate(f"{kind}/unborn")
            self.expect("PREFETCH_CREATES_NOTHING", claim.outcome == "NOT_FOUND", claim)
        grant = self._grant(guest, f"{kind}/unborn")
        self.expect("PREFETCH_CREATES_NOTHING", grant.created, grant)
        together(Session.close, (owner, guest))

    def _leave(self, kind: str) -> None:
        owner, guest = self._session(self._here), self._session(self._there)
        holding = held(self._grant(owner, f"{kind}/left"))
        refused = owner.write(holding, 2, states.fresh(), release=True)
        read = owner.do("read", holding)
        self.expect("BOTH_OR_NEITHER", read.ok and not refused.ok, refused, read)
        write = owner.save(holding, release=True)
        again = owner.write(holding, write.version, write.state, release=True)
        self.expect("BOTH_OR_NEITHER", write.ok and again.ok, write, again)
        self._grant(guest, holding.key)
        owner.write(holding, write.version, write.state, release=True)
        together(Session.close, (owner, guest))

    def _repeat_late(self, kind: str) -> None:
        """Only a change of primary may make it forget an activation before the last."""
        owner, key = self._session(self._here), f"{kind}/repeated"
        owner.do("release", held(self._grant(owner, key)))
        replicas = self.lab.replicas(self._here, key)
        requests = []
        for n in range(6):
            grant = self._grant(owner, key)
            owner.save(held(grant), release=True) if n % 2 else owner.do("release", held(grant))
            requests.append(grant.request)
        withdrawn = requests[-1] + 1000
        owner.activate(key, withdrawn, withdraw=True)
        for request in [withdrawn, *reversed(requests)]:
            late = owner.activate(key, request, create=True)
            if self.lab.replicas(self._here, key) == replicas:
                self.expect("LATE_COPY_IS_STALE", late.outcome == "STALE_EPOCH", late)
        owner.close()

    def _end_a_session(self, kind: str) -> None:
        """Its game server hangs, but goes on renewing and saving."""
        hung, host = self._session(self._here), self.lab.of(self._here)[0]
        holding = held(self._grant(hung, f"{kind}/hung"))
        heir = self._session(self._there)
        with Crew() as crew:
            crew.repeat(partial(hung.save, holding), 0.1)
            crew.repeat(partial(heir.activate, holding.key), 0.1)
            status, said = self.lab.operate(host, "session", "list")
            self.expect("SESSION_IS_ENDED", not status and hung.label in said, "list:", said)
            refusal = self.lab.refusal(host, "session", "end", hung.id)
            self.expect("SESSION_IS_ENDED", not refusal, refusal)
        claim = heir.activate(holding.key)
        free = claim.ok or claim.owner == heir.label
        self.expect("SESSION_IS_ENDED", free and not hung.live, claim)
        hung.save(holding)
        heir.close()
