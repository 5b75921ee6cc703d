"""For ``gather``: copy into a folder what it lacks of its run, from a store or the hosts' disks.

All of that only reads, so it needs no majority, and cannot disturb a run that goes on.
"""

import asyncio
import signal
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import AsyncExitStack, ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from gridsieve.engine.cluster import parts
from gridsieve.engine.cluster.contacts import YES, Contacts, host_key, words
from gridsieve.engine.cluster.holdings import (
    AT_WORK,
    DISK,
    FILE,
    FILES,
    PEEK,
    REGISTERS,
    RUN,
    Holdings,
)
from gridsieve.engine.cluster.hosts import SILENCE_S, START_S, Hosts
from gridsieve.engine.cluster.loop import Loop, each
from gridsieve.engine.cluster.patient import PatientStore
from gridsieve.engine.cluster.ssh import RemoteConfig, Remotes
from gridsieve.engine.cluster.stores import shared_store
from gridsieve.errors import InputError
from gridsieve.gathering import quorum
from gridsieve.ledger.entries import Segment
from gridsieve.ledger.log import read_segment
from gridsieve.ledger.proof import read, require_whole
from gridsieve.ledger.salvage import Held, Salvage
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import SHARED, Damaged, Name, Store
from gridsieve.ledger.transport import Call
from gridsieve.records.log import run_id
from gridsieve.records.mirror import Mirror, longest_ledger, read_ledger
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names
from gridsieve.system import folders
from gridsieve.system.channel import WrongSecret

_COLLECTING = "collecting"  # the topic by which a host learns that another still needs it
_LOOK_S = 0.1

Note = Callable[[str], None]


class _Empty(InputError):
    """A store holds no run."""


class Found(NamedTuple):
    """A run, as far as some store shows it."""

    loop: Loop
    store: Store
    ledger: Ledger
    disks: list[str]  # that it is read from

    @classmethod
    def read(cls, loop: Loop, store: Store, known: Ledger, disks: list[str]) -> "Found":
        loop.run(read(store, known))
        return cls(loop, store, known, disks)

    def segment(self, writer: str, number: int) -> Segment:
        return self.loop.run(read_segment(self.store, Name(writer, number)))

    def copy_to(
        self, folder: Path, islands: Collection[int] | None, beside: Sequence[Path], note: Note
    ) -> None:
        """Whatever the folders ``beside`` it lack too. The caller holds the folder."""
        try:
            try:
                self.loop.run(require_whole(self.store, self.ledger))
            finally:  # whatever there is
                self.loop.run(Mirror(folder, self.store).fetch_spans(self.ledger, islands, beside))
        except (OSError, Damaged) as error:
            note(f"not all logs could be fetched: {error}")
        else:
            quorum.note(folder, self.ledger, self.disks, beside)


@contextmanager
def in_store(place: str, run: str, wait_s: float | None) -> Iterator[Found]:
    with closing(Loop()) as loop:
        store = PatientStore(shared_store(place), place, wait_s or SILENCE_S)
        found = Found.read(loop, store, Ledger(), [SHARED])
        if not found.ledger.entries:
            raise _Empty(f"{place}: this store holds no run")
        if run not in ("", run_id(found.ledger.start.author).hex()):
            raise InputError(f"{place}: this store holds another run than the folder's")
        yield found


@contextmanager
def in_folders(places: Sequence[Path], note: Note) -> Iterator[Found | None]:
    """Hosts' folders, which have copies of other hosts' logs too. None: these have no such."""
    ledger = longest_ledger({place: read_ledger(place) for place in places})
    if not (ledger.entries and any((place / REGISTERS).exists() for place in places)):
        yield None
        return
    with ExitStack() as exits:
        disks = [exits.enter_context(closing(Holdings(place))) for place in places]
        for flaw in filter(None, (disk.flaw for disk in disks)):
            note(f"{flaw.filename} cannot be read, and is left out: {flaw.strerror}")
        store = Salvage([partial(disk.peek, ledger.start.author) for disk in disks])
        loop = exits.enter_context(closing(Loop()))
        at_rest = (one.disk for one in disks if not one.is_in_use())  # the others may yet vote
        yield Found.read(loop, store, ledger, [*at_rest])


@contextmanager
def on_hosts(out: Path, hosts: Hosts, run: str, note: Note) -> Iterator[Found | None]:
    """This host offers its own part meanwhile. None: no host that answers has such a run."""
    secret = hosts.secret()
    with ExitStack() as exits:
        loop, contacts = exits.enter_context(_offering(out, hosts, secret, run))
        contacts.handlers[_COLLECTING] = _yes
        exits.push(partial(_stay_for_others, loop, contacts, hosts))
        remotes = None
        if hosts.index is None:
            config = RemoteConfig(out.absolute(), hosts, secret, run=run)
            remotes = exits.enter_context(closing(Remotes(config, hosts.addresses())))
        runs = _await_hosts(loop, contacts, hosts, remotes, note)
        run = run or next(filter(None, (runs[index] for index in sorted(runs))), "")
        for index in (index for index, theirs in runs.items() if theirs not in ("", run)):
            note(f"{hosts.label(index)}: it has a part of another run")
        having = [index for index, theirs in runs.items() if theirs == run]
        ledger = Ledger()
        store = Salvage([partial(_peek, contacts, index, ledger) for index in having])
        found = Found.read(loop, store, ledger, [])
        for index in having if not ledger.entries else ():
            try:
                if index != hosts.here:
                    loop.run(_copy_part(contacts, index, out / f"host-{index}", run))
            except ConnectionError as error:
                note(f"{hosts.label(index)}: {words(error)}")
        if found.ledger.verdict is None and loop.run(contacts.any_says(having, AT_WORK)):
            note("the run is still going on, so this waits for its end")
            while found.ledger.verdict is None and loop.run(contacts.any_says(having, AT_WORK)):
                time.sleep(5 * _LOOK_S)
                loop.run(read(store, found.ledger))
            loop.run(read(store, found.ledger))
        for index in having:  # last, so that no host counts which has gone meanwhile
            with suppress(OSError):
                found.disks.append(loop.run(contacts.call(index, Call(DISK, b""))).decode())
        yield found if found.ledger.entries else None


