"""Tables that were once misread in silence, or refused for nothing."""

import tracemalloc
from datetime import timedelta

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import gridsieve
from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.scenario.conditions import conditions

BUSES = "name,rating_kw,load_kw\nbat,90,\nshop,,10\nmill,,1\n"
LINES = "from,to,ohm\nbat,shop,0.1\nbat,mill,0.1\n"
BOTH = "name,rating_kw,load_kw,generation_kw\nbat,90,,\nshop,,30,8\nmill,,,4\n"
HOURLY = {"file": "p.csv", "compress": 3600}  # an hour is 100 rounds
KW = {"unit": "kw"}
DAY = [10, 50, 30, 5]


class Site:
    def __init__(self, folder):
        self.folder, self.notes = folder, []

    def build(self, files, *profiles, events=(), **island):
        for name, text in ({"buses.csv": BUSES, "lines.csv": LINES} | files).items():
            (self.folder / name).write_text(text)
        island = {"name": "shops", "buses": "buses.csv", "lines": "lines.csv"} | island
        profiles = [HOURLY | profile for profile in profiles]
        data = {"rounds": 400, "island": [island], "profile": profiles, "event": events}
        return scenario.from_dict(data, base=self.folder, notify=self.notes.append)

    def day(self, text, **keys):
        return drawn(self.build({"p.csv": text}, keys))

    def noted(self, words):
        return any(words in note for note in self.notes)


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def drawn(built, bus="shop"):
    """A bus's net kW in the middle of each of four hours."""
    (island,) = built.islands
    loads = conditions(built, island, 0, built.rounds).load_kw
    return pytest.approx(loads[50::100, island.points.index(f"shops/{bus}")].tolist())


def table(heading, times, values=DAY, separator=","):
    rows = zip(times.split("|"), values, strict=True)
    return "\n".join([heading, *(f"{time}{separator}{value}" for time, value in rows)])


HOURS = "00:00|01:00|02:00|03:00"
SUN = {"drives": "generation", "columns": {"shop": "roof"}}


@pytest.mark.parametrize(
    "profiles, net",
    [
        ([SUN], [30, 26, 22, 28]),
        ([KW | {"columns": {"shop": "use"}}], [2, 42, 22, -3]),
        ([SUN, KW | {"columns": {"shop": "use"}}], [10, 46, 22, 3]),
        ([{"columns": {"all": "times"}}], [22, 52, 7, 22]),
        ([SUN, {"columns": {"shop": "times"}, "drives": "load_factor"}], [30, 56, 7, 28]),
    ],
)
def test_load_and_generation_at_one_bus_are_kept_apart(site, profiles, net):
    text = table("time,roof,use,times", HOURS, ["0,10,1", "4,50,2", "8,30,0.5", "2,5,1"])
    profiles = [profile | {"time": "time"} for profile in profiles]
    built = site.build({"buses.csv": BOTH, "p.csv": text}, *profiles)
    assert drawn(built) == net
    assert drawn(built, "mill") == [-4] * 4
    assert scenario.loads(scenario.dumps(built)) == built


def test_a_bus_that_only_generates_can_be_scaled_or_be_given_a_load(site):
    halve = [{"at": 100, "do": "load", "nodes": ["shops/mill", "shops/shop"], "scale": 0.5}]
    built = site.build({"buses.csv": BOTH}, events=halve)
    assert (drawn(built, "mill"), drawn(built)) == ([-4, -2, -2, -2], [22, 7, 7, 7])
    files = {"buses.csv": BOTH, "p.csv": table("time,mill", HOURS)}
    assert drawn(site.build(files, KW | {"drives": "load"}), "mill") == [6, 46, 26, 1]
    assert drawn(site.build(files, {}), "mill") == [-40, -200, -120, -20]
    with pytest.raises(InputError, match="may be net of the bus's generation_kw"):
        site.build(files | {"p.csv": "time,shop\n00:00,5\n01:00,-3"}, KW)


def test_the_plant_draws_the_load_less_the_generation(site, tmp_path):
    built = site.build({"buses.csv": BOTH, "p.csv": table("time,roof", HOURS, [0, 4, 8, 2])}, SUN)
    plant = gridsieve.run(built, engine="virtual", out=tmp_path / "run").frame("plant")
    given = (90 * plant.voltage * plant.share).to_numpy()[50::100]
    assert given == pytest.approx([26, 22, 18, 24], rel=0.04)


