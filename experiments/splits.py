"""The figures of journal/sections.md: python experiments/splits.py FIRST COUNT [--judge] [--list]

Each seed gives an island of 6 to 48 converters that splits and rejoins. In every other one, each
converter has a busbar, so no opened line ends at a node. The measure is the plant's truth, in each
section whose healthy nodes are a majority and connected. It has *settled* once its mean voltage is
within 0.01, its true shares within 0.02 and its estimates within 0.005 for good.
"""

import argparse
from collections import defaultdict
from functools import partial
from itertools import pairwise
from random import Random

import numpy as np
from msgspec.structs import asdict, replace

from gridsieve.control.wire import seal
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual.world import World
from gridsieve.records.raw import Notes
from gridsieve.scenario import breakers, generate, graph, shapes
from gridsieve.scenario.assumptions import Standing, compromised
from gridsieve.scenario.model import Event, Network, Scenario, Settings
from gridsieve.system import workers
from gridsieve.tools.fuzz import bounds, grids, splits
from gridsieve.tools.fuzz.trial import attempt

OPENS, CLOSES, ROUNDS = 400, 800, 1200
TROUBLES = {
    "none": {},
    "constant": {"do": "hijack", "attack": "constant", "share": 0.0},
    "spoof": {"do": "hijack", "attack": "spoof", "share": 0.2, "voltage": 0.03},
    "stealth": {"do": "hijack", "attack": "stealth", "direction": 1},
    **{
        claim: {"do": "hijack", "attack": "breaker", "options": {"claim": claim}}
        for claim in ("hide", "feign", "flap")
    },
    **{fault: {"do": "sensor", "sensor": "contact", "fault": fault} for fault in ("stuck", "dead")},
    "crash": {"do": "crash", "until": CLOSES - 300},
}


def draw(seed):
    """A scenario, and the words that it is counted under."""
    random = Random(f"splits/{seed}")
    network = Network(loss=0.05, spike_rate=0.01)
    settings = Settings(name=f"split-{seed}", seed=seed, rounds=ROUNDS, network=network)
    trouble, links_too = random.choice(list(TROUBLES)), random.random() < 0.3
    fails, dynamics = random.random() < 0.25, random.random() < 0.2
    while True:
        recipe = generate.Recipe(
            controllers=random.randint(6, 48),
            wiring=random.choice(shapes.WIRINGS),
            shape="band" if links_too else "random",  # so that each section's links hold together
            degree=[4, 6] if links_too else [3, 6],
            load=random.uniform(0.3, 0.7),
            dynamics=dynamics,
        )
        island = generate.island(recipe, "isle", random.getrandbits(32))
        if seed % 2:
            grids.add_busbars(island, random)
        lines, nodes = splits.draw_cut(island, random)
        events = [Event(at=OPENS, until=CLOSES, do="line", lines=lines)]
        if fails:  # the breaker closes onto the fault, and opens again
            attempted = OPENS + random.choice((30, 100))
            again = attempted + random.choice((1, 5, 20))
            events = [replace(events[0], until=attempted), replace(events[0], at=again)]
        if links_too:
            events.append(Event(at=OPENS, until=CLOSES, do="cut", nodes=nodes))
        if TROUBLES[trouble]:
            at = random.choice((OPENS - 150, OPENS - 1, OPENS, OPENS + 3, OPENS + 60))
            watcher = random.choice(splits.watchers_of(island, lines, 1) or island.nodes)
            events.append(Event(at=at, nodes=[watcher], **TROUBLES[trouble]))
        fits = bounds.carries(island, events, settings) and bounds.linked(island)
        if fits and 0 < len(nodes) < island.size:
            break
    words = [trouble, "busbars" if seed % 2 else "at nodes", "all"]
    marked = {"links too": links_too, "failed reclosure": fails, "dynamics": dynamics}
    words += [word for word, holds in marked.items() if holds]
    return Scenario(**asdict(settings), islands=[island], events=events), words


