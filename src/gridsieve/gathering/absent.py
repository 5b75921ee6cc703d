"""A run folder without some islands' long tables, which stay in their hosts' logs.

It has all else, and keeps the verdict that the hosts gave. Any island's tables can be added later.
They are made by the very outlines that the verdict rests on, so they fit the folder's other files.
"""

import shutil
import zlib
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridsieve.errors import SimulatorError
from gridsieve.gathering import copies, shared
from gridsieve.gathering import draft as drafts
from gridsieve.gathering.conclusion import Closings, Conclusion, Judge, ask_each
from gridsieve.gathering.course import Course
from gridsieve.gathering.follower import Closing
from gridsieve.gathering.island import IslandRecords, IslandResult, record
from gridsieve.gathering.outlines import lacking
from gridsieve.judge.verdict import Verdict
from gridsieve.records import log
from gridsieve.records.faults import THINNED
from gridsieve.records.info import RunInfo, saved_info
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import AFTER_THE_END, KeySpan, Start, to_spans
from gridsieve.runfolder import manifest, names, series
from gridsieve.scenario.place import Place
from gridsieve.system import folders
from gridsieve.system.unpacking import inflate

_FILE = Path(FOLDER, names.GIVEN)
_UNJUDGED = (
    "{folder}: its verdict is out of date, as the log of {hosts} now has more rounds. A new one "
    "needs all logs that the old one had. Add those, or gather what is here into a new folder"
)
_LACKING = (
    "{folder}: the log of {hosts} is damaged, or not all here, so its islands get no tables. "
    "Add a whole copy, or gather what is here into a new folder"
)


class _Given(msgspec.Struct):
    verdict: Verdict
    closing: Closing
    files: dict[str, bytes]  # of the scenario, as it was before round 0


def seal(concluded: Conclusion, *, sync: bool = True) -> RunInfo:
    """Finish the folder with every island absent. The judges send the stores and the short rows."""
    course, found, folder = concluded.course, concluded.sources, concluded.sources.folders[0]
    info = replace(concluded.info, complete=False, segments=found.outlines.spans)
    info.absent = [island.name for island in course.scenario.islands]
    drafts.resume(folder, found.disk(folder).replaced, sync=sync)
    with drafts.begun(folder) as draft:

        def fetch(judge: Judge) -> dict[int, IslandRecords]:
            records = judge.records(concluded.closings[judge])
            for own in records.values():
                try:
                    copies.write(draft, own.stores)
                except OSError as error:  # which would pass for the loss of that judge
                    raise SimulatorError(f"{folder}: {error.strerror}") from error
                own.stores.clear()
            return records

        answers = ask_each(list(concluded.closings), fetch).values()
        records = {number: own for answer in answers for number, own in answer.items()}
        if len(records) < len(course.parts):
            raise SimulatorError("a host has stopped answering")
        shared.write_scenario(draft, concluded.files)
        results = [_as_thinned(course, result) for result in concluded.results]
        shared.write(draft, course, info, results, dict(sorted(records.items())))
        series.write_empty(draft, course.scenario.islands)
        closing = Closings(found, course).of([*range(len(course.parts))])
        given = _Given(concluded.verdict, replace(closing, disks=[]), concluded.files)
        folders.make(folder / FOLDER, sync=sync)
        folders.replace(folder / _FILE, zlib.compress(msgspec.msgpack.encode(given)), sync=sync)
        manifest.write(draft, sync=sync)
        drafts.move_in(draft, sync=sync)
    return info


def _as_thinned(course: Course, result: IslandResult) -> IslandResult:
    """Its judge saw rounds that its tables will lack."""
    faults = [fault for fault in result.measured.faults if fault.kind != THINNED]
    faults += course.thinned_rows(result.number, course.thinned(result.number))
    return replace(result, measured=result.measured._replace(faults=faults))


