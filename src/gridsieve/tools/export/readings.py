"""The readings in each controller's own messages, which are not always its sensors' of that round.

A converter at a limit sends the share that its droop line asks for. A controller without a new
sample sends the last one again, and one that doubts a sample sends the last that it believed.
"""

import numpy as np

from gridsieve import commission
from gridsieve.control.sample import Sample
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.judge import tables
from gridsieve.judge.case import Case
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.terms import STATUS_NAMES, Array

_OLDEST_ROUNDS = 255  # the table's greatest `sample_age`
_SENSOR_FAULT = STATUS_NAMES.index("sensor_fault")


class Readings:
    """Takes an island's chunks in order."""

    def __init__(self, case: Case) -> None:
        index = {name: node for node, name in enumerate(case.island.nodes)}
        groups = [] if "sample_age" in case.unrecorded.columns else case.groups["rounds"]
        self._ages = tables.Cursor(case.folder, groups, ("sample_age",), {"node": index})
        # No table says which samples were believed, so the controller's own check is run again.
        hits = [(index[hit.node], hit) for hit in case.hits if hit.node in index]
        self._actuated = [(node, hit) for node, hit in hits if hit.event.attack == "actuator"]
        faulted = {node for node, hit in hits if hit.event.do == "sensor"} | {*dict(self._actuated)}
        self._sites = commission.sites(case.settings, case.island) if faulted else []
        self._sensors = {node: Sensors(self._sites[node]) for node in faulted}
        self._unfollowed: set[int] = set()  # what these believe may date from a thinned round

    def of(self, chunk: Chunk) -> tuple[Array, Array, Array]:
        """Voltages and shares in the new rounds, and the rounds in which thinning has cost one.

        They are NaN where none was sent, or none is known.
        """
        ages = np.zeros(chunk.status[chunk.new].shape, int)
        found = self._ages.between(chunk.start, chunk.stop)
        ages[found["round"] - chunk.start, found["node"]] = found["sample_age"]
        rows = chunk.rounds[chunk.new, None] - ages - chunk.first
        sampled = chunk.present[chunk.new] & (ages < _OLDEST_ROUNDS) & (rows >= 0)
        shares = np.where(np.isnan(chunk.asked_share), chunk.sensed_share, chunk.asked_share)
        doubted = chunk.status[chunk.new] == _SENSOR_FAULT
        voltage, share = (
            np.where(sampled & ~doubted, np.take_along_axis(values, rows.clip(0), axis=0), np.nan)
            for values in (chunk.sensed_voltage, shares)
        )
        restarts = {(one.round, one.node) for one in chunk.setting.faults.restarts}
        swings, told = np.dstack(ripples(chunk)), chunk.followed.copy()
        for node, hit in self._actuated:  # its controller knows only the setpoint that it gave
            false = np.flatnonzero((chunk.rounds >= hit.start) & (chunk.rounds < hit.until))
            told[false, node] = np.nan_to_num(chunk.setpoint[(false - 1).clip(0), node], nan=1.0)
        thinned = chunk.setting.timeline.thinned[chunk.stretch[chunk.new]]
        lost = np.zeros(len(rows), bool)
        for node in self._sensors:
            for new, row in enumerate(rows[:, node].tolist()):
                if (chunk.start + new, node) in restarts:
                    self._sensors[node] = Sensors(self._sites[node])
                sensors = self._sensors[node]
                if sampled[new, node] and chunk.first + row > sensors.round:
                    sensors.sense(_sample(chunk, (row, node), len(sensors.lines), told, swings))
                if thinned[new]:
                    self._unfollowed.add(node)
                elif sampled[new, node] and not doubted[new, node] and not sensors.faulty:
                    self._unfollowed.discard(node)
                if doubted[new, node] and node in self._unfollowed:
                    lost[new] = True
                elif doubted[new, node] and sensors.faulty:
                    voltage[new, node], share[new, node] = sensors.voltage, sensors.share
        return voltage, share, lost


def ripples(chunk: Chunk) -> tuple[Array, Array]:
    """By round and node: how far its voltage and its share ranged within the round."""
    island = chunk.setting.case.island
    names = [*island.nodes, *(f"{island.name}/{bus.name}" for bus in island.plain_buses)]
    buses = [names.index(f"{island.name}/{bus}") for bus in island.node_buses]
    (low, high), (least, most) = chunk.extremes("voltage"), chunk.extremes("share")
    return (high - low)[:, buses], most - least


def _sample(chunk: Chunk, at: tuple[int, int], lines: int, told: Array, swings: Array) -> Sample:
    voltage, share, setpoint = (
        float(values[at]) for values in (chunk.sensed_voltage, chunk.sensed_share, told)
    )
    limited = bool(chunk.at_floor[at]), bool(chunk.at_ceiling[at])
    round, idle = chunk.first + at[0], [0.0] * lines
    return Sample(round, voltage, share, setpoint, setpoint, idle, *limited, *swings[at].tolist())
