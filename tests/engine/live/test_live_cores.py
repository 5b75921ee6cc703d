"""How controllers and plants share the cores, and what an overload costs them."""

import ast
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from live_rigs import scenario

from gridsieve import scenario as scenarios
from gridsieve._native.udp import Port
from gridsieve.control.message import Message
from gridsieve.control.params import TIMELY_ROUNDS
from gridsieve.control.wire.packet import Packet, encode_packet
from gridsieve.engine.live.processes import clock, status, turns
from gridsieve.engine.live.processes.affinity import (
    AWAY_ROUNDS,
    STORE_PRIORITY,
    Affinity,
    stand_aside,
    step_in,
)
from gridsieve.engine.live.processes.controller_loop import ControllerLoop
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.plant_loop import PlantLoop, Terminal
from gridsieve.engine.live.processes.stopwatch import CostMeter
from gridsieve.engine.node import outfit
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.node import Node
from gridsieve.engine.node.writers import Writer
from gridsieve.plant import Plant
from gridsieve.records.raw import RECEIVED, Notes, RoundLog, trace
from gridsieve.system.processes import memory_file

TWO_THREADS = """
import sys, threading
threading.Thread(target=sys.stdin.read).start()
print(flush=True)
"""
STORES_THREAD = """
import os, resource, sys
from gridsieve._native.disk import DiskThread
from gridsieve.engine.live.processes.affinity import STORE_PRIORITY, put_first
allowed, strict = map(int, sys.argv[1:])
usual = os.nice(max(0, -os.nice(0)))
if not allowed:
    resource.setrlimit(resource.RLIMIT_NICE, (0, 0))
    os.seteuid(os.geteuid() or 65534)
thread = DiskThread()
at = thread.native_id()
put_first(at, min(os.sched_getaffinity(0)), bool(strict))
steps = usual - os.getpriority(os.PRIO_PROCESS, at)
assert os.nice(0) == usual
try:
    may_raise = os.nice(-STORE_PRIORITY) < usual
except PermissionError:
    may_raise = False
print((may_raise, steps, os.sched_getaffinity(at), os.sched_getscheduler(at)))
"""
PERIOD, TURN_S = 0.01, 1e-4
ON_TIME, LATE, ROAMING = (0.1, False), (0.9, False), (0.1, True)
# In the run's own session, so that the kernel gives neither a share of its own.
HOG = "while kill -0 $PPID; do [ -e busy ] || sleep 0.05; done"


def places(*rounds, policy=os.SCHED_OTHER):
    """After each round: whether the controller is on its own core, and its policy."""

    def play():
        os.sched_setscheduler(0, policy, os.sched_param(0))
        affinity = Affinity(min(everywhere))
        for lateness, roaming in rounds:
            affinity.end_turn(0.0, PERIOD, lateness, roaming)
            yield os.sched_getaffinity(0), os.sched_getscheduler(0)

    everywhere = os.sched_getaffinity(0)
    with ThreadPoolExecutor(1) as thread:
        seen = thread.submit(list, play()).result()
    assert os.sched_getaffinity(0) == everywhere
    return seen


@pytest.fixture
def home():
    return {min(os.sched_getaffinity(0))}, os.SCHED_BATCH


@pytest.fixture
def away():
    return os.sched_getaffinity(0), os.SCHED_OTHER


def test_a_controller_leaves_its_core_only_while_it_is_late(home, away):
    guest = away[0], os.SCHED_BATCH
    assert places(ON_TIME, LATE, *[ON_TIME] * AWAY_ROUNDS) == [home, *[guest] * AWAY_ROUNDS, home]


def test_a_controller_is_not_pinned_beside_busy_programs(home, away):
    seen = places(*[ROAMING] * 10, *[ON_TIME] * AWAY_ROUNDS)
    assert seen == [*[away] * (9 + AWAY_ROUNDS), home]


class Crowd:
    """The controllers of the first core, on a made-up clock. ``watched`` is one of them."""

    def __init__(self):
        self.cores = turns.Cores(descriptor := memory_file("cores", turns.SIZE))
        os.close(descriptor)
        self.number, self.now = min(os.sched_getaffinity(0)), 100.0
        self.watched = Affinity(self.number, self.cores)

    def run(self, rounds, share=1.0, is_late=False, number=None):
        """The others have so much of each round."""
        core = self.cores.one(self.number if number is None else number)
        for _ in range(rounds):
            self.now += (1 - share) * PERIOD
            for _ in range(round(share * PERIOD / TURN_S)):
                self.now += TURN_S
                core.count_turn(self.now, PERIOD, is_late)

    def turn(self, lateness, roaming):
        takes_turns = self.watched.end_turn(self.now, PERIOD, lateness, roaming)
        return takes_turns, (os.sched_getaffinity(0), os.sched_getscheduler(0))


def in_a_crowd(play):
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(lambda: list(play(Crowd()))).result()


