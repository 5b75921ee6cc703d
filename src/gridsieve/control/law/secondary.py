"""The setpoint: an integrator on the share's and the voltage's errors, then a safety filter.

Both are functions of the message alone, so each neighbor can redo them.
"""

from math import inf
from typing import Final

from gridsieve.control.message import SENSOR_FAULT, Message
from gridsieve.control.params import (
    MARGIN,
    OVERDRAW_SHARE,
    PULL_PER_ROUND,
    REACH_SHARE,
    SAG_VOLTAGE,
    SHED_PER_ROUND,
    URGE_PER_ROUND,
    between,
    clip,
)
from gridsieve.control.site import Grid

_FLOOR_VOLTAGE: Final = 3.0 * MARGIN  # so far outside its limits, a bus comes before its converter


def share_error(message: Message) -> float:
    """The way from the share to its estimate, as far as the node has room for it."""
    return clip(message.est_share - message.share, message.room_down, message.room_up)


def wanted_move(grid: Grid, message: Message, error_share: float) -> float:
    """du = a g e_s + lift (b d e_v + c (e_v beyond the sag)): equal shares, and a nominal mean.

    A minority's board may be all lies, so it restores no voltage, but for a mean that nears the
    limits. Below that, a converter at its rating could shed no more, and would get no help.
    """
    gains = grid.make(message.sender).gains
    error_share -= message.discount * clip(error_share, -gains.share_noise, gains.share_noise)
    # Liars can choose a hijacked node's errors, and its converter must not outrun the others'
    # filters. So a sag counts only as far as its own bus shows one, and the share has a stride.
    error = clip(1.0 - message.est_voltage, -SAG_VOLTAGE, SAG_VOLTAGE)
    sag = between(1.0 - message.est_voltage - error, 0.0, 1.0 - message.voltage)
    lift = message.lift * (gains.lift * (error + sag) + URGE_PER_ROUND * sag)
    if sag != 0.0 and not message.flags & SENSOR_FAULT:
        low, high = grid.low_voltage + 2.0 * MARGIN, grid.high_voltage - 2.0 * MARGIN
        beyond = clip(message.est_voltage, low, high) - message.est_voltage
        lift += (1.0 - message.lift) * URGE_PER_ROUND * between(beyond, 0.0, sag)
    if is_limited(message):
        # Its share answers by the droop alone. Were it not to move as the converters that set the
        # voltage do, it would swing the median that they follow.
        return gains.pace * (PULL_PER_ROUND * gains.slope * error_share + lift)
    gain, stride = PULL_PER_ROUND * gains.shares[message.sender], gains.strides[message.sender]
    return clip(gain * error_share + lift, min(lift, 0.0) - stride, max(lift, 0.0) + stride)


def filtered(grid: Grid, message: Message, move: float) -> float:
    """The next setpoint: the move as far as it is safe, less some of what is still under way."""
    make = grid.make(message.sender)
    gains, under_way = make.gains, message.setpoint_before - message.reference
    move = safe_move(grid, message, move, _most_output(grid, message))
    if is_limited(message):
        move -= gains.limited_damping * under_way
    else:
        move = gains.boost * move - gains.damping * under_way
    lowest, highest = setpoint_bounds(grid, make.droop * grid.share_limit)
    return clip(message.setpoint_before + move, lowest, highest)


def safe_move(grid: Grid, message: Message, move: float, most_output: float) -> float:
    """The nearest move that the node's own sensors allow. Each clip overrules those before."""
    voltage, share = message.voltage, message.share

    # The buses in reach stay inside their limits, and its own before all.
    move = _keeping_inside(grid, message, move, message.lowest_voltage, message.highest_voltage)
    move = _keeping_inside(grid, message, move, voltage, voltage)

    # The converter stays inside its rating ...
    gain, lag = SHED_PER_ROUND * grid.impedances[message.sender], grid.make(message.sender).lag
    down, up = _hastened(lag, most_share(grid) + share), _hastened(lag, most_output - share)
    move = clip(move, -gain * down, gain * up)

    # ... unless shedding more would only bring its bus down.
    least = SHED_PER_ROUND * (grid.low_voltage - _FLOOR_VOLTAGE - voltage)
    most = SHED_PER_ROUND * (grid.high_voltage + _FLOOR_VOLTAGE - voltage)
    return clip(move, min(least, 0.0), max(most, 0.0))


def most_share(grid: Grid) -> float:
    return grid.share_limit - 2.0 * MARGIN - grid.accuracy.current_rounding


def _most_output(grid: Grid, message: Message) -> float:
    """Where all are as loaded, shedding relieves nobody, and a sag raises every current.

    So the share may keep up with the estimate, as far as its own bus's sag explains that: a load
    that is 5% under the limit at nominal voltage, and more once the bus is outside.
    Converters that hold are not in the estimate, so inside its limits it stays under its own,
    unless the board has shown that rising helps.
    """
    sag = clip(1.0 - message.voltage, 0.0, 0.5) * min(5.0 * MARGIN / (1.0 - grid.low_voltage), 1.0)
    explained = grid.share_limit * (1.0 - 5.0 * MARGIN) / (1.0 - sag)
    explained += OVERDRAW_SHARE * max(grid.low_voltage - message.voltage, 0.0) / _FLOOR_VOLTAGE
    if message.overdraws:  # as steeply as the filter follows without ringing
        explained += max(1.0 - message.voltage, 0.0) / (4.0 * grid.make(message.sender).droop)
    return max(most_share(grid), min(message.est_share + REACH_SHARE, explained))


def is_limited(message: Message) -> bool:
    """Then a move changes no current."""
    return message.at_floor or message.at_ceiling


def _hastened(lag: float, room: float) -> float:
    """An excess counts twice, or the share would trail a falling voltage by more than the margin.

    Beyond the margin that takes a converter that lags, as a quick one would overshoot and ring.
    """
    if room >= 0.0:
        return room
    return room + min(max(room, -2.0 * MARGIN), room * min(2.0 * lag, 1.0))


def _keeping_inside(grid: Grid, message: Message, move: float, low: float, high: float) -> float:
    """The nearest move that keeps these voltages inside the limits, if the converter can help."""
    least = SHED_PER_ROUND * (grid.low_voltage + MARGIN / 2.0 - low)
    most = SHED_PER_ROUND * (grid.high_voltage - MARGIN / 2.0 - high)
    return clip(move, -inf if message.at_ceiling else least, inf if message.at_floor else most)


def near_a_limit(grid: Grid, message: Message) -> bool:
    """Whether the converter, or a bus in its reach, may be outside the limits."""
    return (
        abs(message.share) > grid.share_limit - MARGIN - grid.accuracy.current_rounding
        or message.lowest_voltage < grid.low_voltage + MARGIN / 2.0
        or message.highest_voltage > grid.high_voltage - MARGIN / 2.0
    )


def setpoint_bounds(grid: Grid, drop: float) -> tuple[float, float]:
    """What allows this drop along the droop line, either way, at twice the limits' distance."""
    lowest = 2.0 * grid.low_voltage - 1.0 - drop
    highest = 2.0 * grid.high_voltage - 1.0 + drop
    return max(lowest, grid.low_setpoint), min(highest, grid.high_setpoint)
