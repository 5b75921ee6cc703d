"""A unit in the heading of a data sheet's column is obeyed however it is written, or refused."""

import pytest

from gridsieve.errors import InputError
from gridsieve.scenario import from_dict

STYLES = ["{} ({})", "{} [{}]", "{}_{}", "{} {}", "{} in {}", "{}\n,,{}"]


def read(folder, key, heading, value, named=True):
    (folder / "b.csv").write_text(f"name,rating_kw,{heading}\na,30,{value}\nb,30,{value}\n")
    buses = {"file": "b.csv"} | ({key: heading.partition("\n")[0]} if named else {})
    island = {
        "buses": buses,
        "lines": [{"from": "a", "to": "b", "ohm": 0.1}],
        "links": [["a", "b"]],
    }
    return getattr(from_dict({"island": [island]}, base=folder).islands[0].buses[0], key)


@pytest.mark.parametrize("style", STYLES)
def test_another_unit_of_the_quantity_is_converted(tmp_path, style):
    for key, word, unit, value, meant in [
        ("resolution_v", "resolution", "mV", 10, 0.01),
        ("resolution_a", "resolution", "mA", 50, 0.05),
        ("current_loop_hz", "current loop", "kHz", 2, 2000),
        ("capacitance_mf", "capacitance", "uF", 2200, 2.2),
        ("capacity_kwh", "capacity", "Wh", 4800, 4.8),
    ]:
        for spelling in (unit, unit.lower()):
            for named in {True, style in STYLES[-2:]}:
                assert read(tmp_path, key, style.format(word, spelling), value, named) == meant


@pytest.mark.parametrize("style", STYLES)
def test_a_unit_of_another_quantity_is_refused(tmp_path, style):
    for key, word, unit in [
        ("capacity_kwh", "capacity", "Ah"),
        ("droop", "droop", "ohm"),
        ("voltage_noise", "voltage noise", "V"),
    ]:
        with pytest.raises(InputError, match=f"is in {unit.lower()}"):
            read(tmp_path, key, style.format(word, unit), 0.01)


def test_a_subscript_is_no_unit(tmp_path):
    assert read(tmp_path, "droop", "R_d", 0.04) == 0.04
    assert read(tmp_path, "voltage_loop_hz", "f_v", 80) == 80
