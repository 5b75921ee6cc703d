"""A switch's state, a relay and a battery's energy are read, or refused by name."""

import pytest
from test_misread_tables import KW, Site
from test_unread_columns import with_a_tie

from gridsieve.errors import InputError
from gridsieve.scenario.tables import graphml


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def battery(site, heading, cell, **keys):
    rows = f"name,rating_kw,load_kw,{heading}\nbat,90,,{cell}\nshop,,10,\nmill,,1,"
    built = site.build({"buses.csv": rows}, buses={"file": "buses.csv"} | keys)
    return built.islands[0].buses[0]


@pytest.mark.parametrize(
    "heading, cell",
    [("Usable capacity (kWh)", 50), ("Battery (kWh)", 50), ("storage_capacity_mwh", 0.05)],
)
def test_a_batterys_size_is_read_under_its_usual_headings(site, heading, cell):
    assert battery(site, heading, cell).capacity_kwh == 50


@pytest.mark.parametrize(
    "heading, key",
    [
        *((one, "capacity_kwh") for one in ("Size (kWh)", "E [MWh]", "Bank (Ah)", "max_hours")),
        *((one, "initial_soc") for one in ("SoC (%)", "state_of_charge_initial")),
        *((one, "capacity_kwh") for one in ("Battery capacity", "kWhrated", "Duration (h)")),
        *((one, "initial_soc") for one in ("Battery SoC (%)", "soc_init", "Initial charge (%)")),
    ],
)
def test_any_other_energy_is_refused_until_it_is_ignored(site, heading, key):
    with pytest.raises(InputError, match=f"may say what a battery holds.* {key} = "):
        battery(site, heading, 2)
    assert battery(site, heading, 2, ignore=[heading]).capacity_kwh is None
    assert battery(site, heading, 0).capacity_kwh is None


SETTINGS = [
    ("capacity_kwh", 50, "initial_soc", 0.1),
    ("capacity_kwh", 50, "initial_soc", 0),
    ("capacity_kwh", 50, "min_soc", 0.2),
    ("capacity_kwh", 50, "round_trip_efficiency", 0.8),
    ("trip_above", 1.2, "trip_after_ms", 30),
    ("shed_below", 0.9, "shed_after_ms", 30),
    ("shed_below", 0.9, "reconnect_after_ms", 3000),
]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("thing, size, key, value", SETTINGS)
def test_a_setting_finds_its_equipment_in_another_table(site, order, thing, size, key, value):
    files = {
        "buses.csv": "name,rating_kw,load_kw\nbat,90,5\nshop,,10\nmill,,1",
        "a.csv": f"name,{thing}\nbat,{size}",
        "b.csv": f"name,{key}\nbat,{value}\nshop,{value}",
    }
    built = site.build(files, buses=["buses.csv", *["a.csv", "b.csv"][::order]])
    assert [getattr(bus, key) for bus in built.islands[0].buses] == [value, None, None]


def test_a_data_sheet_finds_its_converter_in_another_table(site):
    files = {"more.csv": "name,rating_kw,droop\nbat,,0.03\nshop,,0.03\nmill,5,0.02"}
    built = site.build(files, buses=["buses.csv", "more.csv"])
    assert [bus.droop for bus in built.islands[0].buses] == [0.03, None, 0.02]


@pytest.mark.parametrize("headings, cells", [("max_e_mwh", "0"), ("max_e_mwh", ""), ("x", "")])
def test_a_storage_without_energy_is_refused(site, headings, cells):
    files = {"s.csv": f"bus,sn_mva,soc_percent,{headings}\nmill,0.04,60,{cells}"}
    storage = {"file": "s.csv", "rating_mw": "sn_mva"}
    with pytest.raises(InputError, match=r"s\.csv: line 2: this storage has no energy"):
        site.build(files, buses=["buses.csv", storage])
    built = site.build(files, buses=["buses.csv", storage | {"ignore": ["max_e_mwh"]}])
    assert built.islands[0].buses[2].rating_kw == 40


def test_a_list_of_all_buses_is_no_table_of_storage(site):
    rows = "name,rating_kw,capacity_kwh,soc_percent\nbat,90,50,60\nshop,,,\nmill,40,,"
    buses = site.build({"buses.csv": rows}).islands[0].buses
    assert [bus.initial_soc for bus in buses] == [0.6, None, None]


@pytest.mark.parametrize(
    "headings, closed, cells",
    [
        ("Switch status", "closed", "open"),
        ("in_service,Breaker state", "1,", "1,0"),
        ("is_open", "False", "True"),
        ("is_closed", "True", "False"),
        ("normally_closed", "yes", "no"),
        ("normal_state", "closed", "open"),
        ("from_status,to_status", "1,1", "1,0"),
        ("connected1,connected2", "True,True", "False,True"),
    ],
)
def test_an_open_tie_is_read_under_its_usual_headings(site, headings, closed, cells):
    assert len(with_a_tie(site, headings, closed, cells).islands[0].lines) == 2
    assert len(with_a_tie(site, headings, closed, closed).islands[0].lines) == 3


