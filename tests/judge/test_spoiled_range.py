"""For each clause of `range`, a record that breaks it, and one that only just does not."""

import math

import pytest
from judge_rigs import calm, event, island
from judge_spoiling import excuses, fails, holds, rows
from judge_streaming import streamed

from gridsieve.judge.island import judge_island
from gridsieve.tools.archive import Archive


@pytest.mark.parametrize("what", ["voltage", "share"])
@pytest.mark.parametrize("side", [1, -1])
def test_the_bound_is_the_windows_extreme_and_the_tolerance(run, what, side):
    sensed = run.read("plant").query("node.str.startswith('isle') and 100 <= round <= 300")
    edge = side * (side * sensed[f"sensed_{what}"]).max()
    run.set("rounds", rows("isle/5", 300), **{f"est_{what}": edge + side * 0.000099})
    holds(run)
    run.set("rounds", rows("isle/5", 300), **{f"est_{what}": edge + side * 0.000101})
    found = fails(run, "range", f"{what} estimate outside the range")
    assert (found.island, found.node, found.round) == ("isle", "isle/5", 300)


def test_a_reading_backs_estimates_for_200_rounds_more(run):
    run.set("plant", rows("isle/3", 300), sensed_share=0.9)
    run.set("rounds", rows("isle/5", 500), est_share=0.9)
    holds(run)
    excursion = run.judge().excursion
    assert excursion.window_200 < 0.0001 < 0.2 < excursion.window_50
    run.set("rounds", rows("isle/5", 501), est_share=0.9)
    assert fails(run, "range", "share estimate outside the range").round == 501


@pytest.mark.parametrize(
    ("source", "victim", "round"), [("isle/0", "isle/5", 500), ("holm/3", "holm/5", 300)]
)
def test_what_a_compromised_node_senses_backs_nothing(run, source, victim, round):
    run.set("plant", rows(source, round), sensed_share=0.9)
    run.set("rounds", rows(victim, round), est_share=0.9)
    fails(run, "range", "share estimate outside the range")


def test_a_compromised_nodes_estimates_are_free(run):
    run.set("rounds", rows("isle/0", 450, 1199), est_share=5.0)
    run.set("rounds", rows("holm/3", 250, 349), est_voltage=0.0)
    holds(run)


@pytest.mark.parametrize("round", [410, 760])
def test_a_node_is_bound_again_60_rounds_after_its_mending_or_once_reinstated(run, round):
    run.set("rounds", rows("holm/3", 251), status="ok")  # it has yet to notice the fault
    run.set("rounds", rows("holm/3", 409), est_voltage=0.5)
    holds(run)
    run.set("rounds", rows("holm/3", round), est_voltage=0.5)
    assert fails(run, "range", "voltage estimate outside the range").round == round


@pytest.mark.parametrize(("what", "value"), [("voltage", 0.97), ("share", 0.9)])
def test_a_reinstated_node_may_report_the_older_sample_that_it_has(run, what, value):
    """holm/3 is reinstated in round 720."""
    clause = f"{what} estimate outside the range"
    run.info(engine="live")
    run.set("plant", rows("holm/3", 719), **{f"sensed_{what}": value})
    run.set("rounds", rows("holm/3", 721), sample_age=2, **{f"est_{what}": value})
    holds(run)
    (case,) = (one for one in Archive(run.path).cases([]) if one.island.name == "holm")
    assert streamed(case, 1) == judge_island(case)
    for age in (0, 1, 3):  # it had another sample
        run.set("rounds", rows("holm/3", 721), sample_age=age)
        assert fails(run, "range", clause).round == 721


@pytest.mark.parametrize(
    ("taken", "had", "reported"),
    [
        (717, 719, 721),  # only while it was hijacked
        (719, 722, 721),  # not yet
        (711, 722, 722),  # too old
        (719, 721, 922),  # too long ago
        (349, 351, 351),  # of a broken sensor
        (500, 505, 701),  # a healthy node's counts from when it was taken
    ],
)
def test_no_other_old_sample_backs_an_estimate(run, taken, had, reported):
    run.info(engine="live")
    run.set("plant", rows("holm/3", taken), sensed_share=0.9)
    run.set("rounds", rows("holm/3", had), sample_age=had - taken)
    run.set("rounds", rows("holm/5", reported), est_share=0.9)
    assert fails(run, "range", "share estimate outside the range").round == reported


@pytest.mark.parametrize(("had", "status"), [(720, "held"), (723, "broken")])
def test_a_node_may_report_what_it_sensed_while_its_order_was_late_elsewhere(run, had, status):
    """holm/3 is reinstated in round 720, and the last node has that order in round 724."""
    run.info(engine="live")
    run.set("events", "do == 'reinstate' and node == 'holm/3'", round=724)
    run.measure("silence", had, 724, "holm/3", detail="had order")
    run.set("plant", rows("holm/3", 722), sensed_share=0.9)
    run.set("rounds", rows("holm/3", 724), est_share=0.9)
    assert run.judge().promises["range"] == status


