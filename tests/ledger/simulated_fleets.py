"""Climates in which an operator's fleet, on its own disks, meets one thing.

blackout   all hosts lose their power, and one never comes back. No island may be lost.
rolling    each host in turn leaves, and is replaced by an empty one as soon as it may go
backup     one host is put back from a backup as another loses its disk. Nothing may be wrong.
"""

import asyncio
from collections import Counter

from simulated_machines import Disk
from simulation import CALM_S, WAIT_S, World

from gridsieve.ledger.proof import read
from gridsieve.ledger.repair import is_dispensable
from gridsieve.ledger.state import KEEPERS, VOTERS


class _Fleet(World):
    COUNTS = (3,)

    def __init__(self, seed):
        super().__init__(seed, "one", self.COUNTS[seed % len(self.COUNTS)])
        self.stopping = 0.0

    async def _settle(self, least_s, most_s):
        await asyncio.sleep(2 * WAIT_S + self.random.uniform(least_s, most_s))


class Blackout(_Fleet):
    COUNTS = (VOTERS + 1, VOTERS + 2)

    async def _strike(self):
        await self._settle(0, 3)
        lost = self.random.choice(self.random.choice([self.hosts, self.hosts[VOTERS:]]))
        for host, process in list(self.processes.items()):
            self.disks[host].line = ""
            self.kill(process, self.random.uniform(0.1, WAIT_S))
        if lost in self.hosts[:VOTERS]:
            self.disks[lost] = Disk(self.new_id())
        else:
            self.down.add(lost)

    def _lose_some_for_good(self):
        pass


class Rolling(_Fleet):
    COUNTS = (3, 3, 4)

    def __init__(self, seed):
        super().__init__(seed)
        self.rounds = 160

    async def _strike(self):
        await self._settle(0, 20)
        try:
            await asyncio.wait_for(self._replace_all(), CALM_S)
        except TimeoutError:
            self.audit.require(False, "a replacement catches up")

    async def _replace_all(self):
        for host in self.random.sample(self.hosts, len(self.hosts)):
            process, confirmed = self.processes[host], [*self.audit.values]
            if process.id not in self.launchers:
                return
            process.stays, kept = True, self.stores[process].repair.logs_to_keep()
            self.launchers[process.id].leave()
            while not await self._may_go(process, kept):
                await asyncio.sleep(0.05)
            self._check_saved(host, confirmed)
            self.disks[host] = Disk(self.new_id())
            self.kill(process, 0.0)
            while not (new := self.processes.get(host)) or new.id not in self.launchers:
                await asyncio.sleep(0.05)
        while not self.stores[new].repair.is_whole():  # then any host may be lost
            await asyncio.sleep(0.05)

    async def _may_go(self, leaving, kept):
        """As ``Parting.hand_over`` asks the others, each of which first reads the ledger."""
        stores = {host: self.stores[one] for host, one in self.processes.items()}
        for store in stores.values():
            await read(store, store._ledger)
        ledger = stores.pop(leaving.host)._ledger
        if ledger.is_live(leaving.id) or any(
            len(one._ledger) < len(ledger) for one in stores.values()
        ):
            return False
        return is_dispensable(
            ledger, kept, {host: one.repair.standing() for host, one in stores.items()}
        )

    def _check_saved(self, leaving, confirmed):
        disks = (disk for host, disk in self.disks.items() if host != leaving)
        held = (name for disk in disks for (_, name), one in disk.registers.items() if one.value)
        copies = Counter(held)
        few = [name for name in self.audit.counting(confirmed) if copies[name] < KEEPERS - 1]
        self.audit.require(not few, "all is saved", few[:3])


class Backup(_Fleet):
    is_an_image = False  # of the whole disk

    def __init__(self, seed):
        super().__init__(seed)
        self.may_stall = self.may_lose_islands = True

    async def _strike(self):
        await self._settle(0, 1)
        away, restored, wiped = self.random.sample(self.hosts, 3)
        self._sever([away], self.hosts, 2.0)
        backup = self.disks[restored].old_copy()
        backup.copy = backup.copy if self.is_an_image else self.new_id()
        await asyncio.sleep(1.9)
        for host, disk in (restored, backup), (wiped, Disk(self.new_id())):
            self.disks[host] = disk
            self.kill(self.processes[host], 0.0)
