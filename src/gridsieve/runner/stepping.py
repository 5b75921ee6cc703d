"""A virtual run that the caller takes a round at a time."""

from __future__ import annotations

import dataclasses
import math
import shutil
import weakref
from collections.abc import Callable, Collection, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Generic, TypeVar

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.control.screened import Screened
from gridsieve.engine.virtual import agents, fleet
from gridsieve.engine.virtual.agents import Lie, Observation
from gridsieve.engine.virtual.island import Job
from gridsieve.errors import InputError, SimulatorError
from gridsieve.firmware import program
from gridsieve.gathering.gather import gather
from gridsieve.plugins import fixing
from gridsieve.plugins.named import Role
from gridsieve.runner import recording
from gridsieve.runner.precheck import precheck
from gridsieve.runner.stepped_island import IslandProcess, SteppedIsland
from gridsieve.scenario import classes
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.place import Place

ROLES = ("liar", "detector")
Result = TypeVar("Result")


class Simulation(Generic[Result]):
    """``conclude`` makes what ``finish`` returns of the finished folder."""

    def __init__(
        self,
        scenario: Scenario,
        roles: Mapping[str, str],
        out: Path,
        conclude: Callable[[Path], Result],
    ) -> None:
        self.round = 0  # the next to run
        self.rounds = scenario.rounds
        self.roles = dict(roles)
        self._named, self._out, self._conclude = out, out.absolute(), conclude
        self._islands: dict[str, SteppedIsland | IslandProcess] = {}  # by name
        self._neighbors: dict[str, list[str]] = {}  # by agent
        self._is_stopping = False
        self._result: list[Result] = []
        _check_agents(scenario, roles)
        with ExitStack() as exits:
            copy = plugins.current()
            if copy is None and plugins.has_users_code(scenario):
                copy = exits.enter_context(fixing.lasting())
            with plugins.using(copy), plugins.fixed(scenario):
                precheck(scenario, scenario.name, plug_ins=True)
                self._scenario = _with_agents(recording.rehearsed(scenario, "virtual", None), roles)
                code = plugins.attachments(scenario)
                with recording.claim(self._scenario, out, "virtual", None, True, code):
                    job = fleet.job_of(self._scenario, out, True, None, None)
                self._begin(dataclasses.replace(job, foreign=False, copy=copy), scenario)
            self._end_copy = weakref.finalize(self, exits.pop_all().close)
        self._advance({})  # as far as their starts
        for island in self._islands.values():
            self._neighbors |= island.neighbors()

    def _begin(self, job: Job, scenario: Scenario) -> None:
        """Classes alone run in this process, whose files no copy can stand in for."""
        is_apart = bool(plugins.files(scenario) or scenario.programs)
        for number, part in enumerate(scenarios.split(scenario)):
            given = dataclasses.replace(job), number, self.roles, part.control.policy
            island: SteppedIsland | IslandProcess
            if is_apart and plugins.has_users_code(part):
                island = IslandProcess(*given, fresh=not plugins.needs_fork(scenario))
            else:
                island = SteppedIsland(*given)
                if plugins.specs(part):
                    island.draw_apart(part)
            self._islands[part.islands[0].name] = island
        for entry in job.copy.entries() if job.copy and not is_apart else ():
            if job.copy and entry.role is Role.NAMED:  # nothing tells if it is a log
                job.copy.note_output(entry.path)

    @property
    def is_over(self) -> bool:
        return self.round >= self.rounds or self._is_stopping

    def neighbors(self, agent: str) -> list[str]:
        return list(self._neighbors[agent])

    def step(self, actions: Mapping[str, Any] = {}) -> dict[str, Observation]:
        """Run one round. Returns what each agent then knows, unless its node is down.

        A liar's action has any of the fields of a ``Lie``. A detector's has marks by neighbor.
        """
        if self.is_over:
            raise InputError(f"the run is over after {self.round} rounds; call finish()")
        checked = {agent: self._checked(agent, action) for agent, action in actions.items()}
        with fleet.deferred_signals(lambda: None):  # Ctrl-C comes between two rounds
            seen = self._advance(checked)
            self.round += 1
        return seen

    def voltage_error(self, agent: str) -> float:
        """How far its island's mean voltage truly is from nominal: for a reward, not an agent."""
        return self._islands[agent.partition("/")[0]].voltage_error()

    def finish(self) -> Result:
        """Make the folder. A run that has rounds left is judged as one that was stopped."""
        if not self._result:
            self._end()
            info = gather(self._out, scenario=self._scenario, workers=1)
            is_here = self._named.absolute() == self._out
            self._result.append(self._conclude(self._named if is_here else self._out))
            if info.failures:
                raise SimulatorError(info.failures[0])
        return self._result[0]

    def discard(self) -> None:
        """End it without a verdict, and remove its folder, unless it has been finished."""
        if not (self._result or self._is_stopping):
            self._end()
            shutil.rmtree(self._out)

    def _end(self) -> None:
        self._is_stopping = True
        for island in self._islands.values():
            island.end()
        self._end_copy()

    def _advance(self, actions: Mapping[str, Any]) -> dict[str, Observation]:
        seen: dict[str, Observation] = {}
        for island in self._islands.values():
            if (its := island.step(actions)) is None:  # it has failed
                self.finish()
                raise SimulatorError(f"the run was cut short in round {self.round}")
            seen |= its
        return seen

    def _checked(self, agent: str, action: Any) -> Any:
        place = Place("actions")
        if self.roles[place.choose("agent", agent, [*self.roles])] == "liar":
            given = action._asdict() if isinstance(action, Lie) else action
            lie = Lie(**{place.choose("key", key, Lie._fields): float(given[key]) for key in given})
            if not all(map(math.isfinite, lie)):
                raise place.error(f"{agent}: a lie must be finite, and not {lie}")
            return lie
        near = self._neighbors[agent]
        return {
            place.choose("neighbor", name, near): place.choose("mark", mark, agents.MARKS)
            for name, mark in action.items()
        }


def _check_agents(scenario: Scenario, roles: Mapping[str, str]) -> None:
    nodes, place = [node for island in scenario.islands for node in island.nodes], Place("agents")
    for node, role in roles.items():
        own = program.of_node(scenario, place.choose("node", node, nodes))
        if place.choose("role", role, ROLES) == "detector" and own and own.screens:
            raise place.error(f"{node} runs a program that screens, so only that marks neighbors")


def _with_agents(scenario: Scenario, roles: Mapping[str, str]) -> Scenario:
    """So that the folder and its verdict say who lied, and whose marks were not the policy's."""

    def having(role: str, among: Collection[str]) -> list[str]:
        return [node for node in among if roles.get(node) == role]

    islands = []
    for island in scenario.islands:
        control = scenario.control_of(island)
        if having("detector", island.nodes):
            base = classes.find(control.policy) or plugins.POLICIES.get(control.policy, Screened)
            spec = classes.spec(agents.with_detectors(base))  # a file's is made where that runs
            island = replace(island, policy=spec, options=control.options)
        islands.append(island)
    tables = scenarios.to_dict(replace(scenario, islands=islands))
    if liars := having("liar", roles):
        hijack = {"at": 0, "do": "hijack", "nodes": liars, "attack": agents.AgentLiar}
        tables["event"] = [*tables.get("event", []), hijack]
    return scenarios.from_dict(tables)