def test_all_on_a_full_core_take_turns_while_any_of_them_is_late(home):
    def play(crowd):
        for rounds, is_late in (20, False), (1, True), (200, True), (1, False), (2, False):
            crowd.run(rounds, is_late=is_late)
            yield crowd.turn(*ON_TIME)
        yield crowd.turn(*LATE)

    assert in_a_crowd(play) == [(one, home) for one in (False, True, True, True, False, True)]


def test_a_late_turn_on_another_core_makes_nobody_take_turns(home):
    def play(crowd):
        crowd.run(20)
        crowd.run(1, is_late=True, number=crowd.number + 1)
        yield crowd.turn(*ON_TIME)

    assert in_a_crowd(play) == [(False, home)]


def test_controllers_leave_a_core_that_others_take_but_sit_out_a_stall(home, away):
    def play(crowd):
        crowd.run(30)
        crowd.run(3, share=0.0)
        yield crowd.turn(3.0, True)
        crowd.run(8, share=0.1, is_late=True)
        yield crowd.turn(3.0, True)
        crowd.run(8)
        yield crowd.turn(*ROAMING)

    assert in_a_crowd(play) == [(True, home), (False, away), (False, home)]


def test_cores_count_as_full_when_a_run_starts(home):
    def play(crowd):
        crowd.cores.fill(crowd.now)
        yield crowd.turn(*LATE)

    assert in_a_crowd(play) == [(True, home)]


@pytest.mark.parametrize("ahead_s", [-1.0, 0.02])
def test_a_turn_in_the_ring_never_comes_before_its_round(ahead_s):
    shared, _ = shared_memory(40)
    due = time.monotonic() + ahead_s
    shared.set(due - 5 * PERIOD, PERIOD)
    shared.take_turns(5.0)
    assert time.monotonic() >= due - 1e-6


def test_a_policy_that_the_user_chose_is_kept():
    assert {policy for _, policy in places(ON_TIME, LATE, policy=os.SCHED_IDLE)} == {os.SCHED_IDLE}


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("allowed", [False, True])
def test_where_and_how_soon_a_stores_thread_runs(home, away, allowed, strict):
    arguments = [sys.executable, "-c", STORES_THREAD, str(int(allowed)), str(int(strict))]
    may_raise, steps, *place = ast.literal_eval(subprocess.check_output(arguments, text=True))
    assert allowed or not may_raise
    assert steps == (STORE_PRIORITY if may_raise else 0)
    assert tuple(place) == (home if may_raise else (home[0], os.SCHED_OTHER) if strict else away)


@pytest.mark.parametrize("at_home", [True, False])
def test_a_killed_controller_is_left_to_idle_time_only_if_that_can_be_undone(home, away, at_home):
    def threads():
        found = map(int, os.listdir(f"/proc/{process.pid}/task"))
        return [(os.sched_getaffinity(one), os.sched_getscheduler(one)) for one in found]

    allowed = subprocess.run([sys.executable, "-c", "import os; os.nice(-1)"], check=False)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", TWO_THREADS], **pipes) as process:
        process.stdout.readline()
        cores, policy = home if at_home else away
        os.sched_setaffinity(process.pid, cores)
        os.sched_setscheduler(process.pid, policy, os.sched_param(0))
        before, expected = threads(), at_home and allowed.returncode == 0
        assert stand_aside(process.pid) == expected
        assert threads() == ([(away[0], os.SCHED_IDLE)] * 2 if expected else before)
        step_in(process.pid)
        assert threads() == [away] * 2


@pytest.mark.serial
def test_a_restart_is_on_time_beside_programs_that_leave_no_idle_time(start, write, tmp_path):
    def on_one_core_beside_hogs():
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        for _ in range(3):
            subprocess.Popen(["sh", "-c", HOG], cwd=tmp_path)

    nodes = ["isle-0/1", "isle-1/1"]
    write(scenario(130, {"at": 60, "until": 64, "do": "crash", "nodes": nodes}, islands=2))
    run = start("out", "--slowdown", 2, preexec_fn=on_one_core_beside_hogs)
    run.reach(50)
    (tmp_path / "busy").touch()
    run.ends(0)
    for node in nodes:
        assert min(round for round in run.rounds_of(node) if round > 60) <= 64 + TIMELY_ROUNDS // 2


def shared_memory(end):
    """A clock, and the pages of a controller and a plant."""
    files = memory_file("clock", clock.SIZE), memory_file("pages", 2 * status.PAGE)
    shared, pages = clock.SharedClock(files[0], True), status.StatusPages(files[1], 0, 2)
    for descriptor in files:
        os.close(descriptor)
    shared.set_end(end)
    return shared, pages


