"""What batteries, MPPT and relays made of the stated loads and limits."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.terms import QUIET, Array
from gridsieve.scenario.conditions import Conditions


def equipped(stated: Conditions, equipment: dict[str, Array]) -> Conditions:
    """With the limits and the shed loads that the plant recorded, by round and bus."""
    kept = np.where(equipment["shed"] > 0, 0.0, np.inf)
    found = {name: np.minimum(getattr(stated, name), kept) for name in Conditions._fields[:3]}
    for name in ("min_share", "max_share"):
        recorded = equipment[name][:, : stated.min_share.shape[1]]
        found[name] = np.where(np.isnan(recorded), getattr(stated, name), recorded)
    return stated._replace(**found)


def forced_moves(limits: Array, disturbed: Array) -> Array:
    """How far each limit moved in each round, but for what the controllers did to it.

    A battery's limits follow its charge. Left alone, it runs empty or full once. So unless the
    scenario has ``disturbed`` the island, a limit moves only as it leaves its recent range.
    """
    before = np.vstack([limits[:1], limits[:-1]])
    low, high = (windows.trailing(end, before, QUIET) for end in (np.minimum, np.maximum))
    result: Array = limits - np.where(disturbed[:, None], before, limits.clip(low, high))
    return result
