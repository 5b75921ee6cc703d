"""How the slowdown is chosen: from the warm-up."""

import pytest

from gridsieve.engine.live.pacing import least_slowdown, warm_up_round_s


@pytest.mark.parametrize(
    ("start_ms", "calm_ms", "cores", "slowdown"),
    [(200, 70, 32, 1), (360, 120, 32, 1), (400, 120, 32, 1.7), (200, 70, 2, 14), (9, 9, 1, 1.8)],
)
def test_the_slowdown_is_one_where_that_holds(start_ms, calm_ms, cores, slowdown):
    assert least_slowdown(start_ms / 1000, calm_ms / 1000, cores, 10, 3000) == slowdown


@pytest.mark.parametrize("cores", [2, 4, 8])
def test_a_warm_up_is_slow_enough_to_show_what_the_network_costs(cores):
    """A host can show no more work than fits in a round. This is what 134 workers really cost."""
    cost_s = 0.075
    shown_s = min(cost_s, cores * warm_up_round_s(134, cores, networked=True))
    slowdown = least_slowdown(shown_s, shown_s, cores, 10, 3000)
    assert cost_s <= 0.5 * cores * slowdown / 100 + 1e-9


def test_a_short_run_cannot_afford_to_miss_its_first_rounds():
    assert [least_slowdown(0.017, 0.008, 2, 10, rounds) for rounds in (120, 1000)] == [1.2, 1]
