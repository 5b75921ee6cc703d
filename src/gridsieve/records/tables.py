"""The small tables of a run folder: verdicts, lies, events and links."""

import heapq
import shutil
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.records.logs import FOLDER, island_folder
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

_Row = tuple[int | str | None, ...]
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
    """Write the four tables and remove the raw logs. The series must be converted first."""
    lies: _Lies = {}
    _write(out, "verdicts", _verdicts(out, scenario, lies))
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


def _verdicts(out: Path, scenario: Scenario, lies: _Lies) -> Iterator[_Row]:
    """Stream the verdicts by island, round and observer, and gather the lies on the way."""
    for number, island in enumerate(scenario.islands):
        names = island.nodes
        files = map(_notes, sorted(island_folder(out, number).glob("*.notes")))
        for round, node, other, kind, *rest in heapq.merge(*files, key=lambda note: note[:2]):
            if kind == "verdict":
                verdict, reason, synced = rest
                yield (
                    round,
                    names[node],
                    names[other],
                    verdict,
                    reason,
                    synced if synced >= 0 else None,
                )
            else:
                lies.setdefault((rest[0], names[node], names[other]), {}).setdefault(kind, round)


def _notes(path: Path) -> Iterator[list[Any]]:
    with path.open("rb") as file:
        for line in file:
            with suppress(msgspec.DecodeError):  # torn by a kill, or blanked by a power loss
                yield msgspec.json.decode(line.rstrip(b"\0\n"), type=list)


def _write(out: Path, name: str, rows: Iterable[_Row]) -> None:
    schema = pa.schema(_SCHEMAS[name])
    remaining = iter(rows)
    with pq.ParquetWriter(out / f"{name}.parquet", schema) as writer:
        while batch := list(islice(remaining, _BATCH)):
            columns = {name: [row[i] for row in batch] for i, name in enumerate(schema.names)}
            writer.write_table(pa.Table.from_pydict(columns, schema))
