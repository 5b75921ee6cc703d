"""Islands made from a seed: uneven ratings and loads, on lines stiff enough to share them."""

from itertools import cycle
from random import Random
from typing import Annotated, Any

from msgspec import Meta, Struct, field, structs

from gridsieve.scenario import equipment, limits, shapes
from gridsieve.scenario.graph import Edge
from gridsieve.scenario.model import Bus, Droop, Island, Line, Size, Source, Volts
from gridsieve.scenario.place import Place

Degree = Annotated[int, Meta(ge=0, le=limits.LINKS_PER_NODE)]
# A list, as msgspec 0.23 corrupts memory on a union of a bounded int and a fixed tuple.
DegreeRange = Annotated[list[Degree], Meta(min_length=2, max_length=2)]
Spread = Annotated[float, Meta(ge=1, le=1000)]

TYPICAL_KW = 40.0
LINE_PER_UNIT = (0.006, 0.022)  # on a typical converter's base: 0.02 to 0.08 ohm at 380 V
LOAD_SWING = 0.6  # lines are sized for each load to move by this fraction, either way...
WORST_DROP = 0.025  # ...with no bus further than this from the mean voltage


class Recipe(Struct, kw_only=True, forbid_unknown_fields=True):
    """The keys of a generated ``[[island]]``."""

    name: str = "island"
    count: Annotated[int, Meta(ge=1, le=limits.CONTROLLERS)] | None = None
    volts: Volts = 380.0
    droop: Droop = 0.05
    dynamics: bool = False
    trip_isolated_after_ms: Size | None = None
    share_by_charge: bool = False
    policy: str | None = None
    options: dict[str, Any] = {}
    plant: str | None = None
    plant_options: dict[str, Any] = {}
    controllers: Annotated[int, Meta(ge=1, le=limits.CONTROLLERS_PER_ISLAND)] = 16
    degree: Degree | DegreeRange = field(default_factory=lambda: [3, 6])
    wiring: str = "ring"
    shape: str = "random"
    passive: Annotated[int, Meta(ge=0, le=limits.CONTROLLERS_PER_ISLAND)] = 0
    load: Annotated[float, Meta(ge=0, le=2)] = 0.5
    rating_spread: Spread = 4.0
    load_spread: Spread = 3.0
    makes: list[Source] = []  # dealt to the converters in turn

    @property
    def degrees(self) -> tuple[int, int]:
        low, high = self.degree if isinstance(self.degree, list) else (self.degree, self.degree)
        return low, high

    def check(self, place: Place) -> None:
        (place / "wiring").choose("wiring", self.wiring, shapes.WIRINGS)
        (place / "shape").choose("shape", self.shape, shapes.SHAPES)
        for number, make in enumerate(self.makes):
            equipment.check_keys(make, place / "makes" / number)
        low, high = self.degrees
        if low > high:
            raise (place / "degree").error(f"the least degree comes first: write [{high}, {low}]")
        if high < (needed := min(2, self.controllers - 1)):
            cause = f"{self.controllers} controllers need a degree of {needed} to be connected"
            raise (place / "degree").error(cause)
        if self.shape == "ladder" and self.controllers % 2:
            raise (place / "controllers").error("a ladder needs an even number of controllers")
        if self.shape == "ladder" and not low <= 3 <= high:
            raise (place / "degree").error("a ladder has degree 3")


def island(recipe: Recipe, name: str, seed: int) -> Island:
    random = Random(f"{seed}/{name}/grid")
    buses = _buses(recipe, random)
    edges = shapes.wiring(recipe.wiring, len(buses), random)
    return Island(
        name=name,
        volts=recipe.volts,
        droop=recipe.droop,
        trip_isolated_after_ms=recipe.trip_isolated_after_ms,
        share_by_charge=recipe.share_by_charge,
        dynamics=recipe.dynamics,
        policy=recipe.policy,
        options=recipe.options,
        plant=recipe.plant,
        plant_options=recipe.plant_options,
        own_loads=bool(recipe.plant),
        buses=buses,
        lines=_lines(buses, edges, recipe.volts, random),
        links=links(recipe, name, seed),
    )


def links(recipe: Recipe, name: str, seed: int, attempt: int = 0) -> list[tuple[str, str]]:
    """An island's links. Each further attempt gives others, with fewer high degrees."""
    size = recipe.controllers
    low, high = (min(degree, size - 1) for degree in recipe.degrees)
    if recipe.shape == "ladder":
        edges = shapes.ladder(size)
    elif recipe.shape == "band":
        edges = shapes.band(size, max(low, min(2, size - 1)))
    else:
        random = Random(f"{seed}/{name}/links/{attempt}")
        edges = shapes.random_links(size, low, high, 1.5 + attempt, random)
    return [(str(a), str(b)) for a, b in edges]


