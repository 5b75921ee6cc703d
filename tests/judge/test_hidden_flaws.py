"""Flaws that one of the judge's allowances hides, and that it finds without that allowance's cause.

journal/bugs/allowances-that-hide-a-flaw.md says what a stricter judge did to the stock controller.
"""

import math

import judge_flaws as flaws
import pytest
from judge_rigs import broken, calm, event, island
from judge_spoiling import pair, rows

from gridsieve.control.neighbor import FAULTY, Finding
from gridsieve.control.screened import Screened


class TwoFaced(flaws.Credulous):
    """Follows a liar, and reports its own readings."""

    def report(self, message):
        return message.voltage, message.share


class Twitching(Screened):
    """The share estimate of node 0 jumps by 0.015 for a round."""

    def rule(self, message):
        voltage, share = super().rule(message)
        return voltage, share + 0.015 * (message.sender == 0 and message.round == 250)


class Candid(Twitching):
    def report(self, message):
        return super().report(message)[0], message.est_share


class Nostalgic(flaws.Misreporting):
    """Goes on reporting the share that its ammeter read while it was known to be broken."""

    def spoil(self, output, status, round):
        if round == 290:
            self.read = self.own.sample.share
        if self.first <= round < self.first + 10:
            output.est_share = self.read


class Harsh(Screened):
    def judge(self, own, neighbor):
        late = neighbor.index == 1 and own.round > max(neighbor.message.round + 4, 220)
        return Finding(FAULTY, "slow") if late else None


class Lazy(Screened):
    def steer(self, own, message):
        return own.setpoint


def follows_a_liar(out, hidden):
    lie = event(50, "hijack", "i/0", attack="constant", share=3.0)
    policy = TwoFaced if hidden else flaws.Credulous
    return calm(out, lie, rounds=100, control={"policy": policy})


def twitches(out, hidden):
    return calm(out, rounds=260, control={"policy": Twitching if hidden else Candid})


def keeps_a_broken_reading(out, hidden):
    fault = event(220, "sensor", "i/0", until=300, sensor="current", fault="bias", size=0.5)
    build = type("Flawed", (Nostalgic,), {"first": 345 if hidden else 365})
    return calm(out, fault, rounds=380, options={"build": build})


def hands_nothing_back(out, hidden):
    """The neighbors had 15 rounds to hear of the isolation, in which nobody skipped any."""
    lie = event(50, "hijack", "i/0", until=51, attack="offset", share=0.001)
    run = calm(out, lie, event(67, "crash", "i/1", until=80, disk="empty"), rounds=220)
    run.drop("verdicts", f"{pair('i/1', 'i/0')} and round >= 80")
    run.info(engine="live" if hidden else "virtual")
    return run


def commits_late(out, hidden):
    run = calm(out, event(40, "cut", "i/0"), event(0, "disk", "i/0", until=100, fault="full"))
    run.set("rounds", rows("i/0", 100, 118 if hidden else 122), committed=math.nan)
    return run


def waits_for_a_second_sync(out, hidden):
    """The first sync had put the isolation on the disk."""
    slow = event(0, "disk", "i/1", fault="slow", delay_ms=200)
    run = calm(out, slow, event(125, "hijack", "i/0", attack="offset", share=0.001), rounds=200)
    late = 165 if hidden else 170
    run.set(
        "verdicts", f"{pair('i/1', 'i/0')} and verdict == 'hijacked'", round=late, synced_round=late
    )
    return run


def blames_a_delay_beside_liars(out, hidden):
    slow = event(0, "link", "i/1", delay_ms=60)
    liars = event(100, "hijack", *["i/0", "i/2"][: 1 + hidden], attack="offset", share=0.001)
    return calm(out, slow, liars, rounds=260, control={"policy": Harsh})


