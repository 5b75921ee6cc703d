"""An island's records as arrays of rounds by nodes, or rounds by edges, a chunk at a time.

Each chunk repeats the last ``HISTORY`` rounds of the one before. Few clauses look back
further, and those count with ``streak`` and ``accrued``, which carry across the seam.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Hashable, Iterable
from functools import partial
from typing import Literal

import numpy as np

from gridsieve.judge import readings, windows
from gridsieve.judge.disks import Syncs
from gridsieve.judge.protection import are_open, held_through_gaps
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import UNKNOWN, Rows
from gridsieve.judge.terms import (
    HANDED_BACK,
    JOINING,
    NEVER,
    QUIET,
    TIMELY,
    Array,
)
from gridsieve.records.rounding import STEP
from gridsieve.system.caching import cached_property

HISTORY = 256

Carries = dict[Hashable, Array]  # the last row of each count, for the next chunk


class Recorded:
    """Rounds ``first`` to ``stop``, new from ``start`` on. Absent values are NaN."""

    held: Array  # each edge's verdict at the end of each round
    unsaid: Array  # the edges whose observer has restarted, and not yet given a verdict
    leaves_out: Array  # by observer and subject, before the new rounds

    def __init__(
        self, setting: Setting, start: int, stop: int, tables: dict[str, Rows], carried: Carries
    ) -> None:
        self.setting = setting
        self.changes, self.left_out = tables["verdicts"], tables["left_out"]  # of the new rounds
        self.claims, self.arrivals = tables["claims"], tables["arrivals"]  # of all its rounds
        self.carries: Carries = {}
        self._carried = carried
        self.first, self.start, self.stop = max(start - HISTORY, 0), start, stop
        self.rounds = np.arange(self.first, stop, dtype=np.int32)
        self.new = slice(start - self.first, None)
        self.stretch = setting.timeline.at(self.rounds)
        self.honest = setting.timeline.honest[self.stretch]
        self.healthy = setting.timeline.healthy[self.stretch]
        self.running = setting.timeline.running[self.stretch]
        self.syncs = Syncs(setting.faults.disks, self.rounds)
        # By promise: the rounds in which it was found broken.
        self.broke: dict[str, Array] = defaultdict(partial(np.zeros, len(self.rounds), bool))
        self.surplus = 0  # rows that repeat another, or have no known status

        size = setting.graph.size
        own = self._lay_out(tables["rounds"], "node", size, mark="status")
        self.status, self.present = own["status"], own["present"]
        self.est_voltage, self.est_share = own["est_voltage"], own["est_share"]
        self.setpoint, self.committed = own["setpoint"], own["committed"]
        self.heard, self.late_ms = own["heard"], own["late_ms"]
        self.asked_share = own["asked_share"]
        self._sent_voltage, self._sent_share = own["sent_voltage"], own["sent_share"]
        self.sample_age = own.get("sample_age", np.broadcast_to(0, self.status.shape))
        # Under a measured fault a node counts as paused, whatever it recorded.
        self.active = self.present & ~setting.timeline.away[self.stretch]
        # What it did in its last round before a resume binds it too, though that ends its run.
        self.answerable = self.present & ~setting.timeline.hindered[self.stretch]

        plant = self._lay_out(tables["plant"], "node", size, mark="node")
        self.plant_present, self.followed = plant["present"], plant["setpoint"]
        self.voltage, self.share = plant["voltage"], plant["share"]
        self.sensed_voltage, self.sensed_share = plant["sensed_voltage"], plant["sensed_share"]

        # By ``Island.points``: the nodes first.
        self.bus_voltage, self.bus_present = self.voltage, self.plant_present
        if others := len(setting.grid.names) - size:
            buses = self._lay_out(tables["buses"], "bus", others, mark="bus")
            self.bus_voltage = np.hstack([self.voltage, buses["voltage"]])
            self.bus_present = np.hstack([self.plant_present, buses["present"]])
        self._peaks = {}
        if setting.case.island.dynamics:
            self._peaks = self._lay_out(tables["peaks"], "bus", size + others, mark="bus")
        self._own_loads = {}
        if setting.case.island.records_own_loads:
            self._own_loads = self._lay_out(tables["own_loads"], "bus", size + others, mark="bus")
        self.equipment = {}
        if setting.case.island.equipped_buses:
            self.equipment = self._lay_out(tables["equipment"], "bus", size + others, mark="bus")
        self.protection = {}
        self._open_relays = np.zeros((len(self.rounds), relays := len(setting.grid.relays)), bool)
        if relays:
            self.protection = self._lay_out(tables["protection"], "part", relays, mark="part")
            self._open_relays = are_open(self.protection, carried.get("open relays"))
            self.carries["open relays"] = self._open_relays[-HISTORY:].copy()
        opening = self._open_relays & ~windows.previous(self._open_relays, True)
        self.tripping = np.asarray(opening.any(axis=1))
        self._open_breakers = None  # by round and line, as whoever is at a rig has switched them
        if setting.case.island.own_breakers:
            lines = len(setting.case.island.lines)
            read = self._lay_out(tables["breakers"], "line", lines, mark="line")["open"]
            self._open_breakers = held_through_gaps(read, carried.get("open breakers"))
            self.carries["open breakers"] = self._open_breakers[-HISTORY:].copy()
            self.tripping[1:] |= np.diff(self._open_breakers, axis=0).any(axis=1)
        # The rounds in which a trip stands that the controllers caused, once ``Trips`` has looked.
        self.blamed = np.zeros(len(self.rounds), bool)

    def since(self, marks: Array) -> Array:
        """For each round, the rounds since the last of these sorted marks, which start with 0."""
        result: Array = self.rounds - marks[np.searchsorted(marks, self.rounds, side="right") - 1]
        return result

    def accrued(self, name: Hashable, counts: Array, lasts: Array) -> Array:
        """``windows.accrued``, going on from the count of this name in the chunk before."""
        return self._carry(name, windows.accrued(counts, lasts), lasts)

    def streak(self, name: Hashable, mask: Array) -> Array:
        """The same for ``windows.streak``."""
        return self._carry(name, windows.streak(mask), mask)

    def last_known(self, name: str, values: Array) -> Array:
        """The same for ``windows.last_known``, as a node may be down for longer than a history."""
        known = windows.last_known(values)
        if name in self._carried:
            np.copyto(known[self.new], self._carried[name], where=np.isnan(known[self.new]))
        self.carries[name] = np.where(np.isnan(values[-1]), known[-1], values[-1])
        return known

    def with_history(self, name: str, values: Array) -> Array:
        """The same array, with its history as the chunk before left it. It is carried on."""
        if name in self._carried:
            values[: self.new.start] = self._carried[name]
        self.carries[name] = values[-HISTORY:]
        return values

    def _carry(self, name: Hashable, count: Array, lasts: Array) -> Array:
        if name in self.carries:
            raise AssertionError(f"two counts are called {name}")
        if (
            name in self._carried
            and (earlier := self._carried[name] - count[self.new.start - 1]).any()
        ):
            count[self.new] += earlier * np.logical_and.accumulate(lasts[self.new])
        self.carries[name] = count[-1].copy()
        return count

    @cached_property
    def sent_voltage(self) -> Array:
        """The estimate in each node's own messages. NaN if it sent none, or that is not known."""
        return self._sent(self._sent_voltage, self.est_voltage)

    @cached_property
    def sent_share(self) -> Array:
        return self._sent(self._sent_share, self.est_share)

    def _sent(self, where_different: Array, reported: Array) -> Array:
        case = self.setting.case
        if case.unrecorded.sent_estimates(case.settings.control.policy):
            return np.full(reported.shape, np.nan)
        return np.where(np.isnan(where_different), reported, where_different)

    def sampled(self, values: Array) -> Array:
        """By round and node: the plant's values as of the node's newest sample."""
        rows = np.arange(len(values))[:, None] - np.nan_to_num(self.sample_age).astype(int)
        return np.take_along_axis(values, rows.clip(0, len(values) - 1), axis=0)

    @cached_property
    def true_voltage(self) -> Array:
        """By bus. A rig's records hold only readings, whose noise is not the grid's."""
        return self._true(self.bus_voltage, self.setting.grid.voltage_noise)

    @cached_property
    def true_share(self) -> Array:
        return self._true(self.share, self.setting.grid.sheet.current_noise)

    def extremes(self, what: Literal["share", "voltage"]) -> tuple[Array, Array]:
        """The least and the greatest true values within each round, which only dynamics part."""
        values = self.true_voltage if what == "voltage" else self.true_share
        if not self._peaks:
            return values, values
        least, most = (self._peaks[f"{what}_{end}"][:, : values.shape[1]] for end in ("min", "max"))
        return np.where(least < values, least, values), np.where(most > values, most, values)

    def _true(self, recorded: Array, noise: Array) -> Array:
        return readings.steadied(recorded, noise) if self.setting.case.settings.rig else recorded

    @cached_property
    def driven(self) -> Array:
        """By node: where malware moves the converter. One that only tells lies does not."""
        least, most = (windows.trailing(end, self.setpoint, TIMELY) for end in (np.fmin, np.fmax))
        strays = (self.followed < least - STEP) | (self.followed > most + STEP)
        return np.asarray(self.setting.timeline.driven[self.stretch] | ~self.honest & strays)

    @cached_property
    def fresh(self) -> Array:
        """The rounds in which each node starts afresh."""
        return self.marked(map(self.setting.faults.fresh_starts, range(self.setting.graph.size)))

    @cached_property
    def restarted(self) -> Array:
        """Those of them that end a time in which it did not run."""
        result: Array = self.fresh & ~windows.previous(self.running, True)
        return result

    def marked(self, columns: Iterable[list[int]]) -> Array:
        """A mask that is true in these sorted rounds of each column."""
        found = [own[bisect_left(own, self.first) : bisect_left(own, self.stop)] for own in columns]
        mask = np.zeros((len(self.rounds), len(found)), bool)
        for column, rounds in enumerate(found):
            for round in rounds:
                mask[round - self.first, column] = True
        return mask

    @cached_property
    def in_touch(self) -> Array:
        """The edges that connect, and have for long enough to bring a message.

        A gap also stops what is under way. A longer flight than a timely one is itself a gap.
        A node that catches up offers no values, and judges none. It has the time that `durable`
        gives it to get its records back.
        """
        timeline, graph = self.setting.timeline, self.setting.graph
        flight = np.minimum(timeline.flight[self.stretch], TIMELY)
        connects = timeline.connects[self.stretch]
        passes = windows.streak(connects) > flight
        abstains = (self.status == JOINING) & np.isnan(self.est_voltage)

        def catches_up(ends: Array) -> Array:
            spent = windows.accrued(passes, (abstains & ~self.fresh)[:, ends])
            spent = np.minimum(spent, windows.count(passes, QUIET))  # any chunk looks back so far
            return np.asarray(abstains[:, ends] & (spent <= HANDED_BACK))

        if not abstains.any():
            return passes
        offered = windows.streak(connects & ~catches_up(graph.subject)) > flight
        return np.asarray(offered & ~catches_up(graph.observer))

    @cached_property
    def awake(self) -> Array:
        """For how many rounds before this one each node has run without a gap; -1 if absent."""
        return self.streak("awake", self.active) - 1

    @cached_property
    def silence(self) -> Array:
        """The least number of rounds since each edge last brought a timely message.

        Events prove silence, and so does an observer that counts no neighbor as heard.
        """
        graph, timeline = self.setting.graph, self.setting.timeline
        silence: Array = self.rounds[:, None] - timeline.heard_until[self.stretch]
        if (deaf := self.heard == 0).any():
            run = self.streak("deaf", deaf)[:, graph.observer]
            flight = np.maximum.accumulate(timeline.flight)[self.stretch]
            under_way = np.minimum(1 + flight + self.setting.case.live, TIMELY)
            silence = np.maximum(silence, np.where(run > 0, run + TIMELY - under_way, -NEVER))
        np.maximum(silence, -1, out=silence)
        if len(silent := np.flatnonzero(silence.max(axis=0) >= 0)):
            silence[:, silent] = self.lived(silence[:, silent], graph.observer[silent])
        return silence

    def lived(self, rounds: Array, nodes: Array | list[int]) -> Array:
        """In how many of so many rounds before this one each of these nodes ran; -1 if absent.

        A gap stops the count, and only a fresh start begins it anew.
        """
        if (rounds <= (awake := self.awake[:, nodes])).all():
            return rounds
        ran = windows.previous(self.active[:, nodes], False)
        total = np.cumsum(ran, axis=0)
        began = np.maximum((self.rounds - self.first)[:, None] - rounds.clip(0, QUIET), 0)
        across = total - np.take_along_axis(total, began, axis=0)
        across = np.minimum(across, windows.accrued(ran, ~self.fresh[:, nodes]))
        result: Array = np.minimum(rounds, np.where(awake < 0, -1, np.maximum(awake, across)))
        return result

    def _lay_out(self, rows: Rows, key: str, width: int, mark: str) -> Rows:
        """A table's columns by round and ``key``. A cell is present if its ``mark`` is known."""
        cell = (rows["round"] - self.first) * width + rows[key]
        full = len(cell) == len(self.rounds) * width and (np.diff(cell) == 1).all()
        columns = {}
        for name, values in rows.items():
            laid = values
            if not full:
                absent = np.nan if values.dtype.kind == "f" else UNKNOWN
                laid = np.full(len(self.rounds) * width, absent, values.dtype)
                laid[cell] = values
            columns[name] = laid.reshape(-1, width)
        columns["present"] = columns[mark] != UNKNOWN
        new = np.count_nonzero(rows["round"] >= self.start)
        self.surplus += int(new - np.count_nonzero(columns["present"][self.new]))
        return columns
