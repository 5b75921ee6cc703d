"""Joining and the roll call, in a seeded simulation with loss, crashes, reboots and lost disks."""

import heapq
import math
from itertools import count
from pathlib import Path
from random import Random

import pytest

from gridsieve.engine.cluster.client import RETRY_S, Refusal
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.joining import Joining, NewRunCalled, Outset
from gridsieve.engine.cluster.messages import Hello, Meet, Refused, Status, Welcome
from gridsieve.engine.cluster.rollcall import RollCall
from gridsieve.engine.cluster.saved import Out, Saved
from gridsieve.engine.live.layout import Layout
from gridsieve.engine.live.part import Terms
from gridsieve.errors import InputError, SimulatorError
from gridsieve.records.log import run_id
from gridsieve.records.mark import Mark, difference

WAIT_S, PERIOD_S, LONGEST_WAY_S, TIMEOUT_S, STAGES = 20.0, 0.01, 0.2, 0.5, 3
OUT = Out("out", "/nowhere/out")
SEEDS = range(60)


class Machine:
    def __init__(self, world, index):
        self.world, self.index = world, index
        self.saved = self.command = None
        self.judged, self.out = False, OUT
        self.reboot()

    def reboot(self):
        self.offset = self.world.random.uniform(-1e4, 1e4)  # of its monotonic clock

    def now(self):
        return self.world.now + self.offset

    def start(self):
        self.command = Command(self)

    @property
    def is_running(self):
        return self.command is not None and self.command.terms is not None


class Command:
    """One `gridsieve run`. It drives the two state machines as the real one does."""

    def __init__(self, machine):
        self.machine, self.world, saved = machine, machine.world, machine.saved
        self.terms = self.epoch = self.error = self.found = None
        self.ended, self.ports = False, []
        self.mark = Mark(run=saved.run if saved else "")
        hosts = Hosts(self.world.names, machine.index, wait_s=WAIT_S)
        nonce = self.world.random.randbytes(16).hex()
        calls = machine.index == 0 and saved is None
        self.roll_call = RollCall(hosts, "here", machine.out, nonce) if calls else None
        outset = Outset(
            hosts=hosts,
            peers=self.world.layout.peers(machine.index),
            out=machine.out,
            folder=Path("part"),
            run=self.mark.run,
            saved=saved,
            judged=machine.judged,
            boot=str(machine.offset),
            period=PERIOD_S,
            has_left=lambda terms, origin: False,
        )
        self.joining = Joining(outset, self.roll_call, [], machine.now())
        for host in self.joining.asked:
            self.later(0, self.greet, host)
        self.later(0, self.decide)

    def later(self, delay_s, step, *arguments):
        """Unless it has been killed, or has failed, by then."""

        def take():
            try:
                if self.machine.command is self and self.error is None:
                    step(*arguments)
            except (InputError, SimulatorError) as error:
                self.fail(error)

        self.world.later(delay_s, take)

    def fail(self, error):
        self.error = self.world.errors[self.machine.index] = error
        if self.roll_call:
            self.roll_call.abandon(0, str(error))
        self.world.later(1.0 if self.roll_call else 0.0, self.exit)

    def exit(self):
        if self.machine.command is self:
            self.machine.command = None

    def greet(self, host):
        def hear(answer, moment):
            if isinstance(answer, OSError):
                self.joining.failed(host, answer)
            else:
                self.joining.welcomed(host, answer, moment)
            self.later(RETRY_S, self.greet, host)

        if self.found is None:
            self.world.ask(self, host, self.joining.question(host), hear)

    def decide(self):
        found = self.found = self.joining.decide(self.machine.now())
        if found is None:
            return self.later(0.05, self.decide)
        self.mark = Mark(run=run_id(found.nonce).hex())
        if found.terms is None:
            return self.meet(0, self.world.now)
        return self.begin(found.terms, found.epoch)

    def meet(self, stage, since):
        def hear(answer, moment=None):
            if isinstance(answer, Refusal | Refused):
                raise SimulatorError(str(answer))
            if isinstance(answer, OSError) or not answer.values:
                return self.later(RETRY_S, self.meet, stage, since)
            assert len(self.world.arrived[key]) == len(self.world.machines)
            self.ports = self.ports or answer.values
            if stage + 1 < STAGES:
                return self.meet(stage + 1, self.world.now)
            epoch = self.world.met.setdefault(key, self.world.now) + self.machine.offset
            return self.begin(Terms(self.found.nonce, self.ports, 1.0), epoch)

        key, request = (self.found.nonce, stage), Meet(stage, [self.world.random.random()])
        self.world.arrived.setdefault(key, set()).add(self.machine.index)
        if self.world.now > since + WAIT_S * (1 if self.roll_call else 2):
            raise SimulatorError(self.roll_call.complaint(stage, []) if self.roll_call else "")
        if self.roll_call:
            hear(self.roll_call.arrive(0, request, self.machine.now()))
        else:
            self.world.ask(self, 0, request, hear)

    def begin(self, terms, epoch):
        machine = self.machine
        assert all(one.saved.terms == terms for one in self.world.machines if one.saved)
        self.terms, self.epoch, self.ended = terms, epoch, epoch == -math.inf
        machine.saved = Saved("", terms, str(machine.offset), epoch, {}, origin=self.found.origin)

    def answer(self, hello, request):
        if other := difference(hello.mark, self.mark):
            return Refused(other, True, bool(self.mark.run))
        if isinstance(request, Status) and self.roll_call and self.terms is None:
            return self.roll_call.greet(hello)
        if isinstance(request, Status) and self.terms:
            position = math.inf if self.ended else (self.machine.now() - self.epoch) / PERIOD_S
            return Welcome(origin=self.found.origin, terms=self.terms, position=position)
        if isinstance(request, Status):
            return Welcome()
        if self.roll_call and not (self.found and self.found.terms):
            return self.roll_call.admit(hello, request, self.machine.now())
        return Refused("it holds no roll call")


