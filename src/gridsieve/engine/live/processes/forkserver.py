"""The small, warm parent of a host's workers. It forks them, breaks them and reaps them.

It has one thread, loads neither NumPy nor PyArrow, and reads no secret key: each worker reads
its own config after the fork. It holds every worker's socket, so that a crash does not free a port.
As their parent, it is also the witness of any signal that they get from outside.

For a policy or an attack that is a class, it is a fork of the launcher, with all that this holds.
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
from bisect import bisect
from collections import deque
from contextlib import suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve._native import memory
from gridsieve.engine.live.orders import OrderReader
from gridsieve.engine.live.processes import footprint, kernel
from gridsieve.engine.live.processes.affinity import stand_aside, step_in
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.controller_worker import ControllerConfig
from gridsieve.engine.live.processes.hangs import RoundWatch
from gridsieve.engine.live.processes.keytables import KeyTables
from gridsieve.engine.live.processes.monitor_worker import MonitorConfig
from gridsieve.engine.live.processes.plant_worker import PlantConfig
from gridsieve.engine.live.processes.programs import ProgramWatch
from gridsieve.engine.live.processes.status import (
    DONE,
    EXPECTED,
    NEXT_STOP,
    PAUSED,
    PID,
    SKIPPING,
    StatusPages,
)
from gridsieve.engine.live.processes.worker import Birth, Shared
from gridsieve.errors import InputError, SimulatorError, Superseded
from gridsieve.faults.timeline import Step, steps_of
from gridsieve.firmware.program import Pipes
from gridsieve.records.observations import (
    Continued,
    CpuSpent,
    Failed,
    Killed,
    Lingering,
    Postponed,
    Signalled,
    Stopped,
)
from gridsieve.scenario.model import Event, Program, Scenario
from gridsieve.system import threads
from gridsieve.system.children import die_with

# Imported before the forks, so that the workers share their code.
_Config = ControllerConfig | PlantConfig | MonitorConfig

STOP_LEAD = 0.25  # a kill or a pause comes this part of a round before the round that it stops
ACCOUNT_S = 1.0
LOOK_S = 0.1  # for new orders
SPARE_LEAD_S = 1.0  # a restart's process is forked between once and twice this long before it
FORK_S = 0.005  # no spare is forked this close to a step, which it could delay
_LOOK_ROUNDS = 3  # a controller that lags by more is looked into, at most this often
_TOLD = 70  # the exit status of a worker that has told why it ends
_CHANGES = os.WNOHANG | os.WUNTRACED | os.WCONTINUED


class Child(NamedTuple):
    name: str
    socket: int
    config: tuple[int, int]  # size and offset in the file of configs
    phase: float
    program: Program | None


class Holds(NamedTuple):
    """A controller's crashes and pauses."""

    island: int
    place: int
    events: list[Event]


class Spare(NamedTuple):
    """The process for a restart to come. It touches neither disk nor socket until then."""

    pid: int
    round: int
    gate: int


class Plan(NamedTuple):
    """What the launcher hands to the fork servers."""

    scenarios: list[Scenario]  # one for each policy, without islands or events
    import_path: list[str]
    children: list[Child]  # by worker number
    holds: list[Holds]  # of the first so many, which are the controllers
    seed: int
    servers: int
    shared: Shared
    end_gate: int
    configs: int
    key_tables: KeyTables

    def descriptors(self) -> list[int]:
        own = [self.end_gate, self.configs, self.key_tables.descriptor]
        return [*own, *self.shared.descriptors(), *(child.socket for child in self.children)]


