"""The sections, and the figures that compare them."""

from collections.abc import Callable

from suite.bench import Bench, Json
from suite.sections import (
    backup,
    bulk,
    cells,
    change,
    costs,
    crowd,
    cycles,
    history,
    interfaces,
    latency,
    memory,
    profile,
    quorum,
    regions,
    rented,
    repair,
    scale,
    sick,
    sizes,
    spread,
    trouble,
)

SECTIONS: dict[str, Callable[[Bench], Json]] = {
    "cycles": cycles.tenure,
    "two-calls": cycles.write_and_release,
    "tls": cycles.with_tls,
    "one-thread": cycles.one_thread,
    "survive": cycles.survive,
    "one-host": cycles.one_host,
    "eight-cores": cycles.eight_cores,
    "aeron-eight-cores": cycles.aeron_on_eight_cores,
    "history": history.cost,
    "profile": profile.flat_out,
    "profile-nine": profile.nine_hosts,
    "profile-survive": profile.survive,
    "profile-light": profile.light,
    "profile-dense": profile.dense,
    "profile-standbys": profile.standbys,
    "light-load": spread.light,
    "capacity": spread.capacity,
    "cluster-size": spread.cluster_size,
    "noisy-hosts": spread.noisy_hosts,
    "stolen-time": rented.stolen_time,
    "etcd": cycles.etcd,
    "jraft": cycles.jraft,
    "aeron": cycles.aeron,
    "ratis": cycles.ratis,
    "batched-peers": cycles.batched_peers,
    "latency": latency.half_load,
    "bare": latency.bare,
    "overload": latency.overload,
    "memory": memory.measure,
    "regions": regions.tenure,
    "ask-all": regions.ask_all,
    "regions-survive": regions.all_survive_cluster,
    "regions-announced": regions.announced,
    "regions-misannounced": regions.misannounced,
    "recipes": regions.recipes,
    "transfers": regions.transfers,
    "change": change.planned,
    "change-announced": change.announced,
    "outage": change.outage,
    "empty-retirement": bulk.empty_retirement,
    "large-retirement": bulk.retirement,
    "retirement-cost": costs.retirement,
    "import": bulk.imports,
    "backup": backup.under_load,
    "placer": interfaces.placer,
    "rack-killed": repair.killed,
    "rack-silent": repair.silent,
    "repair-at-peak": repair.at_peak,
    "frozen-readings": repair.frozen_readings,
    "host-at-peak": repair.host_at_peak,
    "trouble": trouble.at_peak,
    "sick-late": sick.late,
    "sick-late-leader": sick.late_leader,
    "sick-disk": sick.disk,
    "sick-stalls": sick.stalls,
    "sick-starved": sick.starved,
    "sick-brief": sick.brief,
    "sick-tenth": sick.tenth,
    "sick-restart": sick.restart,
    "sick-killed": sick.killed,
    "sick-rack": sick.rack,
    "sick-leaders-rack": sick.leaders_rack,
    "sick-disk-returns": sick.disk_returns,
    "sick-half-speed": sick.half_speed,
    "quorum": quorum.race,
    "clients": interfaces.clients,
    "commands": interfaces.commands,
    "states": sizes.states,
    "many-objects": sizes.many_objects,
    "mixed-views": scale.mixed_views,
    "large-cluster": scale.large_cluster,
    "crowded-cluster": crowd.leases,
    "cells": cells.crowded,
}

QUICK = ["cycles", "etcd", "latency", "regions", "ask-all", "change"]


def headlines(figures: Json) -> Json:
    """Those that the measured sections allow."""
    found = {}
    for peer in ("etcd", "jraft", "aeron", "ratis"):
        if {"cycles", peer} <= figures.keys():
            ours, theirs = (figures[each]["cyclesPerCoreSecond"] for each in ("cycles", peer))
            found[f"cyclesPerCoreVs{peer.title()}"] = ours / theirs
    if {"regions", "ask-all"} <= figures.keys():
        ours, theirs = (figures[each]["p99Ms"]["free"] for each in ("regions", "ask-all"))
        found["p99VsAskAll"] = ours / theirs
    for section, name in [("latency", "localP99VsFloor"), ("change", "changeP99Ratio")]:
        if section in figures:
            found[name] = figures[section][name]
    return found
