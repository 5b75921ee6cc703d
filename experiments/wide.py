"""The figures of journal/wide-islands.md: python experiments/wide.py FIRST COUNT

Each seed gives an island of 65 to 256 controllers or 9 to 40 hops in Tarnvale's weather, with two
load steps and some liars. A line has the seed, the size, the hops, the part of the rounds in which
`agreement` was judged, and what broke.
"""

import argparse
import tempfile
from random import Random

import networkx as nx

import gridsieve
from gridsieve.system import workers
from gridsieve.tools.fuzz import bounds
from gridsieve.tools.fuzz.trial import trial_of
from gridsieve.tools.scratch import scratch_verdict

LIES = (
    {"attack": "constant", "share": 0.0},
    {"attack": "spoof", "share": 0.2, "voltage": 0.03},
    {"attack": "stealth"},
)


def draw(seed):
    random = Random(f"wide/{seed}")
    while True:
        size, shape = 2 * random.randint(18, 128), random.choice(("random", "band", "ladder"))
        recipe = {"name": "isle", "controllers": size, "shape": shape}
        recipe |= {
            "wiring": random.choice(("ring", "radial", "mesh")),
            "load": random.uniform(0.3, 0.6),
        }
        if shape == "band":
            recipe["degree"] = random.choice((4, 6))
        first = random.randrange(size)
        stepped = [f"isle/{(first + k) % size}" for k in range(size // 4)]
        liars = {"island": "isle", "count": random.randint(1, 3), **random.choice(LIES)}
        events = [
            {"at": random.choice((0, 600)), "do": "hijack", **liars},
            {"at": 400, "do": "load", "nodes": stepped, "scale": random.uniform(0.5, 1.6)},
            {"at": 1000, "do": "load", "nodes": stepped, "scale": 1.0},
        ]
        tables = {"seed": random.getrandbits(32), "rounds": 1700, "island": [recipe]}
        tables["network"] = {"loss": 0.05, "spike_rate": 0.01}
        scenario = gridsieve.build(tables | {"event": events})
        (island,) = scenario.islands
        hops = nx.diameter(nx.Graph(island.links), usebounds=True)
        if (
            (size > 64 or hops > 8)
            and hops <= 40
            and bounds.carries(island, scenario.events, scenario)
        ):
            return scenario, hops


def measure(seed):
    scenario, hops = draw(seed)
    with tempfile.TemporaryDirectory() as folder:
        verdict = scratch_verdict(scenario, folder)
    judged = round(verdict.islands[0].judged["agreement"], 2)
    return seed, scenario.islands[0].size, hops, judged, *trial_of(verdict).failures


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    asked = parser.parse_args()
    for result in workers.each(
        measure, range(asked.first, asked.first + asked.count), workers.cores()
    ):
        print(*result, flush=True)