class ForkServer:
    def __init__(self, plan: Plan, number: int, kept: list[int]) -> None:
        shared, workers = plan.shared, range(number, len(plan.children), plan.servers)
        self._plan = plan
        self._kept = kept  # the descriptors that a plug-in may need
        self._children = {worker: plan.children[worker] for worker in workers}
        self._clock = SharedClock(shared.clock)
        self._pages = StatusPages(shared.pages, 0, len(plan.children))
        self._orders = OrderReader(shared.orders)
        self.tell = shared.observer(len(plan.children) + number).tell
        self._programs = ProgramWatch(self.tell)
        self._holds = {worker: plan.holds[worker] for worker in workers if worker < len(plan.holds)}
        watched = {
            at: one.name
            for at, one in self._children.items()
            if at in self._holds and not one.program
        }
        self._rounds = RoundWatch(self._pages, watched, self.tell)
        self._ranks: dict[int, list[int]] = {}  # by worker: those of its events
        self._steps = {worker: self._work_out(worker) for worker in self._holds}
        self._taken = dict.fromkeys(self._holds, -1)  # the planned round of the last step
        self._down: dict[int, int] = {}  # by worker: the first round that its last signal stopped
        self._agenda: deque[tuple[int, Step]] = deque()
        self._unprovided: deque[tuple[int, Step]] = deque()  # starts that have no spare yet
        self._starts: deque[tuple[int, Step]] = deque()  # due, but waiting for a fork or a death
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
        self._spent_s = 0.0  # by the reaped, less what everybody had spent before the start
        self._woken, alarm = os.pipe2(os.O_NONBLOCK)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(alarm, warn_on_full_buffer=False)

    def serve(self) -> None:
        plan, clock = self._plan, self._clock
        for worker in self._children:
            self._pids[worker] = self._fork(worker, None, plan.shared.start_gate)
        while not (gates := self._wait([plan.shared.start_gate, plan.end_gate], LOOK_S)):
            self._reap()
        if plan.end_gate in gates:
            return
        self._started = True
        self._spent_s -= self._total_s()
        for worker, pid in self._pids.items():
            self._pages.set(worker, PID, float(pid))
        self._take_up()
        accounted = time.monotonic()
        while True:
            self._take_orders()
            while self._agenda and self._position(*self._agenda[0]) <= clock.position():
                self._apply(*self._agenda.popleft())
            self._reap()
            self._look()
            self._programs.look()
            self._hasten({worker for worker, _ in self._starts})
            if time.monotonic() > accounted + ACCOUNT_S:
                accounted = self._account()
            if self._wait([plan.end_gate], self._use_time()):
                self._reap()
                self._account()
                return

    def clear(self) -> None:
        self._hasten(self._killed)
        still = self._killed | self._paused | self._stopped
        running = {worker: pid for worker, pid in self._pids.items() if worker not in still}
        self._rounds.finish(running if self._started else {}, self._clock.period)
        for pid in self._living():
            os.kill(pid, signal.SIGKILL)
        for pid in self._living():
            os.waitpid(pid, 0)
            self._programs.ended(pid, killed=self._started)
        for worker in self._pids:
            self._rounds.ended(worker)
        self._programs.finish()

    def _take_up(self) -> None:
        """A host that rejoins skips the steps that it missed, but for a kill or pause in force."""
        self._read_orders()
        for worker, own in self._steps.items():
            past = [step for step in own if step.round <= self._clock.first]
            if past and past[-1].action in ("kill", "pause"):
                past.pop()
            self._taken[worker] = past[-1].round if past else -1
        self._schedule(set(self._steps))

    def _take_orders(self) -> None:
        if changed := self._read_orders():
            self._schedule(changed)
            for worker in changed & self._spares.keys():  # it may be meant for another disk
                os.kill(self._spares[worker].pid, signal.SIGKILL)
                self._spares[worker] = self._spares[worker]._replace(round=-1)

    def _read_orders(self) -> set[int]:
        """Returns the workers that have got a crash or a pause."""
        self._clock.read()
        changed = set()
        for order in self._orders.read(self._clock.orders):
            for worker in self._holds.keys() & self._children.keys():
                holds, name = self._holds[worker], self._children[worker].name
                for number, rank, event in order.events.get(holds.island, []):
                    if event.kind.target == "process" and name in event.nodes:
                        ranks = self._ranks.setdefault(worker, [0] * len(holds.events))
                        ranks.insert(place := bisect(ranks, rank), rank)
                        holds.events.insert(place, self._after_last_step(worker, number, event))
                        changed.add(worker)
        self._steps |= {worker: self._work_out(worker) for worker in changed}
        return changed

    def _after_last_step(self, worker: int, number: int, event: Event) -> Event:
        """An order that comes late cannot change a step that has been taken."""
        at = self._taken[worker] + 1
        if at <= event.at:
            return event
        until = event.until and max(event.until, at + 1)
        self.tell(Postponed(at, self._children[worker].name, until, number))
        return replace(event, at=at, until=until)

    def _work_out(self, worker: int) -> list[Step]:
        holds, name = self._holds[worker], self._children[worker].name
        return list(steps_of(self._plan.seed, holds.place, name, holds.events))

    def _schedule(self, changed: set[int]) -> None:
        agenda = [item for item in self._agenda if item[0] not in changed]
        for worker in changed & self._children.keys():
            agenda += [
                (worker, one) for one in self._steps[worker] if one.round > self._taken[worker]
            ]
            self._post_next_stop(worker)
        self._agenda = deque(sorted(agenda, key=lambda item: self._position(*item)))
        starts = [item for item in agenda if item[1].action == "start"]
        self._unprovided = deque(sorted(starts, key=lambda item: self._fork_due(*item)))

    def _post_next_stop(self, worker: int) -> None:
        """Where time waits, the controller cannot begin that round before the signal."""
        steps = self._steps[worker]
        ahead = bisect(steps, self._taken[worker], key=lambda step: step.round)
        later = (steps[at] for at in range(ahead, len(steps)))
        stops = (step.round for step in later if step.action in ("kill", "pause"))
        self._pages.set(worker, NEXT_STOP, float(next(stops, math.inf)))

    def _use_time(self) -> float:
        """Fork, if that is due and delays nothing. Returns how long there is nothing to do."""
        wait_s = LOOK_S
        if self._agenda:
            wait_s = min(wait_s, self._due(*self._agenda[0]) - time.monotonic())
        if self._starts:
            return 0.0 if self._start_next() else min(wait_s, 0.001)
        if self._unprovided and wait_s > FORK_S:
            wait_s = min(wait_s, self._fork_due(*self._unprovided[0]) - time.monotonic())
            if wait_s <= 0.0:
                worker, step = self._unprovided.popleft()
                if worker not in self._spares and time.monotonic() < self._due(worker, step):
                    self._spares[worker] = self._spare(worker, step)
        return wait_s

    def _round(self, worker: int) -> int:
        """The latest one that is due for it."""
        if not self._started:
            return 0
        return math.floor(self._clock.position() - self._children[worker].phase)

    def _position(self, worker: int, step: Step) -> float:
        lead = STOP_LEAD if step.action in ("kill", "pause") else 0.0
        return step.round + self._children[worker].phase - lead

    def _due(self, worker: int, step: Step) -> float:
        return self._clock.due(self._position(worker, step))

    def _fork_due(self, worker: int, step: Step) -> float:
        return self._due(worker, step) - SPARE_LEAD_S * (1 + worker / len(self._plan.children))

    def _apply(self, worker: int, step: Step) -> None:
        """Signals go out at once. Starts may need a fork, so they queue behind any signal."""
        if worker not in self._children or step.round >= self._clock.end:
            return
        self._taken[worker] = step.round
        waiting = any(worker == other for other, _ in self._starts)
        if waiting or step.action == "start":
            self._starts.append((worker, step))
        else:
            self._signal(worker, step)
        self._post_next_stop(worker)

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
                self._spent_s += kernel.cpu_seconds(pid)
                if stand_aside(pid):
                    self._aside[worker] = time.monotonic() + LOOK_S
            os.kill(pid, signal.SIGKILL if step.action == "kill" else signal.SIGSTOP)
            first = max(int(self._pages.get(worker, DONE)), self._clock.first)  # it ran until now
            if self._pages.get(worker, SKIPPING) > first:
                first = self._round(worker) + 1  # it may be inside the round that it skipped to
            self._down[worker] = max(first, step.round)
        self._tell_step(worker, step, first)

    def _expect(self, worker: int, running: bool) -> None:
        """Tell its plant process whether a controller that lags is one to wait for."""
        if worker in self._holds:
            self._pages.set(worker, EXPECTED, self._round(worker) if running else math.inf)

    def _hasten(self, awaited: set[int]) -> None:
        """Let the killed end like any process, if they are waited for or have had no idle time."""
        for worker, until in list(self._aside.items()):
            if worker in awaited or time.monotonic() > until:
                step_in(self._pids[worker])
                del self._aside[worker]

    def _tell_step(self, worker: int, step: Step, first: int) -> None:
        self.tell(Signalled(max(step.round, first), self._children[worker].name, step.round))

    def _start_next(self) -> bool:
        """Carry out the first step in the queue whose node's last process is no longer dying.

        However late a kill was, the node stays down for a round, so no round has two processes.
        """
        if not (free := [item for item in self._starts if item[0] not in self._killed]):
            return False
        worker, step = free[0]
        spare = self._spares.get(worker)
        if spare is not None and spare.round < 0:
            return False
        if self._round(worker) <= self._down[worker] and step.action == "start":
            return False
        self._starts.remove(free[0])
        if step.action != "start":
            self._signal(worker, step)
            return True
        if spare is not None and spare.round == step.round:
            del self._spares[worker]
        else:
            spare = self._spare(worker, step)
        os.eventfd_write(spare.gate, 1)
        os.close(spare.gate)
        self._pids[worker] = spare.pid
        self._pages.set(worker, PID, float(spare.pid))
        self._tell_step(worker, step, self._round(worker))
        return True

    def _reap(self) -> None:
        while self._living():
            pid, status = os.waitpid(-1, _CHANGES)
            if pid == 0:
                return
            worker = next((worker for worker, known in self._pids.items() if known == pid), None)
            if os.WIFSIGNALED(status) or os.WIFEXITED(status):
                self._programs.ended(pid, killed=os.WIFSIGNALED(status))
            if os.WIFSTOPPED(status) or os.WIFCONTINUED(status):
                if worker in self._paused and os.WIFCONTINUED(status):
                    os.kill(pid, signal.SIGSTOP)  # as after Ctrl-Z, when the shell wakes all
                if worker is not None:
                    self._see_stop(worker, os.WIFSTOPPED(status) and worker not in self._paused)
            elif pid in self._dying:
                self._dying.remove(pid)
            elif worker is not None:
                self._see_exit(worker, os.waitstatus_to_exitcode(status))
            else:  # a spare; another is forked when it is needed
                worker = next(worker for worker, spare in self._spares.items() if spare.pid == pid)
                os.close(self._spares.pop(worker).gate)

    def _look(self) -> None:
        """Find the signals from outside that a hung disk keeps from being reported."""
        before, now = self._looked, self._clock.position()
        if now < before + _LOOK_ROUNDS:
            return
        self._looked = now
        for worker, step in self._starts:
            late = now > step.round + _LOOK_ROUNDS
            if late and worker in self._killed and self._pids[worker] not in self._lingering:
                self._lingering.add(self._pids[worker])
                self.tell(Lingering(step.round, self._children[worker].name))
        for worker in (self._holds.keys() & self._pids.keys()) - self._killed - self._paused:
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
        del self._pids[worker]
        if worker in self._killed:
            self._killed.remove(worker)
            self._aside.pop(worker, None)
            return
        round = self._round(worker)
        name = self._children.pop(worker).name  # it stays down, whatever the scenario has planned
        for queue in (self._agenda, self._unprovided, self._starts):
            for item in [item for item in queue if item[0] == worker]:
                queue.remove(item)
        if -code in (signal.SIGKILL, signal.SIGTERM) and self._started and worker in self._holds:
            self.tell(Killed(round, name))
        elif code != _TOLD:
            how = signal.strsignal(-code) if code < 0 else f"exit status {code}"
            text = f"{name} ended in round {round} ({how})"
            self.tell(Failed(round, text))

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
        running = set(self._living()) - {self._pids[worker] for worker in self._killed}
        return self._spent_s + time.process_time() + sum(map(kernel.cpu_seconds, running))

    def _account(self) -> float:
        self.tell(CpuSpent(0, os.getpid(), self._total_s()))
        return time.monotonic()

    def _spare(self, worker: int, step: Step) -> Spare:
        gate = os.eventfd(0)
        return Spare(self._fork(worker, step, gate), step.round, gate)

    def _fork(self, worker: int, restart: Step | None, gate: int) -> int:
        parent, child = os.getpid(), self._children[worker]
        pipes = Pipes(child.program) if child.program else None
        pid = os.fork()
        if pid == 0:
            self._become(parent, Birth(worker, child.socket, gate, restart, pipes))
        if pipes:
            self._programs.add(pid, child.name, pipes)
        return pid

    def _become(self, parent: int, birth: Birth) -> NoReturn:
        plan, child = self._plan, self._children[birth.worker]
        try:
            die_with(parent)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            if birth.worker < len(plan.holds):
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                memory.pack_objects()
            config: _Config = pickle.loads(os.pread(plan.configs, *child.config))
            self._clock.close()
            self._pages.close()
            kept = [child.socket, birth.gate, *plan.shared.descriptors(), *self._kept]
            pipes = [*birth.pipes.near_ends, *birth.pipes.far_ends] if birth.pipes else []
            kernel.close_all_but(kept + pipes)
            gc.enable()
            config.run(birth, plan.shared)
            while True:
                signal.pause()  # an exit costs a millisecond, which a later phase may still need
        except BaseException as error:
            plan.shared.observer(birth.worker).tell(_failure(child.name, error))
        finally:
            os._exit(_TOLD)


