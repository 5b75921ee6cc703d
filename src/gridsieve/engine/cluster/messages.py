"""What hosts say to each other. A request can be repeated, so after any trouble it is.

These are all that a host accepts. None holds a command, a path to write to or code.
"""

import math
from typing import Annotated

import msgspec

from gridsieve.engine.cluster.saved import Out
from gridsieve.engine.live.orderbook import Offer
from gridsieve.engine.live.part import Terms
from gridsieve.records.mark import Mark
from gridsieve.records.observations import Observation
from gridsieve.records.orders import EventId, Stop
from gridsieve.records.segment import (
    KeySpan,
    SegmentKey,
    from_spans,
    to_spans,
)

Count = Annotated[int, msgspec.Meta(ge=0)]
Stage = Annotated[int, msgspec.Meta(ge=0, le=15)]  # how many meetings came before


class _Tagged(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    pass


class Hello(_Tagged):
    """The first request on a connection. It is answered as a plain ``Status``."""

    host: Count
    digest: str | None  # of the scenario and the options; None if it only gathers
    mark: Mark  # it names a run as soon as the host knows which


class Status(_Tagged):
    terms: bool = False  # whether to give them; they grow with the fleet
    waits: bool = False  # whether the answer from a roll call waits a while for the nonce
    event: EventId | None = None  # an injected one to tell of


class Welcome(_Tagged):
    calling: bool = False  # it holds the roll call of a new run
    nonce: str | None = None  # of that run, once every host has come
    origin: Out = Out()  # host 0's folder
    started: bool = False  # it is part of a run that has
    terms: Terms | None = None  # of that run, if they were asked for
    position: float | None = None  # the round due on host 0, if it knows; infinite after the end
    round: float | None = None  # likewise, the round that it is in its own cell
    due: float = math.inf  # the position, if it still knows that after the end
    stop: Stop | None = None
    gathering: bool = False  # it wants the logs of the host that asked
    posted: int | None = None  # the round from which it obeys the event that was asked about
    headway: int = 0  # grows while its start, or one that it waits for, gets further
    host: Count = 0  # that answers; the server fills it in
    now: float = 0.0  # likewise, on its monotonic clock


class Meet(_Tagged):
    """To host 0: a host has reached a stage of the start, and brings a list of numbers."""

    stage: Stage
    values: list[float]


class Meeting(_Tagged):
    values: list[list[float]]  # by host; empty while one is missing
    moment: float = 0.0  # when the last one came, on host 0's monotonic clock


class Abandon(_Tagged):
    """To host 0: a host will not start."""

    reason: str


class List(_Tagged):
    host: Count | None = None  # whose segments; None for all


class Listing(_Tagged):
    runs: list[KeySpan]

    @classmethod
    def of(cls, keys: list[SegmentKey]) -> "Listing":
        return cls(to_spans(keys))

    def keys(self) -> list[SegmentKey]:
        return list(from_spans(self.runs))


class Get(_Tagged):
    keys: list[SegmentKey]


class Tail(_Tagged):
    """For the host's own segments after this one. The answer waits a while for any."""

    after: SegmentKey


class Frames(_Tagged):
    frames: list[bytes]


class Look(_Tagged):
    """For glances at the host's own segments after this one. The answer waits a while for any."""

    after: SegmentKey
    drawn: dict[int, int]  # by island, the first round of which the plant's rows are wanted


class Glances(_Tagged):
    body: bytes  # which only the live page reads


class Put(_Tagged):
    frames: list[bytes]
    synced: bool = True  # whether the answer waits until they are


class Stored(_Tagged):
    latest_start: int  # of the asker, among the segments that this host holds
    stop: Stop | None = None  # so that the asker has it before it tells what those segments say


class Listen(_Tagged):
    """For what the host has told its user, but for so many pieces from its start of that name."""

    name: int
    after: Count
    waits: bool  # whether the answer waits a while for any


class News(_Tagged):
    seen: list[Observation]  # the newest
    name: int  # of this start of the host
    count: Count  # of all that it has told


class Obey(_Tagged):
    """It is answered in kind."""

    offer: Offer


class Judging(_Tagged):
    """Between the hosts' judges, which alone read it. It is answered in kind."""

    body: bytes


class Stay(_Tagged):
    """The asker still needs the host."""


class Claim(_Tagged):
    """For the host's vote that the asker gives the verdict. It is refused if the other side has it.

    Host 0 is one side, and all who would stand in for it are the other.
    """

    alone: bool = False  # it is also refused if another of the same side has had it


class Leave(_Tagged):
    """To host 0, which has taken the asker's log. It has its vote until it calls again."""


class Release(_Tagged):
    """The asker has synced its copy of the logs."""

    over: bool  # it has seen the run's end, or has found that no host runs


class Farewell(_Tagged):
    """From host 0, after its ``Release``: its command has given the verdict, or has given up."""


class Relieve(_Tagged):
    """From a host that has stood in for host 0: there is no more point in waiting for that."""

    judged: bool  # whether it has given the verdict


class Done(_Tagged):
    pass


class Refused(_Tagged):
    text: str
    usage: bool = False  # one of the two was started wrongly
    started: bool = False  # the one that refuses is part of a run


_OfTheStart = Hello | Status | Meet | Abandon
_OfTheEnd = Judging | Stay | Claim | Leave | Release | Farewell | Relieve
Request = _OfTheStart | List | Get | Tail | Look | Put | Listen | Obey | _OfTheEnd
_OfTheLog = Listing | Frames | Glances | Stored
Answer = Welcome | Meeting | _OfTheLog | News | Obey | Judging | Done | Refused
