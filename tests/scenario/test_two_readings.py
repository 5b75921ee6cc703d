"""Cells that can be read in two ways are refused."""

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
