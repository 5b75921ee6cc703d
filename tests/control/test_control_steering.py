"""Where setpoints go when a node is cut out, half blind, or led by a liar."""

import pytest
from control_rig import NAMES, Rig, false_share, with_liar

from gridsieve.control.packet import REGARDLESS
from gridsieve.control.reading import WHOLE
from gridsieve.control.tally import Tally


def load(at, nodes, scale):
    return {"at": at, "do": "load", "nodes": nodes, "scale": scale}


def test_an_isolated_node_is_fed_the_census_and_takes_its_part_of_a_heavy_load():
    rig = with_liar(5, events=[load(150, "abcde", 1.8)]).run(400)
    own = rig["a"].controller.own
    assert own.cut_out
    assert all(own.tally.readings)
    assert not any(rig[name].controller.own.cut_out for name in "bcde")
    assert rig.plant.share[0] == pytest.approx(rig.plant.share[1], abs=0.1)


def test_an_isolated_node_keeps_still_while_it_is_near_the_others():
    rig = with_liar(5, events=[load(150, "bcde", 1.03)]).run(200)
    before = rig["a"].controller.setpoint
    assert rig.run(200)["a"].controller.setpoint == pytest.approx(before, abs=1e-9)


def test_isolated_nodes_do_not_take_each_others_receipts_for_being_counted():
    rig = Rig(7).settle()
    rig.lie(" ".join(liar + other for liar in "ab" for other in "cdefg"), false_share)
    rig.run(2).mend()
    rig.run(100)
    assert rig.uses("a", "b")
    assert [name for name in rig.nodes if rig[name].controller.own.cut_out] == ["a", "b"]


def test_one_neighbors_word_that_it_has_isolated_a_node_does_not_cut_that_out():
    rig = Rig(3).settle()

    def shun(packet):
        packet.echo, packet.message = REGARDLESS, packet.message.withheld()
        packet.receipts, packet.readings = [], []

    rig.lie("ab", shun)
    for _ in rig.each(100):
        rig["c"].controller.census.wanted = True
        assert not rig["b"].controller.own.cut_out
    liar = rig["b"].controller.own.neighbors[0]
    assert liar.shuns_us
    assert liar.trusted


@pytest.mark.parametrize("lead", [0.1, -0.1])
def test_a_piece_led_on_by_liars_stops_moving(lead):
    """The liars b and c hide the island from a, and always claim a little more than it carries."""
    rig = Rig(9, "ab bc cd de ef fg gh hi").run(100)
    signed = {}

    def edit(packet):
        epochs = {reading.epoch for reading in packet.readings}
        now = rig.plant.voltage[0], rig.plant.share[0] + lead
        for epoch in epochs - signed.keys():
            signed[epoch] = [rig.reading(liar, epoch, *now) for liar in "bc"]
        packet.readings[:] = [reading for epoch in epochs for reading in signed[epoch]]

    rig.lie("ba", edit)
    start = rig.plant.share[0]
    before = rig.run(500)["a"].controller.setpoint
    assert rig.run(150)["a"].controller.setpoint == pytest.approx(before, abs=0.001)
    assert 0.05 < abs(rig.plant.share[0] - start) < 0.8


def test_a_sample_missing_from_a_window_does_not_change_the_mean_voltage():
    """The bus of d, which is absent, is known only by the line from c."""
    rig = Rig().run(200)
    whole = rig["a"].controller.own.tally
    assert all(reading.flags & WHOLE for reading in whole.readings)
    tallies = [
        Tally(rig.grid, whole.epoch, [*whole.readings[:2], third, None], {})
        for third in (whole.readings[2], rig.resign(whole.readings[2], "c", flags=0))
    ]
    assert tallies[0].voltage == tallies[1].voltage
    assert tallies[1].buses.voltages.keys() == set(range(4))


def test_a_window_with_a_sample_missing_contradicts_nobody():
    rig = Rig().run(200)
    a, b, c, d = rig["a"].controller.own.tally.readings
    false = rig.resign(b, "b", voltage=1.05)
    for flags in (WHOLE, 0):
        tally = Tally(rig.grid, b.epoch, [a, false, rig.resign(c, "c", flags=flags), d], {})
        assert tally.refutes(NAMES.index("b"), NAMES.index("a")) == bool(flags)


@pytest.mark.parametrize(("scale", "most"), [(6.0, 1.0), (7.0, 1.15)])
@pytest.mark.parametrize("sensor", ["voltage", "current"])
def test_a_node_with_a_broken_sensor_backs_off_from_overload(sensor, scale, most):
    """The step is at its own bus. The larger one asks for more than a blind node may shed."""
    broken = {"at": 100, "do": "sensor", "nodes": "a", "sensor": sensor, "fault": "stuck"}
    rig = Rig(5, events=[broken, load(200, "a", scale)]).run(450)
    assert rig["a"].status == "sensor_fault"
    assert 0.9 < rig.plant.share[0] < most


def test_a_sensor_that_has_drifted_off_is_no_ground_for_backing_off():
    """By the load step its voltage sensor implies an overload, and the converter has none."""
    drift = {"at": 100, "do": "sensor", "nodes": "a", "sensor": "voltage", "fault": "drift"}
    rig = Rig(5, events=[drift | {"size": -0.00005}, load(800, "bc", 1.2)]).run(950)
    assert rig["a"].status == "sensor_fault"
    assert abs(rig.plant.share[0] - rig.plant.share[1]) < 0.1
