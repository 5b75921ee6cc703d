"""A store for a reader that asks only once, as ``gather`` does."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from gridsieve.errors import SimulatorError
from gridsieve.ledger.store import Name, Store

_FIRST_PAUSE_S = 0.05

Answer = TypeVar("Answer")


class PatientStore(Store):
    """It asks again after an error, ever less often, for ``wait_s``.

    An outage says nothing of the run, so it ends the reading, and never passes for a lost file.
    A store that has never answered is more likely misnamed, and that is said at once.
    """

    def __init__(self, inner: Store, place: str, wait_s: float) -> None:
        self._inner, self._place, self._wait_s = inner, place, wait_s
        self._has_answered = False

    async def create(self, name: Name, value: bytes) -> bytes:
        raise PermissionError(f"{self._place} is only read")

    async def get(self, name: Name) -> bytes | None:
        return await self._insist(lambda: self._inner.get(name))

    async def has(self, name: Name) -> bool:
        return await self._insist(lambda: self._inner.has(name))

    async def listed(self, series: str, known: int) -> int:
        return await self._insist(lambda: self._inner.listed(series, known))

    async def logs(self) -> set[str]:
        return await self._insist(self._inner.logs)

    def where(self, name: Name) -> str:
        return self._inner.where(name)

    async def _insist(self, ask: Callable[[], Awaitable[Answer]]) -> Answer:
        deadline, pause_s = time.monotonic() + self._wait_s, _FIRST_PAUSE_S
        while True:
            try:
                answer = await ask()
                self._has_answered = True
                return answer
            except OSError as error:
                left_s = deadline - time.monotonic()
                if left_s <= 0 or not self._has_answered:
                    raise SimulatorError(f"{self._place} cannot be used: {error}") from None
            await asyncio.sleep(min(pause_s, left_s))
            pause_s *= 2
