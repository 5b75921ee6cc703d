"""A fleet that is attacked while its hosts are taken away, and what that cost.

    python -m bench.outlive scenario 10000 90000 1 > fleet.toml
    python -m bench.outlive table run UNIX_TIME_OF_A_LOSS...

Take the hosts away a quarter into the run, which is when every island gets its liars.
"""

import json
from collections import defaultdict
from itertools import cycle, pairwise
from pathlib import Path
from typing import Any

import click
import numpy as np
import tomli_w

import gridsieve
from bench import workloads
from bench.account import ROUND_S

LYING_ROUNDS, LOAD_STEPS = 2000, 18


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("controllers", type=int)
@click.argument("rounds", type=int)
@click.argument("seed", type=int)
def scenario(controllers: int, rounds: int, seed: int) -> None:
    """Print a fleet whose loads keep stepping, and whose liars are later reinstated."""
    tables = workloads.fleet(controllers, rounds, seed, varied=True)
    at, until = rounds // 4, rounds // 4 + LYING_ROUNDS
    hijacks = [event for event in tables["event"] if event["do"] == "hijack"]
    steps = range(rounds // LOAD_STEPS, rounds, rounds // LOAD_STEPS)
    tables["event"] = [event | {"at": at, "until": until} for event in hijacks] + [
        {"at": step, "do": "load", "island": "*", "scale": scale}
        for step, scale in zip(steps, cycle([1.25, 1.0]))
    ]
    drawn = gridsieve.build(tables).events
    liars = [node for event in drawn if event.do == "hijack" for node in event.nodes]
    tables["event"].append({"at": until + 100, "do": "reinstate", "nodes": liars})
    click.echo(tomli_w.dumps(tables))


@main.command()
@click.argument("folder", type=click.Path(exists=True, path_type=Path))
@click.argument("losses", nargs=-1, required=True, type=float)
def table(folder: Path, losses: tuple[float, ...]) -> None:
    """Print how long after each of the LOSSES the islands ran again, and how they went on."""
    cells = json.loads((folder / "run.json").read_text())["cells"]
    again, skipped, slowdowns = defaultdict(list), defaultdict(list), defaultdict(list)
    for cell in cells:
        islands = len(cell["islands"])
        begun = (epoch for epoch in cell["epochs"] if "started_unix" in epoch)
        for before, epoch in pairwise(begun):
            began = _wall_time(cell, epoch, epoch["first_round"])
            loss = max(loss for loss in losses if loss < began)
            again[loss] += [began - loss] * islands
            skipped[loss] += [epoch["first_round"] - before["until"]] * islands
            rounds = epoch["until"] - epoch["first_round"]
            took = _wall_time(cell, epoch, epoch["until"] - 1) - began
            slowdowns[loss] += [took / (rounds * ROUND_S)] * islands
    click.echo("Each is the median, 90% and the most, over the islands that were taken over.")
    for loss in sorted(again):
        click.echo(f"{loss}: {len(again[loss])} islands")
        click.echo(f"  seconds until they ran again: {_quantiles(again[loss])}")
        click.echo(f"  rounds skipped: {_quantiles(skipped[loss])}")
        click.echo(f"  wall time over grid time from then on: {_quantiles(slowdowns[loss])}")


def _wall_time(cell: dict[str, Any], epoch: dict[str, Any], round: int) -> float:
    paces = [pace for pace in cell["paces"] if pace["round"] <= round]
    pace = paces[-1] if paces else {"round": 0, "seconds": 0.0, "slowdown": cell["slowdown"]}
    since = (round - pace["round"]) * ROUND_S * pace["slowdown"]
    return float(epoch["started_unix"] + pace["seconds"] + since)


def _quantiles(values: list[float]) -> str:
    return ", ".join(f"{value:.2f}" for value in np.quantile(values, [0.5, 0.9, 1]))


if __name__ == "__main__":
    main()
