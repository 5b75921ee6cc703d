"""A run folder, opened for ``explain``, ``report`` and ``export``.

The long tables are read with the judge's own code, so a chart shows what the verdict was made of.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow.compute as pc

from gridsieve.errors import InputError
from gridsieve.judge import case, hosts, measured, outside, tables
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.terms import NEVER, Array
from gridsieve.judge.verdict import OutsideFault
from gridsieve.legacy.folders import claims_have_setpoints, law_of, unrecorded
from gridsieve.records.faults import KINDS, lost_disk
from gridsieve.records.info import PublicKeys
from gridsieve.runfolder import manifest, names
from gridsieve.runfolder.damage import Damage, raise_or_collect
from gridsieve.runfolder.tables import reader
from gridsieve.scenario import read_resolved, split
from gridsieve.scenario.attacks import traits
from gridsieve.scenario.kinds import KINDS as EVENT_KINDS
from gridsieve.scenario.kinds import RESTORABLE
from gridsieve.scenario.model import Event, Island, Scenario
from gridsieve.system import folders

MEASURED = -1  # in place of an event's number

_AUDITED = ("scenario.toml", "run.json", "events.parquet", "verdicts.parquet", "faults.parquet")
_HIT_COLUMNS = ("node", "event", "round", "until", "do", "kind", "first_lie")
_CLAIMED = ("est_voltage", "est_share", "sensed_voltage", "sensed_share", "setpoint")
_SIZES = (
    *("share", "voltage", "age", "direction", "every", "hz"),
    *("size", "scale", "loss", "delay_ms", "min_kw", "max_kw"),
)


class Change(NamedTuple):
    """A row of ``verdicts.parquet``."""

    round: int
    observer: str
    subject: str
    verdict: str
    reason: str
    synced_round: int | None


class ArchivedHit(msgspec.Struct):
    """What an event did to one node."""

    event: int
    round: int
    until: int | None
    do: str
    kind: str | None
    first_lie: int | None
    what: str

    @classmethod
    def scheduled(cls, number: int, event: Event) -> "ArchivedHit":
        return cls(number, event.at, event.until, event.do, event.variant, None, describe(event))

    def rows(self, start: int) -> slice:
        """Where it lasts, in an array of rounds that begins at ``start``."""
        stop = None if self.until is None else max(self.until - start, 0)
        return slice(max(self.round - start, 0), stop)

    @property
    def words(self) -> str:
        when = f"from round {self.round} until {self.until}"
        if self.until is None:
            when = f"{'from' if EVENT_KINDS[self.do].lasts else 'in'} round {self.round}"
        lie = "" if self.first_lie is None else f", first lie in round {self.first_lie}"
        return f"{self.what} {when}{lie}"


@dataclass
class IslandArchive:
    """One island's part of the folder. It is small enough to hand to a worker."""

    folder: Path
    settings: Scenario  # without islands and events
    island: Island
    cut_short: bool  # the run did not end in good order
    law: int  # under which its proofs were made
    claims_have_setpoints: bool
    public: list[bytes]  # by index; all zeros where keys.json has no key
    operator: bytes
    hits: dict[str, list[ArchivedHit]]  # by full name
    # By full name, what the table of events lacks: measured faults, each as the event that it
    # counts as, and what was scheduled for after the log's end, which the stores may have seen.
    # If the tables are damaged, all that was scheduled.
    unlisted: dict[str, list[ArchivedHit]]
    copied: set[str]  # nodes whose hosts were lost, so that their stores may be of any round
    stored_by: dict[str, int]  # by full name: but they must have this round's writes
    maybe_hijacked: dict[str, list[range]]  # by full name: rounds that a lost event may cover
    unlogged: dict[str, list[range]]  # by node, the rounds that its host ran in a lost log
    logged: int  # the last round that the tables cover
    crashes: list[Event]  # as scheduled
    groups: dict[str, list[tables.Group]]
    problems: list[Damage]  # with the tables that all of this comes from
    key_problems: list[Damage]
    has_verdicts: bool  # verdicts.parquet is whole

    def changes(self, subject: str | None = None) -> Iterator[Change]:
        """The island's ``hijacked`` rows and all rows on this subject, in the table's order."""
        for group in self.groups["verdicts"]:
            with tables.reading(group.path, self.folder, self.problems):
                with reader(group.path) as file:
                    rows = file.read_row_group(group.number, use_threads=False)
                words = {name: rows[name].cast("string") for name in Change._fields[1:4]}
                wanted = pc.starts_with(words["verdict"], "hijacked")
                if subject is not None:
                    wanted = pc.or_(wanted, pc.ends_with(words["subject"], subject))
                ours = pc.starts_with(words["observer"], f"{self.island.name}/")
                rows = rows.filter(pc.and_(wanted, ours))
                for row in zip(*(rows[name].to_pylist() for name in Change._fields), strict=True):
                    yield msgspec.convert(row, Change)

    def all_hits(self, node: str) -> list[ArchivedHit]:
        hits = *self.hits.get(node, []), *self.unlisted.get(node, [])
        return sorted(hits, key=lambda hit: hit.round)

    def hijacked(self, node: str, round: int) -> bool:
        """Whether a hijack had hit the node by this round, with no reinstatement since."""
        return any(round in span for span in hijacked_spans(self.all_hits(node)))


