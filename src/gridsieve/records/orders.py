"""What the operator orders during a live run. Each order is the payload of a ledger's entry."""

from collections.abc import Iterable
from typing import Literal, Protocol

from msgspec import DecodeError, Struct, msgpack

from gridsieve.errors import SimulatorError
from gridsieve.scenario.kinds import KINDS
from gridsieve.scenario.model import Event

End = Literal["finished", "interrupted", "asked"]


class Injected(Struct, frozen=True, tag=True):
    event: Event


class Stop(Struct, frozen=True, tag=True):
    round: int  # the first that is not to be run, in a cell that is near it
    end: End
    failure: str = ""
    failed_round: int = 0  # the first that the failure may have affected
    reached: dict[int, int] = {}  # by island, as it was ordered. Those rounds may turn out void.


class Entry(Protocol):
    @property
    def payload(self) -> bytes: ...


_DECODER: msgpack.Decoder[Injected | Stop] = msgpack.Decoder(Injected | Stop)


def of(entry: Entry) -> Injected | Stop:
    try:
        order = _DECODER.decode(entry.payload)
        if isinstance(order, Injected) and order.event.do not in KINDS:
            raise DecodeError("its event is of no known kind")
        if isinstance(order, Injected) and ":" in (order.event.attack or ""):
            raise DecodeError("it names a plug-in, which only a scenario may")
        return order
    except DecodeError as error:
        raise SimulatorError(f"an order in the ledger cannot be read: {error}") from None


def events_of(entries: Iterable[Entry]) -> list[Event]:
    return [order.event for order in map(of, entries) if isinstance(order, Injected)]


def stop_of(entries: Iterable[Entry]) -> Stop | None:
    return decisive(order for order in map(of, entries) if isinstance(order, Stop))


def decisive(stops: Iterable[Stop]) -> Stop | None:
    """The one that says how the run has ended: the first failure, or else the first."""
    return min(stops, key=lambda stop: not stop.failure, default=None)
