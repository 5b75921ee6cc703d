"""The folders that a run's records lie in, and which run each of them belongs to.

Nothing here writes. What ``gather`` refuses, it refuses here.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path

import msgspec

from gridsieve.errors import InputError
from gridsieve.gathering import copies, draft, history
from gridsieve.gathering.copies import Disk
from gridsieve.gathering.outlines import Outlines
from gridsieve.legacy.folders import is_format_1
from gridsieve.legacy.hostlogs.run import OldRun
from gridsieve.records import log
from gridsieve.records.faults import LOSSY_DISKS
from gridsieve.records.history import History
from gridsieve.records.info import LEDGER_FORMAT, PublicKeys, RunInfo, saved_info
from gridsieve.records.mark import Mark, difference
from gridsieve.records.mirror import longest_ledger, read_ledger
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import lacking
from gridsieve.runfolder import manifest, names
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system import folders


class Sources:
    """The folders of one run, and what their logs hold. The first is the one to finish."""

    def __init__(self, places: list[Path], mark: Mark, entries: log.Index) -> None:
        self.folders, self.mark, self.outlines = places, mark, Outlines.of_all(entries)
        self.ledgers = {folder: read_ledger(folder) for folder in places}
        self.ledger = longest_ledger(self.ledgers)
        gathered = list(filter(None, map(saved_info, (places[0], *draft.waiting(places[0])))))
        told = self.outlines.start or next(iter(gathered), None)
        self.engine = told.engine if told else "live"
        is_old = entries.format < LEDGER_FORMAT and self.engine == "live"
        self.old = OldRun(entries, places, gathered) if is_old else None

    def history(self, planned: Scenario, announced: RunInfo | None = None) -> History:
        """``announced`` is the folder's ``run.json``, if that is intact."""
        if self.old:
            return self.old.history(planned, announced)
        return history.read(self.outlines, self.ledger, planned, self.engine)

    def disks(self, events: Sequence[Event]) -> list[Disk]:
        return [self.disk(folder, events) for folder in self.folders]

    def disk(self, folder: Path, events: Sequence[Event] = ()) -> Disk:
        info = saved_info(folder) or RunInfo(engine="unknown")
        ran_on, replaced = set[str](), self._taken_over()
        if self.old:
            ran_on, replaced = self.old.ran_on(info), self.old.replaced(folder)
        elif info.segments and lacking(self.outlines.spans, info.segments):
            ran_on = {node for host in info.hosts for node in host.nodes}
        least = min((cell.rounds_run for cell in info.cells), default=info.rounds_run)
        since = range(least, max((one.rounds for one in self.outlines.telling), default=0) + 1)
        lossy = (one for one in events if one.do == "crash" and one.disk in LOSSY_DISKS)
        wiped = {node for one in lossy if one.until and one.until in since for node in one.nodes}
        digests = manifest.as_sealed(folder)
        return Disk(folder, self.mark, digests, least, ran_on, replaced, wiped)

    def _taken_over(self) -> dict[str, int]:
        """By node, where its last epoch began. Another host's store that ran past that is void."""
        if len({writer.name for writer in self.ledger.writers.values()}) < 2:
            return {}
        starts = (one.start for one in self.outlines.telling if one.start)
        later = (one for one in starts if any(one.epochs.values()))
        return {
            node: start.first_round
            for start in sorted(later, key=lambda one: one.first_round)
            for host in start.hosts
            for node in host.nodes
        }


def mark_of(folder: Path) -> Mark | None:
    """The mark of the run whose records lie in this very folder, finished or not."""
    for place in (folder, *draft.waiting(folder)):
        if (info := saved_info(place)) is None or not info.run:
            continue
        # Damage may have hit the name. It is there twice, or else the manifest vouches for it.
        if info.mark.run == info.run if info.mark else manifest.is_as_sealed(place, "run.json"):
            return info.mark or Mark(run=info.run)
    found = None
    for entry in (entry for path in log.files(folder) for entry in log.entries(path)):
        found = Mark(run=entry.head.run.hex())
        if start := entry.outline().start:
            return start.mark or found
    if found is None and (ledger := read_ledger(folder)).entries:  # a helper's has no log
        return Mark(run=log.run_id(ledger.start.author).hex())
    return found


def saved_keys(folder: Path) -> PublicKeys:
    with suppress(OSError, ValueError):
        return msgspec.json.decode((folder / "keys.json").read_bytes(), type=PublicKeys)
    return PublicKeys()


def scenario_files(places: Sequence[Path]) -> dict[str, bytes]:
    """Of the first folder that has them intact. Of a virtual run's logs, only one has them."""
    for folder in places:
        paths = manifest.scenario_files(folder)
        if all(path.is_file() and manifest.is_as_sealed(folder, path.name) for path in paths):
            return {path.name: path.read_bytes() for path in paths}
    return {}


def find(folder: Path, parts: Sequence[Path]) -> tuple[Sources, log.Index]:
    """All that these folders, and the hosts' folders in them, hold of one run."""
    places, mark = locate(folder, parts)
    entries = log.index(places)
    for entry in islice(entries.values(), 1):  # all are of one run
        if mark.run and entry.head.run.hex() != mark.run:
            raise InputError(f"{entry.path}: this is a log of another run than its folder's")
    found = Sources(places, mark, entries)
    check(found)
    return found, entries


