"""A game server on HTTP that claims several objects, all or none, by the loop in docs/wire.md."""

from dataclasses import replace

from .api import Answer, Json
from .mail import named
from .record import OK, UNKNOWN, Call, now
from .session import PASSING, Session, answered, held


class JointSession(Session):
    def activate_together(self, keys: list[str], mode: str, wait: int) -> tuple[list[Call], str]:
        end = now() + wait / 1000
        order = sorted(keys, key=lambda key: [part.encode() for part in key.split("/", 1)])
        mine: list[Call] = []
        while len(mine) < len(order):
            claims = self._claim_all(order[len(mine) :])
            granted = next((n for n, claim in enumerate(claims) if not claim.ok), len(claims))
            mine += claims[:granted]
            self._let_go(claims[granted:])
            if granted < len(claims):
                claim = claims[granted]
                if claim.outcome == "OWNED" and mode != "fail" and now() < end:
                    left = max(1, int(1000 * (end - now())))
                    claim = self.activate(claim.key, create=True, ifOwned=mode, waitMs=left)
                if not claim.ok:
                    self._let_go([*mine, claim])
                    return [], f"{claim.outcome} {claim.message}"
                mine.append(claim)
        return sorted(mine, key=lambda grant: keys.index(grant.key)), ""

    def use(self, grants: list[Call]) -> list[Call]:
        """Saves and releases each."""
        saves = [self.save(held(grant)) for grant in grants]
        self._let_go(grants)
        return saves

    def _claim_all(self, keys: list[str]) -> list[Call]:
        calls = [
            Call("activate", 0, 0, key=k, request=next(self._requests), create=True) for k in keys
        ]
        self.keys.update(keys)
        objects = [named(call.key) | {"request": call.request} for call in calls]
        body = {"session": self.id, "objects": objects, "create": True}
        sent, answer = self._send(Call("activate-all", 0, 0), "/v1/activate", body)
        results = map(_answer, answer.body["results"]) if answer.ok else [answer] * len(calls)
        sent = replace(sent, op="activate", create=True)
        claims = [
            answered(replace(sent, key=call.key, request=call.request), result)
            for call, result in zip(calls, results, strict=True)
        ]
        self._record.calls.extend(claims)
        return claims

    def _let_go(self, claims: list[Call]) -> None:
        for claim in claims:
            while claim.outcome in PASSING and self.live:
                claim = self.activate(claim.key, claim.request, withdraw=True)
            while claim.ok and self.live and self.do("release", held(claim)).outcome in PASSING:
                pass


def _answer(result: Json) -> Answer:
    if "grant" in result:
        return Answer(OK, body=result["grant"])
    return Answer(result["failure"].get("error", UNKNOWN), body=result["failure"])
