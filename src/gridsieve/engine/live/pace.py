"""Choose the slowdown from what the rehearsal measured."""

import os
import statistics
import time
from typing import NamedTuple

from gridsieve.engine.live.governor import rounded_up
from gridsieve.engine.live.lookout import idle_seconds

# The most of the cores that a calm round and a round of the first census may take. Real time is
# worth a tight fit, and in a long run even some rounds missed at its start. A slowed run is not.
_CALM, _REAL_CALM = 0.5, 0.6
_START, _LONG_START = 0.75, 1.15
_LONG_ROUNDS = 1000
_CROWDED_SHARE = 0.5  # of the cores, in the hands of other programs
_WAIT_MARGIN = 2.0


class Rehearsal(NamedTuple):
    """Seconds. The CPU times are of all of a machine's members together."""

    spent: float
    start_round: float  # CPU time, while every island holds its first census
    calm_round: float  # CPU time, between two censuses
    late: list[float]  # each member's worst lateness but one


class Meter:
    """Watches this process's cores, from now until ``stop``."""

    def __init__(self) -> None:
        self.cores = os.sched_getaffinity(0)
        self.seconds, self.idle_seconds = time.monotonic(), sum(idle_seconds(self.cores))

    def stop(self) -> None:
        self.seconds = time.monotonic() - self.seconds
        self.idle_seconds = sum(idle_seconds(self.cores)) - self.idle_seconds


def least_slowdown(
    rehearsal: Rehearsal, meter: Meter, allowed: float, round_ms: float, rounds: int
) -> float:
    """1 if this machine can hold real time, else the least slowdown, rounded up to two digits.

    The run counts on no more cores than it used or found idle. Where other programs are busy, it
    also waits its turn behind them, so a round must outlast the waits that it has seen.
    """
    free = max(0.01, (meter.idle_seconds + rehearsal.spent) / max(meter.seconds, 1e-3))
    capacity = min(allowed, free) * round_ms / 1000
    calm, start = rehearsal.calm_round / capacity, rehearsal.start_round / capacity
    waits = 0.0
    if free < (1 - _CROWDED_SHARE) * len(meter.cores):
        waits = _WAIT_MARGIN * statistics.median(rehearsal.late) / (round_ms / 1000)
    start_share = _LONG_START if rounds >= _LONG_ROUNDS else _START
    if calm <= _REAL_CALM and start <= start_share and waits <= 1:
        return 1.0
    return rounded_up(max(calm / _CALM, start / _START, waits))
