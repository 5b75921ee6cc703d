"""The climate ``restored``: a run is resumed, on empty disks, from a store that is not whole.

The store has lost files, or was copied one series after another while the run went on. No verdict
need come, but nothing that is left may be passed over.
"""

import asyncio

from audit import Audit, is_tombstone
from simulation import WAIT_S, World

from gridsieve.ledger import entries
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import LEDGER, Damaged, Name

_PROBED = 0, 2, 6, 14  # first, in the search for an end


class _Silent(Audit):
    """It has not seen the earlier run, and so can tell nothing."""

    def require(self, *_):
        pass

    proposed = restored = require

    def answered(self, name, value):
        return value


class Restored(World):
    def __init__(self, seed):
        super().__init__(seed, "shared")
        self._earlier, self.audit = World(seed, "shared"), _Silent(self)
        self._earlier.rounds = self.rounds = 60

    def fail(self, error):
        if not isinstance(error, Damaged):  # a refusal
            super().fail(error)

    def new_id(self):
        return super().new_id()[::-1]  # none of the earlier run's

    async def run(self):
        self.values |= (left := await self._copy())
        for host in self.hosts:
            self.spawn(self._start_again(host, self.random.uniform(0, 2)))
        await asyncio.sleep(1.0)
        self.spawn(self._give_orders())
        await asyncio.sleep(8 * WAIT_S)
        await self.close()
        ledger = self._check(left)
        if self.failure is not None:
            raise self.failure
        return ledger

    async def _copy(self):
        draw, earlier = self.random, self._earlier
        earlier.spawn(earlier._storm())
        await asyncio.sleep(draw.uniform(2, 10))
        left = dict(earlier.values)
        if draw.random() < 0.5:
            await asyncio.sleep(draw.uniform(0, 3))
            left |= {name: value for name, value in earlier.values.items() if name.series != LEDGER}
        elif left:
            series = draw.choice([LEDGER, draw.choice([*left]).series])
            numbers = [one.number for one in left if one.series == series]
            first = draw.choice(draw.choice([numbers, _PROBED]))
            for number in range(first, first + draw.choice([1, 1, 5, 1000])):
                left.pop(Name(series, number), None)
        await earlier.close()
        return left

    def _check(self, left):
        require, ledger = Audit(self).require, Ledger()
        is_resumed = any(name.series == LEDGER for name in self.values.keys() - left.keys())
        entered = [name.number for name in left if name.series == LEDGER]
        require(not is_resumed or len(entered) > max(entered, default=-1), "no entry is replaced")
        while not self.failure and (value := self.values.get(Name(LEDGER, len(ledger)))):
            ledger.learn(len(ledger), value)
        for name in (name for name in left if name.series != LEDGER and is_resumed):
            writer = ledger.writers.get(name.series)
            require(writer, "no log is forgotten", name)
            if writer and writer.end is not None and not is_tombstone(name, left[name]):
                require(name.number < writer.end, "no log ends at a hole", name)
                follows = entries.decode_segment(name, left[name]).follows
                require(ledger.has_passed(follows), "what counts follows from the ledger")
        return ledger
