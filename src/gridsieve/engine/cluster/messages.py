"""What hosts say to each other. A request can be repeated, so after any trouble it is.

These are all that a host accepts. None holds a command, a path to write to or code.
"""

from typing import Annotated

import msgspec

from gridsieve.engine.live.orders import Orders
from gridsieve.engine.live.part import Terms
from gridsieve.runfolder.segment import Injected, Observation, SegmentKey

Count = Annotated[int, msgspec.Meta(ge=0)]
Stage = Annotated[int, msgspec.Meta(ge=0, le=15)]  # how many meetings came before


class Message(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    pass


class Hello(Message):
    """The first request on a connection. It may be repeated, to ask for the time."""

    host: Count
    digest: str | None  # of the scenario and the options; None if it only gathers
    nonce: str | None  # of its run, once it knows


class Welcome(Message):
    nonce: str | None = None
    terms: Terms | None = None  # if the run has started
    position: float | None = None  # the round that it is, if it knows; infinite after the end
    orders: Orders = Orders()
    gathering: bool = False  # it wants the logs too


class Meet(Message):
    """To host 0: a host has reached a stage of the start, and brings a list of numbers."""

    stage: Stage
    values: list[float]


class Meeting(Message):
    values: list[list[float]]  # by host; empty while one is missing
    age_s: float = 0.0  # since the last one came


class Abandon(Message):
    """To host 0: a host will not start."""

    reason: str


class List(Message):
    host: Count | None = None  # whose segments; None for all


class Keys(Message):
    runs: list[tuple[int, int, int, int]]  # host, incarnation, first number and count

    @classmethod
    def of(cls, keys: list[SegmentKey]) -> "Keys":
        runs: list[tuple[int, int, int, int]] = []
        for key in sorted(keys):
            host, incarnation, first, count = runs[-1] if runs else (-1, 0, 0, 0)
            if key == SegmentKey(host, incarnation, first + count):
                runs[-1] = host, incarnation, first, count + 1
            else:
                runs.append((key.host, key.incarnation, key.number, 1))
        return cls(runs)

    def keys(self) -> list[SegmentKey]:
        return [
            SegmentKey(host, incarnation, number)
            for host, incarnation, first, count in self.runs
            for number in range(first, first + count)
        ]


class Get(Message):
    keys: list[SegmentKey]


class Tail(Message):
    """For the host's own segments after this one. The answer waits a while for any."""

    after: SegmentKey


class Frames(Message):
    frames: list[bytes]


class Put(Message):
    """It is answered once the frames are synced."""

    frames: list[bytes]


class Listen(Message):
    """For what the host has shown its user, but for so many. The answer waits a while for any."""

    after: Count


class News(Message):
    seen: list[Observation]


class Obey(Message):
    orders: Orders


class Propose(Message):
    """To host 0, which gives each event its index. This alone is never repeated."""

    table: str


class Accepted(Message):
    injected: Injected


class Release(Message):
    """The asker has synced its copy of the logs."""


class Done(Message):
    pass


class Refused(Message):
    text: str
    usage: bool = False  # one of the two was started wrongly


Request = Hello | Meet | Abandon | List | Get | Tail | Put | Listen | Obey | Propose | Release
Answer = Welcome | Meeting | Keys | Frames | News | Accepted | Done | Refused
