"""Choose the slowdown: at first from the warm-up, and on one machine also as the run goes."""

import math

from gridsieve.control.params import TIMELY_ROUNDS

# The most of the cores that a calm round and a round of the start-up may take. Real time is
# worth a tight fit, and in a long run even some rounds missed at its start. A slowed run is not.
_CALM_LOAD, _REAL_CALM_LOAD = 0.5, 0.6
_START_LOAD, _LONG_START_LOAD = 0.75, 1.15
_LONG_ROUNDS = 1000
_WARM_UP_ROUND_S = 0.01
_WORKER_S, _NETWORKED_WORKER_S = 250e-6, 1e-3  # more than one is likely to cost in a round
_CROWDED_IDLE = 0.5  # of the cores; with less, other programs crowd the machine
_CROWDED_SHARE = 0.125  # of the cores, which a run gets even then
_CROWDED_SLOWDOWN = 5.0

LOOK_ROUNDS = 2  # between two calls of the pacer
_FORGIVEN = 0.01  # of a round, in each
_MOST_DEBT, _MOST_REAL_DEBT = 3.0, 10.0  # rounds; real time is worth more of them
_DEBT_SHARE = 0.01  # of a short run
_HARMLESS_GAP = 3  # rounds
_GAP_WEIGHT = 0.5
_MOST_AT_ONCE = 8  # rounds, so that no single mishap ends real time
_SLOWER, _MUCH_SLOWER, _FASTER = 1.6, 2.5, 1.25
_SOON = 30  # rounds; if slowing has not helped by then, the next is sooner and larger
_SETTLING = 4  # rounds for which workers still report the pace before
_CALM_ROUNDS = 150
_CALM_DEBT = 0.5
_SLOWEST = 20  # times the first slowdown

_BRAKING_GAP = TIMELY_ROUNDS - 1  # rounds; a large start-up on an idle machine has gaps of 8
_BRAKED_S = 0.4  # a round; the monitor looks only once in each


def warm_up_round_s(workers: int, cores: float, networked: bool) -> float:
    """Long enough for the machine to keep up.

    The network's work shows only in how busy the machine is, and a full one can show no more.
    """
    worker_s = _NETWORKED_WORKER_S if networked else _WORKER_S
    return max(_WARM_UP_ROUND_S, workers * worker_s / cores)


def least_slowdown(
    start_s: float, calm_s: float, cores: float, round_ms: float, rounds: int
) -> float:
    """1 if so many cores can hold real time, else the least slowdown, rounded up to two digits.

    The seconds are the CPU time of all workers together in a round. Waits and idle time are left
    out, since they tell of one moment's other programs and differ from start to start.
    """
    capacity_s = cores * round_ms / 1000
    calm, start = calm_s / capacity_s, start_s / capacity_s
    most_at_start = _LONG_START_LOAD if rounds >= _LONG_ROUNDS else _START_LOAD
    if calm <= _REAL_CALM_LOAD and start <= most_at_start:
        return 1.0
    return rounded_up(max(calm / _CALM_LOAD, start / _START_LOAD))


def network_slowdown(round_trip_s: float, round_ms: float) -> float:
    """A controller steers once in each round trip to its plant, so the way must fit in a round."""
    return max(1.0, rounded_up(round_trip_s / 2 * 1000 / round_ms)) if round_trip_s else 1.0


def usable_cores(cores: float, idle: float) -> float:
    """What a start-up can count on. A pacer can only follow, and would come too late for it."""
    return cores if idle >= _CROWDED_IDLE * cores else max(idle, _CROWDED_SHARE * cores)


def first_slowdown(least: float, crowded: float) -> float:
    """From the least slowdowns on all of the cores, and on those that start-up can count on.

    Among other programs, a worker can wait 0.2 s for its first turn. That must be under 10 rounds.
    """
    return max(crowded, _CROWDED_SLOWDOWN) if crowded > least else least


class Pacer:
    """Chooses the slowdown. It is never below ``least``, by default the first.

    The *debt* is the rounds that the average worker has lately missed. A long gap of a single
    worker adds to it too, since that alone can leave a promise in doubt.
    """

    def __init__(self, slowdown: float, rounds: int, least: float | None = None) -> None:
        self.slowdown = self._first = slowdown
        self._least = least or slowdown
        self._affordable = _DEBT_SHARE * rounds
        self._debt = 0.0
        self._round = self._calm_since = 0.0
        self._changed = self._slowed = -math.inf

    def see(self, round: float, behind: list[float]) -> None:
        """``behind`` has the most rounds by which each worker was late since the last call."""
        passed, self._round = round - self._round, round
        if round < self._changed + _SETTLING:
            return
        gap = _GAP_WEIGHT * min(max(behind) - _HARMLESS_GAP, _MOST_AT_ONCE)
        missed = max(min(sum(behind) / len(behind), _MOST_AT_ONCE), gap)
        self._debt = max(0.0, self._debt + missed - _FORGIVEN * passed)
        if self._debt > _CALM_DEBT and missed > _FORGIVEN * passed:
            self._calm_since = round
        most = _MOST_REAL_DEBT if self.slowdown == 1 else _MOST_DEBT
        again = round < self._slowed + _SOON
        if self._debt > min(most, self._affordable) / (2.0 if again else 1.0):
            factor = _MUCH_SLOWER if again else _SLOWER
            self._slowed = round
            self._change(min(self.slowdown * factor, self._first * _SLOWEST))
        elif round > self._calm_since + _CALM_ROUNDS and self.slowdown > self._least:
            self._change(max(self.slowdown / _FASTER, self._least))

    def _change(self, slowdown: float) -> None:
        self.slowdown, self._debt = rounded_up(slowdown), 0.0
        self._changed = self._calm_since = self._round


def braked(slowdown: float, paced: float, gaps: list[float], round_s: float) -> float:
    """The next round's slowdown: the pacer's, unless a gap is about to grow too long.

    The pacer hears of a gap only when it is over. ``gaps`` has the rounds for which each
    controller has not run. The brake eases off by degrees, as a sleeper goes by the last pace.
    """
    if any(_BRAKING_GAP <= gap <= TIMELY_ROUNDS for gap in gaps):
        return max(paced, rounded_up(_BRAKED_S / round_s))
    return max(paced, rounded_up(slowdown / _FASTER))


def rounded_up(slowdown: float, digits: int = 2) -> float:
    places = digits - 1 - math.floor(math.log10(slowdown))
    return round(math.ceil(slowdown * 10.0**places - 1e-9) / 10.0**places, places)
