"""A session that also transfers and looks. Each part of an atomic write is recorded as a write."""

from dataclasses import dataclass, field, replace

from . import states
from .api import Json
from .record import Call, Letter
from .session import Holding, Session, path_of


@dataclass(frozen=True)
class Part:
    """The next state of an object that is held."""

    holding: Holding
    consumes: tuple[Letter, ...] = ()
    state: str = field(default_factory=states.fresh)

    def call(self) -> Call:
        call = Call("write", 0, 0, key=self.holding.key, epoch=self.holding.epoch)
        version = self.holding.version + 1
        return replace(call, version=version, state=self.state, consumes=self.consumes)

    def body(self) -> Json:
        return {
            "epoch": str(self.holding.epoch),
            "version": self.holding.version + 1,
            "state": states.encode(self.state),
            "consume": [letter.id for letter in self.consumes],
        }


class MailSession(Session):
    def send(self, part: Part, letters: tuple[Letter, ...]) -> Call:
        sent = [named(letter.other) | {"body": states.encode(letter.body)} for letter in letters]
        call = replace(part.call(), sends=letters)
        done = self._on_object(call, "/write", part.body() | {"send": sent})
        part.holding.version += done.ok
        return done

    def write_all(self, parts: list[Part]) -> Call:
        writes = [named(part.holding.key) | part.body() for part in parts]
        body = {"session": self.id, "writes": writes}
        done, _ = self._send(Call("write-all", 0, 0), "/v1/write", body)
        atomic = tuple(part.state for part in parts)
        for part in parts:
            call = replace(part.call(), start=done.start, end=done.end, outcome=done.outcome)
            self._record.calls.append(
                replace(call, session=done.session, host=done.host, atomic=atomic)
            )
            part.holding.version += done.ok
        return done

    def post(self, letter: Letter, issued_ms: int) -> Call:
        body = {"key": letter.body, "issuedAt": issued_ms, "body": states.encode(letter.body)}
        call = Call("post", 0, 0, key=letter.other, sends=(letter,))
        return self._send(call, path_of(letter.other) + "/letters", body)[0]

    def look(self, key: str) -> Call:
        call = Call("look", 0, 0, key=key)
        return self._send(call, path_of(key) + "/look", None, method="GET")[0]


def named(key: str) -> Json:
    return dict(zip(("class", "id"), key.split("/", 1), strict=True))
