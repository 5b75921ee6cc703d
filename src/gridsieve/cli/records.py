"""The commands that read a run folder: ``explain``, ``report``, ``export`` and ``compare``."""

import os
from pathlib import Path

import click
from rich.console import Group

from gridsieve import api
from gridsieve.cli import shell, terminal
from gridsieve.cli.shell import Answer
from gridsieve.errors import InputError


@shell.command
@shell.folder_argument
@click.argument("node")
def explain(folder: Path, node: str) -> Answer:
    """Say who isolated a node, when, and on what evidence.

    Checks that evidence again, and exits with status 1 if it does not stand, or 3 if the
    run has not ended or its folder is damaged.
    """
    from gridsieve.tools import explain

    result = explain.explain(folder, node)
    return Answer(result, result.text, result.exit_code)


@shell.command
@shell.folder_argument
@click.option("--figures", type=shell.PATH, metavar="DIR", help="Also write each figure here.")
@click.option(
    "--format",
    type=click.Choice(["svg", "pdf", "png"]),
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
    damage = run.verdict.damage
    words = [*(f"{folder}: {problem}" for problem in damage), f"Wrote {page}"]
    data = {"report": page, "figures": figures, "problems": damage}
    return Answer(data, "\n".join(words), shell.INCONCLUSIVE if damage else 0)


def _within(folder: Path, name: str) -> Path:
    """The default place for output. In somebody else's folder, a link may lead anywhere."""
    if (folder / name).is_symlink():
        raise InputError(f"{folder / name}: this is a link. To write through it, give it as --out")
    return folder / name


@shell.command
@shell.folder_argument
@click.option("--out", type=shell.PATH, metavar="DIR", help="A new folder.  [default: DIR/export]")
@click.option("--csv", is_flag=True, help="Also write the long tables as CSV, which is large.")
@click.option(
    "--trust-code",
    "--run-code",
    "run_code",
    is_flag=True,
    help="For a sweep: allow its plug-ins and programs to run.",
)
def export(folder: Path, out: Path | None, csv: bool, run_code: bool) -> Answer:
    """Write a labelled data set of a run or a sweep, and a run's tables as CSV."""
    from gridsieve.tools import export
    from gridsieve.tools.sweep import dataset

    out = out or _within(folder, "export")
    if dataset.is_sweep(folder):
        files = dataset.export(folder, out, csv=csv, run_code=run_code)
    else:
        files = export.export(folder, out, csv=csv)
        if thinned := export.thinned_rounds(folder):
            terminal.note(f"Left out: {thinned:,} island-rounds that the budget of disk thinned.")
    return Answer({"files": files}, "\n".join(f"Wrote {file}" for file in files))


@shell.command
@click.argument("first", metavar="SCENARIO|DIR")
@click.argument("second", metavar="[DIR]", required=False)
@click.option(
    "--out", type=shell.PATH, metavar="DIR", help="A new folder.  [default for a run: DIR/compare]"
)
@shell.trust_option
@shell.overrides
@shell.workers_option
def compare(
    first: str,
    second: str | None,
    out: Path | None,
    trust_code: bool,
    overrides: dict[str, object],
    workers: int | None,
) -> Answer:
    """State the harm that attacks added, by running the same seed without them.

    Given two run folders, it compares those. It also writes a page with both side by side.
    """
    from gridsieve.tools.compare import comparison

    source: api.Source = first
    if os.path.isdir(first) or second:
        if overrides:
            raise InputError("a finished run cannot be overridden; name its scenario instead")
        out = out or _within(Path(first), "compare")
    else:
        source = api.load(first, overrides=overrides, notify=terminal.note)
        if out is None:
            raise InputError("--out is missing: the two runs of a scenario need a new folder")
    result = comparison.compare(source, second, out=out, trust_code=trust_code, workers=workers)
    rows = [[key, *(run.shown.get(key, "") for run in result.runs)] for key in result.labels]
    table = terminal.table(["", *(run.title for run in result.runs)], rows)
    settled = all(run.status != "inconclusive" for run in result.runs)
    words = Group(table, "", *result.words, "", f"Side by side: {result.page}")
    return Answer(result, words, 0 if settled else shell.INCONCLUSIVE)
