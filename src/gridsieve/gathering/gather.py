"""Make a run folder from the union of its logs. Nothing else writes a table.

The result depends on the set of segments and stores: not on their order, on which folder held
which, on the number of workers or on the clock. All that is given is checked first, and the
records are then made in a draft. That replaces only records that hold no more than it does. The
logs stay until the manifest is synced, so gathering can be cut short and repeated.
"""

from collections.abc import Callable, Collection, Sequence
from functools import partial
from pathlib import Path

from gridsieve import scenario as scenarios
from gridsieve.errors import InputError
from gridsieve.gathering import absent, copies, quorum, shared, tabling
from gridsieve.gathering import draft as drafts
from gridsieve.gathering.conclusion import Conclusion
from gridsieve.gathering.course import Course
from gridsieve.gathering.island import record, summed_up
from gridsieve.gathering.sources import Sources, find, saved_keys, scenario_files
from gridsieve.judge import outside, saved
from gridsieve.ledger.state import Ledger
from gridsieve.legacy.folders import is_format_1
from gridsieve.records import log
from gridsieve.records.info import RunInfo, saved_info
from gridsieve.records.mirror import adopt_ledger
from gridsieve.records.raw import FOLDER
from gridsieve.records.saved import image_of
from gridsieve.records.segment import Segment, lacking
from gridsieve.runfolder import manifest, names, published, removal
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

_KEPT = (
    "{folder}: its tables have rows that these logs lack or overrule, so they stay as they are. "
    "Name a PART that has those too, or gather these logs into a new folder"
)


def gather(
    folder: Path,
    parts: Sequence[Path] = (),
    *,
    islands: Collection[str] | None = None,
    scenario: Scenario | None = None,
    workers: int | None = None,
    sync: bool = True,
    note: Callable[[str], object] = str,
) -> RunInfo:
    """Finish ``folder`` from its own logs and those of ``parts``, which are only read.

    The caller holds ``folders.running``. It may pass the folder's ``scenario``, to save a reading.
    If islands are absent from the folder, it may name the ``islands`` to add.
    """
    found, entries = find(folder, parts)
    drafts.resume(folder, found.disk(folder).replaced, sync=sync)
    before, listed = saved_info(folder), manifest.listed(folder)
    altered = manifest.differences(folder, listed)
    kept = before or RunInfo(engine="unknown")
    if kept.absent and listed and "run.json" not in altered:
        outdated = lacking(found.outlines.spans, kept.segments) or entries.has_legacy
        if lacking(kept.segments, found.outlines.spans) or not (islands is None or outdated):
            _restore(found, entries, sync)
            return absent.fill(found, kept, entries, islands, workers, sync=sync, note=note)
    if not entries and (listed or kept.rounds_run or is_format_1(folder)):
        _restore(found, entries, sync)
        return kept
    restarts = bool(found.old and found.old.has_restarts)
    if kept.complete and listed and not restarts and not manifest.problems(folder):
        _remove_logs(folder, found.ledger, sync)
        return kept
    if "run.json" in altered:
        before = None

    stores = copies.digests(folder)
    with drafts.begun(folder) as draft:
        made = _make(draft, found, entries, before, altered, scenario, workers, sync)
        if made is None:
            _restore(found, entries, sync)
            if not kept.complete or restarts or manifest.problems(folder):
                note(_KEPT.format(folder=folder))
            return kept
        info, lost, in_place = made
        if not info.complete:
            _adopt(folder, found, entries, sync)
        manifest.write(draft, lost | in_place, sync=sync)
        drafted = manifest.listed(draft)
        if drafted == listed and altered.keys() <= lost.keys():
            drafts.discard(draft)
            arrived = not altered
        else:
            copies.spare_open(draft, stores)
            drafts.move_in(draft, sync=sync)
            arrived = info.complete and not manifest.differences(folder, drafted)
    removal.remove_secret(folder)
    if info.complete and arrived:
        _remove_logs(folder, found.ledger, sync)
    return info


