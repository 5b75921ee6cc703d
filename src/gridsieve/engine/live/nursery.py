"""The small, warm parent of a machine's members. It forks them, breaks them and reaps them.

It has one thread, loads neither NumPy nor PyArrow, and reads no secret key: each member reads
its own brief after the fork. It holds every member's socket, so that a crash does not free a port.
"""

import gc
import math
import os
import pickle
import select
import signal
import sys
import time
import traceback
from collections import deque
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve.engine.live import news
from gridsieve.engine.live.dial import Dial
from gridsieve.engine.live.keyring import Keyring
from gridsieve.engine.live.members import Birth, Fittings
from gridsieve.engine.live.metronome import Metronome
from gridsieve.engine.live.panel import DONE, Panel
from gridsieve.engine.node.timeline import Step
from gridsieve.errors import InputError, SimulatorError
from gridsieve.runfolder.spool import Area
from gridsieve.scenario.model import Scenario
from gridsieve.workers import cores, die_with

STOP_LEAD = 0.25  # a kill or a pause comes this part of a round before the round that it stops
ACCOUNT_S = 2.0
LOOK_S = 0.25  # for members that have died
SPARE_LEAD_S = 1.0  # a restart's process is forked between once and twice this long before it
FORK_S = 0.005  # no spare is forked this close to a step, which it could delay
BROOD = 32  # members for each nursery, as long as there are cores for more

Disks = list[tuple[str, int]]


class Child(NamedTuple):
    name: str
    socket: int
    brief: tuple[int, int]  # size and offset in the file of briefs
    phase: float
    steps: list[Step]  # its crashes and pauses
    vital: bool  # a bay or a relay, without which the run is pointless
    areas: list[Area]  # its logs in the spool


class Spare(NamedTuple):
    """The process for a restart to come. It touches neither disk nor socket until then."""

    pid: int
    round: int
    gate: int


class Orders(NamedTuple):
    """What the launcher hands to the nursery."""

    scenario: Scenario  # without islands or events
    folder: Path
    children: list[Child]  # by member number
    fittings: Fittings
    end_gate: int
    briefs: int
    keyring: Keyring
    absence: news.Absent | None  # that this start ends, if the host is rejoining
    elastic: bool  # the pace may change


