"""The scenarios that are measured. Each is drawn from a seed, and none was used for tuning."""

import math
import random
from itertools import cycle
from typing import Any

Table = dict[str, Any]

WEATHER = {"loss": 0.05, "spike_rate": 0.01, "spike_ms": 40, "spike_rounds": 5}  # Tarnvale's
SMALLEST, USUAL, LARGEST = 4, 16, 64
LOAD_EVERY = 1000  # rounds, as in Tarnvale
SWAY, SWAY_PHASES, SWAY_FILE = 0.5, 8, "sway.csv"  # of a load, over as many rounds
STORM_AT, STORM_OVER, STORM_ROUNDS = 400, 450, 1000
LIES: list[Table] = [
    {"attack": "constant", "share": 0.0},
    {"attack": "offset", "share": 0.05, "voltage": -0.01},
    {"attack": "ramp", "voltage": 0.0001},
    {"attack": "random"},
    {"attack": "replay", "age": 100},
    {"attack": "two_faced", "share": 0.1},
    {"attack": "garbage"},
]


def sizes(controllers: int, uneven: bool, draw: random.Random) -> list[int]:
    """Islands of 16, or of 4 to 64 with each doubling as likely as the next."""
    found = [LARGEST, SMALLEST] if uneven and controllers >= 2 * LARGEST else []
    while (left := controllers - sum(found)) > 0:
        size = round(SMALLEST * math.exp(draw.uniform(0, math.log(LARGEST / SMALLEST))))
        size = size if uneven else USUAL
        if left - size < SMALLEST:
            size = left if left <= LARGEST else left // 2
        found.append(size)
    return found


def resting(controllers: int, rounds: int, seed: int, *, uneven: bool) -> Table:
    """A fleet in Tarnvale's weather, whose loads stand still.

    In an uneven one, every fifth island also has a hot bus and a node with hot links.
    """
    draw = random.Random(seed)
    islands: list[Table] = [
        {
            "name": f"i{number}",
            "controllers": size,
            "wiring": draw.choice(["ring", "radial", "mesh"]),
        }
        for number, size in enumerate(sizes(controllers, uneven, draw))
    ]
    events: list[Table] = []
    for number, island in enumerate(islands):
        where = {"island": island["name"]}
        if uneven and number % 5 == 0:
            island |= {"load": 0.4, "load_spread": 12}
            events.append({"at": 0, "do": "link", "count": 1, "loss": 0.15, "delay_ms": 20} | where)
    return {"seed": seed, "rounds": rounds, "network": WEATHER, "island": islands, "event": events}


def restless(controllers: int, rounds: int, seed: int, *, uneven: bool) -> Table:
    return swaying(resting(controllers, rounds, seed, uneven=uneven))


def swaying(scenario: Table) -> Table:
    """Every other load follows a sine, which is in a different phase in the next island."""
    scenario["profile"] = [
        {
            "file": SWAY_FILE,
            "island": island["name"],
            "columns": {
                str(bus): f"phase{number % SWAY_PHASES}"
                for bus in range(0, island["controllers"], 2)
            },
        }
        for number, island in enumerate(scenario["island"])
    ]
    return scenario


def sway(rounds: int) -> str:
    """The table of ``swaying``, with a row for every round."""
    phases = range(SWAY_PHASES)
    lines = [",".join(["time_s", *(f"phase{phase}" for phase in phases)])]
    for at in range(rounds):
        turns = (at / LOAD_EVERY + phase / SWAY_PHASES for phase in phases)
        scales = (f"{1 + SWAY * math.sin(math.tau * turn):.5f}" for turn in turns)
        lines.append(",".join([str(at / 100), *scales]))
    return "\n".join(lines)


def fleet(controllers: int, rounds: int, seed: int, *, uneven: bool) -> Table:
    """Half of all loads step in the same round, every 1,000 rounds."""
    scenario = resting(controllers, rounds, seed, uneven=uneven)
    for island in scenario["island"]:
        where = {"island": island["name"], "count": island["controllers"] // 2}
        for at, scale in zip(range(300, rounds, LOAD_EVERY), cycle([1.4, 0.7])):
            scenario["event"].append({"at": at, "do": "load", "scale": scale} | where)
    return scenario


def working(controllers: int, rounds: int, seed: int, *, uneven: bool) -> Table:
    """The fleet with a liar in every third island, as in Tarnvale, each at a time of its own."""
    scenario = fleet(controllers, rounds, seed, uneven=uneven)
    draw = random.Random(f"{seed}/liars")
    for island, lie in zip(scenario["island"][::3], cycle(LIES)):
        scenario["event"].append(_hijack(island, draw.randrange(rounds // 5, rounds // 2), lie))
    return scenario


def alike(controllers: int, size: int, rounds: int, seed: int) -> Table:
    """Islands of one size, at rest in Tarnvale's weather."""
    island = {"name": "i", "count": controllers // size, "controllers": size}
    return {"seed": seed, "rounds": rounds, "network": WEATHER, "island": [island]}


def storm(controllers: int, seed: int, *, uneven: bool) -> Table:
    """In one round every island is attacked and a tenth of the fleet killed, to restart as one."""
    scenario = fleet(controllers, STORM_ROUNDS, seed, uneven=uneven)
    passed = 0
    for island, lie in zip(scenario["island"], cycle(LIES)):
        scenario["event"].append(_hijack(island, STORM_AT, lie))
        count = (passed + island["controllers"]) // 10 - passed // 10
        passed += island["controllers"]
        if count:
            scenario["event"].append(_crash(island, count, STORM_AT, STORM_OVER))
    return scenario


def endurance(controllers: int, rounds: int, seed: int) -> Table:
    """A working fleet in whose second island a controller is killed every 1,000 rounds."""
    scenario = working(controllers, rounds, seed, uneven=True)
    for event in scenario["event"]:
        if event["do"] == "hijack":
            event["at"] //= 10  # so that the liars lie for nearly all of it
    for at in range(700, rounds - 200, LOAD_EVERY):
        scenario["event"].append(_crash(scenario["island"][1], 1, at, at + 50))
    return scenario


def spread(controllers: int, rounds: int, seed: int, *, uneven: bool) -> Table:
    """For many machines: a liar in each island, one after another throughout the run.

    Some islands also have a crash or a cut, so that all seven promises are put to the test.
    """
    scenario = fleet(controllers, rounds, seed, uneven=uneven)
    islands, events = scenario["island"], scenario["event"]
    for number, (island, lie) in enumerate(zip(islands, cycle(LIES))):
        events.append(_hijack(island, 250 + (rounds - 500) * number // len(islands), lie))
        if number % 6 == 0:
            events.append(_crash(island, 1, rounds // 2, rounds // 2 + 100))
        if number % 6 == 3:
            events.append(_crash(island, 1, rounds // 2, rounds // 2 + 100) | {"do": "cut"})
    return scenario


def _hijack(island: Table, at: int, lie: Table) -> Table:
    return {"at": at, "do": "hijack", "island": island["name"], "count": 1} | lie


def _crash(island: Table, count: int, at: int, until: int) -> Table:
    return {"at": at, "until": until, "do": "crash", "island": island["name"], "count": count}
