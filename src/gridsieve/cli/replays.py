"""The ``replay`` command."""

from pathlib import Path

import click

from gridsieve.cli import runs, shell
from gridsieve.cli.shell import Answer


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
@shell.trust_option
@click.option("--debug", metavar="NODE", help="Wait for a debugger as this node's program starts.")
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
    debug: str | None,
    trace: str | None,
    workers: int | None,
    report: bool,
) -> Answer:
    """Compute a live run again from its tape, with the same code or with yours, and judge that."""
    from gridsieve.runner import replaying

    replaying.replay(
        folder,
        out,
        island=island,
        policy=policy,
        programs=shell.commands(commands),
        trust_code=trust_code,
        trace=trace,
        debug=debug,
        workers=workers,
    )
    return runs.judged(out, workers, report)