def hijacked_spans(hits: Iterable[ArchivedHit]) -> list[range]:
    """The rounds in which a node is hijacked: from a hijack until a reinstatement after it."""
    spans: list[range] = []
    for hit in sorted(hits, key=lambda hit: (hit.round, hit.do == "hijack")):
        is_open = bool(spans) and spans[-1].stop == NEVER
        if hit.do == "hijack" and not is_open:
            spans.append(range(hit.round, NEVER))
        elif hit.do == "reinstate" and is_open:
            spans[-1] = range(spans[-1].start, hit.round)
    return spans


def end_at_restores(bus: str, hits: list[ArchivedHit], events: Sequence[Event]) -> None:
    """Give each of a bus's hits the end that a `restore` put to it. They are in order of time."""

    def parts(hit: ArchivedHit) -> set[frozenset[str]]:
        """Its lines at this bus, or else the bus's converter."""
        lines = events[hit.event].lines if 0 <= hit.event < len(events) else []
        return {frozenset(ends) for ends in lines if bus in ends} or {frozenset([bus])}

    orders = [hit for hit in hits if hit.do == "restore"]
    for hit in hits if orders else ():
        has_own_end = 0 <= hit.event < len(events) and events[hit.event].until is not None
        if hit.do in RESTORABLE and hit.until is None and not has_own_end:
            left = parts(hit)
            for order in (order for order in orders if order.round > hit.round):
                if not (left := left - parts(order)):
                    hit.until = order.round
                    break


def as_hits(faults: list[measured.FaultSpan]) -> dict[str, list[ArchivedHit]]:
    """By node, each measured fault as the event that it counts as. A link's hits both its ends."""
    hits: dict[str, list[ArchivedHit]] = defaultdict(list)
    for fault in faults:
        if fault.kind in KINDS:
            do, disk = KINDS[fault.kind].counts_as, lost_disk(fault.detail)
            until = None if fault.until >= NEVER else fault.until
            what = f"{do} (measured: {fault.kind})"
            hit = ArchivedHit(MEASURED, fault.start, until, do, disk, None, what)
            for node in filter(None, (fault.node, fault.peer)):
                hits[node].append(hit)
    return hits


