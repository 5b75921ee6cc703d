"""A virtual run that the caller takes a round at a time, in its own process."""

from __future__ import annotations

import math
import shutil
from collections.abc import Callable, Collection, Mapping
from contextvars import copy_context
from pathlib import Path
from typing import Any, Generic, TypeVar

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual import agents, fleet
from gridsieve.engine.virtual.agents import Lie, Observation
from gridsieve.engine.virtual.island import Job, Watcher, island_rounds, secret_of
from gridsieve.engine.virtual.world import Station, World
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering.gather import gather
from gridsieve.records.raw import Notes
from gridsieve.runner import recording
from gridsieve.runner.precheck import precheck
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
        self._out, self._conclude = out, conclude
        self._policies = [scenario.control_of(island).policy for island in scenario.islands]
        self._worlds: dict[str, World] = {}  # by island
        self._stations: dict[str, Station] = {}  # the agents'
        self._is_stopping = False
        self._result: list[Result] = []
        self._context = copy_context()
        nodes = [node for island in scenario.islands for node in island.nodes]
        for node, role in roles.items():
            Place("agents").choose("node", node, nodes)
            Place("agents").choose("role", role, ROLES)
        with plugins.fixed(scenario):
            precheck(scenario, scenario.name, plug_ins=True)
            self._scenario = _with_agents(recording.rehearsed(scenario, "virtual", None), roles)
            with recording.claim(self._scenario, out, "virtual", None, sync=True):
                job = fleet.job_of(self._scenario, out, True, None, None)
        job.foreign, job.copy, job.worlds = False, None, self._world
        self._islands = [island_rounds(job, number, self) for number in range(len(job.parts))]
        self._advance({})  # as far as their starts

    @property
    def is_over(self) -> bool:
        return self.round >= self.rounds or self._is_stopping

    def neighbors(self, agent: str) -> list[str]:
        return list(self._stations[agent].kit.neighbor_names)

    def step(self, actions: Mapping[str, Any] = {}) -> dict[str, Observation]:
        """Run one round. Returns what each agent then knows, unless its node is down.

        A liar's action has any of the fields of a ``Lie``. A detector's has marks by neighbor.
        """
        if self.is_over:
            raise InputError(f"the run is over after {self.round} rounds; call finish()")
        self._advance({agent: self._checked(agent, action) for agent, action in actions.items()})
        self.round += 1
        return {
            agent: agents.observe(station.node.knows(), station.kit.neighbor_names)
            for agent, station in self._stations.items()
            if station.node is not None
        }

    def voltage_error(self, agent: str) -> float:
        """How far its island's mean voltage truly is from nominal: for a reward, not an agent."""
        voltage = list(self._worlds[agent.partition("/")[0]].plant.voltage)
        return abs(math.fsum(voltage) / len(voltage) - 1.0)

    def finish(self) -> Result:
        """Make the folder. A run that has rounds left is judged as one that was stopped."""
        if not self._result:
            self._is_stopping = True
            for island in self._islands:
                for _ in island:
                    pass
            info = gather(self._out, scenario=self._scenario, workers=1)
            self._result.append(self._conclude(self._out))
            if info.failures:
                raise SimulatorError(info.failures[0])
        return self._result[0]

    def discard(self) -> None:
        """End it without a verdict, and remove its folder, unless it has been finished."""
        if not self._result and self._islands:
            self._is_stopping, self._islands = True, []
            for world in self._worlds.values():
                world.close()
            shutil.rmtree(self._out)

    def _advance(self, actions: Mapping[str, Any]) -> None:
        self._context.run(agents.ACTIONS.set, actions)
        for island in self._islands:
            if self._context.run(next, island, None) is None:  # it has failed
                self.finish()

    def _checked(self, agent: str, action: Any) -> Any:
        place = Place("actions")
        if self.roles[place.choose("agent", agent, [*self.roles])] == "liar":
            given = action._asdict() if isinstance(action, Lie) else action
            lie = Lie(**{place.choose("key", key, Lie._fields): float(given[key]) for key in given})
            if not all(map(math.isfinite, lie)):
                raise place.error(f"{agent}: a lie must be finite, and not {lie}")
            return lie
        near = self._stations[agent].kit.neighbor_names
        return {
            place.choose("neighbor", name, near): place.choose("mark", mark, agents.MARKS)
            for name, mark in action.items()
        }

    def _world(
        self, job: Job, number: int, note: Callable[[bytes], object], watcher: Watcher, _: object
    ) -> World:
        """The other nodes of a detector's island run the policy itself, which is faster."""
        part, policy = job.parts[number], self._policies[number]
        if policy == "screened" != part.control.policy:
            policy = classes.spec(agents.Bystander)
        control = replace(part.control, policy=policy)
        kits = [
            kit
            if self.roles.get(kit.name) == "detector"
            else kit._replace(scenario=replace(kit.scenario, control=control))
            for kit in outfit.kits(part, secret_of(part), job.event_numbers[number])
        ]
        world = World(part, kits, Notes(note), watcher.isolated, None, None)
        self._worlds[part.islands[0].name] = world
        self._stations |= {
            one.kit.name: one for one in world.stations if one.kit.name in self.roles
        }
        return world

    # As the islands' ``Watcher``:

    def advanced(self, number: int, rounds: int) -> None:
        pass

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        pass

    def stop(self) -> None:
        self._is_stopping = True

    def stopping(self) -> bool:
        return self._is_stopping


def _with_agents(scenario: Scenario, roles: Mapping[str, str]) -> Scenario:
    """So that the folder and its verdict say who lied, and whose marks were not the policy's."""

    def having(role: str, among: Collection[str]) -> list[str]:
        return [node for node in among if roles.get(node) == role]

    islands = []
    for island in scenario.islands:
        control = scenario.control_of(island)
        if having("detector", island.nodes):
            base: type = plugins.policy(replace(scenario, control=control))
            spec = classes.spec(agents.with_detectors(base))
            island = replace(island, policy=spec, options=control.options)
        islands.append(island)
    tables = scenarios.to_dict(replace(scenario, islands=islands))
    if liars := having("liar", roles):
        hijack = {"at": 0, "do": "hijack", "nodes": liars, "attack": agents.AgentLiar}
        tables["event"] = [*tables.get("event", []), hijack]
    return scenarios.from_dict(tables)
