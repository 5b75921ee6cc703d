"""An older run's logs, with what its hosts' folders say beside them."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from operator import lt
from pathlib import Path
from zlib import crc32

import msgspec
import numpy as np

from gridsieve.legacy.hostlogs import losses, renumbering, unlisted
from gridsieve.legacy.hostlogs.history import Incarnation, Logs
from gridsieve.legacy.hostlogs.segment import (
    AFTER_THE_END,
    DATES,
    Injected,
    Outlines,
    Start,
    touched,
)
from gridsieve.records.history import History, Life, Track, with_its_end
from gridsieve.records.info import Gone, RunInfo, saved_info
from gridsieve.records.log import Index
from gridsieve.records.observations import ByKind, DiskFound, Resumed
from gridsieve.records.parcel import Parcel
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import Host, SegmentKey, StreamId, lacking
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders
from gridsieve.system.rounds import NEVER

PART = "part.json"  # in a host's records: which start last ran on its disk
EVENTS = "injected.hex"  # likewise. Each line is a CRC-32, and the MessagePack of a run and a copy.
_CHECKSUM = b',"part_crc32":'
_CHECKSUM_BYTES = 4


class _Part(msgspec.Struct):
    nodes: dict[str, tuple[int, int]]
    incarnation: int


class _Copy(msgspec.Struct, frozen=True, array_like=True):
    injected: Injected
    disks: frozenset[int] = frozenset()
    withdrawn: bool = False


class _Closing(msgspec.Struct):
    """What a folder without its long tables keeps, to make them by."""

    outlines: Outlines
    gathered: list[RunInfo] = []
    saved: list[Injected] = []
    restarts: list[Gone] = []


class OldRun:
    """The first of the folders is the one to finish. ``gathered`` tells of its earlier tables."""

    def __init__(self, entries: Index, places: Sequence[Path], gathered: list[RunInfo]) -> None:
        self._places, self._outlines = places, Outlines.of(entries)
        saved = [one for folder in places for one in _events(folder, self._outlines.run)]
        self._logs = Logs(self._outlines, gathered, saved)

    @property
    def has_restarts(self) -> bool:
        """0.2.0 could overlook one, and call the run complete."""
        return any(first for _, first in self._logs.incarnations)

    def history(self, planned: Scenario, announced: RunInfo | None) -> History:
        """Call it only once."""
        logs = self._logs
        logs.start = logs.start or Start.as_announced(announced or RunInfo(engine="live"))
        return _converted(logs, planned, self._lost_restarts())

    def ran_on(self, info: RunInfo) -> set[str]:
        """The nodes whose hosts have logged more than that gathering had."""
        active = {span[0] for span in lacking(self._outlines.spans, info.segments)}
        if not info.segments:  # it is complete, or 0.2.0 gathered it
            lives = self._logs.incarnations.values()
            active = {life.host for life in lives if info.rounds_run < life.rounds < AFTER_THE_END}
        return {node for node, host in self._homes().items() if host in active}

    def replaced(self, folder: Path) -> dict[str, int]:
        """By node, the round in which another start took over from the one on this disk."""
        homes, lives = self._homes(), self._logs.incarnations
        found = {n: lives.get((homes.get(n, -1), first)) for n, first in _last_starts(folder)}
        return {node: one.successor for node, one in found.items() if one and one.successor}

    def adopt(self, folder: Path, *, sync: bool) -> None:
        """Keep the other folders' events in this one too."""
        paths = (place / FOLDER / EVENTS for place in self._places)
        lines = dict.fromkeys(line for path in paths for line in _lines(path))
        if len(lines) > len({*_lines(own := folder / FOLDER / EVENTS)}):
            folders.replace(own, b"\n".join(lines), sync=sync)

    def _homes(self) -> dict[str, int]:
        hosts = self._logs.start.hosts if self._logs.start else []
        return {node: number for number, host in enumerate(hosts) for node in host.nodes}

    def _lost_restarts(self) -> list[Gone]:
        """Those that a disk, its offered stores or an earlier gathering tell of, and no log."""
        start, homes, logged = self._logs.start, self._homes(), self._outlines.firsts
        if start is None or start.mark is None:  # those releases did not note a disk's last start
            return []
        told = {(key.stream, key.epoch % AFTER_THE_END) for key in logged}
        for folder in self._places:
            told |= {(homes[node], first) for node, first in _last_starts(folder) if node in homes}
            if info := saved_info(folder):
                told |= {(span.host, span.round) for span in info.gone if span.restart}
        return [
            Gone(host, first, first + 1, last_moments=False, restart=True)
            for host, first in sorted(told)
            if first and host < len(start.hosts) and SegmentKey(host, first, 0) not in logged
        ]


