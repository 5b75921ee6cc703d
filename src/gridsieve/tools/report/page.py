"""Put the page together, within a budget that no size of run exceeds.

The most troubled islands come first. They share a fixed number of points between their charts,
so a larger fleet gets coarser charts, and beyond that only the overview.
"""

import fnmatch
from collections import defaultdict
from hashlib import sha256
from pathlib import Path
from typing import Final, NamedTuple

from markupsafe import escape

from gridsieve.errors import InputError
from gridsieve.judge import saved, words
from gridsieve.judge.case import Case
from gridsieve.judge.verdict import IslandVerdict, Liar, Verdict, Violation
from gridsieve.records.info import as_json
from gridsieve.runfolder import results
from gridsieve.runfolder.names import REPORT
from gridsieve.scenario.model import Island
from gridsieve.scenario.place import Place
from gridsieve.system.workers import cores, each
from gridsieve.tools import summary
from gridsieve.tools.archive import MEASURED, Archive, ArchivedHit, IslandArchive
from gridsieve.tools.charts import Figure, check_format, pages
from gridsieve.tools.report import events, fleet, section
from gridsieve.tools.report.section import FINEST, NAMES, Drawing, Section
from gridsieve.tools.report.traces import UNITS

FILE_NAME: Final = REPORT

_MOST_ISLANDS: Final = 100  # with figures
_MOST_WEIGHT: Final = 2200  # of those islands; see _weight
_POINTS: Final = 400_000  # in one kind of chart, over all islands
_MOST_TILES: Final = 1000
_MOST_ROWS: Final = 200  # of liars, and of incidents
_MOST_ISOLATIONS: Final = 4000  # in words
_DRAWING: Final = 30_000  # an island's figures take as long as reading this many rows
_ROWS_PER_WORKER: Final = 100_000  # below this, a worker costs more than it saves


class IslandEntry(NamedTuple):
    number: int  # in the scenario
    verdict: IslandVerdict
    archived: IslandArchive
    hits: events.Hits
    standing: fleet.Badge

    @property
    def name(self) -> str:
        return self.verdict.name

    @property
    def events(self) -> list[tuple[ArchivedHit, list[str]]]:
        """Each event and measured fault in the order of time, with the buses that it hit."""
        found: dict[object, tuple[ArchivedHit, list[str]]] = {}
        for name, hits in self.hits.items():
            for hit in hits:
                key = hit.words if hit.event == MEASURED else hit.event
                buses = found.setdefault(key, (hit, []))[1]
                buses += {name.partition("/")[2]} - {*buses[-1:]}
        return sorted(found.values(), key=lambda pair: pair[0].round)


def write(
    folder: Path,
    verdict: Verdict,
    figures: Path | None = None,
    format: str = "svg",
    *,
    island: str | None = None,
    workers: int | None = None,
) -> Path:
    """Write ``report.html``, and into ``figures`` each figure as a file of its own.

    ``island`` is a glob. Only the islands that match it get figures, on the page and as files.
    """
    _publish(folder, saved.fullest(verdict, folder), workers, island, figures, format)
    return folder / FILE_NAME