@pytest.mark.parametrize(
    "text, keys",
    [
        (table("Time (hours),shop", "0|1|2|3"), {}),
        (table("Elapsed [min],shop", "0|60|120|180"), {"time": "Elapsed [min]"}),
        (table("Time (hours),shop", "0|60|120|180"), {"time_unit": "min"}),
        (table("time,shop\nh,kW", "0|1|2|3"), {}),
        (table("time,shop\n,[kW]", HOURS), {}),
        (table("time,shop\nh,-", "0|1|2|3"), {}),
        (table("time,shop", "0|100|200|300"), {"time_format": "%H%M"}),
        (table("time,shop", "2100|2200|2300|2400"), {"time_format": "%H%M"}),
        (table("Date,2026-03-02\ntime,shop", HOURS), {}),
        (table(",shop", "|".join(f"2026-06-10 0{hour}:00:00" for hour in range(4))), {}),
        (table(",shop", "0 days 23:00:00|1 days 00:00:00|1 days 01:00:00|1 days 02:00:00"), {}),
        (
            table(
                "time,shop",
                "|".join(f"2026-10-25 0{t}" for t in ("1 CEST", "2 CEST", "2 CET", "3 CET")),
            ),
            {"time_format": "%Y-%m-%d %H %Z", "timezone": "Europe/Oslo"},
        ),
        (
            table("time,shop", "|".join(f"2026-03-29 0{hour} UTC" for hour in range(4))),
            {"time_format": "%Y-%m-%d %H %Z", "timezone": "Europe/Oslo"},
        ),
        (table("time,shop", HOURS).replace("\n01", "\n#00:30,99\n01"), {}),
    ],
)
def test_times_as_others_write_them(site, text, keys):
    assert site.day(text, **KW, **keys) == DAY


SPRING = "|".join(f"2026-03-29 0{hour}:00" for hour in (0, 1, 3, 4))
THOUSANDS = ["9.000", "25.000", "12.000", "4.000"]


@pytest.mark.parametrize(
    "text, keys, message",
    [
        (table("time,shop", "0|1|2|3"), {}, "hours or days.*time_unit"),
        (table("time,shop", "0|0.25|0.5|0.75"), {}, "hours or days.*time_unit"),
        (table("Zeit (Std),shop", "0|1000|2600|3000"), {"time": "Zeit (Std)"}, "time_unit"),
        (table(",shop", "0|1|2|3"), {}, "row numbers; give step_s"),
        (table("time,shop", "0|100|200|300"), {"compress": 1}, "clock times"),
        (table("Hour,shop", "8.30|8.45|9.00|9.15"), {}, "clock times"),
        (table("Time (mm:ss),shop", HOURS), {"time": "Time (mm:ss)"}, "%M:%S"),
        ("date,time,shop\n2026-03-02,08.00,1\n2026-03-02,08.15,2", {}, '"%Y-%m-%d %H.%M"'),
        (table("time,shop", SPRING), {}, "line 4.*daylight saving begins.*timezone"),
        (
            table("time;shop", HOURS.replace(":", "."), THOUSANDS, ";"),
            {"time_format": "%H.%M", "unit": "w"},
            "two ways.*decimal",
        ),
        (table("time\tshop", HOURS, THOUSANDS, "\t"), {"unit": "w"}, "two ways.*decimal"),
        (table("time,all (%)", HOURS), {}, "multiply = 0.01"),
        (table("time,P (kW)", HOURS), {"columns": {"shop": "P (kW)"}}, 'unit = "kw"'),
        (table("time,I (A) mean", HOURS), {"columns": {"shop": "I (A) mean"}}, "a unit, and"),
        (table("time,shop\n,W", HOURS), {}, 'unit = "w"'),
        (table("day,shop", "Mon|Tue|Wed|Total"), {"step_s": 3600}, "line 5.*totals"),
        (table("time,shop", "00:00|01:00|02:00|"), {"step_s": 3600}, "line 5.*totals"),
        ("shop\n-\n10\n30", {"step_s": 3600}, "line 2: write NaN"),
        ("shop\n10\n\n30\n5", {"step_s": 3600}, "line 3 is empty.*NaN"),
        ("time,shop\n00:00,1\n#N/A,#N/A\n02:00,2", {}, "line 3: time"),
    ],
)
def test_a_profile_that_reads_in_two_ways_is_refused_with_its_key(site, text, keys, message):
    with pytest.raises(InputError, match=message):
        site.day(text, **keys)


