"""An island's records as arrays of rounds by nodes, or rounds by edges, a chunk at a time.

Each chunk repeats the last ``HISTORY`` rounds of the one before. No clause looks back further,
so a check needs no state of its own to see across the seam.
"""

from collections.abc import Iterator
from functools import cached_property

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import UNKNOWN, Cursor, Rows
from gridsieve.judge.terms import (
    HIJACKED,
    MISSING,
    NEVER,
    QUIET,
    STATUS_NAMES,
    TIMELY,
    TRUSTED,
    VERDICTS,
    Array,
)

HISTORY = 256
CELLS = 1 << 16  # rounds times nodes in one chunk
_ROUND_COLUMNS = ("est_voltage", "est_share", "setpoint", "committed", "heard", "late_ms")
_PLANT_COLUMNS = ("voltage", "share", "sensed_voltage", "sensed_share", "setpoint")


class Chunk:
    """Rounds ``first`` to ``stop``, new from ``start`` on. Absent values are NaN."""

    held: Array  # each edge's verdict at the end of each round
    changes: Rows  # the new rounds' rows of verdicts.parquet
    verdicts_intact: bool

    def __init__(self, setting: Setting, start: int, stop: int, own: Cursor, plant: Cursor) -> None:
        self.setting = setting
        self.first, self.start, self.stop = max(start - HISTORY, 0), start, stop
        self.rounds = np.arange(self.first, stop, dtype=np.int32)
        self.new = slice(start - self.first, None)
        self.stretch = setting.timeline.at(self.rounds)
        self.honest = setting.timeline.honest[self.stretch]
        self.healthy = setting.timeline.healthy[self.stretch]
        self.running = setting.timeline.running[self.stretch]

        rows = own.between(self.first, stop)
        status, *columns = self._lay_out(rows, ("status", *_ROUND_COLUMNS), UNKNOWN)
        self.status = status
        self.present = status != UNKNOWN
        self.est_voltage, self.est_share, self.setpoint, self.committed = columns[:4]
        self.heard, self.late_ms = columns[4:]
        self.surplus = int((rows["round"] >= start).sum() - self.present[self.new].sum())

        rows = plant.between(self.first, stop)
        seen, *columns = self._lay_out(rows, ("node", *_PLANT_COLUMNS), UNKNOWN)
        self.plant_present = seen != UNKNOWN
        self.voltage, self.share, self.sensed_voltage, self.sensed_share, self.followed = columns
        self.surplus += int((rows["round"] >= start).sum() - self.plant_present[self.new].sum())

    def since(self, marks: Array) -> Array:
        """For each round, the rounds since the last of these sorted marks, which start with 0."""
        result: Array = self.rounds - marks[np.searchsorted(marks, self.rounds, side="right") - 1]
        return result

    @cached_property
    def due(self) -> Array:
        """Where a controller owes a row. A real process gets some rounds to start or wake."""
        down = windows.latest(~self.running)
        starting = (down > windows.latest(self.present & self.running)) & (
            np.arange(len(down))[:, None] - down <= self.setting.start_up
        )
        result: Array = (self.running & ~starting) | self.present
        return result

    @cached_property
    def plant_due(self) -> Array:
        due = np.ones(len(self.rounds), bool)
        for start, until in self.setting.faults.plant_down:
            due &= (self.rounds < start) | (self.rounds >= until)
        result: Array = due[:, None] | self.plant_present
        return result

    @cached_property
    def plant_murky(self) -> Array:
        """The rounds before which the plant recorded too little to convict anybody."""
        return self._murky(~self.plant_present)

    @cached_property
    def murky(self) -> Array:
        """The same of the plant or any controller: a stall that no event accounts for."""
        result: Array = self.plant_murky | self._murky(self.due & ~self.present)
        return result | (not self.verdicts_intact)

    @cached_property
    def disturbed(self) -> Array:
        """Murky, or soon after the simulator's own wires failed: for what needs the network."""
        result: Array = self.murky.copy()
        for start, until in self.setting.case.lapses:
            result |= (start <= self.rounds) & (self.rounds < until)
        return result

    @cached_property
    def awake(self) -> Array:
        """For how many rounds before this one each node has run without a gap; -1 if absent."""
        return windows.streak(self.present) - 1

    @cached_property
    def silence(self) -> Array:
        """The least number of rounds since each edge last brought a timely message.

        Events prove silence, and so does an observer that counts no neighbor as heard.
        """
        graph, timeline = self.setting.graph, self.setting.timeline
        silence = self.rounds[:, None] - timeline.heard_until[self.stretch]
        if (deaf := self.heard == 0).any():
            run = windows.streak(deaf)[:, graph.observer]
            under_way = np.minimum(1 + timeline.flight.max(axis=0) + self.setting.case.live, TIMELY)
            silence = np.maximum(silence, np.where(run > 0, run + TIMELY - under_way, -NEVER))
        result: Array = np.clip(silence, -1, None)
        return np.minimum(result, self.awake[:, graph.observer])

    def _murky(self, absent: Array) -> Array:
        if not absent.any():
            return np.zeros(len(self.rounds), bool)
        worst = windows.count(absent, QUIET).max(axis=1)
        result: Array = worst > MISSING * np.minimum(self.rounds + 1, QUIET + 1)
        return result

    def _lay_out(self, rows: Rows, columns: tuple[str, ...], blank: int) -> Iterator[Array]:
        size = self.setting.graph.size
        cell = (rows["round"] - self.first) * size + rows["node"]
        full = len(cell) == len(self.rounds) * size and (np.diff(cell) == 1).all()
        for name in columns:
            values = rows[name]
            if not full:
                absent = np.nan if values.dtype.kind == "f" else blank
                values = np.full(len(self.rounds) * size, absent, values.dtype)
                values[cell] = rows[name]
            yield values.reshape(-1, size)


