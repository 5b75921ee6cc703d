"""Cuts what one host's processes of a cell have recorded into frames of the log."""

from threading import Lock

from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.spool import Spool
from gridsieve.records import log
from gridsieve.records.info import Pace
from gridsieve.records.observations import (
    CpuSpent,
    Judged,
    Observation,
    Scheduled,
    Stored,
)
from gridsieve.records.rounding import plant_sizes
from gridsieve.records.saved import Change, IslandState
from gridsieve.records.segment import Ending, Segment, SegmentKey, Start
from gridsieve.records.superseded import superseded
from gridsieve.runfolder.sizes import taped_rounds
from gridsieve.system.workers import trim_memory

SEGMENT_S = 0.25
TRIM_SEGMENTS = 40
TAPE_SLACK_ROUNDS = 100  # a round may rest on a later one of a host whose clock is ahead
# The bytes that are logged between two checkpoints, as a multiple of a checkpoint's. It bounds both
# their share of the log and what a takeover has to read.
CHECKPOINT_RATIO = 32


class Recorder:
    """Any thread may ``add``; the rest is for one. A helper has no ``states``: the owner does."""

    def __init__(
        self, part: Part, states: dict[int, IslandState], first: int, start: Start
    ) -> None:
        self._run, self._states, self._start, self._rounds = part.run, states, start, first
        self._tape_end = taped_rounds(part.scenario) + TAPE_SLACK_ROUNDS
        self._plant_sizes = plant_sizes(part.scenario)
        self._lock = Lock()
        self._next = Segment(SegmentKey.first(start.epochs, part.host), start=start)
        self._cpu_s = dict[int, float]()  # by process
        self._stored: list[Stored] = []  # at a helper
        self._helpers_frames: list[bytes] = []
        self._until_checkpoint = 0  # bytes

    def begin(self, start: Start) -> None:
        """Now that the first round has a date."""
        self._start = self._next.start = start

    def add(self, *items: Observation) -> None:
        with self._lock:
            for item in items:
                if isinstance(item, Stored) and not self._states:
                    self._stored.append(item)
                elif isinstance(item, Change):
                    self._states[item.island].expect(item)
                elif isinstance(item, Scheduled):
                    self._states[item.island].scheduled[item.event] = item
                    self._next.observations.append(item)
                elif isinstance(item, Judged):
                    self._next.checkpoints.append((item.island, item.round, item.data))
                elif isinstance(item, CpuSpent):
                    self._cpu_s[item.server] = item.seconds
                else:
                    self._next.observations.append(item)

    def add_frames(self, frames: list[bytes]) -> None:
        """A helper's."""
        self._helpers_frames += frames

    def add_pace(self, pace: Pace) -> None:
        self._next.paces.append(pace)

    def fail(self, text: str, round: int) -> None:
        """The run has failed, and no round before this one is the worse for it."""
        self._next.failures, self._next.failed_round = [text], round

    def take(self, spool: Spool) -> None:
        """``add`` the observations after this, so that the stores have all that a row tells of."""
        self._next.rows += spool.take_rows()
        self._next.notes += spool.take_notes()
        self._next.tapes += spool.take_tapes()

    def take_stored(self) -> list[Stored]:
        """At a helper."""
        with self._lock:
            stored, self._stored = self._stored, []
        return stored

    def cut(self, rounds: int) -> tuple[list[bytes], bool]:
        """The frames, and whether they have a checkpoint of every island."""
        is_checkpoint = self._until_checkpoint <= 0
        with self._lock:
            segment, self._next = self._next, Segment(self._next.key.next())
            self._save(segment, rounds, is_checkpoint)
            segment.cpu_seconds = sum(self._cpu_s.values())
        if self._rounds >= self._tape_end:
            segment.tapes = []
        segment.rounds = self._rounds = rounds
        gone = superseded(segment.observations)
        segment.observations = [o for at, o in enumerate(segment.observations) if at not in gone]
        frame = log.encode(self._run, segment, self._plant_sizes)
        if is_checkpoint:
            self._until_checkpoint = CHECKPOINT_RATIO * len(frame)
        self._until_checkpoint -= len(frame)
        if segment.key.number % TRIM_SEGMENTS == TRIM_SEGMENTS - 1:
            trim_memory()
        frames, self._helpers_frames = [*self._helpers_frames, frame], []
        return frames, is_checkpoint

    def close(self, rounds: int, end: Ending) -> list[bytes]:
        """The last frame is a checkpoint, and repeats the start in case that is lost."""
        self._next.start, self._next.end = self._start, end
        self._until_checkpoint = 0
        return self.cut(rounds)[0]

    def _save(self, segment: Segment, rounds: int, is_checkpoint: bool) -> None:
        for state in self._states.values():
            changes = state.advance(rounds)
            segment.saved.append(state.whole() if is_checkpoint else changes)
