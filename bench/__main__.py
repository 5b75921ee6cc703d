"""Run sections of the benchmark, and print each figure of each run beside its target."""

import platform
import secrets
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import click

from bench import commands, live, memory, processes, virtual
from bench.sheet import Sheet
from bench.trial import Bench

SECTIONS: dict[str, Callable[[Bench], None]] = {
    "cost": live.cost,
    "peer": live.peer,
    "few-cores": live.few_cores,
    "storm": live.storm,
    "size": memory.size,
    "virtual": virtual.cost,
    "scaling": virtual.scaling,
    "commands": commands.tenfold,
    "endurance": memory.endurance,
}
ONCE = "endurance"
LISTING = "\b\n" + "\n".join(f"{name:10} {run.__doc__}" for name, run in SECTIONS.items())


@click.command(epilog=LISTING, context_settings={"show_default": True})
@click.argument("sections", nargs=-1, type=click.Choice(list(SECTIONS)), metavar="[SECTION]...")
@click.option("--runs", type=click.IntRange(1), default=3, help=f"Of each section but {ONCE}.")
@click.option("--seed", type=click.IntRange(0), help="Of the first run.  [default: a fresh one]")
@click.option("--controllers", type=click.IntRange(32), default=1000, help="In the large fleet.")
@click.option("--rounds", type=click.IntRange(500), default=2000, help="In a run.")
@click.option("--minutes", type=click.FloatRange(1), default=20.0, help=f"Of the {ONCE} run.")
@click.option("--keep", type=click.Path(path_type=Path), help="A folder for the runs that fail.")
def main(
    sections: tuple[str, ...],
    runs: int,
    seed: int | None,
    controllers: int,
    rounds: int,
    minutes: float,
    keep: Path | None,
) -> None:
    """Measure gridsieve, by default in every section. Give it a machine that is otherwise idle.

    The exit status is 1 if a run failed or did not pass verify. A missed target is only marked.
    """
    first = secrets.randbelow(10**9) if seed is None else seed
    sheet = Sheet()
    for name in sections or SECTIONS:
        for own in range(first, first + (1 if name == ONCE else runs)):
            click.echo(f"{name}, seed {own}", err=True)
            with tempfile.TemporaryDirectory(prefix="gridsieve-bench-") as scratch:
                try:
                    bench = Bench(sheet, Path(scratch), own, controllers, rounds, minutes, keep)
                    SECTIONS[name](bench)
                except processes.FailedError as error:
                    sheet.fail(f"{name}, seed {own}: {error}")
    click.echo(f"{processes.cores()} cores, Python {platform.python_version()}, seed {first} on")
    click.echo(sheet.table())
    sys.exit(1 if sheet.failures else 0)


if __name__ == "__main__":
    main()
