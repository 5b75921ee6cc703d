"""For each clause of `range`, a record that breaks it, and one that only just does not."""

import math

import pytest
from judge_spoiling import fails, holds, rows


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
    run.set("plant", rows("isle/3", 100), sensed_share=0.9)
    run.set("rounds", rows("isle/5", 300), est_share=0.9)
    holds(run)
    excursion = run.judge().excursion
    assert excursion.window_200 < 0.0001 < 0.2 < excursion.window_50
    run.set("rounds", rows("isle/5", 301), est_share=0.9)
    assert fails(run, "range", "share estimate outside the range").round == 301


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


@pytest.mark.parametrize("round", [350, 760])
def test_a_mended_or_reinstated_node_is_bound_again(run, round):
    run.set("rounds", rows("holm/3", round), est_voltage=0.5)
    fails(run, "range", "voltage estimate outside the range")


def test_nan_and_infinity_are_not_inside(run):
    run.set("rounds", rows("isle/5", 300), est_share=math.nan)
    fails(run, "range", "an estimate is a number")
    run.set("rounds", rows("isle/5", 300), est_share=math.inf)
    fails(run, "range", "share estimate outside the range")
