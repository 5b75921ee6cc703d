"""`gridsieve attack` on many islands of 16 controllers: how often it breaks a promise."""

import itertools
import math
from collections import Counter
from typing import NamedTuple

from gridsieve import api
from gridsieve.scenario.model import Scenario
from gridsieve.tools import attack
from studies.trials import KINDS, LADDER, ROUGH, WEATHER, Plan, Tables, table

TRIALS = 20_000
TRIALS_PER_SEARCH = 96
LIARS = (1, 3, 7)  # the last is the most that 16 bear
# By the number of liars: the part of the trials that may break `agreement` or leave a bus unsafe.
ALLOWED = {1: 0.0, 3: 0.005, 7: 1.0}
RATED = ("agreement:", "safe: a voltage")  # no other kind of failure may happen at all

_EARLY, _STEP, _ROUNDS = 10, 260, 760


class World(NamedTuple):
    island: Tables
    scale: float = 1.5  # of half the loads, from `_STEP` on
    mishap: Tables | None = None  # an event that befalls some nodes before the attack


WORLDS = {kind["name"]: World(kind) for kind in (*KINDS, LADDER)} | {
    "heavy": World({"degree": 3, "load": 0.55}, 2.0),
    "crashed": World({}, 1.2, {"do": "crash", "count": 4}),
    "cut": World({}, 1.2, {"do": "cut", "count": 6}),
    "tripped": World({"load": 0.35}, 1.5, {"do": "trip", "count": 5}),
    "cloudy": World({"load": 0.35}, 1.5, {"do": "limit", "count": 6, "min_kw": 0, "max_kw": 4}),
}


def scenario_for(name: str, seed: int, rough: bool) -> Scenario:
    world, half = WORLDS[name], [f"isle/{bus}" for bus in range(8)]
    events = [{"at": _STEP, "do": "load", "nodes": half, "scale": world.scale}]
    if world.mishap:
        events.append({"at": _EARLY, "island": "isle"} | world.mishap)
    return api.build(
        {
            "name": name,
            "seed": seed,
            "rounds": _ROUNDS,
            "network": WEATHER,
            "converters": ROUGH if rough else {},
            "island": [world.island | {"name": "isle"}],
            "event": events,
        }
    )


def _search(job: tuple[Scenario, int, int]) -> attack.SearchOutcome:
    scenario, liars, trials = job
    return attack.search(scenario, trials, liars=liars, workers=1)


def study(plan: Plan) -> None:
    """20,000 trials of the search, with one liar, three, and as many as the assumptions bear."""
    trials = min(TRIALS_PER_SEARCH, plan.scaled(TRIALS))
    seeds = range(plan.seed, plan.seed + math.ceil(plan.scaled(TRIALS) / trials))
    settings = itertools.cycle(itertools.product((True, False), WORLDS, LIARS))
    jobs = [
        (scenario_for(name, seed, rough), liars, trials)
        for seed, (rough, name, liars) in zip(seeds, settings, strict=False)
    ]
    done: dict[int, list[attack.SearchOutcome]] = {liars: [] for liars in LIARS}
    for (scenario, liars, _), outcome in zip(jobs, plan.each(_search, jobs), strict=True):
        done[liars].append(outcome)
        title = f"{scenario.name}, seed {scenario.seed}"
        for failure in outcome.without_liars:
            plan.miss(f"{title}, with no liar: {failure}", scenario)
        for number, found in enumerate((outcome.worst, *outcome.others)):
            case = found.on(scenario)
            case.name = f"{scenario.name}-{liars}-liars-{number}"
            if grave := [each for each in found.failures if not each.kind.startswith(RATED)]:
                plan.miss(f"{title}: {grave[0]}", case)
            elif found.failures:
                plan.note(case)
    _summarize(plan, {liars: outcomes for liars, outcomes in done.items() if outcomes})


def _summarize(plan: Plan, done: dict[int, list[attack.SearchOutcome]]) -> None:
    counts: dict[int, Counter[str]] = {liars: Counter() for liars in done}
    for liars, outcomes in done.items():
        count = counts[liars]
        for outcome in outcomes:
            count.update({"trials": outcome.trials, "with a failure": outcome.failed})
            count.update({"with a false alarm": outcome.false_alarms, "outside": outcome.outside})
            count.update(outcome.kinds)
            count.update({f"unsafe by {cause}": times for cause, times in outcome.caused.items()})
        if count["with a failure"] > ALLOWED[liars] * count["trials"]:
            plan.miss(f"up to {liars} liars: {count['with a failure']} of {count['trials']} failed")
    rows = dict.fromkeys(key for count in counts.values() for key in count)
    table(
        ["liars, at most", *map(str, done)],
        ([key, *(counts[n][key] for n in done)] for key in rows),
    )
