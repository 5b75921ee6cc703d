"""The disks, networks and shared stores of the simulation, with all that can go wrong in them."""

import asyncio
import math
from collections import Counter
from dataclasses import dataclass, field

from virtual_time import now

from gridsieve.ledger.registers import Register
from gridsieve.ledger.store import LEDGER, Store

TIMEOUT_S = 0.5


@dataclass
class Weather:
    loss: float = 0.0  # of requests, and again of answers
    delay_s: float = 0.01
    late: float = 0.0  # the share of requests that take effect after their sender has given up
    stale_s: float = 0.0  # for which a client of a shared store remembers that a name is absent
    outage_until: float = 0.0  # of the shared store
    cuts: dict = field(default_factory=dict)  # until when, by sender and receiver


@dataclass
class Disk:
    id: str
    spool: dict = field(default_factory=dict)
    registers: dict = field(default_factory=dict)
    slow_until: float = 0.0
    is_full: bool = False
    line: str = ""  # as its machine remembers that; a copy has none
    copy: str = "first"  # nothing shows that an image of the whole disk is another

    def old_copy(self):
        return Disk(self.id, dict(self.spool), dict(self.registers))


class Process:
    """One start of a host. All its input and output stop while it is paused, or once it is dead."""

    def __init__(self, world, host, disk, id):
        self.world, self.host, self.disk, self.id = world, host, disk, id
        self.paused_until = 0.0
        self.was_disturbed = self.stays = False
        self.synced = Counter()  # segments, by writer
        self.answer = None  # its vote, while it serves
        self.counts = Counter()  # of the requests and bytes that it has sent and served

    async def awake(self):
        while (left_s := self.paused_until - now()) > 0:
            await asyncio.sleep(min(left_s, 1.0) + 1e-6)

    def die(self):
        self.paused_until, self.answer, self.was_disturbed = math.inf, None, True

    async def call(self, far, effect):
        """A request over the network, which may take effect whatever its sender is told."""
        await self.awake()
        self.counts["requests"] += 1
        world, weather = self.world, self.world.weather
        delay_s = world.random.random() * weather.delay_s
        if world.random.random() < weather.late:
            world.spawn(self._deliver(far, effect, world.random.uniform(TIMEOUT_S, 4.0)))
        elif world.passes(self.host, far):
            with_answer, answer = await self._deliver(far, effect, delay_s)
            if with_answer and world.passes(far, self.host):
                await self.awake()
                return answer
        await asyncio.sleep(TIMEOUT_S)
        await self.awake()
        raise TimeoutError("timed out")

    async def _deliver(self, far, effect, delay_s):
        await asyncio.sleep(delay_s)
        try:
            return True, await effect()
        except OSError:
            return False, None

    # As a spool

    async def save(self, name, value):
        await self.awake()
        await asyncio.sleep(max(0.002, self.disk.slow_until - now()))
        await self.awake()
        if self.disk.is_full:
            raise OSError(28, "No space left on device")
        self.disk.spool[name] = value
        self.synced[name.series] = name.number + 1

    async def drop(self, name):
        await self.awake()
        self.disk.spool.pop(name, None)

    async def load(self):
        return dict(self.disk.spool)

    # As a disk of registers, and as their network

    async def update(self, run, name, change):
        await self.awake()
        old = self.disk.registers.get((run, name), _BLANK)
        if (new := change(old)) != old:
            if self.disk.is_full:
                raise OSError(28, "No space left on device")
            self.disk.registers[run, name] = new
        return new

    async def ask(self, host, request):
        async def vote():
            far = self.world.processes.get(host)
            if far is None or far.answer is None or far.paused_until > now():
                raise ConnectionRefusedError
            far.counts["served"] += 1
            return await far.answer(request)

        return await self.call(host, vote)


_BLANK = Register()


class SharedStore(Store):
    """One client of a bucket, or with stale reads of a folder on NFS."""

    def __init__(self, process, values):
        self._process, self._values, self._absent = process, values, {}

    async def create(self, name, value):
        async def effect():
            return self._values.setdefault(name, value)

        standing = await self._process.call("store", effect)
        self._absent.pop(name, None)
        return standing

    async def get(self, name):
        async def effect():
            return self._values.get(name)

        if self._absent.get(name, 0.0) > now():
            return None
        value = await self._process.call("store", effect)
        if value is None and (stale_s := self._process.world.weather.stale_s):
            self._absent[name] = now() + stale_s
        return value

    async def listed(self, series, known):
        async def effect():
            return max((one.number + 1 for one in self._values if one.series == series), default=0)

        return await self._process.call("store", effect)

    async def logs(self):
        async def effect():
            return {name.series for name in self._values} - {LEDGER}

        return await self._process.call("store", effect)


class Observed(Store):
    """Tells the world's audit what a store answers."""

    def __init__(self, process, store):
        self._process, self._store, self._audit = process, store, process.world.audit

    async def create(self, name, value):
        self._audit.proposed(self._process, name, value)
        if name.series == LEDGER:
            self._process.world.tempt(self._process)
        return self._audit.answered(name, await self._store.create(name, value))

    async def get(self, name):
        return self._audit.answered(name, await self._store.get(name))

    async def fetch(self, name):
        return self._audit.answered(name, await self._store.fetch(name))

    async def listed(self, series, known):
        return await self._store.listed(series, known)

    async def logs(self):
        return await self._store.logs()

    def write_off_keepers(self, log):
        return self._store.write_off_keepers(log)

    def would_refuse(self, voters):
        return self._store.would_refuse(voters)

    async def first_voters(self):
        return await self._store.first_voters()
