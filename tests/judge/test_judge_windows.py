"""The look-backs against slow, obvious twins."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import array_shapes, arrays

from gridsieve.judge import windows

SHAPES = array_shapes(min_dims=2, max_dims=2, max_side=24)
NUMBERS = arrays(float, SHAPES, elements=st.floats(-9, 9) | st.just(math.nan))
MASKS = arrays(bool, SHAPES)


def slowly(values, look):
    """``look`` is given a column up to and with each row."""
    return [
        [look(list(values[: row + 1, column])) for column in range(values.shape[1])]
        for row in range(len(values))
    ]


def known(values):
    return [value for value in values if not math.isnan(value)]


@given(NUMBERS, st.integers(0, 30))
def test_trailing_extremes(values, before):
    for fast, slow in ((np.fmin, min), (np.fmax, max)):
        twin = slowly(values, lambda seen, f=slow: f(known(seen[-before - 1 :]), default=math.nan))
        np.testing.assert_array_equal(windows.trailing(fast, values, before), twin)


@given(MASKS, st.integers(0, 30))
def test_counts_and_streaks(mask, before):
    assert windows.count(mask, before).tolist() == slowly(mask, lambda s: sum(s[-before - 1 :]))
    assert windows.streak(mask).tolist() == slowly(mask, lambda s: [*s[::-1], False].index(False))


@given(NUMBERS)
def test_last_known(values):
    twin = slowly(values, lambda seen: [math.nan, *known(seen[:-1])][-1])
    np.testing.assert_array_equal(windows.last_known(values), twin)


@pytest.mark.parametrize("window", [200, 50])
def test_the_worst_excursion_of_a_noisy_record_matches_a_plain_loop(run, window):
    noise = np.random.default_rng(5)
    run.set("rounds", "round >= 0", est_share=lambda old: old + noise.normal(0, 0.03, len(old)))
    sensed, estimates = (
        run.read(table).query("node.str.startswith('isle') and (node != 'isle/0' or round < 450)")
        for table in ("plant", "rounds")
    )
    worst = 0.0
    for what in ("voltage", "share"):
        when, values = sensed["round"].to_numpy(), sensed[f"sensed_{what}"].to_numpy()
        for round, now in estimates.groupby("round")[f"est_{what}"]:
            seen = values[(when >= round - window) & (when <= round)]
            for estimate in known(now):
                worst = max(worst, seen.min() - estimate, estimate - seen.max())
    assert getattr(run.judge().islands[0].excursion, f"window_{window}") == worst > 0.01
