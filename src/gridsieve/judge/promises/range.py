"""Promise 1: a healthy node's estimates lie within what healthy nodes lately sensed."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import finite
from gridsieve.judge.promises.check import Check
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import DEGRADED, OK, Array
from gridsieve.judge.verdict import Excursion

WINDOW = 200
SHORT_WINDOW = 50
TOLERANCE = 0.0001


def honest_range(sensed: Array, healthy: Array, window: int) -> tuple[Array, Array]:
    """The least and greatest value sensed by a then healthy node, in each round's window."""
    values = np.where(healthy, sensed, np.nan)
    low = windows.trailing(np.fmin, np.fmin.reduce(values, axis=1), window)
    high = windows.trailing(np.fmax, np.fmax.reduce(values, axis=1), window)
    return low[:, None], high[:, None]


def _outside(estimates: Array, low: Array, high: Array) -> Array:
    result: Array = np.maximum(np.maximum(low - estimates, estimates - high), 0)
    return result


class Range(Check):
    promise = "range"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.excursion = Excursion()

    def see(self, chunk: Chunk) -> None:
        self._judge(chunk, "voltage", chunk.est_voltage, chunk.sensed_voltage)
        self._judge(chunk, "share", chunk.est_share, chunk.sensed_share)

    def _judge(self, chunk: Chunk, what: str, estimates: Array, sensed: Array) -> None:
        excused = self.excused(chunk.first, chunk.stop)
        speaking = chunk.healthy & ((chunk.status == OK) | (chunk.status == DEGRADED))
        self.ledger.sweep(
            chunk,
            "an estimate is a number",
            speaking & np.isnan(estimates),
            lambda _, node: (self.names[node], f"its {what} estimate is not a number"),
            excused=excused,
        )
        estimates = np.where(chunk.healthy, estimates, np.nan)
        low, high = honest_range(sensed, chunk.healthy, WINDOW)
        outside = _outside(estimates, low, high)

        def describe(row: int, node: int) -> tuple[str, str]:
            return self.names[node], (
                f"its {what} estimate {estimates[row, node]:.5f} is outside"
                f" {low[row, 0]:.5f} to {high[row, 0]:.5f}, the range that healthy nodes sensed"
            )

        self.ledger.exercised |= self.ledger.gauge(
            chunk,
            f"{what} estimate outside the range",
            outside,
            (TOLERANCE, "pu"),
            describe,
            excused=excused,
            doubtful=chunk.plant_murky,
        )
        short = _outside(estimates, *honest_range(sensed, chunk.healthy, SHORT_WINDOW))
        worst = self.excursion
        worst.window_200 = finite(
            np.fmax.reduce(outside[chunk.new], None, initial=worst.window_200)
        )
        worst.window_50 = finite(np.fmax.reduce(short[chunk.new], None, initial=worst.window_50))
