"""A virtual run that is taken a round at a time, with agents."""

import os
import pickle
import random
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import gymnasium.utils.env_checker
import pytest
from runtime_rigs import RESTLESS

import gridsieve
from gridsieve import InputError, SimulatorError
from gridsieve.control.screened import Screened
from gridsieve.environments import Grid
from gridsieve.plant.custom import CustomPlant, Outputs
from gridsieve.scenario import to_dict

ISLANDS = [{"name": name, "controllers": 6, "degree": [3, 4]} for name in ("isle", "other")]
CRASH = {"at": 30, "until": 40, "do": "crash", "nodes": ["isle/3"]}
SCENARIO = {"rounds": 260, "network": {"loss": 0.05}, "island": ISLANDS, "event": [CRASH]}


def played(actions, scenario=SCENARIO, **options):
    simulation, seen = gridsieve.start(scenario, **options), []
    while not simulation.is_over:
        seen.append(simulation.step(actions(simulation)))
    return seen, simulation.finish()


@pytest.mark.parametrize("agents", [[], ["isle/3"], {"isle/3": "detector"}], ids=str)
def test_without_actions_it_is_the_virtual_run(agents):
    _, stepped = played(lambda _: {}, agents=agents)
    own = {"policy": RESTLESS} if agents == {"isle/3": "detector"} else {}  # its links never rest
    whole = gridsieve.run(SCENARIO | {"island": [ISLANDS[0] | own, ISLANDS[1]]}, engine="virtual")
    for table in ("rounds", "plant", "verdicts"):
        assert stepped.frame(table).equals(whole.frame(table)), table
    untested = (
        ["event 1 (hijack of isle/3) never sent a false value"] if agents == ["isle/3"] else []
    )
    assert (stepped.verdict.rounds_run, stepped.verdict.inconclusive) == (260, untested)


def test_an_agent_sees_what_its_node_sensed_and_heard_and_nothing_while_that_is_down():
    seen, run = played(lambda _: {}, agents=["isle/3"])
    assert [round for round, known in enumerate(seen) if not known] == [*range(30, 40)]
    own, plant = seen[100]["isle/3"], run.frame("plant").set_index(["round", "node"])
    true, sensed = plant.loc[100, "isle/3"][["voltage", "sensed_voltage"]]
    assert own.round == 100 and own.voltage == pytest.approx(sensed, abs=4e-6) != true
    links = {*map(frozenset, run.frame("links").values)}
    assert {frozenset({"isle/3", name}) for name in own.neighbors} == {
        link for link in links if "isle/3" in link
    }
    for name, heard in own.neighbors.items():
        sent = plant.sensed_voltage[100 - heard.age, name]
        assert heard.age >= 1 and heard.voltage == pytest.approx(sent, abs=4e-6)


def test_a_lie_is_told_in_its_round_and_is_judged():
    lie = {"isle/3": {"est_share": 0.3}}
    _, run = played(lambda simulation: lie if simulation.round >= 220 else {}, agents=["isle/3"])
    assert run.frame("claims")["round"].min() == 220
    assert (run.verdict.uncaught, run.verdict.false_isolations) == (0, 0)
    assert set(run.frame("verdicts").query("verdict == 'hijacked'").subject) == {"isle/3"}


@pytest.mark.parametrize(
    ("key", "table", "column"),
    [("voltage", "claims", "sensed_voltage"), ("setpoint", "plant", "setpoint")],
)
def test_a_liar_can_falsify_its_sample_and_its_command(key, table, column):
    def last(lie):
        _, run = played(lambda at: {"isle/3": lie} if at.round == 258 else {}, agents=["isle/3"])
        return run.frame(table).query("node == 'isle/3'")[column].iloc[-1]

    assert last({key: 0.0015}) - last({key: 0.0005}) == pytest.approx(0.001, abs=1e-5)


def test_a_detectors_marks_take_effect_and_a_false_one_is_counted():
    def accuse(simulation):
        marks = {simulation.neighbors("isle/1")[0]: "hijacked"}
        return {"isle/1": marks} if simulation.round == 220 else {}

    seen, run = played(accuse, agents={"isle/1": "detector"})
    (row,) = run.frame("verdicts").query("verdict == 'hijacked'").itertuples()
    assert (row.round, row.observer, row.reason) == (220, "isle/1", "its agent says so")
    assert seen[-1]["isle/1"].neighbors[row.subject].mark == "hijacked"
    assert run.verdict.false_isolations == 1 and "AgentDetector" in run.verdict.policy


def test_it_runs_in_this_process_and_a_failure_keeps_the_folder():
    pids = set()

    class Fails(Screened):
        def steer(self, own, message):
            pids.add(os.getpid())
            return super().steer(own, message) + 0 / (own.round - 50)

    simulation = gridsieve.start(gridsieve.build(SCENARIO, policy=Fails))
    with pytest.raises(SimulatorError, match="ZeroDivisionError"):
        for _ in range(60):
            simulation.step()
    assert pids == {os.getpid()} and simulation.finish().verdict.status == "inconclusive"


