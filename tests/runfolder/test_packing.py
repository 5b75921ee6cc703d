"""Packing loses nothing, and rounding nothing that a promise compares."""

import json
import os
import random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridsieve.records import layouts, log, packing, raw
from gridsieve.records.rounding import STEP, rounded
from gridsieve.records.segment import PLANT, Rows, Segment, SegmentKey

KEY = SegmentKey(0, 0, 0)
ON_THE_GRID = st.integers(-(1 << 31), 1 << 31) | st.integers(-40_000, 40_000)
VALUES = st.floats() | ON_THE_GRID.map(lambda steps: steps * STEP) | st.sampled_from([np.nan, 0.1])


@given(st.lists(st.tuples(st.lists(VALUES, min_size=1), st.booleans()), min_size=1))
def test_any_parts_of_a_column_come_back_bit_for_bit(parts):
    values, lengths = np.concatenate([part for part, _ in parts]), [len(p) for p, _ in parts]
    packed = packing.pack(values, STEP, np.cumsum(lengths) - lengths)
    wanted = np.repeat([chosen for _, chosen in parts], lengths)
    assert packing.unpack(packed, STEP).tobytes() == values.tobytes()
    assert packing.unpack(packed, STEP, wanted).tobytes() == values[wanted].tobytes()


def test_rounding_keeps_the_order_and_the_side_of_every_limit():
    limits = np.arange(-2000, 2001)[:, None] / 1000
    values = limits + np.linspace(-3, 3, 601) * STEP
    found = rounded(values)
    assert np.abs(found - values).max() <= STEP / 2
    assert (np.diff(found.ravel()) >= 0).all()
    assert (np.sign(found - limits) == np.sign(values - limits)).all()
    assert (rounded(found) == found).all()
    noise = np.random.default_rng(1).normal(1, 0.01, 100_000)
    assert (rounded(noise) % STEP != 0).mean() < 0.002


def test_rounding_leaves_what_is_huge_or_no_number():
    odd = np.array([np.nan, np.inf, -np.inf, 1.7e308, -1e300, 5e-324, -0.0])
    assert rounded(odd).tobytes() == odd.tobytes()


def test_only_the_islands_that_may_be_are_rounded():
    plant = np.array([[1, 0.123456789], [2, 0.987654321]])
    rows = [Rows(island, 0, 0, os.urandom(3 * raw.ROW_SIZE)) for island in (0, 1)]
    rows += [Rows(island, PLANT, 0, plant.tobytes()) for island in (0, 1)]
    frame = log.encode("run", Segment(KEY, 3, rows), {0: 16})
    assert log.decode(frame, [1]).rows == rows[1::2]
    assert log.decode(frame, [0]).rows[1].data == rounded(plant).tobytes()


def test_notes_come_back_by_island_with_rising_rounds():
    draw, written = random.Random(1), []
    for island, node in [(2, 0), (0, 1), (2, 1), (1, 0)]:
        lines = []
        notes = raw.Notes(lines.append)
        for round in sorted(draw.sample(range(100, 200), 30)):
            notes.claim(round, node, 2, 7, draw.randbytes(draw.choice([3, 60])), draw.randbytes(60))
            notes.traces(round, [raw.trace(round, node, to, 7, bytes(round % 9)) for to in (2, 3)])
            notes.verdict(round, node, 2, "stale", "silent", -1)
        written.append((island, b"".join(lines)))
    frame = log.encode("run", Segment(KEY, 200, notes=written))

    def content(notes, island):
        text = b"".join(lines for at, lines in notes if at == island)
        claims, traces = (layouts.binary(x, text) for x in (layouts.CLAIM_LINE, layouts.TRACE_LINE))
        kinds = raw.CLAIM_ROW.iter_unpack(claims), raw.TRACE.iter_unpack(traces)
        return layouts.JSON_LINE.findall(text), *map(sorted, kinds)

    for island in range(3):
        back = log.decode(frame, [island]).notes
        assert content(back, island) == content(written, island)
        for _, lines in back:
            rounds = [raw.first_round(b"\n" + line) for line in lines.split(b"\n")[1:]]
            assert rounds == sorted(rounds)


@pytest.mark.parametrize("reason", ["", "no gate", 'a "b" \\ c', "two\nlines", "\x7f é \ud800"])
def test_a_verdict_is_noted_as_json_whatever_its_reason(reason):
    lines = []
    raw.Notes(lines.append).verdict(1200, 0, 63, "suspect", reason, -1)
    assert lines == [b"\n" + json.dumps([1200, 0, 63, "verdict", "suspect", reason, -1]).encode()]
