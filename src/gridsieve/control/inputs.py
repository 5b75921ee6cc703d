"""What a node puts into its two estimates, and the bounds that they must stay in.

The bounds span the node's own readings, what more than ``f`` neighbors read, and the recent
fences of the census. Each end was sensed lately by some healthy node, so the range promise
holds whatever the screen has or has not caught.
"""

from typing import Final, final

from librt.vecs import append, vec

from gridsieve.control.anchor import Anchor
from gridsieve.control.message import Message
from gridsieve.control.own import Own
from gridsieve.control.ranks import clip, widen
from gridsieve.control.site import Grid
from gridsieve.control.tally import Tally

BAND: Final = 0.04  # a node that the census found further from the mean share enters only this

_JITTER: Final = 0.02  # differences from the mean share up to this, plus the noise, are damped
_DAMPING: Final = 0.87


@final
class Inputs:
    def __init__(self, grid: Grid) -> None:
        self.f = grid.f
        self.voltage = Anchor()
        self.share = Anchor()
        self._jitter = _JITTER + 4.0 * grid.accuracy.current_noise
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
        message.input_voltage = tally.voltage + self.voltage.lag
        if counted is not None and not own.sensor_fault:
            message.input_voltage += message.voltage - counted.voltage
        if tally.count > 1:
            message.input_share = tally.share + self.share.lag + self._news(own, tally, message)

    def _news(self, own: Own, tally: Tally, message: Message) -> float:
        """How much of its own difference from the mean share a node passes on."""
        if own.pinned or own.sensor_fault:
            return 0.0
        difference = message.share - tally.share - self.share.lag
        difference -= _DAMPING * clip(difference, -self._jitter, self._jitter)
        if own.counted is None or abs(own.counted.share - tally.share) > BAND:
            return clip(difference, -BAND, BAND)
        return difference

    def _adopt(self, tally: Tally) -> None:
        fenced = clip(tally.voltage, tally.low_voltage, tally.high_voltage)
        self.voltage.final_lag = fenced - tally.voltage
        if self._tally is None:
            self.voltage.lag, self.share.lag = self.voltage.final_lag, 0.0
        else:
            lag = self.share.lag + self._tally.share - tally.share
            self.share.lag = clip(lag, -_JITTER / 2.0, _JITTER / 2.0)
        if tally.credible:
            self.voltage.vouch(tally.epoch, tally.low_voltage, tally.high_voltage)
            self.share.vouch(tally.epoch, tally.low_share, tally.high_share)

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
        if counted is not None and tally is not None and tally.count > 1 and not tally.credible:
            # A last resort against noise: its own sensor may have been off, unnoticed, back then.
            low, high = min(low, counted.low_share), max(high, counted.high_share)
        message.low_share, message.high_share = widen(low, high, shares, self.f)
