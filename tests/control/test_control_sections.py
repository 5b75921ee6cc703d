"""A ship whose two switchboards have no controller: a, b and c feed port, and d, e and f stbd."""

import pytest
from control_rig import NAMES, Rig

from gridsieve.control.modes import FALL_BACK
from gridsieve.control.readings.reading import sign_reading
from gridsieve.scenario.model import Event

PORT, STBD = "abc", "def"
TIE = [("isle/port", "isle/stbd")]
ACROSS = " ".join(a + b + " " + b + a for a in PORT for b in STBD)


def ship(*events, stbd_kw=100, links=None, **tables):
    boards = dict.fromkeys(PORT, "port") | dict.fromkeys(STBD, "stbd")
    buses = [{"name": name, "rating_kw": 50} for name in boards]
    buses += [{"name": "port", "load_kw": 30}, {"name": "stbd", "load_kw": stbd_kw}]
    lines = [{"from": a, "to": b, "ohm": 0.01} for a, b in [*boards.items(), ("port", "stbd")]]
    return Rig(6, links, isle={"buses": buses, "lines": lines}, events=events, **tables)


def open_tie(rig, rounds=None):
    until = rounds and rig.round + rounds
    rig.plant.apply(1000 + rig.round, Event(at=rig.round, until=until, do="line", lines=TIE))
    return rig


def section(rig, name):
    entries = rig[name].controller.own.board.entries
    return "".join(other for other, entry in zip(NAMES, entries, strict=False) if entry.member)


def assert_settled(rig, *sections):
    for names in sections:
        nodes = [NAMES.index(name) for name in names]
        shares = [rig.plant.share[node] for node in nodes]
        assert sum(rig.plant.voltage[node] for node in nodes) / len(nodes) == pytest.approx(
            1, abs=0.003
        )
        assert max(shares) - min(shares) < 0.02


def marks(rig, but=""):
    """All that are worse than stale."""
    return {
        (name, NAMES[change.subject], change.verdict)
        for name, change in rig.changes
        if change.verdict not in ("trusted", "stale") and not {name, NAMES[change.subject]} & {*but}
    }


def says(rig, name, opened):
    """The node signs its true values with these contacts, once in each turn."""
    signed = {}

    def edit(packet):
        controller, me = rig[name].controller, NAMES.index(name)
        turn, sensors = rig.grid.turn(me, rig.round) + 3, controller.sensors
        head = controller.keyring.signing, rig.grid, me, 0, turn, rig.round
        if turn not in signed:
            signed[turn] = sign_reading(*head, sensors.voltage, sensors.share, (), 0, opened)
        packet.readings = [signed[turn], *(each for each in packet.readings if each.origin != me)]

    rig.lie(" ".join(name + other for other in PORT + STBD if other != name), edit)


def tie_contact(rig, name):
    tie = rig.grid.breakers.index((6, 7))
    return 1 << rig.grid.contacts[NAMES.index(name)].index(tie)


@pytest.mark.parametrize("dynamics", [False, True])
@pytest.mark.parametrize("links_too", [False, True])
def test_each_section_holds_its_voltage_and_reclosing_makes_one_grid(links_too, dynamics):
    rig = open_tie(ship(converters={"dynamics": dynamics}).settle(), 300)
    if links_too:
        rig.cut(ACROSS)
    rig.run(10)
    assert [section(rig, name) for name in "af"] == [PORT, STBD]
    assert_settled(rig.run(90), PORT, STBD)
    estimates = [rig[name].output.est_share for name in PORT + STBD]
    assert estimates == pytest.approx([0.2] * 3 + [0.67] * 3, abs=0.01)
    rig.run(200).mend()
    assert_settled(rig.run(100), PORT + STBD)
    assert not marks(rig)


def test_members_that_are_linked_only_through_the_other_section_still_share_equally():
    """Each of the pairs ab and cd is at one share within itself."""
    buses = [{"name": name, "rating_kw": 50, "load_kw": 40 * (name in "ab")} for name in "abcdefg"]
    rig = Rig(7, "ab be ef fc cd fg", isle={"buses": buses})
    rig.plant.setpoints[2] = rig.plant.setpoints[3] = 0.96
    rig.plant.apply(0, Event(at=0, do="line", lines=[("isle/d", "isle/e")]))
    assert_settled(rig.run(100), "abcd")


