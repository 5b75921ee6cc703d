"""Real runs of controllers that are wrong on purpose."""

import pytest
from judge_rigs import broken, event, island, record

from gridsieve.control.controller import Controller

LIE = event(210, "hijack", "i/0", attack="constant", share=3.0)
RESTART = event(240, "crash", "i/1", until=260)
CUT = event(240, "cut", "i/3")


class Forgetful(Controller):
    """Starts afresh, whatever its store holds."""

    def __init__(self, site, keys, policy, incarnation, setpoint, notices):
        super().__init__(site, keys, policy, incarnation, None, [])


class Boastful(Controller):
    """Says that its writes went through, and leaves the isolations out of them."""

    def take_write(self):
        write = super().take_write()
        if write is not None:
            write.notices = []
        return write


class Oblivious(Controller):
    """Never admits to being cut off."""

    def step(self, round, sample, datagrams):
        outgoing = super().step(round, sample, datagrams)
        if self.status == 1:
            self.status = 0
        return outgoing


class Silent(Controller):
    """Keeps `stale` to itself."""

    def take_changes(self):
        return [change for change in super().take_changes() if change.verdict != "stale"]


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
