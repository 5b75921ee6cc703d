"""Messages alone make a converter shed load only as fast as the others' filters can follow.

A filter trails a moving grid by that move over its converter's impedance, and liars choose when the
grid moves. So haste needs a cause that the node has sensed itself: the grid has pushed it along its
droop line. Taking on load overloads no other converter, and need only come without a leap.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.law.secondary import is_limited, share_error, wanted_move
from gridsieve.control.message import Message
from gridsieve.control.params import (
    FLOOD_ROUNDS,
    MARGIN,
    NEVER,
    PULL_PER_ROUND,
    RANGE_WINDOW_ROUNDS,
    STRIDE_SHARE,
    TIMELY_ROUNDS,
    between,
    clip,
)
from gridsieve.control.site import Site

_TRAIL_SHARE: Final = 1.5 * MARGIN  # of a filter's two; the rest is for the ammeter's error
_JOINED_ROUNDS: Final = RANGE_WINDOW_ROUNDS - FLOOD_ROUNDS  # it ends before the island is quiet
_PUSHED_ROUNDS: Final = 3 * TIMELY_ROUNDS  # longer than a bus may be outside its limits


@final
class RampLimit:
    def __init__(self, site: Site) -> None:
        grid = self._grid = site.grid
        self._gains, self._droop = site.make.gains, site.make.droop
        impedance = min([grid.impedances[node] for node in range(grid.converters)])
        self._shedding = _TRAIL_SHARE * impedance
        self._taking = min(MARGIN / 2.0, STRIDE_SHARE * grid.impedances[site.index])
        self._voltage = self._share = 0.0
        self._push = 0.0  # by how much the grid has lately moved against its setpoint
        self._free_until: i64 = NEVER

    def applies(self, round: i64, voltage: float, share: float) -> bool:
        """Take this round's sample. Liars can cause a push, so that frees it only briefly."""
        rise, fall = voltage - self._voltage, self._share - share
        self._voltage, self._share = voltage, share
        self._push += between(rise, 0.0, self._droop * fall) - self._push / TIMELY_ROUNDS
        if self._free_until == NEVER:
            self._free_until = round + _JOINED_ROUNDS
        if abs(self._push) > STRIDE_SHARE * self._grid.droop:
            self._free_until = max(self._free_until, round + _PUSHED_ROUNDS)
        return round >= self._free_until

    def slow(self, message: Message) -> None:
        """Leave the share's error only the room that gives such a move, which neighbors redo."""
        grid, gains = self._grid, self._gains
        move, gain = wanted_move(grid, message, share_error(message)), gains.shares[message.sender]
        most = self._shedding if move * self._share < 0.0 else self._taking
        if is_limited(message):
            most, gain = gains.pace * most, gains.pace * gains.slope
        if abs(move) > most:
            rest = clip(move, -most, most) - wanted_move(grid, message, 0.0)
            message.room_down = message.room_up = rest / (PULL_PER_ROUND * gain)
            message.discount = 0.0
