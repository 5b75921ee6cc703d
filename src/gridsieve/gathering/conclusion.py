"""The verdict on a run that has ended, from judges that went along with it.

No row passes through here. The judges' outlines are united, each judge finishes its islands by
that, and their outcomes are merged. Only segments that a judge lacks are handed on.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Protocol, TypeVar

from msgspec.structs import replace

from gridsieve.errors import SimulatorError
from gridsieve.gathering import shared, sources
from gridsieve.gathering.copies import Disk
from gridsieve.gathering.course import Course
from gridsieve.gathering.follower import Closing, Follower, Holdings
from gridsieve.gathering.island import IslandRecords, IslandResult, summed_up
from gridsieve.gathering.judged import fault_spans
from gridsieve.gathering.outlines import Outlines, lacking
from gridsieve.gathering.sources import Sources
from gridsieve.judge.fleet import Fleet, merge
from gridsieve.judge.verdict import Verdict
from gridsieve.records.info import PublicKeys, Rival, RunInfo, no_rival, saved_info
from gridsieve.records.observations import Offered, OrderPosted
from gridsieve.records.segment import KeySpan, Segment, Start, from_spans, to_spans
from gridsieve.scenario.model import Scenario
from gridsieve.system.caching import cached_property

_FRAMES_AT_ONCE = 16

T = TypeVar("T")


class Judge(Protocol):
    """A ``Follower``, wherever it runs. One that cannot be reached raises ``OSError``."""

    def holdings(self) -> Holdings: ...

    def start(self) -> Start | None: ...

    def outlines(self, spans: list[KeySpan]) -> Outlines: ...

    def frames(self, spans: list[KeySpan]) -> list[bytes]: ...

    def add(self, frames: list[bytes]) -> None: ...

    def close(self, closing: Closing) -> list[IslandResult]: ...

    def records(self, closing: Closing) -> dict[int, IslandRecords]: ...


@dataclass
class Conclusion:
    verdict: Verdict
    info: RunInfo
    sources: Sources
    files: dict[str, bytes]  # of the scenario, as it was before round 0
    course: Course
    closings: dict[Judge, Closing]
    results: list[IslandResult]

    def stands(self, folder: Path) -> bool:
        """Whether the folder was gathered from the same segments. A late host may have had more."""
        saved = saved_info(folder)
        return saved is not None and saved.tells_the_same(self.info)


def conclude(
    folder: Path,
    scenario: Scenario | None,
    running: Mapping[Path, Judge],
    parts: Sequence[Path] = (),
    rival: Callable[[], Rival] = no_rival,
) -> Conclusion:
    """``running`` has the judges by their hosts' folders. A lost host's folder may be here too."""
    places, mark = sources.locate(folder, parts)
    unread = (Follower(one, scenario) for one in places if one not in running)
    judges = [*running.values(), *unread]
    while held := ask_each(judges, lambda judge: judge.holdings()):
        shares = _share_out(held)
        told = ask_each(list(shares), partial(_outlines, shares))
        if len(told) < len(shares):
            judges = [judge for judge in held if judge in told or judge not in shares]
            continue
        start = next(filter(None, (judge.start() for judge in held)), Start(engine="live"))
        found = Sources(places, mark, Outlines.union(*told.values()).with_fleet(start))
        files = found.history.files = start.files
        sources.check(found)
        tabled = (span for info in found.gathered for span in info.segments)
        if not files or lacking(tabled, found.outlines.spans):
            raise SimulatorError("the hosts that answer lack a part of the log")
        course = Course(
            scenario or shared.planned(files), found.history, sources.lost_restarts(found)
        )
        course.contest(rival)
        assigned = _assign(course, held).items()
        closing = Closings(found, course)
        closings = {judge: closing.of(numbers) for judge, numbers in assigned}
        done = ask_each(list(closings), partial(_close, course, closings, held))
        if len(done) == len(closings):
            results = sorted(chain(*done.values()), key=lambda result: result.number)
            return Conclusion(*_merge(course, results), found, files, course, closings, results)
        judges = [judge for judge in held if judge in done or judge not in closings]
    raise SimulatorError("no judge has answered")


def supply(judge: Judge, needed: Iterable[KeySpan], held: Mapping[Judge, Holdings]) -> None:
    """Give a judge those of these segments that it lacks, and that another has."""
    wanted = lacking(needed, held[judge].spans)
    for holder, holdings in held.items() if wanted else ():
        rest = lacking(wanted, holdings.spans)
        keys, wanted = list(from_spans(lacking(wanted, rest))), rest
        for first in range(0, len(keys), _FRAMES_AT_ONCE):
            judge.add(holder.frames(to_spans(keys[first : first + _FRAMES_AT_ONCE])))


def ask_each(judges: list[Judge], ask: Callable[[Judge], T]) -> dict[Judge, T]:
    """The answers of those that can be reached."""
    answers, pool = {}, ThreadPoolExecutor(max(len(judges), 1), "judges")
    asked = {judge: pool.submit(ask, judge) for judge in judges}
    pool.shutdown(wait=False)  # Ctrl-C is not to wait for them
    for judge, answer in asked.items():
        with suppress(OSError):
            answers[judge] = answer.result()
    return answers


def _share_out(held: Mapping[Judge, Holdings]) -> dict[Judge, list[KeySpan]]:
    """Who is to send the outlines of which spans. Many hold copies, and one of each will do."""
    shares, sent = defaultdict(list), defaultdict[int, list[KeySpan]](list)
    offers = [(span, judge) for judge, own in held.items() for span in own.spans]
    for span, judge in sorted(offers, key=lambda offer: -offer[0][3]):
        if lacking([span], sent[span[0]]):
            sent[span[0]].append(span)
            shares[judge].append(span)
    return {judge: shares[judge] for judge in held if judge in shares}


def _outlines(shares: Mapping[Judge, list[KeySpan]], judge: Judge) -> Outlines:
    return judge.outlines(shares[judge])


def _assign(course: Course, held: Mapping[Judge, Holdings]) -> dict[Judge, list[int]]:
    """Each island goes to the judge that has got furthest with it, or else has most of it."""
    holders = defaultdict[int, Counter[Judge]](Counter)  # segments, by the host that cut them
    for judge, own in held.items():
        for host, _, _, count in own.spans:
            holders[host][judge] += count
    assigned: dict[Judge, list[int]] = {judge: [] for judge in held}
    for number in range(len(course.parts)):
        counts = sum((holders[host] for host in course.hosts(number)), Counter[Judge]())
        merits = {
            judge: (held[judge].judged.get(number, -1), count, -len(assigned[judge]))
            for judge, count in counts.items()
        }
        assigned[max(merits, key=merits.__getitem__, default=next(iter(held)))].append(number)
    return {judge: numbers for judge, numbers in assigned.items() if numbers}


def _close(
    course: Course, closings: Mapping[Judge, Closing], held: Mapping[Judge, Holdings], judge: Judge
) -> list[IslandResult]:
    own = closings[judge]
    supply(judge, {span for number in own.islands for span in course.segments(number)}, held)
    return judge.close(own)


class Closings:
    """Each tells all of its islands' own cells, and of the others only how far they got."""

    def __init__(self, found: Sources, course: Course) -> None:
        self._found, self._course, self._restarts = found, course, sources.lost_restarts(found)
        self._whole: dict[int, list[Segment]] = defaultdict(list)  # by host
        for one in found.outlines.telling:
            self._whole[one.key.host].append(replace(one, start=None))
        brief = replace(found.outlines, telling=list(map(_brief, found.outlines.telling)))
        self._brief = Outlines.union(brief).telling

    def of(self, numbers: list[int]) -> Closing:
        found, course, start = self._found, self._course, self._found.history.start
        assert start is not None
        own = {host for number in numbers for host in course.hosts(number)}
        unsure = [host for at, host in enumerate(course.info.hosts) if at in own and not host.final]
        nodes = [node for host in unsure for node in host.nodes]
        disks = [disk.carried(nodes) for disk in self._disks] if nodes else []
        own = own.union(*(start.cell_of(host).hosts for host in own))
        telling = [one for one in self._brief if one.key.host not in own]
        telling += [one for host in own for one in self._whole[host]]
        telling.sort(key=lambda one: one.key)
        hosts = [one if at in own else replace(one, nodes=[]) for at, one in enumerate(start.hosts)]
        known, islands = found.history.keys, [course.scenario.islands[one] for one in numbers]
        keys = PublicKeys(
            nodes=_of(known.nodes, (node for island in islands for node in island.nodes)),
            operators=_of(known.operators, (island.name for island in islands)),
        )
        lives = found.history.incarnations
        at = next(at for at, s in enumerate(telling) if (s.key.host, s.key.incarnation) in lives)
        telling[at] = replace(telling[at], start=replace(start, keys=keys, hosts=hosts))
        outlines = replace(found.outlines, telling=telling)
        return Closing(numbers, outlines, found.gathered, found.saved, self._restarts, disks)

    @cached_property
    def _disks(self) -> list[Disk]:
        return self._found.disks(self._course.scenario.events)


def _of(keys: dict[str, str], names: Iterable[str]) -> dict[str, str]:
    return {name: keys[name] for name in names if name in keys}


def _brief(outline: Segment) -> Segment:
    kept = [seen for seen in outline.observations if isinstance(seen, Offered | OrderPosted)]
    return replace(outline, start=None, observations=kept, written=b"", paces=[])


def _merge(course: Course, results: list[IslandResult]) -> tuple[Verdict, RunInfo]:
    if lost := [name for result in results for name in result.lost_stores]:
        raise SimulatorError(f"{lost[0]} is lost")
    info = summed_up(course.info, results)
    faults = fault_spans(fault for result in results for fault in result.measured.faults)
    outcomes = (result.outcome for result in results if result.outcome)
    return merge(Fleet(course.scenario, info, faults), outcomes), info
