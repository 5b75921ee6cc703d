"""Random islands and weather, leaning toward what is hard: weak graphs and lopsided power."""

from collections.abc import Callable
from itertools import combinations
from random import Random

from gridsieve.scenario import generate, shapes
from gridsieve.scenario.graph import Edge
from gridsieve.scenario.model import (
    Bus,
    Control,
    Converters,
    Island,
    Line,
    Network,
    SensorSheet,
    Settings,
)
from gridsieve.tools.fuzz import bounds
from gridsieve.tools.fuzz.sheets import Usual

NAME = "isle"
BUSBAR_DROP = 0.002  # per unit, at the rated current
FAR_DROP = 0.03  # per unit, at equal shares

_SENSOR_GRADES = (
    *[SensorSheet()] * 6,
    *[SensorSheet(voltage_error=0.005, current_error=0.01)] * 2,
    SensorSheet(voltage_noise=0.001, current_noise=0.002, line_error=0.3),
    SensorSheet(voltage_noise=0, current_noise=0, voltage_error=0, current_error=0, line_error=0),
)


def settings(seed: int, policy: str, random: Random) -> Settings:
    round_ms = random.choice((10.0,) * 8 + (5.0, 20.0))
    return Settings(
        name=f"fuzz-{seed}",
        seed=seed,
        round_ms=round_ms,
        control=Control(policy=policy, f=random.choice((1, 1, 2))),
        network=Network(
            loss=random.choice((0.0, 0.02, 0.05, 0.05, 0.05, 0.1, 0.2)),
            spike_rate=random.choice((0.0, 0.01, 0.01, 0.02)),
            spike_ms=random.choice((20.0, 40.0, 40.0, 80.0, 200.0)),
            spike_rounds=random.choice((1, 5, 5, 5, 8)),
            duplicate=random.choice((0.0, 0.0, 0.02, 0.3)),
        ),
        sensors=random.choice(_SENSOR_GRADES),
        converters=Converters(
            droop_error=random.choice((0.0, 0.1, 0.1)),
            lag_ms=random.choice((1.5, round_ms, 2 * round_ms)),
        ),
    )


