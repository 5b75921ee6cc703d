"""Judge islands from the logs in a host's folder, as those grow.

An island is judged on its plant's host. If that one's log breaks off, the next of its hosts takes
it up, or else any host that has a copy of the log. That goes on from the last checkpoint, so it
is ready when the run ends.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from gridsieve.errors import SimulatorError
from gridsieve.gathering import shared
from gridsieve.gathering.copies import Disk
from gridsieve.gathering.course import Course
from gridsieve.gathering.history import History
from gridsieve.gathering.island import IslandRecords, IslandResult, feed, record, shares
from gridsieve.gathering.judged import SETTLING_ROUNDS, JudgePass
from gridsieve.gathering.logs import Logs
from gridsieve.gathering.outlines import Outlines, lacking
from gridsieve.gathering.thinning import Thinner
from gridsieve.records import log
from gridsieve.records.info import Gone, RunInfo
from gridsieve.records.observations import Broken, Judged, Note, Thinned
from gridsieve.records.orders import Injected
from gridsieve.records.segment import KeySpan, Start
from gridsieve.scenario.model import Scenario
from gridsieve.system import workers as pools
from gridsieve.system.caching import cached_property
from gridsieve.system.rounds import NEVER

STRIDE_ROUNDS = 400  # fewer cost more: see journal/from-a-log-to-the-verdict.md
SILENT_S = 3.0  # without a new segment, after which a host's islands are taken up
_ROWS_PER_WORKER = 50_000  # below this, a worker costs more than it saves


class Holdings(Struct):
    """What one judge has."""

    spans: list[KeySpan]
    judged: dict[int, int]  # rounds, by island


class Closing(Struct):
    """How the run went, by all logs together. A judge is to finish these islands by it."""

    islands: list[int]
    outlines: Outlines
    gathered: list[RunInfo] = []  # as ``History`` takes these two
    saved: list[Injected] = []
    restarts: list[Gone] = []  # as ``Course`` takes them
    disks: list[Disk] = []

    def course(self, planned: Scenario) -> Course:
        return Course(planned, History(self.outlines, self.gathered, self.saved), self.restarts)


class Follower:
    """A host's judge. All that it knows is in the log, so a new one only takes longer."""

    def __init__(
        self,
        folder: Path,
        scenario: Scenario | None,
        workers: int | None = None,
        only: int | None = None,
    ) -> None:
        """With ``only``, it follows no files but those that this host writes."""
        self.again = 0  # how often an island had to be judged anew
        self._given, self._workers = scenario, workers
        self._folder, self._logs = folder, Logs(folder, only)
        self._added: log.Log | None = None
        self._passes: dict[int, JudgePass] = {}
        self._course: Course | None = None
        self._grew: dict[int, float] = {}  # by host: when its log last did
        self._reached: dict[int, int] = {}  # and its rounds at the last step
        self._quiet: set[int] = set()  # the hosts whose logs had stopped growing by then
        self._filled_by = 0.0
        self._told: set[tuple[int, str]] = set()

    @cached_property
    def _scenario(self) -> Scenario:
        return self._given or shared.planned(self._logs.files)

    @property
    def judged(self) -> dict[int, int]:
        """Rounds, by island. Those after its last row do not count."""
        return {number: min(one.judge.judged, one.reach) for number, one in self._passes.items()}

    def follow(self, host: int, now: float) -> Iterator[Broken | Judged | Thinned | Note | None]:
        """Judge what is due on this host. It yields often, and may be left at any yield.

        Each promise that breaks is told once for each island.
        """
        self._grew |= dict.fromkeys(self._logs.update(), now)
        for entry in self._logs.unseen if self._scenario.disk_budget_gb else ():
            self._thinner.see(entry)
        if host in self._logs.filling:  # its backup is handing its log back, checkpoints and all
            self._filled_by = now + SILENT_S
        if now < self._filled_by:
            return
        lasts = self._logs.lasts
        quiet = {at for at in lasts if now > self._grew[at] + SILENT_S}
        reached = {at: one.rounds for at, one in lasts.items()}
        gained = max((reached[at] - self._reached.get(at, 0) for at in reached), default=0)
        if gained < STRIDE_ROUNDS and quiet <= self._quiet:
            return
        self._quiet, self._reached = quiet, reached
        lost = {at for at in quiet if at != host and not lasts[at].end}
        if (history := History(outlines := self._logs.outlines)).start is None:
            return
        course = self._course = Course(self._scenario, history, earlier=self._course)
        ran_on = (one for one in course.info.gone if not one.last_moments)
        down = lost - {one.host for one in ran_on if one.until > reached.get(one.host, 0)}
        numbers = [
            number
            for number in range(len(course.parts))
            if lasts.keys() >= set(judges := course.judges(number))
            and next((at for at in judges if at not in lost), host) == host
        ]
        self._passes = {number: self._passes[number] for number in self._passes.keys() & numbers}
        while numbers:
            if not self._all_go_on(numbers, course) and self._logs.unfolded() is not outlines:
                history = History(outlines := self._logs.outlines)
                course = self._course = Course(self._scenario, history, earlier=course)
            for group in self._groups(numbers, course):
                settled = _settled(course, group[0].number, lost)
                if down.issuperset(course.hosts(group[0].number)):  # or the close would take long
                    settled = max(settled, reached.get(host, 0) - 2 * STRIDE_ROUNDS)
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
            own = {
                at: one
                for at, one in self._passes.items()
                if host in course.hosts(at) and not one.resuming
            }
            hosts = {at for number in own for at in course.hosts(number)}
            if controllers := sum(map(course.controllers, hosts)):
                orders = self._thinner.order(hosts, controllers, own)
                yield from orders or self._thinner.warning(hosts, controllers, reached[host])

    @cached_property
    def _thinner(self) -> Thinner:
        return Thinner(self._scenario)

    def holdings(self) -> Holdings:
        self._logs.update()
        return Holdings(self._logs.outlines.spans, self.judged)

    def start(self) -> Start | None:
        """Any one, with the scenario's files."""
        starts = (one.start for one in self._logs.outlines.telling if one.start)
        return next((replace(one, files=self._logs.files) for one in starts), None)

    def outlines(self, spans: list[KeySpan]) -> Outlines:
        """Of some of the spans that it holds. Their starts lack the fleet, as all have the same."""
        return self._logs.unfolded().within(spans).with_fleet(Start(engine=""))

    def frames(self, spans: list[KeySpan]) -> list[bytes]:
        return [entry.frame() for entry in self._logs.locate(spans)]

    def add(self, frames: list[bytes]) -> None:
        """Segments that only other hosts had."""
        key = log.head(frames[0]).key
        self._added = self._added or log.Log(self._folder, key.host, key.incarnation, sync=False)
        self._added.append(*frames)

    def close(self, closing: Closing) -> list[IslandResult]:
        """Its folder must have every segment of these islands that the closing lists."""
        self._logs.update()
        if self._logs.legacy:  # what it did not record is rebuilt from the tables
            raise SimulatorError("a log of an older release can be judged only from its tables")
        course, judged = closing.course(self._scenario), self.judged
        rows = sum(
            (course.rounds(number) - judged.get(number, 0)) * self._scenario.islands[number].size
            for number in closing.islands
        )
        count = min(self._workers or pools.cores(), 1 + max(rows, 0) // _ROWS_PER_WORKER)
        tasks = shares(course, closing.islands, count)
        done = pools.each(lambda task: self._close(task, course, closing.disks), tasks, count)
        return [result for results in done for result in results]

    def records(self, closing: Closing) -> dict[int, IslandRecords]:
        """After ``close``. They are read from the log again, as they grow with the run."""
        course, entries = closing.course(self._scenario), log.index([self._folder])
        return record(course, closing.islands, entries, closing.disks, self._workers)[1]

    def _close(
        self, numbers: list[int], course: Course, disks: Sequence[Disk]
    ) -> list[IslandResult]:
        done: dict[int, IslandResult] = {}
        while numbers:
            for group in self._groups(numbers, course):
                for _ in self._feed(group, course, NEVER):
                    pass
                done |= {one.number: one.close(disks) for one in group if not one.stale}
            numbers = [number for number in numbers if _is_spoiled(self._passes[number])]
        for number in done:  # in a worker, this leaves them open for another closing
            del self._passes[number]
        return list(done.values())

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
            groups[course.hosts(number), *one.fed].append(one)
        return groups.values()

    def _begin(self, number: int, course: Course, spoiled: JudgePass | None) -> JudgePass:
        """From the furthest checkpoint that is not known to be wrong."""
        for checkpoint in self._logs.checkpoints(number):
            if lacking(checkpoint.fed, course.segments(number)):
                continue
            if spoiled and spoiled.refutes(checkpoint):
                self._logs.discard(number, checkpoint)
            elif not (resumed := JudgePass(number, course, spoiled, checkpoint)).stale:
                return resumed
        return JudgePass(number, course, spoiled)

    def _feed(self, group: list[JudgePass], course: Course, settled: int) -> Iterator[None]:
        wanted = lacking(course.segments(group[0].number), group[0].fed)
        return feed(group, self._logs.locate(wanted), settled)

    def _findings(self, one: JudgePass) -> Iterator[Broken]:
        for promise, first in one.judge.broken().items():
            if (one.number, promise) not in self._told:
                self._told.add((one.number, promise))
                words = f"{first.words} (so far)"  # an incident may go on, and grow worse
                yield Broken(first.round, first.node, first.island, promise, words)


def _is_spoiled(one: JudgePass) -> bool:
    return one.stale or one.revised


def _settled(course: Course, number: int, lost: set[int]) -> int:
    """The round before which no more rows are expected from hosts that keep up."""
    reached = dict.fromkeys(course.hosts(number), 0)
    for life in course.history.incarnations.values():
        if life.host in reached and life.rounds - SETTLING_ROUNDS > life.first_round:
            reached[life.host] = life.rounds - SETTLING_ROUNDS
    awaited = [rounds for host, rounds in reached.items() if host not in lost] or reached.values()
    return max(min(awaited), max(reached.values()) - 2 * STRIDE_ROUNDS)
