"""Match the traces of lies with those of the datagrams that controllers were handed."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridsieve.records.layouts import TRACE
from gridsieve.records.raw import CLOCK_SKEW_ROUNDS, OLDEST_LIE_ROUNDS, RECEIVED

_ARRIVAL = np.dtype([(name, "<i8") for name in ("round", "node", "to", "event", "sent")])


class Arrivals:
    """Takes an island's traces a block of rounds at a time."""

    def __init__(self, pending: bytes = b"") -> None:
        self._pending = np.frombuffer(pending, TRACE)

    def pending_before(self, end: int) -> bytes:
        return self._pending[self._pending["round"] < end].tobytes()

    def match(self, data: bytes, end: int) -> NDArray[Any]:
        """The lies that arrived before round ``end``. All traces from before it have been given."""
        traces = np.frombuffer(self._pending.tobytes() + data, TRACE)
        if not len(traces):
            return np.empty(0, _ARRIVAL)
        rounds, due = traces["round"].astype(np.int64), traces["round"] < end
        received = traces["event"] == RECEIVED
        datagrams = datagram_numbers(traces)
        receipts = np.sort((datagrams << 32 | rounds)[received & due])
        earliest = datagrams << 32 | np.maximum(rounds - CLOCK_SKEW_ROUNDS, 0)
        first = np.append(receipts, -1)[receipts.searchsorted(earliest)]
        came = np.maximum(first & 0xFFFFFFFF, rounds)
        arrived = due & ~received & (first >> 32 == datagrams) & (came - rounds < OLDEST_LIE_ROUNDS)
        kept_rounds = np.where(received, CLOCK_SKEW_ROUNDS, OLDEST_LIE_ROUNDS)
        self._pending = traces.compress(~arrived & (rounds + kept_rounds >= end))
        who = (traces[name] for name in ("node", "to", "event"))
        return _distinct(np.array([column[arrived] for column in (came, *who, rounds)], np.int64))


def datagram_numbers(traces: NDArray[Any]) -> NDArray[np.int64]:
    """The same for all traces of one datagram, as their last three fields are."""
    return np.unique(traces.view("<u8")[1::2], return_inverse=True)[1].astype(np.int64)


def _distinct(columns: NDArray[np.int64]) -> NDArray[Any]:
    """As rows, in order. A liar may send a neighbor several datagrams in a round."""
    came, node, to, event, sent = columns
    keys = np.array([event << 32 | sent, came << 32 | node << 16 | to])
    order = np.lexsort(keys)
    new = np.diff(keys.take(order, axis=1), prepend=-1).any(axis=0)
    return columns.T.take(order[new], axis=0).view(_ARRIVAL).ravel()
