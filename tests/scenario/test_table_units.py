"""A table's units are read, or refused with advice that works when it is followed."""

import re
import tomllib
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_misread_tables import DAY, HOURS, KW, Site, drawn, ohms, table

from gridsieve.errors import InputError

SUN = {"drives": "generation"}


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def advice(refusal):
    """The keys that a refusal gives first, as a user would paste them."""
    first = re.split(r", or | or (?=\")|, and if not", str(refusal.value))[0]
    pairs = re.findall(r'\w+ = (?:"[^"]*"|\[.*?\]|[\d.e+-]+)', first)
    return tomllib.loads("\n".join(pairs))


def followed(site, text, **keys):
    with pytest.raises(InputError) as refusal:
        site.day(text, **keys)
    return site.day(text, **keys | advice(refusal))


@pytest.mark.parametrize(
    "heading, in_a_kw",
    [
        ("Roof:ElectricityProduced [J](Hourly)", 3.6e6),
        ("Energy (MJ)", 3.6),
        ("energy_j", 3.6e6),
        ("kWhDelivered", 1),
        ("Energy (W·h)", 1000),
        ("Heat (kBtu)", 3.412142),
        ("Heat [Btu/h]", 3412.142),
        ("Output (MWac)", 0.001),
        ("Output MWdc", 0.001),
        ("P_MWe", 0.001),
        ("Load (GW)", 1e-6),
        ("power_mW", 1e6),
        ("Leistung / W", 1000),
        ("P [\u041c\u0412\u0442]", 0.001),
        ("PeakW", 1000),
        ("Pump (A) MW", 0.001),
        ("Roof kW (W)", 1000),
    ],
)
@pytest.mark.parametrize("keys, sign", [({}, 1), (SUN, -1)], ids=["load", "generation"])
def test_the_advice_for_another_unit_gives_the_true_power(site, heading, in_a_kw, keys, sign):
    text = table(f"time,{heading}", HOURS, [kw * in_a_kw for kw in DAY])
    found = followed(site, text, columns={"shop": heading}, **keys)
    wanted = [kw if sign > 0 else 10 - kw for kw in DAY]
    assert found.expected == pytest.approx(wanted, abs=1e-3)
    assert not site.notes


def test_an_energy_is_that_of_one_row(site):
    text = table("time,E (kWh)", "00:00|00:15|00:30|00:45", [kw / 4 for kw in DAY])
    assert followed(site, text, columns={"shop": "E (kWh)"}, compress=900) == DAY


@pytest.mark.parametrize(
    "heading",
    [
        *("Motor (hp)", "Q (kvar)", "q_mvar", "GHI (W/m²)", "GHI W m-2", "U (V)", "I (mA)"),
        *("current_a", "Charge (Ah)", "T (°C)", "Gas [therm]", "Fuel (gal/h)", "Load [foo]"),
        *("Load (kX)", "P (0.1 kW)", "P (kW x100)", "PV (kW/kWp)", "Load (\u5343\u74e6)"),
        *("Last in Kilowattstunden", "Carga (kilovatios)", "Charge (mégawatts)", "I (ampères)"),
        *("Load (amp hours)", "Load (thousands)", "Load (thousands of kW)", "kW in tenths"),
        *("P (x0.1 kW)", "P (kW \u00d70.1)", "P ('000 kW)", "P (10^3 kW)", "P (10³ kW)"),
        *("P (kW 000s)", "P [kW*1e-3]", "P in 1000 kW", "P (kW x10^-2)", "P (1 000 kW)"),
        *("P (kW·10³)", "P (10³·kW)", "P (kW 10^3)", "P (kW·1000)", "P (kW)*1000", "P (kW 0.1)"),
        *("x0.5 kW", "P (x0.5 kW)", "P (kW) x 0.5", "L1\u00d70.25 kW", "P (kW*2)", "P (kW/4)"),
        *("P (2x kW)", "P (x2.5 kW)", "P [0.25 kW/bit]", "Load TWh", "energy_twh", "Load dBm"),
        *("PV (thousand kW)", "PV (million kilowatts)", "PV (kW) 000"),
        *("Load (terawatts)", "Load (TWh)", "Load (deciwatts)", "Load (dBm)", "Gas (decatherms)"),
        *("Load (kilovoltamperes)", "Load (coulombs)", "Heat (British thermal units)", "E (ktoe)"),
        *("Chiller (tons of refrigeration)", "Work (foot-pounds)", "E (tonnes of oil equivalent)"),
    ],
)
def test_a_unit_that_is_no_power_or_is_unknown_is_not_taken_for_kilowatts(site, heading):
    text, keys = table(f"time,{heading}", HOURS), SUN | {"columns": {"shop": heading}}
    with pytest.raises(InputError, match="is in"):
        site.day(text, **keys)
    assert site.day(text, **keys, **KW) == [10 - kw for kw in DAY] and site.noted("is in")


