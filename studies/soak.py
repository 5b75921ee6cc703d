"""Islands without a liar, in which everything else goes wrong.

A link-round is one running controller watching one neighbor for one round, so each link gives two
in a round. Each is a chance of a false isolation.
"""

import random
from collections import Counter
from typing import NamedTuple

from gridsieve import api
from gridsieve.judge.verdict import Verdict
from gridsieve.scenario.model import Scenario
from studies.trials import KINDS, LADDER, VERDICTS, WEATHER, Plan, Tables, running, table

ROUNDS = 10_000
SPACING = 150  # rounds between two faults, on average. Each lasts up to twice that.
STORM: Tables = {"loss": 0.3, "spike_rate": 0.01, "spike_ms": 200, "duplicate": 0.02}
DISKS = ("keep", "unsynced", "old", "empty", "damaged")
SENSOR_FAULTS = ("stuck", "bias", "drift", "noise", "dead")
_COLUMNS = ("runs", "broken", "link_rounds", "crash", "sensor", *VERDICTS[1:])


class Climate(NamedTuple):
    name: str
    network: Tables
    causes: tuple[str, ...]
    link_rounds: int  # at least this many, at full scale


_LATENESS = ("crash", "pause", "link", "cut")
_ALL = (*_LATENESS, "crash", "sensor", "sensor", "load", "disk")
CLIMATES = (
    Climate("faults", WEATHER | {"duplicate": 0.02}, _ALL, 10**9),
    Climate("lateness", WEATHER, _LATENESS, 5 * 10**7),
    Climate("storm", STORM, (), 5 * 10**7),
    Climate("storm-faults", STORM, _ALL, 5 * 10**7),
)


def _event(do: str, at: int, draw: random.Random) -> Tables:
    nodes = draw.sample(range(16), {"load": 8, "sensor": 1}.get(do, draw.choice((1, 1, 2, 4))))
    event: Tables = {"at": at, "do": do, "nodes": [f"isle/{node}" for node in nodes]}
    if do == "load":
        return event | {"scale": draw.uniform(0.4, 1.6)}
    event["until"] = at + round((2 * SPACING) ** draw.random())
    if do == "crash":
        event["disk"] = draw.choice(DISKS)
    elif do == "cut":
        event["one_way"] = draw.random() < 0.5
    elif do == "link":
        event |= {"loss": draw.choice((0.05, 0.3, 0.6, 0.9)), "delay_ms": draw.uniform(0, 250)}
    elif do == "disk":
        event["fault"] = draw.choice(("slow", "full"))
    elif do == "sensor":
        fault = draw.choice(SENSOR_FAULTS)
        event |= {"sensor": draw.choice(("voltage", "current", "line")), "fault": fault}
        if fault not in ("stuck", "dead"):
            size = 10 ** draw.uniform(-3, 0) / (100 if fault == "drift" else 1)
            event["size"] = size if fault == "noise" else size * draw.choice((-1, 1))
    return event


def scenario_for(climate: Climate, seed: int, rounds: int) -> Scenario:
    draw = random.Random(f"{climate.name} {seed}")
    starts = sorted(draw.sample(range(rounds - 1), rounds // SPACING if climate.causes else 0))
    return api.build(
        {
            "name": f"soak-{climate.name}",
            "seed": seed,
            "rounds": rounds,
            "network": climate.network | {"spike_rounds": draw.choice((5, 20))},
            "island": [draw.choice([*KINDS, LADDER]) | {"name": "isle"}],
            "event": [_event(draw.choice(climate.causes), at, draw) for at in starts],
        }
    )


def _trial(job: tuple[Climate, int, int]) -> tuple[Scenario, Verdict, Counter[str]]:
    scenario = scenario_for(*job)
    with running(scenario) as run:
        counts = Counter(run.frame("events").do)
        for row in run.frame("verdicts").itertuples():
            counts[str(row.verdict)] += 1
        return scenario, run.verdict, counts


def study(plan: Plan) -> None:
    """No false isolation in 10^9 link-rounds of bad weather, restarts and sensor faults."""
    rows = []
    for climate in CLIMATES:
        wanted = plan.scaled(climate.link_rounds)
        rounds = min(ROUNDS, wanted // 48 + SPACING)
        total: Counter[str] = Counter()
        while total["link_rounds"] < wanted:
            # An island has 48 to 96 links, counted both ways. The next turn makes up a shortfall.
            count = -((total["link_rounds"] - wanted) // (56 * rounds))
            first = plan.seed + total["runs"]
            jobs = [(climate, seed, rounds) for seed in range(first, first + count)]
            for scenario, verdict, counts in plan.each(_trial, jobs):
                total.update(counts, runs=1, link_rounds=verdict.link_rounds)
                total.update([verdict.status])
                tested = [p for p, status in verdict.promises.items() if status != "not_exercised"]
                plan.demand(scenario, verdict, tested)
                if counts["suspect"] and "sensor" not in climate.causes:
                    title = f"{scenario.name}, seed {scenario.seed}"
                    plan.miss(f"{title}: a node that was only late is suspect", scenario)
        rows.append([climate.name, *(total[column] for column in _COLUMNS)])
    table(["climate", *_COLUMNS], rows)