def _publish(
    folder: Path,
    verdict: Verdict,
    workers: int | None,
    island: str | None = None,
    figures: Path | None = None,
    format: str = "svg",
) -> list[Path]:
    """Returns where the old page is, if it cannot be made again."""
    if figures is not None:
        check_format(format)
        _make_folder(figures)
    entries: list[IslandEntry] = []
    drawn: list[tuple[IslandEntry, Section]] = []
    damaged = not verdict.islands or bool(verdict.damage)
    if verdict.islands:  # else the folder is too damaged to say more than why
        archive = Archive(folder)
        cases = _cases(archive, verdict)
        entries = _entries(archive, cases, verdict, damaged)
        chosen = _choose(entries, cases, island, folder) if cases else []
        shown = chosen[: fitting([entry.archived.island for entry in chosen])]
        jobs = [
            (cases[entry.name], entry.archived, points(len(shown)), _unlisted(entry, verdict))
            for entry in shown
        ]
        rows = sum(len(case.island.buses) * case.rounds + _DRAWING for case, *_ in jobs)
        worth = max(rows // _ROWS_PER_WORKER, 1)
        sections = each(section.build, jobs, min(workers or cores(), worth))
        drawn = list(zip(shown, sections, strict=True))
        for entry in chosen if figures else []:
            drawing = Drawing([(cases[entry.name], entry.archived)])
            for name in NAMES:
                file = Path(figures or "", f"{entry.verdict.name}-{name}.{format}")
                drawing.figure(name, UNITS[0]).save(file)
    page = folder / FILE_NAME
    stamp = f"<!-- verdict {sha256(as_json(verdict)).hexdigest()} -->\n".encode()
    return results.publish(
        page,
        _render(verdict, entries, drawn, damaged) + stamp,
        damaged=bool(verdict.damage),
        covers_old=(results.read(page) or b"").endswith(stamp),
    )


def correct(
    folder: Path, verdict: Verdict, *, anyway: bool = False, workers: int | None = None
) -> list[str]:
    """Replace the folder's report if it gives another verdict, and say what was done."""
    page, verdict = folder / FILE_NAME, saved.fullest(verdict, folder)
    heading = f"<h1>{escape(summary.headline(verdict))}</h1>"
    if not anyway and heading.encode() in page.read_bytes():
        return []
    kept = _publish(folder, verdict, workers)
    return [*(f"The earlier report is kept as {path}" for path in kept), f"Report: {page}"]


def uncorrected(folder: Path, error: Exception) -> str:
    page, cause = folder / FILE_NAME, error.strerror if isinstance(error, OSError) else error
    return f"{page} may give another verdict, and cannot be replaced: {cause}"


def figure(folder: Path, verdict: Verdict, name: str, island: str | None, units: str) -> Figure:
    """One figure of an island, by default of the most troubled one."""
    for kind, given, known in (("figure", name, NAMES), ("units", units, UNITS)):
        if given not in known:
            raise InputError(f"there is no {kind} {given!r}; choose from {', '.join(known)}")
    archive = Archive(folder)
    if not (verdict.islands and (cases := _cases(archive, verdict))):
        raise InputError(f"{folder}: {'; '.join(verdict.inconclusive)}")
    entry = _choose(_entries(archive, cases, verdict, damaged=False), cases, island, folder)[0]
    return Drawing([(cases[entry.name], entry.archived)]).figure(name, units)


def fitting(islands: list[Island]) -> int:
    """How many of these islands a page has room for."""
    total = 0
    for count, island in enumerate(islands):
        total += _weight(island)
        if count and (total > _MOST_WEIGHT or count == _MOST_ISLANDS):
            return count
    return len(islands)


def points(charts: int) -> int:
    return min(FINEST, _POINTS // charts)


def _cases(archive: Archive, verdict: Verdict) -> dict[str, Case]:
    """By name, as the verdict may have islands whose tables have not been gathered."""
    return {case.island.name: case for case in archive.cases(verdict.outside, [])}


def _entries(
    archive: Archive, cases: dict[str, Case], verdict: Verdict, damaged: bool
) -> list[IslandEntry]:
    hijacks: dict[str, list[Liar]] = defaultdict(list)
    for hijack in verdict.liars:
        hijacks[hijack.island].append(hijack)
    entries = []
    for number, judged in enumerate(verdict.islands):
        archived = archive.island(judged.name)
        hits = events.happened(archived, cases.get(judged.name))
        count = summary.count_liars(hijacks[judged.name], judged)
        badge = fleet.standing(judged, archived.island.nodes, hits, count, damaged)
        entries.append(IslandEntry(number, judged, archived, hits, badge))
    return sorted(
        entries,
        key=lambda entry: (
            entry.standing.rank,
            -list(entry.verdict.promises.values()).count("broken"),
        ),
    )


def _choose(
    entries: list[IslandEntry], cases: dict[str, Case], glob: str | None, folder: Path
) -> list[IslandEntry]:
    entries = [entry for entry in entries if entry.name in cases]
    if glob is None:
        return entries
    names = [entry.verdict.name for entry in entries]
    wanted = {glob} if glob in names else set(fnmatch.filter(names, glob))
    if not wanted:
        raise Place(str(folder)).unknown("island", glob, names)
    return [entry for entry in entries if entry.verdict.name in wanted]


def _unlisted(entry: IslandEntry, verdict: Verdict) -> list[str]:
    """The island's broken promises that are not among the fleet's earliest violations."""
    return [
        promise
        for promise, status in entry.verdict.promises.items()
        if status == "broken"
        and all(one.island != entry.verdict.name for one in verdict.findings[promise].violations)
    ]


def _weight(island: Island) -> int:
    """About what an island costs on the page, in nodes."""
    return island.size + len(island.links) // 8 + len(island.buses) // 16


def _make_folder(figures: Path) -> None:
    try:
        figures.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"{figures}: cannot use this as a folder: {error.strerror}") from error


def _render(
    verdict: Verdict,
    entries: list[IslandEntry],
    drawn: list[tuple[IslandEntry, Section]],
    damaged: bool,
) -> bytes:
    violations: dict[str, list[tuple[str, Violation]]] = defaultdict(list)
    for promise, finding in verdict.findings.items():
        for violation in finding.violations:
            violations[violation.island].append((promise, violation))
    for entry, drawing in drawn:
        violations[entry.verdict.name] += drawing.violations
    return pages.render(
        "report/page.html",
        verdict=verdict,
        headline=summary.headline(verdict),
        tone=summary.tone(verdict),
        damaged=damaged,
        extremes=fleet.extremes(verdict.harm, [entry.archived.island for entry in entries]),
        round_ms=entries[0].archived.settings.round_ms if entries else 0,
        entries=entries,
        drawn=drawn,
        numbers={entry.verdict.name: entry.number for entry, _ in drawn},
        violations=violations,
        first_breaks=sorted(
            ((promise, first) for _, promise, first in verdict.breaks() if first),
            key=lambda pair: pair[1].round,
        ),
        count=summary.count_liars(verdict.liars, verdict),
        liars=summary.gravest_hijacks(verdict),
        incidents=summary.gravest_incidents(verdict),
        balance=summary.balance,
        split_words=words.split,
        trip_words=words.trip,
        dead_words=words.dead,
        left_out=summary.left_out(verdict),
        rounds_covered=summary.rounds_covered,
        causes=words.CAUSES,
        cause_names=words.CAUSE_NAMES,
        margin_words=words.margin,
        incident_words=words.incident,
        percent=words.fraction,
        kwh=words.kwh,
        hours=words.hours,
        off_share_words=words.off_share,
        unserved_kwh=summary.unserved_kwh(verdict),
        tones=fleet.TONES,
        most_tiles=_MOST_TILES,
        most_rows=_MOST_ROWS,
        most_isolations=_MOST_ISOLATIONS // max(len(drawn), 1),
    )
