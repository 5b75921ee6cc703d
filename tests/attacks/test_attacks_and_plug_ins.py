"""An attack does what the manual says against users' policies too, and theirs are recorded."""

import time
from pathlib import Path
from statistics import median, stdev

import pytest

import gridsieve
from gridsieve.attacks import Attack
from gridsieve.control.baselines import Average
from gridsieve.control.neighbor import HIJACKED, SUSPECT, Finding
from gridsieve.engine.virtual import rehearsal

PLUG_INS = Path(__file__).with_name("users_plug_ins.py")
HIJACK = {"at": 300, "do": "hijack", "nodes": ["i/1"]}
STEALTH = HIJACK | {"attack": "stealth", "options": {"timing": "steady", "readings": "edge"}}


def run(events, policy="screened", rounds=420, **options):
    tables = {"rounds": rounds, "island": [{"name": "i", "controllers": 5}], "event": events}
    control = {"policy": policy, "options": options}
    return gridsieve.run(tables | {"control": control}, engine="virtual")


def proofs(done):
    return set(done.frame("verdicts").query("verdict == 'hijacked'")["reason"])


def share_lie(done):
    """How far the liar's estimate usually is from its receiver's."""
    theirs = done.frame("rounds").rename(columns={"node": "to"})
    both = done.frame("claims").merge(theirs, on=["round", "to"])
    return (both["est_share_x"] - both["est_share_y"]).abs().median()


@pytest.mark.parametrize("rule", ["Middle", "Coarse", "Leaky"])
def test_stealth_follows_a_users_rule_and_lies_as_much_as_ever(rule):
    done = run([STEALTH], f"{PLUG_INS}:{rule}")
    assert proofs(done) == set()
    assert share_lie(done) == pytest.approx(share_lie(run([STEALTH])), rel=0.3)


@pytest.mark.parametrize("lie", [{"attack": "probe"}, {"attack": "forge", "share": 0.9}])
def test_other_disguised_lies_follow_a_users_rule_until_they_miss_the_gate(lie):
    found = proofs(run([HIJACK | lie], f"{PLUG_INS}:Middle"))
    assert found == {"estimates outside this node's gate"}


@pytest.mark.parametrize("counts", [False, True])
@pytest.mark.parametrize("warm_up", [280, 500])
def test_stealth_knows_a_detectors_limit_after_its_warm_up(warm_up, counts):
    done = run([STEALTH], f"{PLUG_INS}:Sleeper", 540, warm_up=warm_up, counts=counts)
    assert proofs(done) == set()
    assert 0.03 < share_lie(done) < 0.1


def test_stealth_knows_a_detector_that_counts_out_a_very_long_warm_up():
    assert proofs(run([STEALTH], f"{PLUG_INS}:Sleeper", 6400, warm_up=6300, counts=True)) == set()


@pytest.mark.parametrize("policy", ["average", "screened"])
def test_a_false_sample_is_a_lie(policy):
    lie = HIJACK | {"attack": f"{PLUG_INS}:FalseSample", "until": 350, "options": {"by": -0.3}}
    done = run([lie], policy)
    assert [liar.node for liar in done.verdict.liars] == ["i/1"]
    assert not done.verdict.inconclusive
    assert set(done.frame("claims")["round"]) == set(range(300, 350))


def test_a_copy_of_the_true_sample_is_no_lie():
    done = run([HIJACK | {"attack": f"{PLUG_INS}:FalseSample", "options": {"by": 0.0}}])
    assert done.verdict.liars == []


@pytest.mark.parametrize(
    "other", [{"attack": "offset", "share": 0.1}, {"attack": "drive", "options": {"setpoint": 1.0}}]
)
def test_a_false_sample_and_another_attack_on_its_node_are_both_recorded(other):
    lie = HIJACK | {"attack": f"{PLUG_INS}:FalseSample", "options": {"by": -0.3}}
    assert set(run([lie, HIJACK | other], "average").frame("lies")["event"]) == {0, 1}


def test_a_disguise_keeps_the_quotes_that_a_rule_needs():
    assert run([HIJACK | {"attack": "forge", "share": 0.3}], f"{PLUG_INS}:Pointing").verdict.liars


def test_stealth_tries_no_round_that_the_run_lacks():
    assert run([STEALTH], f"{PLUG_INS}:Tabled", rows=420).verdict.liars


def test_the_bursts_of_stealth_share_one_rehearsal():
    events = run([STEALTH | {"period": 40, "duty": 0.5}], f"{PLUG_INS}:Ammeter").scenario.events
    assert len(events) == 3 and len({repr(event.options["sizes"]) for event in events}) == 1


def test_the_sizes_of_an_earlier_run_are_found_anew():
    sized = STEALTH | {"options": STEALTH["options"] | {"sizes": {"i": [1e-9] * 4}}}
    assert share_lie(run([sized], "trust")) == share_lie(run([STEALTH], "trust"))
    assert "sizes" not in run([sized]).scenario.events[0].options


