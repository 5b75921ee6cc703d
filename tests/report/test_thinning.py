import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from gridsieve.tools.report import thinning
from gridsieve.tools.report.thinning import Band, Columns, needed

LINES = st.lists(st.floats(-10, 10) | st.just(np.nan), min_size=1, max_size=60)


@given(LINES, st.integers(1, 20), st.integers(1, 25))
def test_each_column_keeps_its_extremes(numbers, most, length):
    values = np.array(numbers)[:, None]
    columns = Columns(len(values), most)
    band = Band(columns, 1)
    for start in range(0, len(values), length):
        band.add(start, values[start : start + length], values[start : start + length])
    for column in range(columns.count):
        own = values[columns.edges[column] : columns.edges[column + 1], 0]
        expected = np.fmin.reduce(own), np.fmax.reduce(own)
        np.testing.assert_array_equal((band.low[column, 0], band.high[column, 0]), expected)


@given(LINES, st.floats(0.01, 15))
def test_no_point_is_further_from_the_thinned_line_than_the_tolerance(numbers, tolerance):
    values = np.array(numbers)
    (kept,) = np.nonzero(needed(values[:, None], tolerance)[:, 0])
    drawn = np.interp(np.arange(len(values)), kept, values[kept])
    np.testing.assert_allclose(drawn, values, atol=tolerance + 1e-9)  # gaps too are where they were


def test_a_spike_outlives_any_budget():
    values = np.random.default_rng(0).normal(0, 0.1, (100_000, 1))
    values[61_234] = 5
    band = Band(Columns(len(values), 4096), 1)
    band.add(0, values, values)
    ((_, line),) = band.lines((-9, 9), 0.01, 300)
    assert len(line["round"]) <= 300 and max(line["value"]) == 5
    assert line["round"][line["value"].index(5)] == 61_234
    np.testing.assert_allclose(line["value"], values[line["round"], 0], atol=1e-3)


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
