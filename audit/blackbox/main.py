"""The command line."""

import argparse
import logging
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from . import side_by_side, wires
from .drills.abandon import Abandon
from .drills.added_back import AddedBack
from .drills.backup import Backup
from .drills.busy_cuts import BusyCuts
from .drills.calls import Calls
from .drills.cascade import Cascade
from .drills.cloned import Cloned
from .drills.cut import Cut
from .drills.data import Data
from .drills.directory import DamagedDirectory, Directory, LostDirectory
from .drills.drain import Drain
from .drills.due_restores import DueRestores
from .drills.erasures import Erasures
from .drills.excluded import Excluded
from .drills.forgotten_mints import ForgottenMints
from .drills.forgotten_votes import ForgottenVotes
from .drills.full_disk import FullDisk
from .drills.give_up import GiveUp
from .drills.handover import Handover
from .drills.keeper import Keeper
from .drills.kept_copies import KeptArrivals, KeptErasures, KeptMints
from .drills.last_write import LastWrite
from .drills.late_claims import LateClaims
from .drills.late_export import LateExport
from .drills.late_restore import LateRestore
from .drills.ledger import Ledger, LedgerOfClosings, LedgerOfRecovery, LedgerOnS3
from .drills.libraries import Java, Native
from .drills.log import Log
from .drills.long_repair import LongRepair
from .drills.losing_vote import LosingVote, LosingVoteBesideASilentHost
from .drills.market import Market
from .drills.minute import Minute, MinuteStayingRetired, MinuteUnaided
from .drills.network import Network
from .drills.older_backup import OlderBackup
from .drills.outages import ClientPaths, HostPaths, Outages, Relapses
from .drills.overload import DeepOverload, Overload
from .drills.parcels import Parcels
from .drills.parity import Parity
from .drills.power_cut import PowerCut
from .drills.recipes import Take, TradeLogin
from .drills.recover import Recover
from .drills.redealing import Redealing
from .drills.refilling import RefillingSurvivor
from .drills.refounded import Refounded
from .drills.repair import Repair
from .drills.repeated_erasures import RepeatedErasures
from .drills.retirement import Retirement
from .drills.returning_holder import (
    InheritedArrivals,
    ReturningHolder,
    ReturningPastAnAbandonment,
    TiedCandidates,
)
from .drills.roaming import Roaming
from .drills.rolled_back import RolledBack
from .drills.seal import Seal
from .drills.second_cluster import SecondCluster, SecondClusterOfThree
from .drills.sectors import Sectors
from .drills.shortage import Shortage
from .drills.sick import Sick, SickRacks, WarmRestarts
from .drills.sole_voter import SoleVoter
from .drills.spread import Spread
from .drills.stale_survivor import StaleSurvivor, StaleSurvivorOfWrites
from .drills.stranded import Stranded, StrandedUntold
from .drills.stranger import Stranger
from .drills.together import Together
from .drills.uncopied_grants import UncopiedGrants
from .drills.unrecorded import Unrecorded, UnrecordedWithVoters
from .drills.upheaval import Upheaval
from .drills.wrong_clocks import WrongClocks
from .judge import verdict
from .lab import ROOT, Lab, LabError
from .record import Demand, Record
from .scenario import Scenario
from .stage import Stage

