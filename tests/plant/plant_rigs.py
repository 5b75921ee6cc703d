"""Islands for the plant's tests, and a slow, obvious statement of its equations in SI units."""

import random

import numpy as np
from scipy.optimize import root

from gridsieve.plant import Plant
from gridsieve.plant.circuit import Circuit
from gridsieve.scenario.model import Bus, Island, Line, Scenario, SensorSheet
from gridsieve.scenario.schedule import Schedule

PERFECT = SensorSheet(
    voltage_noise=0, current_noise=0, voltage_error=0, current_error=0, line_error=0
)


def random_island(seed, converters=8, passive=4, chords=3):
    """A tree of lines plus chords, with uneven ratings and every kind of load."""
    rng = random.Random(seed)
    buses = [
        Bus(
            name=str(i),
            rating_kw=rng.uniform(20, 120) if i < converters else None,
            load_kw=rng.uniform(-8, 25),
            load_ohm=rng.choice([None, rng.uniform(10, 60)]),
            load_a=rng.choice([0.0, rng.uniform(-5, 20)]),
        )
        for i in range(converters + passive)
    ]
    rng.shuffle(buses)
    ends = [(i, rng.randrange(i)) for i in range(1, len(buses))]
    ends += [rng.sample(range(len(buses)), 2) for _ in range(chords)]
    lines = [Line(start=str(a), end=str(b), ohm=rng.uniform(0.01, 0.12)) for a, b in ends]
    return Island(name="isle", buses=buses, lines=lines)


def plant_of(island, events=(), sensors=PERFECT, **settings):
    return Plant(
        Scenario(islands=[island], events=list(events), sensors=sensors, **settings), island
    )


def circuit_of(island):
    ohms = [line.ohm for line in island.lines]
    return Circuit(island, ohms, Schedule(Scenario(islands=[island]), island))


def settle(plant, setpoints, rounds=8):
    for index, setpoint in enumerate(setpoints):
        plant.setpoints[index] = setpoint
    for round in range(rounds):
        plant.step(round)


def imbalance(bus, sample):
    """What Kirchhoff's current law leaves over at a converter's bus, per unit."""
    volts = sample.voltage * 380
    load = bus.load_kw * 1000 / volts + bus.load_a + volts / (bus.load_ohm or np.inf)
    return sample.share - sum(sample.lines) - load * 380 / (bus.rating_kw * 1000)


def twin_volts(island, references):
    """Each bus's volts by name, from Kirchhoff's current law and a general root finder."""
    names = [bus.name for bus in island.buses]
    reference = dict(zip([bus.name for bus in island.converters], references, strict=True))

    def amps_left_over(values):
        volts = dict(zip(names, values, strict=True))
        amps = {}
        for bus in island.buses:
            own = volts[bus.name]
            amps[bus.name] = -bus.load_kw * 1000 / own - bus.load_a - own / (bus.load_ohm or np.inf)
            if bus.rating_kw:
                share = (reference[bus.name] - own / island.volts) / island.droop
                amps[bus.name] += np.clip(share, -1.5, 1.5) * bus.rating_kw * 1000 / island.volts
        for line in island.lines:
            flow = (volts[line.start] - volts[line.end]) / line.ohm
            amps[line.start] -= flow
            amps[line.end] += flow
        return [amps[name] for name in names]

    found = root(amps_left_over, np.full(len(names), island.volts), method="lm", tol=1e-14)
    assert np.abs(found.fun).max() < 1e-8
    return dict(zip(names, found.x, strict=True))
