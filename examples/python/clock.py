"""The clock for leases, which must run on while the machine is suspended."""

import time

TOLERANCE_SECONDS = 0.05


def _lead() -> float:
    """How far the wall clock is ahead. Being held up between the two would misread it."""
    while True:
        before, wall = time.monotonic(), time.time()
        if time.monotonic() - before < TOLERANCE_SECONDS / 10:
            return wall - before


class _LeaseClock:
    """Monotonic, plus every jump ahead of the wall clock, which can only end a lease early."""

    def __init__(self) -> None:
        self._lead, self._slept = _lead(), 0.0

    def __call__(self) -> float:
        jump = _lead() - self._lead
        if abs(jump) > TOLERANCE_SECONDS:
            self._lead += jump
            self._slept += max(0, jump)
        return time.monotonic() + self._slept


lease_clock = _LeaseClock()
