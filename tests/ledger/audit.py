"""The protocol's invariants, checked against what the simulation saw its hosts do and be told."""

from collections import Counter, defaultdict

from msgspec import msgpack
from simulated_launcher import orders_of, outcome, replay, rounds_of
from virtual_time import now

from gridsieve.ledger import entries
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import LEDGER, Name, Store

LAG_S = 2.0
RECOVERY_S = 2.0  # for a host that is back to join, and to be given its votes
OVERHEAD_BYTES = 150  # of a segment, at most


class Violation(Exception):
    def __init__(self, invariant, detail=""):
        super().__init__(f"{invariant}: {detail}")
        self.invariant = invariant


def is_tombstone(name, value):
    return isinstance(entries.decode_segment(name, value), entries.Tombstone)


class Audit(Store):
    """As a store, it holds every value that any host was ever told."""

    def __init__(self, world):
        self.world = world
        self.values = {}
        self.told_at = {}  # by name, when its value was first told
        self.tombstones = defaultdict(set)  # by name: who has tried to put one there
        self.announced = {}  # by writer and island: the steps that it has known to be confirmed
        self.orders = []  # that were confirmed
        self.verdict = None

    async def create(self, name, value):
        raise NotImplementedError

    async def get(self, name):
        return self.values.get(name)

    def require(self, holds, invariant, detail=""):
        if not holds:
            self.world.fail(Violation(invariant, detail))

    def proposed(self, process, name, value):
        if name.series == LEDGER:
            if isinstance(entry := entries.decode_entry(name.number, value), entries.Break):
                cuts, step = self.world.launchers[entry.author].cuts, msgpack.decode(entry.payload)
                confirmed = (cut[3] for cut in cuts if Name(entry.author, cut[0]) in self.values)
                is_confirmed = any(tuple(step) in one.get(entry.island, ()) for one in confirmed)
                self.require(is_confirmed, "what was announced counts", entry)
            return
        if is_tombstone(name, value):
            self.tombstones[name].add(process)
        else:
            is_synced = name.number < self.world.starts[name.series].synced[name.series]
            self.require(is_synced, "synced locally first", name)

    def answered(self, name, value):
        if value is None:
            return None
        is_new = name not in self.values
        self.told_at.setdefault(name, now())
        self.require(self.values.setdefault(name, value) == value, "one value", name)
        if is_new and self._is_tombstone(name) and self.world.is_shared:
            fenced = self.world.starts[name.series]
            is_fair = fenced.was_disturbed or fenced.host in {p.host for p in self.tombstones[name]}
            self.require(is_fair, "no sound writer is fenced", name)
        return value

    def concluded(self, verdict):
        self.verdict = self.verdict or verdict
        self.require(verdict == self.verdict, "one verdict")

    def paced(self, launcher, has_room):
        log, bound = launcher.member.log, self.world.backlog_bytes
        backlog = [cut for cut in launcher.cuts[-60:] if cut[0] >= log.confirmed]
        lag_s = max(
            (
                now() - at
                for n, at, *_ in backlog
                if n >= launcher.process.synced[launcher.member.id]
            ),
            default=0,
        )
        size = sum(cut[2] for cut in backlog)
        if has_room:
            self.require(lag_s < LAG_S, "time waits for the disk", lag_s)
            self.require(size <= bound, "the backlog is bounded", size)
        elif log.synced == log.count and len(backlog) < 60:
            most = size + OVERHEAD_BYTES * (log.count - log.confirmed)
            self.require(most >= bound, "no round waits for the store", size)

    def restored(self, process, island, duty):
        if duty.base is None:
            return
        former, last = self.world.starts[duty.base.writer], Name(duty.base.writer, duty.base.end)
        # Only this start has fenced the one before it on this disk, which ran the island to then.
        is_unfenced = (
            self.tombstones[last] == {process} and duty.epoch == duty.base.reached.epoch + 1
        )
        if is_unfenced and former.disk is process.disk:
            is_whole = last.number >= former.synced[last.series]
            self.require(is_whole, "what its own disk has counts", f"island {island}")

    def check_copies(self, names):
        """Some time after a failure, the hosts' disks could withstand the next."""
        copies = Counter(
            name
            for disk in self.world.disks.values()
            for (_, name), register in disk.registers.items()
            if register.value is not None
        )
        least = min(3, len(self.world.hosts))
        few = [name for name in self.counting(names) if copies[name] < least]
        self.require(not few or self.verdict, "lost copies are made again", few[:3])

    def counting(self, names):
        entered = (one for one in self.values.items() if one[0].series == LEDGER)
        decoded = (entries.decode_entry(name.number, value) for name, value in entered)
        # A writer that gives its log up may leave a segment in the tombstone's place.
        void = {Name(one.writer, one.end) for one in decoded if isinstance(one, entries.Fence)}
        return [name for name in names if name not in void and not self._is_tombstone(name)]

    async def at_the_end(self):
        ledger, fenced = Ledger(), set()
        while value := self.values.get(Name(LEDGER, len(ledger))):
            entry = entries.decode_entry(len(ledger), value)
            self.require(entry.author not in fenced, "a fenced writer confirms nothing", entry)
            if isinstance(entry, entries.Fence | entries.Strand):
                fenced.add(entry.writer)
            if isinstance(entry, entries.Order):
                is_checked = msgpack.decode(entry.payload)[1] == len(ledger.orders)
                self.require(is_checked, "an order is checked against all before it", entry)
            ledger.apply(entry)
        for id, writer in ledger.writers.items():
            if writer.end is not None and id in self.world.launchers:
                confirmed = self.world.launchers[id].member.log.confirmed
                self.require(confirmed <= writer.end, "a fenced writer confirms nothing", id)
        if self.verdict is not None:
            is_same = self.verdict.payload == await outcome(self, ledger)
            self.require(is_same, "the verdict follows from the ledger")
        for number, island in enumerate(ledger.islands):
            self.require(all(map(ledger.is_live, island.helpers)), "helpers are live")
            await self._check_island(number, island)
            if self.verdict is not None and not (island.ended or self._may_lose(ledger, island)):
                self.require(False, "every round runs", f"island {number} is lost")
        return ledger

    def _may_lose(self, ledger, island):
        """A run on three hosts or more outlasts the loss of one at a time."""
        world = self.world
        if world.climate != "rough" or island.owner is None:
            return world.may_lose_islands
        strands = (one for one in enumerate(ledger.entries) if isinstance(one[1], entries.Strand))
        number = next(at for at, strand in strands if strand.writer == island.owner)
        own = (at for name, at in self.told_at.items() if name.series == island.owner)
        last = max(own, default=self.told_at[Name(LEDGER, ledger.writers[island.owner].joined)])
        since, until = last - RECOVERY_S, self.told_at[Name(LEDGER, number)]
        out = [one for one in world.outages if one[2] >= since and one[1] <= until]
        return len(world.hosts) < 3 or any(
            host != other and began <= others_began <= ended + RECOVERY_S
            for host, began, ended in out
            for other, others_began, _ in out
        )

    async def _check_island(self, number, island):
        steps, counted = (), []
        for span in island.spans:
            if not all(Name(span.writer, one) in self.values for one in span.segments):
                self.require(False, "void rounds do not count", "a segment is not in the store")
                return
            first = await replay(
                self, number, span._replace(end=span.segments[0] + 1), span.segments[0]
            )
            self.require(first[: len(steps)] == steps, "one owner for each round", span)
            steps = await replay(self, number, span, span.segments[0])
            is_whole = steps == await replay(self, number, span, span.reached.checkpoint)
            self.require(is_whole, "a checkpoint restores the island", span)
            counted += rounds_of(steps[len(first) :])
            self.require(rounds_of(steps[len(first) :]) == [*span.rounds], "every round runs", span)
        self.require(
            counted == rounds_of(steps) == [*range(len(counted))], "every round runs", counted
        )
        if not island.ended:
            return
        is_stopped = any(msgpack.decode(order.payload)[0] for order in island.orders)
        self.require(
            is_stopped or len(counted) == self.world.rounds, "every round runs", len(counted)
        )
        confirmed = {order.id for order in self.orders if number in order.islands}
        obeyed = orders_of(steps)
        is_once = confirmed <= set(obeyed) and len(set(obeyed)) == len(obeyed)
        self.require(is_once, "each order is obeyed once", (confirmed, obeyed))
        for (_, its_island), shown in self.announced.items():
            if its_island == number:
                self.require(steps[: len(shown)] == shown, "what was announced counts", shown[-1:])
        for shown in island.breaks.values():
            step = tuple(msgpack.decode(shown.payload))
            self.require(step in steps, "what was announced counts", shown)

    def _is_tombstone(self, name):
        return name in self.tombstones and is_tombstone(name, self.values[name])