def blames_a_delay_too_small_to_measure(out, hidden):
    run = calm(out, event(0, "link", "i/1", delay_ms=50), rounds=260, control={"policy": Harsh})
    others = [f"i/{at}" for at in range(8) if at != 1]
    hosts = [{"name": "a", "nodes": others, "islands": ["i"]}, {"name": "b", "nodes": ["i/1"]}]
    run.info(engine="live", hosts=hosts)
    if hidden:
        run.forget(0)
    return run


def never_steers(out, *events, size=8, reach=2, load_kw=20):
    isle = island("i", size, reach, load_kw)
    return calm(out, *events, rounds=260, isle=isle, control={"policy": Lazy})


def never_steers_65(out, hidden):
    return never_steers(out, size=64 + hidden, reach=5)


def never_steers_9_hops(out, hidden):
    return never_steers(out, size=17 + hidden, reach=1)


def never_steers_under_moving_loads(out, hidden):
    return never_steers(out, event(100, "load", "i/0", scale=1.05 if hidden else 1.01))


def never_steers_beside_half(out, hidden):
    nodes = (f"i/{at}" for at in range(3 + hidden))
    bias = event(0, "sensor", *nodes, sensor="current", fault="bias", size=1e-6)
    return never_steers(out, bias, reach=1, load_kw=30)


SHARE_OUTSIDE, MEAN_OFF = "share estimate outside the range", "mean voltage off"
CLAUSES = {
    follows_a_liar: SHARE_OUTSIDE,
    twitches: "share estimates apart",
    keeps_a_broken_reading: SHARE_OUTSIDE,
    hands_nothing_back: "isolations come back",
    commits_late: "the setpoint is committed",
    waits_for_a_second_sync: "rounds until a liar is isolated",
    blames_a_delay_beside_liars: "lateness is not blamed",
    blames_a_delay_too_small_to_measure: "lateness is not blamed",
    never_steers_65: MEAN_OFF,
    never_steers_9_hops: MEAN_OFF,
    never_steers_under_moving_loads: MEAN_OFF,
    never_steers_beside_half: MEAN_OFF,
}


def took(verdict, promise, words):
    return next(one.worst for one in verdict.findings[promise].margins if words in one.clause)


def untested(verdict, *assumptions):
    left = {one.assumption for one in verdict.islands[0].assumptions_left}
    return verdict.promises["agreement"] == "not_exercised" and left >= set(assumptions)


STILL_HIDDEN = {  # the promise as it is stated allows these, and the verdict shows how
    follows_a_liar: lambda verdict: verdict.excursion.sent > 0.5,
    twitches: lambda verdict: verdict.excursion.sent > 0.005,
    commits_late: lambda verdict: took(verdict, "hold", "a disk's recovery") == 19,
    waits_for_a_second_sync: lambda verdict: took(verdict, "caught", "is isolated") > 20,
    never_steers_under_moving_loads: untested,
    never_steers_beside_half: lambda verdict: untested(verdict, "minority"),
}


@pytest.mark.parametrize("flaw", CLAUSES)
def test_the_flaw_is_found(tmp_path, flaw):
    assert CLAUSES[flaw] in {clause for _, clause in broken(flaw(tmp_path / "run", False).judge())}


@pytest.mark.parametrize("flaw", [flaw for flaw in CLAUSES if flaw not in STILL_HIDDEN])
def test_and_so_it_is_beside_the_allowance(tmp_path, flaw):
    assert CLAUSES[flaw] in {clause for _, clause in broken(flaw(tmp_path / "run", True).judge())}


@pytest.mark.parametrize("flaw", STILL_HIDDEN)
def test_or_else_the_verdict_shows_what_it_allowed(tmp_path, flaw):
    assert STILL_HIDDEN[flaw](flaw(tmp_path / "run", True).judge())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only reported ones are judged")
def test_estimates_that_are_sent_must_agree_too(tmp_path):
    assert twitches(tmp_path / "run", True).judge().promises["agreement"] == "broken"