@pytest.mark.parametrize(
    "heading",
    [
        *("Pump (B)", "Pump (north)", "Roof (SW)", "Load (avg)", "Load (L1)", "Load (15 min)"),
        *("Load (min)", "Shop [Main]", "Shop [2]", "HP load", "shop_hp", "MV feeder", "Block J"),
        *("Feeder 11 kV", "Import/Export", "Shop (A/C)", "WH north", "Load (HVAC)", "Boston MA"),
        *("Load (microwave)", "Load (megastore)", "Load (lamps)", "Load (barn)", "Load (yard)"),
        *("PWH", "pwh", "TWH 2", "DBW-1"),
        *("Load (kitchen)", "Load (Furlongs)"),  # a farm, or a unit: nothing in the table says
    ],
)
def test_a_word_that_is_part_of_a_name_is_no_unit(site, heading):
    text = table(f"time,{heading}", HOURS, [1, 2, 3, 4])
    assert site.day(text, columns={"shop": heading}) == [10, 20, 30, 40] and not site.notes


@pytest.mark.parametrize(
    "heading",
    [
        *("P (10 kW)", "Load [100 W]", "P (x1000)", "roof [/100]", "P (kW) scale 0.1"),
        *("roof, scaled by 10", "kW factor: 0.5", "P (kW, multiplier=40)"),
    ],
)
def test_a_scale_is_refused_until_the_profile_has_a_unit(site, heading):
    text, keys = table(f'time,"{heading}"', HOURS), SUN | {"columns": {"shop": heading}}
    with pytest.raises(InputError, match="no known unit"):
        site.day(text, **keys)
    assert site.day(text, **keys, **KW, multiply=0.1) == [10 - kw / 10 for kw in DAY]


@pytest.mark.parametrize("letter", "ABJVW")
def test_a_letter_in_brackets_hides_no_unit(site, letter):
    heading = f"Pump ({letter}) kW"
    text, keys = table(f"time,{heading}", HOURS), {"columns": {"shop": heading}}
    assert followed(site, text, **keys, multiply=1.1) == [1.1 * kw for kw in DAY]
    assert site.day(text, **keys, **SUN) == [10 - kw for kw in DAY] and not site.notes


def test_a_multiply_does_not_make_a_multiple_of_amperes_unasked(site):
    text, keys = table("time,I (A)", HOURS), {"columns": {"shop": "I (A)"}, "multiply": 0.38}
    with pytest.raises(InputError, match="is in a"):
        site.day(text, **keys)
    assert site.day(text, **keys, **KW) == [0.38 * amperes for amperes in DAY] and not site.notes


def test_the_advice_for_a_factor_is_a_unit_that_a_factor_may_have(site):
    keys = {"columns": {"shop": "P (kW)"}, "drives": "load_factor", "multiply": 0.1}
    assert site.day(table("time,P (kW)", HOURS), **keys) == DAY


WATTS = [1000 * kw for kw in DAY]
LONG = {"bus_column": "tag", "value_column": "value"}


@pytest.mark.parametrize(
    "text, keys",
    [
        (table("time,tag,Unit,value", HOURS, [f"shop,W,{w}" for w in WATTS]), LONG),
        (table("time,tag,_measurement,value", HOURS, [f"shop,W,{w}" for w in WATTS]), LONG),
        (
            table("time,tag,value", HOURS, [f"sensor.power_w,{w}" for w in WATTS]),
            LONG | {"columns": {"shop": "sensor.power_w"}},
        ),
        (table("time,UOM,shop", HOURS, [f"W,{w}" for w in WATTS]), {}),
        (table('"TOA5","yard"\nTIMESTAMP,shop\nTS,W\n,Avg', HOURS, WATTS), {}),
        (table("time,shop\n,Meter 7\nhh:mm,[W]", HOURS, WATTS), {}),
        (table("time,shop\n,kWh", HOURS), {}),
        (table("time,shop\n,Power (W)", HOURS, WATTS), {}),
    ],
)
def test_a_unit_counts_wherever_the_table_has_it(site, text, keys):
    assert followed(site, text, **keys) == DAY


