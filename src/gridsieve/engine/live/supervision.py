"""What a host does while a cell's rounds run: it records them, and looks for their end."""

import math
import time

from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.host import Host
from gridsieve.engine.live.lag import LagWatch
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.status import PID
from gridsieve.engine.live.recorder import SEGMENT_S, Recorder
from gridsieve.engine.live.startup import error_of
from gridsieve.errors import MachineError, SimulatorError
from gridsieve.records.info import Pace
from gridsieve.records.observations import Failed, Killed, Overrun, Unfinished

TICK_S = 0.05
_LOOK_S = 0.005
_ENDING_S = 1.0  # for each last round of a cell that is cut short


class Supervision:
    """Of a group that has been started. A plant may stand still for ``patience_s``.

    Once the host ``is_interrupted``, a controller that is killed has had the same signal.
    """

    def __init__(
        self, host: Host, part: Part, group: ProcessGroup, recorder: Recorder, patience_s: float
    ) -> None:
        self._part, self._group, self._recorder = part, group, recorder
        self._host, self._patience_s = host, patience_s
        clock = group.clock
        self.rounds = int(clock.first)  # that all have run, before any failure
        self.failure: SimulatorError | None = None  # the first: a broken plug-in fails many alike
        on_time = Pace(clock.first, float(clock.first) * clock.period, 1.0)
        self._lag = LagWatch(clock.period, part.host, on_time)
        self._looked = time.monotonic()
        self._cut_due = self._looked + SEGMENT_S
        self._done, self._pids, self._overdue_s = 0, list[float](), 0.0

    def is_over(self) -> bool:
        """Whether every worker has had time for its last round."""
        group, clock = self._group, self._group.clock
        over_at = float(clock.end + 1) + TICK_S / clock.period
        if clock.first >= clock.end:  # no round moves its time on
            over_at = float(clock.end - 1)
        return clock.position() >= over_at and max(group.slowest(), clock.first) >= clock.end

    def tick(self) -> bool:
        """Wait a little, and record what is new. True if the recorder is then to be cut."""
        if self._host.needs_room():
            self._group.give_way()
        time.sleep(max(0.0, min(TICK_S, self._cut_due - time.monotonic())))
        clock = self._group.clock
        self._watch_plants()
        rounds = min(max(min(self._done, math.floor(clock.position()) - 1), self.rounds), clock.end)
        if is_due := self._looked >= self._cut_due:
            self._cut_due = max(self._cut_due + SEGMENT_S, self._looked)
            self._take()
            self._mark_lag()
        self._observe()
        if failure := self._group.failure():
            self._fail(MachineError(failure))
        if self.failure is not None:
            return False
        self.rounds = rounds
        return is_due

    def hurry(self) -> None:
        """Have the next tick cut at once."""
        self._cut_due = time.monotonic()

    def cut_short(self) -> None:
        """All islands end after the last round that any controller has begun."""
        clock = self._group.clock
        clock.set_end(min(clock.end, max(math.ceil(clock.front()), clock.first)))

    def run_out(self) -> None:
        """Wait for the last rounds, but not for a worker that hangs, nor for the log."""
        group = self._group
        group.clock.pause(False)
        done, deadline = None, math.inf
        while not self.is_over() and time.monotonic() < deadline:
            if (slowest := group.slowest()) != done:
                done, deadline = slowest, time.monotonic() + _ENDING_S
            time.sleep(_LOOK_S)

    def finish(self) -> int:
        """End the processes, and record the rest. Returns the most rounds that any has run."""
        group, clock = self._group, self._group.clock
        is_whole, furthest = self.is_over(), min(max(group.furthest(), self.rounds), clock.end)
        self._mark_lag()
        group.end()
        self._take()
        self._observe()
        if is_whole and self.failure is None:
            self.rounds = furthest
        return furthest

    def _watch_plants(self) -> None:
        part, group, clock = self._part, self._group, self._group.clock
        before, self._looked = self._looked, time.monotonic()
        may_hang = any(part.scenario.islands[number].plant for number in part.islands)
        due = self._done + 1 if may_hang else int(clock.end)
        self._lag.blame(laggard := group.laggard())
        slowest, pids = group.slowest(), group.pages.column(PID)  # a round may wait for restarts
        if (slowest, pids) != (self._done, self._pids) or laggard is not None or clock.is_paused():
            self._done, self._pids, self._overdue_s = slowest, pids, 0.0
        elif part.waits or clock.position() > due:
            self._overdue_s += min(self._looked - before, SEGMENT_S)  # a freeze stops this too
        if self._overdue_s > self._patience_s:
            done, name = group.hung()
            self._fail(group.hang_of([name], f"{name} stopped after {done} rounds"))

    def _take(self) -> None:
        group = self._group
        try:
            self._recorder.take(group.spool)
            self._recorder.add(*group.local_losses.add(group.spool.take_receipts()))
        except SimulatorError as error:
            self._fail(error)

    def _observe(self) -> None:
        for seen in self._group.spool.take_observations():
            match seen:
                case Failed():
                    self._fail(error_of(seen))
                    continue
                case Killed() if self._host.is_interrupted():
                    continue
                case Overrun():
                    self._lag.charge(seen)
                case Unfinished():  # else a host that failed would hide a hang for that much longer
                    self._lag.awaits(seen.node)
                    self.hurry()
            self._recorder.add(seen)

    def _mark_lag(self) -> None:
        group, clock = self._group, self._group.clock
        if self._part.waits:
            elapsed_s = time.monotonic() - clock.epoch  # first, or a freeze here would pass for lag
            for pace in self._lag.marks(clock.position(), elapsed_s, float(clock.end), clock.floor):
                self._recorder.add_pace(pace)
            if behind := self._lag.behind():
                self._recorder.add(behind)
            if group.balancer:
                group.balancer.look(behind is not None)

    def _fail(self, error: SimulatorError) -> None:
        self.failure = self.failure or error
