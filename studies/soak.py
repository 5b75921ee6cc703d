"""Islands without a liar, in which everything else goes wrong.

A link-round is one running controller watching one neighbor for one round, so each link gives two
in a round. Each is a chance of a false isolation or a false alarm. The converters' droops are up
to 10% off, and they lag by 20 ms. The wide climates take their islands, data sheets and weather
from `gridsieve fuzz --wide` instead.
"""

import random
import tomllib
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import networkx as nx
import pyarrow.parquet as pq
from msgspec.structs import replace

from gridsieve import api
from gridsieve.judge.verdict import PROMISES, Verdict
from gridsieve.scenario import dumps
from gridsieve.scenario.model import Island, Scenario
from gridsieve.tools.fuzz.cases import generate_wide
from studies.trials import KINDS, LADDER, ROUGH, VERDICTS, WEATHER, Plan, Tables, running, table

ROUNDS = 10_000
SPACING = 150  # rounds between two faults, on average. Each lasts up to twice that.
STORM: Tables = {"loss": 0.3, "spike_rate": 0.01, "spike_ms": 200, "duplicate": 0.02}
DISKS = ("keep", "unsynced", "old", "empty", "damaged")
SENSOR_FAULTS = ("stuck", "bias", "drift", "noise", "dead")
_COLUMNS = (
    *("runs", "broken", "link_rounds", "crash", "sensor", "limit", "trip", "line"),
    *VERDICTS[1:],
    *("false_alarms", "left_out"),
)


class Climate(NamedTuple):
    name: str
    network: Tables | None  # None: a wide one
    causes: tuple[str, ...]
    link_rounds: int  # at least this many, at full scale


_LATENESS = ("crash", "pause", "link", "cut")
_HEALTHY = (*_LATENESS, "crash", "load", "disk", "limit", "trip", "line")
_ALL = (*_HEALTHY, "sensor", "sensor")
CLIMATES = (
    Climate("faults", WEATHER | {"duplicate": 0.02}, _ALL, 10**9),
    Climate("healthy", WEATHER | {"duplicate": 0.02}, _HEALTHY, 10**8),
    Climate("lateness", WEATHER, _LATENESS, 5 * 10**7),
    Climate("storm", STORM, (), 5 * 10**7),
    Climate("storm-faults", STORM, _ALL, 5 * 10**7),
)
WIDE_CLIMATES = (
    Climate("wide-faults", None, _ALL, 8 * 10**8),
    Climate("wide-healthy", None, _HEALTHY, 2 * 10**8),
)