def test_rows_in_two_units_are_refused(site):
    with pytest.raises(InputError, match="in w and kw"):
        site.day("time,tag,unit,value\n0,shop,W,900\n3600,shop,kW,2", **LONG, **KW)


def test_rows_of_labels_without_a_unit_are_skipped(site):
    assert site.day(table("TIMESTAMP,shop\n,Avg", HOURS), **KW) == DAY
    text = table("TIMESTAMP,RECORD,shop\nTS,RN,\n,,Avg", HOURS, [f"0,{kw}" for kw in DAY])
    assert site.day(text, **KW, columns={"shop": "shop"}) == DAY


TEXTS = [pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary()]


def parquet_day(site, shop, **keys):
    field = pa.field("shop", shop.type, metadata=keys.pop("metadata", None))
    columns = pa.table([HOURS.split("|"), shop], schema=pa.schema([("time", pa.string()), field]))
    try:
        pq.write_table(columns, site.folder / "p.parquet")
    except pa.ArrowNotImplementedError:  # older versions write no views
        pq.write_table(
            columns.cast(pa.schema(dict.fromkeys(["time", "shop"], pa.string()))),
            site.folder / "p.parquet",
        )
    return drawn(site.build({}, {"file": "p.parquet", **keys}))


@pytest.mark.parametrize("kind", [*TEXTS, pa.dictionary(pa.int32(), pa.binary())], ids=str)
def test_parquet_s_text_has_a_decimal_mark_whatever_its_type(site, kind):
    cells = pa.array(["750,250", "912,500", None, "480,125"], kind)
    assert parquet_day(site, cells, **KW, decimal=",") == [750.25, 912.5, 912.5, 480.125]
    with pytest.raises(InputError, match="two ways"):
        parquet_day(site, cells, **KW)
    with pytest.raises(InputError, match="two ways"):
        parquet_day(site, pa.array(["1.200", "2,5", "3", "4"], kind), **KW)


def test_parquet_s_decimals_and_the_unit_of_a_field(site):
    cells = pa.array([Decimal("1.250")] * 4)
    assert parquet_day(site, cells, **KW, decimal=",") == [1.25] * 4
    with pytest.raises(InputError, match='unit = "mw"'):
        parquet_day(site, cells, metadata={"unit": "MW"})


@pytest.mark.parametrize("word", ["unavailable", "unknown", "No Data", "\\N", "--"])
def test_a_usual_word_for_a_gap_is_one(site, word):
    assert site.day(table("time,shop", HOURS, [10, word, 30, 5]), **KW) == [10, 10, 30, 5]


@pytest.mark.parametrize("word", ["I/O Timeout", "#NV", "Bad"])
def test_any_other_word_can_be_given_for_one(site, word):
    assert followed(site, table("time,shop", HOURS, [10, word, 30, 5]), **KW) == [10, 10, 30, 5]
    text = table("time,shop", HOURS, [10, word, -9999, 5])
    assert followed(site, text, **KW, missing=[word]) == [10, 10, 10, 5]


@pytest.mark.parametrize(
    "row", ["00:30,heater,on", "00:30,phase,A", "00:30,heater,-9999", "never,heater,1"]
)
@pytest.mark.parametrize("keys", [{}, {"step_s": 3600}])
def test_the_rows_that_a_profile_leaves_out_are_not_checked(site, row, keys):
    text = table(f"time,tag,value\n{row}", HOURS, [f"meter,{kw}" for kw in DAY]) + f"\n{row}"
    assert site.day(text, **LONG, **KW, **keys, columns={"shop": "meter"}) == DAY


@pytest.mark.parametrize(
    "key, heading",
    [
        *(("load_kw", one) for one in ("P (MWac)", "E (J)", "energy_kwh", "q_mvar", "P (hp)")),
        *(("load_kw", one) for one in ("Load (%)", "Pump (A) MW")),
        ("load_mw", "p_mW"),
        ("load_a", "I (mA)"),
        ("load_ohm", "R (kΩ)"),
    ],
)
def test_a_bus_table_in_another_unit_is_refused(site, key, heading):
    files = {"b.csv": f"name,rating_kw,{heading}\nbat,90,\nshop,,5\nmill,,1"}
    with pytest.raises(InputError, match=f"and {key} is not"):
        site.build(files, buses={"file": "b.csv", key: heading})


