"""Virtual runs, seen only through the command and its files."""

from pathlib import Path

import numpy as np
import pytest
from outside_campaign import trial
from outside_check import check
from outside_folder import COLUMNS, HIJACKED, JOINING, Folder
from outside_rigs import VIRTUAL, running
from outside_scenarios import BACK, SCENARIOS

LASTING_SPOOF = "every-kind-and-a-lasting-spoof"


@pytest.fixture(scope="module")
def spoofed(module_shell):
    """What the second checker finds wrong: with the verdict alone, and with the promises too."""
    with running(module_shell, LASTING_SPOOF, *VIRTUAL) as run:
        return run.wrong(must_hold=False), run.wrong()


def test_both_checkers_agree_on_a_lasting_spoof(spoofed):
    assert spoofed[0] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its converter swings")
def test_the_promises_hold_under_it(spoofed):
    assert spoofed[1] == []


@pytest.mark.parametrize("name", [name for name in SCENARIOS if name != LASTING_SPOOF])
def test_the_promises_hold_as_written(shell, name):
    with running(shell, name, *VIRTUAL) as run:
        wrong = run.wrong()
    assert wrong == []
    for isle in Folder(run.path).islands():
        assert isle.assumed.all() or name.startswith("beyond"), "little was checked"
    if "keeper" in name:  # a lost isolation is back before the node acts
        acts = BACK + np.flatnonzero(isle.status[BACK:, 1] != JOINING)[0]
        assert (isle.holds[acts:, 1, 0] == HIJACKED).all()


@pytest.mark.parametrize("seed", range(1, 25))
def test_the_promises_hold_under_random_faults(tmp_path, seed):
    assert trial(seed, tmp_path) == []


@pytest.mark.parametrize("seed", range(1, 9))
def test_and_under_false_data_on_any_channel(tmp_path, seed):
    assert trial(seed, tmp_path, channels=True) == []


@pytest.mark.parametrize("policy", ["average", "trim", "threshold"])
@pytest.mark.parametrize("name", ["prism-constant", "every-kind", "split-liar"])
def test_a_baseline_is_broken_and_gets_the_same_verdict_from_outside(shell, name, policy):
    with running(shell, name, *VIRTUAL, "--policy", policy) as run:
        assert run.wrong(must_hold=False) == []
    assert run.process.returncode == 1


@pytest.mark.parametrize("dynamics", ["false", "true"])
def test_the_promises_hold_with_batteries_and_relays(shell, dynamics):
    options = "--no-report", *VIRTUAL, "--set", f"island.dynamics={dynamics}"
    done = shell("run", "harbour", "--out", "run", *options)
    assert check(shell.folder / "run", done.returncode) == []


def test_the_promises_hold_with_sources_that_hold_back(shell):
    village = Path(__file__).parents[2] / "examples" / "sites" / "village.toml"
    done = shell("run", village, "--rounds", 3000, "--out", "run", "--no-report", *VIRTUAL)
    assert check(shell.folder / "run", done.returncode) == [] and done.returncode == 0


def test_overrides_are_saved_and_the_saved_scenario_gives_the_same_tables(shell):
    with running(shell, "eventful", *VIRTUAL, "--rounds", 340, "--seed", 9) as run:
        assert run.wrong() == []
    shell("run", "run/scenario.toml", "--out", "again", "--no-report", *VIRTUAL)
    saved, again = Folder(run.path), Folder(shell.folder / "again")
    assert (saved.rounds, saved.scenario["seed"], "dropped" in run.text) == (340, 9, True)
    assert [event["do"] for event in saved.scenario["event"]] == ["hijack", "crash", "cut", "pause"]
    assert all(saved.table(name) == again.table(name) for name in COLUMNS)
