import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridsieve.tools.report import thinning
from gridsieve.tools.report.thinning import Columns, Extremes, needed

LINES = st.lists(st.floats(-10, 10) | st.just(np.nan), min_size=1, max_size=60)


def curve_of(values, most, events=(), points=10**6, length=4096):
    extremes = Extremes(Columns(len(values), most, events))
    for start in range(0, len(values), length):
        part = values[start : start + length, None]
        if not np.isnan(part).all():
            extremes.add(start, part, part)
    (curve,) = extremes.curves((-99, 99), 0.01, points)
    return curve


def drawn(curve, rounds):
    """In each round, the least and the greatest value that the chart shows. NaN if none."""
    edges = [(curve.line, "value"), (curve.band, "low"), (curve.band, "high")]
    shown = [
        np.interp(np.arange(rounds), part["round"], part[edge], np.nan, np.nan)
        for part, edge in edges
        if part
    ]
    return np.fmin.reduce(shown), np.fmax.reduce(shown)


@given(LINES, st.integers(1, 70), st.integers(1, 25), st.lists(st.integers(0, 60), max_size=3))
def test_each_value_lies_within_what_is_drawn_in_its_own_round(numbers, most, length, events):
    values = np.array([*numbers, 0.0])
    low, high = drawn(curve_of(values, most, events, length=length), len(values))
    (known,) = np.nonzero(~np.isnan(values))
    assert (low[known] <= values[known] + 0.011).all()
    assert (high[known] >= values[known] - 0.011).all()
    assert np.isnan(low[: known[0]]).all()


@pytest.mark.parametrize("points", [300, 8000])
def test_the_rounds_around_an_event_are_drawn_one_by_one(points):
    values = np.random.default_rng(0).normal(0, 0.1, 100_000)
    values[61_234:] += np.linspace(0, 500, 38_766).clip(0, 5)
    low, high = drawn(curve_of(values, 4096, [61_234], points), len(values))
    near = slice(61_230, 61_270)
    np.testing.assert_allclose([low[near], high[near]], [values[near]] * 2, atol=0.011)


@given(LINES, st.floats(0.01, 15))
def test_no_point_is_further_from_the_thinned_line_than_the_tolerance(numbers, tolerance):
    values = np.array(numbers)
    (kept,) = np.nonzero(needed(np.arange(len(values))[:, None], values[:, None], tolerance)[:, 0])
    drawn = np.interp(np.arange(len(values)), kept, values[kept])
    np.testing.assert_allclose(drawn, values, atol=tolerance + 1e-9)  # gaps too are where they were


def test_a_smooth_curve_stays_a_line_in_few_points():
    values = np.sin(np.arange(3000) / 50)
    curve = curve_of(values, 4096, points=500)
    assert curve.band is None
    np.testing.assert_allclose(drawn(curve, len(values))[0], values, atol=0.011)


def test_a_spike_outlives_any_budget():
    values = np.random.default_rng(0).normal(0, 0.1, 100_000)
    values[61_234] = 5
    curve = curve_of(values, 4096, points=300)
    assert len(curve.line["round"]) + len(curve.band["round"]) <= 300
    low, high = drawn(curve, len(values))
    assert np.flatnonzero(high > 1).tolist() == [61_234] and low[61_234] == 5


@given(st.lists(st.lists(st.integers(0, 2), min_size=2, max_size=2), min_size=1, max_size=30))
def test_spans_give_the_codes_back(rows):
    codes, painted = np.array(rows, np.int8), np.zeros((len(rows), 2), np.int8)
    spans = thinning.Spans(100)
    for start in range(0, len(rows), 7):
        spans.add(start, codes[start : start + 7])
    for series, code, start, until in spans:
        painted[start:until, series] += code
    assert painted.tolist() == rows


def test_a_crowd_of_spans_moves_no_other_spans_ends():
    codes = np.zeros((10_000, 1), np.int8)
    codes[::3], codes[7001:9002] = 1, 2
    spans = thinning.Spans(20)
    for start in range(0, len(codes), 999):
        spans.add(start, codes[start : start + 999])
    assert len(list(spans)) <= 20 and list(spans)[-1] == (0, 2, 7001, 9002)
