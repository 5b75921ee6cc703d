"""Run one study, print its tables, and exit with 1 if it misses a target."""

import sys
from pathlib import Path

import click

from studies import confusion, ladder, naming, search, settling, soak, stealth, tarnvale
from studies.trials import Plan

STUDIES = {
    "tarnvale": tarnvale.study,
    "gauntlet": tarnvale.gauntlet,
    "ladder": ladder.study,
    "settling": settling.study,
    "soak": soak.study,
    "wide-soak": soak.wide,
    "stealth": stealth.study,
    "unnamed": stealth.unnamed,
    "naming": naming.study,
    "search": search.study,
    "probe": stealth.comparison,
    "confusion": confusion.study,
    "smallest": confusion.smallest,
}
_LIST = "\b\n" + "\n".join(f"{name:10} {study.__doc__}" for name, study in STUDIES.items())


@click.command(help=__doc__, epilog=_LIST)
@click.argument("name", type=click.Choice(list(STUDIES)), metavar="NAME")
@click.option("--seed", type=click.IntRange(0, 2**62), default=1, help="The first seed.")
@click.option(
    "--scale",
    type=click.FloatRange(0, 1000, min_open=True),
    default=1.0,
    help="This multiple of the full study's seeds or rounds.",
)
@click.option("--workers", type=click.IntRange(1), help="Processes. Default: one for each core.")
@click.option(
    "--keep",
    type=click.Path(file_okay=False, path_type=Path),
    help="A folder for the scenario of each run that misses.",
)
def main(name: str, seed: int, scale: float, workers: int | None, keep: Path | None) -> None:
    plan = Plan(seed, scale, workers, keep)
    STUDIES[name](plan)
    for miss in plan.misses:
        click.echo(f"MISS {miss}")
    click.echo(f"{name}: {len(plan.misses)} missed" if plan.misses else f"{name}: all met")
    sys.exit(1 if plan.misses else 0)


if __name__ == "__main__":
    main()
