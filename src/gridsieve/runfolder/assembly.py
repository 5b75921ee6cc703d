"""Put the raw rows and notes of an island together as the rows of its tables."""

from collections import defaultdict
from copy import deepcopy
from itertools import groupby
from operator import itemgetter
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from gridsieve.control.output import STATUSES
from gridsieve.records import layouts
from gridsieve.records.parcel import Parcel, Records, joined
from gridsieve.records.raw import (
    CLOCK_SKEW_ROUNDS,
    EQUIPMENT_COLUMNS,
    OLDEST_LIE_ROUNDS,
    OWN_LOAD_COLUMNS,
    PEAK_COLUMNS,
    PLANT_COLUMNS,
    PROTECTION_COLUMNS,
    RECEIVED,
    ROW_SIZE,
    plant_size,
)
from gridsieve.records.segment import SegmentKey
from gridsieve.runfolder import series, tables
from gridsieve.runfolder.arrivals import Arrivals
from gridsieve.runfolder.blackholes import BlackHoles
from gridsieve.runfolder.series import Batches, Gaps, Span, batch
from gridsieve.runfolder.tables import column, numbers, words
from gridsieve.scenario.model import Island
from gridsieve.scenario.protection import relays
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

_DECODER = msgspec.json.Decoder()
_EARLIEST = SegmentKey(-1, 0, 0)
_WHOLE_ROW = np.dtype((np.void, ROW_SIZE))
_NO_ROWS = {table: series.empty(table) for table in series.TABLES}
_COUNTING = ("left_out", "counted")  # said of any node of the island, and no verdicts


class Tabled(msgspec.Struct):
    """What is still to be known of an island's rows once they are in tables."""

    until: int = 0
    traced: bool = False
    edges: list[list[list[int]]] = []  # the rounds in which its gaps began and ended
    traces: bytes = b""  # that later ones may yet match
    black_holes: BlackHoles = msgspec.field(default_factory=BlackHoles)


class Bookmark(msgspec.Struct):
    """What is needed to take an island's rows again from some round on, without those before."""

    before: Tabled
    thinned: set[Span]
    lies: tables.Lies
    isolations: set[int]


def bookmarked(round: int) -> int:
    """Where the bookmark for a round lies. That is earlier, since a lie may be long on its way."""
    return max(round - OLDEST_LIE_ROUNDS - CLOCK_SKEW_ROUNDS, 0)


