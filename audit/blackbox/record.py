"""Everything that a run saw. Times are seconds on one monotonic clock."""

import json
import logging
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path

OK = "OK"
UNKNOWN = "UNKNOWN"
UNCHANGED = "UNCHANGED"  # The classes were so already, and no version was made.
UNREACHED = "UNREACHED"  # No connection was made, so nothing was sent.

_ORIGIN = time.monotonic()


def now() -> float:
    return time.monotonic() - _ORIGIN


@dataclass(frozen=True)
class Letter:
    """One that was sent or posted, or found in an inbox. Its body is unique in the run."""

    body: str
    other: str  # The receiver of one that is sent or has returned, and else its sender, if any.
    id: str = ""
    returned: bool = False


@dataclass(frozen=True)
class Call:
    """An attempt by a game server, or an imported line. Its values are those sent, or shown."""

    op: str
    start: float
    end: float
    outcome: str = OK
    key: str = ""  # CLASS/ID
    session: str = ""  # Its label, which is unique in the run.
    epoch: int = 0
    version: int = 0
    state: str = ""
    request: int = 0
    needs_standing: bool = False
    accept_loss: bool = False
    create: bool = False
    created: bool = False
    first_state: str = ""  # That a mint was sent with.
    releases: bool = False  # Whether a write also lets go.
    atomic: tuple[str, ...] = ()  # Every state of the atomic write that a write is part of.
    sends: tuple[Letter, ...] = ()
    consumes: tuple[Letter, ...] = ()
    inbox: tuple[Letter, ...] = ()
    repeat: bool = False  # Whether a post was said to be one.
    owner: str = ""
    ttl: float = 0
    standing: float = 0
    wanted: tuple[tuple[str, int], ...] = ()
    revoked: tuple[tuple[str, int], ...] = ()
    host: str = ""
    status: int = 0
    message: str = ""

    @property
    def ok(self) -> bool:
        return self.outcome == OK

    @property
    def possible(self) -> bool:
        """Whether it may have taken effect."""
        return self.outcome in (OK, UNKNOWN)

    @property
    def lets_go(self) -> bool:
        return self.releases or self.op in ("release", "delete")

    def __str__(self) -> str:
        op = self.op + "+release" * self.releases
        return (
            f"[{self.start:.3f}..{self.end:.3f} {self.session} at {self.host}: {op} {self.key}"
            f" epoch {self.epoch} v{self.version} {self.state!r} -> {self.outcome} {self.message}]"
        )


@dataclass(frozen=True)
class Configuration:
    version: int
    clusters: tuple[str, ...]
    comment: str
    timestamp: float


@dataclass(frozen=True)
class Sighting:
    """A host's configuration, read just after asking whether it was active."""

    host: str
    start: float
    end: float
    active: bool
    configuration: Configuration


@dataclass(frozen=True)
class Change:
    """An operator's attempt. Its comment is unique in the run."""

    kind: str
    comment: str
    after: int
    outcome: str
    version: int = 0


@dataclass(frozen=True)
class Tampering:
    """A host's disk was wiped, rolled back or corrupted."""

    host: str
    start: float
    end: float


@dataclass(frozen=True)
class SlowDisk:
    """Each sync of a host, which no write could do without, took at least `delay`."""

    host: str
    start: float
    end: float
    delay: float


@dataclass(frozen=True)
class Abandonment:
    """From asking for the `config abandon` or `config give-up` that was accepted, to its answer."""

    cluster: str
    start: float
    end: float
    keys: tuple[str, ...] | None = None  # Those of the shards given up, if not all of the cluster.

    def covers(self, grant: Call) -> bool:
        here = grant.host.split("/")[0] == self.cluster and grant.end < self.start
        return here and (self.keys is None or grant.key in self.keys)


@dataclass(frozen=True)
class Copy:
    cluster: str
    rack: str
    host: str


@dataclass(frozen=True)
class Search:
    """The hosts within the strict rules that had a write's bytes, once it was acknowledged."""

    write: Call
    end: float
    home: str
    standbys: int
    copies: tuple[Copy, ...]


@dataclass(frozen=True)
class Steady:
    """A span in which one resident had no reason to lose its objects."""

    during: str
    resident: str
    start: float
    end: float


@dataclass(frozen=True)
class Glance:
    """What a Java client said of one grant: `isOwned`, and each cause that `onLost` had heard."""

    session: str
    key: str
    epoch: int
    start: float
    end: float
    owned: bool
    losses: str = ""


@dataclass(frozen=True)
class Tenancy:
    """A span in which a Java client had no reason to lose these objects."""

    keys: tuple[str, ...]
    start: float
    end: float

    def covers(self, seen: Call | Glance) -> bool:
        return self.start <= seen.start < self.end and seen.key in self.keys


@dataclass(frozen=True)
class Line:
    key: str
    version: int
    state: str


@dataclass(frozen=True)
class Export:
    """One that succeeded."""

    kind: str
    start: float
    end: float
    lines: tuple[Line, ...] = field(repr=False)


@dataclass(frozen=True)
class Purse:
    """The items that a state stands for. A pledged one is on its way, and may have arrived."""

    state: str
    held: tuple[str, ...] = ()
    pledged: tuple[str, ...] = ()


@dataclass(frozen=True)
class Restoration:
    """When a backup was taken, and every object's grant once it had been restored."""

    start: float
    end: float
    grants: tuple[Call, ...] = field(repr=False)
    restored: bool = True  # Otherwise the grants are another group's, or its files' lines.
    inboxes: tuple[Call, ...] = field(default=(), repr=False)  # Once its letters had arrived.


@dataclass(frozen=True)
class Fed:
    """A line of the feed. It is `unconfirmed` if the object may have gone on without it."""

    line: Line
    order: str
    unconfirmed: bool = False


@dataclass(frozen=True)
class Feed:
    """All that `history tail` printed of a class, after its last write."""

    kind: str
    changes: tuple[Fed, ...] = field(repr=False)
    gaps: tuple[tuple[float, float], ...] = ()


@dataclass(frozen=True)
class Room:
    """What a host's files left of its quota, and the bound of its strict `freedisk` rule."""

    host: str
    time: float
    free: int
    threshold: int


@dataclass(frozen=True)
class Demand:
    """Something that had to happen in time, and why it did not, if so."""

    rule: str
    what: str
    failure: str = ""


@dataclass(frozen=True)
class Closing:
    """A span in which a class may have been closed."""

    kind: str
    start: float
    end: float


@dataclass
class Record:
    """Threads only append to these lists."""

    calls: list[Call] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    history: list[Configuration] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)
    tamperings: list[Tampering] = field(default_factory=list)
    slow_disks: list[SlowDisk] = field(default_factory=list)
    abandonments: list[Abandonment] = field(default_factory=list)
    searches: list[Search] = field(default_factory=list)
    steady: list[Steady] = field(default_factory=list)
    glances: list[Glance] = field(default_factory=list)
    tenancies: list[Tenancy] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    purses: list[Purse] = field(default_factory=list)
    restorations: list[Restoration] = field(default_factory=list)
    feeds: list[Feed] = field(default_factory=list)
    rooms: list[Room] = field(default_factory=list)
    closings: list[Closing] = field(default_factory=list)
    demands: list[Demand] = field(default_factory=list)
    events: list[str] = field(default_factory=list)

    def note(self, text: str) -> None:
        line = f"{now():7.2f} {time.strftime('%T')} {text}"
        self.events.append(line)
        logging.info(line)

    def save(self, folder: Path) -> None:
        for name, rows in asdict(self).items():
            (folder / f"{name}.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
