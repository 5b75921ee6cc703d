"""The commands that search among attacks: ``fuzz``, ``attack`` and ``study``."""

import itertools
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from gridsieve import api
from gridsieve.cli import shell
from gridsieve.cli.progress import Bar
from gridsieve.cli.shell import Answer
from gridsieve.errors import InputError

SEEDS = 100
TRIALS = 160
STUDY_TRIALS = 48
STUDY_SEEDS = 8

_out_option = click.option(
    "--out", type=shell.PATH, required=True, metavar="DIR", help="A new folder."
)


def _count_option(flag: str, default: int, words: str) -> Callable[[Callable[..., Answer]], Any]:
    words = f"{words}  [default: {default}]"
    return click.option(flag, type=shell.COUNT, default=default, metavar="N", help=words)


@shell.command
@click.argument("files", metavar="[FILE]...", nargs=-1, type=shell.PATH)
@click.option("--seeds", type=shell.COUNT, metavar="N", help=f"How many.  [default: {SEEDS}]")
@click.option(
    "--start", type=click.IntRange(0, 2**62), metavar="SEED", help="The first seed.  [default: 0]"
)
@click.option("--wide", is_flag=True, help="Also draw unusual data sheets, droops and limits.")
@click.option("--hardware", is_flag=True, help="Also draw dynamics, mixed makes and batteries.")
@click.option(
    "--channels", is_flag=True, help="Also draw false data on any channel, and duty cycles."
)
@click.option("--splits", is_flag=True, help="Also draw splits, and lies about breakers.")
@click.option("--protection", is_flag=True, help="Also draw relays, cut-outs and ramps.")
@click.option("--reserves", is_flag=True, help="Also draw sources that hold back.")
@click.option(
    "--program",
    "commands",
    multiple=True,
    metavar="COMMAND",
    help="Run this on every converter, or in place of a live run's program.",
)
@click.option("--screens", is_flag=True, help="That program screens.")
@click.option("--contacts", is_flag=True, help="That program reads breaker contacts.")
@shell.trust_option
@click.option("--out", type=shell.PATH, metavar="DIR", help="Keep the failures here, shrunk.")
@shell.policy_option
@shell.workers_option
def fuzz(
    files: tuple[Path, ...],
    seeds: int | None,
    start: int | None,
    wide: bool,
    hardware: bool,
    channels: bool,
    splits: bool,
    protection: bool,
    reserves: bool,
    commands: tuple[str, ...],
    screens: bool,
    contacts: bool,
    trust_code: bool,
    out: Path | None,
    policy: str | None,
    workers: int | None,
) -> Answer:
    """Look for a broken promise in seeded random scenarios, or in the given files.

    If FILE is the folder of a live run that broke one, shrink that run by its tape.
    """
    from gridsieve.scenario.model import Program
    from gridsieve.tools import fuzz

    draws = wide or hardware or channels or splits or protection or reserves or screens or contacts
    programs = shell.commands(commands)
    if files and (draws or (seeds, start) != (None, None)):
        raise InputError("give scenario files, or --start and --seeds, but not both")
    if len(files) == 1 and files[0].is_dir():
        found = fuzz.shrink_run(
            files[0], out, policy=policy, programs=programs, trust_code=trust_code
        )
        return Answer(found, str(found), 1)
    if (files and programs) or programs[1:]:
        raise InputError("--program: give one, and no file. A scenario names its own")
    if (screens or contacts) and not programs:
        raise InputError("--screens and --contacts need --program")
    program = (
        Program(nodes=[], command=one, screens=screens, contacts=contacts) for one in programs
    )
    if seeds and seeds > sys.maxsize:
        raise InputError(f"--seeds: the limit is {sys.maxsize:,}")
    sources = files or range(start or 0, (start or 0) + (seeds or SEEDS))
    done = itertools.count(1)
    with Bar("scenario") as bar:
        result = fuzz.run(
            sources,
            out,
            workers,
            lambda _: bar.count(next(done), len(sources)),
            policy=policy,
            wide=wide,
            hardware=hardware,
            channels=channels,
            splits=splits,
            protection=protection,
            reserves=reserves,
            program=next(program, None),
        )
    return Answer(result, fuzz.describe(result), result.exit_code)


@shell.command
@shell.scenario_argument
@_out_option
@_count_option("--trials", TRIALS, "How many attacks to try.")
@click.option(
    "--liars",
    type=shell.COUNT,
    metavar="N",
    help="How many lie, as far as the assumptions allow. On robust links they need be no minority."
    "  [default: any minority]",
)
@click.option("--victim", metavar="NODE", help="Hijack only this node.")
@click.option("--island", metavar="NAME", help="Attack only this island.")
@shell.overrides
@shell.workers_option
def attack(source: str, out: Path, overrides: dict[str, object], **limits: Any) -> Answer:
    """Search for the most harmful attack inside the assumptions, and write it as a scenario."""
    from gridsieve.tools import attack

    with Bar("trial") as bar:
        scenario = api.load(source, overrides=overrides, notify=bar.note)
        result = attack.run(scenario, out, progress=bar.count, **limits)
    return Answer(result, attack.describe(result), result.exit_code)


@shell.command
@click.argument("source", metavar="SITE")
@_out_option
@click.option(
    "--prices",
    type=shell.PATH,
    metavar="FILE",
    help="A table of links and meters that could be bought.  [default: what check offers]",
)
@click.option("--decimal", type=click.Choice([".", ","]), help="That table's decimal mark.")
@_count_option("--trials", STUDY_TRIALS, "Attacks to try for each node and purchase.")
@_count_option("--seeds", STUDY_SEEDS, "Fresh seeds to measure the worst on.")
@click.option("--island", metavar="NAME", help="The site, if there are several islands.")
@shell.overrides
@shell.workers_option
def study(source: str, out: Path, overrides: dict[str, object], **options: Any) -> Answer:
    """Rank a site's converters by the harm of a hijack, and purchases by the harm they remove."""
    from gridsieve.tools import study

    with Bar("search") as bar:
        scenario = api.load(source, overrides=overrides, notify=bar.note)
        result = study.run(scenario, out, notify=bar.note, progress=bar.count, **options)
    return Answer(result, study.describe(result))
