"""A scenario as a gate: ``[expect]``, ``--junit`` and ``--timeout``."""

import json
import resource
import time
from contextlib import suppress
from functools import partial
from subprocess import TimeoutExpired
from xml.etree import ElementTree

import pytest
from firmware_rigs import eventually
from machine_share import free_port
from processes import logged_rounds

RUN = "run", "small.toml", "--out", "out", "--no-report", "--junit", "ci/junit.xml"
VIRTUAL = *RUN, "--engine", "virtual"


def expecting(shell, text):
    with open(shell.folder / "small.toml", "a") as file:
        file.write(f"[expect]\n{text}\n")


def cases(shell, tag):
    root = ElementTree.parse(shell.folder / "ci/junit.xml")
    found = [case.get("name") for case in root.iter("testcase") if case.find(tag) is not None]
    counted = root.find("testsuite").get(tag if tag == "skipped" else f"{tag}s")
    assert int(counted) == len(found)
    return found


@pytest.mark.parametrize(
    ("text", "more", "failures"),
    [
        ('held = ["caught"]\nat_most.isolation_rounds.max = 1\nat_least.liars = 1', [], []),
        ('held = ["caught"]', ["--rounds", 205], ["caught is held", "every event is run"]),
        ('held = ["range"]', ["--rounds", 205], ["every event is run"]),
        ('held = ["hold"]', [], ["hold is held"]),
        ('broken = ["safe"]', [], ["safe is broken"]),
        ('at_most = {"harm.share_max" = 0.1}', [], ["harm.share_max is at most 0.1"]),
        ("at_least.attacks.ramp.isolated = 0", [], ["attacks.ramp.isolated is at least 0"]),
        ('held = ["stale"]\nbroken = ["safe"]', ["--set", "limits.share=0.3"], []),
        ('held = ["stale"]', ["--set", "limits.share=0.3"], ["safe is not broken"]),
    ],
)
def test_a_gate_fails_a_run_but_only_its_own_command_passes_a_break(shell, text, more, failures):
    expecting(shell, text)
    gate = 4 if failures else 0
    status = 1 if "limits.share=0.3" in more else gate
    said = shell(*VIRTUAL, *more, expect=status).stdout
    shell("gate", "out", expect=gate)
    assert (cases(shell, "failure"), cases(shell, "error")) == (failures, [])
    assert all(f"expected: {failure}" in said for failure in failures)
    (shell.folder / "ci/junit.xml").unlink()
    again = shell("verify", "out", "--junit", "ci/junit.xml", expect=status)
    assert "matches the saved" in again.stdout
    assert cases(shell, "failure") == failures


def test_a_list_that_keeps_only_its_first_few_meets_no_upper_bound(shell):
    expecting(
        shell,
        'broken = ["safe"]\nat_least.findings.safe.violations = 5\n'
        "at_most.findings = {safe.violations = 5, stale.violations = 0}",
    )
    said = shell(*VIRTUAL, "--set", "limits.share=0.1", "--json", expect=1).stdout
    assert len({incident["node"] for incident in json.loads(said)["incidents"]}) > 5
    shell("gate", "out", expect=4)
    assert cases(shell, "failure") == ["findings.safe.violations is at most 5"]


def test_without_expectations_the_promises_decide(shell):
    assert "gate" not in json.loads(shell(*VIRTUAL, "--rounds", 205, "--json").stdout)
    assert "caught" in cases(shell, "skipped")
    assert "has no [expect]" in shell("gate", "out", expect=2).stderr
    shell(*VIRTUAL, "--out", "unsafe", "--set", "limits.share=0.3", expect=1)
    assert cases(shell, "failure") == ["safe"]


def test_damaged_records_neither_pass_nor_fail_a_gate(shell):
    expecting(shell, "at_most.uncaught = 0")
    shell(*VIRTUAL)
    (shell.folder / "out/events.parquet").write_bytes(b"")
    shell("gate", "out", expect=3)
    shell("verify", "out", "--junit", "ci/junit.xml", expect=3)
    assert (cases(shell, "error"), cases(shell, "failure")) == (["the run gives a verdict"], [])


@pytest.mark.parametrize("engine", ["virtual", pytest.param("live", marks=pytest.mark.serial)])
def test_a_timeout_stops_the_run_and_passes_nothing(shell, engine):
    expecting(shell, 'held = ["stale"]')
    began = time.monotonic()
    said = shell(*RUN, "--engine", engine, "--rounds", 500_000, "--timeout", 3, expect=3).stderr
    assert time.monotonic() - began < 60
    assert "--timeout of 3 s ran out" in said
    assert cases(shell, "error") == ["the run gives a verdict"]


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ('held = ["cought"]', "did you mean 'caught'?"),
        ('hold = ["safe"]', "did you mean 'held'?"),
        ('held = "safe"', "expect.held: expected a list"),
        ('held = ["safe"]\nbroken = ["safe"]', "also expected to hold"),
        ("at_most.isolation_round.max = 3", "did you mean 'isolation_rounds'?"),
        ("at_most.harm = 3", "neither a number nor a list"),
        ('at_most.uncaught = "none"', "expected a number"),
        ("at_most.uncaught = nan", "expect.at_most.uncaught"),
        ("", "expects nothing"),
    ],
)
def test_a_wrong_expectation_is_refused_before_the_run(shell, text, words):
    expecting(shell, text)
    assert words in shell(*VIRTUAL, expect=2).stderr
    assert cases(shell, "error") and not (shell.folder / "out").exists()


