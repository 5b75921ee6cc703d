"""A program that makes its own estimates and marks, which are then what is judged."""

import os
import shutil
import subprocess
import sys

import pytest
from firmware_rigs import EXAMPLE

import gridsieve
from gridsieve.control.baselines import Average
from gridsieve.control.neighbor import HIJACKED, Finding

LIAR = {"at": 250, "do": "hijack", "nodes": ["isle/2"], "attack": "constant", "share": 0.0}


def example(folder, *flags, **overrides):
    shutil.copy(EXAMPLE / "screening.toml", folder)
    source = EXAMPLE / "screening.c"
    command = ["cc", "-O2", "-Wall", "-Werror", *flags, source, "-o", folder / "screening"]
    subprocess.run(command, check=True)
    scenario = gridsieve.load(folder / "screening.toml", overrides=overrides)
    return gridsieve.run(scenario, folder / "run", engine="virtual", report=False)


def test_the_example_catches_the_liar_by_itself(shell):
    verdict = example(shell.folder).verdict
    assert (verdict.gate.status, verdict.liars[0].rounds_to_isolation) == ("passed", 6)
    assert "its program says so" in shell("explain", "run", "isle/2").stdout


def test_without_its_defence_it_breaks_caught(tmp_path):
    verdict = example(tmp_path, "-DNO_DEFENCE").verdict
    assert (verdict.promises["caught"], verdict.gate.status) == ("broken", "failed")
    assert (verdict.liars[0].fate, verdict.promises["range"]) == ("unnoticed", "broken")


def test_its_isolation_outlasts_a_crash_but_not_a_reinstatement(tmp_path):
    events = [
        LIAR | {"until": 270},
        {"at": 300, "until": 320, "do": "crash", "nodes": [f"isle/{n}" for n in (0, 1, 3, 4, 5)]},
        {"at": 450, "do": "reinstate", "nodes": ["isle/2"]},
    ]
    marks = example(tmp_path, event=events).frame("verdicts").query("subject == 'isle/2'")
    for stop, mark in ((450, "hijacked"), (800, "trusted")):
        assert {*marks[marks["round"] < stop].groupby("observer").verdict.last()} == {mark}


def test_it_marks_a_broken_sensor_faulty(tmp_path):
    fault = {"do": "sensor", "sensor": "current", "fault": "bias", "size": 0.4}
    run = example(tmp_path, event=[{"at": 250, "nodes": ["isle/2"], **fault}], rounds=300)
    assert {*run.frame("verdicts").query("round >= 250").verdict} == {"faulty"}


def test_malware_that_copies_the_policy_works_on_its_node(tmp_path):
    run = example(tmp_path, event=[LIAR | {"attack": "spoof", "share": 0.1}], rounds=300)
    assert run.verdict.liars[0].first_lie == 250


def test_stealth_stays_within_what_the_program_accepts(tmp_path):
    stealth = {"at": 250, "do": "hijack", "nodes": ["isle/2"], "attack": "stealth"}
    assert example(tmp_path, event=[stealth], rounds=400).verdict.liars[0].fate == "unnoticed"


def test_and_within_what_a_stricter_one_accepts(tmp_path):
    stealth = {"at": 250, "do": "hijack", "nodes": ["isle/2"], "attack": "stealth"}
    strict = STEADY.replace("sent != 0.5", "abs(sent - 0.5) > 0.01")
    command = [sys.executable, "-c", strict, str(tmp_path / "log")]
    program = {"nodes": [f"isle/{n}" for n in range(4)], "command": command, "screens": True}
    assert four_steady(tmp_path, stealth, program=[program]).verdict.liars[0].fate == "unnoticed"


def test_an_island_whose_policy_screens_is_refused(tmp_path):
    with pytest.raises(gridsieve.InputError, match="screens too"):
        example(tmp_path, control={"policy": "screened"})


@pytest.mark.parametrize("marks", ["", "0 7", "0 0.5", "0 0 0"])
def test_wrong_marks_end_the_run(tmp_path, marks):
    script = f"read _; echo ready; while read round _; do echo $round 1 1 0.5 {marks}; done"
    program = {"nodes": ["ring/1"], "command": ["sh", "-c", script], "screens": True}
    scenario = gridsieve.load("four-bus", policy="cooperative", overrides={"program": [program]})
    with pytest.raises(gridsieve.SimulatorError, match="marks from 0 to 3"):
        gridsieve.run(scenario, engine="virtual")


def marks_on(run, subject, since=0):
    return run.frame("verdicts").query(f"subject == '{subject}' and round >= {since}")


