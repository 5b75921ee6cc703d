"""An FMU is driven as FMI 2.0 says, and runs just what the scenario says. The unit is in C."""

import pytest
from star_rigs import FIXED, Star, build_library

ENGINES = ["virtual", pytest.param("live", marks=pytest.mark.serial)]
DOUBLING = {"at": 20, "do": "load", "nodes": ["a/y"], "scale": 2}


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return build_library(tmp_path_factory.mktemp("star"))


@pytest.fixture
def star(shell, library, monkeypatch):
    monkeypatch.setenv("TRACE", str(shell.folder / "trace"))
    return Star(shell, library)


@pytest.mark.parametrize("engine", ENGINES)
def test_each_instance_has_a_process_and_a_folder_of_its_own_and_is_terminated(
    star, engine, monkeypatch, tmp_path_factory
):
    monkeypatch.setenv("ENTER", str(tmp_path_factory.mktemp("entered")))
    star.run(engine, islands="ab")
    assert star.calls() == [["instantiate", "terminate", "free"]] * 2


@pytest.mark.parametrize("engine", ENGINES)
def test_a_failure_to_terminate_is_no_pass(star, engine):
    assert "fmi2Terminate failed" in star.run(engine, expect=3, ends_with=3)


@pytest.mark.parametrize(("status", "after"), [(2, ["free"]), (3, ["free"]), (4, [])])
def test_a_failure_shows_the_units_words_and_a_fatal_one_is_its_last_call(star, status, after):
    assert "valve 7 is stuck" in star.run(expect=3, fails_with=status)
    assert star.calls() == [["instantiate", *after]]


@pytest.mark.parametrize(
    ("event", "name"),
    [
        ({"do": "load", "nodes": ["a/y"], "scale": 2}, "load_w[2]"),
        ({"do": "trip", "nodes": ["a/z"]}, "min_a[3]"),
        ({"do": "limit", "nodes": ["a/x"], "max_kw": 3}, "max_a[1]"),
        ({"do": "line", "lines": [["a/x", "a/z"]]}, "closed[2]"),
    ],
)
def test_no_event_is_dropped_for_being_in_force_at_the_first_step(star, event, name):
    star.pack(load="unused")
    assert f"the scenario changes {name}" in star.run(expect=3, events=[event | {"at": 0}])


def test_a_fixed_parameter_gets_the_stated_value_and_no_other(star):
    star.pack(role=FIXED, unit='unit="hW"')
    assert "changes load_w[2]" in star.run(expect=3, events=[DOUBLING], watts=100)
    assert star.shares() == {0.2}


@pytest.mark.parametrize(("unit", "watts"), [("hW", 100), ("kW", 1000), ("W", 1)])
def test_a_stated_unit_is_converted_whether_or_not_it_is_defined(star, unit, watts):
    star.pack(unit=f'unit="{unit}"')
    star.run(watts=watts)
    assert star.shares() == {0.2}


@pytest.mark.parametrize("unit", ["K", "pu"])
def test_a_unit_of_something_else_is_refused(star, unit):
    star.pack(unit=f'unit="{unit}"')
    assert f"load_w[1] is in {unit}" in star.run(expect=3)


@pytest.mark.parametrize(
    ("name", "value"),
    [("pumps", 2.5), ("pumps", 0), ("pumps", 6), ("state_bytes", 2**32), ("derived[1]", 1.0)],
)
def test_a_start_value_that_the_unit_cannot_take_is_refused_by_name(star, name, value):
    assert f"gives {value} to {name}" in star.run(expect=3, **{name: value})


@pytest.mark.serial
def test_a_state_too_large_for_a_snapshot_runs_live(star):
    star.run("live", state_bytes=2.0e6)
    assert star.shares() == {0.2}


def test_a_sweep_is_not_resumed_with_another_export(star, shell):
    star.write(plant=f"{shell.folder}/star.fmu:FMU")
    words = "sweep", "star.toml", "--seeds", 1, "--no-figures", "--out", "swept"
    shell(*words)
    star.pack(load="unused")
    shell(*words, expect=2)


@pytest.mark.parametrize(
    ("bounds", "words"),
    [('max="5"', "8 to the FMU's load_w[2], whose max is 5"), ('min="5"', "whose min is 5")],
)
def test_an_input_is_not_driven_past_its_bounds(star, bounds, words):
    star.pack(unit=f'unit="kW" {bounds}', start=5)
    assert words in star.run(expect=3, events=[DOUBLING], watts=1000)


def test_an_input_may_reach_its_bounds(star):
    star.pack(unit='unit="kW" min="4" max="8"', start=5)
    star.run(events=[DOUBLING], watts=1000)
    assert max(star.shares()) > 0.2


IN_ROUND_20 = """
import os, signal
from gridsieve.control.screened import Screened

class Mine(Screened):
    def steer(self, own, message):
        if own.round == 20 and self.site.index == 0:
            {}
        return super().steer(own, message)
"""


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("deed", ["os.killpg(0, signal.SIGTERM)", "1 / 0"])
def test_a_unit_outlasts_sigterm_to_the_whole_job_but_not_a_failed_run(star, shell, engine, deed):
    star.write()
    (shell.folder / "mine.py").write_text(IN_ROUND_20.format(deed))
    words = "run", "star.toml", "--out", "o", "--no-report", "--policy", "mine.py:Mine"
    run = shell.start(*words, "--rounds", 20_000, "--engine", engine, start_new_session=True)
    try:
        said = run.communicate(timeout=120)[1]
    finally:
        run.kill()
    assert "the FMU" not in said
    if "SIGTERM" in deed:
        assert star.calls() == [["instantiate", "terminate", "free"]]
    else:
        assert "ZeroDivisionError" in said


def test_a_unit_that_aborts_has_had_its_say(star):
    said = star.run(expect=3, fails_with=6)
    assert "valve 7 is stuck" in said and "Aborted" in said
