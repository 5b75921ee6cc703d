"""Injected reinstatements that controllers passed on, and whose hosts' disks were lost."""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from gridsieve.control.trust.records import Record
from gridsieve.control.wire.frame import Malformed
from gridsieve.control.wire.seal import verify_signature
from gridsieve.errors import InputError
from gridsieve.records import store
from gridsieve.records.history import History
from gridsieve.records.info import PublicKeys
from gridsieve.records.observations import Rekeyed
from gridsieve.scenario.model import Island


def orders(history: History, number: int, stores: Iterable[bytes]) -> list[tuple[int, str]]:
    """The round and node of each that an island's controllers took, and that the scenario lacks.

    A store can have outlasted its host's log, and a log its store.
    """
    island, track = history.scenario.islands[number], history.tracks[number]
    taken = {
        (seen.ordered, seen.subject)
        for life in track.lives
        for seen in life.observations
        if isinstance(seen, Rekeyed) and seen.node.rpartition("/")[0] == island.name
    }
    taken.update(_stored_orders(stores, island, history.keys))
    events = (event for event in history.scenario.events if event.do == "reinstate")
    listed = {(event.at, node) for event in events for node in event.nodes}
    return sorted(order for order in taken - listed if order[0] < track.rounds)


def _stored_orders(
    stores: Iterable[bytes], island: Island, keys: PublicKeys
) -> Iterator[tuple[int, str]]:
    """Those that bear the operator's signature."""
    nodes, notices = island.nodes, set[bytes]()
    operator = bytes.fromhex(keys.operators.get(island.name, ""))
    for image in stores:
        with suppress(InputError):  # the judge names such a store
            notices.update(store.parse(image).notices)
    for signed in notices if operator else ():
        with suppress(Malformed):
            record = Record(signed)
            if record.is_order and verify_signature(operator, signed):
                yield record.round, nodes[record.subject]