class Nursery:
    def __init__(self, orders: Orders, members: range) -> None:
        self._orders = orders
        self._children = {member: orders.children[member] for member in members}
        self._dial = Dial(orders.fittings.dial)
        self._panel = Panel(orders.fittings.panel, 0, len(orders.children))
        self._pids: dict[int, int] = {}  # by member, until it is reaped
        self._spares: dict[int, Spare] = {}  # by member
        self._killed: set[int] = set()  # members
        self._starts: deque[tuple[int, Step]] = deque()
        self._spent = 0.0  # by the reaped, less what everybody had spent before round 0

    def serve(self) -> None:
        orders = self._orders
        if orders.absence is None:
            for member in self._children:
                self._launch(member, None)
                self._reap()
        while not _is_open([orders.fittings.start_gate, orders.end_gate], LOOK_S):
            self._reap()
        if _is_open([orders.end_gate], 0.0):
            return
        self._spent -= self._total()
        agenda = self._agenda()
        starts = [item for item in agenda if item[1].action == "start"]
        unprovided = deque(sorted(starts, key=lambda item: self._fork_due(*item)))
        accounted = time.monotonic()
        while True:
            while agenda and self._position(*agenda[0]) <= self._dial.position():
                self._apply(*agenda.popleft())
            self._reap()
            if time.monotonic() > accounted + ACCOUNT_S:
                accounted = self._account()
            wait = min(LOOK_S, self._due(*agenda[0]) - time.monotonic()) if agenda else LOOK_S
            if self._starts:
                wait = 0.0 if self._start_next() else min(wait, 0.001)
            elif unprovided and wait > FORK_S:
                wait = min(wait, self._fork_due(*unprovided[0]) - time.monotonic())
                if wait <= 0.0:
                    self._provide(*unprovided.popleft())
            if _is_open([orders.end_gate], wait):
                self._account()
                return

    def clear(self) -> None:
        for pid in self._living():
            os.kill(pid, signal.SIGKILL)
        for pid in self._living():
            os.waitpid(pid, 0)

    def _agenda(self) -> deque[tuple[int, Step]]:
        """The steps to come. A host that rejoins first starts those who should be running now.

        Its bays and relay go ahead: the plants have rounds to catch up, and all others need them.
        """
        agenda: list[tuple[int, Step]] = []
        for member, child in sorted(self._children.items(), key=lambda item: not item[1].vital):
            steps = child.steps
            if self._orders.absence is not None:
                now = max(0, self._round(child))
                past = [step for step in steps if step.round <= now]
                steps = steps[len(past) :]
                if not past or past[-1].action in ("start", "wake"):
                    self._launch(member, now)
                else:
                    self._tell(news.Applied(child.name, past[-1].round, past[-1].round))
            agenda += [(member, step) for step in steps]
        return deque(sorted(agenda, key=lambda item: self._position(*item)))

    def _round(self, child: Child) -> int:
        """The latest one that is due for it."""
        return math.floor(self._dial.position() - child.phase)

    def _position(self, member: int, step: Step) -> float:
        lead = STOP_LEAD if step.action in ("kill", "pause") else 0.0
        return step.round + self._children[member].phase - lead

    def _due(self, member: int, step: Step) -> float:
        return self._dial.due(self._position(member, step))

    def _fork_due(self, member: int, step: Step) -> float:
        return self._due(member, step) - SPARE_LEAD_S * (1 + member / len(self._orders.children))

    def _provide(self, member: int, step: Step) -> None:
        if member not in self._spares and time.monotonic() < self._due(member, step):
            self._spares[member] = self._spare(member, step)

    def _apply(self, member: int, step: Step) -> None:
        """Signals go out at once. Starts may need a fork, so they queue behind any signal."""
        pid = self._pids.get(member)
        waiting = any(member == other for other, _ in self._starts)
        if waiting or step.action == "start" or (step.action == "wake" and pid is None):
            self._starts.append((member, step))
        else:
            self._signal(member, step)

    def _signal(self, member: int, step: Step) -> None:
        child, pid = self._children[member], self._pids.get(member)
        if step.action == "wake":
            number, first = signal.SIGCONT, self._round(child)
        else:
            number = signal.SIGKILL if step.action == "kill" else signal.SIGSTOP
            first = int(self._panel.get(member, DONE))
        if pid is not None:
            if number == signal.SIGKILL:
                self._spent += _cpu_seconds(pid)
                self._killed.add(member)
            os.kill(pid, number)
        self._tell(news.Applied(child.name, step.round, max(step.round, first)))

    def _start_next(self) -> bool:
        """Carry out the first step in the queue, unless the process before it is still dying."""
        member, step = self._starts[0]
        if member in self._killed:
            return False
        self._starts.popleft()
        child = self._children[member]
        if member in self._pids or step.action in ("kill", "pause"):
            self._signal(member, step)
        else:
            spare = self._spares.get(member)
            if spare is not None and spare.round == step.round:
                del self._spares[member]
            else:
                spare = self._spare(member, step)
            os.eventfd_write(spare.gate, 1)
            os.close(spare.gate)
            self._pids[member] = spare.pid
            now = self._round(child)
            self._tell(news.Applied(child.name, step.round, max(step.round, now)))
        return True

    def _reap(self) -> None:
        while self._living():
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            member = next((member for member, known in self._pids.items() if known == pid), None)
            if member is None:  # a spare; another is forked when it is needed
                member = next(member for member, spare in self._spares.items() if spare.pid == pid)
                os.close(self._spares.pop(member).gate)
                continue
            del self._pids[member]
            child, code = self._children[member], os.waitstatus_to_exitcode(status)
            if member in self._killed:
                self._killed.remove(member)
            elif code != _TOLD:
                how = signal.strsignal(-code) if code < 0 else f"exit status {code}"
                done = int(self._panel.get(member, DONE))
                text = f"{child.name} died unscheduled after {done} rounds ({how})"
                self._tell(news.Failed(text, child.vital))

    def _living(self) -> list[int]:
        return [*self._pids.values(), *(spare.pid for spare in self._spares.values())]

    def _total(self) -> float:
        running = set(self._living()) - {self._pids[member] for member in self._killed}
        return self._spent + time.process_time() + sum(map(_cpu_seconds, running))

    def _account(self) -> float:
        self._tell(news.Spent(str(os.getpid()), self._total()))
        return time.monotonic()

    def _tell(self, item: news.News) -> None:
        news.tell(self._orders.fittings.news, item)

    def _launch(self, member: int, first: int | None) -> None:
        self._pids[member] = self._fork(member, first, [], self._orders.fittings.start_gate)

    def _spare(self, member: int, step: Step) -> Spare:
        gate = os.eventfd(0)
        return Spare(self._fork(member, step.round, step.disks, gate), step.round, gate)

    def _fork(self, member: int, first: int | None, disks: Disks, gate: int) -> int:
        parent, child = os.getpid(), self._children[member]
        pid = os.fork()
        if pid == 0:
            folder = self._orders.folder
            self._become(
                parent, Birth(member, child.socket, folder, first, gate, disks, child.areas)
            )
        return pid

    def _become(self, parent: int, birth: Birth) -> NoReturn:
        orders, child = self._orders, self._children[birth.member]
        try:
            die_with(parent)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            brief = pickle.loads(os.pread(orders.briefs, *child.brief))
            self._dial.close()
            self._panel.close()
            _close_all_but([child.socket, birth.gate, *orders.fittings.descriptors()])
            gc.enable()
            brief.live(birth, orders.fittings)
            while True:
                signal.pause()  # an exit costs a millisecond, which a later phase may still need
        except BaseException as error:
            self._tell(_failure(child.name, error))
        finally:
            os._exit(_TOLD)


