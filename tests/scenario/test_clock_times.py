"""Events that are timed by the profiles' clock, and loads that swing."""

import re
from datetime import time

import pytest
from test_misread_tables import BOTH, KW, Site, table

import gridsieve
from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.scenario.conditions import conditions

EVENING = "22:00|23:00|24:00|25:00"  # an hour is 100 rounds
TRIP = {"do": "limit", "nodes": ["shops/bat"], "max_kw": 80}


def timed(tmp_path, times, event, *more, **keys):
    files = {"p.csv": table("time,shop", times), "q.csv": table("time,mill", times)}
    return Site(tmp_path).build(files, KW | keys, *more, events=[TRIP | event])


def dates(day, zone=""):
    return "|".join(f"2026-{day}T0{hour}:00{zone}" for hour in (0, 1, 3, 4))


@pytest.mark.parametrize(
    "times, keys, at, until, rounds",
    [
        (EVENING, {}, "22:00", "23:30", (0, 150)),
        (EVENING, {}, time(23, 15), "00:45", (125, 275)),
        (EVENING, {}, 7, "25:00", (7, 300)),
        ("22:00|23:00|23:30|23:45", {"compress": 36_000}, "18:00", "42:00", (200, 440)),
        ("22:00|23:00|23:30|23:45", {"compress": 36_000}, "24:00", "47:00", (20, 250)),
        (EVENING, {"start": "23:00", "at": 50}, "22:45", "0:00", (25, 150)),
        (dates("06-01"), {}, "01:00", "02:00:36", (100, 201)),
        (dates("06-01", "+02:00"), {}, "01:00", "02:00", (100, 200)),
        (dates("06-01", "Z"), {"timezone": "Europe/Oslo"}, "03:00", "04:00", (100, 200)),
    ],
)
def test_a_time_of_day_is_the_next_round_that_shows_it(tmp_path, times, keys, at, until, rounds):
    built = timed(tmp_path, times, {"at": at, "until": until}, **keys)
    assert (built.events[0].at, built.events[0].until) == rounds
    assert scenario.loads(scenario.dumps(built)).series == built.series


@pytest.mark.parametrize(
    "times, keys, more",
    [
        ("0|3600|7200|10800", {}, []),
        (dates("03-29"), {"timezone": "Europe/Oslo"}, []),
        (EVENING, {}, [KW | {"file": "q.csv", "compress": 1800}]),
    ],
    ids=["counts", "the clocks change", "two paces"],
)
def test_without_one_clock_it_is_refused(tmp_path, times, keys, more):
    with pytest.raises(InputError, match=r"event\[0\].at: a time of day needs"):
        timed(tmp_path, times, {"at": "01:00"}, *more, **keys)


def test_the_charts_show_that_clock(tmp_path, visit):
    run = gridsieve.run(timed(tmp_path, EVENING, {"at": "23:00"}), engine="virtual", workers=1)
    drawn = run.figure("grid").save(tmp_path / "grid.svg").read_text()
    assert {"22:00", "00:00", "01:30", "time of day"} <= set(re.findall(">([^<]+)</text>", drawn))
    page = visit(run.report())
    page.locator("[name=now]").fill("250")
    assert page.locator(".side output").inner_text().endswith("round 250, at 00:30:00")


def test_a_load_with_a_period_swings_and_spares_generation(tmp_path):
    swing = {"at": 100, "until": 230, "do": "load", "island": "shops", "scale": 2}
    built = Site(tmp_path).build({"buses.csv": BOTH}, events=[swing | {"period": 100, "duty": 0.4}])
    _, shop, mill = conditions(built, built.islands[0], 0, 400).load_kw.T
    high = [*range(100, 140), *range(200, 230)]
    assert shop.tolist() == [52 if round in high else 22 for round in range(400)]
    assert set(mill) == {-4}
