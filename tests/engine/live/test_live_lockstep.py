"""A seeded simulation of a cell whose time waits, under stalls, freezes, cuts and deaths.

Monitors, clocks and barriers are the real ones. Plants and controllers only keep their turns.
"""

import math
import os
import random
from collections import defaultdict, deque
from functools import partial

import msgspec
import pytest

from gridsieve.engine.live.lag import Laggards, LagWatch
from gridsieve.engine.live.layout import Layout
from gridsieve.engine.live.processes import clock, status
from gridsieve.engine.live.processes.heartbeats import Heartbeats
from gridsieve.engine.live.processes.link_end import LinkEnd
from gridsieve.engine.live.processes.lockstep import FarControllers, FarPlant, Lockstep, Outlet
from gridsieve.engine.live.processes.mates import PATIENCE_S, Mates
from gridsieve.engine.live.processes.monitor import Monitor
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.wires import COMMAND_SIZE, PlantLink, link_of
from gridsieve.engine.live.processes.worker import Hold
from gridsieve.records.observations import ByKind, MissedBeats, MonitorGap, Observation
from gridsieve.records.raw import CLOCK_SKEW_ROUNDS
from gridsieve.system import kernel
from gridsieve.system.processes import memory_file

ROUNDS, PATIENCE = 120, 15
PERIOD = 1e12  # so the wall clock moves only when the simulation moves it


@pytest.fixture(autouse=True)
def monitors_never_lack_a_core(monkeypatch):
    monkeypatch.setattr(kernel, "waited_s", lambda pid: 1.0)


@pytest.fixture(autouse=True)
def each_island_has_a_plant_process(monkeypatch):
    monkeypatch.setattr("gridsieve.engine.live.layout.PLANT_PROCESS_SIZE", 1)


