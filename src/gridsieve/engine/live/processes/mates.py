"""Which of its *mates*, the other hosts of its cell, a host's time waits for. There is no I/O here.

It waits for a mate, however slow, for as long as heartbeats pass both ways. After that it goes on
alone and *shuns* the mate: it sends it nothing but heartbeats, until that has caught up. So no
controller reads a datagram from ahead of its own round, which would date its verdicts wrongly.

When they hear each other again, a helper that is behind skips the rounds for which its machine
stood still. A host runs any others, and the one that is ahead waits.

A plant keeps its controllers in one round only while its host waits for all of theirs. So a host
that is losing a mate says so. Each then begins a round only once its mates have ended the last.
"""

from __future__ import annotations

import math
import struct
from typing import Final, final

from mypy_extensions import i64

from gridsieve.engine.live.processes.clock import CATCH_UP, PLANT_LEAD
from gridsieve.system.rounds import TIMELY_ROUNDS

PATIENCE_S: Final = 3.0  # a hypervisor takes a core for up to about half of that
_ANSWER_WORTH: Final = 10  # beats of patience, so a way that loses over nine in ten is cut
WINDOW_ROUNDS: Final = 2.0  # how far a host may be ahead of a mate's last word
# ``stepped``, ``answered``, ``left_at`` and ``split_until``, and the rounds that the heartbeat
# stands for.
WORD: Final = struct.Struct("<4d2q")


@final
class Progress:
    """Positions in the run, each a round plus the phase of a plant process."""

    def __init__(self) -> None:
        self.position = -math.inf
        self.stepped = -math.inf  # its plants have sent all their samples before this
        self.answered = -math.inf  # and it has sent all setpoints before this to other plants
        self.split_until = -math.inf  # up to this, it may go on without one of its mates

    def owes(self) -> float:
        """Its next deed. An answer comes between its step and the next."""
        return min(self.stepped, self.answered + 0.5)


@final
class Mate:
    def __init__(self, host: i64) -> None:
        self.host = host
        self.heard = Progress()
        self.is_awaited = True
        self.unanswered: i64 = 0  # beats of this host, less the worth of its answers
        self.left_at = -math.inf  # rounds due up to this were given out here without it

    def is_shunned(self) -> bool:
        return not self.is_awaited or self.heard.position < self.left_at

    def stepped(self) -> float:
        """A sample from before this is lost, if it has not come."""
        return self.heard.stepped if self.is_awaited else math.inf

    def answered(self) -> float:
        """The same for a setpoint."""
        return self.heard.answered if self.is_awaited else math.inf


@final
class Mates:
    """The monitor keeps ``own`` up to date."""

    def __init__(self, hosts: list[int], period: float) -> None:
        self.by_host = {host: Mate(host) for host in hosts}
        self.own = Progress()
        self.floor = -math.inf  # the position that time here is to skip to
        self._all = list(self.by_host.values())
        self._patience: i64 = max(math.ceil(PATIENCE_S / period), TIMELY_ROUNDS)
        self._excused = -math.inf  # where time could be, had this machine not stood still

    def beat(self, frozen: float) -> None:
        """Call this in each beat, with the beats for which the machine has just stood still."""
        if frozen > float(self._patience):  # for less, they would have waited
            self._excused = max(self._excused, self.own.position) + CATCH_UP * frozen
        for mate in self._all:
            if mate.unanswered < self._patience:
                mate.unanswered += 1
            else:
                mate.is_awaited = False

    def move_to(self, position: float) -> None:
        """Read the position once the plants here know whom to wait for. Until then they go on."""
        self.own.position = position
        for mate in self._all:
            mate.left_at = min(mate.left_at, position + PLANT_LEAD)
            if 2 * mate.unanswered > self._patience or mate.is_shunned():
                self.own.split_until = position + 2 * WINDOW_ROUNDS

    def word(self, host: int, since: i64, until: i64) -> bytes:
        """For a heartbeat. One to a shunned mate stands for no round, so that logs a silence."""
        mate, own = self.by_host[host], self.own
        left_at = mate.left_at if mate.is_awaited else -math.inf
        since = until if mate.is_shunned() else math.floor(max(float(since), self.floor))
        return WORD.pack(own.stepped, own.answered, left_at, own.split_until, since, until)

    def hear(self, host: int, word: bytes, position: float, answers: bool) -> range:
        """Returns the rounds that it stands for. It ``answers`` if it echoes a new beat."""
        stepped, answered, left_at, split_until, since, until = WORD.unpack(word)
        mate, here = self.by_host[host], max(self.own.position, self.floor)
        heard = mate.heard
        heard.position = max(heard.position, position)
        heard.stepped, heard.answered = max(heard.stepped, stepped), max(heard.answered, answered)
        heard.split_until = max(heard.split_until, split_until)
        if answers:
            mate.left_at = mate.left_at if mate.is_awaited else math.inf  # until the next move
            mate.unanswered, mate.is_awaited = max(0, mate.unanswered - _ANSWER_WORTH), True
        if min(left_at, self._excused) > here + TIMELY_ROUNDS:
            self.floor = min(left_at, self._excused)
            for other in self._all:
                other.left_at = max(other.left_at, self.floor)
        return range(since, until)

    def horizon(self) -> float:
        """The position from which no controller here is to be given another round."""
        least = math.inf
        for mate in self._all:
            if mate.is_awaited:
                least = min(least, mate.heard.position)
        return least + WINDOW_ROUNDS

    def hold_up(self, before: float) -> bool:
        """Whether a mate may still be in the round at this position, with no plant to see to it."""
        is_split, is_owed = before < self.own.split_until, False
        for mate in self._all:
            if mate.is_awaited:
                is_split = is_split or before < mate.heard.split_until
                is_owed = is_owed or mate.heard.answered <= before
        return is_split and is_owed

    def shunned(self) -> i64:
        """A bit for each one's seat."""
        seats: i64 = 0
        for mate in self._all:
            if mate.is_shunned():
                seats |= 1 << mate.host
        return seats

    def laggard(self) -> int:
        """The host that holds time up; -1 if that is this one."""
        host, least = -1, self.own.owes()
        for mate in self._all:
            if mate.is_awaited and mate.heard.owes() < least:
                host, least = int(mate.host), mate.heard.owes()
        return host
