"""Judge islands from the logs in a host's folder, as those grow.

An island is judged by its owner. A new owner goes on from the last checkpoint, once it has fetched
the earlier spans.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from gridsieve.errors import SimulatorError
from gridsieve.gathering import conclusion, history
from gridsieve.gathering.conclusion import Conclusion, Outcome
from gridsieve.gathering.copies import Disk
from gridsieve.gathering.course import Course
from gridsieve.gathering.history import Logged
from gridsieve.gathering.island import IslandResult, feed, shares
from gridsieve.gathering.judged import SETTLING_ROUNDS, JudgePass
from gridsieve.gathering.logs import Logs
from gridsieve.gathering.marks import Marks
from gridsieve.gathering.outlines import Outlines
from gridsieve.gathering.thinning import Thinner
from gridsieve.ledger.state import Ledger
from gridsieve.records import log
from gridsieve.records.mirror import update_ledger
from gridsieve.records.observations import Broken, Judged, Note, Thinned
from gridsieve.records.segment import StreamId, lacking
from gridsieve.scenario.model import Scenario
from gridsieve.system import workers as pools
from gridsieve.system.caching import cached_property
from gridsieve.system.rounds import NEVER

STRIDE_ROUNDS = 400  # fewer cost more: see journal/from-a-log-to-the-verdict.md
_STRIDE_MS = 4000  # but no longer than this, where rounds are long
_ROWS_PER_WORKER = 50_000  # below this, a worker costs more than it saves


class Follower:
    """A host's judge. All that it knows is in the folder, so a new one only takes longer."""

    def __init__(
        self, folder: Path, scenario: Scenario, workers: int | None = None, only: int | None = None
    ) -> None:
        """With ``only``, it follows just that island of a virtual run."""
        self.again = 0  # how often an island had to be judged anew
        self.ledger = Ledger()
        self._scenario, self._workers = scenario, workers
        self._folder, self._logs = folder, Logs(folder, only)
        self._passes: dict[int, JudgePass] = {}
        self._course: Course | None = None
        self._marks: Marks | None = None  # once an outcome may need them
        self._reached: dict[StreamId, int] = {}  # rounds, at the last step
        self._closed: set[int] = set()
        self._told: set[tuple[int, str]] = set()

    @property
    def judged(self) -> dict[int, int]:
        """Rounds, by island. Those after its last row do not count."""
        return {number: min(one.judge.judged, one.reach) for number, one in self._passes.items()}

    def follow(self, host: int = 0) -> Iterator[Broken | Judged | Thinned | Note | None]:
        """Judge the islands that this host owns. It yields often, and may be left at any yield.

        A break is told at each step until the ledger has it, since a cell that ends logs no more.
        In a virtual run, it is told once.
        """
        self._update()
        reached = self._logs.reached
        gained = max((reached[id] - self._reached.get(id, 0) for id in reached), default=0)
        if gained < min(STRIDE_ROUNDS, _STRIDE_MS / self._logs.wall_ms):
            return
        self._reached = dict(reached)
        course = self._read(outlines := self._logs.outlines)
        numbers = self._due(host, course)
        self._passes = {number: self._passes[number] for number in self._passes.keys() & numbers}
        while numbers:
            if not self._all_go_on(numbers, course) and self._logs.unfolded() is not outlines:
                course = self._read(outlines := self._logs.outlines)
            for group in self._groups(numbers, course):
                settled = course.rounds(group[0].number) - SETTLING_ROUNDS
                before = [one.judge.judged for one in group]
                yield from self._feed(group, course, settled)
                for one, judged in zip(group, before, strict=True):
                    one.advance(settled)
                    if one.judge.judged > judged and not _is_spoiled(one):
                        yield from self._findings(one)
                        yield one.checkpoint()
            numbers = [number for number in numbers if _is_spoiled(self._passes[number])]
        self._logs.forget()
        islands, passes = self._scenario.islands, self._passes.items()
        self._logs.fold({node: one.horizon for at, one in passes for node in islands[at].nodes})
        if self._scenario.disk_budget_gb:
            yield from self._thinner.obey(outlines.telling)
            if own := {at: one for at, one in passes if not one.resuming}:
                streams = {id for number in own for id in course.tracks[number].streams}
                orders = self._thinner.order(streams, own, course.live)
                for number in {order.island for order in orders} if course.live else ():
                    yield own[number].checkpoint(is_needed=True)  # the last may lose its rows
                yield from orders or self._thinner.warning(streams, own)

    def outcomes(self, numbers: list[int]) -> dict[int, bytes]:
        """Of islands whose every segment is in the folder."""
        self._update()
        found = self.close(numbers, with_records=self._has_company())
        return {number: outcome.encode() for number, outcome in found.items()}

    def conclude(self) -> Conclusion:
        """Of a run whose logs are all here, and will grow no more."""
        outcomes = self.close(list(range(len(self._scenario.islands))))
        return conclusion.of_outcomes(self._scenario, self.ledger, outcomes)

    def close(
        self, numbers: list[int], disks: Sequence[Disk] = (), *, with_records: bool = False
    ) -> dict[int, Outcome]:
        """An outcome needs its records if the island's log may not come to the run's folder."""
        self._update()
        course, judged = self._read(self._logs.unfolded()), self.judged
        rows = sum(
            (course.rounds(number) - judged.get(number, 0)) * self._scenario.islands[number].size
            for number in numbers
        )
        count = min(self._workers or pools.cores(), 1 + max(rows, 0) // _ROWS_PER_WORKER)
        tasks = shares(course, numbers, count)
        closed = pools.each(lambda task: self._close(task, course, disks), tasks, count)
        done = [one for own in closed for one in own]
        for number in numbers:
            self._passes.pop(number, None)
        self._closed.update(numbers)
        records = {}
        if with_records:
            stores = {result.number: own for result, own in done}
            records = self._kept_marks().records(course, stores)
        assert isinstance(course.history, Logged)
        runs, events = course.history.runs, course.event_numbers
        return {
            (at := result.number): Outcome(result, runs[at], len(events[at]), records.get(at))
            for result, _ in done
        }

    @cached_property
    def _thinner(self) -> Thinner:
        return Thinner(self._scenario)

    def _update(self) -> None:
        """The ledger comes last, so that it has whatever the segments refer to."""
        self._logs.update()
        if self._logs.is_old:
            raise SimulatorError("a log of an older release can be judged only from its tables")
        for entry in self._logs.unseen if self._scenario.disk_budget_gb else ():
            self._thinner.see(entry)
        update_ledger(self._folder, self.ledger)
        if self._marks is not None:
            self._marks.add(self._logs.unseen)
        elif self._has_company():
            self._kept_marks()

    def _has_company(self) -> bool:
        return len({writer.name for writer in self.ledger.writers.values()}) > 1

    def _kept_marks(self) -> Marks:
        self._marks = self._marks or Marks(log.index([self._folder]).values())
        return self._marks

    def _read(self, outlines: Outlines) -> Course:
        engine = "live" if self.ledger.entries else "virtual"
        found = history.read(outlines, self.ledger, self._scenario, engine)
        self._course = Course(found, self._course)
        return self._course

    def _due(self, host: int, course: Course) -> list[int]:
        """Of a virtual run, all islands are. One with a hole is still being fetched."""
        owned = {at for one in self.ledger.live() if one.index == host for at in one.owns}
        return [
            number
            for number, track in enumerate(course.tracks)
            if (number in owned or not course.live) and number not in self._closed
            if track.lives and not any(life.holes for life in track.lives)
        ]

    def _close(
        self, numbers: list[int], course: Course, disks: Sequence[Disk]
    ) -> list[tuple[IslandResult, dict[str, bytes]]]:
        """Each with its controllers' stores."""
        done: dict[int, IslandResult] = {}
        while numbers:
            for group in self._groups(numbers, course):
                for _ in self._feed(group, course, NEVER):
                    pass
                done |= {one.number: one.close(disks) for one in group if not one.stale}
            numbers = [number for number in numbers if _is_spoiled(self._passes[number])]
        return [(result, self._passes[number].stores) for number, result in done.items()]

    def _all_go_on(self, numbers: list[int], course: Course) -> bool:
        """Whether each has a pass whose facts still stand, so that it needs none that is folded."""
        passes = [self._passes[number] for number in numbers if number in self._passes]
        for one in passes:
            one.learn(course)
        return len(passes) == len(numbers) and not any(one.stale for one in passes)

    def _groups(self, numbers: list[int], course: Course) -> Iterable[list[JudgePass]]:
        """These islands' passes, new if need be. Those that lack the same segments are together."""
        groups = defaultdict(list)
        for number in numbers:
            if one := self._passes.get(number):
                one.learn(course)
            if one is None or _is_spoiled(one):
                self.again += one is not None
                one = self._passes[number] = self._begin(number, course, one)
            groups[course.tracks[number], *one.fed].append(one)
        return groups.values()

    def _begin(self, number: int, course: Course, spoiled: JudgePass | None) -> JudgePass:
        """From the furthest checkpoint that is not known to be wrong."""
        for checkpoint in self._logs.checkpoints(number):
            if lacking(checkpoint.fed, course.tracks[number].segments):
                continue
            if spoiled and spoiled.refutes(checkpoint):
                self._logs.discard(number, checkpoint)
            elif not (resumed := JudgePass(number, course, spoiled, checkpoint)).stale:
                return resumed
        return JudgePass(number, course, spoiled)

    def _feed(self, group: list[JudgePass], course: Course, settled: int) -> Iterator[None]:
        wanted = lacking(course.tracks[group[0].number].segments, group[0].fed)
        return feed(group, self._logs.locate(wanted), settled)

    def _is_told(self, number: int, promise: str) -> bool:
        if self.ledger.entries:
            return promise in self.ledger.islands[number].breaks
        return (number, promise) in self._told

    def _findings(self, one: JudgePass) -> Iterator[Broken]:
        for promise, first in one.judge.broken().items():
            if not self._is_told(one.number, promise):
                self._told.add((one.number, promise))
                words = f"{first.words} (so far)"  # an incident may go on, and grow worse
                yield Broken(first.round, first.node, first.island, promise, words)


def _is_spoiled(one: JudgePass) -> bool:
    return one.stale or one.revised