class IslandRows:
    """Takes an island's rows and notes in any order, and gives them back by spans of rounds.

    Of the rounds that are ``tabled``, it gives only marks and first lies.
    """

    def __init__(self, island: Island, live: bool, tabled: Tabled | None = None) -> None:
        self._tabled = tabled = tabled or Tabled()
        self.taken = 0  # rounds
        self.traced = tabled.traced  # whether its controllers recorded what they were handed
        self.lies: tables.Lies = {}  # the first ones, of the rounds that were taken
        self.isolations: set[int] = set()  # their rounds, likewise
        self._island = island
        self._end = tabled.until  # of the notes that were taken
        self._names = island.nodes
        self._nodes = column(self._names, pa.string())
        self._statuses = column(STATUSES, pa.string())
        self._buses = column(island.points[island.size :], pa.string())
        self._all_buses = column([f"{island.name}/{b.name}" for b in island.bus_order], pa.string())
        equipped = [f"{island.name}/{bus.name}" for bus in island.equipped_buses]
        self._equipped = column(equipped, pa.string())
        self._lines = column(island.line_names, pa.string())
        self._relays = column([relay.name for relay in relays(island)], pa.string())
        self._plant_size = plant_size(island)
        self._rows: list[tuple[Records, NDArray[np.int64]]] = []  # with their rounds and nodes
        self._plant_rows: list[tuple[int, memoryview]] = []  # first round and data
        self._notes: list[tuple[SegmentKey, list[list[Any]]]] = []
        self._records: dict[str, list[tuple[SegmentKey, Records]]] = defaultdict(list)
        self._score_names: dict[str, int] = {}
        self._arrivals = Arrivals(tabled.traces)
        self._black_holes = deepcopy(tabled.black_holes)
        self.thinned: set[Span] = set()  # rounds to leave out, whatever is left of them
        widths = [1, island.size, island.size, 1] if live else [1]
        self._spans = [
            _Spans(edges) for edges in tabled.edges or [[[]] * width for width in widths]
        ]

    @property
    def tabled(self) -> Tabled:
        """Once all that was taken is."""
        edges = [spans.edges for spans in self._spans]
        pending = self._arrivals.pending_before(self._end)
        return Tabled(self._end, self.traced, edges, pending, deepcopy(self._black_holes))

    def bookmark(self, round: int) -> Bookmark:
        """For a round that was taken."""
        first = bookmarked(round)
        edges = [[[at for at in own if at < first] for own in spans.edges] for spans in self._spans]
        thinned = {one for one in (*self.thinned, *self.gaps(self.taken).thinned) if one[1] > first}
        before = Tabled(first, self.traced, edges, black_holes=deepcopy(self._black_holes))
        return Bookmark(before, thinned, self.lies, self.isolations)

    @classmethod
    def at(cls, mark: Bookmark, island: Island, live: bool) -> "IslandRows":
        rows = cls(island, live, mark.before)
        rows.taken, rows.thinned = mark.before.until, mark.thinned
        rows.lies, rows.isolations = mark.lies, mark.isolations
        return rows

    def until(self, parcel: Parcel) -> int:
        """The round after its last."""
        ends = [rows.first_round + len(rows.data) // self._plant_size for rows in parcel.plant]
        return max([parcel.until, *ends])

    def add(self, key: SegmentKey, parcel: Parcel, counted: range = range(NEVER)) -> None:
        """Only these rounds count. Rows of rounds that were taken are ignored."""
        start, cut = max(counted.start, self.taken, self._tabled.until), counted.stop
        size = self._plant_size
        if (rows := parcel.rows) is not None and (cells := parcel.cells) is not None:
            if parcel.first < start or parcel.until > cut:
                wanted = (cells[0] >= start) & (cells[0] < cut)
                rows, cells = rows.compress(wanted), cells[:, wanted]
            self._rows.append((rows, cells))
        for piece in parcel.plant:
            first = max(piece.first_round, start)
            low, high = ((at - piece.first_round) * size for at in (first, max(first, cut)))
            if data := memoryview(piece.data)[low:high]:
                self._plant_rows.append((first, data))
        if parcel.lines:
            notes = _DECODER.decode_lines(b"".join(parcel.lines))
            self._notes.append((key, [note for note in notes if note[0] < cut]))
        for kind, own in parcel.records.items():
            if kind == "scores":
                known = self._score_names
                codes = [known.setdefault(name, len(known)) for name in parcel.score_names]
                own["name"] = np.take(codes, own["name"])
            kept = own.compress(own["round"] < cut) if parcel.until > cut else own
            self._records[kind].append((key, kept))

    def take(self, stop: int, *, last: bool = False) -> Batches:
        """Each table's rows from the last ``stop`` to this one. Nothing of them is still to come.

        The ``last`` also gets any later notes.
        """
        end = NEVER if last else stop
        found = self._take_rows(stop) if stop > self._tabled.until else _NO_ROWS
        self.thinned = {span for span in self.thinned if span[1] > self.taken}
        self.taken, self._end = stop, end
        traces = self._due("traces", end)
        self._black_holes.add(traces, end)
        return found | {
            "claims": self._claims(self._due("claims", end)),
            "arrivals": self._arrived(traces.compress(traces["event"] >= RECEIVED), end),
            "scores": self._scores(self._due("scores", end)),
            **self._noted(end),
        }

    def _take_rows(self, stop: int) -> Batches:
        grid, plant_rows = self._lay_out(stop), self._lay_out_plant(stop)
        thinned = np.zeros((len(grid), 1), bool)
        for first, until in self.thinned:
            thinned[max(first - self.taken, 0) : max(until - self.taken, 0)] = True
        ran, stepped = (grid["round"] != 0) & ~thinned, (plant_rows[:, :1] != 0) & ~thinned
        marks = ~ran, grid["sample_age"] > TIMELY_ROUNDS, ~stepped
        rounds = np.arange(self.taken, stop)
        new = rounds >= self._tabled.until
        self._spans[0].add(rounds[new], thinned[new])
        new &= ~thinned[:, 0]
        for spans, marked, brief in zip(
            self._spans[1:], marks, (TIMELY_ROUNDS, 0, 0), strict=False
        ):
            spans.add(rounds[new], marked[new], brief)
        return {"rounds": self._rounds(grid, ran), **self._plant(plant_rows[stepped[:, 0]])}

    def gaps(self, end: int) -> Gaps:
        """Of the rounds that were taken. One that lasts is given as ending in round ``end``."""
        (thinned,), *others = (spans.close(end) for spans in self._spans)
        if not others:
            return Gaps(thinned=thinned)
        missing, old, plant = others
        long = [[(a, b) for a, b in spans if b - a > TIMELY_ROUNDS] for spans in missing]
        return Gaps(
            dict(zip(self._names, long, strict=True)),
            dict(zip(self._names, old, strict=True)),
            {self._island.name: plant[0]},
            thinned,
            end,
            [(self._names[a], self._names[b], hole) for a, b, hole in self._black_holes.long()],
        )

    def _lay_out(self, stop: int) -> Records:
        """By round and node. A round that was not run is all zeros."""
        size = self._island.size
        grid = np.zeros((stop - self.taken) * size, _WHOLE_ROW)
        if self._rows:
            rows = joined([own for own, _ in self._rows], _WHOLE_ROW)
            cells = np.concatenate([own for _, own in self._rows], axis=1)
            due = cells[0] < stop
            grid.put(((cells[0] - self.taken) * size + cells[1])[due], rows.compress(due))
            self._rows = [(rows.compress(~due), cells.compress(~due, axis=1))]
        return grid.view(layouts.ROW).reshape(-1, size)

    def _lay_out_plant(self, stop: int) -> NDArray[np.float64]:
        size, later = self._plant_size, []
        grid = bytearray((stop - self.taken) * size)
        for first, data in self._plant_rows:
            due, at = data[: max(stop - first, 0) * size], (first - self.taken) * size
            grid[at : at + len(due)] = due
            if len(due) < len(data):
                later.append((max(first, stop), data[len(due) :]))
        self._plant_rows = later
        return np.frombuffer(grid, "<f8").reshape(-1, size // 8)

    def _due(self, kind: str, end: int) -> Records:
        """Take those from before this round."""
        parts = [own for _, own in sorted(self._records.pop(kind, []), key=itemgetter(0))]
        records = joined(parts, layouts.NOTED[kind])
        if parts and (later := records["round"] >= end).any():
            self._records[kind].append((_EARLIEST, records.compress(later)))
            records = records.compress(~later)
        return self._kept(records)

    def _rounds(self, grid: NDArray[Any], ran: NDArray[np.bool_]) -> pa.RecordBatch:
        rows = grid.ravel() if ran.all() else grid.ravel().compress(ran.ravel())
        values = {name: rows[name].copy() for name in layouts.ROW.names or ()}
        abstains = np.isin(values["status"], [STATUSES.index("joining"), STATUSES.index("dark")])
        faulty = values["status"] == STATUSES.index("sensor_fault")
        self.traced |= bool(values["version"].any())
        for name, reported in zip(layouts.SENT, ("est_voltage", "est_share"), strict=True):
            unreported = abstains & np.isnan(values[name]) & (values["version"] != 0)
            np.copyto(values[name], values[reported], where=unreported)
        sent = [values[name] for name in (*layouts.SENT, *layouts.SENT_SENSED)]
        return batch(
            "rounds",
            numbers(values["round"].astype(np.int64) - 1),
            words(np.nonzero(ran)[1], self._nodes),
            words(values["status"], self._statuses),
            numbers(values["est_voltage"], abstains | faulty & np.isnan(values["est_voltage"])),
            numbers(values["est_share"], abstains | faulty & np.isnan(values["est_share"])),
            numbers(values["setpoint"], np.isnan(values["setpoint"])),
            numbers(values["committed"], np.isnan(values["committed"])),
            numbers(values["heard"].astype(np.int32)),
            numbers(values["late_ms"]),
            numbers(values["asked_share"], np.isnan(values["asked_share"])),
            numbers(values["sample_age"].astype(np.int32)),
            numbers(values["delivered"], values["version"] == 0),
            *(numbers(column, np.isnan(column)) for column in sent),
        )

    def _plant(self, rows: NDArray[np.float64]) -> Batches:
        rounds, start = rows[:, 0].astype(np.int64) - 1, 1
        found, island = {}, self._island
        for table, names, count, is_recorded in (
            ("plant", self._nodes, len(PLANT_COLUMNS), True),
            ("buses", self._buses, 1, True),
            ("peaks", self._all_buses, len(PEAK_COLUMNS), island.dynamics),
            ("own_loads", self._all_buses, len(OWN_LOAD_COLUMNS), island.records_own_loads),
            ("breakers", self._lines, 1, island.own_breakers),
            ("protection", self._relays, len(PROTECTION_COLUMNS), len(self._relays) > 0),
            ("equipment", self._equipped, len(EQUIPMENT_COLUMNS), len(self._equipped) > 0),
        ):
            if not is_recorded:
                found[table] = series.empty(table)
                continue
            end = start + count * len(names)
            found[table] = batch(
                table,
                numbers(np.repeat(rounds, len(names))),
                words(np.tile(np.arange(len(names)), len(rows)), names),
                *(numbers(part.ravel()) for part in np.hsplit(rows[:, start:end], count)),
            )
            start = end
        return found

    def _kept(self, records: NDArray[Any]) -> NDArray[Any]:
        """Those that are neither tabled nor thinned."""
        rounds = records["round"]
        gone = rounds < self._tabled.until
        for first, until in self.thinned:
            gone |= (rounds >= first) & (rounds < until)
        return records.compress(~gone) if gone.any() else records

    def _claims(self, claims: Records) -> pa.RecordBatch:
        if not len(claims):
            return series.empty("claims")
        claims = _in_order(claims)
        return batch(
            "claims",
            numbers(claims["round"]),
            words(claims["node"], self._nodes),
            words(claims["to"], self._nodes),
            numbers(claims["event"].astype(np.int64)),
            *(numbers(claims[name], ~claims["whole"]) for name in layouts.CLAIMED),
            *(
                numbers(claims[name], np.isnan(claims[name]))
                for name in (*layouts.HONEST, "setpoint", "contacts")
            ),
        )

    def _arrived(self, traces: Records, end: int) -> pa.RecordBatch:
        if not len(arrived := self._arrivals.match(traces.tobytes(), end)):
            return series.empty("arrivals")
        return batch(
            "arrivals",
            numbers(arrived["round"]),
            words(arrived["node"], self._nodes),
            words(arrived["to"], self._nodes),
            numbers(arrived["event"]),
            numbers(arrived["sent"]),
        )

    def _noted(self, end: int) -> Batches:
        found = (note for _, own in sorted(self._notes, key=itemgetter(0)) for note in own)
        notes = sorted(found, key=_when_and_who)
        due = sum(note[0] < end for note in notes)
        notes, self._notes = notes[:due], [(_EARLIEST, notes[due:])]
        names, lies = self._names, self.lies
        verdicts = [
            (
                round,
                names[observer],
                names[subject],
                verdict,
                reason,
                None if synced < 0 else synced,
            )
            for round, observer, subject, _, verdict, reason, synced in _standing(notes)
        ]
        self.isolations.update(row[0] for row in verdicts if row[3] == "hijacked")
        left_out = [
            (note[0], names[note[1]], names[note[2]], note[4] == "left_out")
            for note in notes
            if note[3] == "verdict" and note[4] in _COUNTING
        ]
        for round, liar, to, stage, *rest in notes:
            if stage in ("sent", "delivered"):
                lies.setdefault((rest[0], names[liar], names[to]), {}).setdefault(stage, round)
        return {
            "verdicts": tables.batch("verdicts", verdicts),
            "left_out": tables.batch("left_out", left_out),
        }

    def _scores(self, scores: Records) -> pa.RecordBatch:
        if not len(scores):
            return series.empty("scores")
        scores, known = _in_order(scores), list(self._score_names)
        used = list(dict.fromkeys(scores["name"].tolist()))  # whatever the order of the segments
        codes = np.zeros(len(known), np.int32)
        codes[used] = range(len(used))
        return batch(
            "scores",
            numbers(scores["round"].astype(np.int64)),
            words(scores["node"], self._nodes),
            words(scores["subject"], self._nodes),
            words(codes[scores["name"]], column([known[at] for at in used], pa.string())),
            numbers(scores["value"]),
        )


class _Spans:
    """The spans of rounds in which each column was marked, found a block at a time."""

    def __init__(self, edges: list[list[int]]) -> None:
        self.edges = [[*own] for own in edges]
        self._last = np.array([[len(own) % 2 for own in edges]], bool)

    def add(self, rounds: NDArray[Any], marked: NDArray[np.bool_], brief: int = 0) -> None:
        """A span that ends within ``brief`` rounds is forgotten."""
        marked = np.concatenate([self._last, marked])
        self._last = marked[-1:].copy()
        for row, place in np.argwhere(marked[1:] != marked[:-1]).tolist():
            own, round = self.edges[place], int(rounds[row])
            if len(own) % 2 and round - own[-1] <= brief:
                own.pop()
            else:
                own.append(round)

    def close(self, end: int) -> list[list[Span]]:
        return [list(zip(edges[::2], [*edges[1::2], end], strict=False)) for edges in self.edges]


def _in_order(records: Records) -> Records:
    return records.take(np.lexsort((records["node"], records["round"])))


def _when_and_who(note: list[Any]) -> list[Any]:
    return note[:2]


def _standing(notes: list[list[Any]]) -> list[list[Any]]:
    """The isolations, and other verdicts that outlast their round: sorting then loses nothing."""
    kept = []
    verdicts = (note for note in notes if note[3] == "verdict" and note[4] not in _COUNTING)
    for _, group in groupby(verdicts, _when_and_who):
        batch = list(group)
        last = {note[2]: note for note in batch}
        kept += [note for note in batch if note[4] == "hijacked" or last[note[2]] is note]
    return kept
