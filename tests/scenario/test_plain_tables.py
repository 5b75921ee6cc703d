"""Tables with one plain reading, which a guard against another table's misreading must let pass."""

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_misread_tables import BOTH, BUSES, DAY, HOURS, KW, Site, drawn, ohms, table

from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.scenario import resolve
from gridsieve.scenario.place import Place

STEPS = KW | {"step_s": 3600}
UNIX = "|".join(str(1780000200 + 3600 * hour) for hour in range(4))
SECONDS = "0|3600|7200|10800"


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


@pytest.mark.parametrize(
    "heading, times",
    [
        ("timestamp_15min", UNIX),
        ("Timestamp (15 min)", UNIX),
        ("Timestamp (CET)", UNIX),
        ("hour", UNIX),
        ("time_1h", SECONDS),
        ("Day 1 time", SECONDS),
        ("seconds_of_day", SECONDS),
        ("Unnamed: 0", HOURS),
    ],
)
def test_headings_of_times(site, heading, times):
    assert site.day(table(f"{heading},shop", times), **KW, time=heading) == DAY


@pytest.mark.parametrize(
    "times, keys",
    [
        ("2026-03-07|2026-03-08|2026-03-09|2026-03-10", {"compress": 86400}),
        ("|".join(f"2026-03-29 {hour:02}:00" for hour in (0, 6, 12, 18)), {"compress": 21600}),
        ("22:00|23:00|24:00|25:00", {"time_format": "%M:%S", "compress": 60}),
        ("21:00|22:00|23:00|24:00", {"time_format": "%M:%S", "compress": 60}),
    ],
)
def test_even_steps_lack_no_hour_and_gain_no_day(site, times, keys):
    assert site.day(table("time,shop", times), **KW, **keys) == DAY


def test_whole_hours_with_decimals_are_hours(site):
    text = table("Time (h),shop", "0.00|1.00|2.00|3.00|6.00", [*DAY, 5])
    assert site.day(text, **KW) == DAY


def test_a_title_that_begins_with_an_empty_cell_is_no_header(site):
    assert site.day(table(",Load\ntime,Load", HOURS), **KW, columns={"shop": "Load"}) == DAY


NUMBERED = {
    "buses.csv": "name,rating_kw,load_kw\n0,90,\n1,,10\n2,,1\n",
    "lines.csv": "from,to,ohm\n0,1,0.1\n0,2,0.1\n",
}


@pytest.mark.parametrize("head", ["Loads, kW\n1,2", "# Loads\n1"])
def test_a_title_above_numbered_buses(site, head):
    rows = [f"{kw},1" if "," in head else str(kw) for kw in DAY]
    assert drawn(site.build(NUMBERED | {"p.csv": "\n".join([head, *rows])}, STEPS), "1") == DAY


def test_a_word_above_a_number_is_a_title_or_a_heading_as_the_scenario_says(site):
    files = NUMBERED | {"p.csv": "\n".join(["Loads", "1", *map(str, DAY)])}
    with pytest.raises(InputError, match="name the columns"):
        site.build(files, STEPS)
    assert drawn(site.build(files, STEPS | {"columns": {"1": "1"}}), "1") == DAY
    assert drawn(site.build(files, STEPS | {"columns": {"1": "Loads"}}), "1") == [1, *DAY[:3]]


@pytest.mark.parametrize("index", ["", ","])
def test_a_header_of_numbered_buses_that_comes_again_is_no_step(site, index):
    first = index and "0,"
    text = f"{index}1,2\n{first}10,1\n{first}50,1\n{index}1,2\n{first}30,1\n{first}5,1"
    with pytest.raises(InputError, match="line 4: the header again, or values"):
        site.build(NUMBERED | {"p.csv": text}, STEPS)
    values = text.replace(f"\n{index}1,2", f"\n{first}1.0,2")
    assert drawn(site.build(NUMBERED | {"p.csv": values}, STEPS), "1") == [10, 50, 1, 30]


def test_a_gap_mark_in_single_precision_is_one(site):
    values = pa.array([10, -99.9, 30, 5], pa.float32())
    pq.write_table(pa.table({"time": HOURS.split("|"), "shop": values}), site.folder / "p.parquet")
    profile = KW | {"file": "p.parquet"}
    assert drawn(site.build({}, profile | {"missing": [-99.9]})) == [10, 10, 30, 5]
    with pytest.raises(InputError, match="may mark a missing value"):
        site.build({}, profile)


