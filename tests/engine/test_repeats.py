"""A node makes a duty cycle's bursts as they come near, and acts as if it had had them all."""

import gc
import pickle
import random

import pytest
from msgspec.structs import replace
from runtime_rigs import A, B, C, D, five

import gridsieve
from gridsieve.control.sample import Sample
from gridsieve.engine.node import outfit
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.node import Node
from gridsieve.engine.node.repeats import fold
from gridsieve.engine.node.writers import Writer
from gridsieve.engine.virtual.world import World
from gridsieve.records.raw import Notes, RoundLog
from gridsieve.scenario.model import Event

KINDS = [
    {"do": "cut", "nodes": [B]},
    {"do": "link", "nodes": [B], "loss": 0.3, "delay_ms": 30},
    {"do": "disk", "nodes": [B], "fault": "full"},
    {"do": "disk", "nodes": [C], "fault": "slow", "delay_ms": 80},
    {"do": "hijack", "nodes": [B], "attack": "offset", "share": 0.2},
    {"do": "hijack", "nodes": [C], "attack": "replay", "age": 450},
    {"do": "hijack", "nodes": [D], "attack": "stealth"},
    {"do": "false_data", "nodes": [B], "channel": "link", "share": 0.1},
    {"do": "pause", "nodes": [A]},
]


def drawn(seed):
    draw = random.Random(seed)
    events = [
        kind | {"at": draw.randrange(1, 300), "period": draw.choice([2, 7, 50, 230])}
        for kind in draw.sample(KINDS, 4)
    ]
    events[0]["until"] = draw.randrange(900, 1400)
    down = draw.randrange(300, 900)
    crash = {"at": down, "until": down + draw.choice([5, 300]), "nodes": [A, B, C]}
    control = {"policy": draw.choice(["screened", "average"])}
    return five(
        *events, crash | {"do": draw.choice(["crash", "pause"])}, rounds=1500, control=control
    )


def record(case, kits):
    """All verdicts, lies and traces. The traces have the checksum of each datagram."""
    lines = []
    kits = [kit._replace(far_slots=15) for kit in kits]
    world = World(case, kits, Notes(lines.append), lambda *_: None, None, None, [0])
    world.open_window(case.rounds)
    world.start()
    world.run_until(case.rounds)
    world.leave_nodes()
    return lines


def unfolded(kit, case):
    return kit._replace(scenario=case, event_numbers=[*range(len(case.events))], repeats=[])


@pytest.mark.parametrize("seed", range(6))
def test_a_run_is_the_same_as_with_every_burst_at_hand(seed):
    case = drawn(seed)
    kits = outfit.kits(case, b"secret")
    assert kits[0].repeats
    assert record(case, kits) == record(case, [unfolded(kit, case) for kit in kits])


@pytest.mark.parametrize("seed", range(20))
def test_folding_loses_nothing(seed):
    events = dict(enumerate(drawn(seed).events))
    del events[random.Random(seed).choice(list(events))]  # as if it were another island's
    kept, repeats = fold(events)
    made = [
        one for each in repeats for at in range(-50, 1600, 33) for one in each.between(at, at + 33)
    ]
    assert kept | dict(made) == events and len(kept) + len(made) == len(events)


def start(kit, notes):
    return Node(kit, 1, Writer(kit, Drive.simulated()), RoundLog(kit.scenario.rounds), Notes(notes))


def play(node, rounds):
    for round in rounds:
        node.step(round, Sample(round, 1.0, 0.5, 1.0, 1.0, [0.0, 0.0]), [])
        node.finish(round, 0.0)


def test_a_burst_keeps_an_end_that_it_was_given_long_ahead():
    case = five(KINDS[4] | {"at": 10, "period": 100}, rounds=1200)
    kit, burst = outfit.kits(case, b"secret")[1], case.events[8]
    told = [], []
    for given, lines in zip((kit, unfolded(kit, case)), told, strict=True):
        node = start(given, lines.append)
        node.apply(8, replace(burst, until=burst.at + 5), [])
        play(node, range(case.rounds))
    assert told[0] == told[1] != []


@pytest.mark.parametrize("kind", KINDS)
def test_what_a_controller_is_given_does_not_grow_with_the_number_of_bursts(kind):
    cases = (five(kind | {"at": 300, "period": 100}, rounds=rounds) for rounds in (1000, 100_000))
    short, long = (len(pickle.dumps(outfit.kits(case, b"secret")[1])) for case in cases)
    assert long < short + 100


@pytest.mark.parametrize("kind", [kind for kind in KINDS if kind["nodes"] == [B]])
def test_a_node_forgets_the_bursts_that_are_over(kind):
    def events_after(rounds):
        play(node, rounds)
        gc.collect()
        return sum(type(one) is Event for one in gc.get_objects())

    node = start(outfit.kits(five(kind | {"at": 1, "period": 4}, rounds=3000), b"secret")[1], len)
    assert events_after(range(500)) >= events_after(range(500, 1500))


def test_the_end_of_a_cycle_does_not_change_the_order_of_two_taps():
    def estimates(until):
        tap = {"do": "intercept", "links": [["i/0", "i/1"]], "at": 100, "period": 100}
        tables = {
            "rounds": 500,
            "control": {"policy": "average"},
            "island": [{"name": "i", "controllers": 4, "degree": 3}],
            "event": [tap | {"share": 0.5, "shape": "scale"}, tap | {"share": 0.2, "until": until}],
        }
        rounds = gridsieve.run(tables, engine="virtual").frame("rounds")
        return list(rounds.query("100 < round < 400").est_share)

    assert estimates(400) == estimates(500)
