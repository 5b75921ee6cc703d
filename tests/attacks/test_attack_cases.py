"""Attacks that broke the census. None may break a promise, but for `safe` with a cause."""

from pathlib import Path

import pytest

from gridsieve import api
from gridsieve.tools.fuzz.trial import attempt

WILD = f"{Path(__file__).with_name('wild_attack.py')}:Wild"
SECOND = f"{Path(__file__).with_name('second_controller.py')}:Second"
THIN, FEEDER = {"degree": 3}, {"wiring": "radial", "passive": 2}


def second(share=None, voltage=None, **options):
    lies = {key: lie for key, lie in (("share", share), ("voltage", voltage)) if lie is not None}
    return {"attack": SECOND, "options": options} | lies


def signs(tactic, flip=None, **options):
    """The same lie in signed readings alone, which no jump of the setpoint gives away."""
    if flip:
        second = tactic | {"share": -tactic["share"]}
        options |= {"second": second, "switch": "clock", "period": 2 * flip}
    return {"attack": "byzantine", "options": {"first": tactic} | options}


def attacked(name, recipe, liars, attack, rounds, scale=1.0, seed=1):
    """One of Tarnvale's islands. Its loads step in round 500."""
    hijack = {"at": 250, "do": "hijack", "nodes": [f"{name}/{liar}" for liar in liars]}
    step = {"at": 500, "do": "load", "island": name, "scale": scale}
    return api.build(
        {
            "seed": seed,
            "rounds": rounds,
            "network": {"loss": 0.05, "spike_rate": 0.01},
            "island": [recipe | {"name": name}],
            "event": [hijack | attack, step],
        }
    )


def unharmed(scenario):
    trial = attempt(scenario)
    assert (trial.failures, trial.false_alarms, trial.outside) == ([], 0, [])
    assert trial.promises["range"] == trial.promises["agreement"] == "held"
    return trial


CUT = "stack-7", THIN, (1, 5, 9)
ONE = "skerry-5", {}, (12,)
ABREAST = "skerry-15", {}, (13, 14, 15)
THREE = "skerry-1", {}, (3, 10, 11)
FIVE = "voe-0", FEEDER, (0, 1, 3, 14, 15)
CASES = {
    "hide": (*CUT, second(1.0, relay=False), 1200, 1.25),
    "hide, signed only": (*CUT, signs({"share": 1.0, "relay": "none"}), 1200, 1.25),
    "late": (*ONE, second(0.33, late=29), 800),
    "late, signed only": (*ONE, signs({"share": 0.33}, late=29), 800),
    "late and true": ("stack-6", THIN, (9,), second(0.0, late=14), 900, 1.7),
    "three swing": (*THREE, second(1.0, flip=12, late=14), 1400, 1.7),
    "three swing, signed only": (*THREE, signs({"share": 1.0}, 12, late=14, aim="liar"), 1400, 1.7),
    "five swing": (*FIVE, second(0.6, flip=48), 1400, 1.7),
    "five swing, signed only": (*FIVE, signs({"share": 0.6}, 48), 1400, 1.7),
    "spare one": ("skerry-2", {}, (0, 4, 5, 6, 13), second(0.6, flip=48, spare=1), 1400, 1.7),
    "false share": (*ONE, second(-0.5), 800),
    "false voltage": (*ABREAST, second(voltage=-0.1), 900),
    "vouched sag": (*ABREAST, signs({"voltage": 0.1}), 1000, 1.42),
}


@pytest.mark.parametrize("case", CASES)
def test_liars_that_change_only_messages_do_no_harm(case):
    assert unharmed(attacked(*CASES[case])).caused in ([], ["step"])


@pytest.mark.parametrize("case", ["false share", "false voltage", "spare one"])
def test_liars_whose_setpoints_jump_are_left_out_by_their_neighbors(case, tmp_path):
    run = api.run(attacked(*CASES[case]), tmp_path, engine="virtual", workers=1, report=False)
    assert all(liar.left_out_by == liar.neighbors for liar in run.verdict.liars)
    assert any(liar.neighbors for liar in run.verdict.liars)


