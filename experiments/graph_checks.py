"""Robustness by enumeration and cuts by NetworkX, timed against what `gridsieve check` uses.

Run:  python experiments/graph_checks.py
"""

import time

import networkx as nx
import numpy as np

from gridsieve import scenario
from gridsieve.scenario.graph import mask
from gridsieve.tools.check import cuts, robustness

SEEDS = 10


def enumerated(graph):
    """For every set of nodes, the most neighbors that one of them has outside it."""
    sets = np.arange(2 ** len(graph), dtype=np.uint32)
    reach = np.zeros(len(sets), dtype=np.uint8)
    for node, row in enumerate(graph):
        outside = np.bitwise_count(~sets & np.uint32(row))
        np.maximum(reach, outside * (sets >> node & 1).astype(np.uint8), out=reach)
    reach[0] = 255
    best_subset = reach.copy()
    for node in range(len(graph)):
        halves = best_subset.reshape(-1, 2, 2**node)
        np.minimum(halves[:, 1], halves[:, 0], out=halves[:, 1])
    return int(np.maximum(reach, best_subset[::-1]).min())


def searched(graph):
    inside, cut, outside = cuts.weakest(graph)
    return robustness.bounds(graph, cut.bit_count(), (inside, outside))[:2]


def timed(function, inputs):
    start = time.process_time()
    results = [function(one) for one in inputs]
    return results, f"{(time.process_time() - start) / len(inputs) * 1000:9.1f}"


def main():
    print("nodes    search  exact  enumerate      fans  NetworkX   (ms an island of degree 3 to 6)")
    for size in (16, 24, 64, 128, 256):
        fleet = scenario.from_dict({"island": [{"name": "a", "count": SEEDS, "controllers": size}]})
        rows = [island.neighbors() for island in fleet.islands]
        graphs = [[mask(row) for row in one] for one in rows]
        bounds, search = timed(searched, graphs)
        enumeration = "-"
        if size <= 24:
            exact, enumeration = timed(enumerated, graphs)
            assert bounds == [(r, r) for r in exact]
        weakest, fans = timed(cuts.weakest, graphs)
        theirs, flows = timed(nx.minimum_node_cut, [nx.Graph(dict(enumerate(one))) for one in rows])
        assert [one.cut.bit_count() for one in weakest] == [len(cut) for cut in theirs]
        settled = sum(low == high for low, high in bounds)
        print(f"{size:5} {search} {settled:3}/{SEEDS}  {enumeration:>9} {fans} {flows}")


if __name__ == "__main__":
    main()
