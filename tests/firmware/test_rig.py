"""A rig as an island's plant. The server is libmodbus, which each test starts on loopback."""

import json
import re
import signal
import time
import tomllib
from contextlib import closing, nullcontext

import numpy as np
import pytest
from firmware_rigs import EXAMPLE, eventually, working_in
from rig_bench import FOUND, command, lose_one_reading, storing

import gridsieve
from gridsieve.control.params import TIMELY_ROUNDS
from gridsieve.errors import InputError
from gridsieve.firmware.modbus import Codec, blocks
from gridsieve.firmware.rig import RigModel
from gridsieve.records.observations import NoRig
from gridsieve.scenario.model import Register
from gridsieve.tools.scratch import scratch_verdict


def finish(process, expect):
    out, err = process.communicate()
    assert process.returncode == expect, out + err
    return json.loads(out)


@pytest.mark.serial
def test_the_liar_is_isolated_and_nobody_else_is_doubted(shell, bench):
    summary = json.loads(shell(*bench.drive).stdout)
    assert summary["gate"]["status"] == "passed"
    assert [(one["node"], one["fate"]) for one in summary["liars"]] == [("bench/c", "isolated")]
    assert "judged on sensed values" in summary["notes"][0]
    result = gridsieve.open_run(shell.folder / "out")
    verdicts = result.frame("verdicts").query("verdict not in ('trusted', 'stale')")
    assert set(verdicts.subject) == {"bench/c"}
    amperes = result.frame("plant").query("node == 'bench/a'").share * 40_000 / 380
    assert np.allclose(amperes, amperes.round(), rtol=0, atol=1e-9)
    *_, steered, last = bench.writes()
    assert steered != last == FOUND
    assert working_in(shell.folder) == []


@pytest.mark.serial
def test_no_setpoint_leaves_the_limits_whatever_malware_drives(shell, bench):
    drive = '{at=50,do="hijack",nodes=["bench/c"],attack="drive",options={setpoint=1.9}}'
    changes = f"event=[{drive}]", "expect=unset", "rig.setpoint_limits=[0.99,1.0301]"
    shell(*bench.drive, "--rounds", 150, *(f"--set={change}" for change in changes))
    writes = np.array(bench.writes())
    assert 0.99 * 380 <= writes.min() < 1.03 * 380 <= writes.max() <= 1.0301 * 380


@pytest.mark.serial
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_run_puts_the_setpoints_back(shell, bench, number):
    with shell.start(*bench.drive, "--rounds", 100_000) as process:
        eventually(lambda: len(bench.writes()) > 10)
        assert bench.writes()[-1] != FOUND
        process.send_signal(number)
        process.communicate()
    assert process.returncode == (3 if number == signal.SIGINT else -number)
    eventually(lambda: not working_in(shell.folder), 10)
    assert bench.writes()[-1] == FOUND


@pytest.mark.serial
def test_a_lost_connection_is_a_no_plant_fault(shell, bench, gateway):
    lose_one_reading(gateway, lambda: len(bench.writes()) > 10)
    done = shell(*command(gateway.port), "--drive-rig", "--json", "--set", "event.0.at=500")
    summary = json.loads(done.stdout)
    (lost,) = map(int, re.findall(r"round (\d+): lost the rig", done.stderr))
    faults = gridsieve.open_run(shell.folder / "out").frame("faults").query("kind == 'no_plant'")
    faults = faults[(faults["round"] <= lost + TIMELY_ROUNDS) & (faults.until > lost)]
    assert faults.node.nunique() == 5
    assert faults.until.max() < 500
    assert (summary["false_alarms"], summary["uncaught"]) == (0, 0)
    assert bench.writes()[-1] == FOUND


def test_only_the_round_of_a_lost_answer_is_without_the_rig(gateway):
    """The clock stands still in each round, so that no delay of this machine can be a fault."""
    scenario, seen, fresh = load(**{"rig.port": gateway.port}), [], []
    lose_one_reading(gateway, lambda: len(fresh) == 20)
    rig = RigModel(scenario, scenario.rig, lambda: len(fresh), seen.append)
    for round in range(200):
        time.sleep(0.1 * (round == 21))  # for which it leaves a lost rig alone
        fresh.append(rig.step(round))
    rig._device.close()
    assert fresh == [round != 20 for round in range(200)]
    assert [(one.round, one.until) for one in seen if isinstance(one, NoRig)] == [(20, 21)]


