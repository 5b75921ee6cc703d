"""A cause clears the controllers of a trip, so each is given only as far as it is true."""

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from test_plant_protection import LIE, PLAIN, load, run, site

import gridsieve
from gridsieve.attacks import Attack
from gridsieve.control.baselines import Average
from gridsieve.runfolder import manifest
from gridsieve.scenario import to_dict

HALVED = {"at": 220, "do": "cut", "nodes": ["i/a", "i/b"]}


class Idle(Average):
    def steer(self, own, message):
        return 1.02


def causes_if_idle(folder, *events, **keys):
    """On their droop lines alone, `a` takes most of a step at `x`."""
    built = gridsieve.build(to_dict(site(*events, **keys)), overrides={"control.policy": Idle})
    return [trip.cause for trip in run(built, folder).verdict.trips[:1]]


@pytest.mark.parametrize("dynamics", [False, True])
def test_steps_that_would_trip_nothing_excuse_no_lie_that_does(tmp_path, dynamics):
    lie = LIE | {"nodes": ["i/c"], "share": -0.25, "until": 256}
    steps = [load(at, "y", (0.6, 1)[count % 2]) for count, at in enumerate(range(250, 262, 2))]
    keys = {"tie": {"max_a": 78, "trip_after_ms": 10}, "converters": {"dynamics": dynamics}}
    built = site(lie, *steps, control=PLAIN, load_kw=60, limits={"voltage": [0.8, 1.2]}, **keys)
    verdict = run(built, tmp_path).verdict
    assert verdict.promises["safe"] == "broken"
    assert [trip.cause for trip in verdict.trips] == [None]


@pytest.mark.parametrize(("after_ms", "cause"), [(1500, "step"), (2500, None)])
def test_a_step_is_no_cause_once_they_have_had_their_200_rounds(tmp_path, after_ms, cause):
    near = {"trip_above": 0.595, "trip_after_ms": after_ms}
    assert causes_if_idle(tmp_path, load(250, "x", 5), a=near, load_kw=20) == [cause]


@pytest.mark.parametrize(("after_ms", "cause"), [(100, "step"), (300, None)])
def test_or_their_20_above_the_limit_on_shares(tmp_path, after_ms, cause):
    near = {"trip_above": 1.0, "trip_after_ms": after_ms}
    assert causes_if_idle(tmp_path, load(250, "x", 8.5), a=near, load_kw=20) == [cause]


def test_nor_if_the_shares_were_unequal_before_it(tmp_path):
    near = {"trip_above": 0.615, "trip_after_ms": 10}
    assert causes_if_idle(tmp_path, load(250, "x", 1.1), a=near, load_kw=95) == [None]


@pytest.mark.parametrize(("above", "scale", "cause"), [(0.595, 5, "unseen"), (1.0, 8.5, None)])
def test_a_cut_is_a_cause_only_below_the_limit_on_shares(tmp_path, above, scale, cause):
    near = {"trip_above": above, "trip_after_ms": 2500}
    assert causes_if_idle(tmp_path, HALVED, load(250, "x", scale), a=near, load_kw=20) == [cause]


def test_nor_if_the_converters_piece_could_have_relieved_it(tmp_path):
    near = {"trip_above": 0.595, "trip_after_ms": 2500}
    far_end = HALVED | {"nodes": ["i/c"]}
    assert causes_if_idle(tmp_path, far_end, load(250, "x", 5), a=near, load_kw=20) == [None]


class Lying(Attack):
    def tamper(self, slot, packet):
        packet.message.est_share = -0.3


class Driving(Attack):
    def command(self):
        return 1.06


@pytest.mark.parametrize(
    ("attack", "policy", "cause"),
    [("constant", "average", None), (Lying, "average", None), (Driving, "screened", "held")],
)
def test_a_lie_that_drags_the_liars_own_converter_into_its_relay_is_their_doing(
    tmp_path, attack, policy, cause
):
    lie = LIE | {"attack": attack, "share": -0.3, "until": 262}
    keys = {"a": {"trip_above": 0.45, "trip_after_ms": 20}, "limits": {"voltage": [0.8, 1.2]}}
    verdict = run(site(lie, control={"policy": policy}, load_kw=60, **keys), tmp_path).verdict
    assert [(trip.part, trip.cause) for trip in verdict.trips] == [("i/a", cause)]
    assert verdict.promises["safe"] == ("held" if cause else "broken")


def test_and_so_is_one_that_drags_the_voltage_from_under_a_converter_that_is_down(tmp_path):
    events = LIE | {"nodes": ["i/c"], "share": 0.1}, {"at": 200, "do": "crash", "nodes": ["i/a"]}
    built = site(*events, a={"trip_above": 0.45}, control=PLAIN, load_kw=60)
    assert [trip.cause for trip in run(built, tmp_path).verdict.trips] == [None]


def test_malware_that_comes_later_is_no_cause(tmp_path):
    drive = {"at": 550, "do": "hijack", "nodes": ["i/a"], "attack": "drive"}
    drive["options"] = {"setpoint": 1.2}
    near = {"trip_above": 0.595, "trip_after_ms": 2500}
    assert causes_if_idle(tmp_path, load(250, "x", 5), drive, a=near, load_kw=20) == [None]


def test_a_trip_whose_overcurrent_is_not_on_record_leaves_the_verdict_open(tmp_path):
    done = run(site(load(250, "x", 2), tie={"max_a": 100}, load_kw=60), tmp_path)
    for path in (done.folder / "protection.parquet").glob("*.parquet"):
        kept = (pc.field("round") < 250) | (pc.field("round") >= 260)
        pq.write_table(pq.read_table(path, filters=kept), path)
    manifest.write(done.folder, sync=False)
    reasons = gridsieve.open_run(done.folder, workers=1).verdict.inconclusive
    assert "tripped in round 260, and the rounds before are not on record" in str(reasons)


def beside_its_twin(folder, lie, scale, **near):
    """The trips after a step and a lie. Without the lie, the controllers relieve `a` in time."""
    keys = {"a": near | {"trip_after_ms": 50}, "load_kw": 20, "rounds": 300}
    step, hijack = load(250, "x", scale), {"at": 251, "do": "hijack", "nodes": ["i/c"]} | lie
    if run(site(step, **keys), folder / "twin").verdict.trips:
        pytest.fail("the step alone trips the relay")
    return run(site(step, hijack, **keys), folder / "lied").verdict.trips


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the judge has no run without it")
def test_a_step_is_not_the_cause_of_a_trip_that_takes_a_liar_too(tmp_path):
    trips = beside_its_twin(tmp_path, {"attack": "spoof", "share": 0.3}, 8.5, trip_above=1.0)
    assert "step" not in [trip.cause for trip in trips]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they know no relay's setting")
def test_the_controllers_do_not_drift_into_a_tight_relay_beside_a_liar(tmp_path):
    trips = beside_its_twin(tmp_path, {"attack": "stealth", "direction": 1}, 5, trip_above=0.595)
    assert all(trip.cause for trip in trips)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a higher mean would help")
def test_the_others_stay_inside_their_ratings_while_a_slow_genset_ramps(tmp_path):
    built = site(load(250, "x", 1.65), a={"ramp_kw_per_s": 2}, load_kw=100, rounds=330)
    assert "none" not in run(built, tmp_path).verdict.unsafe_incidents
