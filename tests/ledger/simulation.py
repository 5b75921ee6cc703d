"""A seeded simulation of whole runs on the product's own code, under faults. seeds.py runs it.

A seed draws a store, a fleet and a climate:

    shared    a bucket or NFS. Any faults. Afterwards any hosts remain, and no island may be lost.
    outages   only the shared store fails, and nobody may be fenced for it
    one       the hosts' disks. One host fails at a time, in any way, and no island may be lost.
    rough     the hosts' disks. Any faults, and one disk is lost. There must be a verdict,
              and an island may be lost only if two hosts were out at once.
    ruin      likewise, and several disks are wiped. There need be none, but nothing may be wrong.
"""

import asyncio
import itertools
import math
import random

from audit import Audit
from simulated_launcher import Launcher, join, join_payloads
from simulated_machines import Disk, Observed, Process, SharedStore, Weather
from virtual_time import now

from gridsieve.errors import SimulatorError, Superseded
from gridsieve.ledger.entries import Start
from gridsieve.ledger.hosts import HostsStore
from gridsieve.ledger.member import Member, Settings
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Voter

WAIT_S = 3.0
CALM_S = 90.0  # after the last fault, for the verdict
CLIMATES = {"shared": 8, "outages": 1, "one": 2, "rough": 4, "ruin": 1}


