"""In strict time, cores get equally many controllers, and few links lead from one to another."""

from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from gridsieve.engine.live.shifts import SHIFT_SIZE, deal_cores, deal_shifts


def ring(size, step=1):
    return [[(node - step) % size, (node + step) % size] for node in range(size)]


@given(st.lists(st.integers(1, 100), max_size=30), st.sets(st.integers(0, 99), min_size=1))
def test_controllers_are_dealt_evenly_to_the_cores(sizes, cores):
    order = list(cores)
    for dealt in deal_shifts(list(map(ring, sizes)), order), deal_cores(sum(sizes), order):
        loads = [dealt.count(core) for core in cores]
        assert sum(loads) == len(dealt) == sum(sizes) and max(loads) - min(loads) <= 1


def test_only_the_last_small_islands_are_split_and_those_of_one_phase_run_side_by_side():
    dealt = deal_shifts([ring(16)] * 62, list(range(12)))
    homes = [set(dealt[first : first + 16]) for first in range(0, 60 * 16, 16)]
    assert all(len(home) == 1 for home in homes)
    assert all(len(set().union(*homes[first : first + 4])) == 4 for first in range(0, 60, 4))


def test_a_large_island_is_cut_into_short_shifts_across_few_links():
    neighbors = ring(60, step=23)
    dealt = deal_shifts([neighbors] * 12, list(range(12)))[:60]
    assert sorted(Counter(dealt).values()) == [SHIFT_SIZE] * 3
    assert sum(dealt[node] != dealt[after] for node, (_, after) in enumerate(neighbors)) <= 4
