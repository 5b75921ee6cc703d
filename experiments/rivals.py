"""Runs on which a rival of the shipped controller is compared with it."""

from collections.abc import Iterable

from gridsieve import api
from gridsieve.judge.verdict import Verdict
from gridsieve.scenario.model import Scenario
from studies.trials import LADDER, WEATHER, Tables, percentiles, settling_times

ISLANDS: dict[str, Tables] = {
    "degree 3 to 6": {},
    "degree 3": {"degree": 3},
    "ladder of 16": LADDER,
    "ladder of 32": LADDER | {"controllers": 32},
    "radial 64": {"controllers": 64, "wiring": "radial"},
}
HEADER = ["agree: median", "max", "right: median", "max", "runs broken", "peak share"]


def stepped(island: str, seed: int, control: Tables, watch: int = 400) -> Scenario:
    """The island's halves are loaded against each other, and then all loads rise together."""
    size = ISLANDS[island].get("controllers", 16)
    nodes = [f"isle/{bus}" for bus in range(size)]
    steps = [(1, nodes[: size // 2], 1.6), (1, nodes[size // 2 :], 0.4), (2, nodes, 1.4)]
    return api.build(
        {
            "seed": seed,
            "rounds": 3 * watch,
            "control": control,
            "network": WEATHER,
            "island": [ISLANDS[island] | {"name": "isle"}],
            "event": [
                {"at": turn * watch, "do": "load", "nodes": part, "scale": scale}
                for turn, part, scale in steps
            ],
        }
    )


def figures(runs: Iterable[Verdict]) -> list[object]:
    """The columns of ``HEADER``: rounds until estimates agree, and until the grid is right."""
    verdicts = list(runs)
    steps = [step for verdict in verdicts for step in verdict.settling.steps]
    return [
        *percentiles(settling_times(steps, "estimates_agree"), 50, 100),
        *percentiles(settling_times(steps, "grid_right"), 50, 100),
        f"{sum(verdict.status != 'held' for verdict in verdicts)} of {len(verdicts)}",
        max(verdict.harm.share_max or 0.0 for verdict in verdicts),
    ]
