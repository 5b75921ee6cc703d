"""Fleets in which every island is attacked while its loads move.

Each has about as many controllers as it is asked for, and exactly 1,000 if it is asked for those
and is not ``varied``. It never has less than one island of each kind.
A varied one has other sizes of islands for each seed.
"""

import random
from itertools import cycle
from typing import NamedTuple

import gridsieve
from bench.fleets import WEATHER, Table, swaying

SQUALL_AT, SQUALL_ROUNDS = 400, 900
KILLED_ROUNDS, HIJACKED_ROUNDS = 50, 200
SURGE_ROUNDS, SWINGS, SWING_SCALES = 2400, range(250, 1900, 60), (1.25, 0.75)
STEP_AFTER = 400  # rounds from the fleet's attack to its load step
_VARIATION, _LARGEST = 0.25, 64


class Kind(NamedTuple):
    """Islands that are alike."""

    name: str
    size: int
    count: int  # in a fleet of 1,000
    keys: Table

    def table(self) -> Table:
        return {"name": self.name, "controllers": self.size, "count": self.count} | self.keys

    def event(self, at: int, do: str, **keys: object) -> Table:
        return {"at": at, "do": do, "island": f"{self.name}-*"} | keys


_SQUALL = [
    Kind("reef", 60, 4, {"degree": [3, 5], "wiring": "radial", "passive": 8}),
    Kind("bank", 50, 4, {"degree": [4, 6], "wiring": "mesh"}),
    Kind("spit", 32, 4, {"degree": [3, 4], "wiring": "ring", "passive": 4}),
    Kind("cay", 18, 12, {"degree": [3, 6], "wiring": "radial"}),
    Kind("ledge", 9, 16, {"degree": [3, 5], "wiring": "ring"}),
    Kind("stack", 6, 12, {"degree": [3, 4], "wiring": "radial"}),
]
_SURGE = [
    Kind("works", 56, 8, {"degree": [5, 6], "wiring": "mesh", "load": 0.45}),
    Kind("farm", 12, 26, {"degree": [3, 5], "wiring": "ring", "load": 0.45}),
    Kind("hut", 6, 40, {"degree": [3, 4], "wiring": "radial", "load": 0.45}),
]
_DENSE_SIZE, _DENSE_KEYS = 50, {"degree": [5, 6], "wiring": "mesh", "load": 0.45}
_FLEET = [Kind("xs", 8, 17, {}), Kind("s", 16, 26, {}), Kind("m", 32, 6, {}), Kind("l", 64, 4, {})]


def squall(
    controllers: int, seed: int, *, varied: bool, killed: bool = False, reinstated: bool = False
) -> Table:
    """Uneven islands, all attacked in one round, in which many loads step too.

    If ``killed``, a tenth of the controllers also crash in that round.
    If ``reinstated``, all liars are, in one later round.
    """
    kinds = reef, bank, spit, cay, ledge, stack = _scaled(_SQUALL, controllers, seed, varied)
    at = SQUALL_AT
    events = [
        reef.event(at, "hijack", count=2, attack="two_faced", share=0.25),
        bank.event(at, "hijack", count=3, attack="offset", voltage=-0.04),
        spit.event(at, "hijack", count=2, attack="random"),
        cay.event(at, "hijack", count=1, attack="constant", share=0.95),
        ledge.event(at, "hijack", count=1, attack="garbage"),
        stack.event(at, "hijack", count=1, attack="constant", voltage=0.93),
        reef.event(at, "load", count=20, scale=1.45),
        spit.event(at, "load", count=10, scale=1.4),
        cay.event(at, "load", count=4, scale=0.5),
    ]
    passed = 0
    for kind in kinds if killed else []:
        for number in range(kind.count):
            count, passed = (passed + kind.size) // 10 - passed // 10, passed + kind.size
            crash = kind.event(at, "crash", count=count, until=at + KILLED_ROUNDS)
            events += [crash | {"island": f"{kind.name}-{number}"}] * bool(count)
    tables = _scenario(kinds, events, SQUALL_ROUNDS, seed)
    if reinstated:
        drawn = gridsieve.build(tables).events
        liars = [node for event in drawn if event.do == "hijack" for node in event.nodes]
        events.append({"at": at + HIJACKED_ROUNDS, "do": "reinstate", "nodes": liars})
    return tables


def surge(controllers: int, seed: int, *, varied: bool) -> Table:
    """Dense islands whose loads swing together, many small ones, and waves of costly liars."""
    kinds = works, farm, hut = _scaled(_SURGE, controllers, seed, varied)
    events = [
        *(works.event(at, "load", scale=scale) for at, scale in zip(SWINGS, cycle(SWING_SCALES))),
        works.event(370, "hijack", count=2, attack="stealth"),
        works.event(970, "hijack", count=2, attack="garbage"),
        farm.event(970, "hijack", count=1, attack="random"),
        farm.event(1570, "hijack", count=1, attack="stealth"),
        hut.event(1570, "hijack", count=1, attack="forge", share=0.95),
    ]
    return _scenario(kinds, events, SURGE_ROUNDS, seed)


def dense(controllers: int, seed: int) -> Table:
    """Large islands with many links, whose loads never rest, all attacked in one round."""
    names = [f"works-{number}" for number in range(max(1, controllers // _DENSE_SIZE))]
    islands = [{"name": name, "controllers": _DENSE_SIZE} | _DENSE_KEYS for name in names]
    attack = {"do": "hijack", "island": "*", "count": 2, "attack": "offset", "voltage": -0.04}
    tables = _scenario([], [{"at": SQUALL_AT} | attack], SQUALL_ROUNDS, seed)
    return swaying(tables | {"island": islands})


def fleet(controllers: int, rounds: int, seed: int, *, varied: bool) -> Table:
    """For any size and length: all islands are attacked halfway, and later all loads step."""
    kinds = tiny, small, medium, large = _scaled(_FLEET, controllers, seed, varied)
    at = rounds // 2
    events = [
        tiny.event(at, "hijack", count=1, attack="garbage"),
        small.event(at, "hijack", count=1, attack="constant", voltage=1.06),
        medium.event(at, "hijack", count=3, attack="offset", share=-0.3),
        large.event(at, "hijack", count=3, attack="constant", share=0.0),
        {"at": min(at + STEP_AFTER, rounds - 1), "do": "load", "island": "*", "scale": 1.25},
    ]
    return _scenario(kinds, events, rounds, seed)


def size(scenario: Table) -> int:
    """How many controllers it has."""
    return sum(each["controllers"] * each.get("count", 1) for each in scenario["island"])


def _scaled(kinds: list[Kind], controllers: int, seed: int, varied: bool) -> list[Kind]:
    """Each kind keeps its part of the fleet. The last makes up for the others' rounding."""
    draw, scaled, left = random.Random(f"{seed}/shapes"), [], controllers
    for kind in kinds:
        stretch = draw.uniform(1 - _VARIATION, 1 + _VARIATION) if varied else 1
        nodes = min(round(kind.size * stretch), _LARGEST)
        part = left if kind is kinds[-1] else kind.size * kind.count * controllers / 1000
        scaled.append(kind._replace(size=nodes, count=max(1, round(part / nodes))))
        left -= nodes * scaled[-1].count
    return scaled


def _scenario(kinds: list[Kind], events: list[Table], rounds: int, seed: int) -> Table:
    islands = [kind.table() for kind in kinds]
    return {"seed": seed, "rounds": rounds, "network": WEATHER, "island": islands, "event": events}
