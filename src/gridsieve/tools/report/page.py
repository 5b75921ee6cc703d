"""Put the page together, within a budget that no size of run exceeds.

The most troubled islands come first. They share a fixed number of columns between their nodes,
so a larger fleet gets coarser charts, and beyond that only the overview.
"""

import fnmatch
import os
from base64 import b64encode
from collections import defaultdict
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from jinja2 import Environment, PackageLoader, StrictUndefined
from markupsafe import Markup

from gridsieve.errors import InputError
from gridsieve.judge.verdict import IslandVerdict, Liar, Verdict, Violation
from gridsieve.runfolder.archive import Archive, Dossier, Hit
from gridsieve.scenario.model import Island
from gridsieve.scenario.place import Place
from gridsieve.tools.report import axis, diagram, fleet, section
from gridsieve.tools.report.section import FINEST, Job, Section, asset
from gridsieve.workers import cores, each

FORMATS = ("svg", "png")

_MOST_ISLANDS = 100  # with figures
_MOST_WEIGHT = 2200  # of those islands; see _weight
_CELLS = 190_000  # weight times columns
_MOST_TILES = 1000
_MOST_THUMBNAILS = 200
_MOST_ISOLATIONS = 4000  # in words
_DRAWING = 30_000  # an island's figures take as long as reading this many rows
_ROWS_PER_WORKER = 100_000  # below this, a worker costs more than it saves


class Entry(NamedTuple):
    number: int  # in the scenario
    verdict: IslandVerdict
    dossier: Dossier
    standing: fleet.Standing

    @property
    def events(self) -> list[tuple[Hit, list[str]]]:
        """Each event in the order of time, with the buses that it hit."""
        found: dict[int, tuple[Hit, list[str]]] = {}
        for name, hits in self.dossier.hits.items():
            for hit in hits:
                found.setdefault(hit.event, (hit, []))[1].append(name.partition("/")[2])
        return sorted(found.values(), key=lambda pair: pair[0].round)

    @property
    def thumbnail(self) -> Markup:
        return diagram.thumbnail(self.dossier.island, self.standing.marks)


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
    if format not in FORMATS:
        raise InputError(f"there is no format {format!r}; choose from {', '.join(FORMATS)}")
    entries: list[Entry] = []
    drawn: list[Entry] = []
    sections: Iterator[Section | None] = iter(())
    if verdict.islands:  # else the folder is too damaged to say more than why
        archive = Archive(folder)
        entries = _entries(archive, verdict)
        chosen = _choose(entries, island, folder)
        drawn = _fit(chosen)
        columns = min(FINEST, _CELLS // sum(_weight(entry.dossier.island) for entry in drawn))
        cases = archive.cases(verdict.outside)
        jobs = [
            Job(cases[entry.number], entry.dossier, columns * (place < len(drawn)), figures, format)
            for place, entry in enumerate(chosen if figures else drawn)
        ]
        rows = sum(len(job.case.island.buses) * job.case.rounds + _DRAWING for job in jobs)
        worth = len(jobs) if figures else max(rows // _ROWS_PER_WORKER, 1)
        sections = each(section.build, jobs, min(workers or cores(), worth))
    if figures is not None:
        _make_folder(figures)
    built = [found for found in sections if found is not None]
    html = _render(verdict, entries, list(zip(drawn, built, strict=True)))
    page = folder / "report.html"
    draft = folder / f".report.{os.getpid()}"
    try:
        with draft.open("w", encoding="utf-8", errors="replace") as file:
            file.writelines(html)
        return draft.replace(page)
    except BaseException:
        draft.unlink(missing_ok=True)
        raise


def _entries(archive: Archive, verdict: Verdict) -> list[Entry]:
    entries = []
    for number, judged in enumerate(verdict.islands):
        dossier = archive.dossier(number)
        entries.append(Entry(number, judged, dossier, fleet.standing(judged, dossier.hits)))
    return sorted(
        entries,
        key=lambda entry: (
            entry.standing.rank,
            -list(entry.verdict.promises.values()).count("broken"),
        ),
    )


def _choose(entries: list[Entry], glob: str | None, folder: Path) -> list[Entry]:
    if glob is None:
        return entries
    names = [entry.verdict.name for entry in entries]
    wanted = {glob} if glob in names else set(fnmatch.filter(names, glob))
    if not wanted:
        raise Place(str(folder)).unknown("island", glob, names)
    return [entry for entry in entries if entry.verdict.name in wanted]


def _weight(island: Island) -> int:
    """About what an island costs on the page, in nodes."""
    return len(island.converters) + len(island.links) // 8 + len(island.buses) // 16


def _fit(entries: list[Entry]) -> list[Entry]:
    total = 0
    for count, entry in enumerate(entries):
        total += _weight(entry.dossier.island)
        if count and (total > _MOST_WEIGHT or count == _MOST_ISLANDS):
            return entries[:count]
    return entries


def _make_folder(figures: Path) -> None:
    try:
        figures.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"{figures}: cannot use this as a folder: {error.strerror}") from error


def _render(
    verdict: Verdict, entries: list[Entry], drawn: list[tuple[Entry, Section]]
) -> Iterator[str]:
    templates = Environment(
        loader=PackageLoader("gridsieve.tools.report", "assets"),
        autoescape=True,
        undefined=StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    templates.filters["counted"] = fleet.counted
    violations: dict[str, list[tuple[str, Violation]]] = defaultdict(list)
    for promise, finding in verdict.findings.items():
        for violation in finding.violations:
            violations[violation.island].append((promise, violation))
    liars: dict[str, list[Liar]] = defaultdict(list)
    for liar in verdict.liars:
        liars[liar.node].append(liar)
    return templates.get_template("page.html").generate(
        verdict=verdict,
        entries=entries,
        drawn=drawn,
        anchors={entry.verdict.name: f"island-{entry.number}" for entry, _ in drawn},
        violations=violations,
        liars=liars,
        tones=fleet.TONES,
        most_tiles=_MOST_TILES,
        most_thumbnails=_MOST_THUMBNAILS,
        most_isolations=_MOST_ISOLATIONS // max(len(drawn), 1),
        asset=asset,
        script_hash="sha256-" + b64encode(sha256(asset("page.js").encode()).digest()).decode(),
        script={
            "rounds": verdict.rounds_run,
            "left": axis.LEFT / axis.WIDTH,
            "plot": axis.PLOT / axis.WIDTH,
            "path": diagram.LINK_STATES,
            "circle": diagram.NODE_STATES,
        },
    )
