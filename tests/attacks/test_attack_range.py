"""On (f + 1)-robust links, `range` holds however many nodes lie, and is judged throughout."""

from functools import cache
from itertools import combinations, pairwise
from string import ascii_lowercase, ascii_uppercase

import pytest
from test_attack_protocol import hijack, island

from gridsieve import api, scenario
from gridsieve.scenario import graph
from gridsieve.scenario.robustness import is_robust
from gridsieve.tools import attack
from gridsieve.tools.attack.plans import Target
from gridsieve.tools.scratch import scratch_run

# Three nodes in a triangle have one link each to the other five, so those may all lie.
SPOKES = "abcLMNOP", "ab bc ca aL bL cM LM LN MN MO NO NP OP"
LIES = [{"share": -1.0}, {"voltage": 0.05}, {"voltage": -0.05, "relay": "none"}]


def in_range_throughout(case, folder):
    assert is_robust(case.islands[0], case.control.f)
    verdict = scratch_run(case, str(folder)).verdict
    assert verdict.excursion.window_200 <= 0.0001
    assert (verdict.promises["range"], verdict.judged["range"]) == ("held", 1.0)


@cache
def tarnvales_robust_islands():
    return [each for each in scenario.load("tarnvale").islands if is_robust(each, 1)]


def largest_gang(isle):
    """All but the fewest nodes that have at most one liar beside them each."""
    links, nodes = [graph.mask(row) for row in isle.neighbors()], range(isle.size)
    everyone = graph.mask(nodes)
    return next(
        [f"n{node}" for node in nodes if node not in healthy]
        for count in range(1, isle.size)
        for healthy in combinations(nodes, count)
        if not graph.exposed(links, everyone ^ graph.mask(healthy), 1)
    )


@pytest.mark.parametrize("lie", LIES, ids=str)
@pytest.mark.parametrize("number", range(23))
def test_the_most_liars_that_f_allows_on_each_of_tarnvales_robust_islands(number, lie, tmp_path):
    isle = tarnvales_robust_islands()[number]
    names = [f"n{node}" for node in range(isle.size)]
    links = [(names[a], names[b]) for a, row in enumerate(isle.neighbors()) for b in row if a < b]
    events = [hijack(largest_gang(isle), 50, "byzantine", first=lie)]
    in_range_throughout(island(names, links, events, 250), tmp_path)


def test_those_are_all_of_them_and_on_some_the_liars_are_no_minority():
    gangs = [len(largest_gang(isle)) for isle in tarnvales_robust_islands()]
    assert (len(gangs), sum(size >= 8 for size in gangs)) == (23, 6)


@pytest.mark.parametrize("voltage", [0.95, 1.05])
def test_nor_do_the_keys_of_liars_that_are_down_move_an_estimate(voltage, tmp_path):
    events = [
        hijack("L", 100, "Heir", voltage=voltage),
        hijack("MNOP", 100, "Leak"),
        {"at": 120, "do": "crash", "nodes": "MNOP"},
    ]
    in_range_throughout(island(*SPOKES, events, 400), tmp_path)


def test_liars_that_hide_a_sag_draw_no_estimate_toward_nominal(tmp_path):
    """No converter can lift the voltage, and the healthy three have no majority."""
    events = [
        {"at": 0, "do": "disk", "nodes": SPOKES[0], "fault": "full"},
        {"at": 110, "do": "load", "nodes": SPOKES[0], "scale": 1.5},
        hijack("LMNOP", 120, "byzantine", first={"voltage": 0.03}),
    ]
    in_range_throughout(island(*SPOKES, events, 500), tmp_path)


def test_nor_do_they_if_the_healthy_lie_along_a_path_too_slow_for_their_readings(tmp_path):
    """The liars are a majority, and their hub is every healthy node's only other neighbor."""
    path, gang = ascii_lowercase, ascii_uppercase + "01"
    slow = list(pairwise(path))
    links = [*slow, "ac", "Aa", "Ab", *("B" + node for node in path[2:])]
    links += [*pairwise(gang), *zip(gang, gang[2:], strict=False)]
    names = [[f"i/{end}" for end in link] for link in slow]
    events = [
        {"at": 0, "do": "disk", "nodes": path + gang, "fault": "full"},
        {"at": 110, "do": "load", "nodes": path + gang, "scale": 1.5},
        hijack(gang, 100, "byzantine", first={"voltage": 0.03, "relay": "high"}),
    ]
    case = island(path + gang, " ".join(map("".join, links)), events, 500)
    tables = scenario.to_dict(case)
    tables["event"].append({"at": 0, "do": "link", "delay_ms": 50, "links": names})
    in_range_throughout(scenario.from_dict(tables), tmp_path)


@pytest.mark.parametrize("at", range(300, 380, 10))
@pytest.mark.parametrize("isolated", [False, True], ids=["at large", "isolated"])
def test_a_mended_sensors_last_reading_and_a_new_liar_are_not_two_liars(at, isolated, tmp_path):
    """The converter is tripped, so it cannot notice its voltmeter's fault. Then it is cut off."""
    fault = {"do": "sensor", "sensor": "voltage", "fault": "bias", "size": 0.005}
    liar = hijack("L", at, "byzantine", first={"voltage": 0.03})
    caught = hijack("L", at + 5, "offset") | {"share": 0.1}
    events = [
        {"at": 100, "do": "trip", "nodes": "m"},
        {"at": at - 150, "until": at, "nodes": "m"} | fault,
        {"at": at, "do": "cut", "nodes": "m"},
        liar,
        *[caught] * isolated,
    ]
    case = island("Lmw", "mL Lw wm", events, at + 200)
    verdict = api.run(case, tmp_path, engine="virtual", workers=1, report=False).verdict
    found = verdict.findings["range"]
    assert (found.status, verdict.judged["range"]) == ("held", 1.0)
    assert [each for each in found.excused if each.round < at + 100] == []


@pytest.mark.parametrize("at", [300, 340])
def test_nor_are_they_if_both_are_off_by_one_step_of_the_voltmeters(at, tmp_path):
    step = 4 / 380
    fault = {"do": "sensor", "sensor": "voltage", "fault": "bias", "size": step}
    events = [
        {"at": 0, "do": "trip", "nodes": "m"},
        {"at": at - 150, "until": at, "nodes": "m"} | fault,
        {"at": at, "do": "cut", "nodes": "m"},
        hijack("L", at, "byzantine", first={"voltage": step}),
    ]
    sensors = {"resolution_v": 4, "voltage_noise": 0, "voltage_error": 0}
    case = island("Lmw", "mL Lw wm", events, at + 100, sensors=sensors)
    in_range_throughout(case, tmp_path)


def test_the_search_takes_any_number_of_liars_on_robust_links_and_breaks_no_range():
    peace = island(*SPOKES, [], 460)
    outcome = attack.search(peace, 16, liars=8, workers=2, shrunk=False)
    assert (len(outcome.worst.hijack.nodes), outcome.outside) == (5, 0)
    assert [kind for kind in outcome.kinds if kind.startswith("range")] == []
    assert max(map(len, Target(peace, None, None).gangs)) < 4
    ring = island(SPOKES[0], "ab bc cL LM MN NO OP Pa", [], 460)
    assert max(map(len, Target(ring, 8, None).gangs)) == 3
