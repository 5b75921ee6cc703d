"""What a launcher needs of the other hosts."""

import os
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from gridsieve.engine.live.dispatcher import Dispatcher
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.operator import Looking
from gridsieve.engine.live.part import Terms
from gridsieve.records.info import Rival
from gridsieve.records.observations import Failed, Observation
from gridsieve.records.orders import EventId
from gridsieve.records.segment import SegmentKey
from gridsieve.system.interrupts import Interrupts


class Joined(NamedTuple):
    nonce: str
    terms: Terms | None = None  # if the run has started
    epoch: float = 0.0  # then, of the shared clock; minus infinity if the run is over
    last_start: int | None = None  # the incarnation that last ran on this disk


class Met(NamedTuple):
    values: list[list[float]]  # by host
    moment: float  # when the last host came, on the monotonic clock


class Peers:
    """The defaults are for one machine, which has none."""

    def join(self, held: HostLog, dispatcher: Dispatcher, interrupts: Interrupts) -> Joined:
        return Joined(os.urandom(16).hex())

    def meet(self, values: list[float]) -> Met:
        """Wait until every host has come this far in the start."""
        return Met([values], time.monotonic())

    def round_trip_s(self) -> float:
        """The longest to a host that runs the plant of a controller here."""
        return 0.0

    def abandon(self, reason: str) -> None:
        """There will be no round 0."""

    def earlier_log(self, held: HostLog, host: int) -> Iterator[bytes]:
        """This host's segments, newest first, from its own disk or else from its backups."""
        raise NotImplementedError

    def begin(self, terms: Terms, group: ProcessGroup) -> None:
        """The workers have been started."""

    def listen(self) -> None:
        """On host 0, hear the others' news from now on."""

    def exchange(self, seen: list[Observation]) -> list[Observation]:
        """Give what is worth showing here, and take what is from elsewhere."""
        return []

    def lookout(self) -> Looking:
        """For one reader of the other hosts' segments."""
        return lambda wish: []

    def follow(self, hosts: Iterable[int]) -> None:
        """From now on, add the segments of these hosts to this one's log."""

    def ask(self, host: int, request: bytes) -> bytes:
        """Ask another host's judge, from any thread. Raises ``OSError`` if none answers."""
        raise NotImplementedError

    def serve(self, answer: Callable[[bytes], bytes]) -> None:
        """After ``join``: answer the others' ``ask`` with this. It may block for a second."""

    def catch_up(self) -> None:
        """Learn the orders that were given while this host was away."""

    def require_same_inputs(self) -> None:
        """Once a resumed run's plug-ins have opened their data."""

    def require_another(self) -> None:
        """Raises ``InputError`` if no other host could take an event now."""

    def rounds(self, hosts: set[int]) -> dict[int, float]:
        """Ask these which round it is in their cells. Any that is slow to answer is left out."""
        return {}

    def posted(self, hosts: set[int], id: EventId) -> dict[int, int | None]:
        """Likewise, ask those that run rounds for their ``Dispatcher.posted``."""
        return {}

    def is_backed_up(self) -> bool:
        """Whether there is no segment that a backup is still to get."""
        return True

    def backup_has(self, key: SegmentKey) -> bool:
        """Whether a backup has the log of this start, up to this segment."""
        return True

    def successor(self) -> list[Failed]:
        """Word that a later start of this host has taken over, if there is any."""
        return []

    def confirm_stop(self) -> None:
        """Raises ``InputError`` if the order to stop might end no other host."""

    def finish(self, leaving: bool) -> list[int] | None:
        """The last segment is cut. ``leaving``: the run goes on without this host.

        If this host is to give the verdict, it returns the others that have ended, once the rest
        are given up.
        """
        return []

    def rival(self) -> Rival:
        """After ``finish``: what another host may make of the run, now or later."""
        return Rival.NONE

    def collect(self, logs: bool) -> None:
        """After ``finish``: fetch the other hosts' ``logs`` or not, and release those hosts."""

    def close(self) -> None:
        pass
