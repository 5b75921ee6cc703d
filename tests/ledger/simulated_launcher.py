"""A launcher that uses the ledger as a live one does. Its islands only note what happens to them.

An island's state is the tuple of its steps: ``(round, writer)`` or ``(order's id, writer)``.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from msgspec import msgpack
from virtual_time import now

from gridsieve.errors import SimulatorError
from gridsieve.ledger.log import Breach, Report, payloads
from gridsieve.ledger.state import Refused

ROUND_S = 0.25
_PAYLOAD = msgpack.Decoder(dict[int, tuple[bool, tuple[tuple[int | str, str], ...]]])


def rounds_of(steps):
    return [what for what, _ in steps if isinstance(what, int)]


def orders_of(steps):
    return [what for what, _ in steps if isinstance(what, str)]


async def join(member, start, settings):
    for step in partial(member.begin, start), member.prove, member.enroll:
        await _insist(step, settings)


async def _insist(step, settings):
    deadline = now() + settings.wait_s
    while True:
        try:
            return await step()
        except OSError as error:
            if now() > deadline:
                raise SimulatorError(f"the run's store cannot be used: {error}") from error
        await asyncio.sleep(settings.tick_s)


def join_payloads(payloads):
    whole = {}
    for payload in filter(None, payloads):
        for island, (is_whole, steps) in _PAYLOAD.decode(payload).items():
            was_whole, earlier = (is_whole, ()) if is_whole else whole.get(island, (False, ()))
            whole[island] = was_whole, earlier + steps
    return msgpack.encode(whole)


async def replay(store, island, span, first):
    """The island's steps at the end of the span, from one of its checkpoints on."""
    steps = None
    async for payload in payloads(store, span.writer, range(first, span.end)):
        if found := _PAYLOAD.decode(payload).get(island):
            steps = found[1] if found[0] else steps + found[1]
    return steps


async def outcome(store, ledger):
    """What stands in for a verdict."""
    found = []
    for number, island in enumerate(ledger.islands):
        spans = [(one.writer, one.end) for one in island.spans]
        last = island.spans[-1] if island.spans else None
        steps = last and await replay(store, number, last, last.reached.checkpoint)
        found.append((island.ended, spans, steps, sorted(island.breaks), len(island.orders)))
    return msgpack.encode(found)


@dataclass
class Running:
    epoch: int
    steps: tuple
    logged: int = -1  # so many steps; none before its first checkpoint
    first_segment: int = 0
    state: str = "running"


class Launcher:
    def __init__(self, process, member, store):
        self.process, self.member, self.store = process, member, store
        self.world, self.audit = process.world, process.world.audit
        self.running = {}
        self.is_leaving = False
        self.cuts = []  # of its own segments: the number, time and size, and each island's steps
        self._shown = 0
        self._cramped = {}  # by island and epoch

    async def run(self):
        work = [self._step_on(), self._take_on(), self._conclude()]
        tasks = [self.world.spawn(one) for one in work]
        try:
            self.audit.concluded(await self.member.run())
        finally:
            for task in tasks:
                task.cancel()

    def leave(self):
        self.is_leaving = True
        self.member.leave()

    async def order(self, id, islands, is_stop):
        def make(ledger):
            running = [one for one in islands if not ledger.islands[one].ended]
            return running, msgpack.encode((is_stop, len(ledger.orders)))

        with suppress(OSError, SimulatorError, Refused):
            self.audit.orders.append(await self.member.order(id, make))

    async def _take_on(self):
        while True:
            await asyncio.sleep(ROUND_S)
            for island, duty in self.member.duties().items():
                if island not in self.running or self.running[island].epoch != duty.epoch:
                    with suppress(OSError, SimulatorError):
                        if not await self._declines(island, duty.epoch):
                            await self._restore(island, duty)
            for island in sorted(self.member.ledger.writers[self.member.id].helps):
                with suppress(OSError, SimulatorError):
                    await self._declines(island, self.member.ledger.islands[island].epoch)

    async def _declines(self, island, epoch):
        """It may lack the room. After a lost answer it must not begin: its entry may yet come."""
        if (island, epoch) not in self._cramped:
            self._cramped[island, epoch] = self.world.is_cramped()
        if self._cramped[island, epoch]:
            self._cramped[island, epoch] = await self.member.decline({island: epoch})
        return self._cramped[island, epoch]

    async def _restore(self, island, duty):
        base = duty.base
        steps = await replay(self.store, island, base, base.reached.checkpoint) if base else ()
        await self.process.awake()
        self.audit.restored(self.process, island, duty)
        self.running[island] = Running(duty.epoch, steps)

    async def _step_on(self):
        while not self.is_leaving:
            has_room = self.member.log.has_room()
            self.audit.paced(self, has_room)
            duties = self.member.duties()
            self.running = {
                island: one
                for island, one in self.running.items()
                if island in duties and duties[island].epoch == one.epoch
            }
            if has_room:
                self._cut({island: duties[island] for island in self.running})
            self._show()
            await asyncio.sleep(ROUND_S)
            await self.process.awake()

    def _cut(self, duties):
        payload, reports, new, log = {}, [], [], self.member.log
        for island, duty in duties.items():
            one = self.running[island]
            before = one.steps, one.state
            if one.logged < 0:
                new.append(one)
            elif log.synced > one.first_segment and one.state != "stopped":
                self._step(one, duty)
            if one.logged >= 0 and before == (one.steps, one.state):
                continue
            is_whole = one.logged < 0 or self.world.random.random() < 0.2
            payload[island] = is_whole, one.steps[0 if is_whole else one.logged :]
            rounds, breaches = len(rounds_of(one.steps)), []
            if rounds and one.logged >= 0 and self.world.random.random() < self.world.breaking:
                promise = self.world.random.choice(["safe", "range", "hold", "stale"])
                breaches = [Breach(promise, rounds - 1, msgpack.encode(one.steps[-1]))]
            orders, one.logged = len(orders_of(one.steps)), len(one.steps)
            reports.append(Report(island, one.epoch, rounds, orders, is_whole, one.state, breaches))
        if reports:
            data = msgpack.encode(payload)
            steps = {island: self.running[island].steps for island in payload}
            self.cuts.append((log.cut(data, reports), now(), len(data), steps))
            for one in new:
                one.first_segment = self.cuts[-1][0]

    def _step(self, one, duty):
        writer = self.member.id
        one.steps += tuple((order.id, writer) for order in duty.orders[len(orders_of(one.steps)) :])
        rounds = len(rounds_of(one.steps))
        if rounds >= self.world.rounds or any(msgpack.decode(o.payload)[0] for o in duty.orders):
            one.state = "ended"
        elif duty.is_wanted:
            one.state = "stopped"
        else:
            one.steps += ((rounds, writer),)

    def _show(self):
        while (
            self._shown < len(self.cuts) and self.cuts[self._shown][0] < self.member.log.confirmed
        ):
            self.audit.announced.update(
                {
                    (self.member.id, island): steps
                    for island, steps in self.cuts[self._shown][3].items()
                }
            )
            self._shown += 1

    async def _conclude(self):
        ledger = self.member.ledger
        while True:
            await asyncio.sleep(ROUND_S)
            is_eager = self.world.is_eager and ledger.is_over()  # as `gather` on any host may be
            if self.member.is_to_conclude() or is_eager:
                with suppress(OSError, SimulatorError, Refused):
                    as_of = len(ledger)
                    if verdict := await self.member.conclude(
                        await outcome(self.store, ledger), as_of
                    ):
                        self.audit.concluded(verdict)
