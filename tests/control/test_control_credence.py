"""A node that sees too little of its island to outvote the liars believes late, or never."""

import pytest
from control_rig import NAMES, Rig

from gridsieve.control.roster import Roster
from gridsieve.control.survey import Surveys
from gridsieve.control.windows import Windows

QUIET = 200  # rounds after a cut, by which a piece must agree
START = 96


class Witness:
    """Node a of nine in a chain, which has had a whole census of an island at rest."""

    def __init__(self):
        self.rig = Rig(9, "ab bc cd de ef fg gh hi")
        self.roster = Roster(9)
        self.windows = Windows(self.rig.grid)
        self.surveys = Surveys(self.rig["a"].site, self.roster, self.windows)
        self.round = 0
        self.hear(0, 9)

    def hear(self, until, nodes, voltage=1.0, share=0.5, others=8):
        """Censuses of so many nodes. The ``others`` after a read this, and the rest as a does.

        Returns the bounds that the surveys give the voltage and the share, in each round.
        """
        voltages, shares = {}, {}
        for round in range(self.round, until + 1):
            if round == 0 or self.windows.latest_epoch(round) == round:
                for origin in range(nodes):
                    values = (voltage, share) if 0 < origin <= others else (1.0, 0.5)
                    self.roster.add(self.rig.reading(NAMES[origin], round, *values), round)
            self.surveys.credence.watch(round, True)
            if self.surveys.due(round):
                self.surveys.close(round, None)
            for anchor, bounds in (self.surveys.voltage, voltages), (self.surveys.share, shares):
                anchor.advance(round)
                bounds[round] = anchor.low, anchor.high
        self.round = until + 1
        return voltages, shares


def first_reaching(bounds, value):
    return min(round for round, (low, high) in bounds.items() if low - 1e-6 <= value <= high + 1e-6)


def long_at_rest():
    witness = Witness()
    witness.hear(START * 3, 9)
    return witness, witness.round


def test_a_whole_survey_vouches_at_once_for_anything():
    witness, start = long_at_rest()
    voltages, shares = witness.hear(start + QUIET, 9, voltage=0.8, share=1.4)
    assert first_reaching(voltages, 0.8) == first_reaching(shares, 1.4) <= start + 12 + 30


def test_a_minority_vouches_early_only_for_a_voltage_that_fits_the_last_majority():
    rounds = []
    for voltage in 1.002, 1.06:
        witness, start = long_at_rest()
        bounds = witness.hear(start + QUIET, 3, voltage=voltage)[0]
        rounds.append(first_reaching(bounds, voltage) - start)
    assert rounds[0] <= 96 + 12 + 30  # the absent stay for a heartbeat
    assert 150 <= rounds[1] < QUIET - 20


def test_its_shares_wait_from_the_first_such_census_and_no_longer():
    witness, start = long_at_rest()
    shares = witness.hear(start + 600, 3, share=0.55)[1]
    ripe = first_reaching(shares, 0.55)
    assert start + 150 <= ripe < start + QUIET - 20
    assert all(shares[round][1] >= 0.55 for round in range(ripe, start + 600))


@pytest.mark.parametrize("between", [3, 9], ids=["a-merger", "a-second-cut"])
def test_a_change_of_members_starts_the_wait_afresh(between):
    witness, start = long_at_rest()
    witness.hear(start + 200, 3)
    witness.hear(start + 400, between)
    shares = witness.hear(start + 700, 4, share=0.55)[1]
    assert first_reaching(shares, 0.55) >= start + 400 + 150


@pytest.mark.parametrize("nodes", [3, 5, 6, 7])
@pytest.mark.parametrize("wild", [{"voltage": 1.3}, {"voltage": 0.7}, {"share": 1.4}])
def test_a_survey_that_may_be_half_liars_never_vouches_for_anything_wild(nodes, wild):
    """Four of nine may lie. From five on it is a majority of the island all the same."""
    witness, start = long_at_rest()
    voltages, shares = witness.hear(start + 600, nodes, others=4, **wild)
    assert all(low >= 1.0 and high <= 1.0 for low, high in voltages.values())
    assert all(low >= 0.5 and high <= 0.5 for low, high in shares.values())


def test_the_readings_near_its_own_still_vouch_when_the_rest_are_wild():
    witness, start = long_at_rest()
    shares = witness.hear(start + 600, 6, share=1.4, others=4)[1]
    assert shares[start + 600] == (0.5, 0.5)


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
    for name in "abc":
        share = rig[name].controller.own.surveys.share
        assert share.low <= share.value <= share.high
        assert share.value == pytest.approx(rig.plant.share[0], abs=0.02)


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