def test_stealth_knows_a_limit_that_is_narrowest_in_its_middle_event():
    events = [STEALTH | {"at": at, "until": at + 50} for at in (100, 420, 750)]
    assert proofs(run(events, f"{PLUG_INS}:Wary", 820)) == set()


def test_stealth_tries_its_false_readings_too():
    done = run([STEALTH], f"{PLUG_INS}:Ammeter")
    assert proofs(done) == set() and done.verdict.liars


def test_stealth_lies_to_a_detector_that_compares_its_neighbors():
    done = run([STEALTH], "trust")
    assert share_lie(done) > 0.01 and done.verdict.liars[0].fate == "unnoticed"


def test_stealth_knows_what_its_lie_does_to_the_grid():
    assert proofs(run([STEALTH], "observer")) == set()


def test_one_objection_that_lingers_does_not_talk_the_lie_down_to_nothing():
    done = run([STEALTH], f"{PLUG_INS}:Resentful")
    assert share_lie(done) > 0.05 and done.verdict.liars[0].fate == "unnoticed"


def test_a_command_that_is_no_number_tests_nothing():
    verdict = run([HIJACK | {"attack": f"{PLUG_INS}:NoNumber"}]).verdict
    assert (verdict.liars, verdict.status) == ([], "inconclusive")


@pytest.mark.parametrize("check", ["order", "fields", "senders", "stuck", "long stuck"])
def test_a_check_that_never_fires_does_not_disarm_stealth(check):
    done = run([STEALTH], f"{PLUG_INS}:Useless", 600, check=check)
    assert share_lie(done) == pytest.approx(0.9, rel=0.1)


def test_a_limit_that_comes_much_later_does_not_shrink_the_lie_before_that():
    events = [STEALTH | {"at": at, "until": at + 50} for at in (100, 750)]
    claims = run(events, f"{PLUG_INS}:Wary", 820).frame("claims")
    assert claims.query("round == 102")["est_share"].min() > 1.0


class Tightens(Average):
    calls = 0

    def judge(self, own, neighbor):
        self.calls += 1
        gap = abs(neighbor.message.est_share - own.est_share)
        return Finding(HIJACKED, "far") if self.calls > 800 and gap > 0.02 else None


@pytest.mark.parametrize(("at", "rehearsed"), [(100, (10_000, 200)), (390, (250, 10_000))])
@pytest.mark.parametrize("as_if_live", [False, True])
def test_a_detector_that_grows_stricter_late_does_not_seem_to_catch_stealth(
    monkeypatch, at, rehearsed, as_if_live
):
    monkeypatch.setattr(rehearsal, "_LONG", rehearsed)
    if as_if_live:
        whole = rehearsal.rehearsed
        monkeypatch.setattr(rehearsal, "rehearsed", lambda scenario, **_: whole(scenario))
    tables = {"rounds": 450, "island": [{"name": "i", "controllers": 3}]}
    tables |= {"event": [STEALTH | {"at": at}], "control": {"policy": Tightens}}
    verdict = gridsieve.run(tables, engine="virtual", report=False).verdict
    is_open = "fitted to the detector only until" in " ".join(verdict.inconclusive)
    assert (verdict.liars[0].fate, is_open) == (
        "isolated" if as_if_live else "unnoticed",
        as_if_live,
    )


def test_a_detector_may_need_a_round_from_long_before_the_lie():
    class Learns(Average):
        usual = None

        def judge(self, own, neighbor):
            gap = abs(neighbor.message.est_share - own.est_share)
            if own.round == 6010:
                self.usual = gap
            if own.round > 6010 and gap > self.usual + 0.1:
                return Finding(HIJACKED, "far")
            return None

    tables = {"rounds": 6300, "island": [{"name": "i", "controllers": 3}]}
    tables |= {"event": [STEALTH | {"at": 6150}], "control": {"policy": Learns}}
    done = gridsieve.run(tables, engine="virtual", report=False)
    assert done.verdict.liars[0].fate == "unnoticed" and share_lie(done) > 0.02


def test_a_check_for_stuck_readings_hides_no_limit_from_stealth():
    assert 0.05 < share_lie(run([STEALTH], f"{PLUG_INS}:StuckOrFar")) < 0.2


def test_nor_does_one_that_asks_for_the_noise_of_the_data_sheet():
    assert 0.05 < share_lie(run([STEALTH], f"{PLUG_INS}:QuietOrFar")) < 0.2


@pytest.mark.parametrize("detector", ["Unforgiving", "PowerOrFar"])
def test_neither_a_lasting_mark_nor_a_field_of_the_readings_spoils_the_trials(detector):
    done = run([STEALTH], f"{PLUG_INS}:{detector}")
    assert share_lie(done) > 0.02 and done.verdict.liars[0].fate == "unnoticed"


