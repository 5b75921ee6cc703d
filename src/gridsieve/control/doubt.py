"""The policy's own doubt about a neighbor's estimates. The gate leaves it none to have."""

from typing import final

from gridsieve.control.neighbor import Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.site import Grid


@final
class Doubt:
    def __init__(self, grid: Grid) -> None:
        pass

    def weigh(self, own: Own, neighbor: Neighbor) -> Finding | None:
        return None
