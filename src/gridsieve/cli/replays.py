"""The ``replay`` command."""

import shlex
from pathlib import Path

import click

from gridsieve.cli import runs, shell
from gridsieve.cli.shell import Answer
from gridsieve.errors import InputError


@shell.command
@shell.folder_argument
@click.option("--out", type=shell.PATH, required=True, metavar="NEW", help="A new run folder.")
@click.option("--island", metavar="NAME", help="Replay only this island.")
@shell.policy_option
@click.option(
    "--program",
    "commands",
    multiple=True,
    metavar="COMMAND",
    help="Run this in place of the run's program. If it had several, give one for each.",
)
@click.option("--trust-code", is_flag=True, help="Allow running the code that DIR holds or names.")
@click.option("--trace", metavar="NODE", help="Write what this node got and did to a table.")
@shell.workers_option
@runs.report_option
def replay(
    folder: Path,
    out: Path,
    island: str | None,
    policy: str | None,
    commands: tuple[str, ...],
    trust_code: bool,
    trace: str | None,
    workers: int | None,
    report: bool,
) -> Answer:
    """Compute a live run again from its tape, with the same code or with yours, and judge that."""
    from gridsieve.runner import replaying

    try:
        programs = [shlex.split(command) for command in commands]
    except ValueError as error:
        raise InputError(f"--program: {error}") from None
    replaying.replay(
        folder,
        out,
        island=island,
        policy=policy,
        programs=programs,
        trust_code=trust_code,
        trace=trace,
        workers=workers,
    )
    return runs.judged(out, workers, report)