def _failure(name: str, error: BaseException) -> Failed:
    text = str(error)
    if not isinstance(error, InputError | SimulatorError):
        text = f"{name} failed: {error!r}\n{''.join(traceback.format_exception(error))}"
    return Failed(0, text.encode(errors="replace").decode(), isinstance(error, Superseded))


def main() -> None:
    """The arguments are the launcher's process id and a descriptor that holds the plan."""
    _start(int(sys.argv[1]), int(sys.argv[2]))


def main_in_fork(launcher: int, planned: int) -> None:
    """Begin as a fresh interpreter would: with plain streams, and no library's many threads."""
    signal.set_wakeup_fd(-1)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr = open(2, "w", 1, errors="backslashreplace", closefd=False)  # noqa: SIM115
    threads.limit_openmp()
    threads.limit_openblas()
    _start(launcher, planned)


def _start(launcher: int, planned: int) -> None:
    """A fork takes milliseconds, so several servers share the workers, each island's too."""
    die_with(launcher)
    gc.disable()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)  # the launcher decides how a run ends
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # a caller may have it ignored
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])  # it wakes, and stays to be seen
    with open(planned, "rb") as file:
        plan: Plan = pickle.load(file)
    sys.path[:] = plan.import_path
    for scenario in plan.scenarios:
        with suppress(Exception):  # to share what it imports; each worker reports its own failure
            plugins.policy(scenario)
    kept = sorted(kernel.open_descriptors() - {*plan.descriptors()})
    plan.key_tables.lend()
    footprint.gather_code()
    gc.freeze()
    parent = os.getpid()
    for server in range(plan.servers):
        if os.fork() == 0:
            die_with(parent)
            _serve(plan, server, kept)
    for child in plan.children:
        os.close(child.socket)
    for _ in range(plan.servers):
        if os.wait()[1] != 0:
            os._exit(1)
    os._exit(0)


def _serve(plan: Plan, number: int, kept: list[int]) -> NoReturn:
    try:
        for worker, child in enumerate(plan.children):
            if worker % plan.servers != number:
                os.close(child.socket)
        server = ForkServer(plan, number, kept)
        server.serve()
        server.clear()
        os._exit(0)
    except BaseException as error:
        plan.shared.observer(len(plan.children) + number).tell(_failure("a fork server", error))
    finally:
        os._exit(1)