@pytest.mark.parametrize(
    ("actions", "words"),
    [
        ({"isle/2": {}}, "agent"),
        ({"isle/3": {"shares": 1}}, "did you mean 'share'"),
        ({"isle/3": {"share": float("nan")}}, "finite"),
        ({"isle/1": {"other/1": "faulty"}}, "neighbor"),
    ],
)
def test_a_wrong_action_is_refused_and_costs_no_round(actions, words):
    simulation = gridsieve.start(SCENARIO, agents={"isle/3": "liar", "isle/1": "detector"})
    with pytest.raises(InputError, match=words):
        simulation.step(actions)
    assert simulation.step()["isle/3"].round == 0
    assert "the run stopped after 1 of 260 rounds" in simulation.finish().verdict.inconclusive
    with pytest.raises(InputError, match="is over"):
        simulation.step()


SHORT = {"rounds": 45, "island": ISLANDS[:1], "event": [CRASH]}


@pytest.mark.parametrize("role", ["liar", "detector"])
def test_gymnasiums_checker_passes(role):
    gymnasium.utils.env_checker.check_env(Grid(SHORT, "isle/3", role), skip_render_check=True)


@pytest.mark.machine
@pytest.mark.skipif(sys.version_info >= (3, 15), reason="PettingZoo has no release for this Python")
def test_so_do_pettingzoos():
    from pettingzoo.test import parallel_api_test, parallel_seed_test

    from gridsieve.environments.parallel import ParallelGrid

    def made():
        return ParallelGrid(SHORT, {"isle/3": "liar", "isle/1": "detector"})

    parallel_api_test(made(), num_cycles=60)
    parallel_seed_test(made, num_cycles=60)
    given = ParallelGrid(SHORT, ["isle/3"], render_mode=None)
    copy = pickle.loads(pickle.dumps(given))
    assert copy.render_mode is None and copy.render() is None
    assert (given.reset()[0]["isle/3"] != copy.reset()[0]["isle/3"]).any()


def test_copies_play_the_same_episodes_only_after_the_same_seed():
    given = gymnasium.make(
        gymnasium.envs.registration.EnvSpec("Grid-v0", Grid),
        scenario=SHORT,
        agent="isle/3",
        render_mode=None,
    ).unwrapped
    copies = given, pickle.loads(pickle.dumps(given))
    for seed, are_alike in (None, False), (5, True), (None, True):
        one, other = (tuple(copy.reset(seed=seed)[0]) for copy in copies)
        assert (one == other) == are_alike


NOISY = """
import random
from gridsieve.control.screened import Screened
GAIN = {}
class Noisy(Screened):
    def steer(self, own, message):
        return super().steer(own, message) + GAIN * random.random()
"""


@pytest.mark.parametrize("is_class", [False, True], ids=["a file", "a class"])
def test_the_same_files_and_seed_give_the_rows_of_run_also_after_an_edit(tmp_path, is_class):
    for gain in (1e-4, 2e-4):
        (tmp_path / "noisy.py").write_text(NOISY.format(gain))
        exec(NOISY.format(gain), names := {})
        policy = names["Noisy"] if is_class else f"{tmp_path}/noisy.py:Noisy"
        scenario, state = gridsieve.build(SCENARIO, rounds=45, policy=policy), random.getstate()
        _, stepped = played(lambda _: {}, scenario)
        assert random.getstate() == state
    whole = gridsieve.run(scenario, engine="virtual", workers=1)
    assert stepped.frame("plant").equals(whole.frame("plant"))


def test_a_file_that_ends_its_process_fails_the_run_and_spares_the_caller(tmp_path):
    dies = NOISY.format(0).replace("GAIN * random.random()", "(own.round == 9 and exit_now(1))")
    (tmp_path / "dies.py").write_text(f"from os import _exit as exit_now{dies}")
    scenario = gridsieve.build(SHORT, policy=f"{tmp_path}/dies.py:Noisy")
    with pytest.raises(SimulatorError, match="isle: its process exited with status 1"):
        played(lambda _: {}, scenario, agents={"isle/1": "detector", "isle/2": "liar"})


def test_it_outlives_the_thread_that_started_it(tmp_path):
    (tmp_path / "noisy.py").write_text(NOISY.format(0))
    scenario = gridsieve.build(SHORT, policy=f"{tmp_path}/noisy.py:Noisy")
    with ThreadPoolExecutor(1) as pool:
        simulation = pool.submit(gridsieve.start, scenario).result()
    while not simulation.is_over:
        simulation.step()
    assert simulation.finish().verdict.rounds_run == 45


def test_discard_removes_its_own_folder_whatever_the_working_one_is_by_then(tmp_path, monkeypatch):
    (other := tmp_path / "old/run").mkdir(parents=True)
    monkeypatch.chdir(tmp_path)
    simulation = gridsieve.start(SHORT, "run")
    monkeypatch.chdir(other.parent)
    simulation.discard()
    assert other.exists() and not (tmp_path / "run").exists()


