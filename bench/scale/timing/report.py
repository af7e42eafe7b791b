"""Prints the tables of `report --time`."""

import json
import math

from scale import repair
from scale.results import Results
from scale.timing import calls, jobs, limits, shares, table, tail
from scale.timing.fleet import Fleet, median


def show(results: Results) -> None:
    fleet = Fleet(results)
    found = jobs.find(results, fleet)
    _ends(results, found)
    _calls(results)
    _shares(results, fleet, found)
    table.show(
        "WHY THE LAST WERE LAST. A pair is the median of the last tenth, and of the rest.",
        ({"": job.name, **tail.of(results, fleet, job)} for job in found if job.ends),
    )
    _limits(results, fleet, found)


def _ends(results: Results, found: list[jobs.Job]) -> None:
    table.show(
        "WHEN THEY HAD FINISHED, in seconds. Hosts are seen to within a sample, of 4 to 10 s.",
        (
            {"": job.name, "length": job.length, "of": f"{len(job.ends)} {job.who}"}
            | {"half": _by(job, 0.5), "90%": _by(job, 0.9), "last": _by(job, 1)}
            for job in found
        ),
    )
    table.show(
        "REPAIR, in seconds until so many of the shards that the loss left short were whole.",
        (
            {"": each.cluster, "short before; at worst": (each.before, each.peak())}
            | {"half": each.mended(0.5), "90%": each.mended(0.9), "all": each.mended(1)}
            | {"none is short": each.until(0)}
            for event in results.events
            if event.loses_racks()
            for each in repair.after(results, event)
        ),
    )


def _by(job: jobs.Job, share: float) -> object:
    """In a job that never ended, a host that was last seen at work may have had more to do."""
    seconds = job.by(share)
    unsure = math.isinf(job.length) and math.isfinite(seconds)
    return f"at least {table.cell(seconds)}" if unsure else seconds


def _calls(results: Results) -> None:
    saved = json.loads(results.sum.read_text())
    phases = {f"{each.second} s: {each.label()}": each for each in results.phases}
    table.show(
        "CALLS AT THE CLIENTS. A pair is the median and the p99, in ms. A refusal counts as 60 s.",
        ({"": name, **calls.at_clients(saved, phase)} for name, phase in phases.items()),
    )
    table.show(
        "CALLS AT THE HOSTS, and the waits that they share: median, mean and p99, in ms.",
        ({"": name, **calls.at_hosts(results, phase)} for name, phase in phases.items()),
    )
    table.show(
        "SLOW CALLS: how many were explained, their median, and the stage that was their longest.",
        ({"": name, **calls.slow(results, phase)} for name, phase in phases.items()),
    )


def _shares(results: Results, fleet: Fleet, found: list[jobs.Job]) -> None:
    spans = {f"{p.second} s: {p.label()}": (p.span.start, p.span.stop) for p in results.phases}
    own = {job.name: fleet.of(job.ends) for job in found if job.who != "generators"}
    ended = [job for job in found if math.isfinite(job.by(0.9))]
    table.show(
        "THE SERVERS' TIME, in percent: of those in a job up to its 90%, and of all in a phase.",
        [
            {"": job.name, **shares.of(fleet, own.get(job.name, fleet.servers), *job.bulk())}
            for job in ended
        ]
        + [{"": name, **shares.of(fleet, fleet.servers, *span)} for name, span in spans.items()],
    )
    driven = {job.name: job.bulk() for job in ended if job.who == "generators"} | {**spans}
    table.show(
        "THE GENERATORS' TIME, in percent.",
        ({"": name, **shares.of(fleet, fleet.drivers, *span)} for name, span in driven.items()),
    )
    table.show(
        "OTHER PROGRAMS on a server, in core-seconds.", [shares.programs(fleet, fleet.servers)]
    )
    costs = [
        totals.growth("samplerMs", 0, math.inf) / 10 / (totals.times[-1] - totals.times[0])
        for totals in fleet.totals.values()
        if len(totals.times) > 1
    ]
    print(f"\nSampling took {median(costs):.2f}% of a core, and {max(costs):.2f}% at most.")


def _limits(results: Results, fleet: Fleet, found: list[jobs.Job]) -> None:
    spans = {job.name: (job.start, job.start + job.by(1)) for job in found if job.work}
    spans |= {job.name: (job.start, job.start + job.length) for job in found[:2]}
    spans |= {f"{p.second} s: {p.label()}": (p.span.start, p.span.stop) for p in results.phases}
    table.show(
        "WHAT THE SERVERS MOVED, with all else that they did then. A pair is the sum and the most.",
        (
            {"": name, "s": float(end - start), **limits.moved(fleet, fleet.servers, start, end)}
            for name, (start, end) in spans.items()
        ),
    )
    table.show(
        "THE WORK OF EACH JOB.",
        (
            {"": job.name, "in": job.unit, "all": sum(job.work.values())}
            | {"median": median(job.work.values()), "most": max(job.work.values())}
            for job in found
            if job.work
        ),
    )
    table.show("THE SERVERS' SPEEDS, each over the whole run.", limits.speeds(fleet, fleet.servers))
    table.show("THE GENERATORS' SPEEDS.", limits.speeds(fleet, fleet.drivers))
