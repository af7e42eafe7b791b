"""The clock for leases, which must run on while the machine is suspended."""

import sys
import time


def lease_clock() -> float:
    """On Linux the monotonic clock stops during a suspension, and the boot clock does not."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()
