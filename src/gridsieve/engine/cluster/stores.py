"""Which store a run has: the one of ``--store``, the hosts' own disks, or the run folder."""

import asyncio
import os
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

from gridsieve.engine.cluster.contacts import Contacts, host_key
from gridsieve.engine.cluster.holdings import REGISTERS, SPOOL, Holdings
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.loop import Tasks
from gridsieve.errors import InputError
from gridsieve.ledger.disk import SqliteDisk
from gridsieve.ledger.folder import FolderSpool, FolderStore
from gridsieve.ledger.hosts import HostsStore
from gridsieve.ledger.log import Spool
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import LEDGER, OWN_FOLDER, SHARED, Name, Store, Voter
from gridsieve.records.mirror import Mirror, read_ledger
from gridsieve.records.raw import FOLDER


class Opened(NamedTuple):
    store: Mirror
    spool: Spool
    me: Voter
    place: str  # for messages
    disks: HostsStore | None = None  # if the run is kept on the hosts' own


class _OwnStore(Mirror):
    """The run folder is its only host's spool too, so that each segment is written once."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, None)
        self._standing: dict[Name, bytes] = {}  # saved, and not yet asked for

    async def create(self, name: Name, value: bytes) -> bytes:
        return self._standing.pop(name, None) or await super().create(name, value)

    async def save(self, name: Name, value: bytes) -> None:
        self._standing[name] = await super().create(name, value)

    async def drop(self, name: Name) -> None:
        """The store goes on needing it."""

    async def load(self) -> dict[Name, bytes]:
        """The store lacks nothing."""
        return {}


def shared_store(place: str) -> Store:
    if place.startswith("s3://"):
        from gridsieve.ledger.bucket import BucketStore

        return BucketStore(place)
    if "://" in place:
        raise InputError("--store: give a folder, or s3://bucket/prefix")
    return FolderStore(Path(place))


async def open_store(
    exits: AsyncExitStack,
    hosts: Hosts,
    folder: Path,
    ledger: Ledger,
    contacts: Contacts,
) -> Opened:
    kept_in = OWN_FOLDER if hosts.store is None else SHARED
    me = Voter(host_key(hosts.here), kept_in, os.urandom(8).hex())
    if hosts.store is not None:
        shared = Mirror(folder, shared_store(hosts.store))
        return Opened(shared, FolderSpool(folder / SPOOL), me, hosts.store)
    if hosts.is_alone:
        own = _OwnStore(folder)
        return Opened(own, own, me, str(folder))

    starts = [one.join.voter for one in read_ledger(folder).writers.values() if one.host == me.host]
    last, beside = next(reversed(starts), None), [folder / FOLDER / LEDGER]
    disk = await asyncio.to_thread(SqliteDisk.reopen, folder / REGISTERS, last, beside)
    exits.callback(lambda: disk.close(for_good=ledger.verdict is not None or not ledger.entries))
    contacts.handlers |= Holdings(folder, disk).handlers()
    me = Voter(me.host, disk.id, me.start, disk.line, disk.copy)
    everybody = [host_key(index) for index in range(len(hosts.names))]
    store = HostsStore(me, everybody, ledger, disk, contacts.votes)
    contacts.vote = store.answer
    exits.push_async_callback(store.close)
    exits.callback(setattr, contacts, "vote", None)
    (await exits.enter_async_context(Tasks())).start(store.repair.run())
    return Opened(
        Mirror(folder, store), FolderSpool(folder / SPOOL), me, "the hosts' folders", store
    )