def check(found: Sources) -> None:
    """That the folder to finish is the run's or is free, and that each store is the run's."""
    if mark_of(found.folders[0]) is None:
        _check_unnamed(found.folders[0], found)
    for source in found.folders if found.outlines.spans else ():
        copies.require_own(source, found.mark, manifest.listed(source))


def locate(folder: Path, parts: Sequence[Path]) -> tuple[list[Path], Mark]:
    """The folders that are of the run, and its mark."""
    folders.require_utf8(folder.absolute())
    given = list(dict.fromkeys([folder, *parts]))
    marks = _marks([*given, *(one for up in given for one in _within(up, "host-*"))])
    for part in parts:
        if not any(one in marks for one in (part, *part.glob("host-*/"))):
            _check_unnamed_part(part)
    earlier = _marks([one for up in given for one in _within(up, "earlier-*-host-*")])
    ours = next(iter(marks.values()), None) or _only_earlier(folder, earlier)
    earlier = {one: mark for one, mark in earlier.items() if ours and mark.run == ours.run}
    reused = {one.parent for one in earlier}  # a later run has taken the place of ours there
    for source, mark in list(marks.items()):
        if ours and (other := difference(Mark(run=ours.run), mark)):
            if source in given or source.parent not in reused:
                raise InputError(f"{source}: this is of {other}, as {next(iter(marks))} shows")
            del marks[source]
    marks |= earlier
    return list(dict.fromkeys([folder, *marks])), ours or Mark()


def _only_earlier(folder: Path, earlier: dict[Path, Mark]) -> Mark | None:
    """The run that was set aside, unless the folder is that of a later one which never began."""
    if (folder / "scenario.toml").exists() and not saved_keys(folder).nodes:
        return None
    if len({mark.run for mark in earlier.values()}) > 1:
        listing = ", ".join(map(str, earlier))
        raise InputError(f"{listing}: these are of several runs. Name those of one as PARTs")
    return next(iter(earlier.values()), None)


def _within(folder: Path, pattern: str) -> Iterator[Path]:
    for path in sorted(folder.glob(f"{pattern}/")):
        if path.is_symlink():
            raise InputError(f"{path}: this is a link. To use what it leads to, name it as a PART")
        yield path


def _marks(candidates: list[Path]) -> dict[Path, Mark]:
    for folder in candidates:
        try:
            names.require_plain(folder)
        except OSError as error:
            raise InputError(f"{error.filename}: {error.strerror}") from None
    return {folder: mark for folder in candidates if (mark := mark_of(folder))}


def _check_unnamed_part(part: Path) -> None:
    """A host that logged nothing has nothing to add. Stores alone do not say whose they are."""
    if any(part.glob("state/*/*/store")):
        raise InputError(f"{part}: it holds no log, so nothing shows which run its stores are of")
    if not any(any(part.glob(name)) for name in (FOLDER, f"*host-*/{FOLDER}")):
        raise _no_run(part, f"it holds no {FOLDER}/")


def _check_unnamed(folder: Path, found: Sources) -> None:
    """Nothing in the folder names a run. It may be new, or have been killed or damaged early."""
    held = {path.name for path in folder.glob("*")} - {names.DRAFT}
    begun = names.has_logs(folder)
    is_run = "scenario.toml" in held and (begun or saved_info(folder) or names.MANIFEST in held)
    if not found.outlines.spans:
        if not is_run and found.folders[1:]:
            cause = f"{found.folders[1]} has no logs to make one of. A finished run can be copied"
            raise InputError(f"{folder}: not a run folder, and {cause}")
        if not is_run:
            raise _no_run(folder, f"it holds neither a run's run.json nor a log in {FOLDER}/")
    elif "scenario.toml" in held:
        if not _is_of_these_logs(folder, found):
            raise InputError(f"{folder}: this is the folder of another run than those logs are of")
        if not (
            is_run or saved_keys(folder).nodes
        ):  # it may be the user's own copy of the scenario
            _require_room(folder, held - {path.name for path in manifest.scenario_files(folder)})
    elif any(one.parent == folder for one in found.folders[1:]):
        _require_room(folder, held)
    elif held - {FOLDER} or names.has_foreign_records(folder):
        raise folders.taken(folder)


def _require_room(folder: Path, held: set[str]) -> None:
    written = (*names.RECORDS, *names.VERDICT, names.MANIFEST)
    if names.has_foreign_records(folder) or any(names.matches(name, written) for name in held):
        raise folders.taken(folder)


def _is_of_these_logs(folder: Path, found: Sources) -> bool:
    """A live run's keys are its own, whereas its scenario is rewritten as it was run."""
    ours, theirs, start = (
        saved_keys(folder).nodes,
        found.outlines.keys().nodes,
        found.outlines.start,
    )
    alike = [key == theirs[node] for node, key in ours.items() if node in theirs]
    if is_format_1(folder):
        return False
    if any(alike) and start is not None and start.engine == "live":
        return True
    return all(alike) and (folder / "scenario.toml").read_bytes() == _scenario_text(found)


def _scenario_text(found: Sources) -> bytes | None:
    copies = (path for up in found.folders[1:] if (path := up / "scenario.toml").is_file())
    return found.outlines.files.get("scenario.toml") or next(map(Path.read_bytes, copies), None)


def _no_run(folder: Path, cause: str) -> InputError:
    cause = cause if folder.is_dir() else "no such folder"
    return InputError(f"{folder}: not a run folder: {cause}")
