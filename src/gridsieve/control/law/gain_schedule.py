"""How much of its two errors a node acts on: the last word on a message's room, discount and lift.

Neighbors redo the law from those figures, and not the figures themselves.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.law.gauge import Gauge
from gridsieve.control.law.secondary import is_limited
from gridsieve.control.message import SENSOR_FAULT, Message
from gridsieve.control.own import Own
from gridsieve.control.params import (
    FLOOD_ROUNDS,
    LASTING_PER_ROUND,
    MARGIN,
    NEVER,
    NOISE_SIGMAS,
    SAG_VOLTAGE,
    STRIDE_SHARE,
    TIMELY_ROUNDS,
    UNSEEN_SHARE,
    URGE_PER_ROUND,
    clip,
)
from gridsieve.control.site import Site

_MOST_HASTE: Final = 3.0  # of the lift: the loop then has a damping ratio of 1/2
_UNSEEN_PART: Final = 0.125  # of an error; at 0.25 an old aim parts the voltage estimates


@final
class GainSchedule:
    def __init__(self, site: Site) -> None:
        self._grid, self._gains, self._accuracy = site.grid, site.make.gains, site.make.accuracy
        self._gauge = Gauge(site.make)
        # Along a large island shares tilt so gently that neighbors show little of an error.
        self._unseen_part = _UNSEEN_PART if site.grid.turn_rounds > FLOOD_ROUNDS else 0.0
        self._error = 0.0  # of its share: a running mean
        self._steered_at: i64 = NEVER
        self._sensed_at: i64 = NEVER

    def adjust(self, own: Own, message: Message) -> None:
        self._compare_with_neighbors(own, message)
        self._spare_the_small(message)
        self._allow_for_noise(message)
        self._pace_the_pull(message)
        self._pace_the_lift(own, message)

    def _compare_with_neighbors(self, own: Own, message: Message) -> None:
        """The aim is old, so all may be off it alike, and steering to it moves only the voltage.

        The neighbors' shares are new. While all with sound sensors steer in this section, an error
        counts as far as one of them shows it. A liar can only widen that. What moves only the
        voltage, as an asked share's gap does, must not outrun the converters at a limit, or they
        would swing.
        """
        gains, free = self._gains, not is_limited(message)
        in_step = gains.slope / gains.shares[message.sender] if free else 1.0
        low = high = 0.0
        heard = False
        entries, is_whole = own.board.entries, own.board.members == self._grid.size
        for neighbor in own.neighbors:
            if neighbor.timely and not neighbor.message.flags & SENSOR_FAULT:
                member = is_whole or entries[neighbor.index].member
                if not (member and neighbor.trusted and neighbor.message.steering):
                    return
                gap = neighbor.message.share - message.share
                if free and is_limited(neighbor.message):
                    gap *= in_step * gains.limited_pace
                low, high, heard = min(low, gap), max(high, gap), True
        if heard:
            unseen = in_step * UNSEEN_SHARE + gains.noise_room(message.sender)
            part = self._unseen_part * (message.last_share - message.share)
            _narrow(message, low - unseen + min(part, 0.0), high + unseen + max(part, 0.0))

    def _spare_the_small(self, message: Message) -> None:
        """A large converter takes the voltage along, and the others' filters must keep up."""
        weight = self._gains.weights[message.sender]
        if weight > 0.2 and not is_limited(message):
            most = STRIDE_SHARE * (1.0 - weight / 2.0)
            _narrow(message, -most, most)

    def _allow_for_noise(self, message: Message) -> None:
        gains, me = self._gains, message.sender
        gauged = gains.droop_trust > 0.0 and not is_limited(message)
        share = self._gauge.share(message) if gauged else message.share
        self._error += LASTING_PER_ROUND * (message.aim_share - share - self._error)
        message.discount = gains.noise_discount(me, self._error)
        blur = NOISE_SIGMAS * self._accuracy.current_noise + MARGIN / 2.0
        if message.discount > 0.0 and abs(message.aim_share - message.share) <= blur:
            _narrow(message, -gains.share_noise, gains.share_noise)  # the law discounts no more
        if gauged:
            error = clip(message.last_share - share, message.room_down, message.room_up)
            message.room_down = message.room_up = error
        if not is_limited(message):  # with no lift to anchor the voltage, noise must not move it
            message.discount = max(message.discount, 1.0 - message.lift)

    def _pace_the_pull(self, message: Message) -> None:
        """A move closes half of an error, and up to three quarters where samples are rare."""
        missed, self._sensed_at = message.sensed_at - self._sensed_at - 1, message.sensed_at
        if 0 < missed <= TIMELY_ROUNDS and not is_limited(message):
            pace = 1.0 + float(missed) / (2.0 * TIMELY_ROUNDS) / self._gains.boost
            error = clip(message.last_share - message.share, message.room_down, message.room_up)
            message.room_down = message.room_up = pace * error

    def _pace_the_lift(self, own: Own, message: Message) -> None:
        """The lift keeps pace with what it serves.

        Nodes differ a little on the mean, which parts their shares by the ratio of the two gains.
        So a small error is discounted as the share's is, and haste is for a bus near a limit.
        """
        grid, profile, error = self._grid, own.board.profile, 1.0 - message.last_voltage
        waited = message.round - self._steered_at
        if waited > 2 * TIMELY_ROUNDS:  # no round trip is so long
            waited = 1
        if message.steering:
            self._steered_at = message.round
        if error > 0.0:
            near = grid.low_voltage + MARGIN - own.steady_voltage - profile.low_offset
        else:
            near = own.steady_voltage + profile.high_offset - grid.high_voltage + MARGIN
        pace = 1.0 + (_MOST_HASTE - 1.0) * clip(near / MARGIN, 0.0, 1.0)
        sag = max(abs(error), abs(1.0 - message.input_voltage)) - SAG_VOLTAGE
        if sag > 0.0:  # the urge replaces the haste, but only as far as the node's own bus sags
            own_sag = 1.0 - message.voltage if error > 0.0 else message.voltage - 1.0
            usual, urge = self._gains.lift * SAG_VOLTAGE, URGE_PER_ROUND * clip(own_sag, 0.0, sag)
            if own_sag > -SAG_VOLTAGE:
                message.lift *= max(pace * usual / (usual + urge), 1.0)
            return
        part = error / (MARGIN / 2.0)
        pace *= clip(part * part, 1.0 - self._gains.noise_discount(message.sender, 0.0), 1.0)
        # Far from its converter a node steers once in each round trip, and makes up for the rest.
        message.lift *= min(pace * float(waited), URGE_PER_ROUND / self._gains.lift)


def _narrow(message: Message, down: float, up: float) -> None:
    message.room_down, message.room_up = max(message.room_down, down), min(message.room_up, up)
