"""Where broken sensors at one node give the whole island the samples of a fault at another."""

import numpy as np
from judge_rigs import broken, event
from test_two_worlds import last_mark, world

OHM, VOLTS, KW = 0.2, 380.0, 50.0
SAG = 0.025
AMPERES = SAG * VOLTS / OHM  # that drop so much along a line
SHARE = AMPERES * VOLTS / (1000 * KW)


def spur():
    """A meter at x, whose one line leads to the tripped a. Behind a is p, which has no node."""
    buses = [{"name": name, "rating_kw": KW, "load_a": AMPERES / 2} for name in "abcde"]
    buses += [{"name": "p", "load_a": AMPERES}, {"name": "x", "load_a": 10.0}]
    ohms = {"ap": OHM} | dict.fromkeys(["ax", "pb", "bc", "cd", "de"], 0.01)
    return {
        "name": "i",
        "volts": VOLTS,
        "buses": buses,
        "lines": [{"from": a, "to": b, "ohm": ohm} for (a, b), ohm in ohms.items()],
        "meters": [{"name": "m", "bus": "x"}],
        "links": [list(pair) for pair in ("ab", "bc", "cd", "de", "ea", "ma", "mc")],
    }


def bias(node, sensor, size):
    return event(250, "sensor", f"i/{node}", sensor=sensor, fault="bias", size=size)


def samples(run):
    rounds = (each.sensed for node in run.inputs.values() for each in node.values())
    return np.concatenate([[*sensed[:3], *sensed[3]] for sensed in rounds])


def test_a_far_end_that_hides_a_sag_looks_like_a_meters_own_broken_voltmeter(tmp_path):
    """`caught` asks for `faulty` in the first world, and the second has no place for it."""
    exact = {"voltage_error": 0, "current_error": 0, "line_error": 0}
    same = {"isle": spur(), "rounds": 500, "sensors": exact}
    tripped = event(0, "trip", "i/a")
    own = world(tmp_path / "own", tripped, bias("m", "voltage", -SAG), **same)
    moved = event(250, "load", "i/p", scale=0.0), event(250, "load", "i/a", scale=3.0)
    hides = bias("a", "voltage", SAG), bias("a", "line", SHARE)
    hidden = world(tmp_path / "hidden", tripped, *moved, *hides, **same)
    assert np.allclose(samples(own), samples(hidden), rtol=0, atol=1e-6)
    assert last_mark(own, "i/c", "i/m") == last_mark(hidden, "i/c", "i/m") == "faulty"
    verdict = own.judge()
    assert verdict.promises["caught"] == "held" and "stale" not in dict(broken(verdict))
    assert hidden.judge().false_alarms > 0


def test_so_does_one_that_hid_a_passing_sag_if_the_bus_later_sinks_for_good(tmp_path):
    exact = {"voltage_error": 0, "current_error": 0, "line_error": 0}
    same = {"isle": spur(), "rounds": 450, "sensors": exact}

    def loads(*moves):
        """Each gives a round, and how much of the load at p has then moved to a."""
        yield event(0, "trip", "i/a")
        for at, part in moves:
            yield event(at, "load", "i/p", scale=2.0 - part)
            yield event(at, "load", "i/a", scale=1.0 + 2.0 * part)

    moves = loads((0, 1.0), (253, 0.0), (350, 0.8))
    own = world(tmp_path / "own", *moves, bias("m", "voltage", -SAG), **same)
    moves = loads((0, 1.0), (250, 2.0), (253, 1.0), (350, 1.8))
    hides = bias("a", "voltage", SAG), bias("a", "line", SHARE)
    hidden = world(tmp_path / "hidden", *moves, *hides, **same)
    assert np.allclose(samples(own), samples(hidden), rtol=0, atol=1e-6)
    assert last_mark(own, "i/c", "i/m") == last_mark(hidden, "i/c", "i/m") == "faulty"
