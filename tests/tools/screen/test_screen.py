"""Screening a table of logged readings."""

from pathlib import Path

import pandas as pd
import pytest

import gridsieve
from gridsieve.tools.export import export
from gridsieve.tools.screen import screen

AMPERES = 3000 / 315


def readings(scenario, folder):
    run = gridsieve.run(scenario, engine="virtual", workers=1)
    export(run.folder, folder)
    return run, folder / "readings.parquet"


def broken(node, sensor, fault, **keys):
    return {"at": 60, "do": "sensor", "nodes": [node], "sensor": sensor, "fault": fault, **keys}


@pytest.mark.parametrize("dynamics", [False, True])
def test_a_runs_own_readings_name_the_sensors_that_it_named(tmp_path, dynamics):
    events = [
        broken("i-0/1", "voltage", "bias", size=0.03),
        broken("i-1/2", "current", "stuck"),
        broken("i-2/3", "current", "dead"),
        {"at": 40, "do": "load", "island": "*", "count": 2, "scale": 1.5},
        {"at": 50, "do": "limit", "nodes": ["i-3/0"], "max_kw": 1},
        {"at": 70, "until": 100, "do": "trip", "nodes": ["i-3/1"]},
    ]
    grid = {"island": [{"name": "i", "count": 4, "controllers": 6, "dynamics": dynamics}]}
    run, table = readings(grid | {"rounds": 130, "event": events}, tmp_path)
    named = {*run.frame("verdicts").query("verdict == 'faulty'").subject}
    found = screen(grid, table)
    assert {one.node for one in found.findings} == named == {"i-0/1", "i-1/2", "i-2/3"}
    assert all(float(one.first) >= 0.6 for one in found.findings) and not found.unchecked


def test_so_they_do_where_the_grid_rings_nearly_in_step_with_the_rounds(tmp_path):
    file = Path(__file__).parents[2] / "control" / "a-swing-beats-with-the-rounds.toml"
    fault = broken("isle/10", "voltage", "bias", size=0.03)
    grid = gridsieve.load(file, rounds=130, overrides={"event": [fault]})
    run, table = readings(grid, tmp_path)
    named = {*run.frame("verdicts").query("verdict == 'faulty'").subject}
    assert {one.node for one in screen(grid, table).findings} == named == {"isle/10"}


@pytest.fixture(scope="module")
def wide(tmp_path_factory):
    """A healthy ring through a load step, as a logger keeps it: volts, amperes and few digits."""
    scenario = gridsieve.load("four-bus", rounds=400)
    rows = pd.read_parquet(readings(scenario, tmp_path_factory.mktemp("wide"))[1])
    rows = rows[rows["round"] % 10 == 5].set_index("time_s").fillna({"to": ""})
    log = {}
    for (node, to), own in rows.groupby(["node", "to"]):
        name = f"{node[5:]} to {to[5:]}" if to else node[5:]
        log[f"{name} current (A)"] = (AMPERES * own.current_pu).round(2)
        for what in () if to else ("voltage", "setpoint"):
            log[f"{name} {what} (V)"] = (315 * own[f"{what}_pu"]).round(1)
    return pd.DataFrame(log)


def screened(log, folder, read={}, **style):  # noqa: B006
    log.to_csv(folder / "log.csv", **style)
    return screen("four-bus", folder / "log.csv", read)


def off(log, column, by):
    return log.assign(**{column: (log[column] + by * (log.index > 2)).round(2)})


def brief(result):
    return [(one.node, one.test, one.others, one.samples) for one in result.findings]


def test_a_healthy_log_has_no_finding_even_in_whole_volts(wide, tmp_path):
    for log in (wide, wide.round()):
        result = screened(log, tmp_path)
        assert (result.findings, result.exit_code, result.droop_samples) == ([], 0, 160)


@pytest.mark.parametrize("style", [{}, {"sep": ";", "decimal": ","}, {"encoding": "utf-8-sig"}])
def test_a_false_current_is_named_with_its_times(wide, tmp_path, style):
    (found,) = screened(off(wide, "2 current (A)", 3), tmp_path, **style).findings
    times = [time.replace(",", ".") for time in (found.first, found.last)]
    assert (found.node, found.test, times) == ("ring/2", "sensor", ["2.05", "3.95"])


def test_without_setpoints_the_lines_name_a_false_voltage(wide, tmp_path):
    log = off(wide.filter(regex="voltage|to"), "3 voltage (V)", 8)
    (found,) = brief(screened(log, tmp_path))
    assert found[:3] == ("ring/3", "voltage", ["ring/2", "ring/4"])


def test_one_line_does_not_say_which_sensor_is_wrong(wide, tmp_path):
    log = off(wide, "1 to 2 current (A)", 6)
    assert brief(screened(log, tmp_path)) == [("ring/1", "line", ["ring/2"], 20)]


