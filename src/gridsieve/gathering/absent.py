"""A run folder without some islands' long tables, which stay in their hosts' logs.

It has all else, and keeps the verdict that the hosts gave. An island's tables can be added later,
from the ledger and that island's own segments.
"""

import shutil
import zlib
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.errors import SimulatorError
from gridsieve.gathering import conclusion, copies, history, quorum, shared, sources
from gridsieve.gathering import draft as drafts
from gridsieve.gathering.conclusion import Conclusion, Outcome, Segments
from gridsieve.gathering.course import Course, thinned_rows
from gridsieve.gathering.follower import Follower
from gridsieve.gathering.island import IslandResult, record
from gridsieve.gathering.outlines import Outlines
from gridsieve.gathering.sources import Sources
from gridsieve.judge.verdict import Verdict
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Damaged, NoMajority
from gridsieve.legacy.hostlogs import run as old_runs
from gridsieve.legacy.hostlogs.segment import with_rounds
from gridsieve.records import log
from gridsieve.records.faults import THINNED
from gridsieve.records.info import RunInfo, saved_info
from gridsieve.records.mirror import read_ledger
from gridsieve.records.payload import Payload
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import KeySpan, joined, lacking
from gridsieve.runfolder import manifest, names, series
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.place import Place
from gridsieve.system import folders
from gridsieve.system.unpacking import inflate

_FILE = Path(FOLDER, names.GIVEN)
_UNJUDGED = (
    "{folder}: its verdict is out of date, as the logs now have more rounds. A new one "
    "needs all logs that the old one had. Add those, or gather what is here into a new folder"
)
_LACKING = (
    "{folder}: the log of {hosts} is damaged, or not all here, so its islands get no tables. "
    "Add a whole copy, or gather what is here into a new folder"
)


Wanted = dict[int, list[KeySpan]]  # by island, the segments that its outcome rests on
Tables = Callable[[Wanted, Path], None]  # puts those islands' long tables and tapes into a folder


class Lacking(SimulatorError):
    """What is at hand does not suffice to seal a folder without its tables."""


class _Given(msgspec.Struct):
    verdict: Verdict
    files: dict[str, bytes]  # of the scenario, as it was before round 0
    segments: list[list[KeySpan]] = []  # by island
    closing: msgspec.Raw = msgspec.Raw(b"\xc0")  # what older releases have in their place


def seal(
    folder: Path,
    planned: Scenario,
    ledger: Ledger,
    segments: Segments,
    parts: Sequence[Path] = (),
    tables: Tables | None = None,
) -> RunInfo:
    """Finish the folder of a run that has its verdict. Without ``tables``, all islands are absent.

    A host that was alone has left the stores and the short rows in its log, here or in a part.
    """
    assert ledger.verdict is not None
    concluded = Conclusion.decode(ledger.verdict.payload)
    outcomes = {number: Outcome.decode(data) for number, data in concluded.outcomes.items()}
    conclusion.read_outcomes(ledger, segments, outcomes)
    if len(outcomes) < len(planned.islands):
        raise Lacking("the run's store has lost an outcome that its verdict rests on")
    if bare := [number for number, one in outcomes.items() if one.records is None]:
        found, entries = sources.find(folder, parts)
        course = Course(found.history(planned))
        if any(lacking(outcomes[at].run.segments, found.outlines.spans) for at in bare):
            raise Lacking(f"{folder}: the logs here lack a part of the run")
        for number, records in record(course, bare, entries, [], None)[1].items():
            outcomes[number].records = records
    files = _logged_files(ledger, segments) or {
        "scenario.toml": scenarios.dumps(planned).encode(),
        **dict(scenarios.attachments(planned)),
    }
    return _seal(folder, planned, files, ledger, concluded, outcomes, tables)


def _logged_files(ledger: Ledger, segments: Segments) -> dict[str, bytes]:
    """The scenario and the user's code, which each epoch of the first island logs as it begins."""
    for span in ledger.islands[0].spans:
        with suppress(FileNotFoundError, NoMajority):  # that log is lost
            for number in span.segments:
                with suppress(Damaged):
                    for frame in Payload.decode(segments(span.writer, number).payload).frames:
                        if (start := log.outline(frame).start) and start.files:
                            return start.files
    return {}


def seal_cut_short(folder: Path, workers: int | None, parts: Sequence[Path] = ()) -> Conclusion:
    """The same, for a run that has come to no verdict. The parts may add only stores."""
    found = sources.find(folder, parts)[0]
    is_short = found.folders != [folder] and (
        len(found.ledgers[folder]) < len(found.ledger)
        or lacking(found.outlines.spans, log.index([folder]).spans())
    )
    if is_short or not found.outlines.files:
        raise Lacking("its own log does not have all of the run")
    planned = shared.planned(found.outlines.files)
    judge, numbers = Follower(folder, planned, workers), [*range(len(planned.islands))]
    disks = found.disks(found.history(planned).scenario.events)
    outcomes = judge.close(numbers, disks, with_records=True)
    unread = quorum.unread(found.folders, found.ledger, planned)
    concluded = conclusion.of_outcomes(planned, found.ledger, outcomes, unread)
    _seal(folder, planned, found.outlines.files, found.ledger, concluded, outcomes)
    return concluded


