"""What attacks and the cut-out remember outlasts a restart of their host."""

import pytest
from test_restarted_plants import everything

import gridsieve
from gridsieve.attacks.malware import ATTACKS
from gridsieve.engine.node import outfit
from gridsieve.engine.node.memory import Memory
from gridsieve.engine.virtual.world import World
from gridsieve.plant.protection import DISCONNECT
from gridsieve.records.raw import Notes

KEYS = {
    "constant": {"share": 1.5},
    "offset": {"share": 0.01},
    "ramp": {"share": 0.001},
    "replay": {"age": 7},
    "two_faced": {"share": 0.01},
    "forge": {"share": 0.6, "options": {"noise": 0.001}},
    "spoof": {"share": 0.05, "shape": "ramp"},
    "drive": {"options": {"setpoint": 1.02}},
    "actuator": {"voltage": 0.01, "shape": "sine"},
}
# The controller, this round's inputs, and what belongs to the links, which start anew with it.
RESTARTED = {"controller", "site", "keys", "_spare", "round", "sample", "inbox", "setpoint"}
RESTARTED |= {"truth", "signer", "signed", "gates", "relay", "slander"}
PLUG_INS = """
import collections, io
import numpy as np
from gridsieve.attacks import Attack

class Tally:
    def __init__(self):
        self.sums = np.zeros(3)

class Plain(Attack):
    def start(self):
        self.tally, self.recent, self.grid = Tally(), collections.deque(maxlen=4), self.site.grid

    def plan(self, truth):
        self.tally.sums += self.random.gauss(0, 1)
        self.recent.append((self.round, np.float64(truth.share)))
        self.later = {"rounds": {self.round}, 1: [2**70, None, b"x"]}
        self.truth, self.told = truth, (*getattr(self, "told", ()), truth)

class Sinking(Attack):
    def start(self):
        self.setpoint = 1.0

    def command(self):
        self.setpoint -= 0.001
        return self.setpoint

class Fuse(Tally):
    def __call__(self):
        self.sums[0] += 1

class Tangled(Attack):
    def start(self):
        self.fuse, self.other = Fuse(), Tally()
        self.logs = [], []
        self.first, self.second, self.whole = [], [], np.array([0, 0])
        self.part, self.log, self.note = self.fuse, self.first, self.first.append
        self.theirs, self.policy = self.controller.own.neighbors, self.new_policy
        self.gone, self.now = 1, lambda: self.round

    def plan(self, truth):
        self.fuse()
        self.note(self.round)
        self.part, self.log, self.whole = self.other, self.second, self.whole + 0.5
        self.logs[1].append(self.round)
        self.options["seen"], self.count = self.round, np.int64(self.round)
        vars(self).pop("gone", None)

class Closing(Plain):
    def start(self):
        super().start()
        hidden = []
        self.count = lambda: hidden.append(1)

class Listing(Plain):
    def start(self):
        super().start()
        self.rounds = type("Rounds", (list,), {})()

class Lazy(Plain):
    def plan(self, truth):
        super().plan(truth)
        self.second = Tally()

class Opaque(Plain):
    def plan(self, truth):
        super().plan(truth)
        self.later = {1: io.BytesIO()}

class Hoarder(Plain):
    def plan(self, truth):
        super().plan(truth)
        self.later = [*[0.0] * 10_000, io.BytesIO()]  # whose end no reading should reach
"""


def world_with(attack, folder=None, **island):
    event = {"at": 20, "do": "hijack", "nodes": ["i/0"], "attack": attack} | KEYS.get(attack, {})
    island |= {"name": "i", "controllers": 4, "degree": [3, 3]}
    built = gridsieve.build({"island": [island], "event": [event], "rounds": 200}, folder)
    world = World(built, outfit.kits(built, bytes(32)), Notes(len), lambda *_: None, None, None)
    world.start()
    world.open_window(200)
    return world


def before_and_after_a_restart(attack, folder=None):
    """The attack, the one that a new life of its node has, and the notes on that."""
    world, told, notes = world_with(attack, folder), {}, []
    node = world.stations[0].node
    node.keep(Memory({}, lambda _, changes: told.update(changes)))
    world.run_until(50)
    new = node._infect()
    logged = {path: value for path, value in told.items() if value}
    Memory(logged, forgot=lambda _, words: notes.append(words)).recall(50, new, None)
    return node._malware._running[0].attack, new._running[0].attack, notes


@pytest.mark.parametrize("attack", ATTACKS)
def test_a_built_in_attack_remembers_everything(attack):
    old, new, notes = before_and_after_a_restart(attack)
    assert everything(new, but=RESTARTED) == everything(old, but=RESTARTED) and not notes


def test_a_plug_in_remembers_its_plain_values(tmp_path):
    (tmp_path / "mine.py").write_text(PLUG_INS)
    old, new, notes = before_and_after_a_restart("mine.py:Plain", tmp_path)
    assert list(new.tally.sums) == list(old.tally.sums) != [0, 0, 0] and not notes
    assert (new.recent, new.recent.maxlen, new.later) == (old.recent, 4, old.later)
    told = [[(one.round, one.share) for one in (*each.told, each.truth)] for each in (old, new)]
    assert told[0] == told[1] and len(told[0]) == 31
    assert new.random.gauss(0, 1) == old.random.gauss(0, 1)


def test_and_a_setpoint_that_it_keeps_as_its_own(tmp_path):
    (tmp_path / "mine.py").write_text(PLUG_INS)
    old, new, notes = before_and_after_a_restart("mine.py:Sinking", tmp_path)
    assert new.setpoint == old.setpoint == pytest.approx(0.97) and not notes


def test_and_which_of_its_objects_each_attribute_is(tmp_path):
    (tmp_path / "mine.py").write_text(PLUG_INS)
    old, new, notes = before_and_after_a_restart("mine.py:Tangled", tmp_path)
    assert not notes and new.part is new.other and new.log is new.second and not new.second
    new.note(50)
    assert (new.fuse.sums[0], new.first, new.logs) == (30, [*range(20, 51)], old.logs)
    assert (list(new.whole), new.options, new.count) == ([15, 15], {"seen": 49}, 49)
    assert new.theirs is new.controller.own.neighbors and not hasattr(new, "gone")


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("Closing", "function"),
        ("Listing", "Rounds"),
        ("Lazy", "a Tally that its start did not"),
        ("Opaque", "BytesIO"),
        ("Hoarder", "64 KiB"),
    ],
)
def test_one_with_other_values_starts_wholly_afresh_and_a_note_says_why(tmp_path, name, cause):
    (tmp_path / "mine.py").write_text(PLUG_INS)
    _, new, (note,) = before_and_after_a_restart(f"mine.py:{name}", tmp_path)
    assert not new.recent and not new.tally.sums.any()
    assert f"{name} starts afresh" in note and cause in note


@pytest.mark.parametrize("restart", [100, 150])
def test_the_cut_out_trips_in_the_same_round_and_stays_so(restart):
    def tripped(restart):
        world, rounds = world_with("constant", trip_isolated_after_ms=1000), []
        world.stations[0].node.keep(memory := Memory({}))
        for round in range(200):
            if round == restart:
                for station in world.stations:
                    station.end_node()
                    station.ends.take(round)
                    world._start(station)
                world.stations[0].node.keep(Memory(memory.fields))
            world.run_until(round + 1)
            rounds.append(world.stations[0].node.setpoint <= DISCONNECT)
        return rounds

    assert tripped(restart) == (rounds := tripped(None)) and 100 < rounds.index(True) < 150
