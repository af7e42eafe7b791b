"""The command line. Each machine is given the same steps, and does its own part of each."""

import argparse
import json
from pathlib import Path

from scale import copies, plan, report
from scale.machine import Machine


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/scale/run", description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)

    def step(name: str, does: str, on_machine: bool = True) -> argparse.ArgumentParser:
        added = steps.add_parser(name, help=does, description=does)
        added.add_argument("--out", type=Path, required=True, help="the plan and the results")
        if on_machine:
            added.add_argument("--machine", required=True, help="which machine this is")
            added.add_argument("--dir", type=Path, required=True, help="the lab's folder")
        return added

    plan.add_options(step("plan", "write the topology and the workload", on_machine=False))
    step("up", "start this machine's hosts, or those of them that have stopped")
    step("down", "keep the end of each host's log, and end the hosts")
    step("sample", "sample this machine until `down`; `up` starts this by itself")
    step("idle", "measure what this machine's hosts cost for 20 s")
    preload = step("preload", "create the objects that are missing")
    preload.add_argument("--history", action="store_true", help="by recorded calls, not by import")
    read = step("read-back", "check that every object is there, and whole")
    read.add_argument("--added", default="", metavar="CLUSTER,...", help="those that began empty")
    read.add_argument(
        "--without", default="", metavar="CLUSTER,...", help="those that are switched off"
    )
    play = step("play", "once the drivers are ready and no shard is short, offer load and faults")
    play.add_argument("name", help="names the results")
    play.add_argument(
        "--start-in", type=int, default=30, help="seconds to get ready for the warm-up; default 30"
    )
    play.add_argument("--rate", type=int, required=True, help="activations a second")
    play.add_argument(
        "--held-in", metavar="PLAY", help="offer no more than the greatest rate that held in that"
    )
    play.add_argument(
        "--held-p99", type=float, default=500, metavar="MS", help="what holding means; default 500"
    )
    play.add_argument(
        "--settle", type=int, default=90, help="seconds to wait for short shards; default 90"
    )
    play.add_argument("--seconds", type=int, required=True)
    play.add_argument("--workload", type=json.loads, default={}, help="more keys, as JSON")
    play.add_argument("--warmup", type=int, default=30, help="seconds; default 30")
    play.add_argument(
        "--at",
        action="append",
        default=[],
        metavar="SECOND:EVENT",
        help="rate=N (or a multiple, as in 2.5x), add=CLUSTER, retire=CLUSTER, "
        "off=CLUSTER (kills it once it is safe to switch off), "
        "mark=NAME (only starts a phase), profile=WHO (for 8 s, with the library in "
        "$ASYNC_PROFILER), cut=CLUSTER (from the other clusters), or a fault: "
        "freeze, kill, stop (SIGTERM), start, stall (0.2 s in each second), starve (of CPU), "
        "sicken (by turns a late link, a slow disk and stalls), heal or fill (its disk), as "
        "FAULT=WHO, where WHO lists clusters, racks and hosts, as in jpn or use/r2,deu/h7, or is "
        "a share of all hosts, as in 1%%",
    )
    step("scan", "list the states on the disks of this machine's stopped hosts")
    summary = step("report", "sum up the machines' folders, gathered in --out", on_machine=False)
    summary.add_argument("name")
    summary.add_argument("--detail", action="store_true", help="each cluster in each phase")
    summary.add_argument("--time", action="store_true", help="only where the time went")
    summary.add_argument("--without", nargs="+", default=[], metavar="DRIVER", help="its waits")
    summary.add_argument("--plot", type=Path, help="an image to draw; needs matplotlib")
    step("copies", "hold the histories against a scan", on_machine=False).add_argument(
        "--before", type=float, required=True, help="when the scan began, in seconds since 1970"
    )

    args = parser.parse_args()
    if args.step == "plan":
        return plan.write(args)
    if args.step == "report":
        return report.show(args)
    if args.step == "copies":
        return copies.judge(args.out, args.before)
    machine = Machine(args.machine, args.dir, args.out)
    if args.step == "play":
        events = sorted(plan.Event.parse(text).among(machine.plan["hosts"]) for text in args.at)
        script = plan.Play(
            args.name, 0, args.rate, args.warmup, args.seconds, events, args.workload
        )
        script.check(machine.plan["hosts"])
        if held := args.held_in and machine.held(args.held_in, args.held_p99):
            script = script._replace(rate=min(held, args.rate))
        return machine.play(machine.agree(script, args.settle, args.start_in))
    if args.step == "read-back":
        return machine.read_back(args.without.split(","), args.added.split(","))
    if args.step == "preload":
        return machine.preload(args.history)
    return int(getattr(machine, args.step)())
