"""The commands that read a run folder: ``explain``, ``report`` and ``export``."""

from pathlib import Path

import click

from gridsieve import api
from gridsieve.cli import shell
from gridsieve.cli.shell import Answer


@shell.command
@shell.folder_argument
@click.argument("node")
def explain(folder: Path, node: str) -> Answer:
    """Say who isolated a node, when, and on what evidence.

    Checks that evidence again, and exits with status 1 if it does not stand, or 3 if the
    run has not ended.
    """
    from gridsieve.tools import explain

    result = explain.explain(folder, node)
    return Answer(result, result.text, 1 if not result.intact else 3 if result.unfinished else 0)


@shell.command
@shell.folder_argument
@click.option("--figures", type=shell.PATH, metavar="DIR", help="Also write each figure here.")
@click.option(
    "--format",
    type=click.Choice(["svg", "png"]),
    default="svg",
    show_default=True,
    help="For --figures.",
)
@click.option("--island", metavar="GLOB", help="Draw only the islands that match.")
@shell.workers_option
def report(
    folder: Path, figures: Path | None, format: str, island: str | None, workers: int | None
) -> Answer:
    """Write DIR/report.html, one file that works offline."""
    run = api.open_run(folder, workers=workers)
    page = run.report(figures, format, island=island, workers=workers)
    return Answer({"report": page, "figures": figures}, f"Wrote {page}")


@shell.command
@shell.folder_argument
@click.option("--out", type=shell.PATH, metavar="DIR", help="A new folder.  [default: DIR/export]")
def export(folder: Path, out: Path | None) -> Answer:
    """Write a run's tables as CSV, and a labelled data set."""
    from gridsieve.tools import export

    files = export.export(folder, out or folder / "export")
    return Answer({"files": files}, "\n".join(f"Wrote {file}" for file in files))