def test_a_loads_ammeter_is_recorded_as_what_it_adds_to_the_stated_load(gateway):
    registers = tomllib.loads((EXAMPLE / "rig.toml").read_text())["rig"]["registers"]
    registers += [{"bus": "b", "signal": "load", "address": 6}]  # as much as its converter gives
    scenario = load(**{"rig.port": gateway.port, "rig.registers": registers})
    assert gridsieve.build(tomllib.loads(gridsieve.scenario.dumps(scenario))) == scenario
    rig = RigModel(scenario, scenario.rig, lambda: 0, [].append)
    with closing(rig._device):
        assert rig.step(0)
    expected = np.zeros((3, 5))
    expected[1, 1] = rig.state.share[1] * 30 - rig.state.voltage[1] * 380**2 / 14 / 1000
    assert list(rig.state.own_loads) == pytest.approx(expected.ravel()) and expected.any()


def test_a_foreign_setpoint_of_one_poll_costs_that_sample_and_is_overwritten(gateway):
    scenario, seen, fresh = load(**{"rig.port": gateway.port, "rig.timeout_s": 10}), [], []
    rig = RigModel(scenario, scenario.rig, lambda: len(fresh), seen.append)
    rig.state.setpoints[1] = 1.0
    rig._borrower.writing = nullcontext  # nobody need put this rig's setpoints back
    with closing(rig._device):
        for round in range(10):
            if round == 5:
                gateway.put(1, 50 * 390)
            fresh.append(rig.step(round))
    assert fresh == [round != 5 for round in range(10)]
    assert seen == [NoRig(5, 6)]


@pytest.mark.serial
def test_a_rig_that_stays_away_is_told_with_its_setpoints(shell, bench):
    with shell.start(*bench.drive, "--rounds", 250, "--set", "expect=unset") as process:
        eventually(lambda: len(bench.writes()) > 10)
        bench.process.send_signal(signal.SIGSTOP)  # it keeps its port, so that nobody else gets it
        summary = finish(process, 3)
    assert "Set them by hand: a 385 V, b 386 V, c 384 V, d 387 V, e 383 V" in summary["error"]
    assert "(no_plant) from round" in summary["lapses"][0]
    (reason,) = summary["inconclusive"]
    assert re.fullmatch(r"bench was without its rig from round \d+ to the end", reason)
    assert summary["slowdown"] < 6  # which a crowded machine may start at; the wait gave over 7


@pytest.mark.serial
def test_a_rig_that_rounds_its_setpoints_is_steered(shell, bench, gateway):
    gateway.alter = storing(lambda counts, _: 5 * round(counts / 5))
    shell(*gateway.drive, "--rounds", 190, "--set", "sensors.resolution_v=0.3")
    plant = gridsieve.open_run(shell.folder / "out").frame("plant")
    assert plant.query("round > 180").voltage.mean() == pytest.approx(1, abs=0.005)


RAMP = """
from gridsieve.attacks import Attack

class Ramp(Attack):
    def command(self):
        return 1.0 + 0.002 * (self.round % 20)
"""


@pytest.mark.serial
def test_a_rig_that_shows_a_moving_setpoint_late_is_no_failure(shell, gateway):
    queues = [[50 * volts] * 2 for volts in FOUND]

    def two_writes_late(counts, place):
        queues[place].append(counts)
        return queues[place].pop(0)

    gateway.alter = storing(two_writes_late)
    (shell.folder / "ramp.py").write_text(RAMP)
    ramp = '--set=event=[{at=20,do="hijack",nodes=["bench/c"],attack="ramp.py:Ramp"}]'
    shell(*gateway.drive, ramp, "--rounds", 190)


@pytest.mark.serial
def test_a_rig_that_ignores_its_setpoints_is_named(shell, gateway):
    gateway.alter = storing(lambda _, place: 50 * FOUND[place])
    assert "does not keep its setpoints" in shell(*gateway.drive, expect=3).stderr


@pytest.mark.parametrize("words", ["sweep --seeds 1", "attack --trials 1"])
def test_a_command_that_simulates_refuses_a_rig(shell, words):
    said = shell(*words.split(), EXAMPLE / "rig.toml", "--out", "out", expect=2).stderr
    assert "--set rig=unset" in said


@pytest.mark.parametrize(
    ("more", "words"),
    [
        ([], "give --drive-rig"),
        (["--drive-rig", "--engine", "virtual"], "needs a live run"),
        (["--drive-rig", "--set", "rig=unset"], "has no [rig]"),
        (
            ["--drive-rig", "--set", "rig.registers.0.scale=0.2"],
            "3850 V for the setpoint of bus 'a'",
        ),
        (["--drive-rig", "--set", "rig.registers.5.scale=1"], "for the voltage of bus 'a'"),
        (["--drive-rig", "--set", "rig.registers.12.address=99"], "Modbus exception 2"),
    ],
)
def test_nothing_is_written_without_the_flag_or_with_a_wrong_table(shell, bench, more, words):
    assert words in shell(*bench.run, *more, expect=2).stderr
    assert bench.writes() == []
    assert not (shell.folder / "out").exists()


