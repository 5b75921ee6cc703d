"""What a controller shows its policy of itself. Only the controller writes here."""

from math import nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.neighbor import Neighbor
from gridsieve.control.params import NEVER
from gridsieve.control.readings.board import Board
from gridsieve.control.sample import Sample
from gridsieve.control.site import Site

_HISTORY_ROUNDS: Final = 64


@final
class Own:
    def __init__(self, site: Site, scores: list[tuple[int, str, float]]) -> None:
        self.neighbors = [Neighbor(index, slot) for slot, index in enumerate(site.neighbors)]
        self.board = Board(site)
        self.round: i64 = NEVER
        self.sample = Sample(NEVER, 0.0, 0.0, 0.0, 0.0, [])  # the newest, as the sensors gave it
        self.steady_voltage = self.steady_share = 0.0  # the same, with less of their noise
        self.est_voltage = 0.0  # as last sent
        self.est_share = 0.0
        self.setpoint = nan
        self.joined = False  # False while it catches up, and has no estimates
        self.joined_at: i64 = NEVER
        self.blind = True  # its newest sample is late
        self.sensor_fault = False
        self.dark = False  # its bus is dead
        self.pinned = True  # the converter cannot follow the others just now
        self._site = site
        self._scores = scores
        self._said = vec[float]([-1.0] * (3 * _HISTORY_ROUNDS))  # round, voltage and share

    @property
    def volts(self) -> float:
        return self.sample.voltage * self._site.volts

    @property
    def amperes(self) -> float:
        return self.sample.share * self._site.amperes

    @property
    def line_amperes(self) -> list[float]:
        """Outward, in the order of ``grid.feeders``."""
        return [current * self._site.amperes for current in self.sample.lines]

    def trusts_nobody(self) -> bool:
        return not any(neighbor.trusted for neighbor in self.neighbors)

    def record(self, name: str, value: object, neighbor: Neighbor | None = None) -> None:
        """Add a row to the run's table of scores, about a neighbor or else this node."""
        subject = self._site.index if neighbor is None else neighbor.index
        self._scores.append((subject, name, float(value)))  # type: ignore[arg-type]

    def said(self, round: i64) -> tuple[float, float]:
        """The voltage and share estimates of that round if remembered, else the latest."""
        at = 3 * (round % _HISTORY_ROUNDS)
        if round < 0 or self._said[at] != float(round):
            return self.est_voltage, self.est_share
        return self._said[at + 1], self._said[at + 2]

    def say(self, voltage: float, share: float) -> None:
        said, at = self._said, 3 * (self.round % _HISTORY_ROUNDS)
        self.est_voltage, self.est_share = voltage, share
        said[at], said[at + 1], said[at + 2] = float(self.round), voltage, share
