"""How a host starts its part of a cell: the processes, the roll call, the warm-up and the clock."""

import math
import time
from collections.abc import Callable
from contextlib import ExitStack

from gridsieve.engine.live import limits, pacing
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.costs import Costs
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.orders import Order
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.status import FORKED, WARM
from gridsieve.engine.live.processes.stopwatch import METERED_ROUNDS
from gridsieve.engine.live.processes.worker import COLD_ROUNDS, WARM_UP_ROUNDS
from gridsieve.errors import MachineError, SimulatorError
from gridsieve.records.observations import Failed
from gridsieve.system import cgroups

LEAD_S = 0.1  # from opening a gate until the first round
_LOOK_S = 0.005
_SUSPENDED_S = 1.0  # between two looks
_BUSY_PROGRAM_CORES = 0.75  # one takes a whole core, but idle time is counted coarsely


class Dismissed(Exception):
    """The cell is to go no further on this host."""


def error_of(failed: Failed) -> SimulatorError:
    return MachineError(failed.text) if failed.of_the_machine else SimulatorError(failed.text)


class Startup:
    """``check`` is called in every wait, and raises to end it. ``note`` tells the user.

    Only a cell that begins in round 0 warms up: any other has islands that stand still meanwhile.
    """

    def __init__(
        self,
        part: Part,
        first: int,
        exits: ExitStack,
        check: Callable[[], None],
        note: Callable[[str], None],
    ) -> None:
        self.slowdown = part.slowdown or 1.0
        self._part, self._first, self._exits, self._note = part, first, exits, note
        self._sockets = part.bind(exits)
        self.ports: list[int] = [own.getsockname()[1] for own in self._sockets]
        self._check = check
        self._costs: Costs | None = None  # until its advice has been given

    def spawn(self, configs: Configs, orders: list[Order]) -> ProcessGroup:
        warm_up = 0 if self._first else COLD_ROUNDS if self._part.waits else WARM_UP_ROUNDS
        self._group = ProcessGroup(self._part, configs, self._sockets, orders, warm_up)
        self._exits.callback(self._group.close)
        return self._group

    def warm_up(self, way_s: float = 0.0) -> None:
        """Until every worker is ready. ``way_s`` is the longest round trip to a plant."""
        if self._first:
            return self._call_roll(WARM)
        part, scenario, cores = self._part, self._part.scenario, cgroups.cores()
        self._call_roll(FORKED)
        counts = part.layout.workers
        workers = counts[part.host] if part.networked else sum(counts)  # loopback is one machine
        period = pacing.warm_up_round_s(workers, cores, part.networked and not part.waits)
        crowded = not part.waits and limits.idle_cores() < cores - _BUSY_PROGRAM_CORES
        self._group.warm_up(time.monotonic() + LEAD_S + period, period, crowded)
        busy_s = 0.0 if part.alone or part.waits else self._busy_s()
        self._call_roll(WARM)
        if part.waits:
            return None
        far = pacing.network_slowdown(way_s, scenario.round_ms)
        self._costs = Costs(part, self._group.pages, busy_s)
        self.slowdown = part.slowdown or max(self._costs.foreseen(), far)
        if self.slowdown < far and far > 1:
            plant = "the rig" if scenario.rig else "a plant on another host"
            self._note(f"the way to {plant} needs --slowdown {far:g}")
        return self.advise(0)

    def set_clock(self, in_s: float = LEAD_S) -> float:
        """The first round is to come so soon. Returns the date that round 0 would have had."""
        period = self._part.period(self.slowdown)
        epoch = time.monotonic() + in_s - (self._first - 1) * period
        self._group.set(epoch, period, self._first, self._part.scenario.rounds)
        return time.time() + epoch - time.monotonic()

    def start(self) -> int:
        """Returns the round that it is by now, if that is later than the first."""
        self._group.start()
        return max(math.floor(self._group.clock.position()), self._first)

    def advise(self, rounds: float) -> None:
        """Say once if strict time is too fast. Only real rounds tell what a user's policy costs."""
        if (costs := self._costs) and (rounds >= METERED_ROUNDS or not costs.lacks_policy):
            self._costs = None
            if self.slowdown < (least := costs.measured()):
                self._note(f"this machine may miss rounds: it needs --slowdown {least:g}")

    def _check_workers(self) -> None:
        """Until the first round, any death ends the start."""
        failure = self._group.failure()
        for seen in self._group.spool.take_observations():
            if isinstance(seen, Failed):
                raise error_of(seen)
        if failure is not None:
            raise MachineError(failure)

    def _busy_s(self) -> float:
        """What the whole machine spends in a round of the warm-up, once the first are over."""
        clock, looks = self._group.clock, []
        for round in (COLD_ROUNDS, WARM_UP_ROUNDS):
            clock.wait(float(round))
            looks.append((clock.position(), limits.busy_s()))
        (first, before_s), (last, after_s) = looks
        return (after_s - before_s) / max(last - first, 1.0)

    def _call_roll(self, stage: float) -> None:
        """It lasts while any worker makes progress. A suspend does not count."""
        group, wait_s = self._group, self._part.wait_s
        reached, waited_s, now = 0.0, 0.0, time.monotonic()
        while missing := group.missing(stage):
            self._check()
            self._check_workers()
            looked, now = now, time.monotonic()
            before, reached = reached, group.headway()
            waited_s = waited_s + min(now - looked, _SUSPENDED_S) if reached == before else 0.0
            if waited_s > wait_s:
                more = f" and {len(missing) - 20} more" if len(missing) > 20 else ""
                names = ", ".join(missing[:20]) + more
                raise group.hang_of(missing, f"roll call: no answer from {names} in {wait_s:.0f} s")
            time.sleep(_LOOK_S)
