"""The figures of journal/small-law.md: python experiments/law.py TABLE ... [--policy P] ...

It uses the public interface alone, so with `--exact` it runs beside an installed 199df50 too.
Times are rounds after a load step, as median/worst.
"""

import argparse
import shutil
import tempfile
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np

import gridsieve

CUBIC, LADDER = {"degree": 3}, {"degree": 3, "shape": "ladder"}
ISLANDS = {
    "tarnvale 16": [{}, {}, {"wiring": "mesh"}, {"wiring": "radial", "passive": 2}, CUBIC],
    "ladder 16": [LADDER],
    "feeder 64": [CUBIC | {"controllers": 64, "wiring": "radial"}],
}
HEAVY = {"cubic": CUBIC, "ladder": LADDER, "passive": {"wiring": "radial", "passive": 16}}
QUIET = 200


class Trial:
    """One virtual run of one island, as arrays of rounds by nodes."""

    def __init__(self, setting, seed, rounds, recipe, events, **tables):
        tables |= {
            "seed": seed,
            "rounds": rounds,
            "control": {"policy": setting.policy},
            "network": {"loss": 0.05, "spike_rate": 0.01},
            "island": [recipe | {"name": "isle"}],
            "event": events,
        }
        if not setting.exact:
            tables["converters"] = {"droop_error": 0.1, "lag_ms": 20}
        folder = Path(tempfile.mkdtemp())
        try:
            run = gridsieve.run(
                gridsieve.build(tables), folder / "r", engine="virtual", workers=1, report=False
            )
            plant, rows, hit = run.frame("plant"), run.frame("rounds"), run.frame("events")
        finally:
            shutil.rmtree(folder)
        self.broken = [name for name, word in run.verdict.promises.items() if word == "broken"]
        liars = list(hit.node[hit.do == "hijack"].astype(str))

        def grid(table, column):
            table = table.assign(node=table.node.astype(str))
            return table.pivot(index="round", columns="node", values=column)

        self.voltages = grid(plant, "voltage").to_numpy()
        self.shares = grid(plant, "share").drop(columns=liars).to_numpy()
        self.off = abs(self.voltages.mean(1) - 1)
        self.spread = np.ptp(self.shares, axis=1)
        self.apart = np.maximum(
            *(
                np.ptp(grid(rows, column).drop(columns=liars).to_numpy(float), axis=1)
                for column in ("est_voltage", "est_share")
            )
        )

    def settling(self, start, end):
        """Until the estimates agree, and until the grid is right."""
        bads = self.apart > 0.005, (self.spread > 0.02) | (self.off > 0.01)
        return [int(np.flatnonzero(np.r_[True, bad[start:end]])[-1]) for bad in bads]


def recipe_of(kind, seed):
    return ISLANDS[kind][seed % len(ISLANDS[kind])]


def colluders(count):
    return [{"at": 50, "do": "hijack", "attack": "stealth", "island": "isle", "count": count}] * (
        count > 0
    )


def first_half(recipe):
    return [f"isle/{node}" for node in range(recipe.get("controllers", 16) // 2)]


def settle_case(setting, kind, liars, seed):
    recipe = recipe_of(kind, seed)
    where = {"nodes": first_half(recipe)}
    scales = 1.5, 1.0
    if kind.startswith("tarnvale"):
        where, scales = {"island": "isle", "count": 8}, (1.5, 0.6)
    loads = [{"at": 300 + 350 * k, "do": "load", "scale": scales[k]} | where for k in (0, 1)]
    trial = Trial(setting, seed, 1000, recipe, colluders(liars) + loads)
    return [trial.settling(300, 650), trial.settling(650, 1000)], trial.broken


def settle(setting, each):
    for kind in setting.kinds:
        for liars in setting.liars:
            times, broken = zip(*each(partial(settle_case, setting, kind, liars)), strict=True)
            agree, right = (f"{np.median(c):.0f}/{c.max()}" for c in np.concatenate(times).T)
            print(f"{kind}, {liars} liars: agree {agree}, right {right}, {breaks(broken)}")


def sway_case(setting, kind, liars, seed):
    """Half the loads swing by 50%, with a period of 10 s."""
    recipe, rounds = recipe_of(kind, seed), np.arange(1400)
    names = first_half(recipe)
    scales = 1 + 0.5 * np.sin(2 * np.pi * rounds / 1000)
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
        rows = np.c_[rounds / 100, np.outer(scales, np.ones(len(names)))]
        np.savetxt(file.name, rows, "%.5f", ",", header=",".join(["time", *names]), comments="")
        trial = Trial(setting, seed, 1400, recipe, colluders(liars), profile=[{"file": file.name}])
    return trial.spread[QUIET:].max(), trial.off[QUIET:].max(), trial.broken


def sway(setting, each):
    for kind in setting.kinds:
        for liars in setting.liars:
            spread, off, broken = zip(*each(partial(sway_case, setting, kind, liars)), strict=True)
            print(
                f"{kind}, {liars} liars: shares apart {np.median(spread):.4f}/{max(spread):.4f},"
                f" mean off {max(off):.4f}, {breaks(broken)}"
            )


def heavy_case(setting, kind, liars, seed):
    """Half the loads double, at a load of 0.58."""
    recipe = HEAVY[kind] | {"load": 0.58}
    step = {"at": 300, "do": "load", "scale": 2.0, "nodes": first_half(recipe)}
    trial = Trial(setting, seed, 650, recipe, [*colluders(liars), step])
    bearable = trial.shares[-1].max() < 0.95 and trial.voltages[-1].min() > 0.96
    over = (trial.shares[300:].max(1) > 1).sum()
    return over * bearable, trial.voltages[300:].min() if bearable else 1.0, trial.broken


def heavy(setting, each):
    for kind in HEAVY:
        for liars in setting.liars:
            over, low, broken = zip(*each(partial(heavy_case, setting, kind, liars)), strict=True)
            print(
                f"{kind}, {liars} liars: rounds over 1.0 {max(over)}, lowest bus {min(low):.3f},"
                f" {breaks(broken)}"
            )


def breaks(broken):
    names = sorted({name for each in broken for name in each})
    return f"broken {sum(map(bool, broken))} of {len(broken)} {' '.join(names)}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", nargs="+", choices=["settle", "sway", "heavy"])
    parser.add_argument("--policy", default="screened")
    parser.add_argument("--exact", action="store_true", help="no droop error, a lag of 1.5 ms")
    parser.add_argument("--kinds", nargs="+", default=list(ISLANDS), choices=list(ISLANDS))
    parser.add_argument("--liars", nargs="+", type=int, default=[0, 3])
    parser.add_argument("--start", type=int, default=5_100_000)
    parser.add_argument("--seeds", type=int, default=30)
    parser.add_argument("--workers", type=int, default=6)
    setting = parser.parse_args()
    seeds = range(setting.start, setting.start + setting.seeds)
    with get_context("spawn").Pool(setting.workers) as pool:
        for table in setting.tables:
            print(f"## {table}, {setting.policy}", flush=True)
            globals()[table](setting, lambda case: pool.map(case, seeds, 1))
