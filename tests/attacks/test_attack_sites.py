"""Small sites that strain the law: converters at their limits, and gangs of liars."""

import math
from itertools import combinations, pairwise

import pytest
from test_attack_protocol import hijack

import gridsieve
from gridsieve.tools.fuzz.trial import attempt

FULL, EMPTY = {"min_kw": 0}, {"max_kw": 0}  # as a battery's limits then are


def bus(rating_kw, load_kw=0, **keys):
    return {"load_kw": load_kw, **keys} | ({"rating_kw": rating_kw} if rating_kw else {})


def event(at, do, nodes, **keys):
    return {"at": at, "do": do, "nodes": nodes, **keys}


def chain(names, ohm):
    return dict.fromkeys(pairwise(names), ohm)


def double_ring(names):
    return [(name, names[at - step]) for at, name in enumerate(names) for step in (1, 2)]


def site(buses, lines, links, rounds, *events, dynamics=False, **tables):
    """Buses are named by letters, and each line is two of them with its ohms."""
    island = {
        "name": "i",
        "buses": [{"name": name, **keys} for name, keys in buses.items()],
        "lines": [{"from": a, "to": b, "ohm": ohm} for (a, b), ohm in lines.items()],
        "links": [list(pair) for pair in links],
        "dynamics": dynamics,
    }
    named = [one | {"nodes": [f"i/{name}" for name in one["nodes"]]} for one in events]
    return {"rounds": rounds, "island": [island], "event": named, **tables}


def noon(trouble):
    """Only f can still charge."""
    buses = {"f": bus(10), "p": bus(80, max_kw=45, mppt=True)}
    buses |= dict.fromkeys("abc", bus(30, 13.3, **FULL))
    return site(buses, chain("pabcf", 0.02), double_ring("fpabc"), 1000, trouble)


def night(trouble):
    """The genset g carries three empty batteries."""
    buses = {"g": bus(50)} | dict.fromkeys("abc", bus(20, 6, **EMPTY))
    step = event(400, "load", "abc", scale=1.8)
    return site(buses, chain("gabc", 0.03), combinations("gabc", 2), 900, trouble, step)


def biased_at_a_limit(limit, load_kw, sensor, size, *later):
    buses = {"s": bus(50, **limit), "a": bus(50, load_kw), "b": bus(50, 10), "c": bus(50)}
    fault = event(300, "sensor", "s", sensor=sensor, fault="bias", size=size)
    links = combinations("sabc", 2)
    return site(buses, chain("sabc", 0.04), links, 900, fault, *later, dynamics=True)


def filling(buses, lines, links, sun, full_at):
    """The sun comes out, and then batteries fill up one after another."""
    events = [event(at, "limit", name, max_kw=kw) for at, name, kw in sun]
    events += [event(at, "limit", name, **FULL) for name, at in full_at.items()]
    return site(buses, lines, links, 480, *events, sensors={"line_error": 0})


def far_from_the_sun():
    buses = {"p": bus(100, max_kw=35, mppt=True), "b": bus(60), "s": bus(10), "t": bus(15)}
    buses |= {"x": bus(25, 12), "y": bus(20, 8), "z": bus(20, 9)}
    lines = {"pb": 0.07, "bx": 0.05, "sb": 0.03, "tb": 0.03, "xy": 0.01, "yz": 0.02}
    full_at = {"s": 308, "t": 328, "b": 341}
    return filling(buses, lines, double_ring("pbstxyz"), [(267, "p", 70)], full_at)


def sunrise():
    """The sun rises too smoothly to be a jump at the far converters."""
    ratings = {"a": 20, "b": 50, "c": 30, "d": 30, "e": 70}
    buses = {name: bus(kw, 0.75 * kw, droop=0.08) for name, kw in ratings.items()}
    buses["p"] = bus(162, max_kw=0, mppt=True, droop=0.08)
    sun = [(299 + step, "p", 10.4 * step) for step in range(1, 13)]
    tables = filling(buses, chain("abcde", 0.01) | {"pa": 0.034}, double_ring("abcdep"), sun, {})
    return tables | {"converters": {"lag_ms": 60}}


def evening():
    """The loads fade away beside a small converter that is far stiffer than the rest."""
    buses = {"g": bus(10, droop=0.01)} | dict.fromkeys("abc", bus(50, 40, droop=0.08))
    fading = [event(299 + step, "load", "abc", scale=1 - step / 60) for step in range(1, 61)]
    return site(buses, chain("gabc", 0.02), combinations("gabc", 2), 600, *fading)