def fill(
    folder: Path,
    info: RunInfo,
    entries: log.Index,
    islands: Collection[str] | None,
    workers: int | None,
    *,
    sync: bool,
    note: Callable[[str], object],
) -> RunInfo:
    """Add the long tables of these islands, or of any, if all their segments are here."""
    given, held = _read(folder), to_spans(entries)
    course = given.closing.course(shared.planned(given.files))
    wanted = _wanted(folder, info, info.absent if islands is None else islands)
    numbers = {one.name: at for at, one in enumerate(course.scenario.islands) if one.name in wanted}
    if late := _names(info, unjudged(info, held)):
        raise SimulatorError(_UNJUDGED.format(folder=folder, hosts=late))
    gaps = {name: lacking(course.segments(number), held) for name, number in numbers.items()}
    if short := _names(info, [span for own in gaps.values() for span in own]):
        note(_LACKING.format(folder=folder, hosts=short))
    numbers = {name: number for name, number in numbers.items() if not gaps[name]}
    if not numbers:
        return info
    info = replace(info, absent=[name for name in info.absent if name not in numbers])
    with drafts.begun(folder) as draft:
        record(course, list(numbers.values()), entries, [], workers, draft)
        shutil.rmtree(draft / "state", ignore_errors=True)  # the folder's were chosen among more
        info.save(draft, sync=False)
        listed = manifest.listed(folder).items()
        kept = {name: digest for name, digest in listed if not (draft / name).exists()}
        manifest.write(draft, kept, sync=sync)
        drafts.move_in(draft, sync=sync)
    return info


def unjudged(info: RunInfo, held: list[KeySpan]) -> list[KeySpan]:
    """Those of these segments that hold rounds, and that an incomplete folder was not made of."""
    return [span for span in lacking(held, info.segments) if span[1] < AFTER_THE_END]


def is_behind(folder: Path, parts: Iterable[Path]) -> bool:
    """Whether the folder was gathered before these parts of its run had logged all their rounds."""
    if (info := saved_info(folder)) is None or info.complete:
        return False
    logs = (log.index([part]) for part in parts)
    return any(own.run.hex() == info.run and unjudged(info, own.spans()) for own in logs)


def _names(info: RunInfo, spans: list[KeySpan]) -> str:
    own = {span[0] for span in spans}
    return ", ".join(host.name for index, host in enumerate(info.hosts) if index in own)


def verdict(folder: Path) -> Verdict:
    """The one that the hosts gave."""
    return _read(folder).verdict


def segments(folder: Path, info: RunInfo, islands: Collection[str]) -> list[KeySpan]:
    """Those that these islands' tables are made of, if they are absent."""
    own = _hosts(info, _wanted(folder, info, islands))
    return [span for span in info.segments if span[0] in own]


def has_failed_host(info: RunInfo) -> bool:
    restarted = any(first for _, first, _, _ in info.segments)
    return restarted or not all(host.final for host in info.hosts)


def keepers(info: RunInfo) -> list[str]:
    """The hosts whose logs are needed. After a failure, any may have the only copy of a part."""
    if has_failed_host(info):
        return [host.name for host in info.hosts]
    return [info.hosts[index].name for index in _hosts(info, info.absent)]


def _hosts(info: RunInfo, islands: Collection[str]) -> list[int]:
    """Those that have logged any of these islands."""
    return [
        index
        for index, host in enumerate(Start.as_announced(info).hosts)
        if not host.touched().isdisjoint(islands)
    ]


def _wanted(folder: Path, info: RunInfo, islands: Collection[str]) -> set[str]:
    known = [name for host in info.hosts for name in host.islands]
    return {Place(str(folder)).choose("island", name, known) for name in islands} & {*info.absent}


def _read(folder: Path) -> _Given:
    try:
        data = inflate((folder / _FILE).read_bytes(), folder / _FILE)
        return msgspec.msgpack.decode(data, type=_Given)
    except (ValueError, zlib.error):
        advice = "Gather all hosts' logs to do without it"
        raise SimulatorError(f"{folder / _FILE}: this is damaged. {advice}") from None
