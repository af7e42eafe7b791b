"""Runs parts at the same time, each in a process and on cores of its own."""

import os
import subprocess
import time


def run(needs: dict[str, int], line: list[str]) -> list[str]:
    """Starts each part, in order, once enough cores are free. Gives those that failed."""
    free = sorted(os.sched_getaffinity(0))
    waiting = [(part, min(cores, len(free))) for part, cores in needs.items()]
    running: dict[str, tuple[subprocess.Popen[bytes], list[int]]] = {}
    failed = []
    try:
        while waiting or running:
            while waiting and waiting[0][1] <= len(free):
                part, count = waiting.pop(0)
                cores, free = free[:count], free[count:]
                pin = ["taskset", "-c", ",".join(map(str, cores))]
                running[part] = subprocess.Popen([*pin, *line, part]), cores
            time.sleep(0.2)
            for part, (process, cores) in list(running.items()):
                if process.poll() is not None:
                    del running[part]
                    free += cores
                    failed += [part] if process.returncode else []
    finally:
        for process, _ in running.values():
            process.terminate()
        for process, _ in running.values():
            process.wait()
    return failed