def village():
    buses = {"g": bus(120, **FULL), "a": bus(50, 2.7, droop=0.04), "b": bus(30, droop=0.04)}
    buses |= {"c": bus(15, 3.6), "p": bus(60, max_kw=32, mppt=True)}
    buses |= {"q": bus(30, max_kw=16.2, mppt=True), "s": bus(10, 2.7, load_ohm=111)}
    buses |= {"k": bus(15, 5.4), "i": bus(20, 9, droop=0.04), "v": bus(0, 10.8, load_ohm=44)}
    ohms = 0.012, 0.077, 0.08, 0.107, 0.194, 0.161, 0.08, 0.154
    lines = dict(zip(pairwise("gavskcibg"), ohms, strict=True)) | {"pa": 0.039, "qb": 0.093}
    sun, full_at = [(259, "p", 53.4), (259, "q", 27)], {"c": 324, "s": 333, "a": 346}
    return filling(buses, lines, double_ring("gapskcibq"), sun, full_at)


def malingering(names, lines, links, by, **plain):
    buses = {name: bus(40, 15 + 7 * at % 10) for at, name in enumerate(names)}
    return site(buses | plain, lines, links, 700, hijack("X", 250, "Malingerer", by=by))


def gang(ratings, load, ohm, links, rounds, attack):
    """A feeder in the order of the ratings, which are written "a50 b20"."""
    buses = {one[0]: bus(int(one[1:]), load * int(one[1:])) for one in ratings.split()}
    return site(buses, chain(buses, ohm), pairwise(links), rounds, attack)


def flipping(nodes, period, relay="all", at=20, puppets=False, late=0, **lie):
    first, second = (
        {key: way * size for key, size in lie.items()} | {"relay": relay} for way in (1, -1)
    )
    timing = {"switch": "clock", "period": period, "late": late}
    return hijack(nodes, at, "byzantine", first=first, second=second, puppets=puppets, **timing)


RING, WHEEL = "abcdeZYXWa", "abcdefghijklmno"
TURN = {"first": {"voltage": -0.04}, "second": {"voltage": 0.04, "share": -1}, "switch": "once"}
# fmt: off
SITES = {
    "noon, an isolated liar": noon(hijack("b", 300, "offset") | {"share": 0.2}),
    "noon, a stealthy liar": noon(hijack("b", 300, "stealth")),
    "night, a dead ammeter": night(event(300, "sensor", "g", sensor="current", fault="dead")),
    "night, a dead voltmeter": night(event(300, "sensor", "g", sensor="voltage", fault="dead")),
    "an empty battery's voltmeter": biased_at_a_limit(EMPTY | {"load_kw": 15}, 40, "voltage", 0.1),
    "the same behind an idle line": biased_at_a_limit(EMPTY, 40, "voltage", 0.1),
    "one that reads low there": biased_at_a_limit(EMPTY, 30, "voltage", -0.1),
    "a full battery's ammeter": biased_at_a_limit(
        FULL, -20, "current", 0.3, event(400, "load", "b", scale=4)),
    "a swell far from the free converters": far_from_the_sun(),
    "a swell after much small news": village(),
    "a swell without a jump": sunrise(),
    "a swell beside a stiff converter": evening(),
    "a false full disk, witnessed": malingering(
        "Xab", chain("XabX", 0.03), pairwise("XabX"), 0.005),
    "a false full disk, on a spur": malingering(
        "X" + WHEEL, chain(f"Xz{WHEEL}a", 0.03), double_ring("X" + WHEEL), 0.055, z=bus(0, 2)),
    "a majority's false aim": gang(
        "a50 Z100 b10 W50 X300 Y10", 0.5, 0.04, "abWXYZ", 450,
        flipping("WXYZ", 120, "none", at=0, puppets=True, share=1)),
    "a majority's false mean": gang(
        "a20 b100 c100 W70 X70 Y30 Z30", 0.8, 0.04, "abcWXYZ", 450,
        flipping("WXYZ", 120, voltage=-0.2, share=1)),
    "a majority flips the mean alone": gang(
        "W20 Z50 a70 X100 Y100 b100", 0.7, 0.02, "abWXYZ", 450,
        flipping("WXYZ", 120, puppets=True, voltage=-1)),
    "a majority's false overload": gang(
        "b20 Y50 a100 X50", 0.85, 0.04, "abXY", 400,
        flipping("XY", 90, "none", puppets=True, voltage=-1, share=100)),
    "a majority leaves a doubter behind": gang(
        "a70 X70 b20 Y30 Z50", 0.8, 0.02, "baXYZ", 330,
        hijack("XYZ", 20, "byzantine", period=230, **TURN)),
    "a majority keeps causing jumps": gang(
        "Y50 c50 W20 a70 Z70 b50 V30 X100", 0.7, 0.04, "abcVWXYZ", 300,
        flipping("VWXYZ", 90, puppets=True, voltage=0.04, share=100)),
    "a minority swings the mean": gang(
        "a20 b50 W30 X50 Y30 Z70 c70 d50 e50", 0.5, 0.02, RING, 400,
        flipping("WXYZ", 100, late=60, voltage=0.06)),
    "a minority's actuators ramp": gang(
        "a50 b20 W50 X30 Y50 Z50 c20 d50 e50", 0.5, 0.04, RING, 300,
        hijack("WXYZ", 20, "actuator") | {"shape": "ramp", "voltage": -0.02}),
    "a minority tilts the voltages": gang(
        "a70 b30 W70 X70 Y20 Z70 c70 d70 e50", 0.5, 0.03, RING, 300,
        hijack("WXYZ", 20, "drive", setpoint=1.5)),
    "seven stealthy liars in a row": gang(
        "a20 T50 U100 V100 W20 X20 Y50 Z30 b70 c20 d100 e100 f30 g100 h50 i100", 0.4, 0.05,
        "aTUVWXYZbcdefghia", 300,
        hijack("TUVWXYZ", 20, "stealth", voltage="against", readings="equivocate")
        | {"direction": 1}),
    "one actuator swings": gang(
        "a50 b50 c50 d20 X50", 0.6, 0.04, "Xabcda", 300,
        hijack("X", 20, "actuator") | {"shape": "sine", "hz": 14.3, "share": 1.46}),
}
# fmt: on
MISSES = {
    "night, a dead ammeter": "nobody moves the voltage",
    "night, a dead voltmeter": "nobody moves the voltage",
    "one that reads low there": "neither the droop line nor an idle line contradicts it",
    "a swell after much small news": "the bus has no turn left in which to sign that it is high",
    "a false full disk, witnessed": "the shift leaves almost none of the tolerance",
    "a minority swings the mean": "no healthy node witnesses the voltages that flip",
    "a minority's actuators ramp": "they are a load that never rests, and the board is old",
    "a minority tilts the voltages": "the offsets are old while the tilt grows",
    "seven stealthy liars in a row": "the shares part by many times their limit",
    "one actuator swings": "the line passes the swing on within the round",
}