def as_sealed(closing: msgspec.Raw, planned: Scenario) -> History:
    """From the ``closing`` of a folder whose long tables are absent."""
    found = msgspec.msgpack.decode(closing, type=_Closing)
    return _converted(Logs(found.outlines, found.gathered, found.saved), planned, found.restarts)


def keepers(info: RunInfo, islands: set[str]) -> list[str]:
    """The hosts whose logs these need. After a failure, any may have the only copy of a part."""
    is_sound = all(host.final for host in info.hosts) and not any(one[1] for one in info.segments)
    hosts = Start.as_announced(info).hosts
    return [host.name for host in hosts if not is_sound or touched(host) & islands]


def _last_starts(folder: Path) -> Iterator[tuple[str, int]]:
    """Each node that ran in this folder, with the first round of the start that it last ran in."""
    with suppress(OSError, ValueError):
        content = (folder / FOLDER / PART).read_bytes()
        fields, is_checked, checksum = content.rpartition(_CHECKSUM)
        if not is_checked or checksum == b"%d}" % crc32(fields + b"}"):
            part = msgspec.json.decode(content, type=_Part)
            yield from ((node, part.incarnation) for node in part.nodes)


def _lines(path: Path) -> list[bytes]:
    return path.read_bytes().split() if path.is_file() else []


def _events(folder: Path, run: str) -> list[Injected]:
    """Those on a host's disk, which may have failed before it logged them."""
    copies = []
    for line in _lines(folder / FOLDER / EVENTS):
        with suppress(ValueError):
            data = bytes.fromhex(line.decode())
            checksum, body = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
            if int.from_bytes(checksum) == crc32(body):
                copies.append(msgspec.msgpack.decode(body, type=tuple[str, _Copy]))
    own = [copy for name, copy in copies if name == run]
    withdrawn = {copy.injected.id for copy in own if copy.withdrawn}
    return [copy.injected for copy in own if copy.injected.id not in withdrawn]


@dataclass(eq=False, kw_only=True)
class _Converted(History):
    logs: Logs

    @property
    def is_whole(self) -> bool:
        return self.info.complete or self.logs.is_whole_but_for_restarts

    def renumber(self, stream: StreamId, number: int, parcel: Parcel) -> None:
        if (own := self.logs.incarnations.get(stream)) and own.liars:
            renumbering.renumber(parcel, self.scenario.islands[number].nodes, own.liars)

    def unlisted(self, number: int, stores: Iterable[bytes]) -> list[tuple[int, str]]:
        is_sure = len(self.info.hosts) == 1 or self.info.complete
        return [] if is_sure else unlisted.orders(self, number, stores)


