"""``run.json`` and ``keys.json``: how a run went, and whose signatures are whose."""

from __future__ import annotations

from contextlib import suppress
from enum import IntEnum
from pathlib import Path

import msgspec

from gridsieve.records.mark import Mark
from gridsieve.records.observations import (
    Behind,
    Broken,
    FullSocket,
    Restarting,
    SlowCode,
    Unfinished,
)
from gridsieve.system import folders

FORMAT = 5
LAST_MOMENTS_S = 2.0  # a failure takes so much of a log at most, if the backup keeps up
# Time that waits is real time if it is so close to the wall clock in 99% of its rounds,
CLOSE_ROUNDS = 2
MOST_BEHIND_ROUNDS = 25  # and never further behind than this


class Pace(msgspec.Struct, frozen=True, order=True):
    round: int
    seconds: float  # from when round 0 was due until this one was
    slowdown: float  # until the next change


ON_TIME = Pace(0, 0.0, 1.0)


class Cell(msgspec.Struct):
    """Hosts that share islands, and so one time. In older releases, all hosts shared one."""

    hosts: list[int]
    slowdown: float = 1.0  # over the whole run
    waited: bool = False  # whether time waited for the controllers
    rounds_run: int = 0  # as far as its logs go
    paces: list[Pace] = []  # empty if the slowdown never changed
    behind: Behind | None = None  # when it was furthest from the wall clock


class Gone(msgspec.Struct, frozen=True, omit_defaults=True):
    """Rounds that a host is known to have run, and whose rows no log has."""

    host: int
    round: int
    until: int
    last_moments: bool  # before it failed, so that its nodes only seem to have failed that sooner
    restart: bool = False  # it started again in this round, and nothing says on which disk
    unseen: bool = False  # a log has them after all, but its next start went on without them


class Rival(IntEnum):
    """What another machine may make of a run, if the one that judges it lacks the end of a log."""

    NONE = 0  # no other can say `held` or `broken`, unless it has the end of every log
    MAY_KNOW_MORE = 1  # likewise, but one may have seen a break, so this one cannot say `held`
    MAY_DECIDE = 2  # so this one can say neither


def no_rival() -> Rival:
    return Rival.NONE


class HostRecord(msgspec.Struct):
    name: str
    nodes: list[str] = []
    islands: list[str] = []  # those whose plant it ran
    lost: bool = False
    final: bool = True  # its stores were logged when its last start ended
    left: int | None = None  # the first round that it did not run, if it logged its stores and left
    asked_to_stop: bool = False  # that was why, though the others ran on
    ran_until: int | None = None  # if it missed the order to stop; its stores may be as of then


class Difference(msgspec.Struct):
    """A row of a replay that is not as the live run had it."""

    round: int
    node: str  # or the bus
    table: str
    column: str | None  # None if only one of the two has the row
    live: str
    replayed: str


class Replay(msgspec.Struct):
    of: str  # the live run's name in its ``run.json``
    identical: bool
    first_difference: Difference | None
    lost_rounds: list[tuple[str, int, int]]  # that no tape has: island, first round and end
    changed: list[str] = []  # what was not the live run's: code, or the keys

    def notes(self) -> list[str]:
        code = f", with {' and '.join(self.changed)}" if self.changed else ""
        lines = [f"This is a replay of a live run{code}. Its faults and times are that run's."]
        if (first := self.first_difference) is None:
            lines.append("Every row is identical.")
        else:
            where = f"{first.table}.{first.column}" if first.column else first.table
            lines.append(
                f"The first difference is in round {first.round}, at {first.node}: in {where}, "
                f"the live run has {first.live}, and the replay has {first.replayed}."
            )
        if lost := [f"{name} from {a} until {b}" for name, a, b in self.lost_rounds]:
            lines.append(f"No tape has these rounds: {', '.join(lost)}.")
        return lines


