"""Tables as other languages and programs write them are read rightly, or refused."""

import pandas as pd
import pytest
from test_misread_tables import BOTH, HOURS, KW, Site, drawn, ohms, table

from gridsieve import scenario
from gridsieve.errors import InputError


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


@pytest.mark.parametrize("mark", ["#N/D", "#N/B", "#I/T", "#\u041d/\u0414", "#HIÁNYZIK"])
@pytest.mark.parametrize("more", ["", ",1"])
def test_a_spreadsheets_error_in_any_language_is_no_comment(site, mark, more):
    text = "".join(f"{cell}{more}\n" for cell in (10, mark, 30))
    with pytest.raises(InputError, match=f"line 3.*{mark}"):
        site.day(f"shop{',mill' * bool(more)}\n{text}", **KW, step_s=3600)


@pytest.mark.parametrize(
    "heading, advice",
    [
        ("Power (Watts)", 'unit = "w"'),
        ("Power (W DC)", 'unit = "w"'),
        ("PowerMW", 'unit = "mw"'),
        ("LoadkW", 'unit = "kw"'),
        ("MW_total", 'unit = "mw"'),
        ("10-kW array (W)", 'unit = "w"'),
        ("Roof (W facing) (kW)", 'unit = "kw"'),
        ("PV kW (% of peak)", "multiply = 0.01"),
        ("Meter 2 kW (avg)", 'unit = "kw"'),
        ("meter2_kw_mean", 'unit = "kw"'),
        ("L1kW", 'unit = "kw"'),
        ("power_w_avg", 'unit = "w"'),
        ("kilowatts", 'unit = "kw"'),
        ("Load (percent)", "multiply = 0.01"),
    ],
)
def test_a_unit_counts_however_a_heading_spells_it(site, heading, advice):
    with pytest.raises(InputError, match=advice):
        site.day(table(f"time,{heading}", HOURS), columns={"shop": heading})


@pytest.mark.parametrize(
    "heading", ["W wing", "5 kW pump", "7.5kW pump", "Wing W load", "NorthWest"]
)
def test_a_name_states_no_unit(site, heading):
    text = table(f"time,{heading}", HOURS, [1, 2, 3, 4])
    assert site.day(text, columns={"shop": heading}) == [10, 20, 30, 40]


@pytest.mark.parametrize("heading", ["Half hour", "quarter_hour", "time_us"])
def test_times_in_a_unit_that_has_no_key_are_refused(site, heading):
    with pytest.raises(InputError, match="unit of their heading"):
        site.day(table(f"{heading},shop", "0|1001|2002|3003"), time=heading, **KW)


def test_minutes_are_not_taken_for_seconds_or_hours(site):
    text = table("ElapsedMinutes,shop", "0|60|120|180")
    assert site.day(text, time="ElapsedMinutes", **KW) == [10, 50, 30, 5]
    with pytest.raises(InputError, match="%M"):
        site.day("Date,Minute,shop\n2026-01-01,00,1\n2026-01-01,10,2", **KW)


def test_a_scenario_means_the_same_when_it_is_read_again(site):
    files = {"buses.csv": BOTH, "p.csv": table("time,mill", HOURS, [0] * 4)}
    again = scenario.from_dict(scenario.to_dict(site.build(files, KW)))
    assert drawn(again, "mill") == [-4] * 4


ENDS = {"from_bus": ["bat", "bat", "shop", "bat"], "to_bus": ["shop", "shop", "mill", "mill"]}
LINES = pd.DataFrame(ENDS | {"ohm": [9, 0.1, 0.2, 0.3]}).iloc[1:]
SWITCH = pd.DataFrame({"bus": ["shop"], "element": [2], "et": ["l"], "closed": [False]})


@pytest.mark.parametrize("kind, keys", [("parquet", {}), ("csv", {"index_label": "index"})])
def test_a_switch_opens_the_line_of_that_index_however_it_is_saved(site, tmp_path, kind, keys):
    for name, frame in (("line", LINES), ("switch", SWITCH)):
        getattr(frame, f"to_{kind}")(tmp_path / f"{name}.{kind}", **keys)
    lines = {"file": f"line.{kind}", "switches": f"switch.{kind}"}
    assert ohms(site.build({}, lines=lines)) == [0.1, 0.3]
    with pytest.raises(InputError, match="opens lines or joins buses"):
        site.build({}, lines=lines["file"])


def test_a_switch_opens_no_line_by_its_position(site):
    files = {"line.csv": LINES.to_csv(index=False), "switch.csv": SWITCH.to_csv()}
    with pytest.raises(InputError, match="save it with its index"):
        site.build(files, lines={"file": "line.csv", "switches": "switch.csv"})


def test_an_hour_of_the_year_is_an_hour(site):
    text = table("hour_of_year,shop", "0|1|2|3")
    assert site.day(text, time="hour_of_year", **KW) == [10, 50, 30, 5]


@pytest.mark.parametrize(
    "cells",
    [["1.200", "2.500,0"], pd.Categorical(["1.200", "2.500"]), [1200.0, 2500.0]],
    ids=["text", "categories", "numbers"],
)
def test_a_decimal_mark_is_that_of_parquets_text(site, tmp_path, cells):
    pd.DataFrame({"time": ["00:00", "01:00"], "shop": cells}).to_parquet(tmp_path / "p.parquet")
    built = site.build({}, {"file": "p.parquet", "unit": "w", "decimal": ","})
    assert drawn(built) == [1.2, 2.5, 2.5, 2.5]


def test_and_not_of_its_numbers(site, tmp_path):
    LINES.assign(ohm=[0.125, 1.125, 0.3]).to_parquet(tmp_path / "line.parquet")
    assert ohms(site.build({}, lines={"file": "line.parquet", "decimal": ","})) == [
        0.125,
        1.125,
        0.3,
    ]


@pytest.mark.parametrize("name, keys", [("time", {}), (None, {"time": ""})])
def test_an_evenly_spaced_index_is_read_from_parquet(site, tmp_path, name, keys):
    times = pd.RangeIndex(0, 4 * 3600, 3600, name=name)
    pd.DataFrame({"shop": [10, 50, 30, 5]}, times).to_parquet(tmp_path / "p.parquet")
    assert drawn(site.build({}, KW | {"file": "p.parquet"} | keys)) == [10, 50, 30, 5]