def run_in_store(place: str, wait_s: float | None) -> str:
    """Empty if it has none."""
    with suppress(_Empty), in_store(place, "", wait_s) as found:
        return run_id(found.ledger.start.author).hex()
    return ""


def run_of_host_0(hosts: Hosts, secret: bytes) -> str | None:
    """Empty if it has none, and None if it does not answer. No thread outlasts this."""

    async def ask() -> str | None:
        contacts = Contacts(hosts, secret, Ledger())
        deadline = time.monotonic() + (hosts.wait_s or START_S)
        with closing(contacts.calls):
            while hosts.store is None and time.monotonic() < deadline:
                with suppress(OSError):
                    return (await contacts.call(0, Call(RUN, b""))).decode()
                await asyncio.sleep(_LOOK_S)
        return None

    return asyncio.run(ask())


def offer(out: Path, hosts: Hosts, secret: bytes, run: str) -> None:
    """For a part that ssh has started, until a signal ends it."""
    with _offering(out, hosts, secret, run):
        signal.pause()


@contextmanager
def _offering(out: Path, hosts: Hosts, secret: bytes, run: str) -> Iterator[tuple[Loop, Contacts]]:
    contacts, listening = Contacts(hosts, secret, Ledger()), AsyncExitStack()
    folder = parts.find(out, hosts, run) or hosts.folder(out)
    with closing(Holdings(folder)) as holdings, closing(Loop()) as loop:
        contacts.handlers |= holdings.handlers()
        loop.run(contacts.listen(listening, hosts.addresses()[hosts.here]))
        try:
            yield loop, contacts
        finally:
            loop.run(listening.aclose())


def _await_hosts(
    loop: Loop, contacts: Contacts, hosts: Hosts, remotes: Remotes | None, note: Note
) -> dict[int, str]:
    """The run of each host that answers within ``--wait``."""
    runs: dict[int, str] = {}
    refusing: set[int] = set()

    async def ask(index: int) -> None:
        try:
            runs[index] = (await contacts.call(index, Call(RUN, b""))).decode()
        except WrongSecret:
            refusing.add(index)
        except OSError:
            await asyncio.sleep(_LOOK_S)

    deadline = time.monotonic() + (hosts.wait_s or START_S)
    while missing := [one for one in range(len(hosts.names)) if one not in {*runs, *refusing}]:
        if time.monotonic() > deadline:
            break
        if remotes is not None:
            remotes.tend(is_calling_roll=False)
        loop.run(each(missing, ask))
    complaints = remotes.complaints() if remotes else {}
    for index in sorted({*missing, *refusing}):
        trouble = contacts.calls.troubles.get(host_key(index), TimeoutError("no answer"))
        note(complaints.get(index) or f"{hosts.label(index)}: {words(trouble)}")
    return runs


def _stay_for_others(
    loop: Loop, contacts: Contacts, hosts: Hosts, error: object, *_: object
) -> None:
    del contacts.handlers[_COLLECTING]
    while error is None and loop.run(contacts.any_says(hosts.others, _COLLECTING)):
        time.sleep(_LOOK_S)


async def _peek(contacts: Contacts, index: int, ledger: Ledger, name: Name) -> Held | None:
    run = ledger.start.author if ledger.entries else ""
    answer = await contacts.call(index, Call(PEEK, msgpack.encode((run, name))))
    found: Held | None = msgpack.decode(answer, type=Held | None)
    return found


async def _copy_part(contacts: Contacts, index: int, into: Path, run: str) -> None:
    """Unless the hosts share a file system, so that it is here already."""
    if any(parts.run_in(one) == run for one in into.parent.glob(f"*{into.name}/")):
        return
    listed = msgpack.decode(await contacts.call(index, Call(FILES, b"")), type=list[str])
    draft = into.with_name(folders.DRAFT + into.name)
    for name in (name for name in listed if names.matches(name, (FOLDER, "state"))):
        (draft / name).parent.mkdir(parents=True, exist_ok=True)
        with (draft / name).open("wb") as file:
            while piece := await contacts.call(
                index, Call(FILE, msgpack.encode((name, file.tell())))
            ):
                file.write(piece)
    if listed:
        draft.rename(into)


async def _yes(_: bytes) -> bytes:
    return YES
