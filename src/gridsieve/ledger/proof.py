"""Reading a history so that a hole, a fork or an old copy does not pass for its end.

Each entry has the digest of those before it, and each segment that of the entries that its writer
knew. A listing shows what lies beyond a hole.
"""

from gridsieve.ledger.entries import Segment, Tombstone, decode_segment
from gridsieve.ledger.state import Ledger, Writer
from gridsieve.ledger.store import LEDGER, Inconsistent, Name, Store


async def read(store: Store, ledger: Ledger) -> None:
    """Catch up with the store, as far as that shows."""
    while ledger.verdict is None:
        number = len(ledger)
        if (value := await store.get(Name(LEDGER, number))) is None:
            return
        ledger.learn(number, value)


async def read_all(store: Store, ledger: Ledger) -> None:
    """As ``read``. Raises if the store holds anything that came after the entry that it lacks."""
    listed, logs = await store.listed(LEDGER, len(ledger)), await store.logs()
    await read(store, ledger)
    if len(ledger) < listed or not ledger.writers.keys() >= logs:
        raise store.lack(Name(LEDGER, len(ledger)))


async def require_whole(store: Store, ledger: Ledger) -> None:
    """For a reader of a run without a verdict, which is to say that it did not go on."""
    if ledger.verdict is not None:
        return
    await read_all(store, ledger)
    for writer in [one for one in ledger.writers.values() if one.end is None]:
        await last_of(store, ledger, writer, await log_length(store, writer))


async def log_length(store: Store, writer: Writer, known: int = 0) -> int:
    """With all that lies beyond a hole, and all that the ledger names."""
    known = max(known, writer.named)
    length = max(known, await store.length(writer.id, known))
    return max(length, await store.listed(writer.id, length))


def require_its_successors(ledger: Ledger, name: Name, segment: Segment | Tombstone) -> None:
    """A copy that took long may have a segment that was thinned, without what made up for that."""
    if isinstance(segment, Segment) and (later := segment.shrunk_after):
        writer = ledger.writers.get(later.series)
        if writer is None or (writer.end is not None and writer.end <= later.number):
            raise Inconsistent(f"{name} was thinned after {later}, which this store has lost")


async def last_of(
    store: Store, ledger: Ledger, writer: Writer, length: int
) -> Segment | Tombstone | None:
    """The end of a log that has so many names. Raises unless it follows from this ledger."""
    if not length:
        return None
    name = Name(writer.id, length - 1)
    last = decode_segment(name, await store.fetch(name))
    later = last.shrunk_after if isinstance(last, Segment) else None
    if later and later.series == writer.id and later.number >= length:
        raise store.lack(later)
    if last.follows.entries > len(ledger):
        await read(store, ledger)
    if last.follows.entries > len(ledger):
        raise store.lack(Name(LEDGER, len(ledger)))
    if not ledger.has_passed(last.follows):
        raise Inconsistent(
            f"{store.where(name)} follows from other entries than the ledger has. "
            "The run went on from a copy that lacked some"
        )
    return last
