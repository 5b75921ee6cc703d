"""The plant's randomness. Each purpose has its own stream, so no draw shifts another."""

from __future__ import annotations

import math
from hashlib import blake2b
from typing import TYPE_CHECKING, ClassVar, Final, final

from librt.random import Random
from mypy_extensions import i64

from gridsieve.scenario import sheets

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island, Scenario

CUTOFF: Final = 4.0  # standard deviations
_EPOCH: Final = 1 << 20  # draws with one seed, so that a restart need not repeat them all


@final
class Stream:
    UNSAVED: ClassVar = ("_random",)  # which does not show its state

    def __init__(self, seed: int, island: str, purpose: str) -> None:
        digest = blake2b(f"{seed}/{island}/plant/{purpose}".encode(), digest_size=8).digest()
        self._seed = int.from_bytes(digest, "little", signed=True)
        self._random = Random(self._seed)
        self._drawn: i64 = 0
        self._spare = 0.0
        self._has_spare = False

    def uniform(self) -> float:
        """Between -1 and 1."""
        value = 2.0 * self._random.random() - 1.0
        self._drawn += 1
        if self._drawn & (_EPOCH - 1) == 0:
            self.after_restoring()
        return value

    def after_restoring(self) -> None:
        """Seed the generator for this epoch, and draw what has been drawn in that."""
        self._random.seed(self._seed ^ int(self._drawn // _EPOCH))
        for _ in range(self._drawn % _EPOCH):
            self._random.random()

    def normal(self) -> float:
        """Standard normal, cut off at `CUTOFF`. Marsaglia's polar method gives two at a time."""
        value = self._spare
        if not self._has_spare:
            x = y = square = 0.0
            while not 0.0 < square < 1.0:
                x = self.uniform()
                y = self.uniform()
                square = x * x + y * y
            stretch = math.sqrt(-2.0 * math.log(square) / square)
            value = x * stretch
            self._spare = y * stretch
        self._has_spare = not self._has_spare
        return value if abs(value) <= CUTOFF else math.copysign(CUTOFF, value)


def true_ohms(scenario: Scenario, island: Island) -> list[float]:
    """Each line's real resistance, within ``line_error`` of what the controllers are told."""
    stream = Stream(scenario.seed, island.name, "lines")
    error = scenario.sensors.line_error
    return [line.ohm * (1.0 + error * stream.uniform()) for line in island.lines]


def true_droops(scenario: Scenario, island: Island) -> list[float]:
    """Each converter's real droop, within ``droop_error`` of what the controllers are told."""
    stream = Stream(scenario.seed, island.name, "droops")
    converters = sheets.by_node(scenario, island)[: len(island.converters)]
    return [sheet.droop * (1.0 + sheet.droop_error * stream.uniform()) for sheet in converters]