CLEANED = [LIAR | {"until": 270}, {"at": 450, "do": "reinstate", "nodes": ["isle/2"]}]


def test_an_old_mark_does_not_isolate_a_reinstated_node(tmp_path):
    run = example(tmp_path, event=CLEANED)
    assert run.verdict.false_isolations == 0
    assert {*marks_on(run, "isle/2").groupby("observer").verdict.last()} == {"trusted"}


def test_nor_does_the_sum_of_the_example_detector(tmp_path):
    policy = f"{EXAMPLE.parent}/cusum.py:Cusum"
    verdict = example(tmp_path, event=CLEANED, program=[], control={"policy": policy}).verdict
    assert (verdict.uncaught, verdict.false_isolations) == (0, 0)


def test_an_old_mark_does_not_come_back_with_a_node_that_was_off(tmp_path):
    fault = {"do": "sensor", "sensor": "current", "fault": "bias", "size": 0.4}
    events = [
        {"at": 250, "until": 320, "nodes": ["isle/2"], **fault},
        {"at": 300, "until": 600, "nodes": ["isle/2"], "do": "crash"},
    ]
    run = example(tmp_path, event=events, **{"program.0.command": steady(tmp_path / "told")})
    assert "faulty" in {*marks_on(run, "isle/2").verdict}
    assert {*marks_on(run, "isle/2", 600).verdict} == {"trusted"}


def test_the_sender_of_what_no_program_is_shown_is_isolated(tmp_path):
    (tmp_path / "noise.py").write_text(NOISE)
    attack = f"{tmp_path}/noise.py:Noise"
    event = {"at": 250, "until": 253, "do": "hijack", "nodes": ["isle/2"], "attack": attack}
    run = example(tmp_path, event=[event], rounds=400)
    assert {*marks_on(run, "isle/2").groupby("observer").verdict.last()} == {"hijacked"}


NOISE = """
from gridsieve.attacks import Attack
from gridsieve.control.wire.packet import encode_packet

class Noise(Attack):
    def tamper(self, slot, packet):
        return [self.seal(slot, encode_packet(packet) + b"?")]
"""
# It never moves. Another share estimate than its own is a lie to it, and a large share a fault.
STEADY = """
import sys
log = open(f"{sys.argv[1]}-{input().split()[1]}", "a", 1)
print("ready", flush=True)
for line in sys.stdin:
    log.write(line)
    words = line.split()
    heard = list(map(float, words[9 + int(words[7]) :]))
    marks = [3 if sent != 0.5 else 2 * (read > 0.8) for sent, read in zip(heard[3::7], heard[5::7])]
    print(words[0], words[2], 1, 0.5, *marks, flush=True)
"""


def steady(log):
    return [sys.executable, "-c", STEADY, str(log)]


def four_steady(tmp_path, *events, **tables):
    nodes = [f"isle/{n}" for n in range(4)]
    program = {"nodes": nodes, "command": steady(tmp_path / "log"), "screens": True}
    plain = {"island": [{"name": "isle", "controllers": 4, "degree": 3}], "event": list(events)}
    plain |= {"rounds": 450, "control": {"policy": "average"}, "program": [program]}
    return gridsieve.run(plain | tables, tmp_path / "run", engine="virtual", report=False)


OFF = {"at": 240, "until": 300, "do": "crash", "nodes": ["isle/0"]}
OVERTAKEN = {"at": 250, "until": 253, "do": "link", "links": [["isle/2", "isle/0"]], "delay_ms": 40}


def test_its_node_leaves_out_a_liar_that_others_isolated_while_it_was_off(tmp_path):
    run = four_steady(tmp_path, OFF, LIAR | {"until": 270})
    assert marks_on(run, "isle/2").query("observer == 'isle/0'").verdict.iloc[-1] == "suspect"
    words = (tmp_path / "log-0").read_text().splitlines()[-1].split()
    assert words[9 + int(words[7]) :: 7] == ["1", "3"]
    assert run.verdict.promises["caught"] == "held"


def test_it_is_first_shown_that_liar_for_long_enough_to_isolate_it(tmp_path):
    verdict = example(tmp_path, event=[OFF | {"nodes": ["isle/1"]}, LIAR]).verdict
    assert (verdict.promises["caught"], verdict.uncaught) == ("held", 0)


