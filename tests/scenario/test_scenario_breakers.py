import pytest

from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.scenario import limits
from gridsieve.scenario.breakers import breakers, sections


def island(wires, nodes, meters=(), **named):
    """Buses are letters, and lines pairs of them. Later lines are longer."""
    names = sorted({*wires} - {" "}, key=lambda name: (name not in nodes, name))
    table = {
        "name": "i",
        "buses": [{"name": name} | ({"rating_kw": 9} if name in nodes else {}) for name in names],
        "lines": [
            {"from": a, "to": b, "ohm": 0.01 + 0.001 * at, "watchers": named.get(a + b)}
            for at, (a, b) in enumerate(wires.split())
        ],
        "meters": [{"name": f"m{bus}", "bus": bus} for bus in meters],
    }
    return scenario.from_dict({"island": [table]}).islands[0]


def watched(isle, f=1):
    """By each breaker's lines."""
    return {
        " ".join(sorted(isle.lines[at].start + isle.lines[at].end for at in one.lines)): "".join(
            isle.node_names[node] for node in one.watchers
        )
        for one in breakers(isle, f)
    }


def test_a_tie_between_buses_without_nodes_is_seen_by_the_nearest_on_each_side():
    ship = island("aP bP cP dP eS fS PS", "abcdef")
    assert watched(ship)["PS"] == "abcef"
    assert watched(ship, f=0)["PS"] == "ae"
    assert watched(ship)["eS"] == "abef"


def test_a_spur_of_loads_has_no_breaker_and_a_row_of_poles_has_one():
    feeder = island("aP PQ QR RS Sb QX XY", "ab")
    assert watched(feeder) == {"aP": "ab", "PQ QR RS": "ab", "Sb": "ab"}
    assert "XY" in watched(island("aP PQ QR RS Sb QX XY", "ab", meters="Y"))


def test_parallel_lines_are_one_breaker():
    assert watched(island("ab ba", "ab")) == {"ab ba": "ab"}


def test_a_line_may_name_its_watchers():
    assert watched(island("aP bP cS dS PS", "abcd", PS=["d", "b"]))["PS"] == "bd"
    with pytest.raises(InputError, match=r"lines\[4\]\.watchers.*unknown node 'P'"):
        island("aP bP cS dS PS", "abcd", PS=["P"])


def test_a_node_has_only_so_many_contacts_and_each_breaker_gets_a_watcher_first():
    (big,) = scenario.from_dict({"island": [{"controllers": 40, "passive": 40}]}).islands
    found = breakers(big, 20)
    assert all(one.watchers for one in found)
    counts = [sum(node in one.watchers for one in found) for node in range(big.size)]
    assert max(counts) == limits.CONTACTS_PER_NODE


def test_a_busbar_may_have_any_number_of_lines_unless_a_meter_must_sense_them():
    feeders = "".join(map(chr, range(0x100, 0x150)))
    wires = " ".join(f"{name}P" for name in feeders)
    assert {len(one.watchers) for one in breakers(island(wires, feeders), 1)} == {4}
    with pytest.raises(InputError, match="lines at bus 'P'"):
        island(wires, feeders, meters="P")


def test_sections_go_by_point_and_a_meter_is_in_that_of_its_bus():
    isle = island("aP PQ Qb QR", "ab", meters="R")
    assert isle.points == ["i/a", "i/b", "i/mR", "i/P", "i/Q", "i/R"]
    assert sections(isle, [True] * 4) == [0] * 6
    assert sections(isle, [True, False, True, False]) == [0, 1, 2, 0, 1, 2]


def test_a_contact_has_no_size_to_be_off_by():
    event = {"at": 1, "do": "sensor", "sensor": "contact", "island": "*", "count": 1}
    with pytest.raises(InputError, match="fault of a contact"):
        scenario.from_dict({"island": [{}], "event": [event | {"fault": "bias", "size": 1}]})
