"""A column that changes the grid is read, or refused by name."""

import pytest
from test_misread_tables import BUSES, Site

import gridsieve
from gridsieve.errors import InputError


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def with_a_tie(site, headings, closed, cells):
    rows = [f"from,to,ohm,{headings}", f"bat,shop,0.1,{closed}", f"bat,mill,0.1,{closed}"]
    return site.build({"lines.csv": "\n".join([*rows, f"shop,mill,0.2,{cells}"])})


@pytest.mark.parametrize(
    "headings, closed, cells, carries",
    [
        ("normally_open,status", "false,closed", "true,closed", True),
        ("normally_open,status", "false,closed", "false,open", False),
        ("normalOpen,open", "0,0", "1,0", True),
        ("normally_open,closed", "no,yes", "yes,yes", True),
        ("normally_open,in_service", "0,1", "1,1", False),
        ("normally_open,in_service", "0,1", "0,0", False),
        ("status,disabled", "closed,0", "closed,1", False),
        ("normally_open", "", "x", False),
    ],
)
def test_a_switchs_position_beats_its_normal_one(site, headings, closed, cells, carries):
    assert len(with_a_tie(site, headings, closed, cells).islands[0].lines) == 2 + carries


@pytest.mark.parametrize(
    "headings, closed, cells",
    [("normally_open,status", "0,1", "1,1"), ("closed,open", "1,0", "1,1")],
)
def test_states_that_disagree_are_refused(site, headings, closed, cells):
    with pytest.raises(InputError, match=r"line 4: .*leave open whether it is closed"):
        with_a_tie(site, headings, closed, cells)


def with_a_switch(site, row):
    files = {
        "lines.csv": ",from,to,ohm\n0,bat,shop,0.1\n1,bat,mill,0.1\n2,shop,mill,0.2",
        "s.csv": f",bus,element,et,closed\n0,{row}",
    }
    return site.build(files, lines={"file": "lines.csv", "switches": "s.csv"}).islands[0].lines


@pytest.mark.parametrize("kind", ["", "x", "line"])
def test_a_switch_of_an_unknown_kind_is_refused(site, kind):
    with pytest.raises(InputError, match=r"s\.csv: line 2: et: unknown kind"):
        with_a_switch(site, f"shop,2,{kind},False")


def test_a_switchs_kind_is_read_in_any_case(site):
    assert len(with_a_switch(site, "shop,2,L,False")) == 2
    assert len(with_a_switch(site, "shop,mill,B,True")) == 4
    assert len(with_a_switch(site, "shop,2,T3,False")) == 3


@pytest.mark.parametrize(
    "heading, value, key",
    [("p_dc_mw", 0.015, "load_mw"), ("Demand (kW)", 15, "load_kw"), ("p_set", 0.015, "load_mw")],
)
def test_a_table_of_loads_never_vanishes(site, heading, value, key):
    files = {"more.csv": f"bus,{heading},scaling\nshop,{value},1"}
    with pytest.raises(InputError, match=rf"more\.csv: .*{heading[:5]}.* not read.* {key} = "):
        site.build(files, buses=["buses.csv", "more.csv"])
    built = site.build(files, buses=["buses.csv", {"file": "more.csv", key: heading}])
    assert built.islands[0].buses[1].load_kw == 25


def test_nor_does_a_power_beside_those_that_are_read(site):
    rows = BUSES.replace("load_kw", "load_kw,Roof (kW),Spare (kW)").replace("\n", ",0,0\n")
    rows = rows.replace("(kW),0,0", "(kW)")
    site.build({"buses.csv": rows})
    files = {"buses.csv": rows.replace("10,0", "10,4")}
    with pytest.raises(InputError, match=r"'Roof \(kW\)' is a power"):
        site.build(files)
    site.build(files, buses={"file": "buses.csv", "ignore": ["Roof (kW)"]})


@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"min_mw": "min_p_mw", "max_mw": "max_p_mw"},
        {"min_mw": "max_p_mw", "max_mw": "min_p_mw"},
        {"max_mw": "max_p_mw"},
    ],
)
def test_pandapowers_storage_charges_with_a_positive_power(site, keys):
    assert limits_of(site, "max_e_mwh", keys) == (-10, 40)


def test_its_generators_do_not(site):
    assert limits_of(site, "vm_pu", {"min_mw": "min_p_mw", "max_mw": "max_p_mw"}) == (-40, 10)


def limits_of(site, heading, keys):
    files = {"s.csv": f",bus,sn_mva,{heading},min_p_mw,max_p_mw\n0,mill,0.04,0.05,-0.04,0.01"}
    buses = ["buses.csv", {"file": "s.csv", "rating_mw": "sn_mva"} | keys]
    mill = site.build(files, buses=buses, links=[["bat", "mill"]]).islands[0].buses[2]
    return mill.min_kw, mill.max_kw


@pytest.mark.parametrize(
    "key, meant",
    [
        *[(key, None) for key in ("low_soc", "max_soc", "final_soc", "shed_above", "peak_kw")],
        *[("inital_soc", "initial_soc"), ("init_soc", "initial_soc"), ("ratingkw", "rating_kw")],
        *[("rating", "rating_kw"), ("Load kW", "load_kw"), ("capacity_kw", "capacity_kwh")],
    ],
)
def test_only_a_slip_of_the_pen_gets_a_suggestion(key, meant):
    bus = {"name": "a", "rating_kw": 40, key: 0.2}
    advice = f"did you mean '{meant}'" if meant else "expected one of"
    with pytest.raises(InputError, match=advice):
        gridsieve.build({"island": [{"buses": [bus]}]})


def test_pandapowers_storage_is_a_battery(site):
    text = ",bus,p_mw,sn_mva,soc_percent,min_e_mwh,max_e_mwh\n0,mill,0.01,0.04,60,0,0.05"
    island = {"buses": ["buses.csv", {"file": "s.csv", "rating_mw": "sn_mva"}]}
    island["links"] = [["bat", "mill"]]
    mill = site.build({"s.csv": text}, **island).islands[0].buses[2]
    assert (mill.capacity_kwh, mill.initial_soc) == (50, 0.6)
    restyled = text.replace("soc_percent", "SOC Percent").replace("max_e_mwh", "MAX_E_MWH")
    assert (
        site.build({"s.csv": restyled.replace("60", "60%")}, **island).islands[0].buses[2] == mill
    )
    with pytest.raises(InputError, match="min_e_mwh: a value other than 0 changes the grid"):
        site.build({"s.csv": text.replace("60,0,", "60,0.01,")}, **island)