def _event(do: str, at: int, draw: random.Random, island: Island) -> Tables:
    converters = len(island.converters)
    counts = {"load": converters // 2, "sensor": 1, "limit": 1, "trip": 1}
    among = converters if do in ("load", "limit", "trip") else island.size
    nodes = draw.sample(range(among), counts.get(do, draw.choice((1, 1, 2, 4))))
    event: Tables = {"at": at, "do": do, "nodes": [island.nodes[node] for node in nodes]}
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
    elif do == "limit":
        rating = island.converters[nodes[0]].rating_kw or 0.0
        event |= {"min_kw": 0.0, "max_kw": rating * draw.random()}
    elif do == "sensor":
        fault = draw.choice(SENSOR_FAULTS)
        sensors = ("voltage", "current", "line") if nodes[0] < converters else ("voltage", "line")
        event |= {"sensor": draw.choice(sensors), "fault": fault}
        if fault not in ("stuck", "dead"):
            size = 10 ** draw.uniform(-3, 0) / (100 if fault == "drift" else 1)
            event["size"] = size if fault == "noise" else size * draw.choice((-1, 1))
    return event


def scenario_for(climate: Climate, seed: int, rounds: int) -> Scenario:
    draw = random.Random(f"{climate.name} {seed}")
    starts = sorted(draw.sample(range(rounds - 1), rounds // SPACING if climate.causes else 0))
    if climate.network is None:
        tables = tomllib.loads(dumps(replace(generate_wide(seed), events=[], series=[])))
    else:
        tables = {
            "network": climate.network | {"spike_rounds": draw.choice((5, 20))},
            "converters": ROUGH,
            "island": [draw.choice([*KINDS, LADDER]) | {"name": "isle"}],
        }
    tables |= {"name": f"soak-{climate.name}", "seed": seed, "rounds": rounds}
    (island,) = api.build(tables).islands
    events = [_event(draw.choice(climate.causes), at, draw, island) for at in starts]
    return api.build(tables | {"event": list(_with_lines(events, draw, island))})


def _with_lines(events: list[Tables], draw: random.Random, island: Island) -> Iterator[Tables]:
    """Each `line` event opens a line of a loop, and one at a time, so that the wires never part."""
    wires = nx.Graph([(line.start, line.end) for line in island.lines])
    looped = sorted(
        set(map(frozenset, wires.edges)) - set(map(frozenset, nx.bridges(wires))), key=sorted
    )
    closed_at = 0
    for event in events:
        if event["do"] != "line":
            yield event
        elif looped and event["at"] >= closed_at:
            closed_at = event["until"]
            ends = [f"isle/{bus}" for bus in sorted(draw.choice(looped))]
            yield {"at": event["at"], "until": closed_at, "do": "line", "lines": [ends]}


def _trial(job: tuple[Climate, int, int]) -> tuple[Scenario, Verdict, Counter[str]]:
    scenario = scenario_for(*job)
    with running(scenario) as run:
        counts = Counter(run.frame("events").do)
        for row in run.frame("verdicts").itertuples():
            counts[str(row.verdict)] += 1
        counts.update(false_alarms=run.verdict.false_alarms, left_out=_healthy_left_out(run))
        return scenario, run.verdict, counts


def _healthy_left_out(run: api.Run) -> int:
    """Times that any node left out one whose sensors never broke. That includes strangers."""
    path = run.folder / "left_out.parquet"
    broken = {node for event in run.scenario.events if event.do == "sensor" for node in event.nodes}
    rows = pq.read_table(path).to_pylist() if path.exists() else []
    return sum(row["left_out"] and row["subject"] not in broken for row in rows)


def study(plan: Plan) -> None:
    """No false isolation or alarm in 10^9 link-rounds of every fault but a liar."""
    _soak(plan, CLIMATES, PROMISES, 56)  # an island has 48 to 96


def wide(plan: Plan) -> None:
    """The same for `stale` alone, with the unusual islands and data sheets of `fuzz --wide`."""
    _soak(plan, WIDE_CLIMATES, ["stale"], 200)


def _soak(plan: Plan, climates: Iterable[Climate], promises: Collection[str], links: int) -> None:
    """``links`` is about what an island has, counted both ways."""
    rows = []
    for climate in climates:
        wanted = plan.scaled(climate.link_rounds)
        rounds = min(ROUNDS, wanted // 48 + SPACING)
        total: Counter[str] = Counter()
        while total["link_rounds"] < wanted:
            # The next turn makes up a shortfall.
            count = -((total["link_rounds"] - wanted) // (links * rounds))
            first = plan.seed + total["runs"]
            jobs = [(climate, seed, rounds) for seed in range(first, first + count)]
            for scenario, verdict, counts in plan.each(_trial, jobs):
                total.update(counts, runs=1, link_rounds=verdict.link_rounds)
                total.update([verdict.status])
                tested = [p for p, status in verdict.promises.items() if status != "not_exercised"]
                breaking = [each for each in verdict.incidents if each.breaks]
                if breaking and all(each.cause for each in breaking):
                    tested.remove("safe")  # no controller could have helped
                plan.demand(scenario, verdict, [each for each in tested if each in promises])
                alarms = counts["suspect"] + counts["faulty"] + counts["left_out"]
                if verdict.false_alarms or (alarms and "sensor" not in climate.causes):
                    title = f"{scenario.name}, seed {scenario.seed}"
                    plan.miss(f"{title}: a healthy node was left out", scenario)
        rows.append([climate.name, *(total[column] for column in _COLUMNS)])
    table(["climate", *_COLUMNS], rows)
