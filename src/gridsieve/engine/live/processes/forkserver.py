"""The small, warm parent of a host's workers. It forks them, breaks them and reaps them.

It has one thread. It holds every worker's socket, so that a crash does not free a port.
As their parent, it is also the witness of any signal that they get from outside.
"""

import math
import os
import select
import signal
import time
from collections import deque
from typing import NamedTuple

from gridsieve.engine.live.processes import forks
from gridsieve.engine.live.processes.affinity import stand_aside, step_in
from gridsieve.engine.live.processes.agenda import Agenda, awaiting_round
from gridsieve.engine.live.processes.backgrounds import BackgroundWatch
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.hangs import RoundWatch
from gridsieve.engine.live.processes.plan import Plan
from gridsieve.engine.live.processes.programs import ProgramWatch
from gridsieve.engine.live.processes.status import (
    DONE,
    ENDED,
    EXPECTED,
    OPENING,
    PAUSED,
    PID,
    SKIPPING,
    SPARE,
    STAGE,
    StatusPages,
)
from gridsieve.engine.live.processes.worker import Birth
from gridsieve.faults.timeline import Step
from gridsieve.firmware.program import Pipes
from gridsieve.records.observations import (
    Continued,
    CpuSpent,
    Failed,
    Killed,
    Lingering,
    Signalled,
    Stopped,
)
from gridsieve.system import kernel

ACCOUNT_S = 1.0
LOOK_S = 0.1  # for new orders
ASIDE_S = 1.0  # a killed process waits so long for idle time, which outlasts a storm
FORK_S = 0.005  # no spare is forked this close to a step, which it could delay
_LOOK_ROUNDS = 3  # a controller that lags by more is looked into, at most this often
_CHANGES = os.WNOHANG | os.WUNTRACED | os.WCONTINUED


class Spare(NamedTuple):
    """The process for a restart to come. It touches neither disk nor socket until then."""

    pid: int
    round: int
    gate: int


