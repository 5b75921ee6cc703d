"""All that the page shows of one island. Islands are worked on side by side."""

from collections import defaultdict
from functools import cache
from importlib.resources import files
from pathlib import Path
from typing import NamedTuple

from markupsafe import Markup

from gridsieve.judge.case import Case
from gridsieve.judge.setting import Setting
from gridsieve.runfolder.archive import Change, Dossier
from gridsieve.tools.explain.audit import Audit, Isolation
from gridsieve.tools.report import charts, diagram, svg, timeline
from gridsieve.tools.report.thinning import Thinned

FINEST = 414  # columns, each two pixels wide
_PNG_WIDTH = 1840


class Job(NamedTuple):
    case: Case
    dossier: Dossier
    columns: int  # on the page; 0 if the page has no room for this island
    figures: Path | None
    format: str


class Accused(NamedTuple):
    node: str
    isolations: list[Isolation]
    orders: list[str]

    @property
    def slandered(self) -> bool:
        return all(isolation.hijacked_observer for isolation in self.isolations)


class Section(NamedTuple):
    figures: dict[str, Markup]
    columns: int
    accused: list[Accused]
    problems: list[str]  # with the evidence


def build(job: Job) -> Section | None:
    accused, problems = _evidence(job.dossier)
    isolations = [
        isolation
        for each in accused
        for isolation in each.isolations
        if not isolation.hijacked_observer
    ]
    setting = Setting(job.case)

    def draw(columns: int) -> dict[str, Markup]:
        thinned = Thinned(setting, job.dossier, columns)
        return {
            "links": diagram.draw(job.case.island, thinned),
            "timeline": timeline.draw(job.dossier, thinned, isolations),
            "estimates": charts.estimates(job.case.island.name, thinned),
            "grid": charts.grid(job.case.island.name, thinned),
        }

    if job.figures is not None:
        for name, figure in draw(FINEST).items():
            _save(figure, job.figures / f"{job.case.island.name}-{name}.{job.format}")
    if not job.columns:
        return None
    return Section(draw(job.columns), min(job.columns, job.case.rounds), accused, problems)


def _evidence(dossier: Dossier) -> tuple[list[Accused], list[str]]:
    rows: dict[str, list[Change]] = defaultdict(list)
    for row in dossier.changes():
        rows[row.subject].append(row)
    audit = Audit(dossier)
    accused, problems = [], []
    for subject, name in enumerate(dossier.island.nodes):
        if name in rows:
            case = audit.case(subject, rows[name])
            problems += case.problems
            if case.isolations:
                accused.append(Accused(name, case.isolations, list(case.orders(name))))
    accused.sort(key=lambda each: (each.slandered, each.isolations[0].round or 0))
    return accused, list(dict.fromkeys(problems))


@cache
def asset(name: str) -> Markup:
    return Markup(
        files("gridsieve.tools.report").joinpath("assets", name).read_text(encoding="utf-8")
    )


def _save(figure: Markup, path: Path) -> None:
    """The page's own drawing, with the page's own styles and a white ground."""
    opening, _, rest = str(figure).partition(">")
    ground = svg.tag("rect", width="100%", height="100%", fill="#fff")
    whole = f"{opening}>{svg.tag('style', asset('figure.css'))}{ground}{rest}"
    if path.suffix == ".svg":
        path.write_text(whole, encoding="utf-8")
        return
    import matplotlib
    import resvg_py

    # Matplotlib brings a font along, for a machine that has none.
    font = Path(matplotlib.get_data_path(), "fonts", "ttf")
    fonts = [str(font / name) for name in ("DejaVuSans.ttf", "DejaVuSans-Bold.ttf")]
    image = resvg_py.svg_to_bytes(
        svg_string=whole, width=_PNG_WIDTH, font_files=fonts, sans_serif_family="DejaVu Sans"
    )
    path.write_bytes(image)