def test_other_units_and_marks_for_gaps_change_nothing(wide, tmp_path):
    log = wide.assign(**{"1_voltage_mV": 1000 * wide["1 voltage (V)"]}).drop(
        columns="1 voltage (V)"
    )
    log.iloc[7, 0] = -9999
    result = screened(log, tmp_path, {"missing": [-9999]})
    assert (result.findings, result.droop_samples) == ([], 159)


def test_cells_may_repeat_their_unit(wide, tmp_path):
    log = wide.assign(**{"1 voltage (V)": wide["1 voltage (V)"].astype(str) + " V"})
    assert screened(log, tmp_path) == screened(wide, tmp_path)


def test_a_current_without_a_setpoint_is_called_unchecked(wide, tmp_path):
    result = screened(off(wide, "2 current (A)", 3).drop(columns="2 setpoint (V)"), tmp_path)
    assert (result.findings, result.unchecked_currents) == ([], ["ring/2"])


def test_voltages_and_currents_alone_give_no_all_clear(wide, shell):
    wide.filter(regex=r"^\d (voltage|current)").to_csv(shell.folder / "log.csv")
    assert "Nothing could be checked" in shell("screen", "four-bus", "log.csv", expect=3).stdout


@pytest.mark.parametrize(
    "old, new, words",
    [
        ("1 voltage", "7 voltage", "unknown node"),
        ("1 to 2", "1 to 3", "far end"),
        ("1 voltage", "2 voltage_v", "unit such as V"),
        ("1 current (A)", "2 current [A]", "another column"),
        ("(A)", "(kW)", "unit such as A"),
        ("(V)", "(pu)", "state its unit"),
        ("1 voltage", "voltage", "whose is it"),
    ],
)
def test_a_doubtful_heading_is_refused(wide, tmp_path, old, new, words):
    with pytest.raises(gridsieve.InputError, match=words):
        screened(wide.rename(columns=lambda name: name.replace(old, new)), tmp_path)


def test_ideal_sensors_pass_in_a_runs_own_readings(tmp_path):
    keys = "voltage_noise", "current_noise", "voltage_error", "current_error", "line_error"
    grid = {"rounds": 60, "island": [{"controllers": 6}], "sensors": dict.fromkeys(keys, 0)}
    assert screen(grid, readings(grid, tmp_path)[1]).exit_code == 0


def test_a_slow_logs_row_may_fall_into_a_transient(tmp_path):
    load = {"do": "load", "nodes": ["i/0", "i/1"]}
    steps = [load | {"at": 100 * at, "scale": 1.0 + at % 2} for at in range(1, 6)]
    grid = {"rounds": 600, "island": [{"name": "i", "controllers": 4, "dynamics": True}]}
    rows = pd.read_parquet(readings(grid | {"event": steps}, tmp_path)[1])
    slow = rows[rows["round"] % 100 == 0].drop(columns=rows.filter(like="ripple"))
    slow.to_parquet(tmp_path / "slow.parquet", index=False)
    assert screen(grid, tmp_path / "slow.parquet").exit_code == 0


def test_a_fault_makes_no_findings_of_the_transients_around_it(tmp_path):
    load = {"do": "load", "nodes": ["i/0", "i/1"]}
    steps = [load | {"at": 100 * at, "scale": 1.0 + at % 2} for at in range(2, 30)]
    dead = {"do": "sensor", "nodes": ["i/2"], "sensor": "current", "fault": "dead"}
    grid = {"rounds": 3000, "island": [{"name": "i", "controllers": 4, "dynamics": True}]}
    events = [*steps, dead | {"at": 1000, "until": 2000}]
    rows = pd.read_parquet(readings(grid | {"event": events}, tmp_path)[1])
    slow = rows[rows["round"] % 100 == 0].drop(columns=rows.filter(like="ripple"))
    slow.to_parquet(tmp_path / "slow.parquet", index=False)
    (found,) = screen(grid, tmp_path / "slow.parquet").findings
    assert 10 <= float(found.first) < float(found.last) <= 20


def test_a_fast_burst_hides_no_fault_of_a_slow_log(tmp_path):
    bias = {"at": 600, "do": "sensor", "nodes": ["i/4"], "sensor": "current", "fault": "bias"}
    grid = {"rounds": 2600, "island": [{"name": "i", "controllers": 5, "dynamics": True}]}
    rows = pd.read_parquet(readings(grid | {"event": [bias | {"size": 0.3}]}, tmp_path)[1])
    kept = rows[(rows["round"] % 100 == 0) | rows["round"].between(200, 250)]
    kept.drop(columns=rows.filter(like="ripple")).to_parquet(tmp_path / "l.parquet", index=False)
    assert [one.node for one in screen(grid, tmp_path / "l.parquet").findings] == ["i/4"]


