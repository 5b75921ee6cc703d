"""The user's own plant: what it is given, what it may return, and how its runs are judged."""

import json
import shutil
import tomllib
from pathlib import Path

import numpy as np
import pytest
from plant_wrapped import EVENTFUL, Wrapped, assert_same_run

import gridsieve
from examples.batteries import Batteries
from gridsieve import InputError, SimulatorError
from gridsieve import scenario as scenarios
from gridsieve.engine.live.supervision import Supervision
from gridsieve.engine.virtual import supervisor
from gridsieve.judge import chunks
from gridsieve.plant.custom import CustomPlant, Outputs
from gridsieve.plugins import plants

EXAMPLE = Path(__file__).parents[2] / "examples/batteries.py"
ENGINES = ["virtual", pytest.param("live", marks=pytest.mark.serial)]
PAIR = {
    "name": "isle",
    "volts": 400.0,
    "buses": [
        {"name": "hut", "load_kw": 2.0, "load_a": 3.0, "load_ohm": 100.0},
        {"name": "a", "rating_kw": 20.0, "max_kw": 10.0},
        {"name": "b", "rating_kw": 40.0, "generation_kw": 1.0},
    ],
    "lines": [
        {"from": a, "to": b, "ohm": 0.1} for a, b in [("a", "hut"), ("hut", "b"), ("a", "b")]
    ],
    "links": [["a", "b"]],
}
SOUND = Outputs([404.0, 402.0, 396.0], [25.0, -10.0], [25.0, 10.0, 0.0])


def pair(plant, *events):
    sensors = dict.fromkeys(("voltage_noise", "current_noise", "voltage_error", "current_error"), 0)
    tables = {"island": [PAIR | {"plant": plant}], "event": events, "sensors": sensors}
    scenario = scenarios.from_dict(tables)
    return plants.plant(scenario, scenario.islands[0])


def returning(outputs, given=None):
    class Fixed(CustomPlant):
        def step(self, inputs):
            if given is not None:
                given.append(inputs)
            return outputs

    return Fixed


def with_body(shell, body):
    """The example, with a line more in round 30. Gives the words that name it."""
    more = f"""
class Mine(Batteries):
    def step(self, inputs):
        if inputs.round == 30:
            import ctypes, os
            {body}
        return super().step(inputs)
"""
    (shell.folder / "mine.py").write_text(EXAMPLE.read_text() + more)
    return "--set", "island.plant=mine.py:Mine"


def test_it_is_given_volts_and_amperes_as_events_move_them():
    given = []
    plant = pair(
        returning(SOUND, given),
        {"at": 1, "do": "load", "nodes": ["isle/hut"], "scale": 2.0},
        {"at": 1, "do": "trip", "nodes": ["isle/b"]},
        {"at": 1, "do": "line", "lines": [["isle/hut", "isle/b"]]},
    )
    plant.step(0)
    plant.setpoints[0], plant.setpoints[1] = 1.01, float("nan")
    plant.step(1)
    before = [400, 400], [-75, -150], [25, 150], [0, -1000, 2000], [0, 0, 3], [0, 0, 0.01]
    after = [404, 400], [-75, 0], [25, 0], [0, -1000, 4000], [0, 0, 6], [0, 0, 0.02]
    for inputs, wanted in zip(given, (before, after), strict=True):
        assert np.concatenate(inputs[1:-1]) == pytest.approx(np.concatenate(wanted))
    assert [inputs.closed for inputs in given] == [[True, True, True], [True, False, True]]


def test_the_sensors_read_what_it_returns():
    plant = pair(returning(SOUND._replace(lowest_v=np.array([410.0, 380.0, 360.0]))))
    plant.step(0)
    a, b = plant.sample(0), plant.sample(1)
    assert (a.voltage, a.share, *a.lines) == pytest.approx((1.01, 0.5, 0.5, 0))
    assert (b.voltage, b.share, *b.lines) == pytest.approx((1.005, -0.1, -0.1, 0))
    assert (a.at_floor, a.at_ceiling, b.at_floor, b.at_ceiling) == (False, True, False, False)
    assert list(plant.peaks)[:6] == pytest.approx([1.01, 0.95, 0.9, 1.01, 1.005, 0.99])


