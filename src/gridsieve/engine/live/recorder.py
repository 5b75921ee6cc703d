"""Cuts what a host's processes have recorded into the segments of its log."""

import time
from collections.abc import Mapping
from pathlib import Path
from threading import Lock

import numpy as np

from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.errors import InputError
from gridsieve.records import log, store
from gridsieve.records.files import RealFile
from gridsieve.records.info import Pace
from gridsieve.records.observations import (
    CpuSpent,
    DiskFound,
    Heard,
    Judged,
    Observation,
    Resumed,
    Snapshot,
    StoreFound,
)
from gridsieve.records.orders import End, EventId, Injected, Numbered
from gridsieve.records.segment import (
    DATES,
    Segment,
    SegmentKey,
    Start,
)
from gridsieve.records.superseded import superseded
from gridsieve.runfolder.manifest import with_folders
from gridsieve.system import folders
from gridsieve.system.rounds import NEVER
from gridsieve.system.workers import trim_memory

SEGMENT_S = 0.25
TRIM_SEGMENTS = 40
TAPE_SLACK_ROUNDS = 100  # a round may rest on a later one of a host whose clock is ahead

Stores = list[tuple[int, int, bytes]]


class Recorder:
    """Of one incarnation. Any thread may ``add``; the rest is for one."""

    def __init__(
        self,
        held: HostLog,
        nonce: str,
        key: SegmentKey,
        start: Start | None,
        plant_sizes: Mapping[int, int] = {},
        taped_rounds: int = NEVER,
    ) -> None:
        self._rounds, self._tape_end = key.incarnation, taped_rounds + TAPE_SLACK_ROUNDS
        self.backed_up = 0
        self.key_seed = b""
        self._plant_sizes = plant_sizes
        self._held = held
        self._nonce = nonce
        self._start = start
        self._injected: list[Injected] = []
        self._numbered: list[Numbered] = []
        self._snapshots: dict[int, bytes] = {}  # by island; each segment repeats the newest
        self._snapshot_rounds: dict[int, int] = {}
        self._heard: dict[tuple[int, int], Heard] = {}  # likewise, by host and incarnation
        self._lock = Lock()
        self._next = Segment(key, start=start)
        self._cpu_s = {0: -time.process_time()}  # by fork server

    def add(self, *items: Observation | Injected | Numbered | EventId) -> None:
        """An id withdraws its event."""
        with self._lock:
            for item in items:
                if isinstance(item, Injected):
                    self._next.injected.append(item)
                    self._injected.append(item)
                elif isinstance(item, Numbered):
                    self._next.numbered.append(item)
                    self._numbered.append(item)
                elif isinstance(item, EventId):
                    self._next.withdrawn.append(item)
                elif isinstance(item, Snapshot):
                    self._snapshot_rounds.pop(item.island, None)
                    if item.data is not None:
                        self._snapshots[item.island] = item.data
                        self._snapshot_rounds[item.island] = item.round
                elif isinstance(item, Judged):
                    self._next.checkpoints.append((item.island, item.round, item.data))
                elif isinstance(item, Heard):
                    self._heard[item.peer, item.incarnation] = item
                elif isinstance(item, CpuSpent):
                    self._cpu_s[item.server] = item.seconds
                else:
                    self._next.observations.append(item)

    def fail(self, text: str, round: int) -> None:
        """The simulator itself has failed, and no round before this one is the worse for it."""
        self._next.failures, self._next.failed_round = [text], round

    def add_stop(self, given: int, confirmed: int) -> None:
        self._next.stopped, self._next.stop_round, self._next.stop_end = True, given, confirmed

    def follow(self, rounds: int) -> None:
        self._next.follows = rounds

    def add_pace(self, pace: Pace) -> None:
        self._next.paces.append(pace)

    def take(self, group: ProcessGroup) -> list[tuple[int, bytes]]:
        """Returns the notes. The dates come last, to cover every commit that a row tells of."""
        self._next.rows += group.spool.take_rows()
        notes = group.spool.take_notes()
        self._next.notes += notes
        self._next.tapes += group.spool.take_tapes()
        self._next.written = np.array(group.written(), DATES).tobytes()
        return notes

    def cut(self, rounds: int) -> SegmentKey:
        with self._lock:
            segment, key = self._next, self._next.key
            self._next = Segment(SegmentKey(key.host, key.incarnation, key.number + 1))
            segment.snapshots = list(self._snapshots.items())
            segment.snapshot_rounds = self._snapshot_rounds.copy()
            segment.heard = list(self._heard.values())
        if self._rounds >= self._tape_end:
            segment.tapes = []
        self._rounds = rounds
        gone = superseded(segment.observations)
        segment.observations = [o for at, o in enumerate(segment.observations) if at not in gone]
        segment.rounds, segment.backed_up = rounds, self.backed_up
        segment.cpu_seconds = sum(self._cpu_s.values()) + time.process_time()
        self._held.add([log.encode(self._nonce, segment, self._plant_sizes)])
        if key.number % TRIM_SEGMENTS == TRIM_SEGMENTS - 1:
            trim_memory()
        return key

    def close(self, rounds: int, end: End, stores: Stores) -> SegmentKey:
        """The last segment repeats the start and the injected events, in case one is lost."""
        self._next.injected, self._next.numbered = self._injected, self._numbered
        self._next.start, self._next.end, self._next.stores = self._start, end, stores
        self._next.key_seed = self.key_seed
        return self.cut(rounds)


def read_stores(folder: Path, nodes: dict[str, tuple[int, int]]) -> Stores:
    """The images that are there. ``nodes`` has each one's island and place."""
    paths = {name: folder / "state" / name / store.FILE_NAME for name in nodes}
    return [(*nodes[name], path.read_bytes()) for name, path in paths.items() if path.is_file()]


def restore_stores(
    folder: Path, nodes: dict[str, tuple[int, int]], closing: Segment, last_start: int | None
) -> int:
    """Put back the stores that a start has logged at its end, unless this disk has run since.

    Returns the start that last wrote the stores which are here now.
    """
    if last_start is not None and last_start > closing.key.incarnation:
        return last_start
    names, written = {place: name for name, place in nodes.items()}, []
    for island, index, image in set(closing.stores) - set(read_stores(folder, nodes)):
        written.append(name := f"state/{names[island, index]}/{store.FILE_NAME}")
        folders.make((folder / name).parent, sync=False)
        folders.replace(folder / name, image, sync=False)
    folders.sync_all(folder, with_folders(written) if written else [])
    return closing.key.incarnation


def survey(folder: Path, nodes: list[str], last_start: int | None) -> list[Observation]:
    """What the stores hold at a restart, before any controller has opened one.

    ``last_start`` is the incarnation that last ran on this disk, if one did. Only all the logs
    together can tell whether the disk is an old one.
    """
    seen: list[Observation] = [DiskFound(0, "empty" if last_start is None else "keep")]
    dates = dict.fromkeys(nodes, 0)
    for node in nodes:
        image = RealFile(folder / "state" / node / store.FILE_NAME, folder).read()
        try:
            found = store.parse(image)
        except InputError:
            continue
        dates[node] = store.date(*store.last_write(image))
        if found.setpoint is not None or found.notices or found.damaged:
            seen.append(StoreFound(0, node, found.setpoint, len(found.notices), found.damaged))
    if last_start is not None:
        seen.append(Resumed(last_start, list(dates.values())))
    return seen
