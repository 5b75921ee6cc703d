"""What the families of scenarios are written with, and the list that they add to."""

import tomli_w

WEATHER = {"loss": 0.05, "spike_rate": 0.01}
DISKS = ("keep", "unsynced", "old", "empty", "damaged")
EXACT = dict.fromkeys(["voltage_noise", "current_noise", "voltage_error", "current_error"], 0.0)
SCENARIOS: dict[str, str] = {}


def add(name, *events, islands=None, rounds=900, network=WEATHER, **tables):
    islands = islands or [fleet()]
    data = {"rounds": rounds, "network": network, **tables, "island": islands, "event": events}
    SCENARIOS[name] = tomli_w.dumps(data)


def fleet(count=6, controllers=16, degree=(3, 6), wiring="ring"):
    shape = {"controllers": controllers, "degree": degree, "wiring": wiring}
    return {"name": "a", "count": count, **shape}


def drawn(do, at=300, count=1, **keys):
    return {"at": at, "do": do, "island": "*", "count": count, **keys}


def named(do, nodes, at=300, **keys):
    return {"at": at, "do": do, "nodes": [f"w/{node}" for node in nodes], **keys}


def written(links, loads, ratings=None, lines=None, ohm=0.03):
    """The island `w`. A rating of 0 makes a passive bus. By default the lines are a ring."""
    n = len(loads)
    buses = [
        {"name": str(i), "load_kw": load} | ({"rating_kw": rating} if rating else {})
        for i, (load, rating) in enumerate(zip(loads, ratings or [50] * n, strict=True))
    ]
    lines = [{"from": str(a), "to": str(b), "ohm": ohm} for a, b in lines or band(n, 1)]
    links = [[str(a), str(b)] for a, b in links]
    return [{"name": "w", "buses": buses, "lines": lines, "links": links}]


def band(n, *steps):
    return sorted({tuple(sorted((i, (i + step) % n))) for i in range(n) for step in steps})


RING12 = written(band(12, 1, 2), [10, 30, 20, 35, 15, 25] * 2)
LIES = {
    "constant": {"share": 0.0},
    "constant-volts": {"voltage": 1.2},
    "constant-nominal": {"voltage": 1.0},
    "offset": {"share": 0.2, "voltage": -0.03},
    "offset-tiny": {"share": 1e-6},
    "offset-tinier": {"voltage": 1e-9},
    "ramp": {"share": 0.001},
    "ramp-tiny": {"voltage": -1e-8},
    "random": {},
    "replay": {"age": 100},
    "replay-young": {"age": 1},
    "two_faced": {"share": 0.1},
    "two_faced-tiny": {"voltage": 1e-6},
    "forge": {"share": 0.0},
    "forge-high": {"share": 0.95},
    "forge-volts": {"voltage": 1.035},
    "forge-low": {"voltage": 0.9},
    "forge-near": {"voltage": 0.977},
    "stealth": {"direction": 1},
    "stealth-down": {"direction": -1},
    "frame": {},
    "garbage": {},
}


def lie(label):
    return {"attack": label.split("-")[0], **LIES[label]}
