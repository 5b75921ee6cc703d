"""What a node may report: nothing beyond the healthy nodes' values, whatever its board holds."""

import pytest
from control_rig import NAMES, Rig
from hypothesis import assume, given
from hypothesis import strategies as st

from gridsieve.control import params
from gridsieve.control.message import Message
from gridsieve.control.readings.absence import fewest_healthy
from gridsieve.control.readings.board import Board
from gridsieve.control.readings.bounds import Bounds, Hull
from gridsieve.control.readings.vouching import HIGH, LOW

VALUES = st.floats(-params.LARGEST, params.LARGEST)
LATER = 2 * params.RANGE_WINDOW_ROUNDS  # no node is still expected from the start


@pytest.fixture(scope="module", params=[None, "ab ac bd ce df eg fg"], ids=["robust", "ring"])
def site(request):
    return Rig(7, request.param)["a"].site


def bounds_through(site, rounds, values_at):
    """Yields the message after each round. The node's own value is the first of ``values_at``."""
    board, bounds, message = Board(site), Bounds(site), Message(site.index)
    for round in rounds:
        values = values_at(round)
        for node, value in enumerate(values):
            if value is not None:
                board.post(node, round, value, value, 0, values[0], values[0])
        board.refresh(round)
        message.round, message.voltage, message.share = round, values[0], values[0]
        message.last_share, message.aim_share = -params.LARGEST, params.LARGEST
        bounds.fill(board, message, message.voltage, alone=False)
        yield message


@given(st.lists(st.floats(0.9, 1.1), min_size=1, max_size=4), st.lists(VALUES, max_size=3))
def test_whatever_a_minority_posts_the_safe_share_stays_within_the_healthy(site, healthy, lies):
    board = Board(site)
    for node, value in enumerate(healthy + lies):
        board.post(node, LATER, value, value, 0, 1.0, 0.5)
    board.refresh(LATER)
    assert board.low_share >= min(healthy) and board.high_share <= max(healthy)
    if len(healthy) == 4:
        assert min(healthy) <= board.low_voltage <= board.high_voltage <= max(healthy)


@pytest.mark.parametrize("start", [0, LATER], ids=["the island", "the node"])
@given(st.lists(st.floats(0.9, 1.1), min_size=1, max_size=4), VALUES)
def test_a_liar_that_is_heard_first_after_a_start_draws_no_voltage(site, start, healthy, lie):
    for message in bounds_through(site, range(start, start + 25), lambda _: [*healthy, lie]):
        assert min(healthy) <= message.low_voltage <= message.high_voltage <= max(healthy)


@given(st.lists(st.floats(0.9, 1.1), min_size=4, max_size=4), st.lists(VALUES, max_size=3))
def test_nor_do_three_liars_while_nodes_are_awaited(site, healthy, lies):
    board = Board(site)
    for node, value in enumerate(healthy + lies):
        board.post(node, 0, value, value, 0, 1.0, 0.5)
    board.refresh(0)
    assert board.low_voltage >= min(healthy) and board.high_voltage <= max(healthy)


@given(st.data(), st.lists(st.sampled_from([None, 0.2, 0.5, 0.8]), min_size=7, max_size=7))
def test_the_links_vouch_for_no_share_beyond_the_healthy(site, data, shares):
    """Any nodes may be missing, and any liars inside the assumptions may be known or not."""
    grid, board = site.grid, Board(site)
    liars = data.draw(
        st.sets(st.sampled_from([k for k in range(7) if k != site.index]), max_size=3)
    )
    assume(all(len(liars & {*grid.links[k]}) <= grid.f for k in range(7) if k not in liars))
    shares[site.index] = 0.5
    healthy = [share for k, share in enumerate(shares) if k not in liars and share is not None]
    for node, share in enumerate(shares):
        if node in liars:
            share = data.draw(st.sampled_from([None, -1.0, 2.0]))
            board.note_standing(node, False, False, *[data.draw(st.booleans())] * 2)
        if share is not None:
            board.post(node, 0, 1.0, share, 0, 1.0, 0.5)
    board.refresh(0)
    assert board.vouching.share(LOW) >= min(healthy) and board.vouching.share(HIGH) <= max(healthy)


def test_more_than_f_neighbors_vouch_for_a_share_that_counting_cannot(site):
    board = Board(site)
    board.post(site.index, 0, 1.0, 0.9, 0, 1.0, 0.9)
    for node in site.neighbors[: site.grid.f + 1]:
        board.post(node, 0, 1.0, 0.4, 0, 1.0, 0.9)
    board.refresh(0)
    assert board.vouching.share(LOW) == 0.4 < board.low_share


