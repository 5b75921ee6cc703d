"""The slowdown that strict time needs, by the warm-up. A rig gets it, and any other run is told."""

import math

# The most of the cores that a calm round and a round of the start-up may take. Real time is
# worth a tight fit, and in a long run even some rounds missed at its start. A slowed run is not.
_CALM_LOAD, _REAL_CALM_LOAD = 0.5, 0.6
_START_LOAD, _LONG_START_LOAD = 0.75, 1.15
_LONG_ROUNDS = 1000
_WARM_UP_ROUND_S = 0.01
_WORKER_S, _NETWORKED_WORKER_S = 250e-6, 1e-3  # more than one is likely to cost in a round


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


def rounded_up(slowdown: float, digits: int = 2) -> float:
    places = digits - 1 - math.floor(math.log10(slowdown))
    return round(math.ceil(slowdown * 10.0**places - 1e-9) / 10.0**places, places)