def test_repeats_of_an_old_message_do_not_use_that_time_up(tmp_path):
    spans = (240, 300), (302, 400), (401, 500)
    cuts = [{"at": at, "until": until, "do": "cut", "nodes": ["isle/1"]} for at, until in spans]
    verdict = example(tmp_path, event=[LIAR, *cuts]).verdict
    assert (verdict.promises["caught"], verdict.uncaught) == ("held", 0)


def counting_lies(folder, needed, *events, every=10):
    """The program of isle/0 isolates at this lie, and the others at the first."""
    folder.mkdir()
    quick = steady(folder / "log")
    slow = STEADY.replace("sent != 0.5", f"sent != 0.5 and next(lies) >= {needed}")
    slow = [quick[0], "-c", f"from itertools import count\nlies = count(1){slow}", quick[-1]]
    programs = [
        {"nodes": [f"isle/{n}" for n in nodes], "command": command, "screens": True}
        for nodes, command in (("0", slow), ("123", quick))
    ]
    return four_steady(folder, LIAR | {"every": every}, *events, program=programs).verdict


def test_a_program_is_untested_if_its_node_must_keep_lies_from_it(tmp_path):
    """One that needs six lies is then just like one that has no defence."""
    verdict = counting_lies(tmp_path / "sound", 6)
    counting_lies(tmp_path / "meek", 10**6)
    assert (tmp_path / "sound/log-0").read_text() == (tmp_path / "meek/log-0").read_text()
    assert (verdict.promises["caught"], verdict.uncaught) == ("inconclusive", 1)


@pytest.mark.parametrize(
    ("needed", "every", "events", "status"),
    [(4, 10, [OFF], "held"), (10**6, 2, [], "broken"), (10**6, 5, [], "broken")],
)
def test_that_takes_rare_lies_and_a_slow_program(tmp_path, needed, every, events, status):
    assert counting_lies(tmp_path / "a", needed, *events, every=every).promises["caught"] == status


def test_but_its_own_suspicion_does_not_spare_it_the_isolation(tmp_path):
    command = steady(tmp_path / "log")
    command[2] = STEADY.replace("3 if sent != 0.5", "1 if int(words[0]) > 9")
    program = {"nodes": ["isle/0"], "command": command, "screens": True}
    last_is_lost = OVERTAKEN | {"at": 290, "until": 291, "loss": 0.2, "delay_ms": 0}
    lies = LIAR | {"every": 10, "until": 300}
    run = four_steady(tmp_path, lies, last_is_lost, program=[program], seed=0)
    assert run.frame("arrivals").query("to == 'isle/0'").sent.max() == 280
    assert "isle/0" in {one.node for one in run.verdict.findings["caught"].violations}


def test_the_others_isolations_do_not_pass_a_program_without_a_defence(tmp_path):
    sound = steady(tmp_path / "log")
    meek = [word.replace("3 if sent", "0 if sent") for word in sound]
    programs = [
        {"nodes": [f"isle/{n}" for n in nodes], "command": command, "screens": True}
        for nodes, command in (("0", meek), ("123", sound))
    ]
    caught = four_steady(tmp_path, LIAR, program=programs).verdict.findings["caught"]
    assert [(one.node, one.round) for one in caught.violations] == [("isle/0", 270)]


class Alert(Average):
    def judge(self, own, neighbor):
        return Finding(HIJACKED, "no share") if neighbor.message.est_share == 0 else None


def test_a_detectors_node_also_leaves_out_a_liar_that_others_isolated(tmp_path):
    run = four_steady(tmp_path, OFF, LIAR | {"until": 270}, program=[], control={"policy": Alert})
    assert marks_on(run, "isle/2").query("observer == 'isle/0'").verdict.iloc[-1] == "suspect"
    assert run.verdict.promises["caught"] == "held"


def test_the_example_takes_no_converter_at_its_limit_for_a_broken_one(tmp_path):
    trip = {"at": 250, "until": 350, "do": "trip", "nodes": ["isle/2"]}
    assert {*example(tmp_path, event=[trip]).frame("verdicts").verdict} == {"trusted"}


@pytest.mark.parametrize("tables", [{}, {"program": [], "control": {"policy": Alert}}])
@pytest.mark.parametrize(("until", "fault"), [(253, OVERTAKEN), (260, OFF | {"until": 258})])
def test_no_mark_is_due_for_lies_that_were_never_shown(tmp_path, until, fault, tables):
    run = four_steady(tmp_path, LIAR | {"until": until}, fault, rounds=300, **tables)
    assert (run.verdict.promises["caught"], run.verdict.uncaught) == ("held", 1)
    assert {*run.frame("arrivals").to} == {"isle/1", "isle/3"}


