"""Read a run off any of its hosts' disks, without a quorum and without changing anything.

An entry counts only where it is known to be chosen. A segment needs no vote, since its writer
proposes one value for a name: the ledger says whether it counts, or a tombstone has its place.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

from gridsieve.ledger.entries import Segment, decode_segment
from gridsieve.ledger.registers import Register
from gridsieve.ledger.store import LEDGER, Damaged, Name, Store


class Held(NamedTuple):
    value: bytes
    is_chosen: bool


Source = Callable[[Name], Awaitable[Held | None]]  # one disk. It may raise ``OSError``.


def held(name: Name, register: Register, spooled: bytes | None) -> Held | None:
    """What one disk has of use."""
    accepted = register.value.data if register.value else None
    if accepted and register.chosen:
        return Held(accepted, True)
    for value in filter(None, (accepted, spooled)) if name.series != LEDGER else ():
        with suppress(Damaged):
            if isinstance(decode_segment(name, value), Segment):
                return Held(value, False)
    return None


class Salvage(Store):
    def __init__(self, sources: Sequence[Source]) -> None:
        self._sources = sources
        self._likely: dict[str, Source] = {}  # by series: where its last chosen value was

    async def create(self, name: Name, value: bytes) -> bytes:
        raise PermissionError("these disks are only read")

    async def get(self, name: Name) -> bytes | None:
        if likely := self._likely.get(name.series):
            found = await _ask(likely, name)
            if found and found.is_chosen:
                return found.value
        answers = await asyncio.gather(*(_ask(source, name) for source in self._sources))
        for source, found in zip(self._sources, answers, strict=True):
            if found and found.is_chosen:
                self._likely[name.series] = source
                return found.value
        return next((found.value for found in answers if found), None)


async def _ask(source: Source, name: Name) -> Held | None:
    with suppress(OSError):
        return await source(name)
    return None