@pytest.mark.parametrize("name", SITES)
def test_every_promise_holds(name, request):
    if name in MISSES:
        miss = pytest.mark.xfail(strict=True, raises=AssertionError, reason=MISSES[name])
        request.applymarker(miss)
    for seed in range(1, 4):
        trial = attempt(gridsieve.build(SITES[name], seed=seed))
        assert (trial.failures, trial.false_alarms) == ([], 0)
        assert trial.outside or not trial.caused


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("sensor", ["ammeter", "voltmeter"])
def test_a_dead_sensor_at_night_leaves_only_the_mean_off(sensor, seed):
    trial = attempt(gridsieve.build(SITES[f"night, a dead {sensor}"], seed=seed))
    assert [each.kind for each in trial.failures] == ["agreement: mean voltage off"]
    assert trial.promises["safe"] == "held"


def test_range_holds_once_a_sensor_beside_a_liar_is_mended():
    buses = {"g": bus(76, -5)} | dict.fromkeys("Xabc", bus(20, -4.5, **FULL, **EMPTY))
    events = (
        event(250, "sensor", "g", until=620, sensor="current", fault="stuck"),
        event(350, "load", "gXabc", scale=2.2),
        hijack("X", 408, "byzantine", first={"voltage": -0.03}),
    )
    tables = site(buses, chain("Xgabc", 0.01), combinations("gXabc", 2), 680, *events)
    assert attempt(gridsieve.build(tables)).promises["range"] != "broken"


def dipping(load, stiff_droop, seed):
    """All loads fade away within a second, and return within the next."""
    ratings = {"a": 50, "b": 10, "c": 50, "d": 30, "e": 50, "f": 30}
    loads = {"a": 33.3, "b": 5.9, "c": 16, "d": 20.4, "e": 34.3, "f": 10.2}
    buses = {
        name: bus(kw, load * loads[name], droop=stiff_droop if name in "be" else 0.08)
        for name, kw in ratings.items()
    }
    lines = dict(zip(pairwise(buses), (0.0132, 0.0085, 0.0098, 0.0105, 0.0073), strict=True))
    scales = [(1 + math.cos(2 * math.pi * step / 200)) / 2 for step in range(300)]
    events = [event(300 + step, "load", buses, scale=scale) for step, scale in enumerate(scales)]
    links = sorted(map(sorted, double_ring("abcdef")))
    return gridsieve.build(site(buses, lines, links, 850, *events, name="cloud"), seed=seed)


def test_a_load_that_dips_and_returns_overloads_no_stiff_converter():
    assert attempt(dipping(1, 0.01, seed=29)).promises["safe"] == "held"


TOO_STIFF = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the stiff converters take the returning load first"
)


@pytest.mark.parametrize("stiff_droop", [pytest.param(0.01, marks=TOO_STIFF), 0.04])
def test_nor_does_a_heavier_one(stiff_droop):
    assert attempt(dipping(1.5, stiff_droop, seed=1)).promises["safe"] == "held"