class Archive:
    def __init__(self, folder: Path) -> None:
        folders.require_utf8(folder)
        names.require_plain(folder)
        if not (folder / "scenario.toml").is_file():
            cause = "it holds no scenario.toml" if folder.is_dir() else "no such folder"
            raise InputError(f"{folder}: not a run folder: {cause}")
        self.folder = folder
        self.scenario = read_resolved(folder / "scenario.toml")
        digests = manifest.listed(folder)
        audited = {name: digests[name] for name in _AUDITED if name in digests}
        altered = manifest.differences(folder, audited)
        self._problems = list(altered.values())
        self._run = hosts.read(folder, self._problems)
        if (round := self._run.unlisted_round) is not None:
            self._problems.append(
                Damage.of("scenario.toml", f"lacks an injected event of round {round} or later")
            )
        self._key_problems: list[Damage] = []
        self._keys = PublicKeys()
        with tables.reading(folder / "keys.json", folder, self._key_problems):
            self._keys = msgspec.json.decode((folder / "keys.json").read_bytes(), type=PublicKeys)
        self._hits = self._read_hits()
        self._unlisted = self._read_unlisted()
        self._copied, self._unlogged = hosts.copied_nodes(self._run), hosts.unlogged(self._run)
        self._stored_by = hosts.stored_by(self._run)
        self._parts = {part.islands[0].name: part for part in split(self.scenario)}
        self._runs = hosts.by_island(self._run, list(self._parts))
        unreadable: list[Damage] = []
        self._groups = {
            "verdicts": tables.locate(folder / "verdicts.parquet", "observer", unreadable),
            "claims": tables.locate(folder / "claims.parquet", "node", []),
        }
        self._problems += unreadable
        self._has_verdicts = not unreadable and "verdicts.parquet" not in altered

    def island(self, name: str) -> IslandArchive:
        """Islands go by name, since those that ran no round are not among the ``cases``."""
        part, run = self._parts[name], self._runs[name]
        (island,) = part.islands
        return IslandArchive(
            folder=self.folder,
            settings=msgspec.structs.replace(self.scenario, islands=[], events=[]),
            island=island,
            cut_short=run.interrupted or bool(run.failures) or any(h.lost for h in run.hosts),
            law=law_of(self.folder, run.mark),
            claims_have_setpoints=claims_have_setpoints(run.mark),
            public=[_key(self._keys.nodes.get(node, "")) for node in island.nodes],
            operator=_key(self._keys.operators.get(island.name, "")),
            hits={bus: self._hits[bus] for bus in island.points if bus in self._hits},
            unlisted={node: self._unlisted[node] for node in island.nodes},
            copied=self._copied.intersection(island.nodes),
            stored_by={node: self._stored_by[node] for node in island.nodes},
            maybe_hijacked={node: hosts.maybe_hijacked(run, node) for node in island.nodes},
            unlogged={node: self._unlogged[node] for node in island.nodes},
            logged=run.island_rounds.get(island.name, run.rounds_run) - 1,
            crashes=[event for event in part.events if event.do == "crash"],
            groups={table: found[island.name] for table, found in self._groups.items()},
            problems=list(self._problems),
            key_problems=self._key_problems,
            has_verdicts=self._has_verdicts,
        )

    def cases(
        self, faults: list[OutsideFault], damage: list[Damage] | None = None
    ) -> list[case.Case]:
        """The islands as the judge takes them. ``damage`` that is collected may leave none."""
        placed = outside.place(faults, self.folder / outside.FILE_NAME, self.scenario, self._run)
        found: list[Damage] = []
        rows = outside.added(placed, measured.read(self.folder, self.scenario, self._run, found))
        cases = case.split(self.folder, self.scenario, self._run, rows, found)
        raise_or_collect(self.folder, found, damage)
        return cases

    def _read_unlisted(self) -> dict[str, list[ArchivedHit]]:
        hits = as_hits(measured.read(self.folder, self.scenario, self._run, []))
        run, ran_until = self._run, hosts.ran_until(self._run)
        for number, event in enumerate(self.scenario.events):
            restart = event.until if event.do == "crash" and event.until else -1
            for node in event.nodes:
                end = run.island_rounds.get(node.partition("/")[0], run.rounds_run)
                late = event.at >= end and event.do in ("hijack", "reinstate")
                if late or end <= restart <= ran_until[node] or self._problems:
                    hits[node].append(ArchivedHit.scheduled(number, event))
        return hits

    def _read_hits(self) -> dict[str, list[ArchivedHit]]:
        path = self.folder / "events.parquet"
        what = {number: describe(event) for number, event in enumerate(self.scenario.events)}
        hits: dict[str, list[ArchivedHit]] = defaultdict(list)
        with tables.reading(path, self.folder, self._problems):
            rows = tables.records(path, _HIT_COLUMNS, self._problems, self.scenario.events)
            for node, number, *rest in rows:
                fields = number, *rest, what.get(number, "an unknown event")
                named = dict(zip(ArchivedHit.__struct_fields__, fields, strict=True))
                hits[node].append(msgspec.convert(named, ArchivedHit))
        for node, own in hits.items():
            own.sort(key=lambda hit: hit.round)
            end_at_restores(node, own, self.scenario.events)
        return dict(hits)


