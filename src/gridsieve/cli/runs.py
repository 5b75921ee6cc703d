"""The commands that give a verdict on one run: ``run`` and ``verify``."""

from pathlib import Path
from typing import Any

import click
import msgspec

from gridsieve import api
from gridsieve.cli import hosts, shell, terminal, verdict
from gridsieve.cli.progress import RunBar
from gridsieve.cli.shell import Answer


@shell.command
@shell.scenario_argument
@click.option("--out", type=shell.PATH, required=True, metavar="DIR", help="A new run folder.")
@click.option(
    "--engine",
    type=click.Choice(api.ENGINES),
    default="live",
    show_default=True,
    help="live: a process per controller. virtual: a simulated clock, the same bits every time.",
)
@shell.overrides
@click.option(
    "--slowdown",
    type=float,
    metavar="X",
    help="Stretch each live round X times.  [default: the least that the machine can hold]",
)
@shell.workers_option
@click.option("--report/--no-report", default=True, help="Whether to write DIR/report.html.")
@hosts.options
def run(
    source: str,
    out: Path,
    engine: str,
    overrides: dict[str, object],
    slowdown: float | None,
    workers: int | None,
    report: bool,
    **host_options: Any,
) -> Answer:
    """Run a scenario file, or a bundled one by name, and judge it."""
    scenario = api.load(source, overrides=overrides, notify=terminal.note)
    machines = hosts.parse(host_options)
    try:
        with RunBar(scenario, engine) as bar:
            api.record(
                scenario,
                out,
                engine=engine,
                slowdown=slowdown,
                hosts=machines,
                workers=workers,
                progress=bar,
                source=source,
            )
        if machines is not None and machines.is_guest:
            words = f"Host {machines.here} has done its part. Host 0 has the records."
            return Answer({"host_index": machines.here, "exit_code": 0}, words)
        terminal.note("judging the records")
        result = api.open_run(out, workers=workers)
        result.save()
        closing = _report(result, workers) if report else []
    except KeyboardInterrupt as interrupt:
        if (out / "run.json").exists():
            again = terminal.command_line("verify", out)
            interrupt.add_note(f"To judge what was recorded: {again}")
        raise
    return _answer(result, *closing)


def _report(result: api.Run, workers: int | None) -> list[str]:
    """The verdict is in, so a report that fails must neither hide it nor change the status."""
    try:
        return [f"Report: {result.report(workers=workers)}"]
    except Exception as error:
        terminal.complain(f"no report was written: {shell.diagnose(error)[0]}")
        return []


@shell.command
@shell.folder_argument
@click.option(
    "--outside",
    type=shell.PATH,
    metavar="FILE",
    help="Faults that hit the run from outside the program. DIR keeps them, and the new verdict.",
)
@shell.workers_option
def verify(folder: Path, outside: Path | None, workers: int | None) -> Answer:
    """Judge a run folder again, from its files alone."""
    result = api.open_run(folder, outside=outside, workers=workers)
    closing = [_comparison(result)]
    if outside is not None:
        result.save()
        closing.append("The folder now holds these outside faults, and this verdict.")
    return _answer(result, *closing)


def _comparison(result: api.Run) -> str:
    """How the fresh verdict stands to the one that the run saved, which it never relies on."""
    try:
        saved = msgspec.json.decode((result.folder / "summary.json").read_bytes(), type=dict)
    except (OSError, msgspec.DecodeError):
        return "There is no readable summary.json to compare with."
    fresh = msgspec.json.decode(msgspec.json.encode(result.verdict))
    changed = [key for key, value in fresh.items() if saved.get(key, value) != value]
    if changed:
        return f"This differs from the saved summary.json in: {', '.join(changed)}."
    return "This matches the saved summary.json."


def _answer(result: api.Run, *closing: str) -> Answer:
    words = verdict.describe(result.verdict, result.folder, *closing)
    return Answer(result.verdict, words, result.verdict.exit_code)
