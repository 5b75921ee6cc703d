"""A stepped run as a Gymnasium environment. It needs ``gridsieve[rl]``."""

from collections.abc import Callable, Mapping, Sequence
from copy import deepcopy
from pathlib import Path
from typing import Any

import numpy as np
from gymnasium import Env, spaces
from gymnasium.utils import EzPickle
from numpy.typing import NDArray

from gridsieve import api
from gridsieve.engine.virtual.agents import MARKS, Lie, Observation
from gridsieve.errors import InputError
from gridsieve.runner.stepping import Simulation
from gridsieve.scenario.files import locate, to_dict
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.place import Place, parse_toml, read_text

Numbers = NDArray[Any]
Reward = Callable[[Simulation[api.Run], str], float]

_LARGEST = 1e6  # no observed number is larger
_LIE_SCALE = np.array(Lie(voltage=0.1, share=0.5, est_voltage=0.1, est_share=0.5, setpoint=0.1))
_OWN, _HEARD = 5, 7  # numbers in an observation: of the node, and of each neighbor


def harm(simulation: Simulation[api.Run], agent: str) -> float:
    """A liar gains what a detector loses: the error of the island's mean voltage."""
    error = simulation.voltage_error(agent)
    return error if simulation.roles[agent] == "liar" else -error


def _given_or_drawn(seed: int | None, seeds: np.random.Generator) -> int:
    return int(seeds.integers(1 << 31)) if seed is None else seed


class _Seeded:
    """A scenario for each seed. All have the first one's grid, on which the spaces depend."""

    def __init__(self, source: api.Source) -> None:
        self._source, self._folder = source, Path.cwd()
        if isinstance(source, str | Path):
            path = locate(source).absolute()
            self._source = {"name": path.stem} | parse_toml(read_text(path), Place(str(source)))
            self._folder = path.parent
        elif isinstance(source, Mapping):
            self._source = deepcopy(source)
        self.first = api.resolve(source)

    def of(self, seed: int) -> Scenario:
        if isinstance(self._source, Mapping) and self._resolve(self.first.seed) != self.first:
            raise InputError("a table that the scenario names has changed. Make a new environment")
        drawn = self._resolve(seed)
        if [one.links for one in drawn.islands] == [one.links for one in self.first.islands]:
            return drawn
        tables = to_dict(self.first)
        return self._resolve(seed, island=tables["island"], series=tables["series"])

    def _resolve(self, seed: int, **overrides: object) -> Scenario:
        if isinstance(self._source, Mapping):
            return api.build(self._source, self._folder, seed=seed, overrides=overrides)
        return api.resolve(self._source, seed=seed, overrides=overrides)


class Episodes(EzPickle):
    """Runs of one scenario, each with the seed that ``reset`` is given, in PettingZoo's terms."""

    def __init__(
        self,
        scenario: api.Source,
        agents: Sequence[str] | Mapping[str, str],
        reward: Reward = harm,
        render_mode: str | None = None,
    ) -> None:
        super().__init__(scenario, agents, reward, render_mode)
        self.render_mode = render_mode
        self._scenario, self._agents, self._reward = _Seeded(scenario), agents, reward
        self._seeds: np.random.Generator | None = None  # until a reset, so no fork shares it
        self.simulation = api.start(self._scenario.first, agents=agents)
        self.simulation.discard()  # it has told of the agents' neighbors
        self.possible_agents, self.agents = list(self.simulation.roles), list[str]()
        self.observation_spaces, self.action_spaces = {}, {}
        for agent, role in self.simulation.roles.items():
            count = len(self.simulation.neighbors(agent))
            shape = (_OWN + _HEARD * count,)
            self.observation_spaces[agent] = spaces.Box(-_LARGEST, _LARGEST, shape, np.float64)
            self.action_spaces[agent] = (
                spaces.Box(-1.0, 1.0, _LIE_SCALE.shape)
                if role == "liar"
                else spaces.MultiDiscrete([len(MARKS)] * count)
            )

    def observation_space(self, agent: str) -> spaces.Space[Any]:
        return self.observation_spaces[agent]

    def action_space(self, agent: str) -> spaces.Space[Any]:
        return self.action_spaces[agent]

    def reset(
        self, seed: int | None = None, options: dict[str, Any] | None = None
    ) -> tuple[dict[str, Numbers], dict[str, dict[str, Any]]]:
        """Its first round passes without any action."""
        if seed is not None or self._seeds is None:
            self._seeds = np.random.default_rng(seed)
        scenario = self._scenario.of(_given_or_drawn(seed, self._seeds))
        self.simulation.discard()
        self.simulation = api.start(scenario, agents=self._agents)
        self.agents = self.possible_agents.copy()
        return self._observed(self.simulation.step()), {agent: {} for agent in self.agents}

    def step(self, actions: dict[str, Numbers]) -> tuple[Any, Any, Any, Any, Any]:
        simulation, agents = self.simulation, self.agents
        given = {agent: self._action(agent, action) for agent, action in actions.items()}
        observed = self._observed(simulation.step(given))
        rewards = {agent: self._reward(simulation, agent) for agent in agents}
        self.agents = [] if simulation.is_over else agents
        ended = dict.fromkeys(agents, False), dict.fromkeys(agents, simulation.is_over)
        return observed, rewards, *ended, {agent: {} for agent in agents}

    def render(self) -> None:
        """There is no picture. A finished run has its report."""

    def close(self) -> None:
        self.simulation.discard()

    def _action(self, agent: str, action: Numbers) -> object:
        if self.simulation.roles[agent] == "liar":
            return Lie(*(action * _LIE_SCALE).tolist())
        return dict(
            zip(self.simulation.neighbors(agent), (MARKS[at] for at in action), strict=True)
        )

    def _observed(self, known: Mapping[str, Observation]) -> dict[str, Numbers]:
        """All that is unknown is 0."""
        found = {}
        for agent in self.agents:
            names = self.simulation.neighbors(agent)
            own, heard = np.zeros(_OWN), np.zeros((len(names), _HEARD))
            if (seen := known.get(agent)) is not None:
                own[:] = seen.voltage, seen.share, seen.est_voltage, seen.est_share, seen.setpoint
                for name, its in seen.neighbors.items():
                    heard[names.index(name)] = *its[:-1], its.mark == MARKS[0]
            found[agent] = np.nan_to_num(np.append(own, heard)).clip(-_LARGEST, _LARGEST)
        return found


class Grid(Env[Numbers, Numbers], EzPickle):
    """The same for one agent."""

    def __init__(
        self,
        scenario: api.Source,
        agent: str,
        role: str = "liar",
        reward: Reward = harm,
        render_mode: str | None = None,
    ) -> None:
        EzPickle.__init__(self, scenario, agent, role, reward, render_mode)
        self.render_mode = render_mode
        self.episodes, self._agent = Episodes(scenario, {agent: role}, reward), agent
        self.observation_space = self.episodes.observation_space(agent)
        self.action_space = self.episodes.action_space(agent)

    def reset(
        self, *, seed: int | None = None, options: dict[str, Any] | None = None
    ) -> tuple[Numbers, dict[str, Any]]:
        super().reset(seed=seed)
        return self.episodes.reset(_given_or_drawn(seed, self.np_random))[0][self._agent], {}

    def step(self, action: Numbers) -> tuple[Numbers, float, bool, bool, dict[str, Any]]:
        parts = self.episodes.step({self._agent: action})
        observed, reward, terminated, truncated, info = (part[self._agent] for part in parts)
        return observed, reward, terminated, truncated, info

    def render(self) -> None:
        self.episodes.render()

    def close(self) -> None:
        self.episodes.close()