@pytest.mark.serial
def test_a_run_that_is_stopped_before_its_event_passes_no_gate(shell):
    expecting(shell, 'held = ["range"]')
    late = "--rounds", 100_000, "--set", "event.0.at=90000", "--open-ended"
    with shell.start(*RUN, *late) as process:
        eventually(lambda: logged_rounds(shell.folder / "out") >= 100)
        process.terminate()
        process.communicate()
    assert process.returncode == 4
    assert "every event is run" in cases(shell, "failure")


@pytest.mark.parametrize(
    "text", ["<!doctype html><html></html>", "<!-- draft -->\n# Notes", "<svg/>", "<\xff"]
)
def test_no_file_but_a_junit_file_is_replaced(shell, text):
    (shell.folder / "mine").write_text(text)
    assert "no JUnit file" in shell(*VIRTUAL, "--junit", "mine", expect=2).stderr
    assert (shell.folder / "mine").read_text() == text


def test_nor_is_one_that_the_run_has_made(shell):
    assert "no JUnit file" in shell(*VIRTUAL, "--junit", "out/summary.json", expect=2).stderr
    assert '"promises"' in (shell.folder / "out/summary.json").read_text()


def test_a_refusal_leaves_the_run_folder_free_for_the_corrected_command(shell):
    inside = *VIRTUAL, "--junit", "out/ci/junit.xml"
    shell(*inside, "--set", "network.los=0.1", expect=2)
    shell(*inside, "--set", "network.loss=0.1")
    assert (shell.folder / "out/ci/junit.xml").exists()


@pytest.mark.parametrize("wrong", ["--set=loss", "--engine=real", "--no-such-option", "--json"])
def test_no_green_file_outlives_a_refused_command(shell, wrong):
    path = shell.folder / "ci/junit.xml"
    path.parent.mkdir()
    path.write_text('<testsuites><testsuite errors="0"/></testsuites>')
    before = path.stat().st_ino
    shell(*([wrong, *VIRTUAL] if wrong == "--json" else [*VIRTUAL, wrong]), expect=2)
    assert cases(shell, "error")
    assert path.stat().st_ino == before  # it may be mounted by itself, and so not be removable


SLOW_POLICY = """
import time
from gridsieve.control.screened import Screened

class Slow(Screened):
    def judge(self, own, neighbor):
        time.sleep(0.2)
"""
SLOW_PROGRAM = "read _; echo ready; while read round _; do sleep {}; echo $round 1; done"


@pytest.mark.parametrize("seconds", [None, 3, 1000], ids=["plug-in", "program", "hung program"])
def test_a_timeout_holds_against_slow_code_on_the_virtual_engine(shell, seconds):
    (shell.folder / "slow.py").write_text(SLOW_POLICY)
    command = json.dumps(["sh", "-c", SLOW_PROGRAM.format(seconds)])
    program = f'--set=program=[{{nodes=["isle/0"], command={command}, timeout_s=2000}}]'
    slow = program if seconds else "--policy=slow.py:Slow"
    with shell.start(*VIRTUAL, slow, "--timeout", 4) as process:
        with suppress(TimeoutExpired):
            process.communicate(timeout=60)
        process.kill()
    assert process.returncode == 3
    assert cases(shell, "error") == ["the run gives a verdict"]


def test_the_rounds_that_slow_code_has_finished_are_judged_after_a_stop(shell):
    slow = """if own.round >= 30:
            try:
                open(f"round-{own.round}", "w").close()
                time.sleep(9)
            except Exception:
                open("caught", "w").close()"""
    (shell.folder / "slow.py").write_text(SLOW_POLICY.replace("time.sleep(0.2)", slow))
    with shell.start(*VIRTUAL, "--policy=slow.py:Slow", "--json") as process:
        eventually((shell.folder / "round-30").exists)
        time.sleep(3)  # the call is older than the grace by now
        process.terminate()
        assert json.loads(process.communicate()[0])["rounds_run"] == 30
    assert not (shell.folder / "caught").exists()


def test_a_sweep_holds_each_run_against_the_gate(shell):
    expecting(shell, 'held = ["caught"]')
    words = "sweep", "small.toml", "--seeds", 1, "--no-figures", "--out"
    shell(*words, "whole")
    said = shell(*words, "both", "--vary", "rounds=205,420", expect=4).stdout
    assert "1 of 2 runs failed the gate" in said


def test_a_job_that_is_refused_its_memory_leaves_no_green_file(shell):
    (junit := shell.folder / "j.xml").write_text("<testsuites/>")
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (1500 << 20,) * 2)
    with shell.start("run", "small.toml", "--out=out", "--junit=j.xml", preexec_fn=limit) as job:
        job.communicate()
    assert (job.returncode, 'errors="1"' in junit.read_text()) == (2, True)


