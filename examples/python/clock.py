"""The clock for leases, which must run on while the machine is suspended."""

import sys
import time


def lease_clock() -> float:
    """On Linux and macOS `time.monotonic` stops during a suspension, and these clocks do not."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()
