"""When a fork server is to kill, pause, wake and start its controllers."""

import math
from bisect import bisect
from collections import defaultdict, deque
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from gridsieve.engine.live.orders import OrderReader
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.plan import Plan
from gridsieve.engine.live.processes.status import DONE, EXPECTED, NEXT_STOP, StatusPages
from gridsieve.faults.timeline import Step, steps_of
from gridsieve.records.observations import Postponed
from gridsieve.scenario.model import Event

STOP_LEAD = 0.25  # a kill or a pause comes this part of a round before the round that it stops
SPARE_LEAD_S = 1.0  # a restart's process is forked between once and twice this long before it


def awaiting_round(step: Step) -> int:
    """The first to begin after it. A start or a wake comes within its own round."""
    return step.round if step.action in ("kill", "pause") else step.round + 1


class Agenda:
    """Its queues hold a worker and a step, in their order."""

    def __init__(
        self,
        plan: Plan,
        controllers: list[int],
        clock: SharedClock,
        pages: StatusPages,
        tell: Callable[[Postponed], None],
    ) -> None:
        self._plan, self._clock, self._pages, self._tell = plan, clock, pages, tell
        self._orders = OrderReader(plan.shared.orders)
        self._ranks: dict[int, list[int]] = {}  # by worker: those of its events
        self._steps = {worker: self._work_out(worker) for worker in controllers}
        self._taken = dict.fromkeys(controllers, -1)  # the planned round of the last step
        self._ahead: dict[int, deque[tuple[int, Step]]] = {}  # by hold
        self._unfinished: dict[int, float] = {}  # by worker: see ``hold``
        self.unprovided: deque[tuple[int, Step]] = deque()  # starts that have no spare yet

    def take_up(self) -> None:
        """Skip the steps before the first round, but for a kill or pause in force."""
        self._read_orders()
        for worker, own in self._steps.items():
            past = [step for step in own if step.round < self._clock.first]
            if past and past[-1].action in ("kill", "pause"):
                past.pop()
            self._taken[worker] = past[-1].round if past else -1
        self._schedule(set(self._steps))

    def take_orders(self) -> set[int]:
        """Returns the workers that have got a crash or a pause."""
        if changed := self._read_orders():
            self._schedule(changed)
        return changed

    def take_due(self) -> Iterator[tuple[int, Step]]:
        for hold, ahead in self._ahead.items():
            while ahead and self._moment(*ahead[0]) <= self._clock.position_of(hold):
                worker, step = ahead.popleft()
                if step.round < self._clock.end:
                    self._taken[worker] = step.round
                    yield worker, step
                    self._post_next_stop(worker)

    def hold(self, worker: int, round: float | None) -> None:
        """This round waits for a step that was due, and is not yet carried out; if any is."""
        if round is None:
            del self._unfinished[worker]
        else:
            self._unfinished[worker] = round
        self._post_next_stop(worker)

    def next_start(self, worker: int) -> Step | None:
        return next((step for step in self._later(worker) if step.action == "start"), None)

    def drop(self, worker: int) -> None:
        if self._steps.pop(worker, None) is not None:
            self._pages.set(worker, NEXT_STOP, math.inf)
        self._line_up(self._all_but({worker}))
        self.unprovided = deque(item for item in self.unprovided if item[0] != worker)

    def next_due(self) -> float:
        return min((self.due(*own[0]) for own in self._ahead.values() if own), default=math.inf)

    def due(self, worker: int, step: Step) -> float:
        return self._clock.due(self._moment(worker, step), self._plan.children[worker].hold)

    def next_due_of(self, worker: int) -> float:
        return next((self.due(worker, step) for step in self._later(worker)), math.inf)

    def fork_due(self, worker: int, step: Step) -> float:
        return self.due(worker, step) - SPARE_LEAD_S * (1 + worker / len(self._plan.children))

    def _read_orders(self) -> set[int]:
        self._clock.read()
        changed = set()
        for order in self._orders.read(self._clock.orders):
            for worker in self._steps:
                holds, name = self._plan.holds[worker], self._plan.children[worker].name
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
        self._tell(Postponed(at, self._plan.children[worker].name, until, number))
        return replace(event, at=at, until=until)

    def _work_out(self, worker: int) -> list[Step]:
        holds, name = self._plan.holds[worker], self._plan.children[worker].name
        return list(steps_of(self._plan.seed, holds.place, name, holds.events))

    def _schedule(self, changed: set[int]) -> None:
        ahead = self._all_but(changed)
        for worker in changed:
            taken = self._taken[worker]
            ahead += [(worker, step) for step in self._steps[worker] if step.round > taken]
            self._post_next_stop(worker)
        self._line_up(ahead)
        starts = [item for item in ahead if item[1].action == "start"]
        self.unprovided = deque(sorted(starts, key=lambda item: self.fork_due(*item)))

    def _all_but(self, workers: set[int]) -> list[tuple[int, Step]]:
        return [item for own in self._ahead.values() for item in own if item[0] not in workers]

    def _line_up(self, ahead: list[tuple[int, Step]]) -> None:
        self._ahead = defaultdict(deque)
        for worker, step in sorted(ahead, key=lambda item: self._position(*item)):
            self._ahead[self._plan.children[worker].hold].append((worker, step))

    def _post_next_stop(self, worker: int) -> None:
        """Where time waits, it does so for the fork server."""
        planned = next(map(awaiting_round, self._later(worker)), math.inf)
        self._pages.set(worker, NEXT_STOP, float(self._unfinished.get(worker, planned)))

    def _later(self, worker: int) -> Iterator[Step]:
        steps = self._steps[worker]
        ahead = bisect(steps, self._taken[worker], key=lambda step: step.round)
        return (steps[at] for at in range(ahead, len(steps)))

    def _moment(self, worker: int, step: Step) -> float:
        """Where time waits for a controller's last round, so does the signal that stops it."""
        done = max(self._pages.get(worker, DONE), self._pages.get(worker, EXPECTED))
        if self._clock.waits and max(done, float(self._clock.first)) < step.round:
            return step.round + self._plan.children[worker].phase
        return self._position(worker, step)

    def _position(self, worker: int, step: Step) -> float:
        lead = STOP_LEAD if step.action in ("kill", "pause") else 0.0
        return step.round + self._plan.children[worker].phase - lead
