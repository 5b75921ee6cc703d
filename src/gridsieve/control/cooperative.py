"""Cooperative secondary control, the usual starting point of the literature. It has no defence."""

from typing import Any, Final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.baselines import Baseline
from gridsieve.control.message import NODE, SHARE, VOLTAGE, Message
from gridsieve.control.own import Own
from gridsieve.control.site import Site

# Per second, from ``experiments/tune_baselines.py``.
GAINS: Final = {
    "observer": 10.0,  # of each neighbor's difference in the voltage estimate
    "leak": 0.086,  # lets the errors that lost messages put into the observers' sum die away
    "voltage_p": 0.0093,
    "voltage_i": 1.4,
    "share_p": 0.018,  # this and the next are times the droop
    "share_i": 56.0,
}
_TUNED_ROUND_MS: Final = 10.0  # in a longer round, steps of those rates would overshoot


@mypyc_attr(allow_interpreted_subclasses=True)
class Cooperative(Baseline):
    """An observer of the mean voltage by dynamic consensus, and two PI loops on the setpoint.

    One loop acts on that estimate's error, and one on the neighbors' differences in share.
    So a node sends its own share where other policies send an estimate of the common one.
    """

    def __init__(self, site: Site, options: dict[str, Any]) -> None:
        super().__init__(site, options)
        slower = min(_TUNED_ROUND_MS / site.round_ms, 1.0)
        rates = {name: gain * slower for name, gain in GAINS.items() if not name.endswith("_p")}
        gains, seconds, droop = GAINS | rates | options, site.round_ms / 1000, site.make.droop
        self.weights = vec[float]([1.0] * site.grid.size)  # of each neighbor, by its index
        self._observer = float(gains["observer"]) * seconds
        self._leak = float(gains["leak"]) * seconds
        self._voltage_p = float(gains["voltage_p"])
        self._voltage_i = float(gains["voltage_i"]) * seconds
        self._share_p = float(gains["share_p"]) * droop
        self._share_i = float(gains["share_i"]) * droop * seconds
        self._correction = 0.0  # the observer's integral
        self._proportional = 0.0  # what the two P terms last added to the setpoint

    def rule(self, message: Message) -> tuple[float, float]:
        # A meter only follows: its voltage is not in the mean, and its estimate not in the sum.
        converters = self.site.grid.converters
        among = converters if self.site.index < converters else self.site.grid.size
        gap = self._gap(message, VOLTAGE, message.last_voltage, among)
        pull = self._observer * gap
        if self.site.index >= converters:
            return message.last_voltage + pull, message.share
        self._correction += pull - self._leak * self._correction
        return message.voltage + self._correction, message.share

    def report(self, message: Message) -> tuple[float, float]:
        gap = self._gap(message, SHARE, message.share, self.site.grid.size)
        return message.est_voltage, message.share + gap / (1.0 + float(message.quote_count))

    def steer(self, own: Own, message: Message) -> float:
        sag = 1.0 - message.est_voltage
        gap = self._gap(message, SHARE, message.share, self.site.grid.size)
        gap /= max(float(message.quote_count), 1.0)
        before = self._proportional
        self._proportional = self._voltage_p * sag + self._share_p * gap
        integral = self._voltage_i * sag + self._share_i * gap
        return own.setpoint + integral + self._proportional - before

    def _gap(self, message: Message, quantity: i64, own: float, among: i64) -> float:
        """The weighted sum of the differences of the neighbors with an index under `among`."""
        total = 0.0
        for place in range(message.quote_count):
            if (node := i64(message.of_quote(place, NODE))) < among:
                total += self.weights[node] * (message.of_quote(place, quantity) - own)
        return total
