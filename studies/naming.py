"""Rounds until a liar that leaves no proof is left out, and its harm, by the size of its lie.

A liar is *named* once every healthy node of its island, neighbor or not, leaves it out at the same
time. Harm is the difference from the same seed without the liars, in the plant's truth.
"""

import math
from itertools import product
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq
from msgspec import structs

from gridsieve import api, commission
from gridsieve.control.readings.supposition import refuted
from gridsieve.scenario.model import Scenario
from studies.trials import KINDS, ROUGH, WEATHER, Plan, Tables, percentiles, running, table

ONSET = 230
ROUNDS = 530
SETTLED = 100  # the last rounds, over which the lasting harm is averaged
RUNS = 120  # with one liar; a third as many with three


class Lie(NamedTuple):
    name: str
    sizes: tuple[float, ...]
    # From this size on, so many of the liars must be named within so many rounds.
    promised: float
    targets: tuple[tuple[float, int], ...]


VOLTAGES = (0.002, 0.004, 0.006, 0.008, 0.01, 0.02, 0.05)
LIES = (
    Lie("spoof voltage", VOLTAGES, 0.01, ((0.95, 50),)),
    Lie("spoof share", (0.03, 0.1, 0.5), math.inf, ()),
    Lie("signed voltage", VOLTAGES, 0.01, ((0.95, 50),)),
    Lie("signed share", (0.03, 0.1, 0.5), math.inf, ()),
)


class Outcome(NamedTuple):
    rounds: list[float]  # for each liar that could be named; infinite if it never was
    liars: int
    voltage: float  # by which the mean voltage moved, once settled
    spread: float  # added to the spread of the healthy shares, once settled
    peak: float  # added to the greatest healthy share, in any round
    false_alarms: int
    broken: bool


def scenario_for(lie: str, size: float, count: int, seed: int) -> Scenario:
    how, quantity = lie.split()
    off = {quantity: size * (-1) ** seed}
    attack: Tables = {"attack": "spoof", **off}
    if how == "signed":
        attack = {"attack": "byzantine", "options": {"first": off}}
    return api.build(
        {
            "name": f"naming-{how}-{quantity}-{size}-{count}",
            "seed": seed,
            "rounds": ROUNDS,
            "network": WEATHER,
            "converters": ROUGH,
            "island": [KINDS[seed // 2 % len(KINDS)] | {"name": "isle"}],
            "event": [{"at": ONSET, "do": "hijack", "island": "isle", "count": count} | attack],
        }
    )


def _nameable(scenario: Scenario, lie: str) -> list[str]:
    """A false voltage needs enough healthy lines at its bus."""
    (island,), liars = scenario.islands, scenario.events[0].nodes
    grid = commission.sites(scenario, island)[0].grid
    places = {island.nodes.index(liar) for liar in liars}
    return [
        island.nodes[place]
        for place in sorted(places)
        if not lie.endswith("voltage") or refuted(grid, place, set(grid.wired[place]) - places)
    ]


def _named_after(run: api.Run, liar: str, healthy: set[str]) -> float:
    path = run.folder / "left_out.parquet"
    rows = pq.read_table(path).sort_by("round").to_pylist() if path.exists() else []
    namers: set[str] = set()
    for row in rows:
        if row["subject"] == liar:
            (namers.add if row["left_out"] else namers.discard)(row["observer"])
            if namers >= healthy:
                return float(row["round"] - ONSET)
    return math.inf


def _grid(run: api.Run, healthy: set[str]) -> tuple[float, float, float]:
    nodes = run.scenario.islands[0].nodes
    plant = run.table("plant", columns=["voltage", "share"])
    voltage, share = (column.to_numpy().reshape(-1, len(nodes)) for column in plant.columns)
    share = share[ONSET:, [node in healthy for node in nodes]]
    return voltage[-SETTLED:].mean(), np.ptp(share[-SETTLED:], axis=1).mean(), share.max()


def _trial(job: tuple[str, float, int, int]) -> Outcome:
    scenario = scenario_for(*job)
    liars = scenario.events[0].nodes
    healthy = set(scenario.islands[0].nodes) - set(liars)
    with running(structs.replace(scenario, events=[])) as peace:
        before = _grid(peace, healthy)
    with running(scenario) as run:
        voltage, spread, peak = (float(x) for x in np.subtract(_grid(run, healthy), before))
        rounds = [_named_after(run, liar, healthy) for liar in _nameable(scenario, job[0])]
        alarms, broken = run.verdict.false_alarms, run.verdict.status != "held"
    return Outcome(rounds, len(liars), abs(voltage), spread, peak, alarms, broken)


def _row(plan: Plan, lie: Lie, size: float, count: int) -> list[object]:
    jobs = [(lie.name, size, count, seed) for seed in plan.seeds(RUNS // count)]
    outcomes = list(plan.each(_trial, jobs))
    rounds = [each for outcome in outcomes for each in outcome.rounds] or [math.inf]
    for job, outcome in zip(jobs, outcomes, strict=True):
        if outcome.broken or outcome.false_alarms:
            what = "a promise broke" if outcome.broken else "a healthy node was left out"
            plan.miss(f"{lie.name} {size}, seed {job[3]}: {what}", scenario_for(*job))
    nameable = sum(len(outcome.rounds) for outcome in outcomes)
    for part, most in lie.targets if count == 1 and size >= lie.promised and nameable else ():
        if (within := np.mean(np.less_equal(rounds, most))) < part:
            plan.miss(f"{lie.name} {size}: {within:.1%} are named within {most} rounds")
    harm = np.max([(each.voltage, each.spread, each.peak) for each in outcomes], axis=0).tolist()
    return [
        f"{lie.name} {size}",
        count,
        f"{nameable} of {sum(outcome.liars for outcome in outcomes)}",
        sum(map(math.isfinite, rounds)),
        *percentiles(rounds, 50, 95, 99),
        *harm,
    ]


def study(plan: Plan) -> None:
    """Rounds to naming, and harm, against the size of a lie that leaves no proof."""
    rows = [
        _row(plan, lie, size, count) for lie in LIES for size, count in product(lie.sizes, (1, 3))
    ]
    harm = ["worst: mean voltage", "spread", "peak share"]
    table(["lie", "liars", "counted", "named", "rounds: median", "p95", "p99", *harm], rows)
