"""What a node puts into its two estimates, and the bounds that they must stay in.

An input is the surveys' figure, plus what the node's own sensors have seen since. The bounds span
its own readings, what more than ``f`` neighbors read, and the recent fences of the surveys. Each
end was sensed lately by some healthy node, so the range promise holds whatever the screen has or
has not caught.
"""

from typing import Final, final

from librt.vecs import append, vec

from gridsieve.census.average import leading
from gridsieve.census.message import Message
from gridsieve.census.own import Own
from gridsieve.census.ranks import clip, toward, widen
from gridsieve.census.site import Grid
from gridsieve.census.survey import Surveys

# News up to these sizes is damped, since small moves of a quiet grid would part the estimates.
_SHARE_BAND: Final = 0.06  # of share, plus the noise
_VOLTAGE_BAND: Final = 0.004
_DAMPING: Final = 0.95


def _damped(news: float, band: float) -> float:
    return news - _DAMPING * clip(news, -band, band)


@final
class Inputs:
    def __init__(self, grid: Grid) -> None:
        self.f = grid.f
        self.anchor = 0.0  # the voltage estimate, if nothing had happened since the census
        self._band = _SHARE_BAND + 4.0 * grid.accuracy.current_noise

    def fill(self, own: Own, message: Message) -> None:
        surveys = own.surveys
        if surveys is None:
            return
        surveys.voltage.advance(own.round)
        surveys.share.advance(own.round)
        self.anchor = surveys.voltage.value
        self._bound(own, surveys, message)
        if not surveys.voltage.known:
            return
        message.input_voltage = surveys.voltage.value
        if surveys.count > 1:
            message.input_share = surveys.share.value
        self._add_news(own, message)
        message.input_voltage = leading(
            message.last_voltage,
            message.input_voltage,
            message.quoted_voltages,
            message.quoted_ages,
            surveys.voltage.slope,
            self.f,
        )
        if surveys.count > 1:
            message.input_share = leading(
                message.last_share,
                message.input_share,
                message.quoted_shares,
                message.quoted_ages,
                surveys.share.slope,
                self.f,
            )

    def _add_news(self, own: Own, message: Message) -> None:
        tally, counted = own.tally, own.counted
        if tally is None or counted is None or own.sensor_fault:
            return
        message.input_voltage += _damped(message.voltage - counted.voltage, _VOLTAGE_BAND)
        if tally.count > 1 and not own.pinned:
            # Its difference from the mean is news only as far as it arose since the census.
            news = toward(message.share - tally.share, message.share - counted.share)
            message.input_share += _damped(news, self._band)

    def _bound(self, own: Own, surveys: Surveys, message: Message) -> None:
        voltages = vec[float](capacity=len(message.quoted))
        shares = vec[float](capacity=len(message.quoted))
        for neighbor in own.neighbors:
            if neighbor.trusted:
                voltages = append(voltages, neighbor.message.voltage)
                shares = append(shares, neighbor.message.share)
        voltage, share = surveys.voltage, surveys.share
        low, high = min(message.voltage, voltage.low), max(message.voltage, voltage.high)
        message.low_voltage, message.high_voltage = widen(low, high, voltages, self.f)
        low, high = min(message.share, share.low), max(message.share, share.high)
        counted = own.counted
        if counted is not None and surveys.count > 1 and not share.low <= share.value <= share.high:
            # A last resort against noise: its own sensor may have been off, unnoticed, back then.
            low, high = min(low, counted.low_share), max(high, counted.high_share)
        message.low_share, message.high_share = widen(low, high, shares, self.f)
