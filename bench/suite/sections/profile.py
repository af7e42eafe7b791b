"""What one cycle or activation costs, and where. The compilers' time is left out of the shares."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from suite import profiler, usage, world
from suite.bench import Bench, Json
from suite.lab import Lab, group, three_servers
from suite.load import Load, offering
from suite.sections import cycles, spread

CPU_SECONDS = 8
GARBAGE_SECONDS = 3
FLAT_OUT = {"mode": "cycles", "objects": cycles.OBJECTS, "concurrency": cycles.IN_FLIGHT}


def flat_out(bench: Bench) -> Json:
    """The CPU, garbage, flushes and packets of `cycles`, by layer and by method."""
    with three_servers(bench, profiler.JAVA_OPTIONS) as lab:
        return _profile(lab, FLAT_OUT, "cycle", bench.seconds(15, cycles.WARM_UP))


def nine_hosts(bench: Bench) -> Json:
    """The same on nine hosts, whose shards are scattered."""
    with spread.cluster(bench, 9, profiler.JAVA_OPTIONS) as lab:
        return _profile(lab, FLAT_OUT, "cycle", bench.seconds(25, 45))


def survive(bench: Bench) -> Json:
    """The same of `survive`."""
    regions = world.REGIONS[:2]
    with group(bench, world.topology(bench, regions, "cluster"), profiler.JAVA_OPTIONS) as lab:
        both: Json = {"clusters": {name: {} for name in regions}}
        workload = FLAT_OUT | both | {"concurrency": cycles.IN_FLIGHT // 2}
        return _profile(lab, workload, "cycle", bench.seconds(30, 45))


def light(bench: Bench) -> Json:
    """The same of `light-load`, for an activation with its writes and release."""
    with spread.cluster(bench, spread.LIGHT_HOSTS, profiler.JAVA_OPTIONS) as lab:
        return _profile(
            lab, spread.standard(spread.LIGHT_RATE), "generator-lag", bench.seconds(25, 45)
        )


def dense(bench: Bench) -> Json:
    """The same in two regions of five hosts, each with 1,430 activations a second on 32 cores."""
    regions = world.REGIONS[:2]
    topology = {"clusters": {name: {"hosts": 5, "racks": 5} for name in regions}, "rtt": "azure"}
    options = f"-XX:ActiveProcessorCount=4 {profiler.JAVA_OPTIONS}"
    with group(bench, topology, options) as lab:
        workload = world.workload(regions, bench.machine.scaled(14_300))
        return _profile(lab, workload, "generator-lag", bench.seconds(40, 60))


def standbys(bench: Bench) -> Json:
    """The same in three regions of seven hosts, so that each has two standbys, at 500 a host."""
    regions = ("use", "usc", "usw")
    topology = {"clusters": {name: {"hosts": 7, "racks": 7} for name in regions}, "rtt": "azure"}
    with group(bench, topology, f"-XX:ActiveProcessorCount=4 {profiler.JAVA_OPTIONS}") as lab:
        workload = spread.standard(bench.machine.scaled(10_500)) | {"cluster-ratio": 1}
        return _profile(lab, workload, "generator-lag", bench.seconds(45, 60))


def _profile(lab: Lab, workload: Json, counted: str, warmup: int) -> Json:
    seconds = CPU_SECONDS + GARBAGE_SECONDS + 4
    with offering(lab, workload, warmup, seconds) as load, ThreadPoolExecutor(2) as pool:
        sampling = pool.submit(_sample, load, [host.pid for host in lab.hosts()], "")
        sampling_clients = pool.submit(_sample, load, [load.process.pid], "clients-")
        used = usage.measure(load)
        cpu, garbage = sampling.result()
        clients_cpu, clients_garbage = sampling_clients.result()
        report = load.report()
    count = report.count(counted)
    steady_micros = (used.cpu_nanos["all"] - used.cpu_nanos["compilers"]) / 1e3 / count
    garbage_bytes = garbage.total() / GARBAGE_SECONDS / (count / seconds)
    return {
        "perSecond": count / seconds,
        "steadyCpuMicros": steady_micros,
        "garbageBytes": garbage_bytes,
        "clientsCpuMicros": clients_cpu.total() / 1e3 / CPU_SECONDS / (count / seconds),
        "clientsGarbageBytes": clients_garbage.total() / GARBAGE_SECONDS / (count / seconds),
        **used.each(count),
        "p50Ms": {wait: report.p50(wait) for wait in ("local", "write")},
        "p99Ms": report.p99s("local", "write", "generator-lag"),
        "refused": report.refused,
        "cpu": profiler.share_out(cpu, steady_micros),
        "garbage": profiler.share_out(garbage, garbage_bytes),
    }


def _sample(load: Load, pids: list[int], prefix: str) -> tuple[Counter[str], Counter[str]]:
    bench = load.lab.bench
    load.wait_until(0)
    cpu = profiler.sample(bench, pids, f"{prefix}cpu", "event=cpu,interval=2ms", CPU_SECONDS)
    steady = Counter({stack: nanos for stack, nanos in cpu.items() if "Compile" not in stack[:20]})
    return steady, profiler.sample(bench, pids, f"{prefix}garbage", "event=alloc", GARBAGE_SECONDS)
