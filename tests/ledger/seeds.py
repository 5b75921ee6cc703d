"""Runs the simulation, and counts what came of it.

    python tests/ledger/seeds.py FIRST_SEED COUNT [PROCESSES [CLIMATE]]

Without a climate, each seed draws one of those in simulation.py.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import virtual_time
from audit import Violation
from simulated_fleets import Backup, Blackout, Rolling
from simulated_restores import Restored
from simulation import World

WORLDS = {"restored": Restored, "blackout": Blackout, "rolling": Rolling, "backup": Backup}


def world_of(seed, climate):
    return WORLDS[climate](seed) if climate in WORLDS else World(seed, climate)


def simulate(seed, climate=None):
    """Returns the ledger. Raises what was wrong."""
    return virtual_time.run(world_of(seed, climate).run())


def _tally(climate, seed):
    world = world_of(seed, climate)
    climate = climate or world.climate
    try:
        ledger = virtual_time.run(world.run())
    except Exception as error:
        print(f"seed {seed} ({climate}): {error!r}"[:300], flush=True)
        return Counter({error.invariant if isinstance(error, Violation) else "error": 1})
    found = Counter([climate, *(type(entry).__name__ for entry in ledger.entries)])
    found["starts"] = len(world.starts)
    if ledger.verdict and not all(island.ended for island in ledger.islands):
        found[f"lost islands in {climate}"] = 1
    return found


def main(first, count, processes=1, climate=None):
    seeds, total = range(int(first), int(first) + int(count)), Counter()
    with ProcessPoolExecutor(int(processes)) as pool:
        for done, found in enumerate(pool.map(partial(_tally, climate), seeds, chunksize=10), 1):
            total += found
            if done % 500 == 0 or done == len(seeds):
                print(done, "seeds:", dict(sorted(total.items())), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