def test_ctrl_c_comes_between_two_rounds_and_loses_none():
    class Interrupted(Screened):
        def steer(self, own, message):
            if (own.round, self.site.index) == (20, 2):
                signal.raise_signal(signal.SIGINT)
            return super().steer(own, message)

    simulation = gridsieve.start(gridsieve.build(SHORT, policy=Interrupted))
    with pytest.raises(KeyboardInterrupt):
        while True:
            simulation.step()
    simulation.step()
    assert simulation.round == simulation.finish().verdict.rounds_run == 22


def test_a_mark_on_a_neighbor_that_has_long_been_silent_counts_too():
    def accuse(simulation):
        return {near: {"isle/3": "hijacked"}} if simulation.round == 250 else {}

    near = Grid(SHORT, "isle/3").episodes.simulation.neighbors("isle/3")[0]
    away = SHORT | {"rounds": 260, "event": [CRASH | {"at": 220, "until": 255}]}
    _, run = played(accuse, away, agents={near: "detector"})
    assert run.verdict.false_isolations == 1


def test_a_node_whose_program_screens_takes_no_detector():
    program = {"nodes": ["isle/0"], "command": ["true"], "screens": True}
    scenario = SHORT | {"control": {"policy": "average"}, "program": [program]}
    with pytest.raises(InputError, match="runs a program that screens"):
        gridsieve.start(scenario, agents={"isle/0": "detector"})


def test_its_comparison_has_what_the_liar_did_and_a_detectors_is_refused():
    push = {"isle/3": {"setpoint": 0.05}}
    _, run = played(lambda _: push, SHORT | {"event": []}, agents=["isle/3"])
    assert gridsieve.compare(run, workers=1).voltage.per_unit > 0.005
    _, run = played(lambda _: push, SHORT, agents={"isle/3": "liar", "isle/1": "detector"})
    with pytest.raises(InputError, match="it was stepped"):
        gridsieve.compare(run)


@pytest.mark.parametrize("is_written_out", [False, True])
def test_each_episodes_seed_draws_its_liar_on_the_same_grid(is_written_out):
    lie = {"at": 1, "do": "hijack", "island": "isle", "count": 1, "attack": "constant", "share": 0}
    scenario = {"rounds": 3, "island": ISLANDS[:1], "event": [lie]}
    if is_written_out:
        scenario["island"] = to_dict(gridsieve.build(scenario))["island"]
    grid, ran = Grid(scenario, "isle/0", "detector"), []
    for seed in range(5):
        grid.reset(seed=seed)
        ran.append(grid.episodes.simulation.finish().scenario)
    assert len({one.events[0].nodes[0] for one in ran}) > 1
    assert all(one.islands[0].links == ran[0].islands[0].links for one in ran)


def test_an_edit_of_the_scenarios_file_does_not_reach_later_episodes(tmp_path):
    (file := tmp_path / "s.toml").write_text('rounds = 3\n[[island]]\nname = "a"\ncontrollers = 4')
    grid = Grid(file, "a/0")
    file.write_text(file.read_text().replace("3", "7"))
    grid.reset(seed=2)
    assert grid.episodes.simulation.rounds == 3
    grid.close()


PAIRS = [["x", "y"], ["y", "z"], ["z", "x"]]
RING = {
    "name": "a",
    "volts": 400,
    "buses": [{"name": name, "rating_kw": 20, "load_a": 20} for name in "xyz"],
    "lines": [{"from": a, "to": b, "ohm": 0.05} for a, b in PAIRS],
    "links": PAIRS,
}


def test_each_episode_closes_its_plant():
    steps = []

    class Flat(CustomPlant):
        last = None

        def step(self, inputs):
            self.last = inputs.round
            return Outputs([392.0] * 3, [20.0] * 3, [0.0] * 3)

        def close(self):
            steps.append(self.last)

    grid = Grid({"rounds": 5, "island": [RING | {"plant": Flat}]}, "a/x", "detector")
    for seed in range(2):
        grid.reset(seed=seed)
        while not grid.step([0, 0])[3]:
            pass
    grid.close()
    assert steps.count(4) == 2


def test_the_reward_leaves_meters_out_of_the_mean_voltage():
    island = RING | {
        "buses": [*RING["buses"], {"name": "far", "load_a": 30}],
        "lines": [*RING["lines"], {"from": "x", "to": "far", "ohm": 0.5}],
        "meters": [{"name": "m", "bus": "far"}],
        "links": [*PAIRS, ["m", "x"], ["m", "y"]],
    }
    simulation = gridsieve.start({"rounds": 5, "island": [island]}, agents={"a/x": "detector"})
    while not simulation.is_over:
        simulation.step()
    error = simulation.voltage_error("a/x")
    last = simulation.finish().frame("plant").query("round == 4 and node != 'a/m'")
    assert error == pytest.approx(abs(last.voltage.mean() - 1), abs=1e-5)