def read(setting: Setting, problems: list[str]) -> Iterator[Chunk]:
    case, graph = setting.case, setting.graph
    statuses = {name: code for code, name in enumerate(STATUS_NAMES)}
    nodes = {"node": graph.index}
    pairs = {"observer": graph.index, "subject": graph.index, "verdict": VERDICTS}
    own = Cursor(case.folder, case.groups["rounds"], _ROUND_COLUMNS, nodes | {"status": statuses})
    plant = Cursor(case.folder, case.groups["plant"], _PLANT_COLUMNS, nodes)
    verdicts = Cursor(case.folder, case.groups["verdicts"], ("synced_round",), pairs)
    held = np.empty((0, graph.edges), np.int8)
    length = max(CELLS // graph.size, 1)
    for start in range(0, case.rounds, length):
        chunk = Chunk(setting, start, min(start + length, case.rounds), own, plant)
        chunk.changes = verdicts.between(start, chunk.stop)
        if (chunk.changes["verdict"] == UNKNOWN).any():
            verdicts.problems.append("verdicts.parquet holds an unknown verdict")
        chunk.verdicts_intact = case.verdicts_intact and not verdicts.problems
        before = held[-1] if start else np.full(graph.edges, TRUSTED, np.int8)
        chunk.held = held = np.concatenate([held[-HISTORY:], _replay(chunk, before)])
        yield chunk
    problems += [*own.problems, *plant.problems, *verdicts.problems]


def _replay(chunk: Chunk, before: Array) -> Array:
    """The verdicts held in the new rounds. A node starts, and starts again, trusting all."""
    graph, changes = chunk.setting.graph, chunk.changes
    written = np.zeros((chunk.stop - chunk.start + 1, graph.edges), np.int8)
    written[0] = before
    for restart in chunk.setting.faults.restarts:
        if chunk.start <= restart.round < chunk.stop:
            written[restart.round - chunk.start + 1, graph.listening(restart.node)] = TRUSTED

    # Rows of one round may have been reordered. An isolation is the last word of its round,
    # unless the subject is clean again: then it was reloaded, and lifted at once.
    row, subject = changes["round"] - chunk.first, changes["subject"]
    edge = graph.edge[changes["observer"], subject]
    cleaned = np.array([bool(rounds) for rounds in chunk.setting.faults.reinstated])
    lifted = cleaned[subject] & chunk.honest[row, subject]
    order = np.argsort((changes["verdict"] == HIJACKED) != lifted, kind="stable")
    order = order[((subject != UNKNOWN) & (edge >= 0) & (changes["verdict"] != UNKNOWN))[order]]
    written[changes["round"][order] - chunk.start + 1, edge[order]] = changes["verdict"][order]
    return np.take_along_axis(written, windows.latest(written != 0), axis=0)[1:]