class World:
    def __init__(self, seed, loss=0.1, fewest=2):
        self.random, self.loss, self.now = Random(seed), loss, 0.0
        self.names = [f"h{index}" for index in range(self.random.randint(fewest, 9))]
        self.layout = Layout([4] * len(self.names), len(self.names), False)
        self.machines = [Machine(self, index) for index in range(len(self.names))]
        self.cut, self.errors, self.arrived, self.met = set(), {}, {}, {}
        self._due, self._order = [], count()

    def later(self, delay_s, step):
        heapq.heappush(self._due, (self.now + delay_s, next(self._order), step))

    def run(self, seconds):
        end = self.now + seconds
        while self._due and self._due[0][0] < end:
            self.now, _, step = heapq.heappop(self._due)
            step()
        self.now = end

    def ask(self, asker, host, request, hear):
        """A request that has timed out may still arrive."""
        there, back = (self.random.uniform(0, LONGEST_WAY_S) for _ in range(2))
        hello, sent = Hello(asker.machine.index, "digest", asker.mark), asker.machine.now()
        is_cut, is_lost = self.cut & {host, hello.host}, self.random.random() < self.loss

        def arrive():
            command = self.machines[host].command
            answer = command.answer(hello, request) if command else ConnectionRefusedError()
            if isinstance(answer, Refused):
                answer = Refusal(answer.text, answer.usage, answer.started)
            if not is_lost:
                asker.later(back, hear, answer, sent + (there + back) / 2)

        if is_cut or is_lost:
            asker.later(TIMEOUT_S, hear, TimeoutError("timed out"), 0.0)
        if not is_cut:
            self.later(there + is_lost * self.random.uniform(0, 3), arrive)

    def start(self, machines=None):
        """Start those that do not run, in any order, and give them their time."""
        self.errors.clear()
        for machine in machines or self.machines:
            if machine.command is None:
                self.later(self.random.uniform(0, 2), machine.start)
        self.run(4 * WAIT_S)
        return self

    def skew_s(self):
        epochs = [one.command.epoch - one.offset for one in self.machines]
        return max(epochs) - min(epochs)


def test_hosts_that_come_in_any_order_start_one_run():
    for seed in SEEDS:
        world = World(seed).start()
        assert all(machine.is_running for machine in world.machines), seed


