"""What the processes of a live host see. Faults are derived from these, and never logged.

A tag is part of the log's format. Every span of rounds ends before its ``until``.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any, Final, Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from gridsieve.scenario.model import Event
from gridsieve.system.rounds import NEVER

SLOW_SYNC_ROUNDS: Final = 5
Stage = Literal["opening", "opened", "starting", "ready"]  # a store; and then the user's code


class Seen(Struct, frozen=True, tag=True, tag_field="what", omit_defaults=True):
    round: int


class Lasting(Seen, frozen=True):
    until: int

    @property
    def span(self) -> tuple[int, int]:
        return self.round, self.until


class OfNode(Seen, frozen=True):
    node: str  # a controller's full name; or an island's, for its plant


# A fork server sees these, as the parent of the workers.


class Stopped(OfNode, frozen=True):
    """By a signal from outside. It may be a plant process or the monitor too."""


class Continued(OfNode, frozen=True):
    """After ``Stopped``."""


class Killed(OfNode, frozen=True):
    """By a signal from outside."""


class Unfinished(OfNode, frozen=True):
    """Time, or the run's end, has waited long for this round. It is a hang unless ``Finished``."""


class Signalled(OfNode, frozen=True):
    """A step of a crash or a pause was carried out."""

    planned: int  # the step's round in the scenario


class Postponed(OfNode, frozen=True):
    """An injected crash or pause came after a later step was taken, and has new rounds."""

    until: int | None
    event: int


class Lingering(OfNode, frozen=True):
    """The restart of this round waits for the killed process to end."""


# A controller sees these.


class Restarting(OfNode, frozen=True):
    """How far the new process has got after a crash.

    Only a node with code of the user's says ``starting``. It does so again just before ``ready``,
    with the round put off by the time for which that code has waited for a core.
    """

    planned: int  # the round in which the crash was to end
    stage: Stage


class OrdersRead(OfNode, frozen=True):
    """It has every order up to this one. A plant says so too."""

    order: int


class Rekeyed(OfNode, frozen=True):
    """It has taken a reinstatement: from its own host, from its store, or from a neighbor."""

    subject: str
    ordered: int  # the event's ``at``


class SlowSync(Lasting, frozen=True):
    """One call to its disk was under way in over ``SLOW_SYNC_ROUNDS``, any pause included."""

    node: str


class FullSocket(Lasting, frozen=True):
    """It skipped these rounds, and the kernel had no room for all that was sent to it."""

    node: str


class Undelivered(Lasting, frozen=True):
    """Too many of the datagrams that a neighbor on its own host sent did not come in time."""

    node: str
    sender: str


# A plant process sees these. In strict time, a fork server sees the first two.


class Overrun(OfNode, frozen=True):
    """A controller's own time was longer than the round."""

    excess_ms: float = 0.0


class Afresh(OfNode, frozen=True):
    """The user's own plant had no snapshot, so this round is the first of a new start-up."""


class Finished(OfNode, frozen=True):
    """After its own ``Unfinished``."""


class SlowCode(OfNode, frozen=True):
    """A controller's own code took over 10 rounds at once, or has used up time's patience."""

    own_ms: float  # in this round; or on average in those that it overran, if no longer awaited
    awaited: bool  # False once time that waits has given up on it

    def words(self) -> str:
        took = f"{self.node} took {self.own_ms:.0f} ms of its own for a round"
        given_up = ", and time waits for it no longer. Such code needs --slowdown"
        return took if self.awaited else took + given_up


class NoRig(Lasting, frozen=True):
    """The rig could not be read, or was at a setpoint that it was not given."""


# The monitor sees these.


class MonitorGap(Lasting, frozen=True):
    waited: float  # rounds, for a core. For the rest, its machine stood still.


class MissedBeats(Lasting, frozen=True):
    peer: int  # the host of its own cell that was to send them


class Heard(Seen, frozen=True):
    """A start of a host in another cell has got to this round, which is one of that cell."""

    peer: int
    incarnation: int


# The launcher sees these.


class LateStart(Lasting, frozen=True):
    """It let its workers start only after their first round was due."""


class Behind(Seen, frozen=True):
    """Its time has waited, and is not close to the wall clock."""

    host: int  # the one of its cell that has held it up most
    seconds: float
    node: str = ""  # the controller whose own time has held it back; else it lacked cores

    def cause(self, names: list[str]) -> str:
        """``names`` is by host."""
        if self.node:
            return f"the code of {self.node}"
        return f"host {self.host} ({names[self.host]})" if len(names) > 1 else "this machine"


class Turn(Lasting, frozen=True):
    """Up to format 5, a host that rejoined started its controllers one after another."""

    node: str


