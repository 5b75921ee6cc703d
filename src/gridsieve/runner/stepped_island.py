"""One island of a stepped run. The user's files and programs run in a process of its own."""

import gc
import math
import random
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, nullcontext
from contextvars import copy_context
from functools import partial
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from gridsieve import plugins
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual import agents
from gridsieve.engine.virtual.agents import Observation
from gridsieve.engine.virtual.island import Job, Watcher, island_rounds, log_failure, secret_of
from gridsieve.engine.virtual.world import Station, World
from gridsieve.plugins import draws
from gridsieve.records.raw import Notes
from gridsieve.scenario import classes
from gridsieve.scenario.model import Scenario
from gridsieve.system.children import Ended, Helper, outlive_thread

Result = TypeVar("Result")
Seen = dict[str, Observation]  # by agent


class SteppedIsland:
    """In this process. `policy` is the island's own, beneath any detector."""

    def __init__(self, job: Job, number: int, roles: Mapping[str, str], policy: str) -> None:
        self._roles, self._policy = roles, policy
        self._world: World | None = None
        self._stations: list[Station] = []  # the agents'
        self._is_stopping = False
        self._context = copy_context()
        self._drawing: Callable[[], Any] = nullcontext
        job.worlds = self._make_world
        self._rounds = island_rounds(job, number, self)

    def draw_apart(self, part: Scenario) -> None:
        """From now on its code has random generators of its own, and leaves the caller's alone."""
        self._drawing = _Generators(part).in_use

    def step(self, actions: Mapping[str, Any]) -> Seen | None:
        """The first step is its start. None: it has failed."""
        self._context.run(agents.ACTIONS.set, actions)
        with self._drawing():
            if self._context.run(next, self._rounds, None) is None:
                return None
        return {
            one.kit.name: agents.observe(one.node.knows(), one.kit.neighbor_names)
            for one in self._stations
            if one.node is not None
        }

    def neighbors(self) -> dict[str, list[str]]:
        return {one.kit.name: list(one.kit.neighbor_names) for one in self._stations}

    def voltage_error(self) -> float:
        """Of the converters' mean voltage. Meters come after them."""
        assert self._world is not None
        voltage = list(self._world.plant.voltage)[: self._converters]
        return abs(math.fsum(voltage) / len(voltage) - 1.0)

    def end(self) -> None:
        """Close its plant and its programs, and end its log."""
        self._is_stopping = True
        with self._drawing():
            for _ in self._rounds:
                pass

    def _make_world(
        self, job: Job, number: int, note: Callable[[bytes], object], watcher: Watcher, _: object
    ) -> World:
        """The other nodes of a detector's island run the policy itself, which is faster."""
        part = job.parts[number]
        self._converters = len(part.islands[0].converters)
        control = detecting = replace(part.control, policy=self._policy)
        if self._policy != part.control.policy:
            base: type = plugins.policy(replace(part, control=control))
            detecting = replace(control, policy=classes.spec(agents.with_detectors(base)))
            if self._policy == "screened":
                control = replace(control, policy=classes.spec(agents.Bystander))
        part = replace(part, control=detecting)
        kits = [
            kit
            if self._roles.get(kit.name) == "detector"
            else kit._replace(scenario=replace(kit.scenario, control=control))
            for kit in outfit.kits(part, secret_of(part), job.event_numbers[number])
        ]
        position = [
            0
        ]  # with one, nodes take their turns in the order that users' code has in `run`
        self._world = World(part, kits, Notes(note), watcher.isolated, None, None, position)
        self._stations = [one for one in self._world.stations if one.kit.name in self._roles]
        return self._world

    # As its ``Watcher``:

    def advanced(self, number: int, rounds: int) -> None:
        pass

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        pass

    def stop(self) -> None:
        self._is_stopping = True

    def stopping(self) -> bool:
        return self._is_stopping


class _Generators:
    """Those that an island has in a process of its own, for one that runs in its caller's."""

    def __init__(self, part: Scenario) -> None:
        self._state, self._bits = random.getstate(), np.random.MT19937()
        with self.in_use():
            draws.begin_island(part.seed, part.islands[0].name)

    @contextmanager
    def in_use(self) -> Iterator[None]:
        self._swap()
        try:
            yield
        finally:
            self._swap()

    def _swap(self) -> None:
        numpy: Any = np.random
        state, bits = random.getstate(), numpy.get_bit_generator()
        random.setstate(self._state)
        numpy.set_bit_generator(self._bits)
        self._state, self._bits = state, bits


class IslandProcess:
    """The same in a process that sees the run's copy of the files, as under ``run``."""

    def __init__(
        self, job: Job, number: int, roles: Mapping[str, str], policy: str, *, fresh: bool
    ) -> None:
        self._job, self._number = job, number
        begin = partial(_begin, job, number, roles, policy, classes.spec(agents.AgentLiar))
        self._helper: Helper | None = Helper(begin, fresh=fresh)
        self._error = math.nan

    def step(self, actions: Mapping[str, Any]) -> Seen | None:
        seen, self._error = self._call(_step, actions) or (None, self._error)
        return seen

    def neighbors(self) -> dict[str, list[str]]:
        return self._call(_neighbors) or {}

    def voltage_error(self) -> float:
        return self._error

    def end(self) -> None:
        self._call(_end)
        self._close()

    def _call(self, function: Callable[..., Result], *arguments: object) -> Result | None:
        try:
            return self._helper.call(function, *arguments) if self._helper else None
        except Ended as ended:
            self._close()
            name = self._job.parts[self._number].islands[0].name
            log_failure(self._job, self._number, f"{name}: its process {ended.how}")
            return None

    def _close(self) -> None:
        if helper := self._helper:
            self._helper = None
            helper.close()


_own: list[SteppedIsland] = []  # the one of this process


def _begin(job: Job, number: int, roles: Mapping[str, str], policy: str, liar: str) -> None:
    part = job.parts[number]
    outlive_thread()  # another may take the steps. It ends once its pipe is closed.
    classes.adopt(liar, agents.AgentLiar)
    plugins.enter(job.copy, part.seed, job.out)
    draws.begin_island(part.seed, part.islands[0].name)
    _own[:] = [SteppedIsland(job, number, roles, policy)]


def _step(actions: Mapping[str, Any]) -> tuple[Seen, float] | None:
    seen = _own[0].step(actions)
    return None if seen is None else (seen, _own[0].voltage_error())


def _neighbors() -> dict[str, list[str]]:
    return _own[0].neighbors()


def _end() -> None:
    _own.pop().end()
    gc.collect()  # which closes the files of the user's instances
