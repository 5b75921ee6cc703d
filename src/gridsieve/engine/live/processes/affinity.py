"""The core on which a controller runs, and how it takes turns with the others there."""

import os
from array import array
from typing import Final, final

from mypy_extensions import i64

from gridsieve._native import syscalls
from gridsieve.engine.live.processes.turns import TURN_NS, Cores

LATE: Final = 0.4  # of a round
AWAY_ROUNDS: Final = 3  # a longer stay costs more than it saves
CROWDED_ROUNDS: Final = 3.0  # one worker so late, on a core with room, means other busy programs
ROAMING_ROUNDS: Final = 300  # for which none is pinned after that
STORE_PRIORITY: Final = 15  # steps of niceness
STORE_SLICE_NS: Final = 100_000  # the shortest that Linux allows
_PLANT_PRIORITY: Final = 10
_PLANT_SLICE_NS: Final = 300_000
_SAME_POLICY: Final = -1
# Bound once, so that compiled callers look nothing up.
_place: Final = syscalls.place
_core: Final = syscalls.core


@final
class Affinity:
    """Keeps the calling thread on one core, where its memory stays cached.

    It is a batch task: it waits its turn on waking, and so cuts no other's round in two.

    Where the run's controllers fill its core, they stay, and take turns once one of them is late.
    Elsewhere, one that is late has lost its core to something else, and runs wherever there is
    room until it has been on time again. Beside busy programs all of those roam, since the
    scheduler can keep one that is pinned waiting for many rounds.

    ``cores`` is given in strict time.
    """

    def __init__(self, core: int | None, cores: Cores | None = None) -> None:
        anywhere = os.sched_getaffinity(0)
        self._usual = os.sched_getscheduler(0) == os.SCHED_OTHER  # a user's own policy stays
        self._has_core = core is not None
        self._home = _mask(anywhere if core is None else {core})
        self._anywhere = _mask(anywhere)
        self._away: i64 = 0  # rounds left
        self._is_home = False
        self._competes = True  # with busy programs, and so is no batch task
        self._cores = cores
        self._own = None if core is None or cores is None else cores.one(core)
        self.is_full = False  # its own core, as of its last turn
        if self._own is not None and self._usual:
            syscalls.set_slice(0, TURN_NS)
        self.stay()

    def end_turn(self, now: float, period: float, lateness: float, roaming: bool) -> bool:
        """Call this after each round, with the part of a round by which it was late.

        True if it is to go behind all others that want its core.
        """
        own, is_late, takes_turns = self._own, lateness > LATE, False
        if own is not None and self._cores is not None:
            here = own if self._is_home else self._cores.one(_core())
            here.count_turn(now, period, is_late)
            if here is not own:
                own.read()
            self.is_full = own.is_full(now, period)
            takes_turns = self.is_full and self._usual and own.is_behind(now, period)
        self._away = AWAY_ROUNDS if roaming or is_late else self._away - 1
        if self.is_full or self._away <= 0:
            self.stay()
        else:
            self._move(False, roaming or self._competes)
        return takes_turns

    def stay(self) -> None:
        """Where time waits, this is all that a round calls for."""
        self._away = 0
        self._move(True, False)

    def _move(self, is_home: bool, competes: bool) -> None:
        if is_home == self._is_home and competes == self._competes:
            return
        policy = _SAME_POLICY
        if competes != self._competes and self._usual:
            policy = os.SCHED_OTHER if competes else os.SCHED_BATCH
        if self._has_core:
            _place(0, self._home if is_home else self._anywhere, policy)
        self._is_home, self._competes = is_home, competes


def go_first() -> None:
    """Many controllers wait for a plant or a monitor, so those get a core before them."""
    if not _raise_priority(0, _PLANT_PRIORITY):
        syscalls.set_slice(0, _PLANT_SLICE_NS)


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