@pytest.mark.parametrize("lag", [0, 2, 7])
def test_a_plant_that_lags_by_a_few_rounds_still_gives_timely_samples(lag):
    model, period = scenarios.loads(scenario(40)), 100.0
    plant = Plant(model, model.islands[0])
    shared, pages = shared_memory(40)
    with socket.socket(type=socket.SOCK_DGRAM) as own:
        port, terminals = Port(own.fileno(), []), [Terminal(plant, 0, 0)]
        loop = PlantLoop(shared, pages, 1, port, Observer(len, ""), 0.0, [plant], terminals, [])
        for round in range(40):
            shared.set(time.monotonic() - (round + lag) * period, period)
            loop.run([], int, round, round + 1)
            starts = status.FRAMES, status.FRAMES + terminals[0].size
            newest = max(pages.get(0, start // 8) for start in starts) - 1
            assert round + lag + 1 - newest <= TIMELY_ROUNDS


def test_a_restarted_controller_skips_a_round_whose_sample_is_overwritten_before_it_looks():
    model, period = scenarios.loads(scenario(40)), 100.0
    plant, kit = Plant(model, model.islands[0]), outfit.kits(model, bytes(32))[0]
    writer, (shared, pages) = Writer(kit, Drive.simulated()), shared_memory(40)
    node, observer = Node(kit, 1, writer, RoundLog(40), Notes(len)), Observer(len, "")
    lines = plant.line_start[1] - plant.line_start[0]

    def lose_the_core(*_):
        shared.set(time.monotonic() - 23.8 * period, period)
        PlantLoop(shared, pages, 1, port, observer, 0.0, [plant], terminals, []).run(
            [], max, 23, 25
        )

    with socket.socket(type=socket.SOCK_DGRAM) as own:
        own.bind(("127.0.0.1", 0))
        port = Port(own.fileno(), [own.getsockname()] * len(kit.neighbors))
        terminals = [Terminal(plant, 0, 0)]
        shared.set(time.monotonic() - 21.5 * period, period)
        shared.set_orders(1)  # they are obeyed between its look at the clock and at the sample
        loop = ControllerLoop(shared, pages, port, observer, kit.name, None, 0.0, lines, lambda: 0)
        assert loop.run(node, writer, lose_the_core, 20, 24) == 1
    assert node.setpoint == plant.setpoints[0]


@pytest.mark.parametrize("is_over", [False, True], ids=["in time", "after the round"])
def test_a_controller_gets_each_datagram_once_whatever_its_size_and_none_late(is_over):
    model, period, heard = scenarios.loads(scenario(40)), 100.0, []
    plant, kit = Plant(model, model.islands[0]), outfit.kits(model, bytes(32))[0]
    kit = kit._replace(far_slots=1)  # so that this neighbor's datagrams leave traces
    writer, (shared, pages) = Writer(kit, Drive.simulated()), shared_memory(40)
    node, observer = Node(kit, 1, writer, RoundLog(40), Notes(heard.append)), Observer(len, "")
    head = encode_packet(Packet(Message(kit.neighbors[0])))
    sizes = [*range(600, 612), 2048, 2049, 30000, *range(700, 712)]
    traced = [head.ljust(size, b"x") for size in sizes]

    def lose_the_core(*_):
        shared.set(time.monotonic() - (20.5 + is_over) * period, period)
        return 0

    with socket.socket(type=socket.SOCK_DGRAM) as own:
        own.bind(("127.0.0.1", 0))
        port = Port(own.dup().detach(), [own.getsockname()] * len(kit.neighbors))
        port.send([(0, datagram) for datagram in [*traced[:13], b"", b"1", *traced[13:], b""]])
        shared.set(time.monotonic() - 20.5 * period, period)
        terminals, lines = [Terminal(plant, 0, 0)], plant.line_start[1]
        PlantLoop(shared, pages, 1, port, observer, 0.0, [plant], terminals, []).run(
            [], max, 20, 21
        )
        drops = iter([int, lose_the_core])  # it skips a round, and so looks at its drops again
        loop = ControllerLoop(
            shared, pages, port, observer, kit.name, None, 0.0, lines, lambda: next(drops)()
        )
        loop.run(node, writer, max, 19, 21 + is_over)
    (note,) = [note for note in heard if note.startswith(b"\n~")]
    rows = [trace(20 + is_over, kit.neighbors[0], kit.place, RECEIVED, one) for one in traced]
    assert note.partition(b",")[2].decode() == b"".join(rows).hex()


@pytest.mark.parametrize("judged_of_three", [0.3, 1, 3, 6])
def test_a_rounds_cost_is_that_with_all_messages_however_many_a_run_got(
    monkeypatch, judged_of_three
):
    """Each message takes 3 ms, and the rest of a round 1 ms. Every second round is skipped."""
    spent_s, (_, pages) = [0.0], shared_memory(40)
    monkeypatch.setattr(time, "process_time", lambda: spent_s[0])
    meter = CostMeter(pages, 12, 3)
    for turn in range(100):
        before, judged = (int(judged_of_three * at) for at in (turn, turn + 1))
        meter.begin_inbox()
        spent_s[0] += 0.003 * (judged - before)
        meter.end_inbox()
        spent_s[0] += 0.001
        meter.end_round(2 * turn, judged)
    assert pages.get(0, status.REAL_COST) == pytest.approx(0.010)
