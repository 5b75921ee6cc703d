"""The clever routines against slow and obvious ones."""

from itertools import combinations
from random import Random

import numpy as np
import pytest
from control_rig import NAMES, Rig
from hypothesis import given
from hypothesis import strategies as st
from librt.vecs import vec
from nacl.bindings import crypto_shorthash_siphash24

from gridsieve.control.average import backed_mean
from gridsieve.control.balance import Balance
from gridsieve.control.fence import fence
from gridsieve.control.physics import obeys_converter
from gridsieve.control.ranks import widen
from gridsieve.control.reading import PINNED, sign_reading
from gridsieve.control.seal import TAG_BYTES, seal, unseal
from gridsieve.control.site import Accuracy, Grid
from gridsieve.control.tally import Tally

VALUES = st.integers(-4, 4).map(float) | st.floats(-1000, 1000)  # with many ties
ACCURACY = Accuracy(0.0005, 0.001, 0.001, 0.005, 0.2)


@st.composite
def censuses(draw):
    """A graph, its ``f``, the values of the nodes that took part, and how many are awaited."""
    size = draw(st.integers(1, 8))
    edges = [pair for pair in combinations(range(size), 2) if draw(st.booleans())]
    links = [[a + b - node for a, b in edges if node in (a, b)] for node in range(size)]
    grid = Grid(draw(st.integers(0, 2)), 0.05, ACCURACY, [1.0] * size, links, [], [], 0)
    values = {node: draw(VALUES) for node in range(size) if node == 0 or draw(st.integers(0, 5))}
    return grid, values, draw(st.integers(0, min(size - len(values), len(values))))