def test_its_lines_may_carry_a_converters_ripple_but_not_its_mere_move():
    plant = pair(returning(SOUND._replace(lowest_a=[15.0, -10.0])))
    for round, ripples in enumerate([(0.0, 0.0), (0.2, 0.1)]):
        plant.step(round)
        assert [plant.sample(node).line_ripple for node in (0, 1)] == pytest.approx(ripples)


@pytest.mark.parametrize(
    ("outputs", "words"),
    [
        (None, "None from step, and no Outputs"),
        (SOUND._replace(voltage_v=[400.0] * 2), "voltage_v = .* no list of 3"),
        (SOUND._replace(voltage_v=np.ones((3, 1))), r"voltage_v = \[1.0\] for bus 'a'"),
        (SOUND._replace(voltage_v=[400, 400, 4e5]), "voltage_v = 400000.0 for bus 'hut'"),
        (SOUND._replace(current_a=np.array([0, np.nan])), "current_a = nan for bus 'b'"),
        (SOUND._replace(line_a=[0, "1", 0]), "line_a = '1' for the line from 'hut' to 'b'"),
        (SOUND._replace(line_a=None), "line_a = None"),
        (SOUND._replace(at_floor=[0.5, False]), "at_floor = 0.5 for bus 'a'"),
        (SOUND._replace(highest_a=[np.inf, 0]), "highest_a = inf"),
    ],
)
def test_nonsense_is_named(outputs, words):
    with pytest.raises(SimulatorError, match=f"isle: in round 7, plug-in .*Fixed returned {words}"):
        pair(returning(outputs)).step(7)


def test_a_snapshot_that_is_no_bytes_is_named():
    class Careless(CustomPlant):
        def snapshot(self):
            return {"charge": 1.0}

    scenario = gridsieve.load("case-a", overrides={"island.plant": Careless})
    with pytest.raises(SimulatorError, match=r"Careless returned .* from snapshot"):
        plants.CustomModel(scenario, scenario.islands[0]).snapshot()


def test_the_built_in_plant_behind_the_interface_gives_the_same_run(tmp_path):
    built_in = gridsieve.run(scenarios.loads(EVENTFUL), tmp_path / "a", engine="virtual")
    own = scenarios.loads(EVENTFUL, overrides={"island.plant": Wrapped})
    assert_same_run(built_in, gridsieve.run(own, tmp_path / "b", engine="virtual"))


@pytest.mark.parametrize("engine", ENGINES)
def test_a_liar_is_caught_on_the_example(shell, engine):
    shutil.copy(EXAMPLE, shell.folder)
    words = "run", "small.toml", "--engine", engine, "--out", "o", "--json"
    found = json.loads(shell(*words, "--set", "island.plant=batteries.py:Batteries").stdout)
    assert [found["promises"][name] for name in ("range", "caught", "safe")] == ["held"] * 3
    assert "The plant batteries.py:Batteries is the user's own" in " ".join(found["notes"])


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize(
    "body", ["1 / 0", "raise SystemExit", "os._exit(0)", "os.abort()", "return"]
)
def test_one_that_fails_gives_status_3_and_its_name(shell, engine, body):
    words = "run", "small.toml", "--engine", engine, "--out", "o"
    said = shell(*words, *with_body(shell, body), expect=3).stderr
    assert "the plant of isle" in said and "mine.py:Mine" in said


def test_one_that_fails_at_its_start_is_named(tmp_path):
    scenario = gridsieve.load(
        "case-a", overrides={"island.plant": Batteries, "island.plant_options.charge_ah": 1}
    )
    with pytest.raises(SimulatorError, match=r"rig: at its start, .*Batteries raised Attrib"):
        gridsieve.run(scenario, tmp_path / "o", engine="virtual")


def test_one_that_hangs_on_the_virtual_engine_is_named(shell, monkeypatch):
    monkeypatch.setattr(supervisor, "HANG_S", 3.0)
    monkeypatch.chdir(shell.folder)
    with_body(shell, "ctypes.PyDLL(None).pause()")
    scenario = gridsieve.load("small.toml", overrides={"island.plant": "mine.py:Mine"})
    with pytest.raises(SimulatorError, match=r"plant of isle: in round 30, .*Mine did not return"):
        gridsieve.run(scenario, "o", engine="virtual")


