"""Steps that several drills take on the way to their trigger."""

import shutil
from functools import partial

from .crew import together, until
from .lab import Host, LabError
from .mail import MailSession
from .record import Call, Record, Tampering, now
from .service import RECOVERY
from .session import Holding, Session, held
from .stage import Stage


def opened(
    stage: Stage, cluster: str, only: list[Host] | None = None, record: Record | None = None
) -> MailSession:
    session = MailSession(stage.lab, record or stage.record, cluster, "owner")
    session.only = only or []
    if failure := until(lambda: session.open().message, now() + 2 * RECOVERY):
        raise LabError(f"no session in {cluster}: {failure}")
    return session


def claim(session: Session, key: str, seconds: float, create: bool = False) -> Call:
    """Repeats one claim until it is granted or the time is up, and gives the last answer."""
    end = now() + seconds
    calls = [session.activate(key, create=create)]

    def again() -> str:
        if not calls[-1].ok:
            calls.append(session.activate(key, calls[0].request, create=create))
        return "" if calls[-1].ok else calls[-1].outcome

    until(again, end)
    return calls[-1]


def create(session: Session, key: str) -> Holding:
    """Holds a new object, with one write saved."""
    grant = claim(session, key, RECOVERY, create=True)
    holding = held(grant)
    if not (call := session.save(holding) if grant.ok else grant).ok:
        raise LabError(f"{key} was not created: {call}")
    return holding


def recover(stage: Stage, survivor: Host, lost: list[Host], *options: str) -> None:
    words = ("cluster", "recover", "--lose", ",".join(host.name for host in lost), *options)
    attempt = partial(stage.lab.refusal, survivor, *words)
    stage.service.demand("RECOVERY_PROCEEDS", str(survivor), attempt, now() + 40)
    stage.record.note(" ".join(words))


def upgrade(stage: Stage, host: Host) -> None:
    """Restarts it with the newest release, which then also runs every command."""
    stage.lab.kill([host])
    stage.lab.release = stage.lab.newest
    stage.lab.start(host)
    mended = partial(stage.service.unmended, host)
    stage.service.demand("FULL_SERVICE", str(host), mended, now() + RECOVERY)


def found_again(stage: Stage) -> None:
    """Destroys the lab's only cluster, and founds another group at its addresses."""
    lab, host = stage.lab, stage.lab.hosts[0]
    lab.kill(lab.hosts)
    replace(stage, lab.hosts)
    init = ("cluster", "init", "--shards", str(stage.topology["shards"]))
    for words in (init, ("config", "inject", host.cluster, "--after", "0")):
        if failure := until(partial(lab.refusal, host, *words), now() + RECOVERY):
            raise LabError(failure)


def require(stage: Stage, host: Host, *words: str) -> None:
    """Runs an operator's command that nothing stands in the way of."""
    if refusal := stage.lab.refusal(host, *words):
        raise LabError(refusal)


def replace(stage: Stage, lost: list[Host]) -> None:
    """Starts them again with empty disks."""
    start = now()
    for host in lost:
        shutil.rmtree(host.data)
    together(stage.lab.start, lost)
    stage.record.tamperings += [Tampering(str(host), start, now()) for host in lost]
