"""Which segments of a host's log go to which backup next: a state machine without I/O or threads.

Its caller keeps several connections to each candidate. Each free one asks for a ``Task``, carries
it out, and says how it ended. Times are in seconds, on any one clock.
"""

import bisect
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

from gridsieve.records.segment import SegmentKey

CONNECTIONS = 8  # to each backup: a lost packet holds up only the segment on its own connection
_BACKLOG_CONNECTIONS = 2  # so that a new backup's old segments leave room for the new ones
_RECENT = 16  # segments
_OLD_AT_ONCE = 32

Target = tuple[int, int]  # a host and its incarnation: after a restart it may have lost its disk


class Task(NamedTuple):
    host: int
    keys: list[SegmentKey]  # to send; or none, to ask what the host has
    synced: bool = False  # old segments go no faster than its disk takes them, lest its memory fill


@dataclass
class _Copy:
    """What is known of one host's copy of the log."""

    listed: bool = False  # whether it is known what the host has
    lacking: list[SegmentKey] = field(default_factory=list)  # in order, and not on their way
    tasks: list[Task] = field(default_factory=list)
    owed_since: float | None = None  # an answer that waits for no disk


class Replication:
    """The backup is the first of the ``candidates`` that answers, from the preferred one on.

    ``own`` gives the keys of the host's log, in order. ``newest`` is one of this start.
    """

    def __init__(
        self,
        own: Callable[[], list[SegmentKey]],
        newest: SegmentKey,
        candidates: list[int],
        patience_s: float,
    ) -> None:
        self.chosen = candidates[0]
        self._own = own
        self._newest = newest
        self._candidates = candidates
        self._patience_s = patience_s
        self._copies = {host: _Copy() for host in candidates}
        self._preferred: Target | None = None

    @property
    def is_idle(self) -> bool:
        """Whether the backup has all of the log."""
        copy = self._copies[self.chosen]
        return copy.listed and not copy.lacking and not copy.tasks

    def has_copied(self, last: SegmentKey) -> bool:
        """Whether the backup has this segment, and all before it of the same start."""
        copy, first = self._copies[self.chosen], SegmentKey(last.host, last.incarnation, 0)
        owed = chain(copy.lacking, *(task.keys for task in copy.tasks))
        return copy.listed and not any(first <= key <= last for key in owed)

    def update(self, now: float, preferred: Target, new: Iterable[SegmentKey]) -> bool:
        """``new`` are the segments of any host that have come. Returns whether to start over.

        A new backup gets the latest segments at once, and older ones after it has answered.
        """
        first = self._candidates.index(preferred[0])
        in_turn = self._candidates[first:] + self._candidates[:first]
        chosen = next((host for host in in_turn if self._answers(host, now)), self.chosen)
        copy, life = self._copies[chosen], (self._newest.host, self._newest.incarnation)
        if changed := (chosen, preferred) != (self.chosen, self._preferred):
            self.chosen, self._preferred = chosen, preferred
            copy.listed, copy.lacking = False, self._own()[-_RECENT:]
        for key in () if changed else new:
            if (key.host, key.incarnation) == life:
                bisect.insort(copy.lacking, key)
        own = (key for key in copy.lacking[-1:] if (key.host, key.incarnation) == life)
        self._newest = max([self._newest, *own])
        return changed

    def take(self, now: float, host: int, connection: int) -> Task | None:
        copy = self._copies[host]
        lacking = copy.lacking if host == self.chosen else []
        asking = connection == 0 and not copy.listed
        if asking or (lacking and self._is_recent(lacking[-1])):
            copy.owed_since = now if copy.owed_since is None else copy.owed_since
            task = Task(host, [] if asking else [lacking.pop()])
        elif lacking and connection < _BACKLOG_CONNECTIONS:
            task = Task(host, [lacking.pop() for _ in lacking[:_OLD_AT_ONCE]], synced=True)
        else:
            return None
        copy.tasks.append(task)
        return task

    def answered(self, host: int) -> None:
        self._copies[host].owed_since = None

    def listed(self, host: int, there: Iterable[SegmentKey]) -> None:
        copy = self._copies[host]
        copy.listed, copy.owed_since = True, None
        copy.lacking = sorted({*self._own()} - {*there}) if host == self.chosen else []

    def fetched(self, host: int) -> None:
        """Earlier segments have come back from this host. The backup may lack them too."""
        if host != self.chosen:
            self._copies[self.chosen].listed = False

    def end(self, task: Task, failed: bool) -> None:
        """After any trouble the host may have restarted, and lost what it had not synced."""
        copy = self._copies[task.host]
        copy.tasks.remove(task)
        if failed:
            copy.listed, copy.lacking = False, sorted({*copy.lacking, *task.keys})

    def _answers(self, host: int, now: float) -> bool:
        since = self._copies[host].owed_since
        return since is None or now < since + self._patience_s

    def _is_recent(self, key: SegmentKey) -> bool:
        newest = self._newest
        return key.incarnation == newest.incarnation and key.number > newest.number - _RECENT
