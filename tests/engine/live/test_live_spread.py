"""One island over three hosts, of which host 0 owns it. Host K runs isle-0/K and isle-0/(K + 3)."""

import shutil
import signal
import time
from unittest.mock import Mock

import pytest
from live_rigs import ENDLESS, hijack, part_of, scenario, wait_for

from gridsieve import scenario as scenarios
from gridsieve.control.wire.keys import Keyring
from gridsieve.engine.live import operator
from gridsieve.engine.live.absences import Absences
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.processes.spool import Spool

LIAR = "isle-0/0"
NODES = {f"isle-0/{place}" for place in range(6)}
# While the file "cut" exists, this host's answers to owners are lost.
NO_ANSWERS = """
import os
from gridsieve.engine.live.helping import Helping
def answer(self, request, answer=Helping._answer):
    if os.path.exists("cut"):
        raise ConnectionError("cut off")
    return answer(self, request)
Helping._answer = answer
"""


@pytest.fixture
def crew(part, write):
    """Once the liar's isolation counts."""

    def crew(*options, second=None):
        write("open_ended = true\n" + scenario(ENDLESS, hijack(30, LIAR), controllers=6))
        envs = {1: second}
        hosts = [part(at, 3, "--spread", *options, env=envs.get(at)) for at in range(3)]
        hosts[0].logs(80)
        return hosts

    return crew


def finish(run, after: int):
    """Stop it once a later epoch has run so far, and return the epochs that ran rounds."""
    run.logs(after)
    operator.stop(run.out)
    run.ends(0)
    rounds = run.manifest["rounds_run"]
    assert sorted(row["round"] for row in run.rows("plant", node=LIAR)) == list(range(rounds))
    assert {subject for _, subject in run.isolations()} == {LIAR} and len(run.isolations()) == 3
    assert run.promise("durable") == "held"
    return [one for one in run.manifest["cells"][0]["epochs"] if one["first_round"] < one["until"]]


def missing(run) -> dict[str, set[int]]:
    """The rounds that each controller lacks, if any."""
    rounds = set(range(run.manifest["rounds_run"]))
    return {node: lacked for node in NODES if (lacked := rounds - run.rounds_of(node))}


@pytest.mark.serial
@pytest.mark.parametrize("comes_back", [False, True])
def test_a_new_crew_runs_the_rounds_again_that_a_lost_helper_did_not_deliver(
    crew, part, comes_back
):
    first, second, _ = crew("--wait", 60 if comes_back else 6)
    second.kill(first)
    shutil.rmtree(second.out)
    lost = first.logged()
    if comes_back:
        part(1, 3, "--spread")
    first.says("takes over isle-0")
    _, after = finish(first, first.logged() + 150)
    assert after["first_round"] >= lost and len(after["hosts"]) == 2 + comes_back
    assert not missing(first)


BRIEF = {"at": 150, "until": 165}
ON_THE_SECOND_HOST = [
    hijack(0, "isle-0/1") | BRIEF,
    {"do": "pause", "nodes": ["isle-0/4"]} | BRIEF,
    {"do": "cut", "nodes": ["isle-0/4"]} | BRIEF,
    {"do": "sensor", "nodes": ["isle-0/1"], "sensor": "voltage", "fault": "stuck"} | BRIEF,
]


@pytest.mark.serial
@pytest.mark.parametrize("mishap", [signal.SIGSTOP, signal.SIGKILL])
def test_time_waits_for_a_helper_that_an_event_needs(part, write, mishap):
    both = {"do": "disk", "nodes": ["isle-0/0", "isle-0/4"], "fault": "full"} | BRIEF
    write(scenario(200, *ON_THE_SECOND_HOST, both, controllers=6))
    first, second, _ = (part(at, 3, "--spread") for at in range(3))
    first.logs(20)
    second.signal_all(mishap)
    first.says("time waits for 127.0.0.2")
    if mishap == signal.SIGSTOP:
        second.signal_all(signal.SIGCONT)
    else:
        second.ends(-mishap)
        part(1, 3, "--spread")
    first.ends(0)
    assert len(first.rows("events")) == 6 and {row["until"] for row in first.rows("events")} == {
        165
    }
    assert {subject for _, subject in first.isolations()} == {"isle-0/1"}


@pytest.mark.parametrize(("away", "waits"), [(0, True), (2, False)])
def test_a_helper_that_has_lost_the_plant_runs_none_of_its_own_events(tmp_path, away, waits):
    model = scenarios.loads(scenario(900, hijack(300, "isle-0/1") | {"until": 320}, controllers=12))
    helper = part_of(model, tmp_path, 3, host=1)
    assert "isle-0/1" in helper.own_nodes()
    clock = Mock(front=lambda: 290.0, shunned=1 << away, end=900)
    assert Absences(helper, [], 60.0, print).stop_time(clock) == waits


@pytest.mark.serial
def test_and_then_leaves_out_one_that_only_the_ledger_hears(part, write, mishaps):
    write(scenario(200, *ON_THE_SECOND_HOST, controllers=6))
    envs = {1: mishaps.env()}
    first, *_ = (part(at, 3, "--spread", "--wait", 3, env=envs.get(at)) for at in range(3))
    first.logs(20)
    mishaps.cut.touch()
    first.ends(0)
    assert "host 1 (127.0.0.2) does not answer this one" in first.text
    assert {subject for _, subject in first.isolations()} == {"isle-0/1"}


