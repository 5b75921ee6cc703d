"""`gridsieve attack`, and the search behind it."""

import json
from random import Random

import networkx as nx
import pytest

from gridsieve import api, scenario
from gridsieve.errors import InputError
from gridsieve.runner.precheck import load_plug_ins
from gridsieve.scenario.attacks import ATTACKS
from gridsieve.scenario.waveform import SHAPES
from gridsieve.tools import attack
from gridsieve.tools.attack import climb
from gridsieve.tools.attack.campaign import FoundAttack
from gridsieve.tools.attack.plans import AttackPlan, Space, Target
from gridsieve.tools.fuzz.trial import Extremes, Failure, Trial, attempt


def island(controllers=6, rounds=460, **keys):
    return api.build(
        {"rounds": rounds, "island": [{"name": "isle", "controllers": controllers}]} | keys
    )


@pytest.mark.parametrize(
    ("policy", "target"),
    [("threshold", "small.toml"), ("trim", "walk --liars 3"), ("trim", "small.toml")],
)
def test_it_breaks_a_baseline_and_the_written_file_breaks_it_again(shell, policy, target):
    """The first two searches succeed on nearly any seed, and the last on about one in three."""
    words = ["attack", *target.split(), "--rounds", 460, "--trials", 24, "--policy", policy]
    found = json.loads(shell(*words, "--workers", 2, "--out", "found", "--json", expect=1).stdout)
    assert found == json.loads((shell.folder / "found/attack.json").read_text())
    assert found["without_liars"] == []
    promise = found["worst"]["failures"][0]["kind"].partition(":")[0]
    assert promise in ("stale", "range", "safe", "agreement")  # more than a liar left uncaught
    again = shell(
        "run", "found/worst.toml", "--engine", "virtual", "--out", "r", "--json", expect=1
    )
    assert json.loads(again.stdout)["promises"][promise] == "broken"
    assert "never overwritten" in shell(*words, "--out", "found", expect=2).stderr


def test_it_attacks_a_users_own_policy(tmp_path):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.control.baselines import Average\nclass Mine(Average): ...\n"
    )
    target = island(control={"policy": f"{tmp_path}/mine.py:Mine"})
    outcome = attack.run(target, tmp_path / "out", trials=6, workers=1, shrunk=False)
    assert outcome.exit_code == 1
    assert attempt(scenario.load(outcome.worst.file)).failures[0] in outcome.worst.failures


def test_a_victim_lies_alone_and_the_workers_change_nothing():
    two = api.build({"rounds": 260, "island": [{"name": "isle", "count": 2, "controllers": 5}]})
    one, other = (
        attack.search(two, 4, victim="isle-1/3", workers=workers, shrunk=False)
        for workers in (1, 2)
    )
    assert one == other
    assert one.worst.hijack.nodes == ["isle-1/3"]
    assert [each.name for each in one.worst.on(two).islands] == ["isle-1"]


def test_an_island_that_bears_no_liar_is_refused_unless_a_victim_is_named():
    pair = island(controllers=2, rounds=260)
    with pytest.raises(InputError, match="no hijack keeps"):
        attack.search(pair, 1)
    assert not attack.search(pair, 1, victim="isle/0", shrunk=False).worst.inside
    with pytest.raises(InputError, match="did you mean 'isle/0'"):
        attack.search(pair, 1, victim="isel/0")


@pytest.mark.parametrize("liars", [None, 1, 3])
def test_every_plan_is_a_valid_scenario_inside_the_assumptions(liars):
    peace, random = island(controllers=16), Random(1)
    space = Space([Target(peace, liars, None)])
    links = nx.Graph((f"isle/{a}", f"isle/{b}") for a, b in peace.islands[0].links)
    plan, sizes = space.draw(random), set()
    for number in range(150):
        plan = space.mutate(plan, random) if number % 5 else space.draw(random)
        for each in (plan, *list(space.simpler(plan).values())[-2:]):
            made = space.scenario(each)
            load_plug_ins(scenario.loads(scenario.dumps(made)))
            gang = set(each.liars)
            assert 2 * len(gang) < len(links)
            assert all(len(gang & set(links[node])) <= 1 for node in set(links) - gang)
        sizes.add(len(plan.liars))
    assert sizes == {liars} if liars else len(sizes) > 2


def test_the_search_draws_each_attack_a_man_in_the_middle_and_duty_cycles():
    space, random = Space([Target(island(), None, None)]), Random(1)
    drawn = [space.scenario(space.draw(random)).events for _ in range(1000)]
    assert {events[0].attack or events[0].do for events in drawn} == {*ATTACKS, "intercept"}
    tactics = [events[0].options.get("first", {}) for events in drawn]
    assert {tactic.get("contacts") for tactic in tactics} == {None, "hide", "feign"}
    assert {tactic.get("lull") for tactic in tactics} == {None, True}
    assert {events[0].shape for events in drawn} == {None, *SHAPES}
    assert {events[0].do for events in drawn if events[1:]} == {"hijack", "intercept"}


OFFSETS = ("offset", "spoof")


def made_up(case):
    """A grid that only one liar can hurt, and only by its share."""
    hijack = case.events[-1]
    size = abs(hijack.share or 0.0) * ("isle/3" in hijack.nodes) * (hijack.attack in OFFSETS)
    failures = [Failure("safe: made up", "")] * (size > 1.8)
    return Trial(failures=failures, extremes=Extremes(peak_share=size))


def test_shrinking_keeps_only_what_the_harm_needs(monkeypatch):
    monkeypatch.setattr(climb, "attempt", made_up)
    space = Space([Target(island(controllers=16, control={"f": 2}), None, None)])
    keys = {"attack": "offset", "share": 1.9, "voltage": 0.1, "every": 2}
    plan = AttackPlan(0, ("isle/1", "isle/3"), 20, keys)
    result = climb.Result(plan, made_up(space.scenario(plan)), Trial(failures=[]), 0.05)
    small = climb.shrink(space, (result, "safe: made up"))
    assert small.plan == AttackPlan(0, ("isle/3",), 20, {"attack": "offset", "share": 1.9})


def test_the_climb_reaches_what_no_random_plan_does():
    space = Space([Target(island(controllers=16), None, None)])
    results = list(
        climb.climb(space, [Trial(failures=[])], 1600, lambda batch: map(made_up, batch))
    )
    assert not any(result.failures for result in results[:400])
    assert any(result.failures for result in results[400:])


def test_a_node_that_is_down_for_good_is_never_chosen_to_lie():
    down = [f"isle/{node}" for node in range(4)]
    target = Target(island(16, event=[{"at": 5, "do": "crash", "nodes": down}]), None, None)
    assert target.gangs
    assert not {node for gang in target.gangs for node in gang} & set(down)


def test_a_man_in_the_middle_that_was_found_can_be_put_on_its_scenario():
    tap = {"at": 100, "do": "intercept", "links": [["isle/0", "isle/1"]], "share": 0.1}
    (event,) = island(4, event=[tap]).events
    harmless = {"failures": [], "caused": [], "harm": 0.0, "inside": True}
    found = FoundAttack(hijack=event, extremes=Extremes(), peace=Extremes(), **harmless)
    assert found.on(island(4)).events == [event]
