"""The readings in each controller's own messages, which are not always its sensors' of that round.

A converter at a limit sends the share that its droop line asks for. A controller without a new
sample sends the last one again. What one sends while it doubts its sensors is on record.
"""

import numpy as np

from gridsieve.judge import tables
from gridsieve.judge.case import Case
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.terms import STATUS_NAMES, Array
from gridsieve.records.layouts import SENT_SENSED
from gridsieve.records.raw import OLDEST_SAMPLE_ROUNDS

_SENSOR_FAULT = STATUS_NAMES.index("sensor_fault")
_COLUMNS = ("sample_age", *SENT_SENSED)


class Readings:
    """Takes an island's chunks in order."""

    def __init__(self, case: Case) -> None:
        nodes = {"node": {name: node for node, name in enumerate(case.island.nodes)}}
        self._rows = tables.Cursor(case.folder, case.groups["rounds"], _COLUMNS, nodes, _COLUMNS)

    def of(self, chunk: Chunk) -> tuple[Array, Array, Array]:
        """Voltages and shares in the new rounds, and the rounds in which a folder lacks one.

        They are NaN where none was sent, or none is known.
        """
        status = chunk.status[chunk.new]
        found = self._rows.between(chunk.start, chunk.stop)
        recorded = np.full((len(_COLUMNS), *status.shape), np.nan)
        recorded[:, found["round"] - chunk.start, found["node"]] = [found[x] for x in _COLUMNS]
        ages = np.nan_to_num(recorded[0]).astype(int)
        rows = chunk.rounds[chunk.new, None] - ages - chunk.first
        sampled = chunk.present[chunk.new] & (ages < OLDEST_SAMPLE_ROUNDS) & (rows >= 0)
        shares = np.where(np.isnan(chunk.asked_share), chunk.sensed_share, chunk.asked_share)
        sensed = [
            np.where(sampled, np.take_along_axis(values, rows.clip(0), axis=0), np.nan)
            for values in (chunk.sensed_voltage, shares)
        ]
        voltage, share = np.where(np.isnan(recorded[1:]), sensed, recorded[1:])
        return voltage, share, ((status == _SENSOR_FAULT) & np.isnan(recorded[1])).any(axis=1)