def _seal(
    folder: Path,
    planned: Scenario,
    files: dict[str, bytes],
    ledger: Ledger,
    concluded: Conclusion,
    outcomes: Mapping[int, Outcome],
    tables: Tables | None = None,
) -> RunInfo:
    own = [outcomes[number] for number in range(len(planned.islands))]
    spans, info = [one.run.segments for one in own], replace(concluded.info)
    if tables is None:
        info.complete, info.segments = False, joined(span for one in spans for span in one)
        info.absent = [island.name for island in planned.islands]
    scenario = conclusion.as_run(planned, ledger, info)
    records = {one.result.number: one.records for one in own if one.records}
    results = list(map(_as_thinned, scenarios.split(planned), own))
    drafts.resume(folder, {}, sync=True)
    with drafts.begun(folder) as draft:
        if tables is not None:
            tables(dict(enumerate(spans)), draft)
        else:
            series.write_empty(draft, scenario.islands)
            given = _Given(concluded.verdict, files, spans)
            folders.make(folder / FOLDER)
            folders.replace(folder / _FILE, zlib.compress(msgspec.msgpack.encode(given)))
        for one in records.values():
            copies.write(draft, one.stores)
        shared.write_scenario(draft, files)
        shared.write(draft, planned, scenario, info, results, records)
        manifest.write(draft, sync=True)
        drafts.move_in(draft, sync=True)
    return info


def _as_thinned(part: Scenario, outcome: Outcome) -> IslandResult:
    """Its judge saw rounds that its tables will lack."""
    result = outcome.result
    faults = [fault for fault in result.measured.faults if fault.kind != THINNED]
    faults += thinned_rows(part, outcome.run.thinned)
    return replace(result, measured=result.measured._replace(faults=faults))


def make_tables(
    folder: Path, planned: Scenario, wanted: Wanted, out: Path, workers: int | None
) -> None:
    """From the logs and the ledger in one host's folder. Stores come with them."""
    entries = log.index([folder])
    found = history.read(Outlines.of_all(entries), read_ledger(folder), planned)
    if any(lacking(spans, found.tracks[number].segments) for number, spans in wanted.items()):
        raise FileNotFoundError(f"{folder}: the logs here lack a part of the run")
    record(Course(found), list(wanted), entries, [], workers, out)


def fill(
    found: Sources,
    info: RunInfo,
    entries: log.Index,
    islands: Collection[str] | None,
    workers: int | None,
    *,
    sync: bool,
    note: Callable[[str], object],
) -> RunInfo:
    """Add the long tables of these islands, or of any, if all their segments are here."""
    folder, held = found.folders[0], entries.spans()
    given = _read(folder)
    planned = shared.planned(given.files)
    course = Course(
        found.history(planned) if given.segments else old_runs.as_sealed(given.closing, planned)
    )
    needed = given.segments or [track.segments for track in course.tracks]
    course.info.rounds_run = info.rounds_run  # by which the tables are cut into files
    wanted = require_known(folder, planned, info.absent if islands is None else islands) & {
        *info.absent
    }
    numbers = {one.name: at for at, one in enumerate(planned.islands) if one.name in wanted}
    if unjudged(info, held):
        raise SimulatorError(_UNJUDGED.format(folder=folder))
    if short := [name for name, number in numbers.items() if lacking(needed[number], held)]:
        note(_LACKING.format(folder=folder, hosts=", ".join(keepers(info, short))))
    numbers = {name: number for name, number in numbers.items() if name not in short}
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
    """Those of these segments that an incomplete folder was not made of, and that could count.

    Once all islands have ended, the ledger names all that count.
    """
    if info.has_epochs and not any(0 in cell.epochs[-1].lost for cell in info.cells):
        return []
    return with_rounds(lacking(held, info.segments))


def is_behind(folder: Path, parts: Iterable[Path]) -> bool:
    """Whether the folder was gathered before these parts of its run had logged all their rounds."""
    if (info := saved_info(folder)) is None or info.complete:
        return False
    logs = (log.index([part]) for part in parts)
    return any(own.run.hex() == info.run and unjudged(info, own.spans()) for own in logs)


def verdict(folder: Path) -> Verdict:
    """The one that the hosts gave."""
    return _read(folder).verdict


def keepers(info: RunInfo, islands: Collection[str] | None = None) -> list[str]:
    """The hosts that have logged these islands, or the absent ones."""
    wanted = set(info.absent if islands is None else islands)
    if info.has_epochs:
        cells = (cell for cell in info.cells if wanted.intersection(cell.islands))
        return list(dict.fromkeys(one.hosts[0] for cell in cells for one in cell.epochs))
    return old_runs.keepers(info, wanted)


def require_known(folder: Path, scenario: Scenario, islands: Collection[str]) -> set[str]:
    known = [island.name for island in scenario.islands]
    return {Place(str(folder)).choose("island", name, known) for name in islands}


def _read(folder: Path) -> _Given:
    try:
        data = inflate((folder / _FILE).read_bytes(), folder / _FILE)
        return msgspec.msgpack.decode(data, type=_Given)
    except (ValueError, zlib.error):
        advice = "Gather all hosts' logs to do without it"
        raise SimulatorError(f"{folder / _FILE}: this is damaged. {advice}") from None
