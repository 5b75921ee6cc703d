"""Tables with one plain reading, which a guard against another table's misreading must let pass."""

import pytest
from test_misread_tables import BOTH, BUSES, DAY, HOURS, KW, Site, drawn, ohms, table

from gridsieve.errors import InputError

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


@pytest.mark.parametrize(
    "head",
    [
        "Loads, kW\n1,2",
        "# Loads\n1",
        pytest.param(
            "Loads\n1",
            marks=pytest.mark.xfail(
                strict=True, raises=InputError, reason="the title is taken for the header"
            ),
        ),
    ],
)
def test_a_title_above_numbered_buses(site, head):
    rows = [f"{kw},1" if "," in head else str(kw) for kw in DAY]
    assert drawn(site.build(NUMBERED | {"p.csv": "\n".join([head, *rows])}, STEPS), "1") == DAY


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
