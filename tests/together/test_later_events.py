"""An event changes no row before the round in which it begins."""

from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from gridsieve.attacks.malware import ATTACKS
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual.world import World
from gridsieve.records.raw import Notes
from gridsieve.scenario.model import Event
from gridsieve.tools.fuzz import cases, hardware

ROUNDS = 90  # that are compared. The events that are left out begin then.
KEYS = {"replay": {"age": 30}, "drive": {"options": {"setpoint": 1.1}}}


def draw(seed: int):
    """A drawn island with all its hardware, a cut-out and a liar; and events of every kind."""
    random = Random(f"later events/{seed}")
    drawn = (cases.generate_wide(1000 * seed + n, channels=True) for n in count())
    case = next(one for one in drawn if 5 <= one.islands[0].size <= 7)
    case = hardware.add_protection(hardware.add_reserves(case))
    if seed % 4 == 3:
        case = hardware.add_hardware(case)
    (island,) = case.islands
    island.trip_isolated_after_ms = 3 * case.round_ms
    liar, *others = nodes = island.nodes
    case.events.append(Event(at=40, do="hijack", nodes=[liar], attack="constant", share=1.5))
    later = [
        replace(one, at=ROUNDS, until=one.until and ROUNDS + one.until - one.at)
        for one in case.events
        if one.at >= ROUNDS
    ]
    case.events = [one for one in case.events if one.at < ROUNDS]
    for node, neighbors in zip(nodes, island.neighbors(), strict=True):
        link = node, nodes[random.choice(neighbors)]
        later.append(Event(at=ROUNDS, do="intercept", links=[link], share=0.1))
    for place, node in enumerate(others):
        attack = list(ATTACKS)[(4 * seed + place) % len(ATTACKS)]
        keys = KEYS.get(attack, {"share": 0.1})
        later.append(Event(at=ROUNDS, do="hijack", nodes=[node], attack=attack, **keys))
    later.append(Event(at=ROUNDS, do="reinstate", nodes=[liar]))
    return case, later


def rows(case, events):
    case = replace(case, events=events)
    world = World(case, outfit.kits(case, bytes(32)), Notes(len), lambda *_: None, None, None)
    world.start()
    world.open_window(ROUNDS)
    world.run_until(ROUNDS)
    return {piece.node: piece.data for piece in world.window(0)}


@pytest.mark.parametrize("seed", range(8))
def test_the_rows_before_an_event_are_those_of_a_run_without_it(seed):
    case, later = draw(seed)
    without, with_them = rows(case, case.events), rows(case, case.events + later)
    assert [node for node in without if without[node] != with_them[node]] == []
