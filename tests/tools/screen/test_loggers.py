"""However a logger writes a grid's readings, `screen` names the false ones and no others."""

import random

import numpy as np
import pandas as pd
import pytest

from gridsieve.errors import InputError
from gridsieve.tools.screen import describe, screen

NAMES = ["PV (east)", "ac_to_dc", "car share"]
KW, OHM, SETPOINT, ROWS = np.array([50, 25, 30]), 0.06, 388.0, 600
FALSE = slice(300, 539)  # by label, so with its end


def site(dynamics=False):
    buses = [{"name": name, "rating_kw": kw} for name, kw in zip(NAMES, KW, strict=True)]
    lines = [{"from": NAMES[at], "to": NAMES[at + 1], "ohm": OHM} for at in (0, 1)]
    island = {"name": "s", "buses": buses, "lines": lines, "links": [NAMES[:2], NAMES[1:]]}
    return {"island": [island | {"dynamics": dynamics}]}


def readings(seed=0):
    """Exact load flows with noise, under the columns (node, signal)."""
    draw, siemens = np.random.default_rng(seed), 1000 * KW / (0.05 * 380**2)
    wires = np.array([[1, -1, 0], [-1, 2, -1], [0, -1, 1]]) / OHM
    loads = [50, 40, 30] * draw.uniform(0.98, 1.02, (ROWS, 3))
    volts = np.linalg.solve(wires + np.diag(siemens), (siemens * SETPOINT - loads).T).T
    signals = {
        "voltage": volts + draw.normal(0, 0.1, volts.shape),
        "current": (SETPOINT - volts) * siemens + draw.normal(0, 0.03, volts.shape),
        "setpoint": np.full(volts.shape, SETPOINT),
    }
    return pd.DataFrame({(at, what): signals[what][:, at] for at in range(3) for what in signals})


def screened(log, folder, grid=None, heading="{} {}".format, **read):
    log = log.set_axis([heading(NAMES[at], what) for at, what in log], axis=1)
    log.to_csv(folder / "log.csv", index_label="time")
    return screen(grid or site(), folder / "log.csv", read)


