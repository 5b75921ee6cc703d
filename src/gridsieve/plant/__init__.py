"""The physics of one island: converters, lines, loads and sensors."""

from gridsieve.plant.grid import Plant
from gridsieve.plant.overload import precheck
from gridsieve.plant.reduction import kron

__all__ = ["Plant", "kron", "precheck"]
