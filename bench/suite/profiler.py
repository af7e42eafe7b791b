"""Where the hosts' time and garbage go, by async-profiler, which Maven fetches on first use."""

import platform
import re
import threading
import time
import zipfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from suite.bench import ROOT, Bench, Json, run

VERSION = "4.6"
FOLDER = ROOT / "target/profile"
# Or time in an inlined method is put down to the nearest safepoint.
JAVA_OPTIONS = "-XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints"
LISTED = 40
PATIENCE_SECONDS = 60
# Unpacking the library over one that a host has loaded kills that host.
FETCHING = threading.Lock()
# What these do counts for their caller.
PLUMBING = re.compile(r"io/tenure/(core/(wire|port)/|core/rpc/Async|protocol/)|\$\$Lambda")


def sample(bench: Bench, pids: list[int], name: str, options: str, seconds: float) -> Counter[str]:
    """Stacks with their totals. They are also left in target/profile, for a flame graph."""
    with FETCHING:
        library = _library()

    def on(pid: int) -> Counter[str]:
        return attach(library, pid, options, seconds, bench.new_path("stacks"))

    with ThreadPoolExecutor(len(pids)) as pool:
        stacks = sum(pool.map(on, pids), Counter[str]())
    (FOLDER / f"{name}.txt").write_text("".join(f"{s} {n}\n" for s, n in stacks.items()))
    return stacks


def attach(library: Path, pid: int, options: str, seconds: float, file: Path) -> Counter[str]:
    command = f"start,{options},threads,timeout={seconds:.0f},collapsed,total,file={file}"
    jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
    run([jcmd, pid, "JVMTI.agent_load", library, f'"{command}"'])
    # A process that is short of CPU may write it much later.
    deadline = time.monotonic() + seconds + PATIENCE_SECONDS
    while not file.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    # The profiler takes one command at a time, so this returns once the file is whole.
    run([jcmd, pid, "JVMTI.agent_load", library, '"status,file=/dev/null"'])
    stacks: Counter[str] = Counter()
    for line in file.read_text().splitlines():
        stack, _, total = line.rpartition(" ")
        stacks[re.sub(r"[-#\d ]* tid=\d+", "", stack)] += int(total)
    return stacks


def share_out(stacks: Counter[str], total: float) -> Json:
    """Each stack counts for its innermost method of the product, or else for its thread."""
    layers: Counter[str] = Counter()
    methods: Counter[str] = Counter()
    for stack, weight in stacks.items():
        thread, *frames = stack.split(";")
        own = [f for f in frames if f.startswith("io/tenure/") and not PLUMBING.search(f)]
        package, _, method = (
            own[-1].removeprefix("io/tenure/").rpartition("/") if own else ("",) * 3
        )
        kernel = " (kernel)" if frames and frames[-1].endswith("_[k]") else ""
        layers[(package or thread) + kernel] += weight
        methods[(method or thread) + kernel] += weight
    scale = total / max(1, stacks.total())
    return {
        kind: {
            name: weight * scale
            for name, weight in weights.most_common(LISTED)
            if weight * scale > total / 400
        }
        for kind, weights in [("byLayer", layers), ("byMethod", methods)]
    }


def _library() -> Path:
    processor = "arm64" if platform.machine() == "aarch64" else "x64"
    library = FOLDER / f"linux-{processor}/libasyncProfiler.so"
    if not library.exists():
        artifact = f"-Dartifact=tools.profiler:async-profiler:{VERSION}"
        run(["mvn", "-B", "-q", "-N", "dependency:copy", artifact, f"-DoutputDirectory={FOLDER}"])
        with zipfile.ZipFile(FOLDER / f"async-profiler-{VERSION}.jar") as jar:
            jar.extract(str(library.relative_to(FOLDER)), FOLDER)
    return library
