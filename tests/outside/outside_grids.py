"""Written-out grids with odd but legal shapes, each put through the same trials."""

from itertools import pairwise

from outside_parts import add, band, lie, named, written

LINKS, LOADS = band(8, 1, 2), [10, 30, 20, 35, 15, 25, 5, 28]


def changed(islands, **keys):
    return [islands[0] | keys]


def loaded(islands, key, values):
    """The same grid with another kind of load."""
    buses = zip(islands[0]["buses"], values, strict=True)
    return changed(islands, buses=[bus | {"load_kw": 0, key: value} for bus, value in buses])


PLAIN = written(LINKS, LOADS)
HUB = [(i, 8) for i in range(8)]
FEEDER = [(i, i + 8) for i in range(8)] + list(pairwise(range(8, 16)))
GRIDS = {
    "busbar": written(LINKS, LOADS, ohm=0.0005),
    "weak": written(LINKS, LOADS, ohm=0.3),
    "parallel": written(LINKS, LOADS, lines=band(8, 1) * 3),
    "meshed": written(LINKS, LOADS, lines=band(8, 1, 2, 3, 4), ohm=0.01),
    "idle": written(LINKS, [0] * 8),
    "balanced": written(LINKS, [30, -30, 20, -20, 10, -10, 40, -40]),
    "one-load": written(LINKS, [0] * 7 + [170], ohm=0.02),
    "giant": written(LINKS, [300, *LOADS[1:]], [1000] + [20] * 7, ohm=0.02),
    "giant-liar": written(LINKS, [10, 300, *LOADS[2:]], [20, 1000] + [20] * 6, ohm=0.02),
    "dwarf": written(LINKS, LOADS, [50, 50, 0.5, 50, 50, 50, 2, 50]),
    "hub": written(LINKS, [0] * 8 + [180], [50] * 8 + [0], HUB, ohm=0.005),
    "feeder": written(LINKS, [0] * 8 + LOADS, [50] * 8 + [0] * 8, FEEDER),
    "resistive": loaded(PLAIN, "load_ohm", [144.4 / load for load in LOADS]),
    "currents": loaded(PLAIN, "load_a", [load / 0.38 for load in LOADS]),
    "12-volts": changed(written(LINKS, [x / 100 for x in LOADS], [0.5] * 8, ohm=0.005), volts=12),
    "48-volts": changed(written(LINKS, [x / 10 for x in LOADS], [5] * 8, ohm=0.01), volts=48),
    "6-kv": changed(written(LINKS, [x * 40 for x in LOADS], [2000] * 8, ohm=0.05), volts=6000),
    "1500-volts": changed(PLAIN, volts=1500),
    "droop-1": changed(PLAIN, droop=0.01),
    "droop-3": changed(PLAIN, droop=0.03),
    "droop-10": changed(PLAIN, droop=0.1),
    "droop-20": changed(PLAIN, droop=0.2),
    "star": written([(0, i) for i in range(1, 8)], LOADS),
    "star-liar": written([(1, i) for i in range(8) if i != 1], LOADS),
    "wheel": written([(1, i) for i in range(8) if i != 1] + band(8, 1), LOADS),
    "loop": written(band(8, 1), LOADS),
    "bipartite": written([(i, j) for i in range(2) for j in range(2, 8)], LOADS),
    "barbell": written(
        [*band(4, 1, 2), *((a + 4, b + 4) for a, b in band(4, 1, 2)), (1, 4)], LOADS
    ),
    "apart": written([*band(4, 1, 2), *((a + 4, b + 4) for a, b in band(4, 1, 2))], LOADS),
    "triangle": written(band(3, 1), LOADS[:3]),
    "path": written([(1, 0), (0, 2)], LOADS[:3], lines=[(0, 1), (1, 2)]),
    "path-liar": written([(0, 1), (1, 2)], LOADS[:3], lines=[(0, 1), (1, 2)]),
    "square": written(band(4, 1), LOADS[:4]),
}
TRIALS = {
    "forge": [named("hijack", [1], 250, **lie("forge-high"))],
    "stealth": [named("hijack", [1], 0, **lie("stealth"))],
    "stealth-down": [named("hijack", [1], 250, **lie("stealth-down"))],
    "constant": [named("hijack", [1], 250, **lie("constant"))],
    "voltage": [named("sensor", [1], 250, until=750, sensor="voltage", fault="dead")],
    "current": [named("sensor", [1], 250, until=750, sensor="current", fault="bias", size=-0.3)],
    "line": [named("sensor", [1], 250, until=750, sensor="line", fault="bias", size=0.5)],
    "crash": [named("crash", [1], 250, until=750, disk="empty")],
    "cut": [named("cut", [0, 1], 250, until=750)],
}
for label, island in GRIDS.items():
    step = named("load", range(0, len(island[0]["buses"]), 2), 500, scale=1.6)
    for trial, events in TRIALS.items():
        add(f"grid-{label}-{trial}", *events, step, islands=island, rounds=1000)
