"""Numbers that no grid has are refused before anything runs."""

import pytest

from gridsieve import plant
from gridsieve import scenario as scenarios
from gridsieve.errors import InputError

GRID = """
converters.dynamics = true
[[island]]
name = "a"
buses = [{{ name = "x", rating_kw = {}, load_kw = 20 }}, {{ name = "y", rating_kw = 30 }}]
lines = [{{ from = "x", to = "y", ohm = {} }}]
links = [["x", "y"]]
"""


@pytest.mark.parametrize(
    ("rating_kw", "ohm", "key"),
    [(1e-30, 0.03, "rating_kw"), (1e12, 0.03, "rating_kw"), (50, 1e-30, "ohm")],
)
def test_a_size_that_the_plant_cannot_compute_with_is_named(rating_kw, ohm, key):
    with pytest.raises(InputError, match=key):
        plant.precheck(scenarios.loads(GRID.format(rating_kw, ohm)))


def test_bounds_that_are_nested_without_end_are_refused():
    with pytest.raises(InputError):
        scenarios.loads(f"expect.at_most{'.a' * 1500} = 1" + GRID.format(50, 0.03))
