"""A restart changes nothing: a plant with all features at once goes on with the same bits."""

from array import array
from collections import deque
from collections.abc import Collection
from functools import cache
from random import Random

import pytest
from librt.vecs import vec
from msgspec import Struct

from gridsieve.engine.node.kept_plant import KeptPlant, LeftOff
from gridsieve.plant import draws
from gridsieve.records.raw import plant_row
from gridsieve.scenario.model import Event
from gridsieve.system import fields
from gridsieve.tools.fuzz import cases, hardware

ROUNDS = 120
SEEDS = [0, 1, 3, 5, 6, 7, 8, 9, 11]
QUEUES = {"_edges", "_waiting", "_events", "_faults"}  # of events, whose order may differ


def draw(seed: int):
    """An island with its equipment and its faults, and some of its events as orders by round."""
    random = Random(f"restarts/{seed}")
    drawn = (cases.generate_wide(1000 * seed + n, channels=True) for n in range(1000))
    case = next(one for one in drawn if one.islands[0].size <= 8)
    for event in case.events:  # the drawn run is longer
        event.at, event.until = event.at // 8, event.until and event.until // 8 + 1
    case.rounds = ROUNDS
    case = hardware.add_protection(hardware.add_reserves(hardware.add_hardware(case)))
    (island,) = case.islands
    for sensor in ("voltage", "current", "line", "contact"):
        for fault in ("stuck", "dead" if sensor == "contact" else "noise"):
            at, size = random.randrange(ROUNDS), 0.01 if fault == "noise" else None
            nodes = random.sample(island.nodes, 2)
            spell = {"at": at, "until": at + 50, "nodes": nodes, "size": size}
            case.events.append(Event(do="sensor", sensor=sensor, fault=fault, **spell))
    for line in random.sample(island.lines, min(len(island.lines), 2)):
        ends = f"{island.name}/{line.start}", f"{island.name}/{line.end}"
        at = random.randrange(ROUNDS)
        case.events.append(Event(at=at, until=at + 30, do="line", lines=[ends]))
    random.shuffle(case.events)
    orders = list(enumerate(case.events))[len(case.events) // 2 :]
    del case.events[len(case.events) // 2 :]
    return case, [(max(one.at - random.randint(-3, 40), 0), at, one) for at, one in orders]


class Played:
    """A plant under random setpoints, with checkpoints, and restarts after these rounds."""

    def __init__(self, seed: int, restarts: set[int]):
        self.case, orders = draw(seed)
        self.shown, self.held = [], {}
        random, checkpoints = Random(seed), Random(seed).sample(range(ROUNDS), ROUNDS // 8)
        kept, left_off = KeptPlant(self.case, None), LeftOff(None, [])
        for round in range(ROUNDS):
            is_new = round - 1 in restarts
            kept = KeptPlant(self.case, left_off) if is_new else kept
            for read, number, event in sorted(orders, key=lambda order: order[:2]):
                if read == round or (is_new and read < round):
                    kept.apply(number, number, event)
            kept.catch_up()
            self.plant = plant = kept.plant
            for at in random.sample(range(len(plant.setpoints)), 2):
                plant.setpoints[at] = 1.02 + 0.01 * random.random()
            left_off.inputs.append(kept.inputs(round))
            plant.step(round)
            samples = [everything(plant.sample(at)) for at in range(len(plant.setpoints))]
            self.shown.append((plant_row(round, plant), samples))
            if round - 1 in restarts_of(seed):
                self.held[round] = everything(plant, but=QUEUES)
            if round in checkpoints:
                left_off = LeftOff(kept.checkpoint(round), [])


def restarts_of(seed: int) -> set[int]:
    return set(Random(-seed).sample(range(ROUNDS), 8))


def everything(root: object, but: Collection[str] = ()) -> dict[str, str]:
    """Each number in an object and its parts, by a walk that knows nothing of what is saved."""
    found, seen, unvisited = {}, {}, [("", root)]
    while unvisited:
        path, value = unvisited.pop()
        if isinstance(value, list | tuple | deque | vec | array):
            unvisited += [(f"{path}/{at}", part) for at, part in enumerate(value)]
        elif isinstance(value, int | float | dict | set | bytes | None):
            found[path] = repr(value)
        elif isinstance(value, Random):
            found[path] = repr(value.getstate())
        elif isinstance(value, Struct) or id(value) in seen:
            continue
        elif type(value).__module__.startswith("gridsieve"):
            seen[id(value)] = value
            names = [*getattr(value, "__mypyc_attrs__", ()), *getattr(value, "__dict__", ())]
            names = [name for name in names if name[:2] != "__"]
            kind = type(value).__name__
            own = (name for name in names if name not in but and hasattr(value, name))
            unvisited += [(f"{path}/{kind}.{name}", getattr(value, name)) for name in own]
    return found


@cache
def unbroken(seed: int) -> Played:
    return Played(seed, set())


@pytest.mark.parametrize("seed", SEEDS)
def test_a_plant_that_restarts_in_random_rounds_gives_and_holds_the_same_bits(seed):
    whole, broken = unbroken(seed), Played(seed, restarts_of(seed))
    assert [at for at in range(ROUNDS) if broken.shown[at] != whole.shown[at]] == []
    for round, held in whole.held.items():
        assert held.items() ^ broken.held[round].items() == set()


def test_the_seeds_draw_every_part_of_the_plant():
    paths = {path for seed in SEEDS for held in unbroken(seed).held.values() for path in held}
    kinds = {name.partition(".")[0] for path in paths for name in path.split("/")}
    parts = {"Transient", "Battery", "Ramp", "Relay", "_Holder", "_Breaker", "Contacts"}
    assert parts | {"SensorFault", "_Cursor", "StaticModel"} <= kinds


def test_a_plant_tells_of_each_round_that_it_runs_again():
    """Or the roll call would give up on a slow one whose last snapshot is old."""
    (case, _), inputs, told = draw(SEEDS[0]), [], []
    kept = KeptPlant(case, None)
    for round in range(3):
        inputs.append(kept.inputs(round))
        kept.plant.step(round)
    KeptPlant(case, LeftOff(None, inputs)).catch_up(told.append)
    assert told == [0, 1, 2]


def test_a_random_stream_goes_on_across_the_end_of_its_seed():
    old, new = draws.Stream(1, "a", "b"), draws.Stream(1, "a", "b")
    first = [old.uniform() for _ in range(2**20 - 2)][:2]
    for _ in range(2):
        fields.write(new, fields.read(old))
        drawn = [old.uniform() for _ in range(4)]
        assert [new.uniform() for _ in range(4)] == drawn and drawn[2:] != first