def _buses(recipe: Recipe, random: Random) -> list[Bus]:
    def around_one(spread: float) -> float:
        return float(spread ** random.uniform(-0.5, 0.5))

    buses = [
        Bus(name=str(index), rating_kw=rounded(TYPICAL_KW * around_one(recipe.rating_spread)))
        for index in range(recipe.controllers)
    ]
    if recipe.makes:
        dealt = zip(buses, cycle(recipe.makes))
        buses = [structs.replace(bus, **structs.asdict(make)) for bus, make in dealt]
    for index in range(recipe.passive):
        buses.insert(random.randint(0, len(buses)), Bus(name=f"p{index}"))
    weights = [
        (bus.rating_kw or TYPICAL_KW) ** 0.5 * around_one(recipe.load_spread) for bus in buses
    ]
    kw_per_weight = recipe.load * sum(bus.rating_kw or 0.0 for bus in buses) / sum(weights)
    for bus, weight in zip(buses, weights, strict=True):
        kw = weight * kw_per_weight
        resistive, steady = (kw * random.choice((0.0, 0.2, 0.4)) for _ in range(2))
        bus.load_kw = rounded(kw - resistive - steady)
        if resistive > 0.001:  # a resistor of less than a watt could be too large to write down
            bus.load_ohm = rounded(recipe.volts**2 / (1000 * resistive))
        if steady:
            bus.load_a = rounded(1000 * steady / recipe.volts)
    return buses


def _lines(buses: list[Bus], edges: list[Edge], volts: float, random: Random) -> list[Line]:
    base_ohm = volts**2 / (1000 * TYPICAL_KW)
    lines = [
        Line(start=buses[a].name, end=buses[b].name, ohm=base_ohm * random.uniform(*LINE_PER_UNIT))
        for a, b in edges
    ]
    drop = worst_drop(Island(name="", volts=volts, buses=buses, lines=lines), LOAD_SWING)
    for line in lines:
        line.ohm = rounded(line.ohm / max(1.0, drop / WORST_DROP))
    return lines


def nominal_kw(bus: Bus, volts: float) -> float:
    """What a bus's loads draw together at nominal voltage."""
    resistive = volts**2 / bus.load_ohm if bus.load_ohm else 0.0
    return bus.load_kw + (resistive + bus.load_a * volts) / 1000


def worst_drop(island: Island, swing: float) -> float:
    """How far, per unit, a bus can lie from the converters' mean voltage under equal shares.

    Each load may be anywhere within `swing` of its starting value, as a fraction. The estimate
    is linear: loads draw their nominal current.
    """
    import numpy as np  # slow to import, and unwanted in a controller's process

    index = {bus.name: i for i, bus in enumerate(island.buses)}
    conductance = np.zeros((len(index), len(index)))
    for line in island.lines:
        a, b = index[line.start], index[line.end]
        conductance[a, b] = conductance[b, a] = conductance[a, b] - 1 / line.ohm
    conductance -= np.diag(conductance.sum(axis=1))
    conductance[0, 0] += 1 / island.volts  # fixes the level; no current flows through it
    ratings = np.array([bus.rating_kw or 0.0 for bus in island.buses])
    amps = np.array([1000 * nominal_kw(bus, island.volts) / island.volts for bus in island.buses])
    # Column j: the voltages when load j alone is on, fed by all converters in proportion.
    system = np.hstack([conductance, np.outer(ratings / ratings.sum(), amps) - np.diag(amps)])
    for bus in range(len(index)):  # not LAPACK: on a busy machine its threads took 0.5 s an island
        pivot = system[bus] / system[bus, bus]
        rows = np.flatnonzero(system[:, bus])
        system[rows] -= np.outer(system[rows, bus], pivot)
        system[bus] = pivot
    voltages = system[:, len(index) :]
    voltages -= voltages[ratings > 0].mean(axis=0)
    worst = np.abs(voltages.sum(axis=1)) + swing * np.abs(voltages).sum(axis=1)
    return float(worst.max()) / island.volts


def rounded(value: float) -> float:
    """Three digits, so that a fleet is easy to edit once it is written out."""
    return float(f"{value:.3g}")
