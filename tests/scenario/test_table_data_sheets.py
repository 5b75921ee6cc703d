"""Converters' data sheets, batteries, capacitors and inductors, as columns of users' tables."""

import pytest

import gridsieve
from gridsieve.errors import InputError

LINES = "from,to,ohm\na,x,0.05\n"


def read(folder, *buses, lines=LINES, **headings):
    for name, text in [("lines", lines), *enumerate(buses)]:
        (folder / f"{name}.csv").write_text(text, encoding="utf-8")
    files = [{"file": str(folder / f"{number}.csv"), **headings} for number in range(len(buses))]
    island = {"buses": files, "lines": str(folder / "lines.csv")}
    return gridsieve.build({"island": [island]}).islands[0]


def with_column(heading, cell, other=""):
    return f"name,rating_kw,{heading}\na,50,{cell}\nx,,{other}\n"


@pytest.mark.parametrize(
    ("heading", "cell", "key", "value"),
    [
        ("droop", "0.04", "droop", 0.04),
        ("droop", "4%", "droop", 0.04),
        ("Droop (%)", "0.8", "droop", 0.008),
        ("Droop (%)", "4 %", "droop", 0.04),
        ("droop_percent", "4", "droop", 0.04),
        ("Droop [p.u.]", "0.04", "droop", 0.04),
        ("lag_ms", "0", "lag_ms", 0),
        ("Lag (s)", "0.02", "lag_ms", 20),
        ("Lag (ms)", "20 ms", "lag_ms", 20),
        ("Voltage loop (Hz)", "50", "voltage_loop_hz", 50),
        ("Resolution (A)", "0.5", "resolution_a", 0.5),
        ("Resolution (V)", "0.5", "resolution_v", 0.5),
        ("Current error (%)", "0.5", "current_error", 0.005),
        ("capacitance_mf", "4.7", "capacitance_mf", 4.7),
        ("Capacitance (µF)", "4700", "capacitance_mf", 4.7),
        ("Capacitance (F)", "0.0047", "capacitance_mf", 4.7),
        ("Capacity (MWh)", "0.2", "capacity_kwh", 200),
        ("capacity_kwh", "0", "capacity_kwh", None),
        ("capacity_kwh", "n/a", "capacity_kwh", None),
        ("mppt", "no", "mppt", None),
    ],
)
def test_a_column_is_read_in_the_unit_that_it_states(tmp_path, heading, cell, key, value):
    assert getattr(read(tmp_path, with_column(heading, cell)).buses[0], key) == value


def test_pv_with_mppt_needs_another_converter_beside_it(tmp_path):
    a, x = read(tmp_path, "name,rating_kw,MPPT\na,50,TRUE\nx,50,FALSE\n").buses
    assert (a.mppt, x.mppt) == (True, None)
    with pytest.raises(InputError, match="all converters have mppt"):
        read(tmp_path, with_column("MPPT", "TRUE"))


def test_a_column_is_converted_too_that_is_named_for_its_key(tmp_path):
    island = read(tmp_path, with_column("C_dc (uF)", 2200), capacitance_mf="C_dc (uF)")
    assert island.buses[0].capacitance_mf == 2.2
    with pytest.raises(InputError, match="is in ohm, and droop is not"):
        read(tmp_path, with_column("Rd (ohm)", 0.1), droop="Rd (ohm)")


def test_a_column_may_be_filled_down_past_the_converters_and_the_batteries(tmp_path):
    a, x = read(tmp_path, with_column("droop,initial_soc", "0.04,0.8", "0.04,0.8")).buses
    assert (a.droop, a.initial_soc, x.droop) == (0.04, None, None)


def test_two_batteries_at_a_bus_add_up_and_must_be_of_one_make(tmp_path):
    first = with_column("capacity_kwh,droop", "100,0.04", ",")
    both = read(tmp_path, first, first).buses[0]
    assert (both.rating_kw, both.capacity_kwh, both.droop) == (100, 200, 0.04)
    with pytest.raises(InputError, match="the rows of 'a' differ in droop"):
        read(tmp_path, first, with_column("capacity_kwh,droop", "100,0.06", ","))


@pytest.mark.parametrize("key, cell", [("capacity_kwh", 5), ("mppt", "TRUE"), ("droop", 0.04)])
def test_what_only_one_converter_at_a_bus_has_does_not_spread_to_the_other(tmp_path, key, cell):
    tables = with_column(key, cell, ""), with_column(key, "", "")
    for order in (tables, tables[::-1]):
        with pytest.raises(InputError, match=f"at 'a', only some have a {key}"):
            read(tmp_path, *order)


@pytest.mark.parametrize(
    ("columns", "cells", "microhenries"),
    [
        ("inductance_uh", "30", 30),
        ("Inductance (mH)", "0.03", 30),
        ("Inductance (M H)", "0.03", 30),
        ("Inductance (H),parallel", "6e-5,2", 30),
        ("uh_per_km,length_m", "300,100", 30),
        ("inductance_uh", "", None),
    ],
)
def test_a_line_has_its_inductance(tmp_path, columns, cells, microhenries):
    lines = f"from,to,ohm,{columns}\na,x,0.05,{cells}\n"
    (line,) = read(tmp_path, with_column("load_kw", 5), lines=lines).lines
    assert line.inductance_uh == microhenries


def test_a_capacitance_in_the_wrong_unit_is_refused_by_its_key(tmp_path):
    with pytest.raises(InputError, match=r"capacitance_mf = 4700 at bus 'a'.*millifarads"):
        read(tmp_path, with_column("capacitance_mf", 4700))