@pytest.mark.parametrize(
    "gap",
    [
        {"do": "cut", "until": 350, "nodes": ["isle/2"]},
        {"do": "pause", "until": 350, "nodes": ["isle/2"]},
        {"do": "reinstate", "nodes": ["isle/1"]},
        {"do": "reinstate", "nodes": ["isle/2"]},
    ],
)
def test_a_gap_is_not_taken_for_its_trust_in_a_broken_sensor(tmp_path, gap):
    fault = {"do": "sensor", "sensor": "current", "fault": "bias", "size": 0.3}
    events = [{"at": 250, "nodes": ["isle/2"], **fault}, {"at": 320, **gap}]
    assert example(tmp_path, event=events, rounds=450).verdict.promises["caught"] == "held"


def test_the_example_isolates_no_node_whose_sensor_is_mended(tmp_path):
    fault = {"at": 250, "until": 300, "do": "sensor", "sensor": "current", "fault": "bias"}
    for node in "024":
        (folder := tmp_path / node).mkdir()
        done = example(folder, event=[fault | {"size": 0.4, "nodes": [f"isle/{node}"]}])
        assert not done.verdict.false_isolations


def test_nor_one_whose_ammeter_is_dead(tmp_path):
    fault = {"at": 250, "do": "sensor", "nodes": ["isle/3"], "sensor": "current", "fault": "dead"}
    assert not example(tmp_path, event=[fault], rounds=600).verdict.false_isolations


BROKEN = {"at": 250, "do": "sensor", "nodes": ["isle/3"], "sensor": "current"}


@pytest.mark.parametrize(("fault", "size"), [("noise", 0.6), ("noise", 0.2), ("bias", -0.7)])
def test_the_example_breaks_no_promise_over_a_broken_ammeter(tmp_path, fault, size):
    verdict = example(tmp_path, event=[BROKEN | {"fault": fault, "size": size}], rounds=450).verdict
    assert (verdict.status, verdict.false_isolations) == ("held", 0)


def mixed(folder, node, **fault):
    """The nodes 1 and 2 run `average`, which takes in whatever it is sent."""
    nodes = {"program.0.nodes": [f"isle/{n}" for n in (0, 3, 4, 5)]}
    event = BROKEN | {"nodes": [f"isle/{node}"], **fault}
    return example(folder, event=[event], rounds=450, **nodes).verdict


@pytest.mark.parametrize("fault", [{"fault": "bias", "size": 0.65}, {"fault": "dead"}], ids=str)
def test_the_example_keeps_its_broken_readings_out_of_its_estimates(tmp_path, fault):
    assert mixed(tmp_path, 3, **fault).promises["range"] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that node steers by its sensor")
def test_the_example_isolates_no_broken_node_that_does_not_run_it(tmp_path):
    assert mixed(tmp_path, 2, fault="noise", size=0.5).false_isolations == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes the lie for the fault")
def test_the_example_isolates_a_liar_whose_sensor_is_broken_too(tmp_path):
    events = [BROKEN | {"fault": "bias", "size": -0.2}, LIAR | {"at": 300, "nodes": ["isle/3"]}]
    assert example(tmp_path, event=events, rounds=400).verdict.promises["caught"] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a true message clears its count")
@pytest.mark.parametrize("every", [2, 3])
def test_the_example_isolates_a_liar_who_tells_the_truth_in_between(tmp_path, every):
    verdict = example(tmp_path, event=[LIAR | {"every": every}], rounds=400).verdict
    assert verdict.promises["caught"] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it ends the swell too late")
def test_the_example_is_safe_after_a_deep_drop_of_the_load(tmp_path):
    drop = {"at": 250, "do": "load", "island": "isle", "scale": 0.1}
    verdict = example(tmp_path, event=[drop], rounds=400, **{"island.0.load": 0.8}).verdict
    assert verdict.promises["safe"] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="honest estimates lag their shares")
def test_the_example_isolates_nobody_when_the_load_is_gone(tmp_path):
    drop = {"at": 250, "do": "load", "island": "isle", "scale": 0}
    verdict = example(tmp_path, event=[drop], rounds=400, **{"island.0.load": 0.8}).verdict
    assert verdict.false_isolations == 0


def test_the_example_isolates_one_that_lies_from_its_repair_on(tmp_path):
    fault = {"at": 250, "until": 300, "do": "sensor", "sensor": "current", "fault": "bias"}
    events = [fault | {"size": 0.2, "nodes": ["isle/2"]}, LIAR | {"at": 300}]
    assert example(tmp_path, event=events, rounds=400).verdict.liars[0].fate == "isolated"