def test_periods_are_not_taken_for_seconds(site):
    index = pd.period_range("2026-06-01", periods=4, freq="60min", name="time")
    pd.DataFrame({"shop": DAY}, index).to_parquet(site.folder / "p.parquet")
    with pytest.raises(InputError, match=r"periods.*step_s"):
        site.build({}, KW | {"file": "p.parquet"})
    assert drawn(site.build({}, STEPS | {"file": "p.parquet"})) == DAY


@pytest.mark.parametrize("shop, loads", [("20,", [0, 20, 5]), ("20,7000", [0, 20, 0])])
def test_a_named_power_beats_another_only_if_a_row_has_both(site, shop, loads):
    files = {"b.csv": f"name,rating_kw,P,load_w\nbat,90,,\nshop,,{shop}\nmill,,,5000"}
    (island,) = site.build(files, buses={"file": "b.csv", "load_kw": "P"}).islands
    assert [bus.load_kw for bus in island.buses] == loads


def test_a_row_of_units_counts_under_a_named_column(site):
    files = {"b.csv": "name,rating_kw,P\n,kW,W\nbat,90,\nshop,,20000\nmill,,5000"}
    with pytest.raises(InputError, match="'P' is in w, and load_kw is not"):
        site.build(files, buses={"file": "b.csv", "load_kw": "P"})
    assert drawn(site.build(files, buses={"file": "b.csv", "load_w": "P"})) == [20] * 4


@pytest.mark.parametrize("scale", [0, 2])
def test_a_load_event_leaves_a_generation_profile_and_its_factor_alone(site, scale):
    files = {
        "buses.csv": BUSES.replace("shop,,10", "shop,,"),
        "p.csv": table("time,shop", HOURS),
        "f.csv": "time,shop\n00:00,0.5",
    }
    profiles = {"drives": "generation"}, {"file": "f.csv", "drives": "load_factor"}
    event = {"at": 120, "do": "load", "island": "shops", "scale": scale}
    built = site.build(files, *profiles, events=[event])
    assert drawn(built) == [-kw / 2 for kw in DAY] and drawn(built, "mill") == [1, *[scale] * 3]


def test_one_value_that_equals_its_heading_is_a_step_with_a_note(site):
    assert drawn(site.build(NUMBERED | {"p.csv": "1\n10\n1\n30\n5"}, STEPS), "1") == [10, 1, 30, 5]
    assert site.noted("line 3 is like the header")


@pytest.mark.parametrize(
    "unit, keys",
    [
        ("W", {"drives": "generation", "multiply": 1.2}),
        ("W", {"multiply": 0.001}),
        ("kW", {"multiply": 1.2}),
        ("kW per unit", {}),
        ("MW", {"drives": "generation", "multiply": 2}),
        ("Wh", {"drives": "generation", "multiply": 4}),
    ],
)
def test_multiply_does_not_hide_the_unit_of_a_heading(site, unit, keys):
    with pytest.raises(InputError, match=f"is in {unit.lower().split()[0]}; give the profile"):
        site.day(table(f"time,P ({unit})", HOURS), columns={"shop": f"P ({unit})"}, **keys)


@pytest.mark.parametrize(
    "heading, whole",
    [("PV (p.u.)", 1), ("pv_pu", 1), ("PV [per unit]", 1), ("pv_per_unit", 1), ("PV (%)", 100)],
)
def test_a_fraction_is_not_taken_for_kilowatts(site, heading, whole):
    def limit_kw(**keys):
        keys |= {"drives": "max_kw", "columns": {"bat": heading}}
        (series,) = site.build({"p.csv": f"time,{heading}\n00:00,{whole / 2}"}, keys).series
        return memoryview(series.values).cast("d")[0]

    fraction = {"multiply": 0.01} if whole == 100 else {}
    with pytest.raises(InputError, match="give the profile a unit"):
        limit_kw(**fraction)
    assert limit_kw(**fraction, unit="scale") == limit_kw(multiply=90 / whole) == 45
    assert not site.notes


@pytest.mark.parametrize(
    "unit, keys, factor",
    [
        ("W", KW | {"multiply": 0.001}, 0.001),
        ("W", {"unit": "w", "multiply": 2}, 0.002),
        ("kWh", KW | {"multiply": 4}, 4),
        ("Wh", KW | {"multiply": 0.004}, 0.004),
        ("kW", {"unit": "scale", "multiply": 0.01}, 0.1),
    ],
)
def test_multiply_converts_the_unit_of_a_heading(site, unit, keys, factor):
    found = site.day(table(f"time,P ({unit})", HOURS), columns={"shop": f"P ({unit})"}, **keys)
    assert found == [factor * value for value in DAY] and not site.notes