@pytest.mark.serial
@pytest.mark.parametrize("slowdown", [None, 1.0])
def test_one_that_hangs_ends_a_live_run_that_has_no_end(shell, monkeypatch, slowdown):
    def impatient(self, tick=Supervision.tick):
        self._patience_s = 5.0
        return tick(self)

    monkeypatch.setattr(Supervision, "tick", impatient)
    monkeypatch.chdir(shell.folder)
    with_body(shell, "ctypes.PyDLL(None).pause()")
    changes = {"island.plant": "mine.py:Mine", "open_ended": True}
    with pytest.raises(SimulatorError, match=r"mine.py:Mine\) stopped after 30 rounds"):
        gridsieve.run(gridsieve.load("small.toml", overrides=changes), "o", slowdown=slowdown)


def test_a_sweep_runs_it(shell):
    named = with_body(shell, "open(f'ran-{self.setup.seed}', 'w').close()")
    shell("sweep", "small.toml", *named, "--rounds", 50, "--seeds", 2, "--out", "o")
    assert len(list(shell.folder.glob("ran-*"))) == 2


def test_only_a_command_that_runs_the_scenario_loads_it(shell):
    named = with_body(shell, "pass")
    shell("run", "small.toml", *named, "--engine", "virtual", "--out", "o")
    (shell.folder / "mine.py").write_text("open('loaded', 'w').close()")
    shell("check", "small.toml", *named)
    shell("expand", "small.toml", *named, "--out", "whole.toml")
    for command in ("verify", "report"):
        shell(command, "o")
    assert not (shell.folder / "loaded").exists()
    refused = shell("run", "small.toml", *named, "--engine", "virtual", "--out", "p", expect=2)
    assert "has no class Mine" in refused.stderr and (shell.folder / "loaded").exists()


@pytest.mark.parametrize(
    ("plant", "words"),
    [("batteries", 'a plant is written "file.py:Class"'), (3, "plant"), ("no.py:A", "not exist")],
)
def test_a_wrong_name_is_refused(plant, words):
    with pytest.raises(InputError, match=words):
        gridsieve.load("case-a", overrides={"island.plant": plant})


def test_a_stored_scenario_keeps_it_and_others_do_not_mention_it():
    changes = {"island.plant": f"{EXAMPLE}:Batteries", "island.plant_options.charge_ah.1": 2.0}
    scenario = gridsieve.load("case-a", overrides=changes)
    assert scenario.islands[0].plant_options == {"charge_ah": {"1": 2.0}}
    assert scenarios.loads(scenarios.dumps(scenario)) == scenario
    assert "plant" not in tomllib.loads(scenarios.dumps(gridsieve.load("case-a")))["island"][0]