@pytest.mark.parametrize("turns", [1, 3])
def test_neighbors_that_are_false_in_turn_vouch_for_nothing(site, turns):
    """Each falls silent as the next begins, so its last reading counts beside the next one's."""

    def values_at(round):
        turn = min((round - 100) // 40, turns)
        return [1.0, *[None if k < turn else 0.9 if k == turn else 1.0 for k in range(6)]]

    for message in bounds_through(site, range(LATER), values_at):
        assert message.low_voltage == 1.0


def test_what_over_f_neighbors_say_is_reported_once_they_have_said_it_together(site):
    start = params.RANGE_WINDOW_ROUNDS

    def values_at(round):
        said = 0.9 if round < start else 0.4
        return [0.9, *[said] * (site.grid.f + 1)]

    for message in bounds_through(site, range(start + 2 * params.BLOCK_ROUNDS), values_at):
        if message.round < start + params.MOST_AHEAD_ROUNDS:
            assert message.low_share == message.low_voltage == 0.9
    assert message.low_share == message.low_voltage == 0.4


@given(st.data())
def test_on_robust_links_no_number_of_liars_widens_the_bounds(data):
    site = Rig(8, "ab bc ca ad bd ce de df ef eg fg fh gh")["a"].site
    healthy = data.draw(st.lists(st.floats(0.9, 1.1), min_size=3, max_size=3))
    lies = data.draw(st.lists(st.none() | VALUES, min_size=5, max_size=5))
    assert site.grid.robust
    for message in bounds_through(site, range(LATER // 2), lambda _: healthy + lies):
        assert min(healthy) <= min(message.low_voltage, message.low_share)
        assert max(message.high_voltage, message.high_share) <= max(healthy)


@pytest.mark.parametrize(
    ("size", "silent_rounds", "last_delay", "slowest", "fewest"),
    [
        (17, 0, 0, 0, 5),  # the four may be its neighbors
        (17, 60, 0, 0, 5),  # or the last four along a chain
        (17, 70, 0, 0, 7),
        (17, 90, 0, 0, 9),
        (17, 60, 100, 0, 9),  # none of the nearest nine is so slow
        (33, 1000, 0, 100, 15),  # but beyond 15 links a reading may never come in time
        (33, 1000, 0, 10, 17),  # if nearer ones come late too
    ],
)
def test_a_majority_can_lack_only_nodes_that_are_far(
    size, silent_rounds, last_delay, slowest, fewest
):
    links = " ".join(NAMES[k] + NAMES[k + 1] for k in range(size - 1))
    board, round = Board(Rig(size, links)["a"].site), params.HEARTBEAT_ROUNDS + silent_rounds
    for node in range(size - 4):
        board.post(node, round, 1.0, 0.5, 0, 1.0, 0.5, slowest)
    for entry in board.entries[-4:]:
        entry.delay = last_delay
    assert fewest_healthy(board.entries, round, 0) == fewest


@pytest.mark.parametrize("age", [0, params.READING_LIFE_ROUNDS])
def test_a_safe_interval_is_forgotten_in_time_however_many_rounds_are_skipped(age):
    memory = params.RANGE_WINDOW_ROUNDS - params.BLOCK_ROUNDS - age
    for stride in (1, 7, memory, 1000):
        hull = Hull()
        hull.widen(0, -age, -5.0, 5.0)
        for round in range(stride, memory + stride + 1, stride):
            hull.widen(round, round, 0.0, 1.0)
            assert (hull.low, hull.high) == ((-5, 5) if round < memory else (0, 1))


def test_a_jump_of_the_share_that_comes_five_rounds_apart_parts_no_reports(site):
    def reports(jumps_at):
        board, bounds, message = Board(site), Bounds(site), Message(site.index)
        message.est_share = 0.5
        for round in range(50):
            message.round, message.share = round, 0.4 + 0.2 * (round % 2)
            message.last_share = message.est_share
            bounds.fill(board, message, message.voltage, alone=False)
            message.est_share = 0.5 + 0.01 * (round >= jumps_at)
            yield bounds.in_range(message)[1]

    early, late = list(reports(10)), list(reports(15))
    assert max(one - other for one, other in zip(early, late, strict=True)) < 0.005
    assert early[-1] == late[-1] == 0.51
