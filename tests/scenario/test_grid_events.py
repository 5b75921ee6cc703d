"""Limits, trips and open lines in a file; injected events; overrides; what can be written."""

import numpy as np
import pytest

from gridsieve import api, scenario
from gridsieve.errors import InputError
from gridsieve.scenario import settings
from gridsieve.scenario.conditions import conditions

RING = {
    "name": "h",
    "buses": [{"name": name, "rating_kw": 40, "load_kw": 10} for name in "123"] + [{"name": "p"}],
    "lines": [{"from": a, "to": b, "ohm": 0.03} for a, b in ("12", "23", "3p", "p1")],
    "links": [["1", "2"], ["2", "3"]],
}


def build(*events, overrides=None, **keys):
    return scenario.from_dict({"island": [RING], "event": events} | keys, overrides=overrides)


def line(a, b, at=10, **keys):
    return {"at": at, "do": "line", "lines": [[f"h/{a}", f"h/{b}"]]} | keys


@pytest.mark.parametrize(
    "events, message",
    [
        ([line(1, 3)], "no line joins 'h/1' and 'h/3'"),
        ([{"at": 1, "do": "line", "nodes": ["h/1"]}], "has no nodes; give lines"),
        ([{"at": 1, "do": "trip", "nodes": ["h/p"]}], "has no converter"),
        ([{"at": 1, "do": "limit", "nodes": ["h/1"]}], "needs max_kw or min_kw"),
        (
            [{"at": 1, "do": "limit", "nodes": ["h/1"], "min_kw": 2, "max_kw": 1}],
            "more than max_kw",
        ),
    ],
)
def test_a_wrong_grid_event_is_refused(events, message):
    with pytest.raises(InputError, match=message):
        build(*events)


def test_lines_may_be_open_one_after_the_other():
    built = build(line(2, 1, until=20), line("p", 3, at=20))
    closed = conditions(built, built.islands[0], 0, 30).line_closed
    assert (~closed).sum(axis=0).tolist() == [10, 0, 10, 0]
    assert scenario.loads(scenario.dumps(built)) == built


@pytest.mark.parametrize(
    "text",
    [
        '{do = "load", nodes = ["h/9"], scale = 2}',
        '{do = "hijack", nodes = ["h/1"], attack = "constant"}',
        '{do = "trip", nodes = ["h/1"], untill = 90}',
        '{do = "line", lines = [["h/3", "h/1"]]}',
        '{do = "pause", island = "h", count = 4}',
    ],
)
def test_an_injected_event_gets_the_error_that_it_would_in_a_file(text):
    with pytest.raises(InputError) as filed:
        build(line(1, 2), settings.parse_one("", [f"e={text}"])["e"] | {"at": 50})
    with pytest.raises(InputError) as injected:
        scenario.read_event(text, build(line(1, 2)), 50)
    assert str(injected.value).split(": ", 2)[2] == str(filed.value).split(": ", 2)[2]


@pytest.mark.parametrize(
    "text, message",
    [
        (f'{{do = "hijack", nodes = ["h/1"], attack = "{__file__}:Attack"}}', "unknown attack"),
        ('{do = "trip", nodes = ["h/1"], at = 5}', "leave it out"),
        ("[1]", "one inline table"),
        ('{do = "trip", nodes = ["h/1"]}\nseed = 2', "one inline table"),
    ],
)
def test_what_cannot_be_injected(text, message):
    with pytest.raises(InputError, match=message):
        scenario.read_event(text, build(), 50)


def test_an_injected_event_draws_its_nodes_and_leaves_the_scenario_alone():
    built = build(open_ended=True)
    event = scenario.read_event('{do = "crash", island = "h", count = 1}', built, 5_000_000)
    assert (event.at, len(event.nodes)) == (5_000_000, 1)
    assert built == build(open_ended=True)


def test_an_injected_event_without_braces_is_shown_an_example():
    with pytest.raises(InputError, match="write one inline table"):
        scenario.read_event('do = "trip"', build(), 5)


def test_a_number_in_an_override_is_a_name_before_it_is_an_index():
    def changed(key):
        buses = build(overrides={f"island.h.{key}.load_kw": 7}).islands[0].buses
        return [bus.name for bus in buses if bus.load_kw == 7]

    assert (changed("buses.1"), changed("buses[1]")) == (["1"], ["2"])
    with pytest.raises(InputError, match=r"nothing here is named '0'.*\[0\]"):
        changed("buses.0")


def test_an_override_removes_a_key_or_changes_the_attack():
    hijack = {"at": 5, "until": 9, "do": "hijack", "nodes": ["h/1"], "attack": "offset", "share": 1}

    def events(*given):
        return build(hijack, overrides=settings.parse_one("--set", given)).events

    assert events("event.0.until=unset")[0].until is None
    assert events("event.0=unset") == []
    assert events("event.attack=random")[0].share is None
    assert events("event.attack=ramp")[0].share == 1
    assert events("event.0.age=4", "event.0.attack=replay")[0].age == 4
    with pytest.raises(InputError, match="has no share"):
        events("event.0.share=2", "event.0.attack=random")
    assert settings.spell(None) == "unset" and settings.spell("unset") == '"unset"'


def test_each_island_may_have_a_policy_and_the_policy_option_replaces_all():
    data = {"island": [{"name": "a"}, {"name": "b", "policy": "threshold", "options": {"k": 1}}]}
    built = scenario.from_dict(data)
    controls = [(part.control.policy, part.control.options) for part in scenario.split(built)]
    assert controls == [("screened", {}), ("threshold", {"k": 1})]
    assert scenario.loads(scenario.dumps(built)) == built
    parts = scenario.split(scenario.from_dict(data, policy="trim"))
    assert [part.control.policy for part in parts] == ["trim", "trim"]


def test_numpy_values_may_stand_anywhere():
    plain = {
        "seed": 3,
        "network": {"loss": 0.25},
        "island": [{"name": "a", "controllers": 8, "degree": [3, 4]}],
        "event": [{"at": 5, "do": "cut", "nodes": ["a/1"], "one_way": True}],
    }
    numpy = {
        "seed": np.int64(3),
        "network": {"loss": np.float32(0.25)},
        "island": [{"name": np.str_("a"), "controllers": np.uint8(8), "degree": np.array([3, 4])}],
        "event": [
            {"at": np.int32(5), "do": "cut", "nodes": np.array(["a/1"]), "one_way": np.True_}
        ],
    }
    built = scenario.from_dict(numpy, rounds=np.int64(90))
    assert built == scenario.from_dict(plain, rounds=90)
    built.network.loss = np.float64(0.5)
    assert api.resolve(built).network.loss == 0.5


@pytest.mark.parametrize(
    "data, message",
    [
        ({"island": [{"name": "n" * 199 + "-1", "count": 2}]}, "201 bytes in the name"),
        ({"island": [{}], "control": {"options": {"limit": None}}}, "cannot be written as TOML"),
    ],
)
def test_what_a_run_folder_could_not_give_back_is_refused(data, message):
    with pytest.raises(InputError, match=message):
        scenario.from_dict(data)