class World:
    def __init__(self, seed, climate=None, hosts=None):
        self.random = draw = random.Random(seed)
        self.climate = climate or draw.choices([*CLIMATES], [*CLIMATES.values()])[0]
        self.is_shared = self.climate in ("shared", "outages")
        self.may_lose_islands = self.climate in ("rough", "ruin")
        self.may_stall = self.climate == "ruin"  # without a verdict
        count = hosts or draw.choice(
            [1, 2, 3, 3, 4, 6] if self.is_shared else [2, 3, 3, 3, 4, 5, 8]
        )
        self.hosts = [f"host-{number:03}" for number in range(count)]
        self.sizes = [draw.choice([4, 8, 16]) for _ in range(draw.randint(1, 5))]
        self.spread = draw.choice([1, 1, 2, 3])
        self.rounds = draw.randint(60, 110) if self.climate == "one" else draw.randint(5, 50)
        self.backlog_bytes = draw.choice([1500, 1 << 20])
        self.is_eager = draw.random() < 0.3
        self.capacities = {host: draw.choice([4, 8, 64]) for host in self.hosts}
        self.weather, self.temptation = Weather(), 0.0
        self.stopping = 0.05  # the share of orders that are a stop
        self.outages = []  # each host that a fault has hit, from when and until when
        self.wait_s = WAIT_S
        self.breaking = draw.choice(
            [0.0, 0.03, 0.03, 0.2]
        )  # the chance that a round breaks a promise
        self._room = random.Random(f"room {seed}")
        self.cramping = self._room.choice([0.0, 0.0, 0.3])
        self.audit, self.values = Audit(self), {}
        self.disks = {host: Disk(self.new_id()) for host in self.hosts}
        self.processes, self.starts, self.launchers, self.stores = {}, {}, {}, {}
        self.down = set()  # the hosts that nobody starts again
        self.disks_to_lose = {"rough": 1, "ruin": min(3, count - 1)}.get(self.climate, 1000)
        self.failure = None
        self._tasks, self._lives, self._old_copies = {}, {}, {}

    def new_id(self):
        return f"{self.random.getrandbits(64):016x}"

    def is_cramped(self):
        """Whether a host lacks the room for an island that it is given."""
        return self._room.random() < self.cramping

    def fail(self, error):
        self.failure = self.failure or error

    def spawn(self, work):
        def ended(task):
            del self._tasks[task]
            if not task.cancelled() and task.exception():
                self.fail(task.exception())

        self._tasks[task := asyncio.ensure_future(work)] = None
        task.add_done_callback(ended)
        return task

    def passes(self, sender, receiver):
        weather = self.weather
        if weather.outage_until > now() or weather.cuts.get((sender, receiver), 0.0) > now():
            return False
        return self.random.random() >= weather.loss

    # Hosts

    def start(self, host):
        self.down.discard(host)
        if host not in self.processes:
            process = Process(self, host, self.disks[host], self.new_id())
            self.processes[host] = self.starts[process.id] = process
            self._lives[process] = self.spawn(self._live(process))

    def kill(self, process, again_in_s):
        self.outages.append((process.host, now(), now() + again_in_s))
        process.die()
        self._lives[process].cancel()
        if self.processes.get(process.host) is process:
            del self.processes[process.host]
            self.spawn(self._start_again(process.host, again_in_s))

    async def _start_again(self, host, in_s):
        await asyncio.sleep(in_s)
        if host not in self.down:
            self.disks[host].is_full = False
            self.start(host)

    async def _live(self, process):
        disk, has_rebooted = process.disk, int(process.id, 16) % 2
        disk.line = process.id if has_rebooted or not disk.line else disk.line
        me, ledger = Voter(process.host, disk.id, process.id, disk.line, disk.copy), Ledger()
        if self.is_shared:
            store = SharedStore(process, self.values)
        else:
            store = self.stores[process] = HostsStore(me, self.hosts, ledger, process, process)
            process.answer = store.answer
        capacity = self.capacities[process.host]
        settings = Settings(
            capacity,
            len(self.hosts),
            self.wait_s,
            backlog_bytes=self.backlog_bytes,
            join=join_payloads,
        )
        observed = Observed(process, store)
        repairs = self.spawn(self._repair(process))
        try:
            while ledger.verdict is None:
                member = Member(process.id, me, settings, ledger, observed, process)
                await join(member, Start(process.id, {}, self.sizes, self.spread), settings)
                if ledger.verdict is None:
                    await self._launch(Launcher(process, member, observed))
            self.audit.concluded(ledger.verdict)
            await asyncio.sleep(1e6)  # it goes on voting
        except (SimulatorError, OSError):
            while process.stays:  # for its vote and its copies
                await asyncio.sleep(1.0)
            self.kill(process, self.random.uniform(0.1, 2.0))
        finally:
            repairs.cancel()
            if not self.is_shared:
                await store.close()

    async def _launch(self, launcher):
        """A host that is fenced goes on as a new writer, unless it is leaving or was replaced."""
        process = launcher.process
        self.launchers[process.id] = launcher
        try:
            await launcher.run()
        except Superseded:
            if launcher.is_leaving or self.processes.get(process.host) is not process:
                raise
            process.id = self.new_id()
            self.starts[process.id] = process

    async def _repair(self, process):
        if process in self.stores:
            await self.stores[process].repair.run()

    # Faults

    def tempt(self, process):
        """The worst moment to fail is while an entry is under way."""

        async def strike():
            await asyncio.sleep(self.random.random() * 3 * self.weather.delay_s)
            self.random.choice([self.crash, self.pause, self.cut_off])(process)

        if self.random.random() < self.temptation:
            self.spawn(strike())

    def lapse_s(self):
        return self.random.choice([0.1, 1.0, WAIT_S, 2 * WAIT_S]) * self.random.uniform(0.5, 1.5)

    def crash(self, process):
        self.kill(process, self.lapse_s())

    def pause(self, process):
        process.paused_until = max(process.paused_until, now() + self.lapse_s())
        process.was_disturbed = True
        self.outages.append((process.host, now(), process.paused_until))

    def cut_off(self, process):
        until, ways = now() + self.lapse_s(), self.random.choice([[1], [-1], [1, -1], [1, -1]])
        for far in ["store"] if self.is_shared else self.hosts:
            if self.is_shared or self.random.random() < 0.7:
                self.weather.cuts |= {(process.host, far)[::way]: until for way in ways}
        self._disturb(process.host, until)

    def partition(self, _):
        side = self.random.randrange(len(self.hosts))
        ring = self.hosts[side:] + self.hosts[:side]
        self._sever(ring[: len(ring) // 2], ring[len(ring) // 2 :], 2 * self.lapse_s())

    def _sever(self, side, other_side, for_s):
        self.outages += [(host, now(), now() + for_s) for host in side]
        for near, far in itertools.product(side, other_side):
            self.weather.cuts[near, far] = self.weather.cuts[far, near] = now() + for_s

    def slow_disk(self, process):
        process.disk.slow_until = now() + self.lapse_s()
        self._disturb(process.host, process.disk.slow_until)

    def fill_disk(self, process):
        process.disk.is_full = process.was_disturbed = True

    def give_notice(self, process):
        async def take_away():
            await asyncio.sleep(self.random.choice([0.3, 2.0]))
            self.crash(process)

        if launcher := self.launchers.get(process.id):
            launcher.leave()
        process.was_disturbed = True
        self.spawn(take_away())

    def wipe(self, process):
        self._swap_disk(process, Disk(self.new_id()))

    def roll_back(self, process):
        if self.climate != "ruin" and process.host in self._old_copies:
            self._swap_disk(process, self._old_copies.pop(process.host))

    def forget_votes(self, process):
        """It votes while another is away. Then it alone can tell that one, and has an old disk."""

        async def strike():
            away, *witnesses = self.random.sample(others, len(others))
            old = process.disk.old_copy()
            self._sever([away], self.hosts, 1.0)
            await asyncio.sleep(1.0)
            self._sever(witnesses[: len(self.hosts) // 2], self.hosts, 2 * WAIT_S)
            if self.disks_to_lose > 0 and self.processes.get(process.host) is process:
                self.disks_to_lose -= 1
                self.disks[process.host] = old
                self.kill(process, 0.0)

        if others := [host for host in self.hosts if host != process.host]:
            self.spawn(strike())

    def replace_alive(self, process):
        """The operator takes it for dead. It runs on, and can still call the others.

        Its replacement has an empty disk, or an old image of the same one.
        """
        if self.disks_to_lose > 0 and self.processes.get(process.host) is process:
            self.disks_to_lose -= 1
            self.pause(process)
            del self.processes[process.host]
            image = self._old_copies.pop(process.host, None)
            is_image = image and self.climate != "ruin" and self.random.random() < 0.5
            self.disks[process.host] = image if is_image else Disk(self.new_id())
            self.start(process.host)

    def reboot_all(self, _):
        end = self.random.choice([self.crash, self.give_notice])
        for process in list(self.processes.values()):
            end(process)

    def store_outage(self, _):
        self.weather.outage_until = now() + 2 * self.lapse_s()

    def _swap_disk(self, process, disk):
        if self.disks_to_lose > 0:
            self.disks_to_lose -= 1
            self.crash(process)
            self.disks[process.host] = disk

    def _disturb(self, host, until):
        async def mark():
            while now() < until:
                if process := self.processes.get(host):
                    process.was_disturbed = True
                await asyncio.sleep(0.1)

        self.outages.append((host, now(), until))
        self.spawn(mark())

    async def _strike(self):
        draw = self.random
        faults = [self.crash, self.pause, self.cut_off, self.give_notice, self.slow_disk]
        faults += [self.fill_disk, self.wipe, self.roll_back, self.replace_alive]
        if self.climate == "outages":
            faults = [self.store_outage]
        elif self.climate != "one":
            faults += [self.crash, self.reboot_all]
            faults += [self.store_outage if self.is_shared else self.partition]
            if self.climate == "rough":
                faults.append(self.forget_votes)
            self.temptation = draw.choice([0.0, 0.05, 0.2])
        faults = draw.sample(faults, draw.randint(1, len(faults)))
        gap_s = draw.choice([0.5, 2.0, 5.0])
        until = now() + (self.rounds / 4 + 2 if self.climate == "one" else draw.uniform(3, 18))
        while now() < until:
            await asyncio.sleep(
                draw.uniform(2, 4) if self.climate == "one" else draw.expovariate(1 / gap_s)
            )
            if self.processes:
                draw.choice(faults)(draw.choice([*self.processes.values()]))
            if self.climate == "one":
                before = list(self.audit.values)
                await asyncio.sleep(4 * WAIT_S)
                self.audit.check_copies(before)

    async def _copy_disks(self):
        while True:
            await asyncio.sleep(self.random.expovariate(1.0))
            host = self.random.choice(self.hosts)
            self._old_copies[host] = self.disks[host].old_copy()

    async def _give_orders(self):
        draw = self.random
        while True:
            await asyncio.sleep(draw.expovariate(0.4))
            is_stop = draw.random() < self.stopping
            launchers = [
                one for one in self.launchers.values() if one.process.paused_until < math.inf
            ]
            for launcher in draw.sample(launchers, min(len(launchers), draw.randint(1, 2))):
                islands = [one for one in range(len(self.sizes)) if is_stop or draw.random() < 0.6]
                self.spawn(launcher.order(self.new_id(), islands, is_stop))

    def _draw_weather(self):
        draw, weather = self.random, self.weather
        weather.delay_s = draw.choice([0.002, 0.02, 0.1])
        if self.climate in ("rough", "ruin"):
            weather.loss, weather.late = draw.choice([0, 0.02, 0.15]), draw.choice([0, 0.05])
        elif self.is_shared:
            # A sound writer must get a segment through within the wait.
            weather.loss, weather.late = draw.choice([0, 0.01]), draw.choice([0, 0.01])
            weather.stale_s = draw.choice([0, 0, 1.0, 2 * WAIT_S])

    async def _storm(self):
        self._draw_weather()
        for host in self.hosts:
            is_late = self.climate != "one" and self.random.random() < 0.15
            self.spawn(self._start_again(host, self.random.uniform(0, 8 if is_late else 0.5)))
        self.spawn(self._copy_disks())
        orders = self.spawn(self._give_orders())
        await self._strike()
        orders.cancel()
        self.temptation = self.weather.loss = self.weather.late = 0.0
        self._lose_some_for_good()
        await asyncio.sleep(CALM_S / 4 if self.may_stall else CALM_S)

    def _lose_some_for_good(self):
        if self.climate == "shared" or (self.climate == "one" and len(self.hosts) > 2):
            most = len(self.hosts) - 1 if self.is_shared else 1
            for host in self.random.sample(self.hosts, self.random.randint(0, most)):
                self.down.add(host)
                if process := self.processes.get(host):
                    self.crash(process)

    async def run(self):
        storm = self.spawn(self._storm())
        linger_s = 1.0  # for a second verdict to show
        while not (self.failure or storm.done()) and linger_s > 0:
            await asyncio.sleep(0.5)
            linger_s -= 0.5 * (self.audit.verdict is not None)
        await self.close()
        if self.failure is None:
            ledger = await self.audit.at_the_end()
            self.audit.require(ledger.verdict or self.may_stall, "a verdict comes")
        if self.failure is not None:
            raise self.failure
        return ledger

    async def close(self):
        for process in self.starts.values():
            process.die()
        while tasks := list(self._tasks):
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