class RunInfo(msgspec.Struct, kw_only=True):
    """With its defaults, it describes a run that has not been gathered."""

    format: int = FORMAT
    engine: str
    run: str = ""  # what its logs call it
    mark: Mark | None = None
    slowdown: float = 1.0  # of the slowest cell, like the next two
    paces: list[Pace] = []
    waited: bool = False
    cells: list[Cell] = []  # of a live run
    slow_code: list[SlowCode] = []  # for each controller that held it up, the worst
    overruns: dict[str, int] = {}  # by controller, the rounds that it held up by its own time
    started_unix: float | None = None  # when round 0 of a live run was due
    rounds_run: int = 0
    island_rounds: dict[str, int] = {}  # of the islands that were stopped sooner than others
    cpu_seconds: float = 0.0
    open_ended: bool = False  # then the rounds of the folder's scenario were never planned
    interrupted: bool = True
    asked_to_stop: bool = False  # it was open-ended, or was stopped from its page
    complete: bool = False  # every host's log was whole, so there is nothing more to gather
    segments: list[tuple[int, int, int, int]] = []  # else, those that were: see ``to_spans``
    absent: list[str] = []  # the islands whose long tables are not in the folder
    stores: dict[str, str] = {}  # by file, as in the manifest: the digests of those that no log has
    gone: list[Gone] = []
    thinned: dict[str, list[tuple[int, int]]] = {}  # by island, the rounds given up for a budget
    full_sockets: list[FullSocket] = []
    slow_starts: list[Restarting] = []  # after a crash, the user's code left a gap from this round
    hangs: list[Unfinished] = []  # rounds that were waited for, and never ended
    late_samples: dict[str, int] = {}  # by node: a round in which its plant lagged, with no fault
    failures: list[str] = []
    failed_round: int | None = None  # the first that any of them may have affected
    unbegun: list[tuple[int, str, str]] = []  # injected for after an island's end: at, do, island
    unlisted_round: int | None = None  # from this on, some hosts ran other events than are listed
    voided: list[Broken] = []  # announced by a host after a stop that it had missed
    every_event: bool = False  # whatever is gone, a whole log has each event that was obeyed
    contested: bool = False  # another host may have given a verdict, on records that these lack
    outvoted: bool = False  # and that one may be `held` or `broken`, so this one is neither
    hosts: list[HostRecord] = []
    replay: Replay | None = None  # then all that was measured above is the live run's

    def cell_of(self, host: int) -> Cell:
        own = next((cell for cell in self.cells if host in cell.hosts), None)
        everybody = list(range(len(self.hosts)))
        return own or Cell(everybody, self.slowdown, self.waited, self.rounds_run, self.paces)

    def fail(self, round: int, text: str) -> None:
        self.failures.append(text)
        self.failed_round = round if self.failed_round is None else min(round, self.failed_round)

    def tells_the_same(self, other: RunInfo) -> bool:
        """Whether two gatherings found the same run, whichever tables each has made."""
        gathered = {key: getattr(self, key) for key in ("absent", "complete", "segments", "stores")}
        return msgspec.structs.replace(other, **gathered).encode() == self.encode()

    def encode(self) -> bytes:
        return as_json(self)

    def save(self, out: Path, *, sync: bool = True) -> None:
        folders.replace(out / "run.json", self.encode(), sync=sync)


class PublicKeys(msgspec.Struct):
    nodes: dict[str, str] = {}
    operators: dict[str, str] = {}

    def fill(self, other: PublicKeys) -> None:
        """Add the keys that only the other has."""
        for ours, theirs in (self.nodes, other.nodes), (self.operators, other.operators):
            ours |= {name: key for name, key in theirs.items() if name not in ours}

    def save(self, out: Path, *, sync: bool = True) -> None:
        folders.replace(out / "keys.json", as_json(self), sync=sync)


def saved_info(folder: Path) -> RunInfo | None:
    with suppress(OSError, ValueError):
        return msgspec.json.decode((folder / "run.json").read_bytes(), type=RunInfo)
    return None


def as_json(content: object) -> bytes:
    """A JSON file for people to read too."""
    return msgspec.json.format(msgspec.json.encode(content)) + b"\n"
