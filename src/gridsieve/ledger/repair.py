"""How a host catches up: it gets a copy of each log that it is to keep, and its votes."""

import asyncio
import math
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol

from gridsieve.errors import MachineError
from gridsieve.ledger.state import KEEPERS, Ledger
from gridsieve.ledger.store import Name, Voter

_STALLED_S = 3.0  # without a further segment


class Logs(Protocol):
    async def copy(self, first: Name, count: int) -> int:
        """Bring up to so many segments to this disk, and at least one. Returns their number."""

    def known_length(self, log: str) -> int: ...

    async def length(self, series: str, known: int = 0) -> int: ...

    def is_with_its_keepers(self, log: str) -> bool:
        """Whether those vote on its next segment, as far as this host has read it."""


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

    def is_whole(self) -> bool:
        """Whether it has done its part since a host last came or went, so that the next may go."""
        ledger = self._ledger
        has_votes = ledger.voters[-1] == ledger.wanted_voters()
        return has_votes and not any(map(self._is_behind, self._logs_to_keep()))

    def is_catching_up(self) -> bool:
        return not self.is_whole() and _now() < self._advanced_at + _STALLED_S

    async def run(self) -> None:
        """To be called again and again."""
        logs = deque(self._logs_to_keep())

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
        while own.length < end:
            own.length += await logs.copy(Name(log, own.length), end - own.length)
            if is_behind:
                self._advanced_at = _now()
        if has_moved:
            own.whole_as_of = as_of

    def _is_behind(self, log: str) -> bool:
        own, end = self._copies.get(log, _Copy()), self._ledger.writers[log].end
        return own.whole_as_of < self._ledger.regrouped if end is None else own.length < end

    def _logs_to_keep(self) -> list[str]:
        ledger = self._ledger
        if self._to_keep[0] != ledger.regrouped:
            kept = (one for one in ledger.writers.values() if self._me in ledger.keepers(one.host))
            self._to_keep = ledger.regrouped, [writer.id for writer in kept]
            self._advanced_at = _now()
        return self._to_keep[1]


def _now() -> float:
    return asyncio.get_running_loop().time()
