"""What a controller knows of itself. Policies read it."""

from math import nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.neighbor import NEVER, Neighbor
from gridsieve.census.survey import Surveys
from gridsieve.census.tally import Tally
from gridsieve.census.windows import Window

_HISTORY: Final = 64  # rounds


@final
class Own:
    def __init__(self, neighbors: list[Neighbor]) -> None:
        self.neighbors = neighbors
        self.round: i64 = -1
        self.est_voltage = 0.0
        self.est_share = 0.0
        self.setpoint = nan
        self.joined = True  # False while it catches up, and has no estimates
        self.joined_at: i64 = NEVER
        self.blind = False  # its newest sample is late
        self.sensor_fault = False
        self.pinned = False  # the converter cannot follow the others just now
        self.cut_out = False  # no neighbor takes its readings into the census
        self.held_at: i64 = NEVER  # the last round in which it had no usable neighbor
        self.reunited_at: i64 = NEVER  # the last round in which a neighbor became trusted
        self.tally: Tally | None = None  # the latest census
        self.counted: Window | None = None  # this node's part in it
        self.surveys: Surveys | None = None  # what the estimates follow
        self._rounds = vec[i64]([-1] * _HISTORY)
        self._voltages = vec[float]([0.0] * _HISTORY)
        self._shares = vec[float]([0.0] * _HISTORY)

    def remember(self) -> None:
        at = self.round % _HISTORY
        self._rounds[at] = self.round
        self._voltages[at] = self.est_voltage
        self._shares[at] = self.est_share

    def forget(self, round: i64) -> None:
        self._rounds[round % _HISTORY] = -1

    def remembers(self, round: i64) -> bool:
        return round >= 0 and self._rounds[round % _HISTORY] == round

    def said(self, round: i64) -> tuple[float, float]:
        """The voltage and share estimates of that round if remembered, else the latest."""
        if not self.remembers(round):
            return self.est_voltage, self.est_share
        return self._voltages[round % _HISTORY], self._shares[round % _HISTORY]