def test_the_keys_in_those_refusals_settle_them(site):
    assert site.day(table("time,shop", SPRING), **KW, timezone="Europe/Oslo") == DAY
    assert site.day(table("time,shop", SPRING), **KW, timezone="UTC") == [10, 50, 50, 30]
    assert site.day(table("time,all (%)", HOURS), multiply=0.01) == [1, 5, 3, 0.5]
    assert site.day(table("time,shop", "0|1|2|3"), **KW, time_unit="s") == [5] * 4
    assert site.noted("passed over 3 of 4 rows")


@pytest.mark.parametrize("gap", [",", "#N/A,#N/A", "#20,2", "# 20,2", '"",""'])
def test_a_row_without_values_keeps_its_step(site, gap):
    assert site.day(f"shop,mill\n10,1\n{gap}\n30,3\n40,4\n,\n", **KW, step_s=3600) == [
        10,
        10,
        30,
        40,
    ]
    assert site.noted("the value before holds")


@pytest.mark.parametrize("gap", ["#N/A", '""'])
def test_a_gap_in_a_table_of_one_column_keeps_its_step(site, gap):
    assert site.day(f"shop\n10\n{gap}\n30\n40\n", **KW, step_s=3600) == [10, 10, 30, 40]


def test_an_empty_first_row_keeps_its_step_too(site):
    assert site.day("shop,mill\n,\n20,2\n30,3\n40,4\n", **KW, step_s=3600) == [10, 20, 30, 40]


def test_an_unlabelled_sum_at_the_end_is_pointed_out(site):
    site.day("shop\n10\n50\n30\n90", **KW, step_s=3600)
    assert site.noted("line 5 is the sum")


@pytest.mark.parametrize(
    "text", [",1\n0,1\n1,2\n2,1\n3,0", "1\n1\n2\n1\n0", "Loads\n,1\n0,1\n1,2\n2,1\n3,0"]
)
def test_numbers_that_name_buses_are_not_taken_for_the_header(site, text):
    files = {
        "buses.csv": "name,rating_kw,load_kw\n0,90,\n1,,10\n2,,1\n",
        "lines.csv": "from,to,ohm\n0,1,0.1\n0,2,0.1\n",
        "p.csv": text,
    }
    built = site.build(files, KW | {"step_s": 3600})
    assert (drawn(built, "1"), drawn(built, "2")) == ([1, 2, 1, 0], [1] * 4)


@pytest.mark.parametrize(
    "text, keys",
    [
        (table("time,oven,lights", HOURS, ["5,2", "60,", "40,", "5,3"]), {}),
        (
            table(
                "time,id,kw",
                f"{HOURS}|00:00|03:00",
                [*["oven,5", "oven,60", "oven,40", "oven,5"], "lights,2", "lights,3"],
            ),
            {"bus_column": "id", "value_column": "kw"},
        ),
    ],
)
def test_each_part_of_a_sum_holds_by_itself(site, text, keys):
    assert site.day(text, **KW, **keys, columns={"shop": ["oven", "lights"]}) == [7, 62, 42, 8]


def test_a_part_of_a_sum_that_begins_late_takes_nothing_from_the_others(site):
    text = table("time,a,b", HOURS, ["5,", "6,", "7,1", "8,"])
    assert site.day(text, **KW, columns={"shop": ["a", "b"]}) == [5, 6, 8, 9]
    assert site.noted("0 until its first value")


def test_a_glob_is_for_the_names_of_buses(site):
    built = site.build({"p.csv": "time,kw\n00:00,6"}, KW | {"columns": {"shop*": "kw"}})
    assert [series.nodes for series in built.series] == [["shops/shop"]]


def test_counted_times_that_begin_apart_are_lined_up_or_refused(site):
    files = {"p.csv": "timestamp,shop\n1772409600,7", "q.csv": "timestamp,mill\n1772416800,30"}
    with pytest.raises(InputError, match='give both start = "1772409600"'):
        site.build(files, KW, KW | {"file": "q.csv"})
    start = KW | {"start": "1772409600"}
    assert drawn(site.build(files, start, start | {"file": "q.csv"}), "mill") == [1, 1, 30, 30]
    site.build(files | {"q.csv": "time,mill\n06:00,30"}, KW, KW | {"file": "q.csv"})
    assert site.noted("each begins in round 0")


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_parquet_s_durations_bytes_and_lists(site, unit):
    columns = {
        "time": pa.array([timedelta(hours=hour) for hour in range(4)], pa.duration(unit)),
        "logger": [b"\xff\xfe"] * 4,
        "tags": [["a"]] * 4,
        "shop": DAY,
    }
    pq.write_table(pa.table(columns), site.folder / "p.parquet")
    assert drawn(site.build({}, KW | {"file": "p.parquet"})) == DAY
    assert site.noted("ignored the columns 'logger', 'tags'")
    with pytest.raises(InputError, match="'logger' holds neither text nor numbers"):
        site.build({}, KW | {"file": "p.parquet", "columns": {"shop": "logger"}})


