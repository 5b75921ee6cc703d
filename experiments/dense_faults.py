"""The fuzzer's islands of up to 16 nodes, with events drawn to be hard on the screen.

    python -m experiments.dense_faults KIND FIRST_SEED RUNS

Every kind but `spikes` is dense in starts, restarts, pauses and cuts. The three kinds of forger
get the same scenarios. journal/proof-and-doubt.md quotes the results.

    fixed, noisy, evasive   forgers: plain, with noise, and under a false echo
    replays                 whole messages replayed
    honest                  no liar, and a second burst long after the last load step
    spikes                  no event, and spikes of 200 ms that last 20 rounds
"""

import sys
from collections import Counter
from functools import partial
from random import Random

from msgspec import structs

from gridsieve.scenario.model import Scenario
from gridsieve.system.workers import each
from gridsieve.tools.fuzz import cases, grids, sheets
from gridsieve.tools.fuzz.trial import attempt

LIARS = {
    "fixed": ("forge", {}),
    "noisy": ("forge", {"noise": 1e-6}),
    "evasive": ("forge", {"echo": "false"}),
    "replays": ("replay", {"plays": "message"}),
}
PERIOD = cases.BURST + cases.QUIET


def scenario(kind, seed):
    attack, options = LIARS.get(kind, (None, {}))
    random = Random(f"{attack or kind}/{seed}")
    while True:
        settings = grids.settings(seed, "screened", random)
        island = grids.island(settings, random, sheets.Usual())
        if len(island.nodes) <= 16:
            break
    if kind == "spikes":
        network, settings.round_ms, settings.rounds = settings.network, 10.0, 1500
        network.spike_rate, network.spike_ms, network.spike_rounds = 0.01, 200.0, 20
        return Scenario(**structs.asdict(settings), islands=[island], events=[])

    first = random.choice((0, 30, 230))
    starts = [first] if attack else [first, first + PERIOD]
    settings.rounds = starts[-1] + PERIOD
    script = cases._Script(island, settings, starts, random)

    def lie(start):
        while (event := script._hijack(start)).attack != attack:
            pass
        event.options = options
        return event

    for start in starts:
        mishaps = [script._crash, script._crash, script._pause, script._cut, script._cut]
        mishaps += [script._load] * (start == first)
        for turn in range(random.randint(3, 7)):
            propose = lie if attack and turn % 3 == 1 else random.choice(mishaps)
            for _ in range(cases.PROPOSALS):
                if (event := propose(start)) and script._fits([event]):
                    script.events.append(event)
                    break
    events = sorted(script.events, key=lambda event: event.at)
    return Scenario(**structs.asdict(settings), islands=[island], events=events)


def failures(kind, seed):
    return attempt(scenario(kind, seed)).failures


def main(kind, first, runs):
    seeds, counts = range(int(first), int(first) + int(runs)), Counter()
    for seed, found in zip(seeds, each(partial(failures, kind), seeds, None), strict=True):
        counts.update(failure.kind for failure in found)
        for failure in found:
            print(f"seed {seed}: {failure.words}", flush=True)
    print(f"Of {runs} runs of kind {kind}:", dict(counts) or "none failed")


if __name__ == "__main__":
    main(*sys.argv[1:])
