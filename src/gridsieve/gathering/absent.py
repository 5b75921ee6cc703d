"""A run folder without some islands' long tables, which stay in their hosts' logs.

It has all else, and keeps the verdict that the hosts gave. Any island's tables can be added later.
They are made by the very outlines that the verdict rests on, so they fit the folder's other files.
"""

import shutil
import zlib
from collections.abc import Collection
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridsieve.errors import SimulatorError
from gridsieve.gathering import copies, shared
from gridsieve.gathering import draft as drafts
from gridsieve.gathering.conclusion import Closings, Conclusion, Judge, ask_each
from gridsieve.gathering.follower import Closing
from gridsieve.gathering.island import IslandRecords, record
from gridsieve.gathering.outlines import lacking
from gridsieve.judge.verdict import Verdict
from gridsieve.records import log
from gridsieve.records.info import RunInfo
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import KeySpan, Start, to_spans
from gridsieve.runfolder import manifest, names, series
from gridsieve.scenario.place import Place
from gridsieve.system import folders

_FILE = Path(FOLDER, names.GIVEN)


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
                copies.write(draft, own.stores)
                own.stores.clear()
            return records

        answers = ask_each(list(concluded.closings), fetch).values()
        records = {number: own for answer in answers for number, own in answer.items()}
        if len(records) < len(course.parts):
            raise SimulatorError("a host has stopped answering")
        shared.write_scenario(draft, concluded.files)
        shared.write(draft, course, info, concluded.results, dict(sorted(records.items())))
        series.write_empty(draft, course.scenario.islands)
        closing = Closings(found, course).of([*range(len(course.parts))])
        given = _Given(concluded.verdict, replace(closing, disks=[]), concluded.files)
        folders.make(folder / FOLDER, sync=sync)
        folders.replace(folder / _FILE, zlib.compress(msgspec.msgpack.encode(given)), sync=sync)
        manifest.write(draft, sync=sync)
        drafts.move_in(draft, sync=sync)
    return info


def fill(
    folder: Path,
    info: RunInfo,
    entries: log.Index,
    islands: Collection[str] | None,
    workers: int | None,
    *,
    sync: bool,
) -> RunInfo:
    """Add the long tables of these islands, or of any, if all their segments are here."""
    given, held = _read(folder), to_spans(entries)
    course = given.closing.course(shared.planned(given.files))
    wanted = _wanted(folder, info, info.absent if islands is None else islands)
    numbers = {
        island.name: number
        for number, island in enumerate(course.scenario.islands)
        if island.name in wanted and not lacking(course.segments(number), held)
    }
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


def verdict(folder: Path) -> Verdict:
    """The one that the hosts gave."""
    return _read(folder).verdict


def segments(folder: Path, info: RunInfo, islands: Collection[str]) -> list[KeySpan]:
    """Those that these islands' tables are made of, if they are absent."""
    own = hosts(info, _wanted(folder, info, islands))
    return [span for span in info.segments if span[0] in own]


def hosts(info: RunInfo, islands: Collection[str]) -> list[int]:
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
        return msgspec.msgpack.decode(zlib.decompress((folder / _FILE).read_bytes()), type=_Given)
    except (ValueError, zlib.error):
        advice = "Gather all hosts' logs to do without it"
        raise SimulatorError(f"{folder / _FILE}: this is damaged. {advice}") from None
