"""Print the scenario that is measured on many machines, for ``gridsieve run --hosts``."""

import click
import tomli_w

from bench import fleets


@click.command()
@click.argument("controllers", type=click.IntRange(fleets.SMALLEST))
@click.argument("rounds", type=click.IntRange(500))
@click.argument("seed", type=click.IntRange(0))
@click.option("--uneven", is_flag=True, help="Islands of 4 to 64, and not of 16.")
def main(controllers: int, rounds: int, seed: int, uneven: bool) -> None:
    """Print a fleet in Tarnvale's weather, with a liar in each island."""
    click.echo(tomli_w.dumps(fleets.spread(controllers, rounds, seed, uneven=uneven)))


if __name__ == "__main__":
    main()