def test_no_man_in_the_middle_makes_a_detectors_node_isolate_the_sender(tmp_path):
    gross = {"at": 250, "do": "intercept", "nodes": ["isle/2"], "voltage": 1000}
    run = four_steady(tmp_path, gross, rounds=280, program=[], control={"policy": Alert})
    assert run.verdict.false_isolations == 0


def test_its_node_leaves_out_no_honest_neighbor_after_a_crash(tmp_path):
    crash = {"at": 240, "until": 330, "do": "crash", "nodes": ["isle/1"]}
    assert set(example(tmp_path, event=[crash]).frame("verdicts").verdict) == {"stale", "trusted"}


def test_a_wrapped_program_that_dies_after_its_last_answer_fails_the_run(shell):
    """It works for a while first, so that its wrapper is asleep when the run looks."""
    (shell.folder / "fw.py").write_text(
        "import sys, time\ninput(); print('ready', flush=True)\n"
        "for line in sys.stdin:\n"
        "    words = line.split(); print(words[0], words[2], flush=True)\n"
        "    end = time.monotonic() + 0.7\n"
        "    while words[0] == '99': assert time.monotonic() < end\n"
    )
    (shell.folder / "s.toml").write_text(
        'rounds = 100\n[[island]]\nname = "i"\ncontrollers = 4\n[[program]]\nnodes = ["i/0"]\n'
        f'command = ["sh", "-c", "{sys.executable} fw.py; exit $?"]\n'
    )
    shell("run", "s.toml", "--engine", "virtual", "--no-report", "--out", "o", expect=3)


def test_a_program_that_is_starved_of_its_core_still_shows_that_it_dies(shell):
    """Beside the hog it gets a seventieth of a core, so that 0.03 s of work take 2 s."""
    core = min(os.sched_getaffinity(0))
    (shell.folder / "fw.py").write_text(
        "import os, sys, time\ninput(); print('ready', flush=True)\n"
        "for words in map(str.split, sys.stdin):\n"
        f"    if words[0] == '99': os.sched_setaffinity(0, [{core}]); os.nice(19)\n"
        "    print(words[0], words[2], flush=True)\n"
        "    end = time.process_time() + 0.03\n"
        "    while words[0] == '99': time.process_time() < end or os._exit(1)\n"
    )
    command = f'["sh","-c","{sys.executable} fw.py; exit $?"]'
    program = f'program=[{{nodes=["isle/0"],command={command},timeout_s=60}}]'
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as hog:
        try:
            os.sched_setaffinity(hog.pid, [core])
            options = "--engine=virtual", "--rounds=100", "--no-report", "--out=o"
            done = shell("run", "small.toml", *options, "--set", program, expect=3)
        finally:
            hog.kill()
    assert "isle/0: in round 99, program" in done.stdout + done.stderr


def test_so_does_one_whose_main_thread_only_waits_for_another(shell):
    (shell.folder / "fw.py").write_text(
        "import os, sys, threading, time\ninput(); print('ready', flush=True)\n"
        "def serve():\n"
        "    for words in map(str.split, sys.stdin):\n"
        "        print(words[0], words[2], flush=True)\n"
        "        end = time.process_time() + 0.3\n"
        "        while words[0] == '99': time.process_time() < end or os._exit(1)\n"
        "threading.Thread(target=serve).start()\n"
    )
    program = f'program=[{{nodes=["isle/0"],command=["{sys.executable}","fw.py"]}}]'
    options = "--engine=virtual", "--rounds=100", "--no-report", "--out=o"
    shell("run", "small.toml", *options, "--set", program, expect=3)


def test_the_run_does_not_wait_for_an_idle_thread_until_a_watchdog_bites(shell):
    (shell.folder / "fw.py").write_text(
        "import os, signal, sys, threading\ninput(); print('ready', flush=True)\n"
        "def idle():\n    while True: os.sched_yield(); os.stat('.')\n"
        "for words in map(str.split, sys.stdin):\n"
        "    if words[0] == '99':\n"
        "        threading.Thread(target=idle, daemon=True).start()\n"
        "        signal.setitimer(signal.ITIMER_PROF, 0.7)\n"
        "    print(words[0], words[2], flush=True)\n"
    )
    program = f'program=[{{nodes=["isle/0"],command=["{sys.executable}","fw.py"]}}]'
    shell("run", "small.toml", "--engine=virtual", "--rounds=100", "--out=o", "--set", program)