@pytest.mark.parametrize("kind", ["csv", "parquet"])
@pytest.mark.parametrize(
    "index",
    [
        pd.date_range("2026-06-10", periods=4, freq="h"),
        pd.date_range("2026-03-29", periods=4, freq="h", tz="Europe/Oslo"),
        pd.timedelta_range(0, periods=4, freq="h"),
    ],
)
def test_a_time_series_as_pandas_saves_it(site, index, kind):
    getattr(pd.DataFrame({"shop": DAY}, index), f"to_{kind}")(site.folder / f"p.{kind}")
    assert drawn(site.build({}, KW | {"file": f"p.{kind}"})) == DAY
    assert not site.notes


def ohms(built):
    return [line.ohm for line in built.islands[0].lines]


def test_a_named_column_beats_a_usual_one(site):
    files = {"lines.csv": "from,to,R (ohm),Hot\nbat,shop,0.1,120\nbat,mill,0.1,120\n"}
    assert ohms(site.build(files, lines={"file": "lines.csv", "milliohm": "Hot"})) == [0.12] * 2
    assert site.noted("ignored the columns 'R (ohm)'")
    files = {"lines.csv": "from,to,ohm_per_km,length_km,laid\nbat,shop,1,1,80\nbat,mill,1,1,90\n"}
    assert ohms(site.build(files, lines={"file": "lines.csv", "length_m": "laid"})) == [0.08, 0.09]


def test_two_columns_for_the_resistance_must_agree(site):
    text = "from,to,ohm,ohm_per_km,length_m\nbat,shop,0.1,0.5,200\nbat,mill,,0.5,100\n"
    assert ohms(site.build({"lines.csv": text})) == [0.1, 0.05]
    with pytest.raises(InputError, match="line 2: ohm and ohm_per_km disagree"):
        site.build({"lines.csv": text.replace("200", "400")})


@pytest.mark.parametrize("heading", ["cables", "Circuits"])
def test_only_parallel_divides_a_resistance(site, heading):
    files = {"lines.csv": f"from,to,ohm,{heading}\nbat,shop,0.1,2\nbat,mill,0.1,1\n"}
    with pytest.raises(InputError, match=f"parallel = '{heading}'.*ignore"):
        site.build(files)
    assert ohms(site.build(files, lines={"file": "lines.csv", "parallel": heading})) == [0.05, 0.1]
    assert ohms(site.build(files, lines={"file": "lines.csv", "ignore": [heading]})) == [0.1, 0.1]


def test_scaling_is_for_every_kind_of_load(site):
    text = "name,rating_kw,load_ohm,scaling\nbat,90,,\nshop,,7.22,0.5\nmill,,7.22,0\n"
    built = site.build({"buses.csv": text})
    assert (drawn(built), drawn(built, "mill")) == ([10] * 4, [0] * 4)
    with pytest.raises(InputError, match="is in %"):
        site.build({"buses.csv": text.replace("scaling", "Scaling (%)")})


def test_a_row_of_units_is_skipped_if_they_are_the_headings_own(site):
    assert drawn(site.build({"buses.csv": BUSES.replace("\n", "\n-,kW,kW\n", 1)})) == [10] * 4
    with pytest.raises(InputError, match="'load_kw' is in w"):
        site.build({"buses.csv": BUSES.replace("\n", "\n-,kW,W\n", 1)})


def test_a_row_that_is_commented_out_is_skipped_and_a_quoted_name_is_not(site):
    built = site.build({"buses.csv": BUSES + "#old,,5\n", "lines.csv": LINES + "#shop,mill,1\n"})
    assert (len(built.islands[0].buses), len(built.islands[0].lines)) == (3, 2)
    assert site.noted("skipped as comments: line 5")
    built = site.build({"buses.csv": BUSES + '"#1",,5\n', "lines.csv": LINES + "#1,mill,1\n"})
    assert drawn(built, "#1") == [5] * 4


