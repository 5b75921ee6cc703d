"""A node that sees too little of its island to outvote the liars believes late, or never."""

import pytest
from control_rig import NAMES, Rig

from gridsieve.control.credence import Credence
from gridsieve.control.tally import UNVOUCHED, Tally

QUIET = 200  # rounds after a cut, by which a piece must agree
START = 96


class Witness:
    """Node a of nine, which has just counted a whole census of an island at rest."""

    def __init__(self):
        self.rig = Rig(9)
        self.credence = Credence(0)
        self.count(0, 9)

    def count(self, epoch, nodes, voltage=1.0, share=0.5, others=8):
        """A census of so many nodes. The ``others`` after a read this, and the rest as a does."""
        readings = [None] * 9
        for origin in range(nodes):
            values = (voltage, share) if 0 < origin <= others else (1.0, 0.5)
            readings[origin] = self.rig.reading(NAMES[origin], epoch, *values)
        tally = Tally(self.rig.grid, epoch, readings, {})
        self.credence.weigh(tally, epoch + 5, True)
        return tally


def test_a_whole_census_vouches_at_once_for_anything():
    tally = Witness().count(START, 9, voltage=0.8, share=1.4)
    assert tally.voltage_from == tally.share_from == START


def test_a_minority_vouches_at_once_only_for_a_voltage_that_fits_the_last_majority():
    assert Witness().count(START, 3, voltage=1.002).voltage_from == START
    assert START + 100 < Witness().count(START, 3, voltage=1.06).voltage_from < START + QUIET


def test_its_shares_wait_from_the_first_such_census_and_no_longer():
    witness = Witness()
    first, later = (witness.count(epoch, 3, share=0.55) for epoch in (START, START + 96))
    assert START + 100 < first.share_from == later.share_from < START + QUIET


def test_a_whole_census_starts_the_wait_afresh():
    witness = Witness()
    witness.count(START, 3)
    witness.count(START + 96, 9)
    assert witness.count(START + 192, 3).share_from > START + 292


@pytest.mark.parametrize("nodes", [3, 5, 6, 7])
@pytest.mark.parametrize("wild", [{"voltage": 1.3}, {"voltage": 0.7}, {"share": 1.4}])
def test_a_census_that_may_be_half_liars_never_vouches_for_anything_wild(nodes, wild):
    """Four of nine may lie. From five on it is a majority of the island all the same."""
    witness = Witness()
    for epoch in range(START, 600, 96):
        tally = witness.count(epoch, nodes, others=4, **wild)
        assert tally.voltage_from == tally.share_from == UNVOUCHED


def stays_in_range(rig, name, rounds):
    """Whether its estimates keep near what the island's converters really did."""
    voltages, shares = [], []
    controller = rig[name].controller
    for _ in rig.each(rounds):
        voltages += list(rig.plant.voltage)
        shares += list(rig.plant.share)
        if not (
            min(voltages) - 0.003 <= controller.est_voltage <= max(voltages) + 0.003
            and min(shares) - 0.01 <= controller.est_share <= max(shares) + 0.01
        ):
            return False
    return True


@pytest.mark.parametrize(("voltage", "share"), [(3.0, 5.0), (1.0, 1.4), (1.0, -1.4)])
@pytest.mark.parametrize("size", [5, 11])
def test_liars_that_make_up_a_majority_with_their_victims_take_none_out_of_range(
    size, voltage, share
):
    """On a chain, the liars stand between the victims and the last two nodes."""
    names = NAMES[:size]
    first = size - 2 - size // 2
    victim, liars = names[first - 1], names[first:-2]
    rig = Rig(size, " ".join(names[i : i + 2] for i in range(size - 1))).run(100)

    def edit(packet):
        epochs = {reading.epoch for reading in packet.readings}
        packet.readings[:] = [
            rig.reading(liar, epoch, voltage, share)
            for epoch in sorted(epochs)[-2:]
            for liar in liars
        ]

    rig.lie(liars[0] + victim, edit)
    assert stays_in_range(rig, victim, 250)


@pytest.mark.parametrize("delay", [3, 5])
def test_a_census_opened_long_after_its_epoch_is_not_counted_without_the_far_nodes(delay):
    """Five liars hand in theirs at once. The honest chain from a to i is slow to answer."""
    chain = "ae ef fg gh hi"
    rig = Rig(11, f"ab bc cd dj jk {chain}")
    rig.delay(f"{chain} {chain[::-1]}", delay)
    census = rig.run(700)["a"].controller.census

    def edit(packet):
        packet.readings.clear()
        if census.tally and rig.round - census.tally.epoch >= 84:
            unused = census.tally.epoch + census.windows.spacing
            packet.readings += [rig.reading(liar, unused, 1.0, 1.4) for liar in "bcdjk"]

    rig.lie("ba", edit)
    assert stays_in_range(rig, "a", 600)


@pytest.mark.parametrize("at", [60, 84, 108, 132])
def test_a_liar_that_keeps_its_reading_back_does_not_prolong_its_neighbors_wait(at):
    load = {"at": at + 2, "do": "load", "nodes": "abc", "scale": 1.5}
    rig = Rig(9, "ab bc ac cd de ef fg gh hi ei", events=[load]).run(at)
    rig.cut("de ed")
    rig.lie("dc", lambda packet: packet.readings.clear())
    rig.run(QUIET)
    assert all(rig[name].controller.own.tally.share_from <= rig.round for name in "abc")


@pytest.mark.parametrize("delay", [3, 5])
def test_an_early_count_does_not_believe_five_liars_of_nine(delay):
    """Of twelve nodes, e to i lie. The readings of j, k and l come after the first count."""
    slow = "aj jk kl"
    rig = Rig(12, f"ab bc cd ad de ef eg eh ei {slow}")
    rig.delay(f"{slow} {slow[::-1]}", delay)

    def edit(packet):
        packet.readings[:] = [
            rig.resign(reading, NAMES[reading.origin], share=1.4)
            for reading in packet.readings
            if NAMES[reading.origin] in "efghi"
        ]

    rig.run(200).lie("ed", edit)
    assert stays_in_range(rig, "d", 300)
