"""The half of promise 5 that is about isolations: synced first, kept, and got back."""

import math
from bisect import bisect_right
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.disks import Disk
from gridsieve.judge.faults import Restart
from gridsieve.judge.progress import Progressing
from gridsieve.judge.promises.commits import FirstRow
from gridsieve.judge.scorecard import Scorecard
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import HANDED_BACK, HIJACKED, NEVER, OK, ORDER, TRUSTED, Array
from gridsieve.judge.timeline import tries

_OUT_OF_STEP = 4  # each real end may be a round behind, and a kill may come as much too early


class IsolationSpan(NamedTuple):
    """Rounds in which an observer held a subject hijacked."""

    start: int
    until: int = NEVER


class Isolations(Progressing):
    derived = ("_timeline", "_wiped")

    def __init__(self, setting: Setting, scorecard: Scorecard) -> None:
        self._setting = setting
        self._graph = setting.graph
        self._scorecard = scorecard
        self._spells: list[list[IsolationSpan]] = [[] for _ in range(self._graph.edges)]
        self._skips: list[tuple[int, int]] = []  # round and node, soon after an isolation
        self._back: set[Restart] = set()  # on a lost disk, and ok again since
        self._trusting: set[tuple[int, int]] = set()  # edge and round, when first ok after that

    def learn(self) -> None:
        self._timeline = self._setting.timeline
        self._wiped = {one for one in self._setting.faults.restarts if not one.intact}

    def see(self, chunk: Chunk) -> None:
        self._synced(chunk)
        self._back |= {one for one in self._wiped - self._back if self._rejoined(chunk, one)}
        isolated = chunk.held == HIJACKED
        if not isolated.any():
            return
        if self._setting.case.live:
            begun = (isolated & ~windows.previous(isolated, chunk.first > 0)).any(axis=1)
            skipped = windows.lately(begun, HANDED_BACK)[:, None] & ~chunk.present
            found = np.argwhere(skipped[chunk.new]).tolist()
            self._skips += [(chunk.start + row, node) for row, node in found]
        flips = (isolated != windows.previous(isolated, False))[chunk.new]
        for cell in np.flatnonzero(flips).tolist():
            row, edge = divmod(cell, self._graph.edges)
            spells = self._spells[edge]
            if isolated[chunk.new][row, edge]:
                spells.append(IsolationSpan(chunk.start + row))
            else:
                spells[-1] = IsolationSpan(spells[-1].start, chunk.start + row)
        if any(self._setting.faults.reinstated):
            self._overdue(chunk)

    def close(self, starts: list[FirstRow]) -> None:
        for edge, spells in enumerate(self._spells):
            restarts, before = self._restarts(edge), -1
            for spell in spells:
                if spell.until < NEVER and spell.until not in restarts:
                    self._ended(edge, spell.until, before)
                    before = spell.until
        for start in starts:
            for edge in self._graph.listening(start.node):
                if self._spells[edge] and self._timeline.is_honest(start.node, start.round):
                    (self._reloaded if start.intact else self._handed_back)(start, edge)

    def must_hold(self, edge: int, round: int, last: int) -> bool:
        """Whether the subject was isolated in this round, and no order lifts that by ``last``."""
        spell = self._spell(edge, round)
        if spell is None or self._orders(edge, spell.start, last):
            return False
        # An order from just before it may lift it too, until the observer has had time to obey.
        if self._orders(edge, spell.start - ORDER, spell.start) and not self._obeyed(
            edge, spell.start, round
        ):
            return False
        subject = int(self._graph.subject[edge])
        return not (self._orders(edge, -1, round) and self._timeline.is_honest(subject, round))

    def lifted(self, edge: int, round: int) -> bool:
        """Whether an order, by now on the disk, ended the last isolation of a clean subject."""
        ends = [spell.until for spell in self._spells[edge] if spell.start <= round]
        if not ends or ends[-1] > round or ends[-1] in self._restarts(edge):
            return False
        since = self._timeline.during(ends[-1], self._timeline.rounds)
        clean = self._timeline.honest[since, self._graph.subject[edge]].all()
        stored = self._obeyed(edge, ends[-1], round)
        return bool(clean) and stored and self._orders(edge, -1, ends[-1])

    def _obeyed(self, edge: int, since: int, last: int) -> bool:
        """Whether in these rounds the observer had the time and the disk to carry out an order."""
        timeline, observer = self._timeline, self._graph.observer[edge]
        disk = timeline.disk(observer)
        able = timeline.running[disk.stretch, observer] & (disk.known == 0)
        return disk.first_spell(able, since, ORDER, last - ORDER) is not None

    def _synced(self, chunk: Chunk) -> None:
        rows = chunk.changes
        for at in np.flatnonzero(rows["verdict"] == HIJACKED):
            round, observer = int(rows["round"][at]), int(rows["observer"][at])
            if not chunk.honest[round - chunk.first, observer]:
                continue
            self._scorecard.exercised = True
            synced = float(rows["synced_round"][at])
            # What was read back from the disk at a restart needs no write.
            if 0 <= synced <= round or (math.isnan(synced) and self._restarted(observer, round)):
                continue
            when = f"confirmed only in round {synced:.0f}" if synced >= 0 else "never confirmed"
            words = f"it reported an isolation whose write was {when}"
            name = self._graph.names[observer]
            self._scorecard.fail("synced before it takes effect", round, name, words, definite=True)

    def _rejoined(self, chunk: Chunk, restart: Restart) -> bool:
        """Note whom a node trusts in its first round as ``ok``, if that has come."""
        ok = np.flatnonzero((chunk.status[:, restart.node] == OK) & (chunk.rounds >= restart.round))
        for edge in self._graph.listening(restart.node) if len(ok) else ():
            if chunk.held[ok[0], edge] == TRUSTED:
                self._trusting.add((edge, chunk.first + int(ok[0])))
        return len(ok) > 0

    def _overdue(self, chunk: Chunk) -> None:
        graph = self._graph
        honest = self._timeline.honest
        cleaned = np.logical_or.accumulate(~honest) & honest
        ordered = cleaned[:, graph.observer] | cleaned[:, graph.subject]
        clean = (ordered & honest[:, graph.subject])[chunk.stretch]
        able = chunk.active[:, graph.observer]
        overdue = (chunk.held == HIJACKED) & clean & chunk.honest[:, graph.observer]
        for edge in np.flatnonzero(overdue.any(axis=0)).tolist():
            for start, until in self._spells[edge]:  # before an order, it is promise 4's
                due = min(until, self._next_order(edge, start))
                overdue[(chunk.rounds >= start) & (chunk.rounds < due), edge] = False

        def describe(_: int, edge: int) -> tuple[str, str]:
            observer, subject = graph.ends(edge)
            return observer, f"it still holds {subject} hijacked, against an operator's order"

        self._scorecard.gauge(
            chunk,
            "rounds until a reinstatement",
            np.where(overdue & able, chunk.accrued("order overdue", able, overdue), -1),
            (ORDER, "rounds"),
            describe,
        )

    def _ended(self, edge: int, round: int, before: int) -> None:
        """Short of a restart, only an order ends an isolation. The last such end was ``before``."""
        observer, subject = int(self._graph.observer[edge]), int(self._graph.subject[edge])
        if not self._timeline.is_honest(observer, round):
            return
        # An order lifts one isolation, and that again whenever a lost disk brings it back.
        unused = self._orders(edge, before, round)
        again = self._timeline.is_honest(subject, round) or self._starting(observer, round)
        if not (unused or (again and self._orders(edge, -1, round))):
            words = f"it dropped its isolation of {self._graph.names[subject]} without an order"
            self._fail("an isolation stays", edge, round, words, definite=True)

    def _reloaded(self, start: FirstRow, edge: int) -> None:
        subject = self._graph.ends(edge)[1]
        held = self._spell(edge, start.round) is not None
        if not held and self.must_hold(edge, start.reset - 1, start.round):
            words = f"it restarted on its disk without its isolation of {subject}"
            self._fail("a restart reloads isolations", edge, start.round, words, definite=True)
        if held and self.lifted(edge, start.reset - 1):
            words = f"it restarted with an isolation of {subject} that it had lifted"
            self._fail("a reinstatement stays", edge, start.round, words)

    def _handed_back(self, start: FirstRow, edge: int) -> None:
        timeline, graph = self._timeline, self._graph
        for link in graph.listening(start.node):
            witness = int(graph.subject[link])
            joined = timeline.connects[:, link] & timeline.honest[:, [witness, start.node]].all(1)
            disk = timeline.disk(start.node)
            deadline, since = _with_two_syncs(joined, disk, disk.known, start.round, HANDED_BACK)
            if link == edge or deadline == NEVER:
                continue
            spells = self._spells[edge]
            back = any(one.start <= deadline and one.until > start.reset for one in spells)
            hasty = [at for one, at in self._trusting if one == edge and since <= at <= deadline]
            if back and not (hasty and since == start.round):
                continue
            for spell in spells:
                heard = self._heard(link, joined, spell, start.reset, deadline)
                if heard is not None and self.must_hold(edge, heard, deadline):
                    self._forgot(start, edge, witness, min(hasty) if back else None, deadline)
                    return

    def _heard(
        self, link: int, joined: Array, spell: IsolationSpan, reset: int, deadline: int
    ) -> int | None:
        """When the link's far end had heard of an isolation, if it still knew at the deadline.

        It has heard once a message has surely got through. That outlasts a restart only if there
        was time to store it, and the disk is kept.
        """
        timeline, witness = self._timeline, self._graph.subject[link]
        during, sent = timeline.during(spell.start, reset), self._graph.back[link]
        usable = joined[during]
        loss = timeline.loss[during, sent].max(initial=0, where=usable)
        flight = timeline.flight[during, sent].max(initial=0, where=usable)
        delivery = int(tries(loss) + flight) + 1
        delivery += self._hindered(link, joined, spell, delivery)
        restarts = [
            one
            for one in self._setting.faults.restarts
            if one.node == witness and spell.start < one.round <= deadline
        ]
        kept = max([spell.start, *(one.round for one in restarts if not one.intact)])
        running, disk = timeline.running[:, witness], timeline.disk(witness)
        sync = np.maximum(np.maximum(disk.most, disk.known), 1)
        for since in [kept, *(one.round for one in restarts if one.round > kept)]:
            told = timeline.first_spell(joined, since, delivery)
            if told is None or told + delivery >= min(spell.until, reset):
                return None
            heard = told + delivery
            forgets = next((one.round for one in restarts if one.round > told), None)
            if timeline.honest[timeline.during(told, deadline), witness].all() and (
                forgets is None or _with_two_syncs(running, disk, sync, heard, 0)[0] < forgets
            ):
                return heard
        return None

    def _hindered(self, link: int, joined: Array, spell: IsolationSpan, delivery: int) -> int:
        """The rounds that real processes may add to the delivery of an isolation.

        On one host those are the ones that either end skipped. Between two, nothing records them.
        """
        setting, ends = self._setting, (self._graph.observer[link], self._graph.subject[link])
        last = spell.start + delivery + setting.start_up
        on_record = joined[self._timeline.during(spell.start, spell.start + delivery)].all()
        on_record &= last <= spell.start + HANDED_BACK and not setting.between_hosts[link]
        if not on_record:
            return setting.start_up
        skipped = sum(node in ends and spell.start <= at <= last for at, node in self._skips)
        return min(skipped + _OUT_OF_STEP, setting.start_up)

    def _forgot(
        self, start: FirstRow, edge: int, witness: int, ok: int | None, deadline: int
    ) -> None:
        """It never got an isolation back in time, or was ``ok`` in this round before it had."""
        what = (
            f"its isolation of {self._graph.ends(edge)[1]},"
            f" which {self._graph.names[witness]} had heard of"
        )
        if ok is None:
            lost = self._spells[edge][-1].start < start.reset  # and not merely late
            words = f"it lost its disk, and did not get back {what}"
            self._fail("isolations come back", edge, deadline, words, definite=lost)
        else:
            words = f"it lost its disk, and was ok before it got back {what}"
            self._fail("it catches up first", edge, ok, words)

    def _fail(
        self, clause: str, edge: int, round: int, words: str, *, definite: bool = False
    ) -> None:
        observer, subject = self._graph.ends(edge)
        self._scorecard.fail(clause, round, observer, words, subject, definite=definite)

    def _spell(self, edge: int, round: int) -> IsolationSpan | None:
        begun = self._spells[edge][: bisect_right(self._spells[edge], (round, NEVER))][-1:]
        return next((one for one in begun if round < one.until), None)

    def _restarts(self, edge: int) -> list[int]:
        observer = self._graph.observer[edge]
        return [one.round for one in self._setting.faults.restarts if one.node == observer]

    def _restarted(self, node: int, round: int) -> bool:
        restarts = self._setting.faults.restarts
        return any(one.node == node and 0 <= round - one.round <= ORDER for one in restarts)

    def _starting(self, node: int, round: int) -> bool:
        recent = self._timeline.during(round - ORDER, round)
        return not self._timeline.running[recent, node].all()

    def _orders(self, edge: int, after: int, last: int) -> bool:
        """Whether either end was reinstated in these rounds. That voids what it held, too."""
        return self._next_order(edge, after) <= min(last, NEVER - 1)

    def _next_order(self, edge: int, after: int) -> int:
        reinstated = self._setting.faults.reinstated
        ends = reinstated[self._graph.subject[edge]], reinstated[self._graph.observer[edge]]
        later = ((rounds, bisect_right(rounds, after)) for rounds in ends)
        return min((rounds[at] for rounds, at in later if at < len(rounds)), default=NEVER)


def _with_two_syncs(
    mask: Array, disk: Disk, sync: Array, since: int, rounds: int
) -> tuple[int, int]:
    """The last and first round of the earliest spell of so many rounds and two syncs more.

    A write may find another one under way. Without such a spell, both are ``NEVER``.
    The mask is by the timeline's stretches, and ``sync`` by the disk's.
    """
    spells = [(NEVER, NEVER)]
    for slowest in np.unique(sync[np.isfinite(sync)]):
        length = rounds + 2 * math.ceil(slowest)
        start = disk.first_spell(mask[disk.stretch] & (sync <= slowest), since, length)
        if start is not None:
            spells.append((start + length, start))
    return min(spells)