def test_pandapower_s_switches_are_followed_or_asked_about(site):
    files = {
        "buses.csv": BUSES + "yard,,2\n",
        "line.csv": ",from_bus,to_bus,ohm\n0,bat,shop,0.1\n4,shop,mill,0.2\n7,bat,mill,0.3\n",
        "switch.csv": "bus,element,et,closed\nshop,4,l,False\nbat,0,l,True\nbat,yard,b,True\n",
    }
    with pytest.raises(InputError, match=r'switches = "switch\.csv"'):
        site.build(files, lines="line.csv")
    lines = {"file": "line.csv", "switches": "switch.csv"}
    assert ohms(site.build(files, lines=lines)) == [0.1, 0.3, 1e-6]
    assert ohms(site.build({}, lines=lines | {"switches": ""})) == [0.1, 0.2, 0.3]


@pytest.mark.parametrize("name, off, on", [("weight", 0, 1), ("in_service", False, True)])
def test_an_edge_that_a_graphml_key_s_default_puts_out_is_no_link(site, name, off, on):
    text = (
        f'<graphml><key id="w" for="edge" attr.name="{name}"><default>{off}</default></key><graph>'
        f'<edge source="a" target="b"><data key="w">{on}</data></edge><edge source="a" target="c"/>'
        "</graph></graphml>"
    )
    files = {
        "buses.csv": "name,rating_kw\na,9\nb,9\nc,9\n",
        "lines.csv": "from,to,ohm\na,b,1\nb,c,1\n",
        "k.graphml": text,
    }
    assert site.build(files, links="k.graphml").islands[0].links == [("a", "b")]


def test_a_table_far_past_the_limit_is_refused_before_it_is_built(site):
    files = {"buses.csv": "name,rating_kw\n" + "bus,1\n" * 600_000}
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match=r"100,000 rows; the limit is 1,024 buses"):
            site.build(files)
        assert tracemalloc.get_traced_memory()[1] < 150e6
    finally:
        tracemalloc.stop()
    pq.write_table(pa.table({"from": ["a"] * 200_000}), site.folder / "l.parquet")
    with pytest.raises(InputError, match="100,000 rows"):
        site.build({}, lines="l.parquet")


@pytest.mark.parametrize(
    ("times", "format", "hours"),
    [
        ("Mon 06:00|Sat 08:00", "%a %H:%M", 122),
        ("28.02. 23:00|29.02. 01:00|01.03. 00:00", "%d.%m. %H:%M", 25),
        ("01.07. 23:00|02.07. 01:00", "%d.%m. %H:%M", 2),
    ],
)
def test_times_without_a_year_keep_their_days(site, times, format, hours):
    rows = "".join(f"{time},{at + 1}\n" for at, time in enumerate(times.split("|")))
    keys = {"time_format": format, "timezone": "Europe/Oslo", "compress": 360_000}
    (series,) = site.build({"p.csv": f"time,shop\n{rows}"}, keys).series
    assert memoryview(series.rounds).cast("i")[-1] == hours


def test_times_without_a_year_are_refused_where_the_clocks_may_change(site):
    with pytest.raises(InputError, match="depends on the year"):
        text = "time,shop\n29.03. 01:00,1\n29.03. 03:00,2\n"
        site.day(text, time_format="%d.%m. %H:%M", timezone="Europe/Oslo")


@pytest.mark.parametrize("heading", ["P-", "-P", "P"])
def test_a_heading_with_another_sign_is_another_column(site, heading):
    with pytest.raises(InputError, match=r"column.*P\+"):
        site.day(f"time,{heading}\n00:00,1\n01:00,2\n", columns={"shop": "P+"})


def test_a_large_table_may_have_a_space_before_a_quote(site):
    rows = "".join(f'{at}, "shop", {DAY[at // 3600 % 4]}\n' for at in range(20_000))
    assert len(rows) > 2**18
    assert site.day(f"time,bus,kw\n{rows}", bus_column="bus", value_column="kw", **KW) == DAY


@pytest.mark.parametrize("drives", ["load", "generation", "load_factor"])
def test_a_profile_means_the_same_in_an_expanded_scenario(site, drives):
    files = {"buses.csv": BOTH, "p.csv": table("time,mill", HOURS, [1, 2, 3, 1])}
    profile = HOURLY | {"drives": drives} | ({} if drives == "load_factor" else KW)
    expanded = scenario.to_dict(site.build(files)) | {"profile": [profile]}
    assert scenario.from_dict(expanded, base=site.folder) == site.build(files, profile)


def test_a_load_that_is_written_into_an_expanded_scenario_follows_its_island(site):
    built = site.build({"buses.csv": BOTH})
    built.islands[0].buses[-1].load_kw = 20
    double = {"at": 100, "do": "load", "island": "shops", "scale": 2}
    edited = scenario.from_dict(scenario.to_dict(built) | {"event": [double]})
    assert drawn(edited, "mill") == [20, 40, 40, 40]