def test_three_significant_digits_make_no_ammeter_stuck(tmp_path):
    buses = [{"name": name, "rating_kw": 60, "load_kw": 20} for name in "abc"]
    lines = [{"from": a, "to": b, "ohm": 0.02} for a, b in ("ab", "bc")]
    island = {
        "name": "i",
        "buses": buses,
        "lines": lines,
        "links": [*map(list, ("ab", "bc", "ca"))],
    }
    grid = {"rounds": 2000, "island": [island]}
    step = {"at": 1200, "do": "load", "island": "i", "scale": 2.1}
    rows = pd.read_parquet(readings(grid | {"event": [step]}, tmp_path)[1])
    rows = rows[rows["to"].isna()]
    log = {"time": rows.time_s.map("{:.2f}".format), "node": rows.node}
    for what, base in {"voltage": 380, "current": 60_000 / 380, "setpoint": 380}.items():
        log[what] = rows[f"{what}_pu"] * base
    pd.DataFrame(log).to_csv(tmp_path / "l.csv", index=False, float_format="%.3g")
    assert screen(grid, tmp_path / "l.csv").exit_code == 0


@pytest.mark.parametrize("another", [-1, 590])
def test_a_missed_poll_pairs_no_rows_of_different_instants(tmp_path, another):
    buses = [{"name": name, "rating_kw": 60, "load_kw": 20} for name in "abc"]
    links = [*map(list, ("ab", "bc", "ca"))]
    lines = [{"from": a, "to": b, "ohm": 0.15} for a, b in links]
    grid = {
        "rounds": 800,
        "island": [{"name": "i", "buses": buses, "lines": lines, "links": links}],
    }
    step = {"at": 505, "do": "load", "nodes": ["i/b"], "scale": 4}
    rows = pd.read_parquet(readings(grid | {"event": [step]}, tmp_path)[1])
    rows = rows.assign(time_s=rows["round"] // 100)
    kept = rows.query("round % 10 == 0 and not (round == 500 and node == 'i/b')")
    kept = kept.query(f"not (round == {another} and node == 'i/a')")
    kept.drop(columns="round").to_parquet(tmp_path / "l.parquet", index=False)
    found = screen(grid, tmp_path / "l.parquet")
    assert not found.findings and found.line_samples > 100
    slower = rows.query("round % 20 == 0 or round % 10 == 0 and node == 'i/a'").query(
        "node != 'i/c'"
    )
    slower.drop(columns="round").to_parquet(tmp_path / "l.parquet", index=False)
    found = screen(grid, tmp_path / "l.parquet")
    assert not found.findings and found.line_samples > 10


@pytest.mark.parametrize("every", [2, 7, 100])
def test_gaps_in_the_setpoint_hide_no_fault_and_make_none(tmp_path, every):
    bias = {"at": 600, "do": "sensor", "nodes": ["i/4"], "sensor": "current", "fault": "bias"}
    events = [bias | {"size": 0.3}, {"at": 299, "do": "load", "nodes": ["i/0"], "scale": 2}]
    grid = {"rounds": 2000, "island": [{"name": "i", "controllers": 5, "dynamics": True}]}
    rows = pd.read_parquet(readings(grid | {"event": events}, tmp_path)[1])
    rows["setpoint_pu"] = rows["setpoint_pu"].where(rows["round"] % every == 0)
    rows.drop(columns=rows.filter(like="ripple")).to_parquet(tmp_path / "l.parquet", index=False)
    assert {one.node for one in screen(grid, tmp_path / "l.parquet").findings} == {"i/4"}


def test_with_dynamics_it_accuses_nobody_whom_the_controllers_find_sound(tmp_path):
    for seed in range(1, 21):
        scenario = gridsieve.load(Path(__file__).with_name("short-lines.toml"), seed=seed)
        run, table = readings(scenario, tmp_path / str(seed))
        pd.read_parquet(table).query("to.isna()").to_parquet(lineless := tmp_path / "log.parquet")
        for log in (table, lineless):
            assert run.verdict.false_alarms or not screen(scenario, log).findings


def test_nor_a_converter_that_lags_in_a_slow_log(tmp_path):
    slow = {"converters.lag_ms": 30, "event.1.at": 399}
    for seed in range(1, 31):
        scenario = gridsieve.load("four-bus", seed=seed, rounds=400, overrides=slow)
        rows = pd.read_parquet(readings(scenario, tmp_path / str(seed))[1])
        rows.query("round % 10 == 0 and 200 < round").to_parquet(tmp_path / "log.parquet")
        assert not screen(scenario, tmp_path / "log.parquet").findings


def test_nor_one_whose_row_falls_into_a_swing_but_a_lone_false_sample_at_rest_shows(tmp_path):
    grid = {"rounds": 400, "island": [{"name": "i", "controllers": 6}]}
    grid["converters"] = {"lag_ms": 60}
    rows = pd.read_parquet(readings(grid, tmp_path)[1]).query("round % 50 == 10")
    rows.to_parquet(log := tmp_path / "log.parquet")
    assert not screen(grid, log).findings
    rows.loc[
        (rows["round"] == 310) & (rows["node"] == "i/2"), rows.filter(like="voltage").columns[0]
    ] *= 1.03
    rows.to_parquet(log)
    assert [one.node for one in screen(grid, log).findings] == ["i/2"]