@pytest.mark.parametrize(
    "heading, closed, cell, key",
    [
        ("Normal", "closed", "open", "switch_status"),
        ("Position", "", "Open", "switch_status"),
        ("connected", "1", "0", "in_service"),
        ("Tie is open?", "no", "yes", "out_of_service"),
        ("Switch", "on", "off", "in_service"),
        ("Breaker", "NC", "NO", "in_service"),
        ("CB status", "closed", "tripped", "in_service"),
        ("Switch type", "Normally closed", "Normally open", "in_service"),
        ("online", "1", "0", "in_service"),
        ("Status (A)", "closed", "open", "switch_status"),
        ("Switch", "N/C", "N/O", "in_service"),
        ("Switch", "C", "O", "in_service"),
        ("Switch", "Closed", "Open (tie)", "in_service"),
        ("Contactor", "on", "off", "in_service"),
        ("Remark", "new", "out of service", "in_service"),
    ],
)
def test_any_other_state_is_refused_if_it_would_open_a_line(site, heading, closed, cell, key):
    with pytest.raises(InputError, match=f"may say what is open.* {key} = "):
        with_a_tie(site, heading, closed, cell)
    assert len(with_a_tie(site, heading, closed, closed).islands[0].lines) == 3


@pytest.mark.parametrize(
    "heading, one, other",
    [
        ("buried", "1", "0"),
        ("Estate", "north", "south"),
        ("Switchboard", "1", "0"),
        ("Breaker size", "63", "0"),
        ("Reactive power (kvar)", "0", "0"),
    ],
)
def test_other_columns_stay_ignored(site, heading, one, other):
    assert len(with_a_tie(site, heading, one, other).islands[0].lines) == 3


@pytest.mark.parametrize("heading", ["Ramp rate (kW/min)", "ramp_kw_per_min"])
def test_a_ramp_is_found_under_its_usual_headings(site, heading):
    assert battery(site, heading, 60).ramp_kw_per_s == pytest.approx(1)


@pytest.mark.parametrize("there, back", [("50,20", ","), (",", "50,20"), ("50,20", "50,")])
def test_a_line_in_both_directions_has_the_relay_of_either_end(site, there, back):
    def lines(there, back):
        rows = f"bat,shop,0.1,{there}\nshop,bat,0.1,{back}\nbat,mill,0.1,,\nmill,bat,0.1,,"
        files = {"lines.csv": f"from,to,ohm,max_a,trip_after_ms\n{rows}"}
        return site.build(files, lines={"file": "lines.csv", "both_ways": True}).islands[0].lines

    assert [(one.max_a, one.trip_after_ms) for one in lines(there, back)] == [(50, 20), (None,) * 2]
    with pytest.raises(InputError, match="the other direction has another max_a"):
        lines("50,", "60,")


@pytest.mark.parametrize(
    "heading, cell",
    [
        ("Ramp (kW/10min)", 600),
        ("Ramp (MW / 10 min)", 0.6),
        ("Ramp (kW per 10 minutes)", 600),
        ("Ramp (kW/100 ms)", 0.1),
        ("Ramp (kW min-1)", 60),
        ("Ramp (kW·min⁻¹)", 60),
    ],
)
def test_a_ramp_is_read_with_its_time(site, heading, cell):
    assert battery(site, heading, cell, ramp_kw_per_s=heading).ramp_kw_per_s == pytest.approx(1)


@pytest.mark.parametrize(
    "heading", ["Ramp (kW per quarter)", "Ramp (kW/step)", "ramp_kw_10min", "Ramp kW over 10 min"]
)
def test_a_ramp_whose_time_is_unknown_is_refused(site, heading):
    with pytest.raises(InputError, match="and ramp_kw_per_s is not"):
        battery(site, heading, 60, ramp_kw_per_s=heading)


@pytest.mark.parametrize("heading", ["Last (万kW)", "Last 万kW", "Last Tsd. kW", "Last (lakh kW)"])
def test_a_word_for_a_number_before_a_unit_is_refused(site, heading):
    with pytest.raises(InputError, match="no known unit"):
        site.build({"p.csv": f"time,{heading}\n0,1\n3600,2"}, {"columns": {"shop": heading}})
    assert site.build({}, KW | {"columns": {"shop": heading}}).series


def test_an_edge_whose_state_has_an_unknown_name_is_refused(tmp_path):
    (path := tmp_path / "links.graphml").write_text(
        '<graphml><graph><edge source="a" target="b"><data key="online">false</data></edge>'
        "</graph></graphml>"
    )
    with pytest.raises(InputError, match="its online may say that it is out of service"):
        graphml.links(path, ["a", "b"], print)
    path.write_text(path.read_text().replace("false", "true"))
    assert graphml.links(path, ["a", "b"], print) == [("a", "b")]


@pytest.mark.parametrize("heading", ["Charge points", "Standing charge", "SOCKETS"])
def test_other_charges_stay_ignored(site, heading):
    assert battery(site, heading, 2).initial_soc is None


@pytest.mark.parametrize("heading", ["Ramp (kW per minute)", "Ramp (kW/h)", "Max ramp (kW/s)"])
def test_a_ramp_that_is_not_read_is_refused(site, heading):
    with pytest.raises(InputError, match="give ramp_kw_per_s = "):
        battery(site, heading, 60)