class Sent(NamedTuple):
    """What left each node in a chunk's new rounds. Of several lies, the furthest from the truth."""

    est_voltage: Array
    est_share: Array
    sensed_voltage: Array
    sensed_share: Array
    setpoint: Array
    lying: Array
    unknown: Array  # a hijack went on after the record of its claims was full; values are NaN


class SentValues:
    """Lays the liars' claims over an island's records, chunk after chunk."""

    def __init__(self, archived: IslandArchive) -> None:
        index = {name: node for node, name in enumerate(archived.island.nodes)}
        groups, columns = archived.groups["claims"], (*_CLAIMED, "event")
        self.cursor = tables.Cursor(archived.folder, groups, columns, {"node": index}, ["setpoint"])
        self._claimed = np.zeros(len(index), np.int64)  # each node's rounds with a claim so far
        self._most_claims = unrecorded(archived.folder).claims_after
        self._hijacks = [
            (node, hit)
            for name, node in index.items()
            for hit in archived.hits.get(name, [])
            if hit.do == "hijack"
        ]

    def sent(self, chunk: Chunk, honest: Sequence[Array] = ()) -> Sent:
        """``honest`` has the values where none lied; by default, as reported and sensed."""
        silent = np.isnan(chunk.est_voltage[chunk.new])
        reported = [getattr(chunk, name)[chunk.new] for name in _CLAIMED]
        values = [np.array(each) for each in honest or reported]
        truths = (np.where(np.isnan(a), b, a) for a, b in zip(values, reported, strict=True))
        rows = self.cursor.between(chunk.start, chunk.stop)
        cell = rows["round"] - chunk.start, rows["node"]
        with np.errstate(over="ignore", invalid="ignore"):
            errors = [rows[name] - true[cell] for name, true in zip(_CLAIMED, truths, strict=True)]
            errors[-1] = np.nan_to_num(errors[-1])  # a folder may lack the setpoints
            order = np.lexsort((np.abs(errors).sum(axis=0), *cell))  # NaN counts as furthest
        keys = np.ravel_multi_index(cell, silent.shape)[order]
        furthest = order[np.append(np.diff(keys) != 0, True)[: len(keys)]]
        cell = cell[0][furthest], cell[1][furthest]
        for name, value in zip(_CLAIMED, values, strict=True):
            claimed = rows[name][furthest]
            value[cell] = np.where(np.isnan(claimed), np.nan, claimed)  # never a signalling one
        recorded, lying = np.zeros((2, *silent.shape), bool)
        recorded[cell] = True
        # Release 0.2 recorded a driven converter's true messages among the claims.
        false = ~np.isin(
            rows["event"], [hit.event for _, hit in self._hijacks if traits(hit.kind).drives]
        )
        lying[rows["round"][false] - chunk.start, rows["node"][false]] = True
        claimed_rounds = self._claimed + recorded.cumsum(axis=0)
        self._claimed = claimed_rounds[-1]
        unknown = np.zeros_like(lying)
        for node, hit in self._hijacks:
            unknown[hit.rows(chunk.start), node] = True
        unknown &= (claimed_rounds >= self._most_claims) & ~recorded & ~silent
        for value in values:
            value[unknown] = np.nan
        return Sent._make([*values, lying, unknown])


def _key(text: str) -> bytes:
    """A public key. One that is missing or mangled verifies nothing."""
    try:
        key = bytes.fromhex(text)
    except ValueError:
        key = b""
    return key if len(key) == 32 else bytes(32)


def describe(event: Event) -> str:
    """As in "hijack (constant, share 0)"."""
    plain = Event(at=0, do=event.do)
    details = [word for word in (event.attack, event.sensor, event.fault, event.shape) if word]
    details += [f"disk {event.disk}"] * (event.do == "crash") + ["one way"] * event.one_way
    details += [
        f"{key} {value:g}"
        for key in _SIZES
        if (value := getattr(event, key)) != getattr(plain, key)
    ]
    return f"{event.do} ({', '.join(details)})" if details else event.do
