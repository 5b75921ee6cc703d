"""Does the verdict tell a faulty policy from a sound one, on sites with gensets and batteries?

    python experiments/site_verdicts.py FIRST_SEED COUNT

Each drawn site runs under `screened`, and under a policy with a flaw. A trip or an unsafe incident
that only the second has is the flaw's doing, so it must break `safe` and have no cause. The second
checker reads each run without relays. journal/causes-rest-on-the-scenario.md has the results.
"""

import sys
from collections import Counter
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import gridsieve
from gridsieve.control.screened import Screened

sys.path.append(str(Path(__file__).parents[1] / "tests" / "outside"))
from outside_check import check

NAMES = "abcde"
ROUNDS = 560


class Stumbles(Screened):
    """One node drops its setpoint once."""

    def steer(self, own, message):
        return super().steer(own, message) - 0.06 * (self.site.index == 0 and own.round == 260)


class Faints(Screened):
    """All do."""

    def steer(self, own, message):
        return super().steer(own, message) - 0.06 * (own.round == 260)


class Favors(Screened):
    """One node gives more than its share for a while, which empties a battery early."""

    def steer(self, own, message):
        return super().steer(own, message) + 0.004 * (self.site.index == 0 and own.round < 190)


def site(draw: Random) -> tuple[dict, type[Screened]]:
    kind = draw.choice(["a genset", "gensets", "batteries"])
    buses = [{"name": name, "rating_kw": 50, "load_kw": draw.uniform(20, 24)} for name in NAMES]
    lines = [{"from": NAMES[at - 1], "to": NAMES[at], "ohm": 0.03} for at in range(len(NAMES))]
    for bus in buses[: 1 if kind == "a genset" else None]:
        if kind == "batteries":
            bus |= {"capacity_kwh": draw.uniform(0.03, 0.06), "initial_soc": 0.8}
        else:
            bus |= {"min_kw": 0, "ramp_kw_per_s": draw.choice([5, 10, 25, 50])}
    if draw.random() < 0.6:
        lines[1] |= {"max_a": draw.uniform(18, 27), "trip_after_ms": draw.choice([100, 1000])}
    nodes, at = [f"i/{name}" for name in NAMES], draw.randrange(220, 330)
    events = [
        {"at": 200, "until": 205, "do": "pause", "nodes": ["i/d"]},
        {"at": at, "do": "load", "nodes": draw.sample(nodes, 3), "scale": draw.uniform(0.7, 1.4)},
        {"at": at, "until": at + draw.randint(1, 15), "do": "trip", "nodes": nodes},
    ]
    island = {"name": "i", "buses": buses, "lines": lines, "dynamics": draw.random() < 0.5}
    island["links"] = [[a, b] for a in NAMES for b in NAMES if a < b]
    events = [
        one for one, odds in zip(events, (0.6, 0.6, 0.2), strict=True) if draw.random() < odds
    ]
    flaw = {"a genset": Stumbles, "gensets": Faints, "batteries": Favors}[kind]
    return {"rounds": ROUNDS, "island": [island], "event": events}, flaw


def findings(seed: int, folder: Path) -> list[str]:
    tables, flaw = site(Random(seed))
    found, verdicts = [], []
    for policy in ("screened", f"{__file__}:{flaw.__name__}"):
        built = gridsieve.build(tables | {"seed": seed, "control": {"policy": policy}})
        out = folder / str(len(verdicts))
        verdicts.append(verdict := gridsieve.run(built, out, engine="virtual", workers=1).verdict)
        if verdict.harm.voltage_min < 0.1 and verdict.promises["safe"] != "broken":
            found.append("a blackout is held")
        if not built.islands[0].relay_count:
            wrong = check(out, must_hold=False)
            found += ["read twice", "the checkers differ"] if wrong else ["read twice"]
    sound, faulty = verdicts
    if sound.promises["agreement"] == "broken":
        found.append("sound: agreement is broken")
    if "none" in sound.unsafe_incidents or any(one.preventable for one in sound.trips):
        found.append("sound: is blamed for the grid")
    if not (sound.trips or sound.incidents) and (faulty.trips or faulty.unsafe_incidents):
        found.append(f"{flaw.__name__}: does harm")
        if faulty.promises["safe"] != "broken":
            found.append(f"{flaw.__name__}: safe is held")
        elif "none" not in faulty.unsafe_incidents and all(one.cause for one in faulty.trips):
            found.append(f"{flaw.__name__}: is given a cause")
    return found


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    totals = Counter[str]()
    for seed in range(first, first + count):
        with TemporaryDirectory() as folder:
            totals.update(found := findings(seed, Path(folder)))
        if shown := [one for one in found if one != "read twice"]:
            print(seed, *shown, sep="; ", flush=True)
    print(*(f"{number:4} {what}" for what, number in sorted(totals.items())), sep="\n")