@pytest.mark.parametrize(
    ("rounds", "until", "status"), [(380, 390, 4), (390, 390, 4), (400, 420, 0)]
)
def test_a_shortened_gate_needs_the_ends_that_the_full_one_has(shell, rounds, until, status):
    expecting(shell, 'held = ["range"]')
    crash = f'event=[{{at=300,until={until},do="crash",nodes=["isle/0"]}}]'
    shell(*VIRTUAL, "--set", crash, "--rounds", rounds, expect=status)
    assert cases(shell, "failure") == ["every event is run"] * bool(status)


def test_a_run_that_is_stopped_before_its_restart_passes_no_gate(shell):
    expecting(shell, 'held = ["range"]')
    crash = 'event=[{at=20,until=90000,do="crash",nodes=["isle/0"]}]'
    with shell.start(*RUN, "--rounds", 100_000, "--set", crash, "--open-ended") as process:
        eventually(lambda: logged_rounds(shell.folder / "out") >= 100)
        process.terminate()
        process.communicate()
    assert process.returncode == 4
    assert "every event is run" in cases(shell, "failure")


@pytest.mark.parametrize(("rounds", "dropped"), [(280, 2), (340, 1), (400, 0)])
def test_a_shortened_gate_needs_every_burst(shell, rounds, dropped):
    expecting(shell, 'held = ["range"]')
    cuts = 'event=[{at=250,period=60,duty=0.1,do="cut",nodes=["isle/0"]}]'
    said = shell(*VIRTUAL, "--set", cuts, "--rounds", rounds, expect=4 if dropped else 0).stdout
    assert (f"found: {dropped} dropped" in said) == bool(dropped)


def test_a_bound_that_thinning_left_open_is_inconclusive_everywhere(shell):
    expecting(shell, "at_most.harm.voltage_max = 2")
    thin = "--set", "event=[]", "--rounds", 9000, "--disk-budget", 0.0003, "--report"
    assert "gate is inconclusive" in shell(*VIRTUAL, *thin, expect=3).stdout
    assert (cases(shell, "failure"), cases(shell, "error")) == ([], ["the run gives a verdict"])
    assert cases(shell, "skipped") == ["harm.voltage_max is at most 2"]
    assert "Not settled: expected harm" in (shell.folder / "out/report.html").read_text()


@pytest.mark.serial
def test_only_the_host_with_the_verdict_writes_the_outcome(shell, monkeypatch):
    monkeypatch.setenv("GRIDSIEVE_SECRET", "shared by these two hosts")
    expecting(shell, 'held = ["caught"]')
    words = *RUN, "--rounds", 30, "--hosts", "127.0.0.1,127.0.0.2", "--port", free_port()
    with shell.start(*words, "--host-index", 1) as guest:
        shell(*words, "--host-index", 0, "--feed", "feed", expect=4)
        guest.communicate()
    shell(*words, "--host-index", 1, "--no-such-option", expect=2)
    assert cases(shell, "failure") == ["caught is held", "every event is run"]
    assert json.loads((shell.folder / "feed").read_text().splitlines()[-1])["gate"] == "failed"


def test_no_incident_of_a_cause_is_a_value(shell):
    expecting(shell, "at_most.unsafe_incidents.none = 0")
    shell(*VIRTUAL)


def test_a_cause_of_no_unsafe_incident_counts_0_but_a_misspelled_one_has_no_value(shell):
    causes = "none", "overload", "held", "unseen", "weak_lines", "step", "overlaod"
    expecting(shell, "\n".join(f"at_most.unsafe_incidents.{one} = 0" for one in causes))
    shell(*VIRTUAL, expect=4)
    assert cases(shell, "failure") == ["unsafe_incidents.overlaod is at most 0"]


def test_nor_has_any_in_a_run_that_ended_within_its_start_up(shell):
    expecting(shell, "at_most.unsafe_incidents.none = 0")
    shell(*VIRTUAL, "--set", "rounds=150", "--set", "event=unset", expect=4)
    assert cases(shell, "failure") == ["unsafe_incidents.none is at most 0"]


def test_and_one_that_has_some_keeps_its_count(shell):
    expecting(shell, 'broken = ["safe"]\nat_most.unsafe_incidents = {overload = 0, step = 0}')
    shell(*VIRTUAL, "--set", "limits.share=0.3", expect=1)
    assert cases(shell, "failure") == ["unsafe_incidents.overload is at most 0"]


def test_an_energy_of_0_is_a_value_but_a_bus_that_is_not_there_has_none(shell):
    figures = "converters.isle/0.off_share_hours", "unserved_kwh.isle/0", "unserved_kwh.isle/9"
    expecting(shell, "\n".join(f'at_most."islands.0.energy.{one}" = 5' for one in figures))
    shell(*VIRTUAL, expect=4)
    assert cases(shell, "failure") == [f"islands.0.energy.{figures[2]} is at most 5"]