class Restless(Batteries):
    """It has a load that the scenario does not state, which comes and goes."""

    def step(self, inputs):
        inputs.load_a[1] += 3.0 * (inputs.round // 300 % 2)
        return super().step(inputs)


class Deaf(Batteries):
    """Its converters follow no setpoint."""

    def step(self, inputs):
        return super().step(inputs._replace(setpoint_v=[self.setup.island.volts] * 6))


def judged(plant, out, **options):
    changes = {"island.plant": plant, "island.plant_options": options, "sensors": None}
    scenario = gridsieve.load("case-a", rounds=900, overrides=changes)
    return gridsieve.run(scenario, out, engine="virtual").verdict.promises


class Secretive(Batteries):
    """It has the same load, and leaves its inputs as they were."""

    period, lasts = 600, 300

    def step(self, inputs):
        own = np.zeros(len(inputs.load_a))
        own[1] = 3.0 * (inputs.round >= 300 and (inputs.round - 300) % self.period < self.lasts)
        return self.tell(super().step(inputs._replace(load_a=inputs.load_a + own)), own)

    def tell(self, outputs, own):
        return outputs


class Candid(Secretive):
    def tell(self, outputs, own):
        return outputs._replace(own_load_a=own)


@pytest.mark.parametrize(
    ("plant", "options"), [(Restless, {}), (Candid, {}), (Batteries, {"charge_ah": {"5": 0.005}})]
)
def test_a_load_or_limit_of_its_own_breaks_no_promise(tmp_path, monkeypatch, plant, options):
    promises = judged(plant, tmp_path / "a", **options)
    assert promises["agreement"] == "held" and "broken" not in promises.values()
    monkeypatch.setattr(chunks, "CustomLoads", lambda _, grid, stated, own, true: stated)
    assert judged(plant, tmp_path / "b", **options)["agreement"] == "broken"


@pytest.mark.parametrize("plant", [Restless, Candid])
def test_its_own_loads_are_on_record(tmp_path, plant):
    judged(plant, tmp_path / "o")
    run = gridsieve.open_run(tmp_path / "o")
    own = run.frame("own_loads").query("current_kw > 0 or current_kw < 0")
    assert list(own["round"]) == list(range(300, 600)) and own.bus.nunique() == 1
    assert np.allclose(own.current_kw, 3 * run.scenario.islands[0].volts / 1000)


@pytest.mark.parametrize(("period", "lasts"), [(600, 300), (60, 30), (600, 3), (2, 1), (8, 3)])
def test_a_load_that_it_keeps_to_itself_leaves_the_run_open(tmp_path, period, lasts):
    promises = judged(
        type("Mine", (Secretive,), {"period": period, "lasts": lasts}), tmp_path / "o"
    )
    assert promises["agreement"] == "inconclusive" and "broken" not in promises.values()
    assert "own_load_a" in gridsieve.open_run(tmp_path / "o").verdict.inconclusive[0]


def test_the_capacitors_of_a_large_island_do_not_pass_for_moving_loads(tmp_path):
    tables = {"rounds": 500, "island": [{"controllers": 32, "rating_spread": 20.0}]}
    judged = []
    for name, changes in (("a", {"island.dynamics": True}), ("b", {"island.plant": Wrapped})):
        scenario = scenarios.from_dict(tables, overrides=changes)
        judged.append(gridsieve.run(scenario, tmp_path / name, engine="virtual").verdict.judged)
    assert judged[1]["agreement"] > 0.9 * judged[0]["agreement"] > 0


class Sluggish(Wrapped):
    """Its voltage loops are far slower than the scenario says."""

    def __init__(self, setup):
        super().__init__(setup._replace(options={"converters": {"voltage_loop_hz": 15.0}}))


def test_slow_loops_that_nobody_stated_raise_no_false_alarm(tmp_path):
    step = {"at": 250, "do": "load", "island": "isle", "scale": 1.3}
    island = {"name": "isle", "controllers": 6, "plant": Sluggish}
    scenario = scenarios.from_dict({"rounds": 400, "island": [island], "event": [step]})
    run = gridsieve.run(scenario, tmp_path / "o", engine="virtual")
    assert "faulty" not in run.table("verdicts")["verdict"].to_pylist()
    assert "sensor_fault" not in run.table("rounds")["status"].to_pylist()


def test_a_plant_on_which_the_fleet_cannot_agree_is_no_excuse(tmp_path):
    assert judged(Deaf, tmp_path / "o")["agreement"] == "broken"


def ringing(tmp_path, plant):
    buses = [{"name": name, "rating_kw": 50, "load_kw": 5} for name in "ab"]
    buses.append({"name": "drive", "load_kw": 30, "capacitance_mf": 1})
    lines = [{"from": "a", "to": "b", "ohm": 0.03}]
    lines.append({"from": "b", "to": "drive", "ohm": 0.05, "inductance_uh": 500})
    island = {"name": "isle", "buses": buses, "lines": lines, "links": [["a", "b"]]} | plant
    scenario = scenarios.from_dict({"rounds": 300, "island": [island]})
    return gridsieve.run(scenario, tmp_path / "o", engine="virtual").verdict


def vouching(plant):
    """It returns that it has no loads of its own."""

    def step(self, inputs):
        return plant.step(self, inputs)._replace(own_load_a=[0.0] * len(inputs.load_a))

    return type(f"Vouching{plant.__name__}", (plant,), {"step": step})


@pytest.mark.parametrize("plant", [{"dynamics": True}, {"plant": vouching(Wrapped)}])
def test_a_grid_that_keeps_ringing_breaks_agreement(tmp_path, plant):
    assert ringing(tmp_path, plant).promises["agreement"] == "broken"


def test_its_lines_are_not_called_weak_for_that(tmp_path):
    verdict = ringing(tmp_path, {"plant": Wrapped})
    assert verdict.promises["safe"] == "broken" and verdict.promises["agreement"] != "held"
    assert {one.cause for one in verdict.incidents}.isdisjoint({"weak_lines", "overload"})


class Resonant(Batteries):
    """An unstable filter at the first bus rings at 130 Hz, in a limit cycle of 20 V."""

    drawn_a = ()

    def step(self, inputs):
        turn = np.exp(2j * np.pi * 130 * self.setup.round_s)
        ohm, volts = 0.5, self.volts[0]  # the root of L / C
        # The capacitor's voltage, and the current times that root.
        swing = getattr(self, "state", volts + 1) - volts
        self.state = volts + 20 * swing / abs(swing) / turn
        self.drawn_a += (self.state.imag / ohm,)
        first, *others = inputs.load_a
        np.save(self.setup.options["folder"] + "/drawn", self.drawn_a)
        return super().step(inputs._replace(load_a=[first + self.drawn_a[-1], *others]))


class Mimicking(Batteries):
    """Nothing rings. A load there draws those currents by the clock, whatever its voltage."""

    def step(self, inputs):
        inputs.load_a[0] += self.setup.options["drawn_a"][inputs.round]
        return super().step(inputs)


def test_only_its_own_loads_tell_a_plant_that_rings_from_one_whose_load_pulses(tmp_path):
    def run(plant, **options):
        island = {"controllers": 4, "plant": plant, "plant_options": options}
        scenario = scenarios.from_dict({"rounds": 260, "island": [island]})
        return gridsieve.run(scenario, tmp_path / plant.__name__, engine="virtual", report=False)

    rings = run(vouching(Resonant), folder=str(tmp_path))
    pulses = run(Mimicking, drawn_a=np.load(tmp_path / "drawn.npy").tolist())
    for name in ("rounds", "plant", "buses", "peaks", "verdicts"):
        assert rings.frame(name).equals(pulses.frame(name))
    assert np.ptp(rings.frame("plant").query("round >= 200").share) > 0.1
    assert pulses.verdict.promises["agreement"] == "not_exercised"
    assert rings.verdict.promises["agreement"] == "broken"
    assert "taken for a capacitor's current" in " ".join(rings.verdict.notes)
    either = run(Resonant, folder=str(tmp_path)).verdict
    assert either.promises["agreement"] == "inconclusive" and either.status == "inconclusive"
    assert "own_load_a" in either.inconclusive[0]


class Pulsing(Batteries):
    def step(self, inputs):
        for bus in range(len(inputs.load_a)):
            inputs.load_a[bus] += 150 * (inputs.round % 2)
        return super().step(inputs)


def test_a_load_that_really_pulses_can_be_an_overload(tmp_path):
    scenario = scenarios.from_dict(
        {"rounds": 300, "island": [{"controllers": 4, "plant": Pulsing}]}
    )
    verdict = gridsieve.run(scenario, tmp_path / "o", engine="virtual").verdict
    assert verdict.promises["agreement"] != "broken"
    assert {one.cause for one in verdict.incidents} == {"overload"}


class Burdened(Batteries):
    """It has a large, steady load that it does not return."""

    def step(self, inputs):
        own = np.zeros(len(inputs.load_a))
        own[0] = self.setup.options["amperes"]
        return super().step(inputs._replace(load_a=inputs.load_a + own))


def test_a_steady_load_that_it_keeps_to_itself_matters_only_near_a_limit(tmp_path):
    def run(amperes):
        island = {"controllers": 4, "plant": Burdened, "plant_options": {"amperes": amperes}}
        scenario = scenarios.from_dict({"rounds": 300, "island": [island]})
        return gridsieve.run(scenario, tmp_path / str(amperes), engine="virtual").verdict

    light, heavy = run(20), run(450)
    assert light.status == light.promises["agreement"] == "held"
    assert (heavy.promises["safe"], heavy.promises["agreement"]) == ("broken", "inconclusive")
    assert "may lack its cause" in " ".join(heavy.notes)
