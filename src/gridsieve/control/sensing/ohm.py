"""Ohm's law on a line, as far as the data sheets vouch for it.

The ``accuracy`` is that of the node that reads the line's current.
"""

from gridsieve.control.site import Accuracy, Feeder, Site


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


def far_droop(site: Site, line: Feeder) -> float:
    """The greatest droop of a converter at the line's far end, in this node's units."""
    grid, mine = site.grid, site.grid.ratings[site.index]
    ends = [far for far in line.ends if far < grid.converters]
    return max([grid.make(far).droop * mine / grid.ratings[far] for far in ends], default=0.0)
