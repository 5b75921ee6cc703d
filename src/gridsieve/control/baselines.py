"""The policies that ``screened`` is compared with."""

from typing import Final

from librt.vecs import vec
from mypy_extensions import mypyc_attr

from gridsieve.control.message import Message
from gridsieve.control.neighbor import HIJACKED, Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy

_INPUT_WEIGHT: Final = 0.2


@mypyc_attr(allow_interpreted_subclasses=True)
class Average(Policy):
    """Dynamic-average consensus with no defence."""

    def mean(self, own: float, quoted: vec[float]) -> float:
        total = own
        for value in quoted:
            total += value
        return total / float(len(quoted) + 1)

    def rule(self, message: Message) -> tuple[float, float]:
        voltage = self.mean(message.last_voltage, message.quoted_voltages)
        share = self.mean(message.last_share, message.quoted_shares)
        return (
            voltage + _INPUT_WEIGHT * (message.voltage - voltage),
            share + _INPUT_WEIGHT * (message.share - share),
        )

    def steer(self, own: Own, message: Message) -> float:
        gap = self.mean(message.last_share, message.quoted_shares) - message.last_share
        return own.setpoint + 0.025 * (1.0 - message.est_voltage) + 0.12 * gap


@mypyc_attr(allow_interpreted_subclasses=True)
class Trim(Average):
    """W-MSR alone."""

    def mean(self, own: float, quoted: vec[float]) -> float:
        f = self.site.grid.f
        above = sorted([value for value in quoted if value > own], reverse=True)[f:]
        below = sorted([value for value in quoted if value < own])[f:]
        return super().mean(own, vec[float](above + below))


@mypyc_attr(allow_interpreted_subclasses=True)
class Threshold(Average):
    """Isolates a neighbor whose latest value is far from its prediction."""

    def judge(self, own: Own, neighbor: Neighbor) -> Finding | None:
        if abs(neighbor.message.est_share - own.est_share) > 0.1:
            return Finding(HIJACKED, "far from its prediction")
        return None