def test_the_same_file_runs_on_a_simulated_plant(shell, bench):
    shell(*bench.run, "--engine", "virtual", "--set", "rig=unset")
    assert bench.writes() == []


def load(**overrides):
    return gridsieve.load(EXAMPLE / "rig.toml", overrides=overrides)


@pytest.mark.parametrize(
    ("key", "value", "words"),
    [
        ("rig.registers.12", None, "no register holds the current of bus 'c'"),
        ("rig.registers.1.bus", "a", "setpoint of bus 'a' is given twice"),
        ("rig.registers.1.bus", "z", "nothing that a node here senses"),
        ("rig.registers.1.address", 0, "another signal lies there"),
        ("rig.registers.1.table", "input", "is a holding register"),
        ("rig.registers.1.scale", 0.01, "cannot hold 399 V"),
        ("rig.registers.6.scale", 0, "cannot be 0"),
        ("rig.registers.15.to", None, "far end"),
        ("rig.registers.1.adress", 1, "did you mean 'address'"),
        ("island.0.count", 2, "one island"),
        ("event", [{"at": 5, "do": "trip", "nodes": ["bench/a"]}], "needs a simulated plant"),
    ],
)
def test_a_wrong_table_is_refused(key, value, words):
    with pytest.raises(InputError, match=words):
        load(**{"event": [], key: value})


def test_no_injected_event_moves_a_rig():
    with pytest.raises(InputError, match="needs a simulated plant"):
        gridsieve.scenario.read_event('{do = "trip", nodes = ["bench/a"]}', load(), 5)


def test_the_registers_set_the_resolution_and_survive_a_run_folder():
    scenario = load()
    assert (scenario.sensors.resolution_a, scenario.sensors.resolution_v) == (1, 0.06)
    assert gridsieve.build(tomllib.loads(gridsieve.scenario.dumps(scenario))) == scenario


@pytest.mark.parametrize(
    ("keys", "value", "words"),
    [
        ({"type": "int16", "scale": 0.5}, -2, [0xFFFC]),
        ({"type": "uint16", "scale": 0.01}, 400, [40_000]),
        ({"type": "int32", "scale": 0.001}, 380, [5, 52_320]),
        ({"type": "uint32", "scale": 0.001, "low_word_first": True}, 380, [52_320, 5]),
        ({"type": "float32"}, 380, [0x43BE, 0]),
    ],
)
def test_each_type_has_the_usual_words(keys, value, words):
    register = Register(bus="a", signal="setpoint", address=7, **keys)
    codec, stored = Codec(register), dict(zip(register.cells, words, strict=True))
    assert codec.decode(stored) == pytest.approx(value)
    assert codec.encode(value, -500, 500) == stored
    assert 399 < codec.decode(codec.encode(1e9, 0, 399.7779)) <= 399.7779


@pytest.mark.parametrize(("volts", "scale"), [(380, 0.001), (6000, 1), (380, 1)])
def test_a_float_setpoint_reads_back_within_the_resolution(volts, scale):
    keys = {"type": "float32", "scale": scale}
    registers = [
        one | keys | {"address": 2 * one["address"]}
        for one in tomllib.loads((EXAMPLE / "rig.toml").read_text())["rig"]["registers"]
    ]
    scenario = load(**{"rig.registers": registers, "island.0.volts": volts})
    codec, limits = Codec(scenario.rig.registers[0]), (0.95 * volts, 1.05 * volts)
    errors = [codec.decode(codec.encode(one, *limits)) - one for one in np.linspace(*limits, 999)]
    assert max(np.abs(errors)) <= scenario.sensors.resolution_v < 1e-6 * volts


def test_a_request_never_splits_a_value_or_spans_a_gap():
    addresses = [*range(0, 140, 2), 142]
    wide = [Register(bus="a", signal="voltage", address=at, type="float32") for at in addresses]
    assert [(run[0].address, len(run)) for run in blocks(wide)] == [(0, 122), (122, 18), (142, 2)]


def test_only_a_converters_own_register_widens_the_shares_tolerance(tmp_path):
    def tolerance(register, amperes):
        scenario = load(**{"event": [], "rounds": 450, f"rig.registers.{register}.scale": amperes})
        verdict = scratch_verdict(scenario, tmp_path / f"{register}-{amperes}", simulate_rig=True)
        assert verdict.promises["agreement"] == "held" or register == 12
        margins = verdict.findings["agreement"].margins
        return next(one.limit for one in margins if "true shares" in one.clause)

    assert [load().rig.registers[at].signal for at in (12, 15)] == ["current", "line"]
    assert tolerance(15, 6) == pytest.approx(usual := tolerance(15, 1), abs=0.005)
    assert tolerance(12, 6) > usual + 0.02
