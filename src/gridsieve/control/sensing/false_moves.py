"""An ammeter's noise that no single sample shows, as at a small droop. It moves no mean either.

But a false move of the current moves the miss of the droop line, and a true one does not. Page's
test sums the log of the odds between the two, so it needs as few samples as the other noise allows.
"""

from math import log
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.params import EASE_PER_ROUND, NEVER, NOISE_SIGMAS, STEP_SHARE, TIMELY_ROUNDS
from gridsieve.control.sensing.residual import Means, Residual
from gridsieve.control.site import Make

_SURE: Final = log(1e9)  # the odds that the tests of the means ask for
_MOST_EVIDENCE: Final = _SURE / 4.0  # of one sample, so that a single step is no noise


@final
class FalseMoves:
    def __init__(self, make: Make, residual: Residual) -> None:
        self._droop, self._residual = make.droop, residual
        self._variance = residual.noise * residual.noise + 1e-16
        self._calm = STEP_SHARE + NOISE_SIGMAS * make.accuracy.current_noise
        self._lately = Means()
        self._evidence = 0.0
        self._round: i64 = NEVER

    def passes(self, round: i64, voltage: float, current: float, least: float, most: float) -> bool:
        """Take a sample off the limits, which misses the droop line by ``least`` to ``most``."""
        lately = self._lately
        move = abs(current - lately.current)
        if round - self._round > TIMELY_ROUNDS or self._evidence > _SURE:
            lately.count, self._evidence = 0, 0.0  # a repair is flagged once, or not at all
        elif move <= self._calm:
            self._evidence *= 1.0 - EASE_PER_ROUND
        else:
            change = least - lately.most if current > lately.current else lately.least - most
            change -= self._residual.explained(voltage, current, lately)
            if_false = self._droop * move
            evidence = if_false * (change - if_false / 2.0) / self._variance
            self._evidence = max(self._evidence + min(evidence, _MOST_EVIDENCE), 0.0)
        self._round = round
        lately.count += 1
        weight = max(EASE_PER_ROUND, 1.0 / float(lately.count))
        lately.least += weight * (least - lately.least)
        lately.most += weight * (most - lately.most)
        lately.voltage += weight * (voltage - lately.voltage)
        lately.current += weight * (current - lately.current)
        return self._evidence <= _SURE
