"""Each study runs at a tiny scale, and exits with 1 when its claim is false."""

from importlib.resources import files

import pytest
from click.testing import CliRunner

import gridsieve
from gridsieve.attacks.stealth import Stealth
from studies import confusion, ladder, search, settling, soak, stealth, tarnvale
from studies.__main__ import main

FLEET = """
rounds = 900
control = { policy = "%s" }
network = { loss = 0.05 }
island = [{ name = "isle", controllers = 8 }]
event = [
  { at = 200, do = "load", island = "isle", count = 4, scale = 1.5 },
  { at = 420, do = "hijack", island = "isle", count = 1, attack = "constant", share = 0.0 },
  { at = 450, until = 500, do = "cut", island = "isle", count = 1 },
]
"""


def study(name, *options, expect=0):
    """The printed rows, each by its first cell, and the misses."""
    words = [name, "--scale", "0.0001", "--workers", "2", *map(str, options)]
    result = CliRunner().invoke(main, words, catch_exceptions=False)
    assert result.exit_code == expect, result.output
    lines = result.output.splitlines()
    rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in lines if "|" in line]
    misses = [line for line in lines if line.startswith("MISS")]
    assert bool(misses) == bool(expect)
    return {row[0]: row[1:] for row in rows}, "\n".join(misses)


@pytest.fixture
def fleet(monkeypatch, tmp_path):
    def under(policy):
        (tmp_path / "fleet.toml").write_text(FLEET % policy)
        monkeypatch.setattr(tarnvale, "SCENARIO", tmp_path / "fleet.toml")
        monkeypatch.setattr(tarnvale, "GAUNTLET", tmp_path / "fleet.toml")

    return under


@pytest.fixture
def trimmed(tmp_path):
    """The ladders under W-MSR, whose halves never agree."""
    text = (files("gridsieve.scenario") / "bundled/ladder.toml").read_text()
    (tmp_path / "trimmed.toml").write_text(text + '[control]\npolicy = "trim"\n')
    return tmp_path / "trimmed.toml"


@pytest.fixture
def one_variant(monkeypatch):
    first = {option: values[:1] for option, values in Stealth.variants.items()}
    monkeypatch.setattr(Stealth, "variants", first)
    monkeypatch.setattr(stealth, "SHAPES", {"ladder": stealth.SHAPES["ladder"]})


@pytest.fixture
def small_islands(monkeypatch):
    monkeypatch.setattr(confusion, "KINDS", [{"name": "isle", "controllers": 8, "degree": 3}])
    monkeypatch.setattr(confusion, "SENSORS", {"default": {}})


@pytest.mark.parametrize("name", ["tarnvale", "gauntlet"])
def test_a_fleet_counts_promises_and_liars(fleet, name):
    fleet("screened")
    rows, _ = study(name)
    assert rows["caught"][0] == "1 of 1"
    assert rows["constant"] == ["1", "1", "1"]


def test_a_miss_leaves_a_scenario_that_shows_it(fleet, tmp_path):
    fleet("average")
    _, misses = study("tarnvale", "--seed", 7, "--keep", tmp_path / "kept", expect=1)
    assert "caught is broken" in misses
    assert "isolation median inf" in misses
    again = gridsieve.run(
        tmp_path / "kept/fleet-7.toml", tmp_path / "again", engine="virtual", report=False
    )
    assert again.verdict.promises["caught"] == "broken"


def test_settling_tells_a_quick_policy_from_one_that_never_settles(fleet, trimmed, monkeypatch):
    fleet("screened")
    rows, _ = study("settling")
    assert 0 < int(rows["load steps alone"][2]) <= 60
    monkeypatch.setattr(tarnvale, "SCENARIO", trimmed)
    assert "load steps alone" in study("settling", expect=1)[1]


@pytest.mark.parametrize(
    ("limit", "words"), [("MEDIAN", "at a median of"), ("WORST", "after round")]
)
def test_settling_misses_each_of_its_limits(fleet, monkeypatch, limit, words):
    fleet("screened")
    monkeypatch.setattr(settling, limit, 1)
    assert all(words in miss for miss in study("settling", expect=1)[1].splitlines())


