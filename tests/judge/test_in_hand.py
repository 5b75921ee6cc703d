"""A slow genset or an empty battery is a cause only if a sound policy would have had it too."""

import pytest
from judge_rigs import calm, event, island
from judge_streaming import streamed

from gridsieve.control.screened import Screened
from gridsieve.judge.island import judge_island
from gridsieve.tools.archive import Archive

UNQUIET = event(200, "pause", "i/3", until=205)


class Stumbling(Screened):
    def steer(self, own, message):
        return super().steer(own, message) - 0.06 * (self.site.index == 0 and own.round == 250)


STUMBLING = {"policy": f"{__file__}:Stumbling"}


def ring(gensets, ramp_kw_per_s, **first_line):
    """At equal shares each converter carries its own bus's load, and the lines are idle."""
    isle = island("i", 4)
    for at, bus in enumerate(isle["buses"]):
        bus |= {"load_kw": 25} | (
            {"min_kw": 0, "ramp_kw_per_s": ramp_kw_per_s} if at in gensets else {}
        )
    isle["lines"][0] |= first_line
    return isle


def judged(tmp_path, isle, *events, **tables):
    run = calm(tmp_path / "run", *events, rounds=540, isle=isle, **tables)
    (case,) = Archive(run.path).cases([])
    assert streamed(case, 2) == judge_island(case)
    return run.judge()


@pytest.mark.parametrize(
    "step",
    [
        [],
        [event(250, "load", "i/2", scale=1.15)],
        [event(252, "cut", "i/0", until=255)],
        [event(252, "sensor", "i/0", until=255, sensor="current", fault="bias", size=1e-4)],
    ],
    ids=["alone", "at a step", "before a cut", "before a broken sensor"],
)
def test_a_trip_that_a_policy_caused_has_no_cause(tmp_path, step):
    verdict = judged(tmp_path, ring([0], 25, max_a=15), UNQUIET, *step, control=STUMBLING)
    assert [trip.cause for trip in verdict.trips] == [None]
    assert verdict.promises["safe"] == "broken"


def test_one_that_the_loads_forced_has(tmp_path):
    rise = event(250, "load", *(f"i/{at}" for at in range(4)), scale=1.5)
    verdict = judged(tmp_path, ring([0], 2, max_a=10, trip_after_ms=2500), rise)
    assert [trip.cause for trip in verdict.trips] == ["overload"]
    assert verdict.promises["safe"] == "held"


def test_a_collapse_that_the_ramps_force_has_a_cause(tmp_path):
    rise = event(250, "load", *(f"i/{at}" for at in range(4)), scale=1.2)
    isle = ring(range(4), 10) | {"dynamics": True}
    verdict = judged(tmp_path, isle, rise, limits={"voltage": [0.9, 1.1]})
    assert set(verdict.unsafe_incidents) == {"overload"}
    assert verdict.promises["agreement"] != "broken"


class Dropping(Screened):
    def steer(self, own, message):
        return super().steer(own, message) - 0.06 * (own.round == 250)


def test_and_one_that_a_policy_began_has_none(tmp_path):
    policy = {"policy": f"{__file__}:Dropping"}
    verdict = judged(tmp_path, ring(range(4), 10), control=policy)
    assert set(verdict.unsafe_incidents) == {"none"}
    assert verdict.promises["agreement"] == "broken"


class Favoring(Screened):
    """Node 0 carries more than its share through the start-up."""

    def steer(self, own, message):
        return (
            1.025 + 0.06 * (self.site.index == 0)
            if own.round < 190
            else super().steer(own, message)
        )


@pytest.mark.parametrize(
    ("policy", "capacity_kwh", "cause"),
    [(f"{__file__}:Favoring", 0.045, None), ("screened", 0.02, "overload")],
    ids=["faulty", "sound"],
)
def test_a_battery_that_a_policy_emptied_early_is_no_cause(tmp_path, policy, capacity_kwh, cause):
    isle = ring([], 0, max_a=25, trip_after_ms=2100)
    isle["buses"][0] |= {"capacity_kwh": capacity_kwh, "initial_soc": 1.0}
    verdict = judged(tmp_path, isle, control={"policy": policy})
    assert [trip.cause for trip in verdict.trips] == [cause]
