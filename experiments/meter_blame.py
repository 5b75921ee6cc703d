"""How often a meter at a busbar blames itself wrongly, or too late.

    python experiments/meter_blame.py FIRST LAST

Each seed draws a site, and runs it three times. The busbar truly moves or swings, and a far end
hides that. Or the meter's voltmeter breaks. See journal/a-meters-witnesses.md.
"""

import sys
from itertools import combinations
from random import Random

import gridsieve
from gridsieve.system import workers
from gridsieve.tools.fuzz.trial import attempt


def site(draw):
    ends = "abcd"[: draw.randint(2, 4)]
    lines = [*(f"{end}x" for end in ends), *(f"{end}p" for end in "bcd")]
    return {
        "name": "i",
        "buses": [
            *({"name": name, "rating_kw": 50, "load_kw": 10} for name in "abcd"),
            {"name": "p", "load_kw": 15},
            {"name": "x", "load_kw": draw.choice([0, 15, 30])},
        ],
        "lines": [{"from": a, "to": b, "ohm": draw.choice([0.02, 0.04, 0.15])} for a, b in lines],
        "meters": [{"name": "m", "bus": "x"}],
        "links": [*combinations("abcd", 2), *(("m", end) for end in draw.sample("abcd", 2))],
        "dynamics": draw.random() < 0.5,
    }


def event(at, do, nodes, **keys):
    return {"at": at, "do": do, "nodes": [f"i/{node}" for node in nodes]} | keys


def hidden_move(draw, at):
    moves = [
        event(at, "load", "abcdpx", scale=draw.uniform(1.8, 3.2)),
        event(at, "trip", draw.choice(["c", "cd", "acd"])),
        event(at, "limit", "abcd", max_kw=draw.uniform(12, 20)),
    ]
    hiding = [
        event(at, "sensor", "a", sensor="voltage", fault="stuck"),
        event(at, "hijack", "a", attack="spoof", voltage=draw.uniform(0.015, 0.06)),
        event(at, "hijack", "a", attack="byzantine", options={"first": {"voltage": 0.03}}),
    ]
    pause = event(at - 3, "pause", "m", until=at + draw.randint(5, 60))
    return [draw.choice(moves), draw.choice(hiding), *[pause] * (draw.random() < 0.4)]


def broken_meter(draw, at):
    sign = draw.choice([-1, 1])
    fault, size = draw.choice(
        [("bias", sign * draw.uniform(0.021, 0.05)), ("drift", sign * 3e-4), ("noise", 0.03)]
    )
    steps = [
        event(at + draw.randint(-30, 80), "load", draw.choice(["a", "x", "abcdp"]), scale=scale)
        for scale in draw.sample([0.3, 0.7, 1.5, 2.0], draw.randint(0, 2))
    ]
    return [event(at, "sensor", "m", sensor="voltage", fault=fault, size=size), *steps]


def hidden_swing(draw, at):
    lie = {"attack": "spoof", "voltage": draw.uniform(0.02, 0.07), "every": draw.choice([2, 2, 3])}
    return [event(at, "hijack", "a", **lie), event(0, "link", "m", loss=draw.choice([0.05, 0.2]))]


def trial(seed):
    draw = Random(seed)
    at = draw.randint(100, 180)
    tables = {"seed": seed, "rounds": at + 170, "island": [site(draw)], "network": {"loss": 0.05}}
    moved, broken, swung = (
        attempt(gridsieve.build(tables | {"event": events(draw, at)}))
        for events in (hidden_move, broken_meter, hidden_swing)
    )
    return seed, moved.false_alarms, swung.false_alarms, broken.promises["caught"] == "broken"


if __name__ == "__main__":
    results = list(workers.each(trial, range(*map(int, sys.argv[1:3])), min(workers.cores(), 6)))
    for column, name in enumerate(["alarms for a move", "for a swing", "`caught` broken"], 1):
        seeds = sorted(result[0] for result in results if result[column])
        print(f"{name} in {len(seeds)} of {len(results)}:", *seeds)
