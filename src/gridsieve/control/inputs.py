"""What a node puts into its two estimates, and the bounds that they must stay in.

An input is the census's figure, plus what the node's own sensors have seen since. The bounds span
its own readings, what more than ``f`` neighbors read, and the recent fences of the census. Each
end was sensed lately by some healthy node, so the range promise holds whatever the screen has or
has not caught.
"""

from typing import Final, final

from librt.vecs import append, vec

from gridsieve.control.anchor import Anchor, Figure
from gridsieve.control.message import Message
from gridsieve.control.own import Own
from gridsieve.control.ranks import clip, toward, widen
from gridsieve.control.site import Grid
from gridsieve.control.tally import UNVOUCHED, Tally

# News up to these sizes is damped, since small moves of a quiet grid would part the estimates.
BAND: Final = 0.04  # of share, plus the noise
_VOLTAGE_BAND: Final = 0.004
_DAMPING: Final = 0.95

_VOLTAGE_STEP: Final = 0.004  # of a change from one census to the next, this much is averaged
_SHARE_STEP: Final = 0.03


def _damped(news: float, band: float) -> float:
    return news - _DAMPING * clip(news, -band, band)


@final
class Inputs:
    def __init__(self, grid: Grid) -> None:
        self.f = grid.f
        self.voltage = Anchor(_VOLTAGE_STEP)
        self.share = Anchor(_SHARE_STEP)
        self._band = BAND + 4.0 * grid.accuracy.current_noise
        self._tally: Tally | None = None

    def fill(self, own: Own, message: Message) -> None:
        tally, counted = own.tally, own.counted
        if tally is not None and tally is not self._tally:
            self._adopt(tally)
        self._tally = tally
        self.voltage.advance(own.round)
        self.share.advance(own.round)
        self._bound(own, message)
        if tally is None:
            return
        message.input_voltage = self.voltage.value
        if tally.count > 1:
            message.input_share = self.share.value
        if counted is None or own.sensor_fault:
            return
        message.input_voltage += _damped(message.voltage - counted.voltage, _VOLTAGE_BAND)
        if tally.count > 1 and not own.pinned:
            # Its difference from the mean is news only as far as it arose since the census.
            news = toward(message.share - tally.share, message.share - counted.share)
            message.input_share += _damped(news, self._band)

    def _adopt(self, tally: Tally) -> None:
        if tally.complete and tally.voltage_from == UNVOUCHED:
            self.voltage.retract(tally.epoch)
            self.share.retract(tally.epoch)
        low, high = tally.low_voltage, tally.high_voltage
        self.voltage.adopt(
            Figure(tally.epoch, tally.voltage, low, high, tally.voltage_from), tally.complete
        )
        low, high = tally.low_share, tally.high_share
        self.share.adopt(
            Figure(tally.epoch, tally.share, low, high, tally.share_from), tally.complete
        )

    def _bound(self, own: Own, message: Message) -> None:
        voltages = vec[float](capacity=len(message.quoted))
        shares = vec[float](capacity=len(message.quoted))
        for neighbor in own.neighbors:
            if neighbor.usable:
                voltages = append(voltages, neighbor.message.voltage)
                shares = append(shares, neighbor.message.share)
        low, high = min(message.voltage, self.voltage.low), max(message.voltage, self.voltage.high)
        message.low_voltage, message.high_voltage = widen(low, high, voltages, self.f)
        low, high = min(message.share, self.share.low), max(message.share, self.share.high)
        tally, counted = own.tally, own.counted
        if (
            counted is not None
            and tally is not None
            and tally.count > 1
            and tally.share_from > own.round
        ):
            # A last resort against noise: its own sensor may have been off, unnoticed, back then.
            low, high = min(low, counted.low_share), max(high, counted.high_share)
        message.low_share, message.high_share = widen(low, high, shares, self.f)
