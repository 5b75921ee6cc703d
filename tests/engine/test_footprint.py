"""What is fetched before a round: a wrong list costs only time, so no other test would show it."""

import struct
import weakref

import numpy as np
import pytest

from gridsieve import scenario
from gridsieve.control.screened import Screened
from gridsieve.engine.node import footprint, outfit
from gridsieve.engine.virtual import world
from gridsieve.records.raw import Notes

PAGE, LINE = 4096, 64


def settled(size):
    case = scenario.from_dict({"rounds": 70, "island": [{"name": "i", "controllers": size}]})
    made = world.World(case, outfit.kits(case, b"x"), Notes(len), print, None, None)
    made.open_window(case.rounds)
    made.start()
    made.run_until(case.rounds)
    return made.stations[0]


def covers(lines, vector):
    pages, start = dict(struct.iter_unpack("=QQ", lines)), np.frombuffer(vector).ctypes.data
    places = range(start, start + 8 * len(vector), LINE)
    return all(pages.get(at - at % PAGE, 0) >> at % PAGE // LINE & 1 for at in places)


@pytest.mark.skipif(world.__file__.endswith(".py"), reason="it is not compiled")
def test_a_large_island_fetches_each_nodes_quotes_and_all_of_its_ranks():
    station = settled(72)
    own = station.node.knows()
    assert covers(station._lines, own.board._shares.values)
    assert all(covers(station._lines, one.message.quotes) for one in own.neighbors)


def test_a_small_one_fetches_nothing():
    assert settled(8)._lines == b""


def test_the_walk_leaves_what_a_policy_holds_alone():
    class Mine(Screened):
        def __init__(self, site):
            super().__init__(site, {})
            self.gone = weakref.proxy(set())  # any look at this raises

    assert footprint.lines_of([Mine(settled(8).kit.site)])
