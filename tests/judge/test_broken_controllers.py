"""Real runs of controllers that are wrong on purpose."""

import pytest
from judge_flaws import Aloof, Boastful, Forgetful, Oblivious, Pretentious, Silent
from judge_rigs import broken, event, island, record

from gridsieve.control.controller import Controller

LIE = event(210, "hijack", "i/0", attack="constant", share=3.0)
RESTART = event(240, "crash", "i/1", until=260)
CUT = event(240, "cut", "i/3")


def verdict_on(tmp_path, events, build=None, **tables):
    tables = {"rounds": 300, "island": [island("i", 6)], "event": events} | tables
    return record(tmp_path / "run", tables, build=build).judge()


@pytest.mark.parametrize(
    ("build", "events", "failure"),
    [
        (Forgetful, [LIE, RESTART], ("durable", "a restart reloads isolations")),
        (Boastful, [LIE], ("durable", "the store holds it")),
        (Oblivious, [CUT], ("hold", "rounds until degraded")),
        (Silent, [CUT], ("stale", "rounds until stale")),
        (Aloof, [LIE], ("caught", "rounds until the island leaves it out")),
        (Pretentious, [], ("range", "the asked share fits the plant")),
    ],
)
def test_each_flaw_breaks_its_promise_alone(tmp_path, build, events, failure):
    found = broken(verdict_on(tmp_path, events, build))
    assert failure in found
    assert {promise for promise, _ in found} == {failure[0]}


def test_the_sound_controller_passes_the_same_trials(tmp_path):
    assert verdict_on(tmp_path, [LIE, RESTART, CUT], Controller).exit_code == 0


def test_plain_averaging_breaks_all_that_a_liar_can(tmp_path):
    verdict = verdict_on(tmp_path, [LIE], rounds=430, control={"policy": "average"})
    assert {promise for promise, _ in broken(verdict)} == {"range", "agreement", "caught", "safe"}
    assert (verdict.uncaught, verdict.isolation_rounds.max) == (1, None)


@pytest.mark.parametrize(
    ("build", "failures"),
    [
        (None, set()),
        (Oblivious, {("hold", "rounds until degraded")}),
        (Silent, {("stale", "rounds until stale")}),
    ],
)
def test_a_pause_of_the_cut_off_node_only_stops_the_clock(tmp_path, build, failures):
    """It never runs for 20 rounds on end, and nor does any neighbor."""
    everyone = [f"i/{node}" for node in range(6)]
    pauses = [event(at, "pause", *everyone, until=at + 1) for at in range(250, 300, 15)]
    assert broken(verdict_on(tmp_path, [CUT, *pauses], build)) == failures
