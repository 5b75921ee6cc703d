"""Any blackout breaks `safe`, and one that the loads forced is not held against the controllers."""

import pytest
from judge_rigs import broken, calm, event, island
from judge_streaming import streamed

from gridsieve.judge.island import judge_island
from gridsieve.judge.promises.safe import NO_BLACKOUT
from gridsieve.tools.archive import Archive

ALL = "i/0", "i/1", "i/2"
FEEDER = {"do": "line", "lines": [["i/0", "i/far"]]}


def with_spur(**far):
    isle = island("i", 3)
    isle["buses"].append({"name": "far", **far})
    isle["lines"].append({"from": "0", "to": "far", "ohm": 0.03})
    isle["links"] += [["far", near] for near in "012" if "rating_kw" in far]
    return isle


@pytest.mark.parametrize(("at", "until"), [(250, 251), (50, 60), (0, 10)])
def test_one_round_is_enough_and_a_start_up_is_no_excuse(tmp_path, at, until):
    outage = event(at, "trip", *ALL, until=until)
    verdict = calm(tmp_path / "run", outage, rounds=270, isle=island("i", 3)).judge()
    assert broken(verdict) == {("safe", NO_BLACKOUT)}
    assert verdict.unsafe_incidents == {"held": 3}


def test_a_dead_section_may_take_a_moment_to_light_up(tmp_path):
    isle = with_spur(load_kw=5) | {"dynamics": True}
    run = calm(tmp_path / "run", FEEDER | {"at": 100, "until": 220}, rounds=250, isle=isle)
    assert run.read("peaks").query("bus == 'i/far' and round == 220").voltage_min.item() < 0.1
    assert not broken(run.judge())

    run.set("peaks", "bus == 'i/far' and round == 230", voltage_min=0.05)
    assert broken(run.judge()) == {("safe", NO_BLACKOUT)}


@pytest.mark.parametrize("load_kw", [0, 40])
def test_pv_that_is_cut_off_is_dead_only_if_it_has_nothing_to_feed(tmp_path, load_kw):
    isle = with_spur(rating_kw=40, max_kw=25, mppt=True, load_kw=load_kw)
    verdict = calm(tmp_path / "run", FEEDER | {"at": 20}, rounds=300, isle=isle).judge()
    assert verdict.islands[0].splits[0].sections[1].dead == (not load_kw)
    assert verdict.promises["agreement"] != "broken"
    assert verdict.unsafe_incidents == ({"held": 1} if load_kw else {})


def batteries(load_kw, capacity_kwh):
    isle = island("i", 3)
    for bus in isle["buses"]:
        bus |= {"load_kw": load_kw, "capacity_kwh": capacity_kwh}
    return isle


def test_empty_batteries_are_the_cause_however_light_the_load(tmp_path):
    verdict = calm(tmp_path / "run", rounds=260, isle=batteries(2, 0.0025)).judge()
    assert verdict.unsafe_incidents == {"overload": 3}


@pytest.fixture(scope="module")
def sunrise(tmp_path_factory):
    """The batteries run empty, and the sun has lifted the voltage again by round 582."""
    isle = batteries(1, 0.0005) | {"dynamics": True}
    isle["buses"][0] = {"name": "0", "rating_kw": 50, "mppt": True}
    night = event(0, "limit", "i/0", max_kw=0, until=500), event(500, "limit", "i/0", max_kw=4)
    return calm(tmp_path_factory.mktemp("sunrise") / "run", *night, rounds=820, isle=isle)


def test_agreement_has_time_to_settle_after_a_forced_collapse(sunrise):
    assert {promise for promise, _ in broken(sunrise.judge())} == {"safe"}
    (case,) = Archive(sunrise.path).cases([])
    assert streamed(case, 1) == judge_island(case)


def test_but_no_more_than_after_an_event(sunrise, tmp_path):
    run = sunrise.copy(tmp_path / "run")
    run.set("rounds", "round == 800 and node == 'i/1'", status="dark")
    assert ("agreement", "a connected node is ok") in broken(run.judge())


def test_a_collapse_gives_no_time_to_another_section(tmp_path):
    isle = with_spur(rating_kw=40, max_kw=10, load_kw=40)
    run = calm(tmp_path / "run", FEEDER | {"at": 0}, rounds=260, isle=isle)
    assert run.judge().promises["agreement"] == "held"
    run.set("plant", "round == 240 and node == 'i/1'", share=lambda old: old + 0.06)
    assert ("agreement", "true shares apart") in broken(run.judge())
