"""``run.json`` and ``keys.json``: how a run went, and whose signatures are whose."""

from __future__ import annotations

import math
from contextlib import suppress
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

FORMAT = 6
LEDGER_FORMAT = 5  # the first whose live runs have a ledger
LAST_MOMENTS_S = 2.0  # a failure takes so much of a helper's records at most
# Time that waits is real time if it is so close to the wall clock in 99% of its rounds,
CLOSE_ROUNDS = 2
MOST_BEHIND_ROUNDS = 25  # and never further behind than this


class Pace(msgspec.Struct, frozen=True, order=True):
    round: int
    seconds: float  # from when round 0 was due until this one was
    slowdown: float  # until the next change


ON_TIME = Pace(0, 0.0, 1.0)


class Epoch(msgspec.Struct, kw_only=True, omit_defaults=True):
    """The rounds from one start of a cell's controllers until its next."""

    first_round: int
    until: int  # as far as the store had confirmed it. Whatever was run after that is void.
    hosts: list[str]  # by seat: the owner, and then its helpers
    seats: dict[str, int] = {}  # of the nodes that helpers ran
    lost: list[int] = []  # the seats that did not end in good order
    started_unix: float | None = None  # what the cell's ``paces`` count from, in these rounds

    def host_of(self, node: str) -> str:
        return self.hosts[self.seats.get(node, 0)]


class Cell(msgspec.Struct):
    """Islands that shared one time throughout. In older releases, hosts did."""

    hosts: list[int]
    slowdown: float = 1.0  # over the whole run
    waited: bool = False  # whether time waited for the controllers
    rounds_run: int = 0  # as far as its logs go
    paces: list[Pace] = []  # empty if the slowdown never changed
    behind: Behind | None = None  # when it was furthest from the wall clock
    islands: list[str] = []  # older releases have none of these three
    epochs: list[Epoch] = []
    interrupted: bool = False  # it ended early, and not by a failure of its own

    def schedule(self) -> list[Pace]:
        return self.paces or [Pace(0, 0.0, self.slowdown)]

    def seconds_at(self, round: int, round_ms: float) -> float:
        """From when round 0 was due until this one was."""
        schedule = self.schedule()
        pace = schedule[max(1, sum(pace.round <= round for pace in schedule)) - 1]
        return pace.seconds + (round - pace.round) * round_ms * pace.slowdown / 1000

    def round_at(self, seconds: float, round_ms: float) -> float:
        """The round at this time after round 0. While it waited for the machine, none passed."""
        schedule = self.schedule()
        begun = max(1, sum(pace.seconds <= seconds for pace in schedule))
        pace = schedule[begun - 1]
        round = pace.round + (seconds - pace.seconds) / (round_ms * pace.slowdown / 1000)
        return min(round, schedule[begun].round if begun < len(schedule) else math.inf)


class Gone(msgspec.Struct, frozen=True, omit_defaults=True):
    """Rounds that a host is known to have run, and whose rows no log has."""

    host: int
    round: int
    until: int
    last_moments: bool  # before it failed, so that its nodes only seem to have failed that sooner
    name: str = ""  # of the host
    nodes: tuple[str, ...] = ()  # and islands, for their plants. In older releases, all of its own.
    # Only older releases have these:
    restart: bool = False  # it started again in this round, and nothing says on which disk
    unseen: bool = False  # a log has them after all, but its next start went on without them


class HostRecord(msgspec.Struct):
    name: str
    nodes: list[str] = []  # that ran here last
    islands: list[str] = []  # likewise, their plants
    lost: bool = False  # it failed, and did not come back
    replaces: int | msgspec.UnsetType = msgspec.UNSET  # the index of the host whose place it took
    # Only older releases have these:
    final: bool = True  # its stores were logged when its last start ended
    left: int | None = None  # the first round that it did not run, if it logged its stores and left
    asked_to_stop: bool = False  # that was why, though the others ran on
    ran_until: int | None = None  # if it missed the order to stop; its stores may be as of then


class Unread(msgspec.Struct):
    """Where a run that was gathered without its verdict may have gone on, and voided rounds."""

    hosts: list[str]  # none: in its shared store
    breaks: list[tuple[str, str]]  # each island and promise in the ledger, which any verdict has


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
    complete: bool = False  # every log was whole, so there is nothing more to gather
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
    breaks: list[Broken] = []  # that the ledger has
    voided: list[Broken] = []  # in older releases: announced, in rounds that no log here has
    every_event: bool = False  # whatever is gone, a whole log has each event that was obeyed
    contested: bool = False  # in older releases, another host may have given a verdict
    unread: Unread | None = None
    hosts: list[HostRecord] = []
    replay: Replay | None = None  # then all that was measured above is the live run's

    def cell_of(self, island: str) -> Cell:
        """In older releases, that of its plant's host."""
        if self.has_epochs:
            return next((cell for cell in self.cells if island in cell.islands), Cell([]))
        homes = (at for at, host in enumerate(self.hosts) if island in host.islands)
        return self.cell_on(next(homes, 0))

    def cell_on(self, host: int) -> Cell:
        own = next((cell for cell in self.cells if host in cell.hosts), None)
        everybody = list(range(len(self.hosts)))
        return own or Cell(everybody, self.slowdown, self.waited, self.rounds_run, self.paces)

    @property
    def has_epochs(self) -> bool:
        """Else each node stayed on one host, as in older releases."""
        return any(cell.epochs for cell in self.cells)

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

    def of(self, island: str, nodes: list[str]) -> PublicKeys:
        operators = {island: self.operators[island]} if island in self.operators else {}
        return PublicKeys({one: self.nodes[one] for one in nodes if one in self.nodes}, operators)

    def save(self, out: Path, *, sync: bool = True) -> None:
        folders.replace(out / "keys.json", as_json(self), sync=sync)


def saved_info(folder: Path) -> RunInfo | None:
    with suppress(OSError, ValueError):
        return msgspec.json.decode((folder / "run.json").read_bytes(), type=RunInfo)
    return None


def as_json(content: object) -> bytes:
    """A JSON file for people to read too."""
    return msgspec.json.format(msgspec.json.encode(content)) + b"\n"