class DiskFound(Seen, frozen=True):
    """What a host rejoined on. Only all the logs together can tell whether it is an old disk."""

    disk: Literal["keep", "empty", "old"]


class Resumed(Seen, frozen=True):
    """The disk last ran in the start of this round."""

    dates: list[int]  # of each store's last write


class StoreFound(OfNode, frozen=True):
    """What a store held as its host rejoined."""

    setpoint: float | None
    notices: int
    damaged: bool = False


class Offered(Seen, frozen=True):
    """This is no start of the host. It only gave its stores to ``gather --hosts``."""


class OrderPosted(Seen, frozen=True):
    """Every worker of the island that runs has the injected event from this round on."""

    order: int
    island: int = -1


class Scheduled(Seen, frozen=True):
    """An island runs an event from this round on, and not as it is listed. The last one counts."""

    event: int
    island: int
    until: int  # ``NEVER`` if it has no end

    def applied_to(self, event: Event) -> Event:
        return replace(event, at=self.round, until=self.until if self.until < NEVER else None)


class Prolonged(Seen, frozen=True):
    """Only in older releases: a late event runs from this round on. A part may have run before."""

    event: int
    island: int
    until: int  # ``NEVER`` if it has no end


class Broken(OfNode, frozen=True):
    """What the judge found as the run went on. It stands once the ledger has it."""

    island: str
    promise: str
    words: str


class Note(Seen, frozen=True):
    """For the user. Nothing is derived from it."""

    text: str


class Isolated(OfNode, frozen=True):
    subject: str
    reason: str


class Marked(OfNode, frozen=True):
    subject: str
    mark: str
    reason: str


class Mishap(Seen, frozen=True):
    """A fault as it begins, for an operator. The verdict goes by those that are derived later."""

    host: int
    kind: str
    node: str | None = None
    peer: int | None = None  # a host
    planned: bool = False  # it is an event of the scenario, and its kind is the event's ``do``
    ordinal: int = 0  # only logs of format 4 have it


Retold = Isolated | Marked | Mishap  # news, which no verdict rests on


# The launcher acts on these, and does not log them as they are.


class Contact(Seen, frozen=True):
    """Host 0 has lost it with another host, or has it again. Its round means nothing."""

    host: int
    answers: bool
    missed: int = 0  # pieces of news, which that host had no room to keep


class Failed(Seen, frozen=True):
    text: str
    of_the_machine: bool = False  # so another machine would not fail likewise


class Snapshot(Seen, frozen=True):
    """A checkpoint of an island's plant, after this round."""

    island: int
    data: bytes


class Stepped(Seen, frozen=True):
    """What a plant would need in order to run this round again."""

    island: int
    data: bytes


class Stored(Seen, frozen=True):
    """A controller has written these pages of its store, or its node's ``Memory`` has changed."""

    island: int
    place: int
    pages: dict[int, bytes]  # by number, each without the zeros at its end
    is_whole: bool = False  # it has opened the store, whose other pages are blank
    memory: dict[str, bytes] = {}  # an empty value is gone, as are all others if it `is_whole`


class Judged(Seen, frozen=True):
    """A checkpoint of an island's judge, which had taken the rounds before this one."""

    island: int
    data: bytes


class CpuSpent(Seen, frozen=True):
    server: int  # a fork server's process id
    seconds: float  # by it and its children, so far


class Thinned(Lasting, frozen=True):
    """An island's judge found nothing in these rounds or near them, and their rows may go."""

    island: int
    saved_round: int = 0  # a segment that has its whole state reaches this round


Observation = (
    Stopped
    | Continued
    | Killed
    | Unfinished
    | Signalled
    | Postponed
    | Lingering
    | Restarting
    | OrdersRead
    | Rekeyed
    | SlowSync
    | FullSocket
    | Undelivered
    | NoRig
    | Afresh
    | Overrun
    | Finished
    | SlowCode
    | MonitorGap
    | MissedBeats
    | Heard
    | LateStart
    | Behind
    | Turn
    | DiskFound
    | Resumed
    | StoreFound
    | Offered
    | Thinned
    | OrderPosted
    | Scheduled
    | Prolonged
    | Broken
    | Note
    | Isolated
    | Marked
    | Mishap
    | Contact
    | Failed
    | Snapshot
    | Stepped
    | Stored
    | Judged
    | CpuSpent
)

Kind = TypeVar("Kind", bound=Seen)


class ByKind:
    """Observations by their class, each kind in its own order."""

    def __init__(self, observations: Iterable[Seen]) -> None:
        self._found: dict[type[Seen], list[Any]] = defaultdict(list)
        for seen in observations:
            self._found[type(seen)].append(seen)

    def __getitem__(self, kind: type[Kind]) -> list[Kind]:
        return self._found.get(kind, [])