def test_the_ladder_agrees_unless_it_is_trimmed(monkeypatch, trimmed):
    assert study("ladder")[0]["a liar on the cut"][1] == "2"
    monkeypatch.setattr(ladder, "SCENARIO", trimmed)
    assert "with no liar, estimates agree" in study("ladder", expect=1)[1]


def test_the_soak_runs_the_link_rounds_that_it_was_asked_for():
    rows, _ = study("soak")
    for climate in soak.CLIMATES:
        assert int(rows[climate.name][2].replace(",", "")) >= climate.link_rounds / 10_000
    assert int(rows["faults"][3]) > 0


def test_the_wide_soak_draws_meters_slow_converters_and_stepped_sensors():
    drawn = [soak.scenario_for(soak.WIDE_CLIMATES[0], seed, 1000) for seed in range(30)]
    assert any(each.islands[0].meters for each in drawn)
    assert any(each.converters.lag_ms > 50 for each in drawn)
    assert any(each.sensors.resolution_a for each in drawn)
    assert "hijack" not in {event.do for each in drawn for event in each.events}
    rows, _ = study("wide-soak")
    assert int(rows["wide-faults"][2].replace(",", "")) >= 80_000


def test_the_soak_restarts_on_every_disk_and_breaks_every_sensor_in_every_way():
    events = [
        event
        for seed in range(10)
        for event in soak.scenario_for(soak.CLIMATES[0], seed, soak.ROUNDS).events
    ]
    assert len({event.disk for event in events if event.do == "crash"}) == 5
    assert len({(event.sensor, event.fault) for event in events if event.do == "sensor"}) == 15
    assert "hijack" not in {event.do for event in events}


def test_stealth_is_measured_against_its_peaceful_twin(one_variant):
    rows, _ = study("stealth")
    assert 0 < float(rows["edge"][0]) <= stealth.VOLTAGE
    assert rows["edge"][9] == "6"


def test_unnamed_liars_are_measured_by_the_size_of_their_lie(one_variant, monkeypatch):
    monkeypatch.setattr(stealth, "LIES", (0.002,))
    monkeypatch.setattr(stealth, "ISLANDS", 1)
    assert 0 < float(study("unnamed")[0]["0.002"][0]) <= stealth.VOLTAGE
    monkeypatch.setattr(stealth, "VOLTAGE", 1e-5)
    assert "the mean voltage moved" in study("unnamed", expect=1)[1]


def test_the_search_counts_its_trials_and_misses_under_a_weak_policy(monkeypatch):
    assert study("search")[0]["trials"] == ["2"]
    build = search.api.build
    monkeypatch.setattr(search.api, "build", lambda tables: build(tables, policy="average"))
    assert "up to 1 liars" in study("search", "--scale", 0.0003, expect=1)[1]


def test_the_probe_walks_an_undefended_island_away(one_variant, monkeypatch):
    monkeypatch.setattr(stealth, "POLICIES", ["average"])
    assert float(study("probe")[0]["average"][0]) > 10 * stealth.VOLTAGE


def test_confusion_puts_each_cause_in_its_column(small_islands):
    rows, _ = study("confusion")
    for cause, verdict in [
        ("garbage", "hijacked"),
        ("current sensor dead", "faulty"),
        ("crash", "stale"),
        ("load step, one bus", "trusted"),
    ]:
        assert rows[cause][:5] == ["3" if each == verdict else "" for each in confusion.VERDICTS]


def test_smallest_stops_at_the_first_size_that_escapes(small_islands, monkeypatch):
    sizes = (1e-5, 0.02, 0.03)
    monkeypatch.setattr(confusion, "LADDERS", {("bias", "voltage"): (sizes, 0.02)})
    assert study("smallest")[0]["voltage bias"] == ["0.02", "0.02"]
    monkeypatch.setattr(confusion, "LADDERS", {("bias", "voltage"): (sizes, 1e-5)})
    assert "voltage bias from 0.02" in study("smallest", expect=1)[1]
