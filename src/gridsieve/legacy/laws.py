"""The laws of earlier releases, as far as they differ from today's, to redo their proofs.

Law 1 had other bytes altogether, and is in ``format1``.
"""

from collections.abc import Callable
from math import inf, isnan, nan
from typing import NamedTuple

from gridsieve.control.law.consensus import average, pull
from gridsieve.control.law.secondary import most_share, safe_move, setpoint_bounds
from gridsieve.control.message import SENSOR_FAULT, SHARE, VOLTAGE, Message
from gridsieve.control.params import between, clip
from gridsieve.control.readings.reading import FROZEN
from gridsieve.control.screened import Screened
from gridsieve.control.wire.packet import Packet


class _Screened2(Screened):
    """As 0.2.0 had it."""

    def rule(self, message: Message) -> tuple[float, float]:
        aim = message.input_voltage
        voltage = average(message.last_voltage, aim, message, VOLTAGE, aim)
        return voltage, super().rule(message)[1]

    def redo_setpoint(self, message: Message) -> float:
        grid = self.site.grid
        if grid.programmed[message.sender]:
            return nan
        move = safe_move(grid, message, self._move(message), most_share(grid))
        bounds = setpoint_bounds(grid, grid.droop * grid.share_limit)
        return clip(message.setpoint_before + move, *bounds)

    def _move(self, message: Message) -> float:
        """Its constants are written out, as they must not change with today's."""
        grid, mean = self.site.grid, message.est_voltage
        noise, error = max(grid.accuracy.current_noise, 1e-9), _share_error(message)
        wander = 0.01 / 6.0 / noise
        discount = max(1.0 - 2.0 * wander * wander / 0.5, 0.0)
        error -= discount * clip(error, -4.0 * noise, 4.0 * noise)
        off = clip(1.0 - mean, -0.02, 0.02)
        sag = between(1.0 - mean - off, 0.0, 1.0 - message.voltage)
        lift = message.lift * (0.7 * grid.droop * (off + sag) + 0.5 * sag)
        if sag != 0.0 and not message.flags & SENSOR_FAULT:
            beyond = clip(mean, grid.low_voltage + 0.02, grid.high_voltage - 0.02) - mean
            lift += (1.0 - message.lift) * 0.5 * between(beyond, 0.0, sag)
        gain = 0.5 * max(grid.droop, self.site.make.gains.spans[message.sender] / 2.0)
        stride = inf if message.at_floor or message.at_ceiling else gain * 0.1
        return clip(gain * error + lift, min(lift, 0.0) - stride, max(lift, 0.0) + stride)


def _share_error(message: Message) -> float:
    lasting = message.discount - message.share  # that word held the share that had lasted
    theirs = pull(message.last_share, message, SHARE, message.aim_share)
    least, most = min(lasting, -0.02) + min(theirs, 0.0), max(lasting, 0.02) + max(theirs, 0.0)
    error = clip(message.est_share - message.share, message.room_down, message.room_up)
    return clip(error, least, most)


def _has_flags_after_3(packet: Packet) -> bool:
    rests = packet.lease > 0 or packet.has_news or not isnan(packet.message.beat_estimates)
    return rests or any(each.opened for each in packet.readings)


def _has_flags_after_2(packet: Packet) -> bool:
    frozen = any(each.drops & FROZEN for each in packet.readings)
    return packet.message.overdraws or frozen or _has_flags_after_3(packet)


class Law(NamedTuple):
    """With its defaults, it is today's."""

    screened: type[Screened] = Screened
    has_unknown_flags: Callable[[Packet], bool] = lambda _: False


EARLIER_LAWS = {2: Law(_Screened2, _has_flags_after_2), 3: Law(Screened, _has_flags_after_3)}
