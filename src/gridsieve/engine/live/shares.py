"""What an owner and a helper tell each other about the helper's share of a cell.

The owner calls, and the helper answers. Each message states all that the other side still lacks,
so one that is lost or comes twice does no harm.
"""

from typing import Final

from msgspec import Struct

from gridsieve.engine.live.orders import Amendment
from gridsieve.records.observations import Stored
from gridsieve.records.segment import Saved
from gridsieve.system.rounds import NEVER

TOPIC: Final = "share"


class Charter(Struct):
    """What is settled about a cell before any of its processes starts."""

    epochs: dict[int, int]  # by island
    crew: list[str]  # the writers by seat, with the owner first
    first: int  # round


class Directions(Struct, omit_defaults=True):
    charter: Charter
    stores: list[Saved] = []  # of the helper's controllers, until it has its ports
    ports: list[list[int]] = []  # by seat and worker, from when all are known until it is ready
    first_order: int = 0  # how many of the cell's come before these
    orders: list[tuple[int, list[Amendment]]] = []
    starts_in_s: float | None = None  # once the clock is set, as ``Startup.set_clock`` takes it
    end: int = 0  # the first round that is not to be run, likewise
    taken: int = 0  # how many deliveries the owner has


class Delivery(Struct):
    """One cut of a helper's records."""

    rounds: int  # no row or write below this is still to come
    frames: list[bytes]
    stored: list[Stored]
    is_last: bool = False


class Status(Struct, omit_defaults=True):
    ports: list[int] = []  # by worker, once they are bound
    is_ready: bool = False  # its workers need only the start
    is_leaving: bool = False  # so the cell is to stop, and go on without it
    orders: int = 0  # how many it has
    deliveries: list[Delivery] = []  # from ``taken`` on
    posted: int = 0  # how many of the orders its workers have
    missed: int = NEVER  # the first round that they have run without an order for it