@pytest.mark.parametrize(
    "text",
    [
        table("time,shop", HOURS).replace("\n01", "\n# meter swapped on 3 June, 2026\n01"),
        "shop,mill\n10,1\n# since June, 2026\n50,1\n30,1\n5,1",
        "shop\n# 2026\n10\n50\n30\n5",
    ],
)
def test_a_comment_with_a_number_is_no_step(site, text):
    assert site.day(text, **STEPS) == DAY


def test_a_row_that_is_commented_out_is_a_gap_for_its_own_bus(site):
    text = "bus,kw\nshop,10\nmill,1\n# shop,50\nmill,2\nshop,30\nmill,3\nshop,5\nmill,4"
    built = site.build({"p.csv": text}, STEPS | {"bus_column": "bus", "value_column": "kw"})
    assert (drawn(built), drawn(built, "mill")) == ([10, 10, 30, 5], [1, 2, 3, 4])


@pytest.mark.parametrize("other, kw", [("pump", 35), ("3", 17)])
def test_a_number_sign_among_words_begins_an_id(site, other, kw):
    files = {"x.csv": f"id,bus,load_kw\n#1,shop,5\n{other},shop,7\n#2,shop,13\n"}
    assert (
        drawn(site.build(files, buses=["buses.csv", {"file": "x.csv", "ignore": ["id"]}]))
        == [kw] * 4
    )
    assert site.noted("skipped as comments") == (kw == 17)


@pytest.mark.parametrize("spare", ["0.5,", "n/a,0.1"])
def test_a_spare_column_for_the_resistance_may_have_gaps(site, spare):
    text = f"from,to,ohm,ohm_per_km,length_km\nbat,shop,0.1,{spare}\nbat,mill,,0.5,1\n"
    assert ohms(site.build({"lines.csv": text})) == [0.1, 0.5]
    with pytest.raises(InputError, match=r"line 2: (length_km|ohm_per_km)"):
        site.build({"lines.csv": text.replace("shop,0.1", "shop,")})


def test_switches_that_cannot_be_followed_are_mentioned(site):
    files = {
        "line.csv": ",from_bus,to_bus,ohm\n0,bat,shop,0.1\n1,bat,mill,0.3\n",
        "switch.csv": "name,location\nsw1,shed\n",
    }
    assert ohms(site.build(files, lines="line.csv")) == [0.1, 0.3]
    assert site.noted("switch.csv is not read")
    named = {"file": "line.csv", "switches": "switch.csv"}
    with pytest.raises(InputError, match="no column 'bus'"):
        site.build(files, lines=named)
    site.build({"switch.csv": "bus,element,et,closed\nbat,yard,b,True\n"}, lines=named)
    assert site.noted("no bus 'yard'")


def test_a_first_bus_named_like_a_unit_is_a_bus(site):
    files = {
        "buses.csv": BUSES.replace("\n", "\ns,-,-\n", 1),
        "lines.csv": "from,to,ohm\nbat,s,0.1\ns,shop,0.1\ns,mill,0.1\n",
    }
    assert drawn(site.build(files), "s") == [0] * 4


@pytest.mark.parametrize("text", ["00:00,0\n02:00,0", "00:00,0\n06:00,5"])
def test_a_load_of_nothing_leaves_the_generation(site, text):
    built = site.build({"buses.csv": BOTH, "p.csv": f"time,mill\n{text}"}, KW | {"drives": "load"})
    assert drawn(built, "mill") == [-4] * 4


ROOF = {"buses.csv": BUSES.replace("mill,,1", "mill,,"), "g.csv": "time,mill\n00:00,8"}
SUN = {"file": "g.csv", "drives": "generation"}


@pytest.mark.parametrize("name, kw", [("all", -8), ("mill", -4)])
def test_a_factor_scales_a_generation_profile_only_by_name(site, name, kw):
    files = ROOF | {"p.csv": f"time,{name}\n00:00,0.5"}
    assert drawn(site.build(files, {"drives": "load_factor"}, SUN), "mill") == [kw] * 4


def test_a_factor_for_all_scales_the_load_that_a_profile_gives_a_generating_bus(site):
    files = {"buses.csv": BOTH, "p.csv": "time,all\n00:00,0.5", "q.csv": "time,mill\n00:00,20"}
    built = site.build(files, {"drives": "load_factor"}, KW | {"file": "q.csv", "drives": "load"})
    assert drawn(built, "mill") == [6] * 4