def possible_liars(grid, present, members):
    """Every minority of the members that leaves no healthy one more than f of it as neighbors."""
    for size in range((members + 1) // 2):
        for liars in map(set, combinations(present, size)):
            if all(len(liars & set(grid.links[node])) <= grid.f for node in present - liars):
                yield liars


@given(censuses())
def test_the_fence_lies_in_the_healthy_range_whoever_lies(census):
    grid, values, awaited = census
    present = [node in values for node in range(grid.size)]
    members = len(values) + awaited
    ranked = sorted((value, node) for node, value in values.items())
    low, high = (fence(grid, present, order, members) for order in (ranked, ranked[::-1]))
    healthy = [
        [value for node, value in values.items() if node not in liars]
        for liars in possible_liars(grid, set(values), members)
    ]
    # No further out than every case allows, and no further in than the worst demands.
    assert low == max(map(min, healthy))
    assert high == min(map(max, healthy))


@given(VALUES, VALUES, st.lists(VALUES, max_size=8), st.integers(0, 3))
def test_widen_is_a_sort_that_skips_f_at_each_end(a, b, values, f):
    low, high = min(a, b), max(a, b)
    rising = sorted(values)
    expected = min([low, *rising[f:]]), max([high, *rising[::-1][f:]])
    assert widen(low, high, vec[float](values), f) == expected


@given(VALUES, VALUES, st.lists(VALUES, max_size=6), st.lists(VALUES, max_size=3), st.randoms())
def test_f_false_quotes_cannot_take_the_mean_out_of_range(last, own, true, false, random):
    quoted = random.sample(true + false, len(true + false))
    mean = backed_mean(last, own, vec[float](quoted), len(false))
    assert min(last, own, *true) - 1e-9 <= mean <= max(last, own, *true) + 1e-9


@given(
    st.floats(-1.5, 1.5),
    st.floats(0.8, 1.2),
    st.floats(0, 0.5),
    st.lists(st.sampled_from([-1.0, 1.0]) | st.floats(-1, 1), min_size=4, max_size=4),
)
def test_healthy_sensors_always_obey_the_converter_equation(share, voltage, shortfall, errors):
    grid = Grid(1, 0.05, ACCURACY, [1.0], [[]], [], [], 0)
    reference = voltage + grid.droop * share + (shortfall * share if abs(share) == 1.5 else 0.0)
    sensed_voltage = voltage * (1 + 0.001 * errors[0]) + 4 * 0.0005 * errors[1]
    sensed_share = share * (1 + 0.005 * errors[2]) + 4 * 0.001 * errors[3]
    assert obeys_converter(grid, sensed_voltage, sensed_share, reference)
    if abs(share) < 1.4:
        assert not obeys_converter(grid, sensed_voltage + 0.02, sensed_share, reference)
        assert not obeys_converter(grid, sensed_voltage, sensed_share - 0.15, reference)


def census_of(rig, voltages, shares, pinned, epoch=12):
    readings = [
        sign_reading(
            node.keys.signing,
            i,
            PINNED if i in pinned else 0,
            epoch,
            1,
            voltages[i],
            shares[i],
            [0.0] * len(rig.grid.feeders[i]),
        )
        for i, node in enumerate(rig.nodes.values())
    ]
    return Tally(rig.grid, epoch, readings, {})


@given(st.integers(4, 9), st.integers(0, 2**32), st.booleans())
def test_the_balance_is_the_solution_of_the_grids_equations(size, seed, some_pinned):
    """Let NumPy apply the corrections to the linear grid: shares even out, at nominal voltage.

    The loads' stiffness is the balance's own guess, so it is found from its effect: an equal
    rise of all shares. The shares come in two groups, so that none is clipped as an outlier.
    """
    random = Random(seed)
    lines = {NAMES[random.randrange(i)] + NAMES[i] for i in range(1, size) for _ in range(2)}
    rig = Rig(size, None, " ".join(sorted(lines)))
    grid = rig.grid
    pinned = {random.randrange(size)} if some_pinned else set()
    moving = [i for i in range(size) if i not in pinned]
    ratings = np.array(grid.ratings)

    def corrections(voltage, shares, pinned):
        tally = census_of(rig, [voltage] * size, shares, pinned)
        balances = [Balance(node.site) for node in rig.nodes.values()]
        for balance in balances:  # just after a load step, so that no step is held back
            balance.upset.weigh(census_of(rig, [1.0] * size, [0.0] * size, set(), epoch=0))
        return np.array([one.correction(tally, tally.readings[one.site.index]) for one in balances])

    rise = 2**-7 if some_pinned else 2**-8  # a small error is left standing beside a pinned node
    lift = corrections(1 - rise, [0.5] * size, set()).mean()
    stiffness = (lift / rise - 1) / grid.droop
    assert 0 <= stiffness <= 1

    shares = np.array([(0.5, 0.5625)[i % 2] for i in range(size)])
    steps = corrections(1 - rise, shares, pinned)
    steps[list(pinned)] = 0.0
    conductance = np.reshape(grid.conductance, (size, size))
    matrix = conductance + np.diag(ratings * (stiffness + 1 / grid.droop))
    moved = np.linalg.solve(matrix, ratings * steps / grid.droop)
    after = shares + (steps - moved) / grid.droop
    assert np.ptp(after[moving]) < 1e-6
    assert moved.mean() == pytest.approx(rise, abs=1e-7)


def test_the_tag_is_libsodiums_siphash_at_every_length():
    random = Random(1)
    for length in [*range(1501), 65_499]:
        key, body = random.randbytes(16), random.randbytes(length)
        datagram = seal(key, body)
        assert datagram == body + crypto_shorthash_siphash24(body, key)
        assert unseal(key, datagram) == body


def test_no_flipped_bit_and_no_stump_passes_the_tag():
    key = bytes(range(16))
    datagram = seal(key, b"twenty-one bytes long")
    number = int.from_bytes(datagram)
    flipped = [(number ^ 1 << bit).to_bytes(len(datagram)) for bit in range(8 * len(datagram))]
    stumps = [datagram[:length] for length in range(len(datagram))]
    assert {unseal(key, each) for each in flipped + stumps} == {None}
    assert unseal(key[::-1], datagram) is None
    assert len(seal(key, b"")) == TAG_BYTES


@pytest.mark.parametrize("key", [b"", bytes(15), bytes(17)])
def test_a_key_of_the_wrong_length_is_refused(key):
    for function in (seal, unseal):
        with pytest.raises(TypeError):
            function(key, bytes(20))