class Host:
    """Each of its ``turns`` is a process's, which does what it can."""

    def __init__(self, cell, index, first):
        self.cell, self.index, layout = cell, index, cell.layout
        self.observer = Observer(cell.told[index].append, "")
        numbers, count = layout.plants_for(index), layout.workers[index]
        self._shared = memory_file("clock", clock.SIZE + len(numbers) * clock.HOLD_SIZE)
        self.clock = clock.SharedClock(self._shared, True)
        self.pages = status.StatusPages(pages := memory_file("p", count * status.PAGE), 0, count)
        self.clock.set(self.clock.now() - cell.wall * PERIOD, PERIOD)
        self.clock.set_first(first)
        self.clock.set_end(ROUNDS)
        self.clock.hold_at([first + layout.plants[at].phase for at in numbers])
        self._monitors_page = status.StatusPages(pages, count - 1, 1)
        self.turns, self.ends, self._barriers = [], defaultdict(list), {}
        for one in layout.controllers_on(index):
            self.pages.set(one.worker, status.NEXT_STOP, math.inf)
        for hold, number in enumerate(numbers):
            plant = layout.plants[number]
            here = [one for one in layout.served_by(plant) if one.host == index]
            held = Hold(hold, plant.phase, {one.worker: "" for one in here}, [])
            self._barriers[number] = held.barrier(self.clock, self.pages, self.observer)
            own = clock.SharedClock(self._shared, own=hold)
            self.turns += [self._controller(one, own, plant.phase) for one in here]
            self.turns += [self._plant(plant, self._barriers[number])] * (plant.host == index)
        self.turns.append(self._monitor())
        os.close(self._shared)
        os.close(pages)

    def _outlet(self, addresses):
        send = partial(self.cell.send, self.index, addresses)
        return Outlet(send, self.clock, [host for host, _ in addresses]).send

    def _controller(self, me, own, phase):
        others = [(one.host, one.worker) for one in self.cell.layout.controllers[me.island]]
        send, round = self._outlet(others), self.clock.first
        while round < ROUNDS:
            while own.position() < round + phase:
                yield
            if (round := max(round, math.floor(own.position() - phase))) >= ROUNDS:
                break
            for sent in self.cell.receive(me.host, me.worker):
                assert int(sent) < round + CLOCK_SKEW_ROUNDS
                if int(sent) > round:
                    self.cell.early.append((me.host, round, int(sent)))
            send([(slot, b"%d" % round) for slot in range(len(others))], [])
            self.cell.ran[me].add(round)
            self.cell.unsampled += any(
                end.link.newest < round for end in self.ends.get(me.plant, [])
            )
            self.pages.set(me.worker, status.DONE, float(round := round + 1))
        self.pages.set(me.worker, status.EXPECTED, math.inf)

    def _plant(self, plant, barrier):
        routes = {at: one for at, one in enumerate(self.cell.layout.routes) if one.plant is plant}
        links = {at: PlantLink(at, b"key") for at in routes}
        hosts = [route.host for route in routes.values()]
        send = self._outlet([(host, self.cell.layout.monitors[host]) for host in hosts])
        far = FarControllers(self._monitors_page, plant.phase, [*links.values()], hosts)
        for round in range(self.clock.first, ROUNDS):
            yield from self._wait(round + plant.phase - clock.PLANT_LEAD)
            yield from barrier.rests(round)
            while far.hold_up(round):
                yield
                for datagram in self.cell.receive(self.index, plant.worker):
                    size = COMMAND_SIZE * len(routes[link_of(datagram)].controllers)
                    links[link_of(datagram)].open(datagram, size)
            served = self.cell.layout.served_by(plant)
            self.cell.hasty += any(round and round - 1 not in self.cell.ran[one] for one in served)
            send([(at, link.seal(round, b"")) for at, link in enumerate(links.values())], [])
            barrier.release(round)
            self.pages.set(plant.worker, status.DONE, round + 1.0)
        yield from barrier.rests(ROUNDS)
        barrier.open()

    def _wait(self, due):
        """As ``SharedClock.wait``: only a hold wakes one who sleeps on it."""
        while self.clock.position() < due:
            yield
            while self.clock._last_hold_below(due) >= 0:
                yield self.clock.position()

    def _monitor(self):
        layout, index, first = self.cell.layout, self.index, self.clock.first
        routes = {at: one for at, one in enumerate(layout.routes) if one.host == index}
        peers, worker = [at for at in layout.hosts if at != index], layout.monitors[index]
        mates = Mates(peers, PATIENCE_S / self.cell.patience)
        for slot, (at, route) in enumerate(routes.items()):
            workers, link = [one.worker for one in route.controllers], PlantLink(at, b"key")
            end = LinkEnd(link, slot, route.plant.phase, workers, [0] * len(workers))
            self.ends[route.controllers[0].plant].append(end)
        far = [
            FarPlant(self.clock, mates.by_host[layout.plants[at].host], ends, self._barriers[at])
            for at, ends in self.ends.items()
        ]
        phases = {plant.worker: plant.phase for plant in layout.plants_on(index)}
        addresses = [(one.plant.host, one.plant.worker) for one in routes.values()]
        slots = {host: len(addresses) + at for at, host in enumerate(peers)}
        addresses += [(host, layout.monitors[host]) for host in peers]
        shared = self.clock, self.pages, worker
        ends = [end for plant in far for end in plant.ends]
        port = partial(self.cell.receive, index, worker), partial(self.cell.send, index, addresses)
        monitor = Monitor(*shared, *port, self.observer, ends)
        monitor.lockstep = Lockstep(*shared, self.observer, mates, phases, far)
        monitor.heartbeats = Heartbeats(index, first, slots, b"key", self.observer, mates)
        monitor.send_setpoints = self._outlet(addresses)
        return iter(lambda: monitor.tick() >= ROUNDS, True)


