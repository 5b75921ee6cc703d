"""Each cell keeps its own time. Here one host's stands still while its plant process is stopped."""

import shutil
import signal
import time

import pytest
from live_rigs import ENDLESS, hijack, scenario, wait_for

from gridsieve.engine.live import operator
from gridsieve.errors import InputError
from gridsieve.records import log
from gridsieve.records.mirror import read_ledger
from gridsieve.records.observations import Behind, ByKind

pytestmark = pytest.mark.serial

APART = 200  # rounds, which is four times an order's lead
LIE = {"do": "hijack", "attack": "constant", "share": 0.0}
OPEN = "open_ended = true\n" + scenario(ENDLESS, islands=2)

# A host's plant process is forked last but one.
HELD_AT_THE_START = """
import psutil
from gridsieve.engine.live.group import ProcessGroup
start = ProcessGroup.start
def held(self):
    server = max(psutil.Process().children(recursive=True), key=lambda one: len(one.children()))
    sorted(server.children(), key=lambda one: (one.pid < server.pid, one.pid))[-2].suspend()
    start(self)
ProcessGroup.start = held
"""


@pytest.fixture
def held(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(HELD_AT_THE_START)
    return {"PYTHONPATH": str(tmp_path)}


def is_far_behind(host):
    seen = (
        one for entry in log.index(host.folders).values() for one in entry.outline().observations
    )
    return any(one.seconds > APART * 0.02 for one in ByKind(list(seen))[Behind])


def has_ended(host, island):
    ledgers = (read_ledger(folder) for folder in host.folders)
    return any(one.islands and one.islands[island].ended for one in ledgers)


def lie(hosts, at):
    """Host 0 injects it. Returns its round, once the host that it is for has it."""
    event = operator.inject(hosts[0].out, LIE | {"nodes": [f"isle-{at}/0"]}).event
    hosts[at].says(f"hijack isle-{at}/0 (injected)")
    return event.at


@pytest.mark.parametrize("slow", [0, 1])
def test_orders_go_by_the_round_of_each_cell_that_they_touch(part, write, held, slow):
    write(OPEN)
    hosts = [part(index, 2, env=held if index == slow else None) for index in range(2)]
    first, fast = hosts[0], 1 - slow
    hosts[fast].logs(APART + 1, fast)
    first.says(f"behind, held back by host {slow} (127.0.0.{slow + 1})")
    ahead, behind = lie(hosts, fast), lie(hosts, slow)
    assert behind == 50 and ahead > APART
    end = operator.stop(hosts[slow].out)
    wait_for(lambda: has_ended(first, fast))
    hosts[slow].signal_all(signal.SIGCONT)
    for command in hosts:
        command.ends(0)
    run, cell = first.manifest, first.summary["cells"][slow]
    assert run["complete"] and not first.faults("lost")
    early, late = sorted(row["round"] for row in first.rows("events"))
    assert early == behind and run["rounds_run"] == end > late >= ahead
    assert run["island_rounds"] == {f"isle-{slow}": behind + 1}
    assert not cell["real_time"] and cell["held_back_by"].startswith(f"host {slow}")


def test_a_host_that_has_ended_serves_a_slow_one_and_takes_its_orders(part, write, held):
    write(scenario(APART, islands=2))
    first, second = hosts = part(0, 2), part(1, 2, env=held)
    wait_for(lambda: has_ended(first, 0))
    second.says("started")
    with pytest.raises(InputError, match="too late"):
        lie(hosts, 0)
    assert lie(hosts, 1) == 50
    second.signal_all(signal.SIGCONT)
    for command in hosts:
        command.ends(0)
    assert first.manifest["complete"] and len(first.rows("rounds")) == 8 * APART
    assert [row["node"] for row in first.rows("events")] == ["isle-1/0"]


def test_a_takeover_does_not_make_an_island_that_was_behind_pass_for_real_time(part, write):
    write(OPEN)
    first, second = (part(index, 2) for index in range(2))
    second.logs(21, 1)
    (plant := second.others()[0]).suspend()
    wait_for(lambda: is_far_behind(second))
    plant.resume()
    second.logs(second.logged(1) + 20, 1)
    second.kill(first)
    second = part(1, 2)
    second.says("started")
    operator.stop(first.out)
    for command in (first, second):
        command.ends(0)
    (restart,) = first.faults("restart", node="isle-1/0")
    back, end = restart["until"], first.manifest["island_rounds"]["isle-1"]
    assert first.rounds_of("isle-1/0") >= set(range(back, end))
    assert not first.summary["real_time"] and not first.faults("restart", node="isle-0/0")


def test_a_cell_of_several_hosts_waits_as_one(part, write, held):
    """For longer than it would wait for a host that does not answer."""
    write(scenario(APART, hijack(50, "isle-0/0"), controllers=8))
    first, _ = hosts = part(0, 2, "--spread", env=held), part(1, 2, "--spread")
    wait_for(lambda: is_far_behind(first))
    assert "behind, held back by host 0 (127.0.0.1)" in first.text
    first.signal_all(signal.SIGCONT)
    for command in hosts:
        command.ends(0)
    assert [row["sample_age"] for row in first.rows("rounds")] == [0] * 8 * APART
    assert not first.faults("silence") and first.summary["promises"]["caught"] == "held"
    (cell,) = first.summary["cells"]
    assert cell["waited"] and not cell["real_time"] and cell["held_back_by"].startswith("host 0")


def test_it_goes_on_without_a_frozen_host_which_dates_no_verdict_before_its_lie(part, write):
    write("open_ended = true\n" + scenario(ENDLESS, hijack(APART, "isle-0/0")))
    options = "--spread", "--store", "store"
    first, second = hosts = [part(index, 2, *options) for index in range(2)]
    first.logs(1)
    second.signal_all(signal.SIGSTOP)
    wait_for(lambda: first.stepped() >= APART + 21)
    second.signal_all(signal.SIGCONT)
    first.says("isle-0/0 isolated")
    first.logs(first.logged() + 50)
    second.kill(first)
    hosts[1] = part(1, 2, *options)
    hosts[1].says("started")
    back = operator.inject(first.out, {"do": "load", "island": "isle-0", "scale": 1.1}).event.at
    first.logs(back + 1)
    operator.stop(first.out)
    for command in hosts:
        command.ends(0)
    assert APART in first.covered("skipped", node="isle-0/1", detail="frozen")
    assert min(row["round"] for row in first.rows("verdicts", verdict="hijacked")) >= APART
    (restart,) = first.faults("restart", node="isle-0/1")
    assert restart["until"] < back and first.rounds_of("isle-0/2") >= set(range(back))


def test_host_0_on_an_empty_disk_runs_its_rounds_though_the_others_have_ended(part, write):
    write(scenario(3 * APART, islands=2))
    first, second = (part(index, 2) for index in range(2))
    first.logs(1)
    first.others()[0].suspend()
    wait_for(lambda: has_ended(first, 1))
    first.kill()
    shutil.rmtree(first.out)
    first = part(0, 2)
    first.ends(0)
    second.ends(0)
    assert 3 * APART - 1 in first.rounds_of("isle-0/0")


def test_a_host_that_rejoins_after_its_last_round_passes_a_stop_on(part, write, held):
    write(scenario(APART, islands=2))
    first, second = part(0, 2), part(1, 2, env=held)
    wait_for(lambda: has_ended(first, 0))
    first.kill()
    first = part(0, 2)
    first.says("held back by host 1")
    operator.stop(first.out)
    second.signal_all(signal.SIGCONT)
    for command in first, second:
        command.ends(0)
    assert first.manifest["island_rounds"]["isle-1"] < APART


def test_a_lagging_host_that_restarts_after_a_stop_runs_until_its_event_has_begun(part, write):
    write(OPEN)
    first, second = (part(index, 2) for index in range(2))
    second.logs(21, 1)
    second.others()[0].suspend()
    first.logs(second.logged(1) + 4 * APART + 1)
    both = {"do": "load", "nodes": ["isle-0/1", "isle-1/1"], "scale": 1.1}
    at = operator.inject(first.out, both).event.at
    operator.stop(first.out)
    wait_for(lambda: has_ended(first, 0))
    second.kill(first)
    for command in first, part(1, 2):
        command.ends(0)
    assert at in first.rounds_of("isle-1/1")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each stops the whole cell")
def test_the_stalls_of_a_cells_hosts_do_not_add_up(part, write):
    write(scenario(ENDLESS, controllers=8))
    hosts = [part(index, 2, "--spread") for index in range(2)]
    hosts[0].logs(21)
    for process in [host.others()[0] for host in hosts]:  # the plant, and the helper's monitor
        process.suspend()
        time.sleep(1)
        process.resume()
    operator.stop(hosts[0].out)
    hosts[0].ends(0)
    if hosts[0].summary["late_ms"]["max"] > 1500:
        pytest.fail("each host stalled for 1 s, and their time fell further behind")