# The widest and longest first, so that they pack well side by side.
PARTS: dict[str, type[Stage]] = {
    "main": Scenario,
    "repair": Repair,
    "long-repair": LongRepair,
    "power-cut": PowerCut,
    "network": Network,
    "directory": Directory,
    "redealing": Redealing,
    "retirement": Retirement,
    "java": Java,
    "native": Native,
    "backup": Backup,
    "cut": Cut,
    "market": Market,
    "ledger": Ledger,
    "ledger-recovery": LedgerOfRecovery,
    "parcels": Parcels,
    "data": Data,
    "cascade": Cascade,
    "overload": Overload,
    "sick": Sick,
    "give-up": GiveUp,
    "drain": Drain,
    "roaming": Roaming,
    "handover": Handover,
    "stranded": Stranded,
    "stranded-untold": StrandedUntold,
    "shortage": Shortage,
    "log": Log,
    "full-disk": FullDisk,
    "stranger": Stranger,
    "returning-abandoned": ReturningPastAnAbandonment,
    "returning-holder": ReturningHolder,
    "upheaval": Upheaval,
    "wrong-clocks": WrongClocks,
    "forgotten-mints": ForgottenMints,
    "losing-vote": LosingVote,
    "losing-vote-silent": LosingVoteBesideASilentHost,
    "refilling-survivor": RefillingSurvivor,
    "excluded": Excluded,
    "older-backup": OlderBackup,
    "kept-mints": KeptMints,
    "ledger-s3": LedgerOnS3,
    "tied-candidates": TiedCandidates,
    "inherited-arrivals": InheritedArrivals,
    "client-paths": ClientPaths,
    "host-paths": HostPaths,
    "outages": Outages,
    "deep-overload": DeepOverload,
    "sick-racks": SickRacks,
    "added-back": AddedBack,
    "relapses": Relapses,
    "lost-directory": LostDirectory,
    "busy-cuts": BusyCuts,
    "warm-restarts": WarmRestarts,
    "ledger-closings": LedgerOfClosings,
    "due-restores": DueRestores,
    "rolled-back": RolledBack,
    "erasures": Erasures,
    "repeated-erasures": RepeatedErasures,
    "kept-erasures": KeptErasures,
    "kept-arrivals": KeptArrivals,
    "uncopied-grants": UncopiedGrants,
    "damaged-directory": DamagedDirectory,
    "late-claims": LateClaims,
    "cloned": Cloned,
    "abandon": Abandon,
    "recover": Recover,
    "stale-survivor": StaleSurvivor,
    "stale-survivor-writes": StaleSurvivorOfWrites,
    "forgotten-votes": ForgottenVotes,
    "minute": Minute,
    "minute-retired": MinuteStayingRetired,
    "minute-unaided": MinuteUnaided,
    "late-export": LateExport,
    "late-restore": LateRestore,
    "refounded": Refounded,
    "sole-voter": SoleVoter,
    "seal": Seal,
    "second-cluster": SecondCluster,
    "second-cluster-of-three": SecondClusterOfThree,
    "unrecorded": Unrecorded,
    "unrecorded-voters": UnrecordedWithVoters,
    "keeper": Keeper,
    "together": Together,
    "take": Take,
    "trade-login": TradeLogin,
    "sectors": Sectors,
    "calls": Calls,
    "last-write": LastWrite,
    "parity": Parity,
    "spread": Spread,
}


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="audit/run",
        description="Runs real hosts through faults, and prints a line for each promise.",
    )
    parser.add_argument(
        "parts", nargs="*", metavar="PART", help=f"of {', '.join(PARTS)} (default all)"
    )
    parser.add_argument("--seed", type=int, default=1, help="picks the faults (default 1)")
    parser.add_argument("--seconds", type=float, default=90, help="of the storm (default 90)")
    parser.add_argument("--tls", action="store_true", help="use certificates throughout")
    parser.add_argument(
        "--keep",
        type=Path,
        metavar="DIR",
        help="save the record and logs there, and a failed part's data",
    )
    parser.add_argument(
        "--release",
        type=Path,
        default=ROOT,
        metavar="DIR",
        help="take hosts and commands from this release or checkout (default this one)",
    )
    parser.add_argument(
        "--older",
        type=Path,
        metavar="DIR",
        help="begin on this release; some parts then upgrade the hosts",
    )
    options = parser.parse_args()
    if unknown := [part for part in options.parts if part not in PARTS]:
        parser.error(f"there is no part {unknown[0]}; choose from {', '.join(PARTS)}")
    signal.signal(signal.SIGTERM, _terminate)
    possible = [part for part, stage in PARTS.items() if options.older or not stage.needs_older]
    parts = options.parts or possible
    if impossible := [part for part in parts if part not in possible]:
        parser.error(f"the part {impossible[0]} needs --older")
    if len(parts) == 1:
        return 0 if _run(parts[0], options) else 1
    line = [sys.executable, sys.argv[0], f"--seed={options.seed}", f"--seconds={options.seconds}"]
    line += [f"--release={options.release}"]
    line += [f"--older={options.older}"] if options.older else []
    line += ["--tls"] * options.tls + ([f"--keep={options.keep}"] if options.keep else [])
    failed = side_by_side.run({part: PARTS[part].cores for part in parts}, line)
    print(f"FAILED: {', '.join(failed)}" if failed else f"All {len(parts)} parts passed")
    return 1 if failed else 0


def _terminate(*_: object) -> None:
    """Only once: a second signal would break off the clearing up."""
    signal.signal(signal.SIGTERM, lambda *_: None)
    sys.exit(1)


def _run(part: str, options: argparse.Namespace) -> bool:
    stage, record = PARTS[part], Record()
    if stage.own_network:
        wires.enter_own_network()
    logging.basicConfig(level=logging.INFO, format=f"{part:10} %(message)s")
    record.note(f"on cores {sorted(os.sched_getaffinity(0))}")
    with tempfile.TemporaryDirectory(prefix="tenure-audit-") as folder:
        scratch = Path(folder).resolve()
        lab = Lab(scratch / "lab", options.tls, (options.older or options.release).resolve())
        lab.newest = options.release.resolve()
        refusal = ""
        try:
            lab.up(stage.topology)
            stage(lab, record, options.seed, options.seconds).run()
        except LabError as failure:
            refusal = str(failure)
        finally:
            lab.down()
            if options.keep:
                _keep(scratch, record, options.keep / part)
        record.demands.append(Demand("LAB_OBEYS", "the run ends", refusal))
        lines, kept = verdict.report(record, stage.promises)
        if options.keep and not kept:
            for host in scratch.glob("*/hosts"):
                shutil.move(host, options.keep / part / f"{host.parent.name}-hosts")

    outcomes = Counter(call.outcome for call in record.calls).most_common()
    title = f"{part}, seed {options.seed}: " + ", ".join(f"{n} {name}" for name, n in outcomes)
    print("\n".join([title, *lines]), flush=True)
    return kept


def _keep(scratch: Path, record: Record, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    record.save(folder)
    for log in scratch.glob("*/hosts/*/*/host.log"):
        shutil.copy(log, folder / f"{log.parts[-5]}-{log.parts[-3]}-{log.parts[-2]}.log")