class Cell:
    """Times are in rounds of the wall clock."""

    def __init__(self, seed):
        self.draw = draw = random.Random(seed)
        count = draw.randint(2, 5)
        sizes = [draw.randint(count, 6), *(draw.randint(2, 4) for _ in range(draw.randrange(3)))]
        self.layout = Layout(dict(enumerate(sizes)), [1] * count)
        self.wall, self.loss, self.delay = -2.0, 0.0, draw.choice([0.0, 0.2, 1.5])
        self.patience = PATIENCE
        self.cuts = set()  # of senders and receivers
        self.stalls = defaultdict(lambda: -math.inf)  # until when, by host or by a process's turns
        self.told, self.ran = defaultdict(list), defaultdict(set)
        self.unsampled = self.hasty = 0  # rounds begun before their sample, and steps too soon
        self.early = []  # host, round, and the later round of a message that was read in it
        self._inboxes = defaultdict(deque)
        self.hosts = {index: Host(self, index, 0) for index in range(count)}

    def send(self, sender, addresses, datagrams, _):
        for slot, datagram in datagrams:
            host, _ = address = addresses[slot]
            if (sender, host) not in self.cuts and self.draw.random() >= self.loss:
                self._inboxes[address].append((self.wall + self.delay, datagram))

    def receive(self, *address):
        inbox, taken = self._inboxes[address], []
        while inbox and inbox[0][0] <= self.wall:
            taken.append(inbox.popleft()[1])
        return taken

    def run(self, rounds, stalls=0.0):
        """Until all have ended, if that is sooner. Each host has so many short stalls a round."""
        until, draw = self.wall + rounds, self.draw
        while self.wall < until and not self.has_ended():
            self.wall += (step := draw.uniform(0.08, 0.12))
            for host in draw.sample([*self.hosts.values()], len(self.hosts)):
                host.clock.set(host.clock.epoch - step * PERIOD, PERIOD)
                if host.turns and draw.random() < stalls * step and self._is_calm():
                    victim = draw.choice([host, host.turns[-1], draw.choice(host.turns)])
                    self.stalls[victim] = self.wall + draw.uniform(0, PATIENCE - 6)
                for turns in host.turns.copy() if self.stalls[host] < self.wall else []:
                    if self.stalls[turns] < self.wall and next(turns, self) is self:
                        host.turns.remove(turns)

    def _is_calm(self):
        """A heartbeat has had time for its round trip since the last stall."""
        return max(self.stalls.values(), default=-math.inf) + 2 * self.delay + 2 < self.wall

    def has_ended(self):
        return not any(host.turns for host in self.hosts.values())

    def position(self):
        return max(host.clock.position() for host in self.hosts.values())

    def seen(self, host):
        return ByKind(msgspec.json.Decoder(Observation).decode_lines(b"".join(self.told[host])))

    def skipped(self, host):
        here = self.layout.controllers_on(host)
        return {round for one in here for round in set(range(ROUNDS)) - self.ran[one]}


def rounds_of(spans, slack=0):
    return {round for one in spans for round in range(one.round - slack, one.until + slack)}


@pytest.fixture(params=range(int(os.environ.get("LOCKSTEP_SEEDS", "6"))))
def cell(request):
    return Cell(request.param)


def test_a_cell_that_fits_keeps_real_time(cell):
    cell.delay = 0.0
    cell.run(ROUNDS + 5)
    assert cell.has_ended()


def test_stalls_and_a_slow_way_cost_time_and_nothing_else(cell):
    cell.run(20 * ROUNDS, stalls=0.05)
    assert cell.has_ended() and not cell.unsampled and not cell.hasty
    for host in cell.hosts:
        assert not cell.skipped(host) and not cell.told[host]


def test_time_waits_without_bound_for_a_controller_whose_host_answers(cell):
    cell.run(30)
    cell.stalls[cell.hosts[1].turns[0]] = cell.wall + 10 * PATIENCE
    cell.run(10 * PATIENCE - 1)
    pages = {host.index: (host.pages, cell.layout.monitors[at]) for at, host in cell.hosts.items()}
    laggards = {at: page.get(worker, status.LAGGARD) for at, (page, worker) in pages.items()}
    assert laggards == dict.fromkeys(cell.hosts, 2) | {1: 0}
    cell.run(10 * ROUNDS)
    assert cell.has_ended() and not cell.hasty and not any(map(cell.skipped, cell.hosts))