def test_no_run_starts_without_a_host_and_all_the_others_name_it():
    for seed in SEEDS[:12]:
        world = World(seed, loss=0.0)
        missing = world.random.choice(world.machines[1:])
        world.start([machine for machine in world.machines if machine is not missing])
        assert not any(machine.saved for machine in world.machines), seed
        words = f"no answer from host {missing.index} (h{missing.index}) in"
        assert sum(words in str(error) for error in world.errors.values()) == len(world.names) - 1


@pytest.mark.parametrize("from_the_outset", [False, True])
def test_while_any_host_runs_no_second_run_starts_and_all_find_back(from_the_outset):
    for seed in SEEDS:
        world = World(seed)
        random, machines = world.random, world.machines
        if not from_the_outset:
            world.start()
        for _ in range(30):
            victim = random.choice([machines[0], *machines])
            if [one for one in machines if one.is_running] != [victim]:
                victim.command = None
                victim.saved = random.choice([None, victim.saved])
                if random.random() < 0.3:
                    victim.reboot()
            world.cut = {one.index for one in machines if random.random() < 0.05}
            for machine in machines:
                if machine.command is None and random.random() < 0.8:
                    machine.start()
            world.run(random.expovariate(0.7))
        world.cut = set()
        for _ in range(3):  # a try that fails can be repeated
            world.start()
        assert all(machine.is_running for machine in machines), (seed, world.errors)


@pytest.mark.parametrize("loses", ["nothing", "its clock", "its disk"])
def test_a_host_rejoins_on_time_while_any_peer_runs_on(loses):
    for seed in SEEDS:
        world = World(seed, loss=0.0).start()
        victim = world.random.choice(world.machines)
        going = world.random.choice(world.layout.peers(victim.index))
        for machine in world.machines:
            machine.command.ended = machine.index != going
        victim.command = None
        victim.saved = None if loses == "its disk" else victim.saved
        if loses == "its clock":
            victim.reboot()
        world.start()
        assert world.skew_s() <= (LONGEST_WAY_S / 2), seed


def test_a_host_that_is_cut_off_rejoins_only_if_it_has_kept_its_disk_and_its_clock():
    world = World(0, fewest=4).start()
    kept, rebooted, wiped = world.machines[1:4]
    world.cut, wiped.saved = {1, 2, 3}, None
    kept.command = rebooted.command = wiped.command = None
    rebooted.reboot()
    world.start()
    assert kept.is_running and world.errors.keys() == {2, 3}
    assert "has told this one the run's time" in str(world.errors[2])


def test_after_the_end_only_host_0_comes_back_on_an_empty_disk():
    for seed in SEEDS[:12]:
        world = World(seed, fewest=3).start()
        for machine in world.machines:
            machine.command.ended = True
        for machine in world.machines[:2]:
            machine.command = machine.saved = None
        first, second, *_ = world.start().machines
        assert first.command.ended and second.saved is None, seed


def test_a_new_folder_is_refused_while_another_host_is_in_the_old_run():
    for seed in SEEDS:
        world = World(seed).start()
        first = world.machines[0]
        first.command, first.saved, first.out = None, None, Out("next", "/nowhere/next")
        assert "is still part of the run" in str(world.start().errors[0]), seed


@pytest.mark.parametrize("others", ["run on", "are cut off for a while", "are gone"])
def test_a_judged_folder_is_taken_up_again_only_if_its_run_goes_on(others):
    for seed in SEEDS[:12]:
        world = World(seed).start()
        first = world.machines[0]
        first.judged = True
        for machine in world.machines if others == "are gone" else [first]:
            machine.command = None
        if others == "are cut off for a while":
            world.cut.add(0)
            world.later(WAIT_S / 2, world.cut.clear)
        world.start([first])
        assert first.is_running == (others != "are gone"), seed
        assert first.is_running or "never overwritten" in str(world.errors[0])


def test_a_host_that_has_left_answers_the_call_to_a_new_run():
    for seed in SEEDS[:12]:
        world = World(seed, loss=0.0).start()
        first, second, *_ = world.machines
        for machine in world.machines:
            machine.command = None
        first.saved, second.saved.left = None, True
        assert isinstance(world.start([first, second]).errors[1], NewRunCalled), seed