def island(settings: Settings, random: Random, sheet: Usual) -> Island:
    size = random.choice((16, round(4 * 16 ** random.random()), round(4 * 16 ** random.random())))
    recipe = generate.Recipe(
        volts=random.choice((380.0, 380.0, 48.0, 750.0)),
        droop=random.choice((0.05,) * 4 + (0.02, 0.08)),
        controllers=size,
        wiring=random.choice(shapes.WIRINGS),
        passive=random.choice((0, 0, 1, size // 3, size)),
        load=random.uniform(0.15, 0.8),
        rating_spread=random.choice((1, 4, 4, 10, 50)),
        load_spread=random.choice((1, 3, 3, 20)),
    )
    made = generate.island(sheet.recipe(recipe, settings), NAME, settings.seed)
    _unbalance(made, random)
    rewire = random.choice((_as_it_is,) * 5 + (add_busbars, _far_buses))
    (_far_buses if sheet.has_far_buses() else rewire)(made, random)
    sheet.darken(made)
    while not bounds.carries(made, [], settings):
        for line in made.lines:
            line.ohm = generate.rounded(0.8 * line.ohm)
    while True:
        names = [bus.name for bus in made.converters]
        if random.random() < 0.4:  # the links then have nothing to do with the wires
            random.shuffle(names)
        links = sheet.links(random.choice(_GRAPHS)(size, random), size)
        made.links = [(names[a], names[b]) for a, b in links]
        if bounds.linked(made):
            return made


def _unbalance(made: Island, random: Random) -> None:
    """Move load onto one hot bus, let another generate, and make the lines stiffer or weaker."""
    total = sum(generate.nominal_kw(bus, made.volts) for bus in made.buses)
    hot, source = random.sample(made.buses, 2)
    if random.random() < 0.3:
        for bus in made.buses:
            moved, bus.load_kw = bus.load_kw, generate.rounded(0.3 * bus.load_kw)
            hot.load_kw += moved - bus.load_kw if bus is not hot else 0.0
        hot.load_kw = generate.rounded(hot.load_kw)
    if random.random() < 0.2:
        source.load_kw = generate.rounded(-random.uniform(0.05, 0.5) * total)
    stretch = random.choice((1.0, 1.0, 1.0, 0.2, 2.0))
    for line in made.lines:
        line.ohm = generate.rounded(stretch * line.ohm)


def _as_it_is(made: Island, random: Random) -> None:
    """Converters and loads share their buses, so the ends of a line can check each other."""


def add_busbars(made: Island, random: Random) -> None:
    """Each converter feeds a busbar, which has the load, over a short line of its own."""
    for bus in made.converters:
        bar = _spur(made, bus, BUSBAR_DROP)
        bar.load_kw, bar.load_ohm, bar.load_a = bus.load_kw, bus.load_ohm, bus.load_a
        bus.load_kw, bus.load_ohm, bus.load_a = 0.0, None, 0.0


def _far_buses(made: Island, random: Random) -> None:
    """A few converters and their loads lie at the ends of long lines."""
    for bus in random.sample(made.converters, 1 + len(made.converters) // 8):
        flow = abs(generate.nominal_kw(bus, made.volts) / (bus.rating_kw or 1.0) - level(made))
        _spur(made, bus, FAR_DROP / max(flow, 0.2))


def _spur(made: Island, bus: Bus, drop: float) -> Bus:
    """Hang a converter on a new bus in its place. Its rated current drops this much voltage."""
    bar = Bus(name=f"bar-{bus.name}")
    for line in made.lines:
        line.start, line.end = (
            bar.name if end == bus.name else end for end in (line.start, line.end)
        )
    ohm = drop * made.volts**2 / (1000 * (bus.rating_kw or 1.0))
    made.buses.append(bar)
    made.lines.append(Line(start=bus.name, end=bar.name, ohm=generate.rounded(ohm)))
    return bar


def level(made: Island) -> float:
    """The share of each converter at the start, if they share equally."""
    load = sum(generate.nominal_kw(bus, made.volts) for bus in made.buses)
    return load / sum(bus.rating_kw or 0.0 for bus in made.buses)


def _random(low: int, high: int) -> Callable[[int, Random], list[Edge]]:
    return lambda size, random: shapes.random_links(
        size, min(low, size - 1), min(high, size - 1), 1.0, random
    )


def _ladder(size: int, random: Random) -> list[Edge]:
    """Closed into a loop, or with open ends."""
    closed = random.random() < 0.6
    return [(a, b) for a, b in shapes.ladder(size) if closed or b - a <= 2]


def _band(size: int, random: Random) -> list[Edge]:
    return shapes.band(size, min(random.choice((2, 3, 4, 6)), size - 1))


def _barbell(size: int, random: Random) -> list[Edge]:
    """Two well-knit groups with one to three links between them."""
    split = random.randint(2, size - 2)
    knit = _random(3, 5)
    far = [(split + a, split + b) for a, b in knit(size - split, random)]
    bridges = {
        (random.randrange(split), random.randrange(split, size))
        for _ in range(random.randint(1, 3))
    }
    return knit(split, random) + far + sorted(bridges)


def _tree(size: int, random: Random) -> list[Edge]:
    return [
        (random.randint(node // 4, (node - 1) // 2 if node > 2 else 0), node)
        for node in range(1, size)
    ]


def _hub(size: int, random: Random) -> list[Edge]:
    """A sparse graph in which one node has up to a dozen more links."""
    spokes = {(0, node) for node in random.sample(range(1, size), min(12, size - 1))}
    return sorted(spokes.union(_random(2, 3)(size, random)))


def _dense(size: int, random: Random) -> list[Edge]:
    return list(combinations(range(size), 2)) if size <= 8 else _random(6, 10)(size, random)


_GRAPHS = (
    *[_random(3, 6)] * 4,
    *[_random(3, 3)] * 3,
    _random(2, 4),
    *[_ladder] * 2,
    _band,
    _barbell,
    _tree,
    _hub,
    _dense,
)
