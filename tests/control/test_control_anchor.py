"""The figure that estimates follow is the same at every node, whenever each got the census."""

from itertools import pairwise
from math import inf
from random import Random

import pytest

from gridsieve.control.anchor import _SPAN, DELAY, UNVOUCHED, Anchor, Figure
from gridsieve.control.tally import OLDEST_TALLY

LAG = 0.03


def figure(epoch, mean, low, high, ripe, sure=(inf, -inf)):
    return Figure(epoch, epoch + OLDEST_TALLY, mean, (low, high), ripe, sure)


def follow(censuses, rounds):
    """The anchor's value and bounds in each round. ``censuses`` gives what comes in each."""
    anchor, course = Anchor(LAG), []
    for round in range(rounds):
        for epoch, mean, low, high, ripe in censuses.get(round, []):
            anchor.adopt(figure(epoch, mean, low, high, ripe))
        anchor.advance(round)
        course.append((anchor.value, anchor.low, anchor.high))
    return course


def small_changes(random):
    """The mean of each epoch that has a census."""
    epochs = [epoch for epoch in range(0, 600, 12) if epoch % 96 == 0 or random.random() < 0.4]
    return {epoch: 0.5 + random.uniform(0, LAG) for epoch in epochs}


def learn(means, random):
    """One node's course. It counts the censuses in order, each at some time within the delay."""
    censuses, round = {}, 0
    for epoch, mean in means.items():
        round = max(round, epoch + random.randint(0, DELAY))
        censuses.setdefault(round, []).append((epoch, mean, 0.0, 1.0, epoch))
    return [value for value, _, _ in follow(censuses, 600)][DELAY:]


def plain_average(means, round):
    """Over the rounds of the span, of the figure whose epoch was the latest in each."""
    span = range(round - DELAY - _SPAN, round - DELAY)
    return sum(means[max(e for e in means if e <= max(then, 0))] for then in span) / _SPAN


@pytest.mark.parametrize("seed", range(5))
def test_nodes_that_count_in_different_rounds_follow_one_moving_average(seed):
    random = Random(seed)
    means = small_changes(random)
    plain = [plain_average(means, round) for round in range(DELAY, 600)]
    for _ in range(3):
        assert learn(means, random) == pytest.approx(plain, abs=1e-12)


@pytest.mark.parametrize("mean", [0.1, 0.9])
def test_a_large_change_is_taken_at_once(mean):
    course = follow({0: [(0, 0.5, 0.5, 0.5, 0)], 100: [(96, mean, mean, mean, 96)]}, 200)
    assert abs(course[100][0] - mean) <= LAG + 1e-12
    assert course[199][0] == pytest.approx(mean)


def test_a_fence_vouches_from_when_it_is_ripe_until_it_is_old():
    bounds = [bounds for _, *bounds in follow({5: [(0, 0.5, 0.4, 0.6, 50)]}, 200)]
    assert bounds[50 : OLDEST_TALLY + 1] == [[0.4, 0.6]] * (OLDEST_TALLY - 49)
    assert bounds[49] == bounds[OLDEST_TALLY + 1] == [inf, -inf]


def test_a_mean_outside_its_fence_is_not_followed_there():
    assert follow({0: [(0, 0.9, 0.4, 0.6, 0)]}, 1) == [(0.6, 0.4, 0.6)]


def test_a_figure_that_nothing_vouches_for_stays_inside_the_last_fence():
    course = follow({0: [(0, 0.5, 0.4, 0.6, 0)], 20: [(12, 5.0, 5.0, 5.0, UNVOUCHED)]}, 150)
    assert all(low <= value <= high == 0.6 for value, low, high in course)


def test_a_preview_leaves_no_trace_once_its_survey_is_final():
    hasty, patient = Anchor(LAG), Anchor(LAG)
    for anchor in (hasty, patient):
        anchor.adopt(figure(0, 0.5, 0.5, 0.5, 0))
        if anchor is hasty:
            anchor.adopt(figure(12, 0.52, 0.52, 0.52, 12))
        anchor.adopt(figure(24, 0.51, 0.51, 0.51, 24))
        anchor.adopt(figure(12, 0.5, 0.5, 0.5, 12))
        anchor.advance(60)
    assert (hasty.value, hasty.high) == (patient.value, patient.high)
    assert hasty.high == 0.51


def test_a_sure_fence_vouches_before_the_other_is_ripe():
    anchor = Anchor(LAG)
    anchor.adopt(figure(0, 0.5, 0.4, 0.6, 50, sure=(0.45, 0.55)))
    anchor.advance(49)
    assert (anchor.low, anchor.high) == (0.45, 0.55)
    anchor.advance(50)
    assert (anchor.low, anchor.high) == (0.4, 0.6)


def test_the_slope_is_what_the_value_moves_by():
    anchor, values, slopes = Anchor(LAG), [], []
    for epoch, mean in {0: 0.5, 12: 0.52, 36: 0.51}.items():
        anchor.adopt(figure(epoch, mean, 0.0, 1.0, 0))
    for round in range(120):
        anchor.advance(round)
        values.append(anchor.value)
        slopes.append(anchor.slope)
    assert slopes[1:] == pytest.approx([b - a for a, b in pairwise(values)], abs=1e-12)
    assert max(slopes) == pytest.approx(0.02 / _SPAN)