def test_nan_and_infinity_are_not_inside(run):
    run.set("rounds", rows("isle/5", 500), est_share=math.nan)
    fails(run, "range", "an estimate is a number")
    run.set("rounds", rows("isle/5", 500), est_share=math.inf)
    fails(run, "range", "share estimate outside the range")


def test_at_a_limit_the_asked_share_counts_as_sensed(still):
    still.add_event(100, "limit", "i/3", max_kw=5.0)
    still.set("plant", rows("i/3", 100, 799), share=0.1, voltage=1.0, setpoint=1.05)
    still.set("rounds", rows("i/5", 150), est_share=1.0)
    fails(still, "range", "share estimate outside the range")
    still.set("rounds", rows("i/3", 140), asked_share=1.0)
    holds(still)
    still.set("rounds", rows("i/3", 140), asked_share=1.2)  # beyond the data sheet's errors
    assert "asked for 1.0000" in fails(still, "range", "the asked share fits the plant").words
    fails(still, "range", "share estimate outside the range")


def test_away_from_a_limit_it_does_not(still):
    own = still.read("plant").query(rows("i/3", 140)).share.item()
    still.set("rounds", rows("i/3", 140), asked_share=own)
    assert "at no limit" in fails(still, "range", "the asked share fits the plant").words


@pytest.mark.parametrize(
    ("node", "round", "estimate", "allowed"),
    [
        ("isle/4", 979, 1.0, True),  # it was cut off until round 780
        ("isle/4", 979, 1.0002, False),  # past nominal
        ("isle/4", 980, 1.0, False),
        ("isle/5", 979, 1.0, False),  # it always had a majority
    ],
)
def test_without_a_majority_a_voltage_may_lean_toward_nominal(run, node, round, estimate, allowed):
    later = "node > 'isle' and round >= 500"
    run.set("plant", later, sensed_voltage=0.998)
    run.set("rounds", f"{later} and status != 'joining'", est_voltage=0.998)
    run.set("rounds", rows(node, round), est_voltage=estimate)
    if allowed:
        assert excuses(run, "range") == {"toward_nominal"}
    else:
        fails(run, "range", "voltage estimate outside the range")


def test_but_not_in_an_island_that_nobody_attacks(still):
    still.measure("skipped", 300, 350, "i/4")
    still.set("plant", "round >= 0", sensed_voltage=0.998)
    still.set("rounds", "status != 'joining'", est_voltage=0.998)
    holds(still)
    still.set("rounds", rows("i/4", 400), est_voltage=1.0)
    fails(still, "range", "voltage estimate outside the range")


def test_nor_on_robust_links_while_the_healthy_nodes_are_all_connected(tmp_path):
    """The three are no majority, but no group of the other five could take them for liars."""
    links = "01 12 20 03 13 24 34 35 45 46 56 57 67"
    isle = island("i") | {"links": [list(pair) for pair in links.split()]}
    gang = event(100, "hijack", *(f"i/{at}" for at in range(3, 8)), attack="byzantine")
    run = calm(tmp_path / "run", gang, isle=isle)
    run.set("plant", "round >= 0", sensed_voltage=0.998)
    run.set("rounds", "status != 'joining'", est_voltage=0.998)
    assert run.judge().promises["range"] == "held"
    run.set("rounds", rows("i/0", 400), est_voltage=1.0)
    assert run.judge().promises["range"] == "broken"
    run.measure("skipped", 300, 350, "i/1", "i/2")
    assert excuses(run, "range") == {"toward_nominal"}


def test_what_broke_before_any_attack_is_told_apart(run):
    run.set("rounds", f"{rows('isle/5', 100, 102)} or {rows('isle/2', 500)}", est_share=5.0)
    finding = run.judge().findings["range"]
    assert (finding.violation_count, finding.unattacked_count) == (4, 3)
    found = [(one.round, one.attacked, one.culprit) for one in finding.violations]
    assert found == [(100, False, ""), (500, True, "isle/0")]


def test_the_verdict_says_how_far_the_estimates_in_messages_left_the_range(run):
    sensed = run.read("plant").query("node.str.startswith('isle') and 100 <= round <= 300")
    run.set("rounds", rows("isle/5", 300), sent_share=sensed.sensed_share.max() + 0.3)
    run.set("rounds", rows("isle/0", 500), sent_share=5.0)  # a liar's
    holds(run)
    verdict = run.judge()
    assert verdict.excursion.sent == verdict.islands[0].excursion.sent == pytest.approx(0.3)
    assert verdict.excursion.window_200 < 0.0001
