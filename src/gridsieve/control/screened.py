"""The policy that gridsieve is about. docs/controller.md has its law."""

from math import nan
from typing import Any

from mypy_extensions import mypyc_attr

from gridsieve.control.consensus import Estimator, average
from gridsieve.control.message import SENSOR_FAULT, Message
from gridsieve.control.own import Own
from gridsieve.control.params import GATE_SHARE, GATE_VOLTAGE, UNSEEN_SHARE
from gridsieve.control.policy import Policy
from gridsieve.control.secondary import filtered, share_error, wanted_move
from gridsieve.control.site import Site


@mypyc_attr(allow_interpreted_subclasses=True)
class Screened(Policy):
    def __init__(self, site: Site, options: dict[str, Any]) -> None:
        super().__init__(site, options)
        self._grid = site.grid
        self._estimator = Estimator(site.grid)
        self._steers_by_the_law = type(self).steer is Screened.steer
        self.quotes_truly = type(self).prepare is Screened.prepare
        self.keeps_messages = type(self) is not Screened

    def screens(self) -> bool:
        return True

    def gate_slack(self) -> tuple[float, float]:
        return GATE_VOLTAGE, GATE_SHARE

    def prepare(self, own: Own, message: Message) -> None:
        if own.joined_at == own.round:  # its own samples from before may be a hijacked node's
            self._estimator = Estimator(self._grid)
        message.input_voltage, message.input_share = own.steady_voltage, own.steady_share
        self._estimator.fill(own.board, message)
        self._compare_with_neighbors(own, message)

    def _compare_with_neighbors(self, own: Own, message: Message) -> None:
        """The aim is old, so all may be off it alike, and steering to it moves only the voltage.

        The neighbors' shares are new. While all with sound sensors steer, an error counts as far
        as one of them shows it. A liar can only widen that.
        """
        low = high = message.share
        heard = False
        for neighbor in own.neighbors:
            if neighbor.timely and not neighbor.message.flags & SENSOR_FAULT:
                if not (neighbor.trusted and neighbor.message.steering):
                    return
                low, high = min(low, neighbor.message.share), max(high, neighbor.message.share)
                heard = True
        if heard:
            unseen = UNSEEN_SHARE + self._grid.gains.noise_room(message.sender)
            message.room_down = max(message.room_down, low - message.share - unseen)
            message.room_up = min(message.room_up, high - message.share + unseen)

    def rule(self, message: Message) -> tuple[float, float]:
        aim = message.input_voltage
        return (
            average(
                message.last_voltage, aim, message.quoted_voltages, aim, self._grid.gains.follow
            ),
            average(
                message.last_share, message.input_share, message.quoted_shares, message.aim_share
            ),
        )

    def report(self, message: Message) -> tuple[float, float]:
        return self._estimator.in_range(message)

    def steer(self, own: Own, message: Message) -> float:
        return self._setpoint(message)

    def redo_setpoint(self, message: Message) -> float:
        if not self._steers_by_the_law or self._grid.programmed[message.sender]:
            return nan
        return self._setpoint(message)

    def _setpoint(self, message: Message) -> float:
        grid = self._grid
        return filtered(grid, message, wanted_move(grid, message, share_error(message)))