def record(scenario):
    """By round and node: voltage, share and both estimates. And the marks on healthy nodes."""
    seal.share_verifications()
    (island,) = scenario.islands
    bad = {node for event in scenario.events if event.kind.compromises for node in event.nodes}
    healthy = [node not in bad for node in island.nodes]
    kits = outfit.kits(scenario, b"splits")
    world = World(scenario, kits, Notes(lambda _: None), lambda *_: None, None, None)
    world.open_window(scenario.rounds)
    world.start()
    rows, alarms = np.full((scenario.rounds, 4, island.size), np.nan), set()
    for round, row in enumerate(rows):
        world.run_until(round + 1)
        row[0], row[1] = list(world.plant.voltage), list(world.plant.share)
        for node, station in enumerate(world.stations):
            if station.node and healthy[node]:
                output = station.node._controller.output
                row[2:, node] = output.est_voltage, output.est_share
                alarms |= {
                    (node, each.index, each.holds.verdict)
                    for each in station.node._controller.own.neighbors
                    if healthy[each.index] and each.holds.verdict not in ("", "trusted", "stale")
                }
    world.close()
    return rows, alarms


def judged_sections(scenario, round):
    """Each one's nodes, and the healthy among them."""
    (island,) = scenario.islands
    standing = Standing(island, scenario)
    hits = [standing.hit(event) for event in scenario.events]
    links, running = standing.reach(hits, round)
    sound = running & ~compromised(hits, round)
    labels = breakers.sections(island, splits.closed_lines(island, scenario.events, round))
    for label in set(labels[: island.size]):
        nodes = [node for node in range(island.size) if labels[node] == label]
        good = graph.mask(nodes) & sound
        connected = any(not good & ~piece for piece in graph.pieces(links, sound))
        holds = any(not links[node] & sound for node in graph.members(good))  # as it is promised
        if connected and not holds and 2 * good.bit_count() > len(nodes):
            yield nodes, list(graph.members(good))


def measure(judge, seed):
    scenario, words = draw(seed)
    rows, alarms = record(scenario)
    edges = sorted({ROUNDS} | {r for e in scenario.events for r in (e.at, e.until) if r})
    times = {}
    for start, stop in pairwise(edges):
        if stop in (CLOSES, ROUNDS):
            voltage, share, *estimates = rows[start:stop].transpose(1, 0, 2)
            wrong, sections = np.zeros(stop - start, bool), list(judged_sections(scenario, start))
            for nodes, good in sections:
                wrong |= abs(voltage[:, nodes].mean(1) - 1) > 0.01
                wrong |= np.ptp(share[:, good], axis=1) > 0.02
                for each in estimates:
                    wrong |= ~(np.ptp(each[:, good], axis=1) <= 0.005)
            times[stop] = int(np.flatnonzero(np.r_[True, wrong])[-1]) if sections else np.nan
    honest = ~np.isnan(rows[-1, 2])
    overloaded = int((abs(rows[200:, 1, honest]) > 1).sum(0).max())
    failures = [str(each) for each in attempt(scenario).failures] if judge else []
    return seed, words, times[CLOSES], times[ROUNDS], len(alarms), overloaded, failures


def table(results):
    groups = defaultdict(list)
    for _, words, *figures, failures in results:
        for word in words:
            groups[word].append([*figures, bool(failures)])
    print("case | runs | open: in 200, median, most | reclosed | alarms | overloads | failed")
    for word, rows in sorted(groups.items()):
        opened, closed, alarms, overloaded, failed = np.array(rows).T
        times = [
            f"{(t <= 200).sum()} of {(t >= 0).sum()}, {np.nanmedian(t):.0f}, {np.nanmax(t):.0f}"
            for t in (opened, closed)
        ]
        counts = (alarms > 0).sum(), (overloaded > 20).sum(), failed.sum()
        print(word, len(rows), *times, *counts, sep=" | ")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--judge", action="store_true", help="also get each run's verdict")
    parser.add_argument("--list", action="store_true", help="print each run that misses")
    asked = parser.parse_args()
    seeds = range(asked.first, asked.first + asked.count)
    results = list(workers.each(partial(measure, asked.judge), seeds, workers.cores()))
    for result in results if asked.list else ():
        _, _, opened, closed, alarms, overloaded, failures = result
        if opened > 200 or closed > 200 or alarms or overloaded > 20 or failures:
            print(*result)
    table(results)
