"""How a host catches up: it gets a copy of each log that it is to keep, and its votes."""

import asyncio
import math
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol

from msgspec import Struct

from gridsieve.errors import MachineError
from gridsieve.ledger.state import KEEPERS, Ledger
from gridsieve.ledger.store import Name, Voter

_PAUSE_S = 1.0  # between two passes over the logs
_TURN_S = 0.25  # of one log in a pass, so that a long one holds up no other
_STALLED_S = 3.0  # without a further segment


class Logs(Protocol):
    async def copy(self, first: Name, count: int) -> int:
        """Bring up to so many segments to this disk, and at least one. Returns their number."""

    def known_length(self, log: str) -> int: ...

    async def length(self, series: str, known: int = 0) -> int: ...

    def is_with_its_keepers(self, log: str) -> bool:
        """Whether those vote on its next segment, as far as this host has read it."""


class Standing(Struct):
    """What a host tells one that has left."""

    is_whole: bool
    is_catching_up: bool = False
    logs: list[str] = []  # of which it has all


def is_dispensable(
    ledger: Ledger, kept: Iterable[str], neighbors: Mapping[str, Standing | None]
) -> bool:
    """Whether the run outlasts the disk that has ``kept`` these logs, and then another's.

    The neighbors go by host. One that is silent or out of the run has None.
    """
    copies = Counter(log for one in neighbors.values() if one for log in one.logs)
    voters = ledger.voters[-1]
    staying = {one.join.voter for one in ledger.live() if neighbors.get(one.host, True)}
    has_majority = voters == ledger.wanted_voters() and 2 * len(staying & {*voters}) > len(voters)
    return has_majority and all(copies[log] >= KEEPERS - 1 for log in kept)


@dataclass
class _Copy:
    length: int = 0  # so many segments are on this disk
    whole_as_of: int = 0  # after so many entries, it had all, and the log was with its keepers


class Repair:
    def __init__(self, me: Voter, ledger: Ledger, logs: Logs) -> None:
        self._me, self._ledger, self._logs = me, ledger, logs
        self._copies: dict[str, _Copy] = {}  # by log
        self._to_keep: tuple[int, list[str]] = 0, []  # the logs, as of so many entries
        self._advanced_at = -math.inf
        self._began_as_of = 0  # of its last pass
        self._is_due = asyncio.Event()

    def is_whole(self) -> bool:
        """Whether it has done its part since a host last came or went, so that the next may go."""
        ledger = self._ledger
        has_votes = ledger.voters[-1] == ledger.wanted_voters()
        return has_votes and not any(map(self._is_behind, self.logs_to_keep()))

    def standing(self) -> Standing:
        """A host that asks waits for it, so the next pass is due at once."""
        if not (is_whole := self.is_whole()):
            self._is_due.set()
        is_advancing = _now() < self._advanced_at + _STALLED_S
        logs = [log for log in self._copies if not self._is_behind(log)]
        return Standing(is_whole, is_advancing and not is_whole, logs)

    async def run(self) -> None:
        """Until it is cancelled."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(_PAUSE_S):
                    await self._is_due.wait()
            self._is_due.clear()
            await self._pass()

    async def _pass(self) -> None:
        if self._began_as_of < self._ledger.regrouped:
            self._began_as_of, self._advanced_at = self._ledger.regrouped, _now()
        logs = deque(self.logs_to_keep())

        async def work() -> None:
            while logs:
                with suppress(OSError, MachineError):  # the member reports a failed disk
                    await self._repair(logs.popleft())

        await asyncio.gather(*(work() for _ in range(KEEPERS)))

    async def _repair(self, log: str) -> None:
        own, is_behind = self._copies.setdefault(log, _Copy()), self._is_behind(log)
        as_of, writer, logs = len(self._ledger), self._ledger.writers[log], self._logs
        end = logs.known_length(log) if writer.end is None else writer.end
        if is_behind and writer.end is None:
            end = await logs.length(log, end)
        has_moved = logs.is_with_its_keepers(log) or not writer.live
        until = _now() + _TURN_S
        while own.length < end:
            if _now() > until:
                return self._is_due.set()
            own.length += await logs.copy(Name(log, own.length), end - own.length)
            if is_behind:
                self._advanced_at = _now()
        if has_moved:
            own.whole_as_of = as_of

    def _is_behind(self, log: str) -> bool:
        own, end = self._copies.get(log, _Copy()), self._ledger.writers[log].end
        return own.whole_as_of < self._ledger.regrouped if end is None else own.length < end

    def logs_to_keep(self) -> list[str]:
        ledger = self._ledger
        if self._to_keep[0] != ledger.regrouped:
            kept = (one for one in ledger.writers.values() if self._me in ledger.keepers(one.host))
            self._to_keep = ledger.regrouped, [writer.id for writer in kept]
        return self._to_keep[1]


def _now() -> float:
    return asyncio.get_running_loop().time()