def test_lost_datagrams_cost_no_round_and_as_many_heartbeats_are_logged(cell):
    cell.loss = 0.3
    cell.run(20 * ROUNDS)
    assert cell.has_ended() and not any(map(cell.skipped, cell.hosts))
    missed = rounds_of(one for one in cell.seen(0)[MissedBeats] if one.peer == 1)
    assert 0.15 < len(missed) / ROUNDS < 0.5


def test_a_way_that_loses_nearly_all_counts_as_cut(cell):
    cell.patience = 150  # so some answer always comes in time
    cell.hosts = {index: Host(cell, index, 0) for index in cell.hosts}
    cell.loss = 0.94
    cell.run(cell.patience + 4 * ROUNDS)
    assert cell.has_ended() and not any(map(cell.skipped, cell.hosts))


def test_a_frozen_helper_skips_the_rounds_that_the_others_ran_and_logs_them(cell):
    cell.delay = min(cell.delay, 0.2)
    cell.run(20)
    cell.stalls[cell.hosts[victim := 1]] = cell.wall + PATIENCE + 50
    cell.run(3 * ROUNDS)
    gaps = cell.seen(victim)[MonitorGap]
    assert cell.has_ended() and len(rounds_of(gaps)) > 20
    assert rounds_of(gaps, -2) <= cell.skipped(victim) <= rounds_of(gaps, 2)
    assert not any(map(cell.skipped, cell.hosts.keys() - {victim}))


def test_a_frozen_owner_runs_those_rounds_late_as_if_it_had_been_cut_off(cell):
    cell.delay = min(cell.delay, 0.2)
    cell.run(20)
    cell.stalls[cell.hosts[0]] = cell.wall + PATIENCE + 50
    cell.run(4 * ROUNDS)
    assert cell.has_ended() and cell.early == [] and not any(map(cell.skipped, cell.hosts))
    for near, far in (0, 1), (1, 0):
        assert len(rounds_of(one for one in cell.seen(near)[MissedBeats] if one.peer == far)) > 20


def test_a_host_that_skips_ahead_of_another_waits_for_that_one():
    cell = next(cell for cell in map(Cell, range(99)) if len(cell.layout.plants) == 3)
    cell.delay = 0.0
    cell.run(20)
    cell.cuts = {(0, host) for host in cell.hosts}
    cell.stalls[cell.hosts[1]] = cell.stalls[cell.hosts[2].turns[0]] = cell.wall + PATIENCE + 50
    cell.run(PATIENCE + 50)
    cell.cuts = set()
    cell.run(4 * ROUNDS)
    assert cell.has_ended() and cell.skipped(1) and not cell.skipped(2)


@pytest.mark.parametrize("both_ways", [False, True])
def test_a_cut_is_logged_on_both_sides_and_neither_skips_a_round(cell, both_ways):
    """Host 1 stands still for want of a core meanwhile, so their times part."""
    cell.delay = min(cell.delay, 0.2)
    cell.run(20)
    cell.cuts = {(1, host) for host in cell.hosts} | {(host, 1) for host in cell.hosts if both_ways}
    cell.stalls[cell.hosts[1].turns[0]] = cell.wall + PATIENCE + 50
    began = math.ceil(cell.position())
    cell.run(PATIENCE + 50)
    cell.cuts, apart = set(), set(range(began + 4, math.floor(cell.position()) - 4))
    cell.run(4 * ROUNDS)
    assert cell.has_ended() and len(apart) > 20 and not any(map(cell.skipped, cell.hosts))
    for near, far in (0, 1), (1, 0):
        assert apart <= rounds_of(one for one in cell.seen(near)[MissedBeats] if one.peer == far)


