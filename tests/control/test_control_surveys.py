"""Connected nodes come to hold the same newest readings, and trail them by the same time."""

import pytest
from control_rig import NAMES, Rig
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.average import backed_mean, leading
from gridsieve.control.outliers import Outliers
from gridsieve.control.roster import Roster
from gridsieve.control.tally import Tally
from gridsieve.control.windows import HEARTBEAT


def test_a_late_reading_stands_in_until_its_origin_has_missed_a_heartbeat():
    rig, roster = Rig(), Roster(4)
    early, late = rig.reading("b", 12, 1.0, 0.5), rig.reading("b", 36, 1.0, 0.6)
    roster.add(late, 40)
    roster.add(early, 41)
    found = [roster.at(epoch)[1] for epoch in (0, 24, 36, 36 + HEARTBEAT, 48 + HEARTBEAT)]
    assert found == [None, early, late, late, None]


def test_a_reading_crosses_the_island_although_its_census_is_long_overtaken():
    """A load that keeps moving brings a census every 12 rounds."""
    steps = [
        {"at": at, "do": "load", "nodes": "a", "scale": 1 + at % 20 / 50}
        for at in range(100, 400, 10)
    ]
    rig = Rig(5, "ab bc cd de", events=steps).run(100)
    held = {}

    def edit(packet):
        held.update({each.epoch: each for each in packet.readings if each.origin == 4})
        packet.readings[:] = [each for epoch, each in held.items() if 60 <= rig.round - epoch < 64]

    rig.lie("ed", edit)
    rig.run(280)
    newest = [rig[name].controller.census.roster.newest(4) for name in "abcd"]
    assert rig["a"].controller.own.tally.epoch > max(newest) + 24
    assert min(newest) >= rig.round - 60 - 2 * 12


@pytest.mark.parametrize("ages", [[], [1], [1, 1, 1], [6, 6, 6], [1, 3, 6, 9]])
def test_an_estimate_on_a_ramp_does_not_trail_whatever_its_links(ages):
    slope, estimate = 0.001, 0.0
    for round in range(1, 100):
        quoted = vec[float]([slope * (round - age) for age in ages])
        own_input = leading(estimate, slope * round, quoted, vec[i64](ages), slope, 1)
        estimate = backed_mean(estimate, own_input, quoted, 1)
    assert estimate == pytest.approx(slope * 99, abs=1e-6)


@pytest.mark.parametrize(("shrinking", "stubborn"), [(1.0, [72, 84]), (0.8, [])])
def test_an_outlier_is_stubborn_only_if_it_comes_no_nearer(shrinking, stubborn):
    rig, outliers, found = Rig(5), Outliers(5), []
    for count, epoch in enumerate(range(0, 96, 12)):
        shares = [0.5 + 0.4 * shrinking**count, 0.5, 0.5, 0.5, 0.5]
        readings = [rig.reading(NAMES[i], epoch, 1.0, share) for i, share in enumerate(shares)]
        tally = Tally(rig.grid, epoch, readings, {})
        assert not outliers.stubborn(tally, 1, 0.5)
        if outliers.stubborn(tally, 0, shares[0]):
            found.append(epoch)
    assert found == stubborn
