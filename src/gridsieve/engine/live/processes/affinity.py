"""The core on which a controller runs, and how it takes turns with the others there."""

import os
from array import array
from typing import Final, final

from mypy_extensions import i64

from gridsieve._native import syscalls

LATE: Final = 0.4  # of a round
AWAY_ROUNDS: Final = 3  # a longer stay costs more than it saves
CROWDED_ROUNDS: Final = 3.0  # one worker so late, while a core has room, means other busy programs
ROAMING_ROUNDS: Final = 300  # for which none is pinned after that
TURN_NS: Final = 1_000_000  # fits nearly any round; a longer one gives busy programs too much
MOST_YIELDS: Final = 10  # in a row: about the rounds from a lie to its last isolation
ROUNDS_PER_YIELD: Final = 16  # after those: lasting turns double a full core's misses
STORE_PRIORITY: Final = 15  # steps of niceness
STORE_SLICE_NS: Final = 100_000  # the shortest that Linux allows
FULL_ROUNDS: Final = 20  # a core has no room for so long after one of its controllers was behind
_SAME_POLICY: Final = -1
# Bound once, so that compiled callers look nothing up.
_place: Final = syscalls.place
_yield_core: Final = syscalls.yield_core


@final
class Affinity:
    """Keeps the calling thread on one core, where its memory stays cached, while that is on time.

    It is a batch task: it waits its turn on waking, and so cuts no other's round in two.

    A core that is slower than the rest, or that serves the disk, makes some of its controllers
    late. Those then run wherever there is room, until they have been on time again. Beside busy
    programs all roam, since the scheduler can keep one that is pinned waiting for many rounds.
    """

    def __init__(self, core: int | None, strict: bool = False) -> None:
        anywhere = os.sched_getaffinity(0)
        self._usual = os.sched_getscheduler(0) == os.SCHED_OTHER  # a user's own policy stays
        self._has_core = core is not None
        self._home = _mask(anywhere if core is None else {core})
        self._anywhere = _mask(anywhere)
        self._away: i64 = 0  # rounds left
        self._is_home = False
        self._competes = True  # with busy programs, and so is no batch task
        self._takes_turns = strict and core is not None and self._usual
        self._credit: i64 = 0  # in rounds. A yield in the warm-up would delay round 0.
        if self._takes_turns:
            syscalls.set_slice(0, TURN_NS)
        self._move(True, False)

    def end_turn(self, lateness: float) -> bool:
        """In strict time, have a core shared by turns at a peak. Call this last in a round.

        Linux shares it by time. After one dear round, such as an accuser's, a controller would
        wait until all others had used as much, and so would a sync. Recent kernels count a turn
        that ends in a yield as a whole slice. journal/taking-turns.md has the figures.
        """
        self._credit = min(self._credit + 1, i64(MOST_YIELDS * ROUNDS_PER_YIELD))
        yields = lateness > LATE and self._takes_turns and self._credit >= ROUNDS_PER_YIELD
        if yields:
            self._credit -= ROUNDS_PER_YIELD
            _yield_core()
        return yields

    def note(self, lateness: float, roaming: bool = False, overloaded: bool = False) -> None:
        """Call this after each round, with the part of a round by which it was late."""
        is_late = lateness > LATE and not overloaded
        if roaming or is_late:
            self._away = AWAY_ROUNDS
        elif overloaded:
            self._away = 0
        else:
            self._away -= 1
        is_home = self._away <= 0
        competes = roaming or (self._competes and not is_home)
        if is_home != self._is_home or competes != self._competes:
            self._move(is_home, competes)

    def _move(self, is_home: bool, competes: bool) -> None:
        policy = _SAME_POLICY
        if competes != self._competes and self._usual:
            policy = os.SCHED_OTHER if competes else os.SCHED_BATCH
        if self._has_core:
            _place(0, self._home if is_home else self._anywhere, policy)
        self._is_home, self._competes = is_home, competes


def put_first(thread: int, core: int | None, strict: bool) -> None:
    """Have a store's thread get a core soon, each of the three or four times that a sync wakes it.

    With a higher priority it goes next on its controller's core. Where that is not allowed, a short
    slice lets it interrupt the controllers. On one core, a page fault need not stop a second.
    """
    if os.sched_getscheduler(thread) != os.SCHED_OTHER:
        return
    raised = _raise_priority(thread, STORE_PRIORITY)
    if not raised:
        syscalls.set_slice(thread, STORE_SLICE_NS)
    if core is not None and (raised or strict):
        _place(thread, _mask({core}), os.SCHED_BATCH if raised else _SAME_POLICY)


def stand_aside(pid: int) -> bool:
    """Give a controller that is about to be killed only the time that nobody else wants.

    Freeing its memory takes as long as 30 of its rounds. But there may be no such time, and its
    restart waits for its end. So this is done only where ``step_in`` is allowed to undo it.
    """
    is_crowded = os.sched_getscheduler(pid) == os.SCHED_BATCH
    if aside := is_crowded and _raise_priority(pid, 1):
        _set_policy(pid, os.SCHED_IDLE)
    return aside


def step_in(pid: int) -> None:
    _set_policy(pid, os.SCHED_OTHER)


def _set_policy(pid: int, policy: int) -> None:
    """Of every thread, on any core."""
    for thread in map(int, os.listdir(f"/proc/{pid}/task")):
        _place(thread, _mask(os.sched_getaffinity(0)), policy)


def _mask(cores: set[int]) -> bytes:
    """As the kernel takes it."""
    bits = 8 * array("L").itemsize
    words = array("L", [0] * (max(cores) // bits + 1))
    for core in cores:
        words[core // bits] |= 1 << core % bits
    return words.tobytes()


def _raise_priority(thread: int, steps: int) -> bool:
    """False where that is not allowed."""
    try:
        os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, thread) - steps)
    except OSError:
        return False
    return True


@final
class Overload:
    """Tells a host that has too much work from one core that is slow.

    While no core has room, the kernel heaps roaming controllers unevenly on the cores, and those
    on the fullest lose many rounds in a row. So they must stay where they were dealt.
    """

    def __init__(self, cores: list[int], first: i64) -> None:
        """``cores`` is by worker. The start-up is the busiest time, so all begin full."""
        self._cores = cores
        self._behind_at = {core: int(first) for core in cores}
        self.until: i64 = first + FULL_ROUNDS  # the first round in which some core has room

    def see(self, round: i64, behind: list[float]) -> None:
        for worker, core in enumerate(self._cores):
            if behind[worker]:
                self._behind_at[core] = round
        self.until = min(self._behind_at.values(), default=0) + FULL_ROUNDS
