"""In which round a host rejoins. Rounds last 10 ms, and its log breaks off in round 1,000."""

import pytest

from gridsieve.engine.live.past import Past
from gridsieve.records import store
from gridsieve.records.observations import Behind, Resumed
from gridsieve.records.segment import Segment, SegmentKey


def past(*lags_s):
    """The newest segment has the first of these."""
    segments = []
    for age, lag_s in enumerate(lags_s):
        rounds = 1000 - 25 * age
        seen = [Behind(rounds, 1, lag_s)] if lag_s else []
        segments.append(Segment(SegmentKey(1, 0, 40 - age), rounds=rounds, observations=seen))
    return Past.read(segments, 1, 0.01)


@pytest.mark.parametrize("away", [150, 1400, 100_000])
@pytest.mark.parametrize("lags_s", [(0.0,), (0.0, 9.0), (4.5, 0.0), (40.0, 39.0)])
def test_an_outage_lasts_as_long_in_the_grid_as_on_the_wall_clock(lags_s, away):
    due = 1000 + round(100 * lags_s[0]) + away
    assert past(*lags_s).first_round(due, []) == 1000 + away


def test_a_host_without_any_log_goes_by_the_wall_clock():
    assert past().first_round(700, []) == 700


@pytest.mark.parametrize(
    "disk", [Resumed(0, [0, store.date(3400, 77)]), Resumed(3400, [0])], ids=["write", "start"]
)
def test_it_follows_what_its_disk_tells_of_if_it_had_caught_up_since_its_log_broke_off(disk):
    assert past(40.0).first_round(7200, [disk]) == 3401
