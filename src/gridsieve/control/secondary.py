"""The setpoint: an integrator on the share's and the voltage's errors, then a safety filter.

Both are functions of the message alone, so each neighbor can redo them.
"""

from math import inf

from gridsieve.control.consensus import pull
from gridsieve.control.message import Message
from gridsieve.control.params import (
    CREEP_SHARE_PER_ROUND,
    LIFT_PER_ROUND,
    MARGIN,
    PULL_PER_ROUND,
    SAG_VOLTAGE,
    SHED_PER_ROUND,
    URGE_PER_ROUND,
    clip,
)
from gridsieve.control.site import Grid


def share_error(message: Message) -> float:
    """The way to the target share, plus the neighbors' pull, each as far as the board bears out."""
    own = message.target_share - message.share
    theirs = pull(message.last_share, message.quoted_shares, message.aim_share)
    down, up = message.room_down, message.room_up
    return clip(own, down, up) + clip(theirs, down, up)


def wanted_move(grid: Grid, message: Message, error_share: float) -> float:
    """du = d (a e_s + b e_v) + c (e_v beyond the sag): equal shares, and the mean at nominal.

    A minority's board may be all lies, so it creeps, and restores no voltage.
    """
    move = PULL_PER_ROUND * grid.droop * error_share
    if not message.majority:
        creep = CREEP_SHARE_PER_ROUND * grid.droop
        return clip(move, -creep, creep)
    error = 1.0 - message.est_voltage
    sag = error - clip(error, -SAG_VOLTAGE, SAG_VOLTAGE)
    return move + LIFT_PER_ROUND * grid.droop * error + URGE_PER_ROUND * sag


def filtered(grid: Grid, message: Message, move: float) -> float:
    """The next setpoint, kept safe by the node's own sensors. Each clip overrules those before."""
    voltage, share = message.voltage, message.share

    # The buses in reach stay inside their limits, unless the converter cannot help.
    least = SHED_PER_ROUND * (grid.low_voltage + MARGIN / 2.0 - message.lowest_voltage)
    most = SHED_PER_ROUND * (grid.high_voltage - MARGIN / 2.0 - message.highest_voltage)
    move = clip(move, -inf if message.at_ceiling else least, inf if message.at_floor else most)

    # The converter stays inside its rating ...
    most_share = grid.share_limit - 2.0 * MARGIN
    gain = SHED_PER_ROUND * grid.impedances[message.sender]
    move = clip(move, -gain * (most_share + share), gain * (most_share - share))

    # ... unless shedding more would only bring its bus down.
    least = SHED_PER_ROUND * (grid.low_voltage - 3.0 * MARGIN - voltage)
    most = SHED_PER_ROUND * (grid.high_voltage + 3.0 * MARGIN - voltage)
    move = clip(move, min(least, 0.0), max(most, 0.0))

    lowest, highest = setpoint_bounds(grid, grid.share_limit)
    return clip(message.setpoint_before + move, lowest, highest)


def setpoint_bounds(grid: Grid, share: float) -> tuple[float, float]:
    """What carries this share, either way, at twice the distance of the voltage limits."""
    lowest = 2.0 * grid.low_voltage - 1.0 - grid.droop * share
    highest = 2.0 * grid.high_voltage - 1.0 + grid.droop * share
    return max(lowest, 0.0), min(highest, 2.0)
