"""All hosts must read the same files of the user's.

Only a start of the plug-ins tells their inputs from their logs. So each host enters the digests
that the ledger lacks as it finds them. The first of a file stands, unless any host writes it.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from threading import Lock

from msgspec import msgpack

from gridsieve.errors import InputError
from gridsieve.ledger.member import Member
from gridsieve.ledger.state import Ledger
from gridsieve.plugins.copy import OUTPUT, Copy
from gridsieve.plugins.named import Role
from gridsieve.plugins.originals import MISSING

_TOPIC = "inputs"
_LOOK_S = 0.1
_TELLING_S = 2.0  # for another host to enter an output

Digests = dict[str, str]  # by a file's name


class Inputs:
    def __init__(self, copy: Copy, *, seals: bool) -> None:
        """If it ``seals`` the copy, a plug-in may read a new file only while it starts."""
        self._copy, self._seals = copy, seals
        self._starts, self._lock = 0, Lock()

    @contextmanager
    def starting(self) -> Iterator[None]:
        """Plug-ins start in this block. Those of an island that is taken over read new files."""
        self._count_start(1)
        try:
            yield
        finally:
            self._count_start(-1)

    async def admit(self, ledger: Ledger, read: Callable[[], Awaitable[None]]) -> None:
        """Before any plug-in has started here. A file that differs may yet be told as an output.

        Another host may need this one's vote for that.
        """
        deadline = time.monotonic() + _TELLING_S
        while name := await asyncio.to_thread(self._differing_at_hand, _entered(ledger)):
            if time.monotonic() > deadline:
                raise _refusal(name)
            await asyncio.sleep(_LOOK_S)
            with suppress(OSError):
                await read()

    def _differing_at_hand(self, entered: Digests) -> str | None:
        """It compares also the files that a plug-in would find."""
        self._copy.recall({name: one for name, one in entered.items() if one != MISSING})
        return _differing(self._copy.digests(), entered, MISSING)

    async def settle(self, member: Member, wait_s: float, *, is_founder: bool) -> None:
        """Once plug-ins have started. A file that the founders lacked may have been made since."""
        ledger, own = member.ledger, await asyncio.to_thread(self._digests)
        now = asyncio.get_running_loop().time
        while not await self._tell(member, own):
            await asyncio.sleep(_LOOK_S)
        deadline = now() + wait_s
        while name := _differing(own, _entered(ledger), OUTPUT if is_founder else MISSING):
            # It may yet turn out to be a log that another host's plug-in writes.
            busy = {writer.id for writer in ledger.live() if writer.owns or writer.helps}
            if busy <= _tellers(ledger) or now() > deadline:
                raise _refusal(name)
            await asyncio.sleep(_LOOK_S)
        await asyncio.to_thread(self._take_outputs, _entered(ledger))

    async def keep_telling(self, member: Member) -> None:
        """Of the files that plug-ins first read or write later on. It takes the others' word."""
        told = heard = 0
        while True:
            await asyncio.sleep(_LOOK_S)
            if (notes := len(member.ledger.notes.get(_TOPIC, []))) > heard:
                await asyncio.to_thread(self._take_outputs, _entered(member.ledger))
                heard = notes
            count = await asyncio.to_thread(self._copy.count_files)
            if count > told and member.id in _tellers(member.ledger):
                own = await asyncio.to_thread(self._copy.digests)
                if self._seals:  # then a new input is of a start, which `settle` compares
                    own = {name: OUTPUT for name in own if own[name] == OUTPUT}
                if await self._tell(member, own):
                    told = count

    async def _tell(self, member: Member, own: Digests) -> bool:
        """False: the store did not answer."""

        def untold(ledger: Ledger) -> bytes | None:
            news = _news(own, _entered(ledger))
            is_told = not news and member.id in _tellers(ledger)
            return None if is_told else msgpack.encode(news)

        with suppress(OSError):
            await member.note(_TOPIC, untold)
            return True
        return False

    def _digests(self) -> Digests:
        listed = self._copy.digests(Role.CODE, Role.LISTED)
        needed = [name for name, digest in listed.items() if digest != OUTPUT]
        return self._copy.digests() | {"the list of your modules and `files`": ascii(needed)}

    def _take_outputs(self, entered: Digests) -> None:
        """Hosts may share a file system."""
        for entry in self._copy.entries():
            if entered.get(entry.name) == OUTPUT:
                self._copy.note_output(entry.path)

    def _count_start(self, step: int) -> None:
        with self._lock:
            self._starts += step
            self._copy.seal(self._seals and not self._starts)


def _entered(ledger: Ledger) -> Digests:
    found: Digests = {}
    for note in ledger.notes.get(_TOPIC, []):
        found |= _news(msgpack.decode(note.payload, type=Digests), found)
    return found


def _news(own: Digests, entered: Digests) -> Digests:
    return {
        name: digest
        for name, digest in own.items()
        if name not in entered or (digest == OUTPUT and entered[name] != OUTPUT)
    }


def _differing(own: Digests, entered: Digests, passed_over: str) -> str | None:
    for name, digest in own.items():
        if digest != OUTPUT and entered.get(name, digest) not in (digest, OUTPUT, passed_over):
            return name
    return None


def _tellers(ledger: Ledger) -> set[str]:
    return {note.author for note in ledger.notes.get(_TOPIC, [])}


def _refusal(name: str) -> InputError:
    return InputError(f"the run has another version of {name}, or one host lacks it")
