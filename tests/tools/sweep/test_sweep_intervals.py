"""What a sweep's intervals and colors tell a reader."""

import numpy as np
import pytest

from gridsieve import sweep
from gridsieve.tools.sweep import intervals

LIE = {"at": 60, "do": "hijack", "nodes": ["isle/2"], "attack": "constant", "share": 0.0}
TABLES = {"rounds": 90, "island": [{"name": "isle", "controllers": 5}], "event": [LIE]}


def test_no_miss_in_20_seeds_is_not_certain():
    (row,) = sweep.run(TABLES, seeds=20).means.to_pylist()
    assert (row["attacks"], row["undetected"], row["undetected_low"]) == (1, 0, 0)
    assert row["undetected_high"] == pytest.approx(1 - 0.025 ** (1 / 20))


@pytest.mark.parametrize(
    ("hits", "trials", "published"),
    [(0, 20, (0, 0.1684)), (5, 20, (0.0866, 0.4910)), (20, 20, (0.8316, 1)), (0, 0, (0, 1))],
)
def test_the_exact_interval_is_clopper_and_pearsons(hits, trials, published):
    assert intervals.exact(hits, trials) == pytest.approx(published, abs=1e-4)


def test_it_is_the_normal_one_for_very_many_trials():
    reach = 1.96 * 0.5 / 1000
    assert intervals.exact(500_000, 10**6) == pytest.approx((0.5 - reach, 0.5 + reach), abs=2e-6)


def test_nor_is_a_count_certain_that_all_runs_had():
    assert intervals.of_counts(np.full(20, 3), 3, 3) == pytest.approx((2.8316, 3.1684), abs=1e-4)


def test_a_color_is_a_value_of_the_first_key_and_a_shape_one_of_the_others():
    vary = {"control.policy": ["screened", "trim", "trust"], "event.attack": ["constant", "offset"]}
    result = sweep.run(TABLES, seeds=1, vary=vary)
    for name in "alarm", "delay":
        spec = result.figure(name).spec
        (dots,) = (one["encoding"] for one in spec["layer"] if "shape" in one["encoding"])
        assert spec["data"]["values"]
        for row in spec["data"]["values"]:
            looks = row[dots["color"]["field"]], row[dots["shape"]["field"]]
            assert ", ".join(looks) == row["variant"]