def _converted(logs: Logs, planned: Scenario, restarts: list[Gone]) -> History:
    assert logs.start is not None
    scenario, info = with_its_end(logs.with_events(planned), logs.rounds), logs.info(planned)
    info.gone = [*losses.gone(logs, planned.round_ms), *losses.unseen(logs, planned)]
    info.gone += [span for span in restarts if not info.hosts[span.host].final]
    lives = [_lives(logs, host, planned.round_ms) for host in range(len(info.hosts))]
    sharing: dict[str, list[int]] = {island.name: [] for island in planned.islands}
    for index, host in enumerate(logs.start.hosts):
        for island in touched(host):
            sharing[island].append(index)
    tracks = {hosts: _track(logs, hosts, lives) for hosts in {*map(tuple, sharing.values())}}
    own = [tracks[tuple(hosts)] for hosts in sharing.values()]
    for number, (name, track) in enumerate(zip(sharing, own, strict=True)):
        track.rounds = info.island_rounds.get(name, info.rounds_run)
        if spans := track.thinned.get(number):
            info.thinned[name] = spans
    return _Converted(
        planned=planned,
        scenario=scenario,
        info=info,
        tracks=own,
        orders=logs.agenda.orders,
        cuts=logs.agenda.cuts,
        keys=logs.keys,
        logs=logs,
    )


def _track(logs: Logs, hosts: tuple[int, ...], lives: list[list[Life]]) -> Track:
    """If no log says who an island's hosts are, any may have logged a part of it."""
    track = Track(lives=[life for host in hosts for life in lives[host]])
    track.segments = [span for span in logs.segments if span[0] in hosts or not hosts]
    for id in (span[:2] for span in track.segments):
        own = logs.incarnations.get(id)
        track.streams[id] = range(
            id[1], id[1] if not own else NEVER if own.cut is None else own.cut
        )
        if (replaced := logs.replaced(*id)) is not None:
            track.replaced[id] = replaced
        elif own and id[1] < AFTER_THE_END:
            track.final.add(id)
    return track


def _lives(logs: Logs, index: int, round_ms: float) -> list[Life]:
    """A host without any log has a life of no rounds."""
    assert logs.start is not None
    host = logs.start.hosts[index]
    own = [one for one in logs.incarnations.values() if one.host == index and one.is_a_start]
    late = [one for one in logs.late.values() if one.host == index]
    firsts, lives = {one.first_round for one in (*own, *late)}, []
    for before, one in zip([None, *own], own or [Incarnation(index, 0)], strict=False):
        life = one.as_life(host)
        life.old_disks = _on_old_disks(host, before, one, firsts)
        lives.append(life)
    lives[0].gone = list(losses.gone_of(index, logs, round_ms))
    last = max(own, key=lambda one: one.rounds, default=None)
    for one in () if last and last.end else late:  # the folder may have the stores of its disk
        old = _on_old_disks(host, last, one, firsts)
        found = {seen.disk for seen in ByKind(one.observations)[DiskFound]} - {"keep"}
        for node in host.nodes:
            lives[-1].late_disks.setdefault(node, set()).update({"old"} if node in old else found)
    if peers := logs.start.peers(index).intersection(range(len(logs.start.hosts))):
        mates = peers.intersection(logs.start.cell_of(index).hosts)
        heard = losses.heard_elsewhere(index, logs)
        for one in (one for one in logs.incarnations.values() if one.host in mates):
            heard |= losses.may_have_heard(one.as_life(host), index)
        for life in lives:
            life.heard = heard
    return lives


def _on_old_disks(
    host: Host, before: Incarnation | None, life: Incarnation, logged: set[int]
) -> set[str]:
    """The nodes whose stores came back without the host's last life, or a write that was synced.

    If that life wrote nothing, its last write is the one that it found. A start with no log may
    have had any disk.
    """
    resumed = ByKind(life.observations)[Resumed]
    if before is None:
        return set()
    if any(one.round not in logged or one.round < before.first_round for one in resumed):
        return set(host.nodes)
    written, found = np.frombuffer(before.written, DATES).tolist(), set()
    earlier = ByKind(before.observations)[Resumed]
    for store, node in enumerate(host.nodes):
        if not any(synced := written[store : store + 1]):
            synced = [date for one in earlier for date in one.dates[store : store + 1]]
        if any(any(map(lt, one.dates[store:], synced)) for one in resumed):
            found.add(node)
    return found
