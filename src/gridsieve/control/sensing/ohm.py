"""Ohm's law on a line, as far as the data sheets vouch for it.

The ``accuracy`` is that of the node that reads the line's current.
"""

from typing import Final

from gridsieve.control.site import Accuracy, Feeder, Site

_SHORTEST_PULSE_ROUNDS: Final = 0.1  # of a voltage that moves a line's current


def ohm_room(
    accuracy: Accuracy, theirs: Accuracy, resistance: float, current: float, near: float, far: float
) -> float:
    """By how much healthy readings at a line's two ends can miss Ohm's law."""
    drop = drop_room(accuracy, resistance, current)
    return accuracy.voltage_tolerance(near) + theirs.voltage_tolerance(far) + drop


def drop_room(accuracy: Accuracy, resistance: float, current: float) -> float:
    blur = accuracy.current_tolerance(current)
    return resistance * (blur + accuracy.line_error * (abs(current) + blur))


def flows(accuracy: Accuracy, current: float) -> bool:
    """A line without current may be open, and shows nothing."""
    return abs(current) > accuracy.current_tolerance(current)


def reactance(site: Site, line: Feeder) -> float:
    """The most that a line's inductance drops, for each unit by which its current moves.

    A far converter carries a step of its load alone, and droops by it, until the line takes over.
    """
    grid = site.grid
    most = site.slowest.line_ms / grid.round_ms / _SHORTEST_PULSE_ROUNDS * line.resistance
    for far in line.ends:
        if far < grid.converters:
            most = max(most, grid.make(far).droop * grid.ratings[site.index] / grid.ratings[far])
    return most