class Compares(Average):
    def judge(self, own, neighbor):
        sent = neighbor.message
        others = [one for one in own.neighbors if one is not neighbor]
        shares = {
            "usable": [one.message.est_share for one in others if one.usable],
            "verdict": [one.message.est_share for one in others if one.holds.verdict == "trusted"],
            "quotes": list(sent.quoted_shares),
            "loaded": [own.est_share] if any(own.sample.lines) else [],
        }[self.options["against"]]
        is_far = own.round > 200 and shares and abs(sent.est_share - median(shares)) > 0.2
        return Finding(HIJACKED, "far") if is_far else None


@pytest.mark.parametrize("against", ["usable", "verdict", "quotes", "loaded"])
def test_stealth_knows_what_a_detector_compares_it_with(against):
    if proofs(run([], Compares, against=against)):
        pytest.fail("it objects to the truth")
    done = run([STEALTH], Compares, against=against)
    assert proofs(done) == set() and share_lie(done) > 0.02


@pytest.mark.parametrize("against", ["usable", "readings", "quotes"])
def test_a_detector_may_divide_by_the_spread_of_the_others(against):
    class Scores(Average):
        def judge(self, own, neighbor):
            sent = neighbor.message
            others = [one for one in own.neighbors if one is not neighbor and one.usable]
            shares = {
                "usable": [one.message.est_share for one in others],
                "readings": [one.message.share for one in others],
                "quotes": list(sent.quoted_shares),
            }[against]
            if own.round < 100 or len(shares) < 2:
                return None
            gap = abs(sent.est_share - median(shares))
            return Finding(SUSPECT, "far") if gap / stdev(shares) > 6 and gap > 0.05 else None

    assert share_lie(run([STEALTH], Scores)) > 0.01


@pytest.mark.parametrize("divisor", ["past", "board", "line"])
def test_or_by_anything_else_that_is_never_zero_in_a_run(divisor):
    class Scores(Average):
        past = ()

        def judge(self, own, neighbor):
            if own.round >= 50 and neighbor.slot == 0:
                self.past = (*self.past[-4:], neighbor.message.est_share)
                board = [entry.share for entry in own.board.entries if entry.counted]
                values = {"past": self.past, "board": board, "line": [0.0, *own.sample.lines]}
                if len(values[divisor]) > 2:
                    own.record("score", 1 / stdev(values[divisor]))

    try:
        run([], Scores)
    except gridsieve.SimulatorError as error:
        pytest.fail(str(error))
    run([STEALTH], Scores)


def test_stealth_stays_within_fixed_limits_on_the_estimates():
    class Band(Average):
        def judge(self, own, neighbor):
            sent = neighbor.message
            is_within = 0.95 < sent.est_voltage < 1.05 and 0.1 < sent.est_share < 0.9
            return None if is_within or own.round < 200 else Finding(HIJACKED, "out of band")

    if proofs(run([], Band)):
        pytest.fail("it objects to the truth")
    assert proofs(run([STEALTH], Band)) == set()


SLOW = """
import pathlib, time
from gridsieve.control.baselines import Average
from gridsieve.control.neighbor import Finding

class Slow(Average):
    calls = 0

    def judge(self, own, neighbor):
        self.calls += neighbor.slot == 0
        if self.calls == 500:
            pathlib.Path("awake").touch()
        if self.calls > 200 and neighbor.index == 1:
            time.sleep(200e-6)
            if abs(neighbor.message.est_share - own.est_share) > 0.02:
                return Finding("hijacked", "far")
"""


@pytest.mark.serial
def test_an_injected_stealth_is_rehearsed_against_a_slow_detector_that_counts_its_calls(shell):
    (shell.folder / "slow.py").write_text(SLOW)
    options = "--policy", "slow.py:Slow", "--set", "open_ended=true", "--set", "event=[]"
    with shell.start("run", "small.toml", "--out", "o", "--no-report", *options) as command:
        while not (shell.folder / "awake").exists():
            assert command.poll() is None
            time.sleep(0.1)
        lie = '{do = "hijack", nodes = ["isle/1"], attack = "stealth", for = 100}'
        shell("inject", "o", lie)
        time.sleep(1.5)
        shell("stop", "o")
        command.communicate()
    done = gridsieve.open_run(shell.folder / "o")
    assert not done.verdict.inconclusive and done.verdict.liars[0].fate == "unnoticed"
    assert 0.002 < done.scenario.events[-1].options["sizes"]["isle"][1] < 0.02


def test_an_attack_may_keep_a_setpoint_of_its_own():
    class Creep(Attack):
        def start(self):
            self.setpoint = 1.02

        def command(self):
            self.setpoint += 0.005
            return self.setpoint

    plant = run([HIJACK | {"at": 10, "attack": Creep}], rounds=30).frame("plant")
    assert plant.query("node == 'i/1'").setpoint.max() == pytest.approx(1.12, abs=0.006)