@pytest.mark.parametrize("heading", ["Droop (%/2)", "Droop (% x0.5)"])
def test_a_data_sheets_scale_is_not_dropped(site, heading):
    files = {"b.csv": f"name,rating_kw,load_kw,{heading}\nbat,90,,0.05\nshop,,5,\nmill,,1,"}
    site.build(files, buses={"file": "b.csv", "droop": heading})
    assert site.noted("no known unit")


def test_a_column_of_units_counts_for_a_line_s_length(site):
    files = {"l.csv": "from,to,ohm_per_km,Length,Units\nbat,shop,1,80,m\nbat,mill,1,90,m"}
    with pytest.raises(InputError, match="'Length' is in m, and length_km is not"):
        site.build(files, lines={"file": "l.csv", "length_km": "Length"})
    assert ohms(site.build(files, lines={"file": "l.csv", "length_m": "Length"})) == [0.08, 0.09]


@pytest.mark.parametrize("heading", ["shop (kW)", "Shop[kW]", "shop_kw", "shop kW"])
def test_a_buss_heading_may_end_in_its_unit(site, heading):
    assert followed(site, table(f"time,{heading}", HOURS)) == DAY and not site.notes


@pytest.mark.parametrize("heading", ["shop W", "shop (A)", "shop hp", "shop min", "shop (north)"])
def test_but_any_other_end_makes_it_another_name(site, heading):
    with pytest.raises(InputError, match="unknown bus"):
        site.day(table(f"time,{heading}", HOURS), **KW)


@pytest.mark.parametrize("date", ["", "2026-03-02 ", "22.03.2026 "])
@pytest.mark.parametrize("span", ["0{}:00-0{}:00", "0{0}:00-0{0}:59", "{}:00 \u2013 {}:00"])
def test_a_span_of_time_is_read_as_its_start(site, date, span):
    spans = "|".join(date + span.format(hour, hour + 1) for hour in range(4))
    assert site.day(table("time,shop", spans), **KW) == DAY


@pytest.mark.parametrize("date", ["2026-01-2{} ", "2{}.01.2026 "])
@pytest.mark.parametrize(
    "both",
    [
        *("06:00-18:00 18:00-06:00", "00:00-12:00 12:00-00:00"),
        *("8:00-20:00 20:00-08:00", "08:00:00-20:00 20:00:00-08:00"),
    ],
)
def test_so_are_two_spans_a_day(site, date, both):
    spans = [date.format(day) + span for day in (1, 2) for span in both.split()]
    assert site.day(table("time,shop", "|".join(spans)), **KW, compress=12 * 3600) == DAY


@pytest.mark.parametrize(
    "times",
    [
        "2026-03-02 06:00-07:00|2026-03-02 07:00-08:00",
        "2026-11-01 01:00-07:00|2026-11-01 01:00-08:00",  # as Los Angeles puts its clocks back
        "2026-03-02 01:00:00-07:00|2026-03-02 01:00:00-08:00",
    ],
)
def test_two_rows_are_spans_unless_they_are_written_as_a_zones_times(site, times):
    assert site.day(table("time,shop", times, [5, 7]), **KW) == [5, 7, 7, 7]


@pytest.mark.parametrize(
    "times",
    [
        "05:00:00-06:00 06:00:00-07:00 07:00:00-08:00 08:00:00-09:00",
        "01:00-05:00 02:00-05:00 04:00-04:00 05:00-04:00",  # New York's clocks change at 02:00
    ],
)
def test_four_rows_are_an_hour_apart_either_way(site, times):
    rows = "|".join(f"2026-03-08 {one}" for one in times.split())
    assert site.day(table("time,shop", rows), **KW) == DAY


@pytest.mark.parametrize(
    "span", ["2026-03-02 0{0}:00:00-0{0}:59:59.999", "2026/03/22 0{0}:00:00.000-0{0}:59"]
)
def test_spans_in_a_form_that_is_not_read_are_not_taken_for_offsets(site, span):
    rows = "|".join(span.format(hour) for hour in range(5, 9))
    with pytest.raises(InputError):
        site.day(table("time,shop", rows), **KW)


@pytest.mark.parametrize(
    "heading",
    [
        *("bus_000 (kW)", "Chargers 4\u00d710 kW", "PV 120x0.4 kW", "Lamps 12 x 0.06 kW"),
        *("Pump (0.5 kW)", "Pumps (5 kW x2)", "X1.2 (kW)", "Max 0.5 kW", "P (kW).1", "P (kW/3ph)"),
        *("Flat (A/2) kW", "row_000 (kW)", "Thousand Oaks (kW)", "Hundred Woods (kW)"),
    ],
)
def test_the_numbers_of_a_name_or_a_rating_are_no_scale(site, heading):
    text = table(f"time,{heading}", HOURS)
    assert site.day(text, columns={"shop": heading}, **KW) == DAY and not site.notes


