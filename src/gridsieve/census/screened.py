"""The policy that gridsieve is about: average neighbors only as far as a value is backed."""

from typing import Any, Final

from mypy_extensions import mypyc_attr

from gridsieve.census.average import backed_mean
from gridsieve.census.inputs import Inputs
from gridsieve.census.message import Message
from gridsieve.census.neighbor import SUSPECT, Finding, Neighbor
from gridsieve.census.own import Own
from gridsieve.census.policy import Policy
from gridsieve.census.ranks import clip
from gridsieve.census.site import Site
from gridsieve.census.steering import Steering

# Each is 0.4 of the least forgery that must be caught.
_VOLTAGE_SLACK: Final = 0.008
_SHARE_SLACK: Final = 0.06

_REFUTED: Final = Finding(SUSPECT, "the lines at its bus contradict its voltage")


@mypyc_attr(allow_interpreted_subclasses=True)
class Screened(Policy):
    def __init__(self, site: Site, options: dict[str, Any]) -> None:
        super().__init__(site, options)
        self._inputs = Inputs(site.grid)
        self.steering = Steering(site)

    def screens(self) -> bool:
        return True

    def judge(self, own: Own, neighbor: Neighbor) -> Finding | None:
        if own.tally and own.tally.refutes(neighbor.index, self.site.index):
            return _REFUTED
        return None

    def gate_slack(self) -> tuple[float, float]:
        return _VOLTAGE_SLACK, _SHARE_SLACK

    def prepare(self, own: Own, message: Message) -> None:
        self._inputs.fill(own, message)

    def rule(self, message: Message) -> tuple[float, float]:
        f = self.site.grid.f
        voltage = backed_mean(
            message.last_voltage, message.input_voltage, message.quoted_voltages, f
        )
        share = backed_mean(message.last_share, message.input_share, message.quoted_shares, f)
        return (
            clip(voltage, message.low_voltage, message.high_voltage),
            clip(share, message.low_share, message.high_share),
        )

    def steer(self, own: Own, message: Message) -> float:
        """Last comes a safety filter, on the node's own readings alone."""
        wanted = self.steering.setpoint(own, message, self._inputs.anchor)
        if own.sensor_fault:
            return wanted
        now, droop = message.reference, self.site.grid.droop
        wanted = clip(wanted, now + 0.96 - message.voltage, now + 1.04 - message.voltage)
        return clip(
            wanted, now - droop * (0.97 + message.share), now + droop * (0.97 - message.share)
        )
