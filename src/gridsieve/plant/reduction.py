"""The island's wiring as its converters see it."""

from __future__ import annotations

from math import fsum
from typing import TYPE_CHECKING

from gridsieve.plant.circuit import line_ends

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

    from gridsieve.scenario.model import Island


def kron(island: Island) -> NDArray[np.float64]:
    """The nodal conductance matrix between converter buses, by index, in siemens.

    It is a Laplacian: ``matrix @ volts`` is the current that each bus sends into the lines, so
    entries off the diagonal are negative and rows sum to zero. It uses the stated resistances,
    leaves out the loads, and removes the buses without a converter by Kron reduction.
    """
    import numpy as np  # only here, so that running a plant does not load NumPy

    count = len(island.converters)
    joined: list[dict[int, float]] = [{} for _ in island.buses]
    for (a, b), line in zip(line_ends(island), island.lines, strict=True):
        joined[a][b] = joined[b][a] = joined[a].get(b, 0.0) + 1.0 / line.ohm
    passive = dict.fromkeys(range(count, len(joined)))
    while passive:
        bus = min(passive, key=lambda bus: len(joined[bus]))
        del passive[bus]
        star = joined[bus]
        total = fsum(star.values())
        for a, left in star.items():
            row = joined[a]
            del row[bus]
            for b, right in star.items():
                if a != b:
                    row[b] = row.get(b, 0.0) + left * right / total
    matrix = np.zeros((count, count))
    for a, row in enumerate(joined[:count]):
        matrix[a, list(row)] = [-value for value in row.values()]
        matrix[a, a] = fsum(row.values())
    return matrix
