"""The small tables of a run folder: verdicts, claims, lies, events and links."""

import heapq
import shutil
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.runfolder.logs import CLAIM, FOLDER, island_folder
from gridsieve.scenario.model import Event, Scenario

_BATCH = 1 << 16
_NUMBER, _TEXT = pa.int64(), pa.string()
_SCHEMAS: dict[str, dict[str, pa.DataType]] = {
    "verdicts": {
        "round": _NUMBER,
        "observer": _TEXT,
        "subject": _TEXT,
        "verdict": _TEXT,
        "reason": _TEXT,
        "synced_round": _NUMBER,
    },
    "claims": {
        "round": _NUMBER,
        "node": _TEXT,
        "to": _TEXT,
        "event": _NUMBER,
        **dict.fromkeys(
            ["sensed_voltage", "sensed_share", "est_voltage", "est_share"], pa.float64()
        ),
    },
    "lies": {"event": _NUMBER, "node": _TEXT, "to": _TEXT, "round": _NUMBER, "delivered": _NUMBER},
    "events": {
        "event": _NUMBER,
        "round": _NUMBER,
        "until": _NUMBER,
        "do": _TEXT,
        "node": _TEXT,
        "kind": _TEXT,
        "first_lie": _NUMBER,
    },
    "links": {"a": _TEXT, "b": _TEXT},
}

_Row = tuple[float | str | None, ...]
_Lies = dict[tuple[int, str, str], dict[str, int]]  # event, liar, receiver: each stage's round


@dataclass
class Hit:
    """An event's effect on one node. An engine corrects the rounds, or drops one that missed."""

    event: int
    node: str
    round: int
    until: int | None


def hits(scenario: Scenario, rounds_run: int | dict[str, int]) -> list[Hit]:
    """The hits of a run that kept to its schedule for this many rounds, in all or by island."""
    found = []
    for number, event in enumerate(scenario.events):
        ends = [end for link in event.links for end in link]
        for node in dict.fromkeys([*event.nodes, *ends]):
            island = node.rpartition("/")[0]
            rounds = rounds_run if isinstance(rounds_run, int) else rounds_run[island]
            if event.at < rounds:
                found.append(Hit(number, node, event.at, _ended(event, rounds)))
    return found


def write(out: Path, scenario: Scenario, happened: list[Hit]) -> None:
    """Write the tables and remove the raw logs. The series must be converted first."""
    with closing(_Table(out, "verdicts")) as verdicts, closing(_Table(out, "claims")) as claims:
        lies = _sort_notes(out, scenario, verdicts, claims)
    sent = {key: stages for key, stages in sorted(lies.items()) if "sent" in stages}
    _write(out, "lies", ((*key, at["sent"], at.get("delivered")) for key, at in sent.items()))
    first_lies: dict[tuple[int, str], int] = {}
    for (event, liar, _), at in sent.items():
        first_lies[event, liar] = min(at["sent"], first_lies.get((event, liar), at["sent"]))
    _write(out, "events", (_event_row(scenario, hit, first_lies) for hit in happened))
    links = (
        (f"{island.name}/{a}", f"{island.name}/{b}")
        for island in scenario.islands
        for a, b in island.links
    )
    _write(out, "links", links)
    with suppress(FileNotFoundError):
        shutil.rmtree(out / FOLDER)


def _ended(event: Event, rounds_run: int) -> int | None:
    return event.until if event.until is not None and event.until <= rounds_run else None


def _event_row(scenario: Scenario, hit: Hit, first_lies: dict[tuple[int, str], int]) -> _Row:
    event = scenario.events[hit.event]
    kind = event.disk if event.do == "crash" else event.attack or event.fault
    first_lie = first_lies.get((hit.event, hit.node))
    return hit.event, hit.round, hit.until, event.do, hit.node, kind, first_lie


def _sort_notes(out: Path, scenario: Scenario, verdicts: "_Table", claims: "_Table") -> _Lies:
    """Stream the notes by island, round and node into their tables, and gather the lies."""
    lies: _Lies = {}
    for number, island in enumerate(scenario.islands):
        names = island.nodes
        files = map(_notes, sorted(island_folder(out, number).glob("*.notes")))
        for round, index, other, kind, *rest in _standing(heapq.merge(*files, key=_when_and_who)):
            node, to = names[index], names[other]
            if kind == "claim":
                data = bytes.fromhex(rest[1])
                values = CLAIM.unpack(data) if len(data) == CLAIM.size else [None] * 4
                claims.add((round, node, to, rest[0], *values))
            elif kind == "verdict":
                verdict, reason, synced = rest
                verdicts.add((round, node, to, verdict, reason, synced if synced >= 0 else None))
            else:
                lies.setdefault((rest[0], node, to), {}).setdefault(kind, round)
    return lies


def _when_and_who(note: list[Any]) -> list[Any]:
    return note[:2]


def _standing(notes: Iterable[list[Any]]) -> Iterator[list[Any]]:
    """Without a ``suspect`` that its own round replaced, so that sorting by round loses nothing."""
    for _, group in groupby(notes, _when_and_who):
        batch = list(group)
        last = {note[2]: note for note in batch if note[3] == "verdict"}
        for note in batch:
            if note[3:5] != ["verdict", "suspect"] or last[note[2]] is note:
                yield note


def _notes(path: Path) -> Iterator[list[Any]]:
    decode = msgspec.json.Decoder(list[Any]).decode
    with path.open("rb") as file:
        for line in file:
            try:
                yield decode(line.rstrip(b"\0\n"))
            except msgspec.DecodeError:
                continue  # torn by a kill, or blanked by a power loss


class _Table:
    def __init__(self, out: Path, name: str) -> None:
        self._schema = pa.schema(_SCHEMAS[name])
        self._writer = pq.ParquetWriter(out / f"{name}.parquet", self._schema)
        self._rows: list[_Row] = []

    def add(self, row: _Row) -> None:
        self._rows.append(row)
        if len(self._rows) == _BATCH:
            self._flush()

    def close(self) -> None:
        if self._rows:
            self._flush()
        self._writer.close()

    def _flush(self) -> None:
        names = self._schema.names
        columns = {name: [row[i] for row in self._rows] for i, name in enumerate(names)}
        self._writer.write_table(pa.Table.from_pydict(columns, self._schema))
        self._rows = []


def _write(out: Path, name: str, rows: Iterable[_Row]) -> None:
    with closing(_Table(out, name)) as table:
        for row in rows:
            table.add(row)