@pytest.mark.parametrize(
    "times",
    [
        "22:00 01-13|23:00 01-13|00:00 01-14|01:00 01-14",
        "22:00:00 31-01|23:00:00 31-01|00:00:00 01-02|01:00:00 01-02",
        "22:00 - 20260113|23:00 - 20260113|00:00 - 20260114|01:00 - 20260114",
        "Mar 08 00:00-05:00|Mar 08 01:00-05:00|Mar 08 03:00-04:00|Mar 08 04:00-04:00",
        "Nov 1 00:00 -0400|Nov 1 01:00 -0400|Nov 1 01:00 -0500|Nov 1 02:00 -0500",
        pytest.param(
            "00:00-05:00|01:00-05:00|03:00-04:00|04:00-04:00",
            marks=pytest.mark.xfail(strict=True, raises=InputError, reason="no date, so no zone"),
        ),
    ],
)
def test_a_date_or_an_offset_after_a_clock_ends_no_span(site, times):
    assert site.day(table("time,shop", times), **KW) == DAY


@pytest.mark.parametrize("date", ["2026-01-13T", "13.01.2026 ", "Jan 13 ", ""])
@pytest.mark.parametrize("offsets", ["-05:00 -0500", "-0330 -03:30", "-10:00 -1000"])
def test_one_offset_may_be_spelled_in_two_ways(site, date, offsets):
    times = (f"{date}0{hour}:00{offset}" for hour, offset in enumerate(offsets.split() * 2))
    assert site.day(table("time,shop", "|".join(times)), **KW) == DAY


def test_or_in_three(site):
    offsets = enumerate(["-05:00", "-0500", "-05", "-05"])
    times = (f"2026-01-13T0{hour}:00:00{offset}" for hour, offset in offsets)
    assert site.day(table("time,shop", "|".join(times)), **KW) == DAY


@pytest.mark.parametrize("half", ["", " AM"])
def test_nor_is_a_clock_that_a_dash_parts_from_its_date(site, half):
    times = "|".join(f"Jan 13 2026 - 0{hour}:00{half}" for hour in range(5, 9))
    assert site.day(table("time,shop", times), **KW) == DAY


@pytest.mark.parametrize("date", ["13.01.2026", "01-13", "Mar 22"])
def test_a_span_before_its_date_is_not_taken_for_an_offset(site, date):
    spans = "|".join(f"0{hour}:00-0{hour + 1}:00 {date}" for hour in range(4))
    with pytest.raises(InputError, match="spans of time"):
        site.day(table("time,shop", spans), **KW)


def test_but_times_of_several_zones_are_not(site):
    times = "|".join(f"2026-03-02 01:00-0{zone}:00" for zone in range(5, 9))
    with pytest.raises(InputError, match="several zones"):
        site.day(table("time,shop", times), **KW)
    assert site.day(table("time,shop", times), **KW, time_format="%Y-%m-%d %H:%M%z") == DAY


@pytest.mark.parametrize("date", ["", "3/22/2026 ", "Mar 22 2026 "])
@pytest.mark.parametrize(
    "clock", ["{1}:00\u202f{2}M", "{1}:00 {2}.m.", "{1}:00 {2}.\xa0m.", "{}h00"]
)
def test_a_clock_is_read_as_each_locale_writes_it(site, date, clock):
    hours = (clock.format(hour, hour % 12 or 12, "AP"[hour // 12]) for hour in range(10, 14))
    assert site.day(table("time,shop", "|".join(date + one for one in hours)), **KW) == DAY


def test_times_that_a_spreadsheet_has_rounded_together_are_refused(site):
    with pytest.raises(InputError, match="rounded by a spreadsheet"):
        site.day(table("time,shop", "1.77241E+09|1.77241E+09|1.77242E+09|1.77242E+09"), **KW)


@pytest.mark.parametrize("span", ["0{}-0{}", "0{}00-0{}00"])
def test_no_span_without_colons_is_taken_for_an_offset(site, span):
    spans = "|".join("2026-03-02 " + span.format(hour, hour + 1) for hour in range(4))
    with pytest.raises(InputError, match="spans of time"):
        site.day(table("time,shop", spans), **KW)
