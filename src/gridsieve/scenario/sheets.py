"""Each node's data sheet: what its bus or meter states, and for the rest what the scenario does."""

from __future__ import annotations

from typing import TYPE_CHECKING, Generic, NamedTuple, TypeVar

from msgspec.structs import asdict, replace

from gridsieve.scenario.model import Island, OwnConverter, OwnSensors, Settings
from gridsieve.scenario.rigs import coarsest_amperes

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

T = TypeVar("T")

KEYS = OwnConverter.__struct_fields__
_INTEGRAL_CORNER = 0.2  # of the voltage loop's bandwidth


class DataSheet(NamedTuple, Generic[T]):
    """The scenario's keys, but for the sensors' steps, which are per unit."""

    voltage_noise: T
    current_noise: T
    voltage_error: T
    current_error: T
    voltage_step: T
    current_step: T
    droop: T
    droop_error: T
    lag_ms: T
    voltage_loop_hz: T
    integral_hz: T
    current_loop_hz: T
    droop_filter_ms: T


def by_node(settings: Settings, island: Island) -> list[DataSheet[float]]:
    """A node has one step for all of its currents, so on a rig that covers every register's."""
    amperes = coarsest_amperes(settings.rig) if settings.rig else 0.0
    usual = asdict(settings.sensors) | asdict(settings.converters) | {"droop": island.droop}

    def sheet(node: OwnSensors, base_kw: float) -> DataSheet[float]:
        own = asdict(node)
        keys = {key: usual[key] if own.get(key) is None else own[key] for key in KEYS}
        keys["integral_hz"] = keys["integral_hz"] or _INTEGRAL_CORNER * keys["voltage_loop_hz"]
        keys["voltage_step"] = keys.pop("resolution_v") / island.volts
        step = max(keys.pop("resolution_a"), amperes)
        keys["current_step"] = step * island.volts / (1000 * base_kw)
        return DataSheet(**{key: float(value) for key, value in keys.items()})

    return list(map(sheet, [*island.converters, *island.meters], island.base_kw))


def of_ammeters(settings: Settings, island: Island) -> list[DataSheet[float]]:
    """With the step of each converter's own ammeter, whatever other registers a rig has."""
    return by_node(replace(settings, rig=None), island)


def as_arrays(settings: Settings, island: Island) -> DataSheet[NDArray[np.float64]]:
    """Each figure by node."""
    import numpy as np  # only here, so that a controller's process does not load NumPy

    return DataSheet(*np.array(by_node(settings, island)).T)


def greatest(sheets: list[DataSheet[float]]) -> DataSheet[float]:
    """The greatest of each figure."""
    return DataSheet(*(max(figures) for figures in zip(*sheets, strict=True)))