def _restore(found: Sources, entries: log.Index, sync: bool) -> None:
    """Where the tables stay as they are, the stores that they were sealed with can come back."""
    ends = (entry for entry in entries.values() if entry.outline().end)
    segments = (log.decode(entry.frame()) for entry in ends)
    logged = (image for segment in segments for image in _stores(segment))
    copies.restore(found.disk(found.folders[0]), found.folders, logged, sync=sync)


def _stores(segment: Segment) -> list[bytes]:
    whole = (pages for one in segment.saved if one.is_whole for pages in one.pages.values())
    return [*map(image_of, whole), *(image for _, _, image in segment.stores)]


def _remove_logs(folder: Path, ledger: Ledger, sync: bool) -> None:
    """The hosts' verdict is saved first. It has seen rounds that the tables may lack."""
    if ledger.verdict and not (folder / names.SUMMARY).exists() and not outside.stored(folder):
        concluded = Conclusion.decode(ledger.verdict.payload)
        if concluded.stands(folder):
            saved.save(concluded.verdict, folder, sync=sync)
    removal.remove_logs(folder)


def _make(
    draft: Path,
    found: Sources,
    entries: log.Index,
    before: RunInfo | None,
    altered: Collection[str],
    scenario: Scenario | None,
    workers: int | None,
    sync: bool,
) -> tuple[RunInfo, dict[str, str], dict[str, str]] | None:
    """Write the records, unless the folder's own are known to rest on more.

    With the run's figures go the digests of the sealed stores that are lost, and those of the
    files that are published already.
    """
    folder = draft.parent
    if before is not None and lacking(before.segments, found.outlines.spans):
        return None
    files = found.outlines.files or scenario_files(found.folders)
    if not files:
        return None
    shared.write_scenario(draft, files)
    scenario = scenario or _read_scenario(draft)
    history = found.history(scenario, before)
    if manifest.is_as_sealed(folder, "keys.json"):  # a log may have lost the segment with its keys
        history.keys.fill(saved_keys(folder))
    if before is not None and before.complete and not history.is_whole:
        return None
    course = Course(history)
    course.published = published.resume(
        draft, found.folders, course.info.run, partial(_tabled, entries)
    )
    if sync and course.info.complete and not (folder / names.MANIFEST).exists():
        tabling.move_rows(folder, course, entries, workers)
    disks = found.disks(course.scenario.events) if course.live else []
    results, records = record(course, range(len(course.parts)), entries, disks, workers, draft)
    lost = {name: digest for one in results for name, digest in one.lost_stores.items()}
    info = summed_up(course.info, results)
    info.unread = quorum.unread(found.folders, found.ledger, scenario)
    shared.write(draft, scenario, course.scenario, info, results, records)
    overrules = info.complete and before is not None and not (before.complete or found.old)
    if not overrules and drafts.holds_less(draft, {*altered, *course.published.digests}, course):
        return None
    return info, lost, course.published.digests


def _tabled(entries: log.Index) -> int:
    """The round up to which any of these segments has given up its rows to tables."""
    return max((log.decode(entry.frame(), ()).tabled for entry in entries.values()), default=0)


def _read_scenario(draft: Path) -> Scenario:
    """An error names the folder, as the draft is gone by the time that it is read."""
    try:
        return scenarios.read_resolved(draft / "scenario.toml")
    except InputError as error:
        raise InputError(str(error).replace(str(draft), str(draft.parent))) from None


def _adopt(folder: Path, found: Sources, entries: log.Index, sync: bool) -> None:
    """Keep other folders' segments and ledger here too, so that a later gathering has them."""
    folders.make(folder / FOLDER, sync=sync)
    if found.old:
        found.old.adopt(folder, sync=sync)
    fullest = max(found.ledgers, key=lambda place: len(found.ledgers[place]))
    if fullest != folder:
        adopt_ledger(folder, fullest, sync=sync)
    foreign = [entry for entry in entries.values() if entry.path.parent != folder / FOLDER]
    if foreign:
        copy = log.Log(folder, 0, sync=False)
        for entry in foreign:
            copy.append(entry.frame())
    for path in (*log.files(folder), folder / FOLDER) if sync else ():
        folders.sync_path(path)