def test_a_meter_that_its_only_line_leaves_dark_does_not_blame_itself():
    buses = [{"name": name, "rating_kw": 50} for name in "abc"] + [{"name": "hut", "load_kw": 9}]
    lines = [{"from": a, "to": b, "ohm": 0.04} for a, b in ["ab", "bc", ("c", "hut")]]
    rig = Rig(4, isle={"buses": buses, "lines": lines, "meters": [{"name": "d", "bus": "hut"}]})
    rig.plant.apply(0, Event(at=70, until=200, do="line", lines=[("isle/c", "isle/hut")]))
    assert rig.run(190)["d"].status == "dark"
    assert rig.run(100)["d"].status == "ok" and not marks(rig)


def test_a_tie_may_be_open_from_the_start_and_a_restarted_node_learns_that_again():
    rig = open_tie(ship()).run(150)
    rig.start("d")
    assert section(rig.run(10), "d") == STBD
    assert_settled(rig.run(100), PORT, STBD)


@pytest.mark.parametrize("links_too", [False, True])
def test_a_liar_cannot_hide_an_opening(links_too):
    rig = ship().settle()
    says(rig, "d", 0)
    if links_too:
        rig.cut(ACROSS)
    assert section(open_tie(rig).run(10), "e") == STBD
    assert_settled(rig.run(150), PORT, STBD)
    assert rig.story("e", "d").endswith("suspect") and not marks(rig, but="d")


@pytest.mark.parametrize("liars", ["d", "ad"])
def test_liars_cannot_feign_an_opening(liars):
    rig = ship(control={"f": len(liars)}).settle()
    for liar in liars:
        says(rig, liar, tie_contact(rig, liar))
    rig.run(5)
    assert {section(rig, "e") for _ in rig.each(200)} == {PORT + STBD}
    assert rig.story("e", "d") == "suspect" and not marks(rig, but=liars)


def test_two_liars_that_are_not_named_are_outvoted_once_the_others_have_spoken_again():
    rig = ship(links="ab bc be bf ce cf ef de").settle()
    for liar in "ad":
        says(rig, liar, tie_contact(rig, liar))
    assert sum(section(rig, "e") != PORT + STBD for _ in rig.each(200)) <= 4


@pytest.mark.parametrize("fault", ["stuck", "dead"])
def test_a_broken_contact_is_faulty_and_its_node_still_steers_by_its_section(fault):
    event = {"at": 70, "until": 400, "do": "sensor", "sensor": "contact", "fault": fault}
    rig = open_tie(ship(event | {"nodes": "d"}).settle().run(20)).run(50)
    assert rig["d"].status == "sensor_fault" and section(rig, "d") == STBD
    assert {rig.story(name, "d").split()[-1] for name in "abcef"} == {"faulty"}
    assert_settled(rig.run(150), PORT, STBD)
    rig.run(400 + 200 - rig.round)
    assert {rig.story(name, "d").split()[-1] for name in "abcef"} == {"trusted"}
    assert not marks(rig, but="d") and not rig.isolations()


def test_a_current_in_a_line_that_reads_open_shows_the_fault_with_no_other_nodes_word():
    rig = ship({"at": 70, "do": "sensor", "sensor": "contact", "fault": "dead", "nodes": "d"})
    rig.settle().cut(" ".join(name + "d" for name in "abcef"))
    assert rig.run(16)["d"].status == "sensor_fault"


def test_a_node_whose_disk_is_full_is_dark_too():
    rig = open_tie(ship({"at": 60, "do": "trip", "nodes": STBD}).settle())
    rig["d"].disk.full, rig["d"].controller.own.setpoint = True, 1.0
    assert rig.run(150)["d"].controller.mode is FALL_BACK and rig["d"].status == "dark"


def test_after_a_short_blackout_no_node_steers_by_what_it_read_in_the_dark():
    rig = open_tie(ship({"at": 200, "until": 240, "do": "trip", "nodes": STBD}).run(200), 40)
    rig.run(40)
    assert max(max(rig.plant.share) - min(rig.plant.share) for _ in rig.each(100)) < 0.25


@pytest.mark.parametrize("dynamics", [False, True])
def test_nodes_in_a_dead_section_say_so_and_come_back_without_a_kick(dynamics):
    trip = {"at": 200, "until": 500, "do": "trip", "nodes": STBD}
    rig = open_tie(ship(trip, stbd_kw=60, converters={"dynamics": dynamics}).run(200), 300)
    rig.run(100)
    assert [rig[name].status for name in PORT + STBD] == ["ok"] * 3 + ["dark"] * 3
    assert_settled(rig, PORT)
    rig.run(205)
    assert max(max(map(abs, rig.plant.share)) for _ in rig.each(150)) < 1
    assert_settled(rig, PORT + STBD)
    assert {node.status for node in rig.nodes.values()} == {"ok"} and not marks(rig)