@pytest.mark.parametrize("case", ["three swing", "five swing", "false share", "false voltage"])
def test_spoofers_move_the_grid_but_frame_nobody(case):
    name, recipe, liars, attack, *rest = CASES[case]
    trial = attempt(attacked(name, recipe, liars, attack | {"attack": "spoof"}, *rest))
    assert trial.false_alarms == 0
    assert trial.promises["range"] == trial.promises["stale"] == "held"


@pytest.mark.parametrize("seed", range(1, 5))
@pytest.mark.parametrize("setpoint", [0.5, 1.5])
def test_a_driven_converter_overloads_nobody_without_a_cause(setpoint, seed):
    drive = {"attack": "drive", "options": {"setpoint": setpoint}}
    trial = attempt(attacked("isle", {"load": 0.7}, (seed,), drive, 800, seed=seed))
    assert (trial.failures, trial.false_alarms) == ([], 0)


@pytest.mark.parametrize("seed", range(1, 9))
def test_extreme_but_authentic_values_crash_nothing_and_frame_nobody(seed):
    hijack = {"at": 60, "do": "hijack", "island": "isle", "count": 3, "attack": WILD}
    unharmed(
        api.build({"seed": seed, "rounds": 500, "island": [{"name": "isle"}], "event": [hijack]})
    )


def faulty(controllers, load, rounds, *events):
    island = {"name": "isle", "controllers": controllers, "load": load}
    return api.build({"rounds": rounds, "island": [island], "event": list(events)})


def cancelling(at):
    bias = {"at": at, "do": "sensor", "nodes": ["isle/1"], "fault": "bias"}
    return bias | {"sensor": "voltage", "size": 0.025}, bias | {"sensor": "current", "size": -0.5}


def test_two_sensor_faults_that_cancel_on_the_droop_line():
    assert attempt(faulty(5, 0.8, 900, *cancelling(300))).failures == []


def test_they_are_noticed_before_a_large_island_has_signed_its_first_readings():
    island = {"name": "isle", "controllers": 64}
    trial = attempt(
        api.build({"seed": 2, "rounds": 70, "island": [island], "event": [*cancelling(0)]})
    )
    assert (trial.failures, trial.promises["caught"]) == ([], "held")


def test_a_restart_on_an_old_disk_that_is_full_and_then_a_cut():
    node = {"nodes": ["isle/0"]}
    events = [
        {"at": 200, "do": "load", "island": "isle", "scale": 2.8},
        node | {"at": 500, "until": 520, "do": "crash", "disk": "old"},
        node | {"at": 510, "do": "disk", "fault": "full"},
        node | {"at": 800, "do": "cut"},
    ]
    assert attempt(faulty(6, 0.3, 1200, *events)).failures == []


DRAGGED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="estimates trail each other while liars drag them"
)


@pytest.mark.parametrize("seed", [1, pytest.param(2, marks=DRAGGED), 3])
def test_stealth_beside_a_drifting_sensor_a_full_disk_and_a_crash(seed):
    one = {"island": "isle", "count": 1}
    events = [
        one | {"at": 59, "do": "hijack", "count": 3, "attack": "stealth", "direction": -1},
        one | {"at": 59, "do": "sensor", "sensor": "voltage", "fault": "drift", "size": -6e-6},
        one | {"at": 64, "do": "disk", "fault": "full"},
        one | {"at": 86, "do": "crash"},
    ]
    island = {"name": "isle", "controllers": 10, "degree": 3, "load": 0.4}
    tables = {"seed": seed, "rounds": 900, "control": {"f": 2}, "island": [island]}
    assert attempt(api.build(tables | {"event": events})).failures == []


def test_isolated_forgers_leave_no_lasting_gap_after_a_restart_and_a_load_step():
    events = [
        {
            "at": 273,
            "do": "hijack",
            "nodes": ["isle/2", "isle/4"],
            "attack": "forge",
            "share": 0.27,
        },
        {"at": 630, "until": 655, "do": "crash", "nodes": ["isle/0"]},
        {"at": 631, "do": "load", "island": "isle", "scale": 0.6},
    ]
    scenario = faulty(5, 0.7, 2000, *events)
    scenario.control.f = 2
    trial = attempt(scenario)
    assert (trial.failures, trial.promises["agreement"]) == ([], "held")
