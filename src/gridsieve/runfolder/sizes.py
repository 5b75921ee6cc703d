"""How much of a disk a run's records take. The figures are for one controller in one round."""

import math
from collections.abc import Sequence

from gridsieve.scenario.model import Island, Scenario
from gridsieve.system.rounds import NEVER

STORE_BYTES = 64 << 10  # for the whole run
LOG_BYTES = 10
_TAPE_BYTES = 3
_TAPE_SHARE = 0.05  # of a budget
_PEAK_BYTES = 20  # while the log turns into tables
_RESTART_BYTES = 10  # more, for what a plant goes on from: see journal/exact-restarts.md
_DYNAMICS_BYTES = 6  # more, for the extremes within each round
_FAR_LINK_BYTES = 32  # for each link between two hosts, as both ends trace both directions
_EXACT_FACTOR = 4  # for an island whose values are not rounded


def budget_bytes(scenario: Scenario, controllers: int) -> float:
    """The part of the run's budget that falls to so many of its controllers."""
    fleet = sum(island.size for island in scenario.islands)
    return (scenario.disk_budget_gb or math.inf) * 1e9 * max(controllers, 1) / fleet


def taped_rounds(scenario: Scenario) -> int:
    """A replay needs its tape from round 0 on, so a budget of disk can only cut the tape's end."""
    rounds = _TAPE_SHARE * budget_bytes(scenario, 1) / _TAPE_BYTES
    return int(min(rounds, NEVER))


def peak_bytes(
    scenario: Scenario,
    controllers: int,
    rounds: int,
    by_host: Sequence[list[str]] = (),
    can_go_on: bool = False,
) -> int:
    """For so many controllers that are like the average of its fleet, which is placed so."""
    fleet = sum(island.size for island in scenario.islands)
    each_round = sum(_round_bytes(scenario, island) for island in scenario.islands)
    each_round += _RESTART_BYTES * fleet if can_go_on else 0
    homes = {node: host for host, nodes in enumerate(by_host) for node in nodes}
    each_round += _FAR_LINK_BYTES * sum(
        homes.get(f"{island.name}/{a}") != homes.get(f"{island.name}/{b}")
        for island in scenario.islands
        for a, b in island.links
    )
    return int(min(each_round * rounds * controllers / fleet, budget_bytes(scenario, controllers)))


def peak_of_logs(size: int) -> int:
    """What ``peak_bytes`` allows for logs of this size."""
    return size * _PEAK_BYTES // LOG_BYTES


def _round_bytes(scenario: Scenario, island: Island) -> int:
    size = island.size * _PEAK_BYTES + 2 * len(island.plain_buses) + 2 * len(island.equipped_buses)
    size += 3 * island.relay_count
    size += len(island.buses) * _DYNAMICS_BYTES * island.dynamics
    return size * (_EXACT_FACTOR if scenario.rig or island.plant else 1)