class ForkServer:
    def __init__(self, plan: Plan, number: int, kept: list[int]) -> None:
        shared, workers = plan.shared, range(number, len(plan.children), plan.servers)
        self._plan = plan
        self._kept = kept  # the descriptors that a plug-in may need
        self._children = {worker: plan.children[worker] for worker in workers}
        self._clock = SharedClock(shared.clock)
        self._pages = StatusPages(shared.pages, 0, len(plan.children))
        self.tell = shared.observer(len(plan.children) + number).tell
        self._programs = ProgramWatch(self.tell)
        self._controllers = {at: plan.children[at] for at in workers if at < len(plan.holds)}
        watched = {at: one.name for at, one in self._controllers.items() if not one.program}
        self._rounds = RoundWatch(self._pages, watched, self.tell)
        self._agenda = Agenda(plan, list(self._controllers), self._clock, self._pages, self.tell)
        self._down: dict[int, int] = {}  # by worker: the first round that its last signal stopped
        self._queues: dict[int, deque[Step]] = {}  # by worker: due, but behind a fork or a death
        self._pids: dict[int, int] = {}  # by worker, until it is reaped
        self._spares: dict[int, Spare] = {}  # by worker
        self._killed: set[int] = set()  # workers
        self._aside: dict[int, float] = {}  # until when each of those is left to idle time
        self._paused: set[int] = set()  # by the scenario
        self._stopped: set[int] = set()  # by somebody else
        self._dying: set[int] = set()  # the ids of those that somebody else has killed
        self._lingering: set[int] = set()  # the ids of the killed that have held up a start
        self._looked = 0.0  # when it last looked into the controllers that lag
        self._started = False
        # Time does not wait for these to load a file, so each has its next spare at all times.
        self._slow = {
            at for at, one in self._controllers.items() if plan.reloads and one.customized
        }
        self._spent_s = 0.0  # by the reaped, less what everybody had spent before the start
        self._running_s: dict[int, float] = {}  # by process id, at the last account
        self._woken, alarm = os.pipe2(os.O_NONBLOCK)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(alarm, warn_on_full_buffer=False)

    def serve(self) -> None:
        plan, clock = self._plan, self._clock
        for worker in self._children:
            self._pids[worker] = self._fork(worker, None, plan.shared.start_gate)
        for worker in self._slow:
            self._provide(worker)
        while not (gates := self._wait([plan.shared.start_gate, plan.end_gate], LOOK_S)):
            self._reap()
        if plan.end_gate in gates:
            return
        self._started = True
        self._spent_s -= self._total_s()
        for worker, pid in self._pids.items():
            self._pages.set(worker, PID, float(pid))
        self._agenda.take_up()
        for worker, spare in self._spares.items():
            if spare.round <= clock.first:  # its host has rejoined since
                self._discard_spare(worker)
        unawaited = {
            at: (one.name, one.phase)
            for at, one in self._controllers.items()
            if one.customized and not clock.waits
        }
        backgrounds = BackgroundWatch(self._pages, unawaited, clock.period, self.tell)
        accounted = time.monotonic()
        while True:
            self._take_orders()
            for worker, step in self._agenda.take_due():
                self._apply(worker, step)
            self._reap()
            self._look()
            backgrounds.look(min(clock.position(), float(clock.end)))
            orphans_s = self._programs.look()
            self._hasten(set(self._queues))
            if time.monotonic() > accounted + ACCOUNT_S:
                accounted = self._account()
            wait_s = min(self._use_time(), orphans_s)
            if (due := backgrounds.due()) <= float(clock.end):
                wait_s = min(wait_s, clock.due(due) - time.monotonic())
            if self._wait([plan.end_gate], wait_s):
                backgrounds.finish()
                self._reap()
                self._account()
                return

    def clear(self) -> None:
        self._hasten(self._killed)
        still = self._killed | self._paused | self._stopped
        running = {worker: pid for worker, pid in self._pids.items() if worker not in still}
        self._rounds.finish(running if self._started else {}, self._clock.period)
        self._await_fmus(running if self._started else {})
        if self._started:
            self._programs.settle(list(self._pids.values()))
        for pid in self._living():
            os.kill(pid, signal.SIGKILL)
        for pid in self._living():
            os.waitpid(pid, 0)
            if not self._started:
                self._programs.ended(pid, killed=False)
        for worker in self._pids:
            self._rounds.ended(worker)
        self._programs.finish()

    def _await_fmus(self, running: dict[int, int]) -> None:
        """Let those terminate that have done their rounds. ``running`` has process ids."""
        self._clock.read()
        deadline, end = time.monotonic() + self._plan.wait_s, int(self._clock.end)
        for worker, pid in running.items():
            child = self._plan.children[worker]
            while child.has_fmu and self._pages.get(worker, DONE) >= end:
                if self._pages.get(worker, STAGE) == ENDED or kernel.state(pid) == "Z":
                    break
                if time.monotonic() > deadline:
                    words = f"{child.name} did not terminate in {self._plan.wait_s:g} s"
                    self.tell(Failed(end, words))
                    break
                time.sleep(FORK_S)

    def _take_orders(self) -> None:
        """A spare may be meant for another disk than a new order gives its node."""
        for worker in self._agenda.take_orders() & self._spares.keys():
            self._discard_spare(worker)

    def _discard_spare(self, worker: int) -> None:
        os.kill(self._spares[worker].pid, signal.SIGKILL)
        self._spares[worker] = self._spares[worker]._replace(round=-1)

    def _use_time(self) -> float:
        """Fork, if that is due and delays nothing. Returns how long there is nothing to do."""
        agenda = self._agenda
        wait_s = min(LOOK_S, agenda.next_due() - time.monotonic())
        if self._queues:
            return 0.0 if self._take_queued() else min(wait_s, 0.001)
        if agenda.unprovided and wait_s > FORK_S:
            wait_s = min(wait_s, agenda.fork_due(*agenda.unprovided[0]) - time.monotonic())
            if wait_s <= 0.0:
                self._provide(agenda.unprovided.popleft()[0])
        return wait_s

    def _provide(self, worker: int) -> None:
        has_room = not (worker in self._pids and self._children[worker].is_cramped)
        if has_room and worker not in self._spares and (step := self._agenda.next_start(worker)):
            self._spares[worker] = self._spare(worker, step)

    def _round(self, worker: int) -> int:
        """The latest one that is due for it."""
        if not self._started:
            return 0
        child = self._children[worker]
        return math.floor(self._clock.position_of(child.hold) - child.phase)

    def _apply(self, worker: int, step: Step) -> None:
        """Signals go out at once. Starts may need a fork, so they queue behind any signal."""
        if worker in self._queues or step.action == "start":
            (queue := self._queues.setdefault(worker, deque())).append(step)
            self._agenda.hold(worker, self._awaiting_round(worker, queue[0]))
        else:
            self._signal(worker, step)

    def _signal(self, worker: int, step: Step) -> None:
        pid = self._pids[worker]
        self._pages.set(worker, PAUSED, float(step.action == "pause"))
        self._expect(worker, step.action == "wake")
        if step.action == "wake":
            first = self._round(worker)
            self._paused.discard(worker)
            os.kill(pid, signal.SIGCONT)
        else:
            (self._killed if step.action == "kill" else self._paused).add(worker)
            if step.action == "kill":
                self._spent_s += self._cpu_s(worker)
                self._programs.crash(pid)
                if stand_aside(pid):
                    needed = self._agenda.next_due_of(worker) - LOOK_S
                    self._aside[worker] = min(time.monotonic() + ASIDE_S, needed)
            os.kill(pid, signal.SIGKILL if step.action == "kill" else signal.SIGSTOP)
            first = max(int(self._pages.get(worker, DONE)), self._clock.first)  # it ran until now
            if self._pages.get(worker, SKIPPING) > first:
                first = self._round(worker) + 1  # it may be inside the round that it skipped to
            self._down[worker] = max(first, step.round)
        self._tell_step(worker, step, first)

    def _expect(self, worker: int, running: bool) -> None:
        """Tell its plant process whether a controller that lags is one to wait for."""
        if running and self._pages.get(worker, OPENING) == self._pids[worker]:
            return  # time waits for no disk
        if worker in self._controllers:
            self._pages.set(worker, EXPECTED, self._round(worker) if running else math.inf)

    def _hasten(self, awaited: set[int]) -> None:
        """Let the killed end like any process, if they are waited for or have had no idle time."""
        for worker, until in list(self._aside.items()):
            if worker in awaited or time.monotonic() > until:
                step_in(self._pids[worker])
                del self._aside[worker]

    def _tell_step(self, worker: int, step: Step, first: int) -> None:
        self.tell(Signalled(max(step.round, first), self._children[worker].name, step.round))

    def _take_queued(self) -> bool:
        """Do one thing for the first node whose queue can go on. False if none can."""
        for worker, queue in self._queues.items():
            has_acted = worker not in self._killed and self._advance(worker, queue)
            self._agenda.hold(worker, self._awaiting_round(worker, queue[0]) if queue else None)
            if has_acted:
                if not queue:
                    del self._queues[worker]
                return True
        return False

    def _awaiting_round(self, worker: int, step: Step) -> float:
        """Time waits for a killed process while that lacks a core, but not for its disk."""
        if worker in self._killed and not kernel.wants_a_core(self._pids[worker]):
            return math.inf
        return max(awaiting_round(step), self._down[worker] + 2)

    def _advance(self, worker: int, queue: deque[Step]) -> bool:
        """However late a kill was, the node stays down for a round, so no round has two processes.

        A start is dated before the gate opens, since the new process may then take this one's core.
        """
        step, spare = queue[0], self._spares.get(worker)
        if step.action != "start":
            self._signal(worker, queue.popleft())
            return True
        if spare is None:
            self._spares[worker] = self._spare(worker, step)
            return True
        if spare.round != step.round:
            self._discard_spare(worker)
            return False
        is_ready = not self._clock.waits or self._pages.get(worker, SPARE) == step.round
        if not is_ready or (first := self._round(worker)) <= self._down[worker]:
            return False
        self._tell_step(worker, queue.popleft(), first)
        self._pids[worker] = self._spares.pop(worker).pid
        self._pages.set(worker, PID, float(spare.pid))
        self._pages.set(worker, OPENING, float(spare.pid))
        os.eventfd_write(spare.gate, 1)
        os.close(spare.gate)
        if worker in self._slow:
            self._agenda.unprovided.appendleft((worker, step))
        return True

    def _reap(self) -> None:
        while self._living():
            pid, status = os.waitpid(-1, _CHANGES)
            if pid == 0:
                return
            worker = next((worker for worker, known in self._pids.items() if known == pid), None)
            spare_of = next((at for at, spare in self._spares.items() if spare.pid == pid), None)
            if os.WIFSIGNALED(status) or os.WIFEXITED(status):
                self._programs.ended(pid, killed=os.WIFSIGNALED(status))
            if os.WIFSTOPPED(status) or os.WIFCONTINUED(status):
                if worker in self._paused and os.WIFCONTINUED(status):
                    os.kill(pid, signal.SIGSTOP)  # as after Ctrl-Z, when the shell wakes all
                if worker is not None:
                    self._see_stop(worker, os.WIFSTOPPED(status) and worker not in self._paused)
                elif spare_of is not None and os.WIFSTOPPED(status):  # time would wait for it
                    self._discard_spare(spare_of)
            elif pid in self._dying:
                self._dying.remove(pid)
            elif worker is not None:
                self._see_exit(worker, os.waitstatus_to_exitcode(status))
            elif spare_of is not None:  # another is forked when it is needed
                os.close(self._spares.pop(spare_of).gate)

    def _look(self) -> None:
        """Find the signals from outside that a hung disk keeps from being reported."""
        before, now = self._looked, self._clock.position()
        if now < before + _LOOK_ROUNDS:
            return
        self._looked = now
        for worker, (step, *_) in self._queues.items():
            late = now > step.round + _LOOK_ROUNDS
            if late and worker in self._killed and self._pids[worker] not in self._lingering:
                self._lingering.add(self._pids[worker])
                self.tell(Lingering(step.round, self._children[worker].name))
        for worker in (self._controllers.keys() & self._pids.keys()) - self._killed - self._paused:
            done = self._pages.get(worker, DONE)
            if worker in self._stopped or done < now - _LOOK_ROUNDS:
                stopped, ended_by = kernel.main_thread(self._pids[worker])
                if ended_by:
                    self._dying.add(self._pids[worker])
                    self._see_exit(worker, -ended_by)
                else:
                    since = max(done, before - _LOOK_ROUNDS) if stopped else now
                    self._see_stop(worker, stopped, math.floor(since))

    def _see_stop(self, worker: int, stopped: bool, since: float = math.inf) -> None:
        if stopped != (worker in self._stopped):
            self._stopped ^= {worker}
            self._expect(worker, not stopped and worker not in self._paused)
            round, name = int(min(since, self._round(worker))), self._children[worker].name
            self.tell(Stopped(round, name) if stopped else Continued(round, name))

    def _see_exit(self, worker: int, code: int) -> None:
        self._see_stop(worker, False)
        self._expect(worker, False)
        self._rounds.ended(worker)
        self._paused.discard(worker)
        pid = self._pids.pop(worker)
        if worker in self._killed:
            self._killed.remove(worker)
            self._aside.pop(worker, None)
            return
        self._spent_s += self._running_s.get(pid, 0.0)
        round = self._round(worker)
        name = self._children.pop(worker).name  # it stays down, whatever the scenario has planned
        self._agenda.drop(worker)
        self._queues.pop(worker, None)
        if (
            -code in (signal.SIGKILL, signal.SIGTERM)
            and self._started
            and worker in self._controllers
        ):
            self.tell(Killed(round, name))
        elif code != forks.TOLD:
            how = signal.strsignal(-code) if code < 0 else f"exit status {code}"
            text = f"{name} ended in round {round} ({how})"
            self.tell(Failed(round, text, of_the_machine=code == -signal.SIGKILL))

    def _wait(self, gates: list[int], wait_s: float) -> list[int]:
        """The open gates. poll counts in milliseconds, so a shorter wait is a sleep."""
        poll = select.poll()
        for descriptor in (*gates, self._woken):
            poll.register(descriptor, select.POLLIN)
        if 0.0 < wait_s < 0.001:
            time.sleep(wait_s)
        ready = [descriptor for descriptor, _ in poll.poll(max(0, int(wait_s * 1000)))]
        if self._woken in ready:
            os.read(self._woken, 1 << 16)
        return [gate for gate in gates if gate in ready]

    def _living(self) -> list[int]:
        return [*self._pids.values(), *(spare.pid for spare in self._spares.values())]

    def _total_s(self) -> float:
        running = self._pids.keys() - self._killed
        self._running_s = {self._pids[worker]: self._cpu_s(worker) for worker in running}
        spares_s = sum(kernel.cpu_seconds(spare.pid) for spare in self._spares.values())
        return self._spent_s + time.process_time() + sum(self._running_s.values()) + spares_s

    def _cpu_s(self, worker: int) -> float:
        if self._plan.children[worker].customized or worker not in self._controllers:
            return kernel.family_cpu_seconds(self._pids[worker])
        return kernel.cpu_seconds(self._pids[worker])

    def _account(self) -> float:
        self.tell(CpuSpent(0, os.getpid(), self._total_s()))
        return time.monotonic()

    def _spare(self, worker: int, step: Step) -> Spare:
        gate = os.eventfd(0)
        self._pages.set(worker, SPARE, 0.0)
        return Spare(self._fork(worker, step, gate), step.round, gate)

    def _fork(self, worker: int, restart: Step | None, gate: int) -> int:
        parent, child = os.getpid(), self._children[worker]
        pipes = Pipes(child.program) if child.program else None
        pid = os.fork()
        if pid == 0:
            self._clock.close()
            self._pages.close()
            birth = Birth(worker, child.socket, gate, restart, pipes)
            forks.become(self._plan, birth, parent, self._kept)
        if pipes:
            self._programs.add(pid, child.name, pipes)
        return pid