@pytest.mark.parametrize("fault", ["death", "cut from one", "cut from all"])
def test_without_their_plant_no_controller_reads_a_message_of_a_later_round(cell, fault):
    plant = cell.layout.plants[0].host
    others = sorted(cell.hosts.keys() - {plant})
    cell.run(20)
    if fault == "death":
        del cell.hosts[plant]
    for other in others[:1] if fault == "cut from one" else others:
        cell.cuts |= {(plant, other), (other, plant)}
    cell.run(PATIENCE + 60, stalls=0.05)
    cell.cuts = set()
    cell.run(20 * ROUNDS, stalls=0.05)
    assert cell.has_ended() and cell.early == []


@pytest.mark.parametrize("ahead", [0, 1])
def test_as_a_cut_heals_no_controller_reads_a_message_of_a_later_round(cell, ahead):
    """Two neighbors stall just before it heals. The one whose host got further goes on first."""
    cell.delay = min(cell.delay, 0.2)
    cell.run(20)
    cell.cuts = {way for host in cell.hosts for way in ((1, host), (host, 1)) if host != 1}
    cell.run(PATIENCE + 40)
    cell.stalls[cell.hosts[1 - ahead].turns[0]] = cell.wall + 10
    cell.run(1)
    cell.stalls[cell.hosts[ahead].turns[0]] = cell.wall + 7
    cell.run(2)
    cell.cuts = set()
    cell.run(4 * ROUNDS)
    assert cell.has_ended() and cell.early == [] and not any(map(cell.skipped, cell.hosts))
    assert max(rounds_of(cell.seen(1)[MissedBeats])) < ROUNDS - 20


def test_any_faults_end_with_every_host_at_the_last_round_and_none_reading_ahead(cell):
    draw, hosts = cell.draw, [*cell.hosts]
    while not cell.has_ended() and cell.wall < 4 * ROUNDS:
        fault = draw.choice(["cut", "heal", "freeze", "loss", "crash"])
        victim = draw.choice([*cell.hosts])
        if fault == "cut":
            cell.cuts |= {(a, b) for a in hosts for b in hosts if a != b and draw.random() < 0.4}
        elif fault == "heal":
            cell.cuts, cell.loss = set(), 0.0
        elif fault == "freeze":
            cell.stalls[cell.hosts[victim]] = cell.wall + draw.uniform(0, 4 * PATIENCE)
        elif fault == "loss":
            cell.loss = draw.random()
        elif len(cell.hosts) > 1:
            del cell.hosts[victim]
        cell.run(draw.uniform(0, 2 * PATIENCE), stalls=0.05)
    cell.loss = 0.0
    cell.run(20 * ROUNDS)
    assert cell.has_ended()
    for host in cell.hosts:
        assert cell.skipped(host) <= rounds_of(cell.seen(host)[MonitorGap], 2)


def test_the_user_is_told_how_many_hosts_are_behind_and_which_held_them_up_most():
    watch, laggards = LagWatch(0.01, 0), Laggards(list("abcd"), 0.01)
    for laggard in (None, 2, 1, 2):
        watch.blame(laggard)
    watch.marks(100, 3.0)
    laggards.add(watch.behind(), [0, 1, 2], 0.0)
    assert laggards.words(0.0) == "2.0 s behind, held back by host 2 (c) (3 hosts are behind)"


def test_code_that_stands_still_is_named_before_its_round_ends():
    watch = LagWatch(0.01)
    watch.marks(50, 1.0)
    assert watch.behind().cause(["a"]) == "this machine"
    watch.awaits("isle/0")
    assert watch.behind().cause(["a"]) == "the code of isle/0"


def test_a_host_that_has_skipped_is_no_longer_taken_to_be_behind():
    watch = LagWatch(0.01)
    watch.marks(102, 11.0)
    watch.marks(820, 11.25, skipped_to=800.0)
    assert watch.behind().seconds == pytest.approx(3.05)
