"""Promise 7: healthy converters stay inside their limits while the island is whole."""

import numpy as np

from gridsieve.judge.assumptions import SHARE_LIMIT, VOLTAGE_LIMIT
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import finite
from gridsieve.judge.promises.check import Check
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import QUIET, Array
from gridsieve.judge.verdict import Harm


def worse(one: Harm, other: Harm) -> Harm:
    def known(*values: float | None) -> list[float]:
        return [value for value in values if value is not None]

    return Harm(
        voltage_min=min(known(one.voltage_min, other.voltage_min), default=None),
        voltage_max=max(known(one.voltage_max, other.voltage_max), default=None),
        share_max=max(known(one.share_max, other.share_max), default=None),
    )


class Safe(Check):
    promise = "safe"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.harm = Harm()
        returns = [start for start, _ in self.timeline.spells(self.timeline.whole)]
        self._upsets = np.union1d(setting.faults.loads, np.array(returns, np.int64))

    def see(self, chunk: Chunk) -> None:
        settled = self.timeline.whole[chunk.stretch] & (chunk.since(self._upsets) >= QUIET)
        judged = chunk.healthy & chunk.plant_present & settled[:, None]
        self._judge(chunk, "voltage", judged, chunk.voltage, 1.0, VOLTAGE_LIMIT)
        self._judge(chunk, "share", judged, chunk.share, 0.0, SHARE_LIMIT)

        counted = chunk.healthy & (chunk.rounds >= max(chunk.start, QUIET))[:, None]
        counted &= ~np.isnan(chunk.voltage) & ~np.isnan(chunk.share)
        if counted.any():
            voltage, share = chunk.voltage[counted], np.abs(chunk.share[counted])
            harm = Harm(
                voltage_min=finite(voltage.min()),
                voltage_max=finite(voltage.max()),
                share_max=finite(share.max()),
            )
            self.harm = worse(self.harm, harm)

    def _judge(
        self, chunk: Chunk, what: str, judged: Array, truth: Array, middle: float, limit: float
    ) -> None:
        def describe(row: int, node: int) -> tuple[str, str]:
            return self.names[node], (
                f"its {what} is {truth[row, node]:.4f},"
                f" outside {middle - limit:g} to {middle + limit:g}"
            )

        distance = np.where(np.isnan(truth), np.inf, np.abs(truth - middle))
        self.ledger.exercised |= self.ledger.gauge(
            chunk,
            "voltage off nominal" if middle else "share of the rating",
            np.where(judged, distance, -1),
            (limit, "pu"),
            describe,
            excused=self.excused_converters(chunk),
            doubtful=chunk.disturbed,
        )
