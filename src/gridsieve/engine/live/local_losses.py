"""Find when a firewall or a network emulator lost or delayed datagrams within this host.

A datagram counts only on the word of both ends, which their ``Receipts`` give.
"""

from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridsieve.control.message import MOST_NEIGHBORS
from gridsieve.control.params import BEAT_ROUNDS
from gridsieve.engine.node.receipts import TOLD_ROUNDS
from gridsieve.records.observations import Undelivered
from gridsieve.runfolder.losses import Losses
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

_RECEIPT = np.dtype([("round", np.int64), ("sent_to", np.int64), ("missing", np.int64)])


class _Link:
    """One direction, while it has lost more than its share."""

    def __init__(self) -> None:
        self.losses = Losses()
        self.sent_at = -NEVER  # the round of the last datagram that has been counted
        self._row_from: int | None = None  # since when all have been lost

    def count(self, round: int, is_lost: bool) -> bool:
        """Whether there is a silence up to this one. It stands for the rounds since its beat."""
        before, self.sent_at = self.sent_at, round
        if not is_lost:
            self.losses.arrive(1)
            self._row_from = None
            return False
        if self._row_from is None or round - before > TIMELY_ROUNDS:
            self._row_from = max(before, round - BEAT_ROUNDS) + 1
        return self.losses.lose(self._row_from, row_rounds=round + 1 - self._row_from)


class LocalLosses:
    """``far_ends`` has, by worker and slot, a neighbor's worker and the slot of the link there."""

    def __init__(self, names: list[str], far_ends: dict[tuple[int, int], tuple[int, int]]) -> None:
        self._names = names
        self._far_ends = np.zeros((len(names), MOST_NEIGHBORS, 2), np.int32)
        for near, far in far_ends.items():
            self._far_ends[near] = far
        self._slots = np.arange(1 + max((slot for _, slot in far_ends), default=0))
        self._keys = self._sent_to = np.zeros(0, np.int64)  # of the latest receipts
        self._links: dict[tuple[int, int], _Link] = {}  # by receiver and slot

    def add(self, taken: list[tuple[int, bytes]]) -> list[Undelivered]:
        """Take the new receipts, by worker. What goes on is told again with each of these."""
        if not taken:
            return []
        receipts = np.frombuffer(b"".join(data for _, data in taken), _RECEIPT)
        counts = [len(data) // _RECEIPT.itemsize for _, data in taken]
        workers = np.repeat(np.array([worker for worker, _ in taken], np.int64), counts)
        self._keep(workers, receipts)
        lost = self._lost(workers, receipts)
        settled = int(receipts["round"].min()) - TOLD_ROUNDS - TIMELY_ROUNDS
        links = sorted(lost.keys() | self._links.keys())
        found = [one for near in links for one in self._follow(near, lost[near], settled)]
        recent = (self._keys & 0xFFFFFFFF) >= settled
        self._keys, self._sent_to = self._keys[recent], self._sent_to[recent]
        return found

    def _keep(self, workers: NDArray[Any], receipts: NDArray[Any]) -> None:
        keys = np.concatenate([self._keys, workers << 32 | receipts["round"]])
        order = keys.argsort(kind="stable")
        self._keys = keys[order]
        self._sent_to = np.concatenate([self._sent_to, receipts["sent_to"]])[order]

    def _lost(
        self, workers: NDArray[Any], receipts: NDArray[Any]
    ) -> defaultdict[tuple[int, int], set[int]]:
        """Rounds, by receiver and slot. A datagram has left once its sender has run the next."""
        rows = np.flatnonzero(receipts["missing"])
        at, slots = np.nonzero(receipts["missing"][rows, None] >> self._slots & 1)
        receivers, rounds = workers[rows[at]], receipts["round"][rows[at]] - TOLD_ROUNDS
        senders, far_slots = self._far_ends[receivers, slots].astype(np.int64).T
        keys = senders << 32 | rounds
        own = self._keys.searchsorted(keys).clip(max=len(self._keys) - 1)
        has_left = (self._keys[own] == keys) & (self._sent_to[own] >> far_slots & 1 == 1)
        has_left &= self._keys.take(own + 1, mode="clip") == keys + 1
        lost = defaultdict[tuple[int, int], set[int]](set)
        for receiver, slot, round in np.column_stack([receivers, slots, rounds])[has_left].tolist():
            lost[receiver, slot].add(round)
        return lost

    def _follow(self, near: tuple[int, int], lost: set[int], settled: int) -> list[Undelivered]:
        """Count what has left up to the last of these losses, and all from before ``settled``."""
        link, silences = self._links.pop(near, None) or _Link(), {}
        sender, slot = self._far_ends[near].tolist()
        ends = np.array([link.sent_at + 1, max(settled, max(lost, default=-1) + 1)]).clip(0)
        own = slice(*self._keys.searchsorted(sender << 32 | ends))
        for round in (self._keys[own][self._sent_to[own] >> slot & 1 == 1] & 0xFFFFFFFF).tolist():
            if link.count(round, round in lost):
                silences[link.losses.since] = round + 1
        if link.losses.owed:
            self._links[near] = link
        names = self._names
        return [Undelivered(*span, names[near[0]], names[sender]) for span in silences.items()]