_PEEK = os.WEXITED | os.WNOHANG | os.WNOWAIT
_TOLD = 70  # the exit status of a member that has told the launcher why it ends


def _failure(name: str, error: BaseException) -> news.Failed:
    if isinstance(error, InputError | SimulatorError):
        return news.failure(str(error))
    return news.failure(f"{name} failed:\n{''.join(traceback.format_exception(error))}")


def _cpu_seconds(pid: int) -> float:
    """From the clock that clock_getcpuclockid(3) names. /proc counts in steps of 10 ms."""
    return time.clock_gettime(~pid << 3 | 2)


def _is_open(gates: list[int], wait_s: float) -> bool:
    """poll counts in milliseconds, so it returns early, and a shorter wait is a sleep."""
    poll = select.poll()
    for gate in gates:
        poll.register(gate, select.POLLIN)
    if 0.0 < wait_s < 0.001:
        time.sleep(wait_s)
    return bool(poll.poll(max(0, int(wait_s * 1000))))


def _close_all_but(kept: list[int]) -> None:
    edges = [2, *sorted(kept), os.sysconf("SC_OPEN_MAX")]
    for low, high in zip(edges, edges[1:], strict=False):  # noqa: RUF007
        os.closerange(low + 1, high)


def main() -> None:
    """The arguments are the launcher's process id and a descriptor that holds the orders."""
    die_with(int(sys.argv[1]))
    gc.disable()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)  # the launcher decides how a run ends
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])  # it wakes, and stays to be seen
    with open(int(sys.argv[2]), "rb") as file:
        orders: Orders = pickle.load(file)
    with suppress(Exception):  # to share what it imports; each member reports its own failure
        plugins.policy(orders.scenario)
    if orders.absence is not None:
        _announce_return(orders, orders.absence)
    orders.keyring.lend()
    gc.freeze()
    members, parent = len(orders.children), os.getpid()
    count = max(1, min(members // BROOD, cores()))
    for first in range(count):
        if os.fork() == 0:
            die_with(parent)
            _nurse(orders, range(first, members, count))
    for child in orders.children:
        os.close(child.socket)
    if orders.elastic:
        _keep_time(orders)
    for _ in range(count):
        if os.wait()[1] != 0:
            os._exit(1)
    os._exit(0)


def _keep_time(orders: Orders) -> None:
    """Beat from the start until the last round, or until a nursery ends."""
    fittings = orders.fittings

    def rest(gates: list[int], wait_s: float) -> bool:
        return _is_open(gates, wait_s) or bool(os.waitid(os.P_ALL, 0, _PEEK))

    while not rest([fittings.start_gate, orders.end_gate], LOOK_S):
        pass
    if not _is_open([fittings.start_gate], 0.0):
        return
    panel, before = Panel(fittings.panel, 0, len(orders.children)), time.process_time()
    metronome = Metronome(Dial(fittings.dial, True), panel, orders.scenario, fittings.news)
    while (wait_s := metronome.beat()) and not rest([orders.end_gate], wait_s):
        pass
    news.tell(fittings.news, news.Spent("metronome", time.process_time() - before))


def _announce_return(orders: Orders, absence: news.Absent) -> None:
    while not _is_open([orders.fittings.start_gate, orders.end_gate], LOOK_S):
        pass
    if _is_open([orders.fittings.start_gate], 0.0):
        with closing(Dial(orders.fittings.dial)) as dial:
            until = max(absence.round, min(math.floor(dial.position()) - 1, orders.scenario.rounds))
        news.tell(orders.fittings.news, replace(absence, until=until))


def _nurse(orders: Orders, members: range) -> NoReturn:
    """A fork takes milliseconds, so several nurseries share the members, each island's too."""
    try:
        for member, child in enumerate(orders.children):
            if member not in members:
                os.close(child.socket)
        nursery = Nursery(orders, members)
        nursery.serve()
        nursery.clear()
        os._exit(0)
    except BaseException as error:
        news.tell(orders.fittings.news, _failure("a nursery", error))
    finally:
        os._exit(1)
