"""How far the island's voltage should have moved since a census was sampled.

Censuses overlap, so the next is sampled before this one's step is taken. If each step were added
to the setpoint of its own epoch, odd and even ones could settle on two levels, and setpoints
would flip between them. So a step is added to those that the census has not seen yet.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.ranks import clip, toward
from gridsieve.control.tally import GROSS_ERROR, Tally
from gridsieve.control.upset import Upset
from gridsieve.control.windows import WIDTH

_REACH: Final = 1.5  # upsets that a step may be worth in share
_TRIM: Final = 0.0024  # the most that it is worth at rest
_LAG: Final = 3  # rounds until a converter has taken a step
_ON: Final = 1


@final
class Step:
    def __init__(self, epoch: i64, round: i64, size: float) -> None:
        self.epoch = epoch
        self.round = round
        self.size = size

    def unseen(self, epoch: i64) -> float:
        """The part that came too late for the readings of that epoch."""
        return self.size * clip(1.0 - float(epoch - self.round - _LAG) / float(WIDTH), 0.0, 1.0)


@final
class Lift:
    def __init__(self, droop: float, upset: Upset) -> None:
        self._droop = droop
        self._upset = upset
        self._steps: list[Step] = []
        self._unseen = 0.0

    def wanted(self, tally: Tally) -> float:
        """A trim, as much as the disturbance explains, and what two censuses find to be gross."""
        self._steps = [
            step for step in self._steps if step.epoch != tally.epoch and step.unseen(tally.epoch)
        ]
        self._unseen = 0.0
        for step in self._steps:
            self._unseen += _ON * step.unseen(tally.epoch)
        error, earlier = tally.voltage_error(), self._upset.earlier
        if not error:
            return self._unseen
        left = error - self._unseen
        agreed = toward(left, error if earlier is None else earlier.voltage_error())
        most = self._droop * (_TRIM + _REACH * self._upset.size)
        most += max(abs(agreed) - GROSS_ERROR, 0.0)
        return self._unseen + clip(left, -most, most)

    def take(self, tally: Tally, round: i64, lift: float) -> None:
        """Note how much of what was wanted for that census is made."""
        self._steps.append(Step(tally.epoch, round, lift - self._unseen))
