"""What a host's rounds cost in strict time, with the user's policy that its warm-up leaves out.

See journal/bugs/the-slowdown-left-out-a-slow-policy.md.
"""

import time
from collections import defaultdict
from contextlib import suppress

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve.engine.live import pacing
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.status import CALM_COST, MEAN_COST, REAL_COST, StatusPages
from gridsieve.engine.live.processes.worker import calm
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual.world import NODES, World
from gridsieve.errors import InputError, SimulatorError
from gridsieve.records.raw import Notes
from gridsieve.scenario.model import Scenario
from gridsieve.system import cgroups

_TIMED = range(40, 60)  # the rounds of a virtual run that count: all nodes steer by then


class Costs:
    """Made after the warm-up, in a round of which the whole machine spent ``busy_s``."""

    def __init__(self, part: Part, pages: StatusPages, busy_s: float) -> None:
        self._part, self._pages = part, pages
        self._stock = pages.column(MEAN_COST)
        # The network's work, and that of other hosts on this machine.
        others_s = max(busy_s - sum(self._stock), 0.0)
        self._start_s = sum(self._stock) + others_s
        self._calm_s = sum(pages.column(CALM_COST)) + others_s
        scenario = part.scenario
        self.lacks_policy = any(":" in scenario.control_of(one).policy for one in scenario.islands)

    def foreseen(self) -> float:
        """The least slowdown for a rig, which needs it before any real round."""
        part, found = self._part, list[float]()
        if self.lacks_policy:
            helper = plugins.rehearser(part.scenario)
            with helper, suppress(InputError, SimulatorError):  # only real rounds can fail a policy
                costs = [
                    helper.call(_simulated_costs, island, timeout_s=part.wait_s)
                    for island in part.split.scenarios
                ]
                found = [costs[island][place] for island, place in part.own_nodes().values()]
        return self._slowdown(found)

    def measured(self) -> float:
        """The least slowdown, by the rounds so far."""
        controllers = len(self._part.own_nodes())
        return self._slowdown(self._pages.column(REAL_COST)[:controllers])

    def _slowdown(self, costs: list[float]) -> float:
        """The costs are by worker. Hosts on loopback share one machine, and are taken as alike."""
        part, counts = self._part, self._part.layout.workers
        more = [max(cost - stock, 0.0) for cost, stock in zip(costs, self._stock, strict=False)]
        more_s = sum(more) * (1 if part.networked else sum(counts) / counts[part.host])
        most_s, run = max(more, default=0.0), (part.scenario.round_ms, part.scenario.rounds)
        start_s, calm_s = self._start_s + more_s, self._calm_s + more_s
        return max(
            pacing.least_slowdown(start_s, calm_s, cgroups.cores(), *run),
            pacing.least_slowdown(most_s, most_s, 1, *run),  # a controller has only one core
        )


class _Turns:
    """Stands for a virtual world's position, and so adds up each controller's CPU time."""

    def __init__(self) -> None:
        self.seconds: defaultdict[int, float] = defaultdict(float)  # by index
        self._position, self._since_s = 0, 0.0

    def __setitem__(self, _: int, position: int) -> None:
        (round, index), now_s = divmod(self._position - 1, NODES), time.process_time()
        if round in _TIMED:
            self.seconds[index] += now_s - self._since_s
        self._position, self._since_s = position, now_s


def _simulated_costs(part: Scenario) -> list[float]:
    """Each controller's CPU seconds in a round of a short virtual run, on the built-in plant."""
    part, turns = replace(calm(part), control=part.control, rig=None, rounds=_TIMED.stop), _Turns()
    kits = outfit.kits(part, b"a trial of the policy", [])
    world = World(part, kits, Notes(len), lambda *_: None, None, None, turns)
    world.open_window(part.rounds)
    world.start()
    world.run_until(part.rounds)
    world.leave_nodes()
    return [turns.seconds[kit.place] / len(_TIMED) for kit in kits]
