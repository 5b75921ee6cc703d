"""Run sections of the benchmark, and print each figure of each run beside its target."""

import platform
import secrets
import sys
import tempfile
from collections.abc import Callable
from itertools import product
from pathlib import Path

import click

from bench import commands, live, memory, policies, processes, siege, stalls, virtual
from bench.sheet import Sheet
from bench.trial import OWN_COMMAND, Bench

SECTIONS: dict[str, Callable[[Bench], None]] = {
    "cost": live.cost,
    "peer": live.peer,
    "few-cores": live.few_cores,
    "storm": live.storm,
    "calm": siege.calm,
    "squall": siege.squall,
    "killed": siege.killed,
    "reinstated": siege.reinstated,
    "surge": siege.surge,
    "dense": siege.dense,
    "no-root": siege.no_root,
    "fleet": siege.fleet,
    "policy": policies.empty,
    "spread": stalls.spread,
    "size": memory.size,
    "virtual": virtual.cost,
    "islands": virtual.islands,
    "scaling": virtual.scaling,
    "commands": commands.tenfold,
    "folders": commands.tenfold_live,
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
@click.option("--minutes", type=click.FloatRange(1), default=60.0, help=f"Of the {ONCE} run.")
@click.option("--varied", is_flag=True, help="Vary the islands' sizes in squall, surge and fleet.")
@click.option("--cores", type=click.IntRange(1), help="Instead of its own, for calm to no-root.")
@click.option("--keep", type=click.Path(path_type=Path), help="A folder for the runs that fail.")
@click.option(
    "--command",
    "versions",
    multiple=True,
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="The gridsieve to measure. Give several to run them in turn.  [default: this one]",
)
def main(
    sections: tuple[str, ...],
    runs: int,
    seed: int | None,
    controllers: int,
    rounds: int,
    minutes: float,
    varied: bool,
    cores: int | None,
    keep: Path | None,
    versions: tuple[Path, ...],
) -> None:
    """Measure gridsieve, by default in all sections but endurance. Give it an idle machine.

    The exit status is 1 if a run failed or did not pass verify. A missed target is only marked.
    """
    first = secrets.randbelow(10**9) if seed is None else seed
    sheets = {command: Sheet() for command in versions or [OWN_COMMAND]}
    for name in sections or [name for name in SECTIONS if name != ONCE]:
        seeds = range(first, first + (1 if name == ONCE else runs))
        for own, (command, sheet) in product(seeds, sheets.items()):
            click.echo(f"{name}, seed {own}", err=True)
            with tempfile.TemporaryDirectory(prefix="gridsieve-bench-") as scratch:
                bench = Bench(
                    sheet,
                    Path(scratch),
                    own,
                    controllers,
                    rounds,
                    minutes,
                    keep,
                    command,
                    varied,
                    cores,
                )
                try:
                    SECTIONS[name](bench)
                except processes.FailedError as error:
                    sheet.fail(f"{name}, seed {own}: {error}")
    click.echo(f"{processes.cores()} cores, Python {platform.python_version()}, seed {first} on")
    for command, sheet in sheets.items():
        click.echo(f"{command}\n{sheet.table()}")
    sys.exit(1 if any(sheet.failures for sheet in sheets.values()) else 0)


if __name__ == "__main__":
    main()