@pytest.mark.parametrize("fault", [None, "bias", "frozen"])
@pytest.mark.parametrize("seed", range(12))
def test_digits_precision_rates_units_and_headings_change_no_finding(tmp_path, seed, fault):
    draw, log = random.Random(seed), readings(seed)
    if fault == "bias":
        log.loc[FALSE, (1, "voltage")] += 20
    elif fault == "frozen":
        for what in ("voltage", "current"):
            log.loc[FALSE, (1, what)] = log.loc[FALSE.start, (1, what)]
    for at in range(3):
        log[at] = log[at].round(draw.choice([2, 3, 9] if at == 1 else [0, 1, 2, 9]))
    log = log.astype(draw.choice(["f4", "f8"])).astype("f8")
    log.loc[log.index % draw.choice([1, 15]) > 0, 1] = np.nan
    log.index = draw.choice([log.index, log.index * 60, log.index // 10])
    volts, amperes = draw.choice([("", ""), (" (VDC)", " (ADC)"), (" [V DC]", "_a")])
    style = draw.choice(["{} {}{}", "{}{}{}"])

    def heading(name, what):
        return style.format(name, what.title(), amperes if what == "current" else volts)

    found = screened(log, tmp_path, site(draw.random() < 0.5), heading)
    assert {one.node for one in found.findings} == ({"s/ac_to_dc"} if fault else set())
    assert found.droop_samples == log.count().sum() / 3


@pytest.fixture
def log(monkeypatch):
    monkeypatch.setitem(globals(), "NAMES", ["a", "b", "c"])
    return readings().round(3)


def spans(result):
    return [(one.node, one.first, one.last) for one in result.findings]


def test_a_slow_log_of_a_site_with_dynamics_dates_a_fault_to_its_rows(log, tmp_path):
    log.loc[100:102, (1, "current")] *= 2
    log.index *= 60
    assert spans(screened(log, tmp_path, site(True))) == [("s/b", "6000", "6120")]


def test_a_logger_with_less_noise_than_stated_is_not_stuck(log, tmp_path):
    assert not screened(log.rolling(100).mean().round(1), tmp_path).findings


def test_in_the_gap_of_a_flag_a_converter_may_be_at_its_limit(log, tmp_path):
    log[1, "current"] -= 20
    log[1, "at_ceiling"] = ["1.00", "", "TRUE", "NaN"] * (ROWS // 4)
    assert not screened(log, tmp_path).findings
    log[1, "at_ceiling"] = ["0.00", "no"] * (ROWS // 2)
    assert spans(screened(log, tmp_path)) == [("s/b", "0", "599")]


def test_a_coarse_voltage_may_never_move(log, tmp_path):
    log[1, "voltage (kV)"] = (log.pop((1, "voltage")) / 1000).round(1)
    found = screened(log, tmp_path)
    assert not found.findings and found.unchecked + found.unchecked_currents == ["s/b"]


def test_but_not_beside_fine_ones_in_its_unit(log, tmp_path):
    for node in range(3):
        log[node, "voltage (kV)"] = log.pop((node, "voltage")) / 1000
    log[1, "voltage (kV)"] = 0.4
    assert spans(screened(log, tmp_path)) == [("s/b", "0", "599")]


def test_a_loggers_mark_is_no_voltage(log, tmp_path):
    log.loc[5:7, (0, "voltage")] = -9999
    with pytest.raises(InputError, match=r"missing = \[-9999\]"):
        screened(log, tmp_path)


def test_a_percent_sign_may_be_in_both_heading_and_cell(log, tmp_path):
    log[0, "current (%)"] = (log.pop((0, "current")) * 380 / 50_000).map("{:.2%}".format)
    assert screened(log, tmp_path).exit_code == 0


def test_a_log_may_be_dark_for_the_most_part(log, tmp_path):
    log.loc[100:, :] = 0.0
    log.loc[50:52, (1, "voltage")] += 20
    assert spans(screened(log, tmp_path)) == [("s/b", "50", "52")]


def test_who_is_accused_was_checked(log, tmp_path):
    log.loc[300:, (0, "voltage")] = 0.0
    found = screened(log.drop(columns="setpoint", level=1), tmp_path)
    assert (spans(found), found.unchecked) == ([("s/a", "300", "599")], ["s/b", "s/c"])


def test_a_meter_and_its_bus_go_by_either_name(log, tmp_path):
    grid = site()
    (island,) = grid["island"]
    island["buses"].append({"name": "board", "load_kw": 4})
    island["lines"].append({"from": "a", "to": "board", "ohm": 0.2})
    island["meters"] = [{"name": "panel", "bus": "board"}]
    island["links"].append(["a", "panel"])
    for far, meter in (("board", "board"), ("panel", "panel")):
        text = f"time,a voltage,a to {far} current,{meter} voltage\n0,380.1,10.1,378.1\n"
        (tmp_path / "log.csv").write_text(text)
        found = screen(grid, tmp_path / "log.csv")
        assert (found.findings, found.line_samples) == ([], 1)


@pytest.mark.parametrize(
    "what, unit, value", [("current", "pu", 0.0), ("voltage", "kV", "0.40000")]
)
def test_a_column_that_never_moves_does_not_excuse_itself(log, tmp_path, what, unit, value):
    del log[1, what]
    log[1, f"{what} ({unit})"] = value
    assert spans(screened(log, tmp_path)) == [("s/b", "0", "599")]


def test_a_line_whose_ends_are_never_logged_together_is_listed_as_unchecked(log, tmp_path):
    for near, far in [(0, 1), (1, 2)]:
        log[near, f"to {NAMES[far]} current"] = (log[near, "voltage"] - log[far, "voltage"]) / OHM
    assert not screened(log, tmp_path).unchecked_lines
    late = log[[2]].set_axis(log.index + 0.013)
    found = screened(pd.concat([log[[0, 1]], late]).sort_index(), tmp_path)
    assert found.line_samples and found.unchecked_lines == ["s/b to s/c"]
    assert "did not check the current from s/b to s/c" in describe(found)