def test_a_load_event_does_not_erase_generation_that_starts_at_nothing(site):
    events = [{"at": 100, "do": "load", "nodes": ["shops/mill", "shops/shop"], "scale": 1.5}]
    built = site.build(ROOF, SUN, events=events)
    assert (drawn(built, "mill"), drawn(built)) == ([-8] * 4, [10, 15, 15, 15])


@pytest.mark.parametrize("profiles", [[SUN], [{"drives": "load_factor"}, SUN]], ids=["", "factor"])
def test_nor_does_one_that_is_injected(site, profiles):
    files = ROOF | {"p.csv": "time,mill\n00:00,1"}
    built, wanted = site.build(files, *profiles), {"do": "load", "island": "shops", "scale": 1.5}
    event = resolve.injected(wanted, built, 100, Place("inject"))
    built = resolve.extended(built, event)
    assert (drawn(built, "mill"), drawn(built)) == ([-8] * 4, [10, 15, 15, 15])


@pytest.mark.parametrize("injected", [False, True])
@pytest.mark.parametrize("load", [0, -1, 1])
def test_a_load_event_for_a_whole_island_scales_no_generation(site, load, injected):
    files = {"buses.csv": BOTH.replace("mill,,,4", f"mill,,{load},4")}
    wanted = {"do": "load", "island": "shops", "scale": 2}
    built = site.build(files, events=[] if injected else [wanted | {"at": 100}])
    built = scenario.loads(scenario.dumps(built))
    if injected:
        built = resolve.extended(built, resolve.injected(wanted, built, 100, Place("inject")))
    assert drawn(built, "mill") == [load - 4, *[2 * load - 4] * 3]
    assert drawn(built) == [22, 52, 52, 52]


@pytest.mark.parametrize("drives", ["load", "load_factor"])
def test_nor_does_a_column_for_all_that_is_added_to_an_expanded_scenario(site, drives):
    expanded = scenario.to_dict(site.build({"buses.csv": BOTH, "p.csv": "time,all\n0,2"}))
    tables = expanded | {"profile": [{"file": "p.csv", "drives": drives}]}
    built = scenario.from_dict(tables, base=site.folder)
    assert (drawn(built, "mill"), drawn(built)) == ([-4] * 4, [52] * 4)


@pytest.mark.parametrize("beside", [[], [{"file": "all.csv"}]], ids=["alone", "beside all"])
@pytest.mark.parametrize("nodes, kw", [({"nodes": ["shops/mill"]}, -2), ({"island": "shops"}, -4)])
def test_a_negative_load_under_a_generation_profile_is_generation(site, beside, nodes, kw):
    files = {"buses.csv": BOTH.replace("mill,,,4", "mill,,-4,"), "p.csv": "time,shop\n0,1"}
    tables = scenario.to_dict(site.build(files))
    (site.folder / "sun.csv").write_text("time,mill\n0,4")
    (site.folder / "all.csv").write_text("time,all\n0,2")
    tables["profile"] = [{"file": "sun.csv", "drives": "generation"}, *beside]
    tables["event"] = [{"at": 100, "do": "load", "scale": 0.5} | nodes]
    assert drawn(scenario.from_dict(tables, base=site.folder), "mill") == [-4, kw, kw, kw]


def test_a_shortened_scenario_means_the_same_when_it_is_read_again(site):
    files = {"buses.csv": BOTH, "p.csv": "time,mill\n00:00,2"}
    events = [{"at": 100, "do": "load", "island": "shops", "scale": 2}]
    whole = site.build(files, KW | {"drives": "load", "at": 399}, events=events)
    short = scenario.from_dict(scenario.to_dict(whole), rounds=390)
    again = scenario.from_dict(scenario.to_dict(short))
    assert again == short and drawn(again, "mill") == [-4] * 4


def test_a_shortened_scenario_keeps_a_constant_current_beside_a_generation(site):
    buses = "name,rating_kw,load_a,generation_kw\nbat,90,,\nshop,,50,\nmill,,-20,4"
    files = {"buses.csv": buses, "p.csv": "time,mill\n00:00,2"}
    whole = site.build(files, KW | {"drives": "load", "at": 399})
    short = scenario.from_dict(scenario.to_dict(whole), rounds=390)
    assert [drawn(short, "mill"), drawn(whole, "mill")] == [[-11.6] * 4] * 2
    assert scenario.from_dict(scenario.to_dict(short)) == short