@pytest.mark.serial
@pytest.mark.parametrize("is_strict", [False, True])
def test_a_helper_that_has_run_past_an_order_runs_those_rounds_again(
    part, write, mishaps, patched, tmp_path, is_strict
):
    write("open_ended = true\n" + scenario(ENDLESS, controllers=6))
    envs = {1: mishaps.env() | patched(NO_ANSWERS)}
    options = ("--spread", "--slowdown", 1) if is_strict else ("--spread",)
    first, *_ = (part(at, 3, *options, env=envs.get(at)) for at in range(3))
    first.logs(20)
    for flag in (flags := [mishaps.cut, tmp_path / "cut"]):
        flag.touch()
    lie = {"do": "hijack", "nodes": ["isle-0/1"], "attack": "garbage", "for": 15}
    event = operator.inject(first.out, lie).event
    if not is_strict:
        first.says("time waits for 127.0.0.2")
    time.sleep(3)  # in which the helper runs on
    for flag in flags:
        flag.unlink()
    first.logs(event.until + 30)
    operator.stop(first.out)
    first.ends(0)
    assert [(row["round"], row["until"]) for row in first.rows("events")] == [
        (event.at, event.until)
    ]


@pytest.mark.serial
def test_in_strict_time_the_events_of_a_lost_helper_run_as_planned(part, write):
    write("open_ended = true\n" + scenario(ENDLESS, *ON_THE_SECOND_HOST, controllers=6))
    options = "--spread", "--slowdown", 1
    first, second, _ = (part(at, 3, *options) for at in range(3))
    first.logs(20)
    assert second.kill(first) < BRIEF["at"]
    wait_for(lambda: first.stepped() > BRIEF["until"])
    part(1, 3, *options)
    first.says("isle-0/1 isolated")
    first.logs(BRIEF["until"] + 60)
    operator.stop(first.out)
    first.ends(0)
    hits = (row for row in first.rows("events") if row["do"] != "pause")  # a signal may be late
    assert {(row["round"], row["until"]) for row in hits} == {(BRIEF["at"], BRIEF["until"])}
    (pause,) = first.rows("events", do="pause")
    assert BRIEF["at"] <= pause["round"] < BRIEF["until"] <= pause["until"]
    assert first.rounds_of("isle-0/4").isdisjoint(range(pause["round"] + 1, BRIEF["until"]))


@pytest.mark.serial
def test_a_run_does_not_end_without_the_last_rounds_of_a_lost_helper(part, write):
    write(scenario(150, controllers=6))
    first, second, _ = (part(at, 3, "--spread", "--slowdown", 1, "--wait", 5) for at in range(3))
    first.logs(20)
    assert second.kill(first) < 150
    first.ends(0)
    assert first.manifest["rounds_run"] == 150 and not first.manifest["gone"]
    assert len(first.rounds_of("isle-0/1")) > 130


@pytest.mark.serial
def test_a_helper_that_is_told_to_leave_costs_no_round(crew):
    first, second, _ = crew()
    second.signal_all(signal.SIGTERM)
    second.process.wait(6)
    _, after = finish(first, first.logged() + 100)
    assert len(after["hosts"]) == 2 and not missing(first)


@pytest.mark.serial
def test_a_helper_takes_over_from_a_lost_owner_and_no_round_is_missing(crew):
    first, second, third = crew("--wait", 5)
    lost = first.logged()
    first.kill()
    shutil.rmtree(first.out)
    second.logs(lost + 150)
    _, after = finish(second, lost + 150)
    assert after["first_round"] >= lost and not missing(second)
    third.ends(0)


@pytest.mark.serial
def test_an_owner_that_was_frozen_for_less_than_the_wait_skips_no_round(crew):
    first, *_ = crew()
    first.signal_all(signal.SIGSTOP)
    first.wait(300)  # of which the helpers run half alone
    first.signal_all(signal.SIGCONT)
    assert len(finish(first, 350)) == 1 and not missing(first)
    assert len(first.covered("silence", node=LIAR)) > 100


@pytest.mark.serial
def test_the_rounds_of_a_cut_count_once_their_records_have_come(crew, patched, mishaps, tmp_path):
    first, *_ = crew(second=patched(NO_ANSWERS) | mishaps.env())
    (tmp_path / "cut").touch()
    mishaps.cut.touch()
    cut_at = first.logged()
    wait_for(lambda: first.stepped() > cut_at + 200)
    event = operator.inject(first.out, {"do": "load", "island": "isle-0", "scale": 1.1}).event
    wait_for(lambda: first.stepped() > event.at + 10)
    assert first.logged() < event.at - 100
    (tmp_path / "cut").unlink()
    mishaps.cut.unlink()
    assert len(finish(first, 0)) == 1 and not missing(first)


@pytest.mark.serial
def test_a_helper_that_only_its_owner_cannot_reach_is_left_out(crew, patched, tmp_path):
    first, *_ = crew("--wait", 3, second=patched(NO_ANSWERS))
    (tmp_path / "cut").touch()
    first.says("host 1 (127.0.0.2) does not answer this one")
    first.logs(first.logged() + 100)
    operator.stop(first.out)
    first.ends(0)
    assert not missing(first)


def test_no_link_of_one_epoch_opens_in_another(tmp_path):
    """A host that was fenced may run on, and send to ports that the next epoch has bound."""
    model = scenarios.loads(scenario(10))

    def keys(cell):
        part = part_of(model, tmp_path, 2, cell=cell)
        spool = Spool(sum(part.layout.workers))
        (_, node), *_, (_, plant), (_, monitor) = Configs(part, [[1] * 9] * 2, None).make(spool)
        spool.close()
        links = Keyring(node.kit.keys, node.kit.neighbors).links
        return {*links, plant.links[0][0].key, monitor.heartbeat_key}

    assert keys("epoch 0") == keys("epoch 0") and keys("epoch 0").isdisjoint(keys("epoch 1"))
