"""The plant's step in plain NumPy, timed against the one that the package uses.

It keeps a dense inverse between rounds, which is the fastest that NumPy gets at these sizes. It
has no faults, brownouts or line search, so the comparison favours it. Run it against a compiled
install:  OPENBLAS_NUM_THREADS=1 python experiments/plant_numpy.py
"""

import math
import time

import numpy as np
from msgspec.structs import replace

from gridsieve import scenario
from gridsieve.plant import Plant
from gridsieve.plant.circuit import line_ends
from gridsieve.plant.draws import true_ohms
from gridsieve.scenario.model import Series


class NumpyPlant:
    def __init__(self, fleet, island):
        buses = island.bus_order
        count = len(island.converters)
        per_siemens = island.volts**2 / 1000
        self.droop = island.droop
        self.rating = np.array([bus.rating_kw or 0.0 for bus in buses])
        self.power = np.array([bus.load_kw for bus in buses])
        self.current = np.array([bus.load_a * island.volts / 1000 for bus in buses])
        self.matrix = np.diag([per_siemens / (bus.load_ohm or math.inf) for bus in buses])
        taps = []
        for (a, b), ohm in zip(line_ends(island), true_ohms(fleet, island), strict=True):
            self.matrix[np.ix_([a, b], [a, b])] += np.array([[1, -1], [-1, 1]]) * per_siemens / ohm
            ends = [(near, far) for near, far in [(a, b), (b, a)] if near < count]
            taps += [(near, far, per_siemens / ohm / self.rating[near]) for near, far in ends]
        self.near, self.far, self.tap = map(np.array, zip(*taps, strict=True))
        self.setpoints = np.ones(count)
        self.reference = np.ones(len(buses))
        self.levels = np.ones(len(buses))
        self.voltage = self.levels[:count]
        self.lag = math.exp(-fleet.round_ms / 1.5)
        self.random = np.random.default_rng(fleet.seed)
        self.gain = 1 + 0.001 * self.random.uniform(-1, 1, 2 * count + len(taps))
        self.free = b""

    def step(self, round):
        count, levels = len(self.setpoints), self.levels
        self.reference[:count] += (1 - self.lag) * (self.setpoints - self.reference[:count])
        for _ in range(50):
            wanted = (self.reference - levels) / self.droop
            share = np.minimum(1.5, np.maximum(-1.5, wanted))
            free = share == wanted
            if free.tobytes() != self.free:
                self.free = free.tobytes()
                slope = free * self.rating / self.droop - self.power / levels**2
                self.inverse = np.linalg.inv(self.matrix + np.diag(slope))
            load = self.power / levels + self.current + self.matrix @ levels
            step = self.inverse @ (self.rating * share - load)
            levels += step
            if np.abs(step).max() <= 1e-9:
                break
        lines = self.tap * (levels[self.near] - levels[self.far])
        truth = np.concatenate([self.voltage, share[:count], lines])
        noise = np.minimum(4, np.maximum(-4, self.random.standard_normal(len(truth))))
        self.readings = self.gain * truth + 0.001 * noise


def microseconds(plant, rounds, scrub):
    """CPU per converter-round under jittering setpoints. Writing `scrub` empties the caches."""
    random = np.random.default_rng(1)
    setpoints = np.frombuffer(plant.setpoints)
    spent = 0
    for round in range(rounds):
        setpoints[:] = 1.03 + 0.001 * random.standard_normal(len(setpoints))
        scrub += 1
        start = time.thread_time_ns()
        plant.step(round)
        spent += time.thread_time_ns() - start
    return spent / rounds / len(setpoints) / 1000


def main():
    print("wiring  converters  caches  package   NumPy   (µs per converter-round)")
    for wiring in ("ring", "mesh"):
        for size in (16, 64, 256):
            table = {"name": "a", "controllers": size, "wiring": wiring}
            fleet = scenario.from_dict({"island": [table]})
            for caches, rounds, scrub in [("warm", 3000, 1), ("cold", 200, 2**24)]:
                plants = [kind(fleet, fleet.islands[0]) for kind in (Plant, NumpyPlant)]
                ours, theirs = (microseconds(plant, rounds, np.zeros(scrub)) for plant in plants)
                assert np.abs(plants[1].voltage - plants[0].voltage).max() < 1e-9
                print(f"{wiring:6}  {size:10}  {caches:6}  {ours:7.2f}  {theirs:6.2f}")
    print("converters  steady  moving  moving and cold   (the package alone, on a ring)")
    for size in (16, 64, 256):
        steady = scenario.from_dict(
            {"rounds": 3000, "island": [{"name": "a", "controllers": size}]}
        )
        random, rounds = np.random.default_rng(1), np.arange(3000, dtype=np.int32).tobytes()
        series = [
            Series(drives="scale", nodes=[node], rounds=rounds, values=values.tobytes())
            for node, values in zip(
                steady.islands[0].nodes, random.uniform(0.7, 1.3, (size, 3000)), strict=True
            )
        ]
        moving = replace(steady, series=series)
        costs = (
            microseconds(Plant(fleet, fleet.islands[0]), count, np.zeros(scrub))
            for fleet, count, scrub in [(steady, 3000, 1), (moving, 3000, 1), (moving, 200, 2**24)]
        )
        print(f"{size:10}", *(f"{cost:7.2f}" for cost in costs))


if __name__ == "__main__":
    main()
