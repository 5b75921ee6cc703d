"""Sets of rounds."""

from hypothesis import given
from hypothesis import strategies as st

from gridsieve.system.spans import Spans

SPANS = st.lists(st.tuples(st.integers(-5, 40), st.integers(-5, 40)), max_size=6)


@given(SPANS, SPANS)
def test_spans_behave_as_sets_of_rounds(first, second):
    def rounds(spans):
        return {round for span in spans for round in range(*span)}

    a, b = Spans(first), Spans(second)
    assert rounds(a | b) == rounds(first) | rounds(second)
    assert rounds(a & b) == rounds(first) & rounds(second)
    assert rounds(a - b) == rounds(first) - rounds(second)
    assert {round for round in range(-9, 50) if round in a} == rounds(first)
    assert a.count() == len(rounds(first))
