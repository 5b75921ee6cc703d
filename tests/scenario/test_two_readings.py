"""Cells that can be read in two ways are refused."""

from array import array

import pytest

from gridsieve.errors import InputError
from gridsieve.scenario import from_dict


@pytest.mark.parametrize(
    "heading, time, format", [("time", "00:0{}.0", "%M:%S.%f"), ("time (min:s)", "00:0{}", "%M:%S")]
)
def test_minutes_and_seconds_are_not_taken_for_hours(tmp_path, heading, time, format):
    (tmp_path / "p.csv").write_text(f"{heading},all\n{time.format(0)},1\n{time.format(2)},1.1\n")

    def read(**keys):
        tables = {"island": [{"controllers": 4}], "profile": [{"file": "p.csv", **keys}]}
        return from_dict(tables, base=tmp_path, rounds=20_000)

    with pytest.raises(InputError, match=f'time_format = "{format}"'):
        read()
    assert list(memoryview(read(time_format=format).series[0].rounds).cast("i")) == [0, 200]


def test_on_may_be_said_of_a_flag_or_of_the_equipment(tmp_path):
    (tmp_path / "l.csv").write_text("from,to,ohm,disabled\na,b,0.1,on\na,b,0.2,off\n")
    buses = [{"name": name, "rating_kw": 10} for name in "ab"]
    with pytest.raises(InputError, match="expected 1 or 0"):
        from_dict(
            {"island": [{"buses": buses, "lines": "l.csv", "links": [["a", "b"]]}]}, base=tmp_path
        )


@pytest.mark.parametrize("time", ["2026-03-14 0{}:00.00", "0{}:00.00 PM"])
def test_but_a_time_of_a_day_has_hours(tmp_path, time):
    (tmp_path / "p.csv").write_text(f"time,all\n{time.format(1)},1\n{time.format(2)},1.1\n")
    tables = {"island": [{"controllers": 4}], "profile": [{"file": "p.csv", "compress": 3600}]}
    assert list(array("i", from_dict(tables, base=tmp_path).series[0].rounds)) == [0, 100]


def two_buses(folder, **tables):
    buses = [{"name": name, "rating_kw": 50} for name in "ab"]
    lines = [{"from": "a", "to": "b", "ohm": 0.02}]
    island = {"buses": buses, "lines": lines, "links": [["a", "b"]]} | tables
    return from_dict({"island": [island]}, base=folder).islands[0]


def test_a_line_that_states_its_inductance_needs_no_length(tmp_path):
    text = "from,to,ohm,Inductance (mH),Inductance (mH/km)\na,b,0.02,0.03,0.3\n"
    (tmp_path / "l.csv").write_text(text)
    assert two_buses(tmp_path, lines="l.csv").lines[0].inductance_uh == 30


@pytest.mark.parametrize(
    "key, heading",
    [("current_error", "Error (‰)"), ("resolution_a", "CT1 mA"), ("resolution_a", "mA")],
)
def test_thousandths_in_a_data_sheet_are_converted(tmp_path, key, heading):
    (tmp_path / "b.csv").write_bytes(f"name,rating_kw,{heading}\na,50,5\nb,50,5\n".encode())
    island = two_buses(tmp_path, buses={"file": "b.csv", key: heading})
    assert getattr(island.buses[0], key) == 0.005


def test_millivolts_are_no_fraction(tmp_path):
    (tmp_path / "b.csv").write_text("name,rating_kw,noise mV\na,50,0.01\nb,50,0.01\n")
    with pytest.raises(InputError, match="millivolt"):
        two_buses(tmp_path, buses={"file": "b.csv", "voltage_noise": "noise mV"})
