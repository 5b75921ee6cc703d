"""Put the page together."""

from pathlib import Path

from jinja2 import Environment, PackageLoader

from gridsieve.judge.verdict import Verdict


def write(folder: Path, verdict: Verdict, figures: Path | None = None, format: str = "svg") -> Path:
    templates = Environment(loader=PackageLoader("gridsieve.report", "assets"), autoescape=True)
    page = folder / "report.html"
    page.write_text(templates.get_template("page.html").render(verdict=verdict), encoding="utf-8")
    return page
