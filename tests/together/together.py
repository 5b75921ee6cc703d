"""A live run that draws all features together from a seed, and what must be true of any such run.

Features fail where two of them meet. So add each new one to ``draw``, with a stream of its own.
For a campaign, with tests and tests/engine/live on the path:

    python tests/together/together.py FOLDER FIRST_SEED LAST_SEED
"""

import json
import shutil
import signal
import sys
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import psutil
from live_rigs import NAMES, Command, wait_for
from machine_share import free_port
from processes import alive

from gridsieve import InputError, api
from gridsieve import scenario as scenarios
from gridsieve.engine.live import operator
from gridsieve.scenario.protection import relays
from gridsieve.scenario.schedule import Schedule
from gridsieve.tools.fuzz import cases, hardware

EXAMPLES = Path(__file__).parents[2] / "examples"
MOST_CONTROLLERS, ROUNDS = 10, 520
SILENCE_S = 5  # after which a host's islands are taken over
POLICY = """
from gridsieve.control.screened import Screened

class Gentle(Screened):
    def steer(self, own, message):
        self.last = 0.75 * super().steer(own, message) + 0.25 * getattr(self, "last", own.setpoint)
        return self.last
"""
PROGRAM = """
import sys
sys.stdin.readline()
print("ready", flush=True)
for line in sys.stdin:
    round, _, setpoint, *rest = map(float, line.split())
    print(int(round), setpoint + 0.02 * rest[6] + 0.02 * rest[7] * (1 - rest[4]), flush=True)
"""
INJECTED = [
    {"do": "hijack", "nodes": ["side/1"], "attack": "offset", "share": 0.2},
    {"do": "hijack", "nodes": ["side/1", "side/3"], "attack": "garbage", "for": 60},
    {"do": "reinstate", "nodes": ["side/1"]},
    {"do": "load", "nodes": ["side/2"], "scale": 1.2},
    {"do": "crash", "nodes": ["side/0"], "for": 15, "disk": "unsynced"},
    {"do": "pause", "nodes": ["side/2"], "for": 40},
    {"do": "cut", "nodes": ["side/3"], "for": 30},
    {"do": "disk", "nodes": ["side/0"], "fault": "slow", "delay_ms": 90, "for": 80},
]


@dataclass
class Draw:
    tables: dict
    features: set[str] = field(default_factory=set)
    options: list = field(default_factory=list)
    hosts: int = 1
    acts: list[tuple[int, object]] = field(default_factory=list)  # a round; an event or a mishap
    confirmed: list = field(default_factory=list)  # the events that `inject` has


def draw(seed: int) -> Draw:
    """The fuzzer gives an island with its weather, equipment, liars, faults and bursts."""
    drawn = (cases.generate_wide(1000 * seed + n, channels=True) for n in count())
    case = next(one for one in drawn if one.islands[0].size <= MOST_CONTROLLERS)
    case = api.resolve(case, rounds=ROUNDS)
    if Random(f"together/{seed}/hardware").random() < 0.3:
        case = hardware.add_hardware(case)
    if Random(f"together/{seed}/holding back").random() < 0.3:
        case = hardware.add_reserves(case)
    if Random(f"together/{seed}/protection").random() < 0.4:
        case = hardware.add_protection(case)
    found = Draw(scenarios.to_dict(case))
    tables, (island,) = found.tables, case.islands
    tables["island"].insert(0, {"name": "side", "controllers": 4, "degree": [3, 3]})
    found.features |= {event.do for event in case.events}
    found.features |= {
        name for name in ("dynamics", "equipped_buses", "relay_count") if getattr(island, name)
    }
    if any(island.holds_back):
        found.features.add("reserves")

    def has(feature: str, chance: float) -> Random | None:
        random = Random(f"together/{seed}/{feature}")
        if random.random() >= chance:
            return None
        found.features.add(feature)
        return random

    if has("policy", 0.3):
        tables["control"]["policy"] = "gentle.py:Gentle"
    if has("program", 0.3):
        nodes = ["side/0", island.nodes[0]]
        tables["program"] = [{"nodes": nodes, "command": [sys.executable, "law.py"]}]
        tables["program"][0]["contacts"] = bool(has("contacts", 0.5))
    if has("own plant", 0.15):
        tables["island"][0]["plant"] = f"{EXAMPLES / 'batteries.py'}:Batteries"
    if random := has("strict time", 0.5):
        found.options += ["--slowdown", random.choice([0.25, 0.5, 1, 1])]
    if has("budget", 0.2):
        found.options += ["--disk-budget", 0.01]
    if random := has("injected", 0.6):
        found.acts += [(random.randrange(30, 350), one) for one in random.sample(INJECTED, 4)]
    if random := has("split", 0.5):
        lines = [["side/0", "side/1"], ["side/2", "side/3"]]
        found.acts.append((random.randrange(30, 300), {"do": "line", "lines": lines, "for": 120}))
    if random := has("restore", 0.3):
        round, node = random.randrange(30, 200), {"nodes": ["side/3"]}
        found.acts += [(round, {"do": "trip"} | node), (round + 60, {"do": "restore"} | node)]
    if random := has("restored cut", 0.3):
        at = random.randrange(30, 250)
        found.acts.append((at, {"do": "cut", "nodes": ["side/2"]}))
        found.acts.append((at + 80, {"do": "restore", "nodes": ["side/2"]}))
    if has("cut-out", 0.5):
        tables["island"][0]["trip_isolated_after_ms"] = 30
    if random := has("stall", 0.3):
        found.acts.append((random.randrange(30, 400), "stall"))
    if has("hosts", 0.4):
        found.hosts = 2
        if has("spread", 0.5):
            found.options.append("--spread")
        if random := has("rejoin", 0.4):
            found.acts.append((random.randrange(60, 150), "rejoin"))
        if has("store", 0.4):
            found.options += ["--store", "store"]
        if random := has("takeover", 0.6):
            found.hosts = 2 if "store" in found.features else 3
            found.acts.append((random.randrange(160, 400), random.choice(["loss", "notice"])))
    elif random := has("resume", 0.4):
        found.options.append("--resume")
        for _ in range(random.choice([1, 2])):
            found.acts.append((random.randrange(40, 400), random.choice(["kill", "requeue"])))
    found.acts.sort(key=lambda act: act[0])
    return found


def run(drawn: Draw, folder: Path) -> Path:
    """Returns the run folder."""
    (folder / "gentle.py").write_text(POLICY)
    (folder / "law.py").write_text(PROGRAM)
    api.save(api.build(drawn.tables, folder), folder / "scenario.toml")
    shared = ["--hosts", ",".join(NAMES[: drawn.hosts]), "--port", free_port()]
    commands = []

    def start(host: int) -> Command:
        own = [*shared, "--wait", SILENCE_S, "--host-index", host] if drawn.hosts > 1 else []
        commands.append(Command(folder, f"host{host}", *drawn.options, *own))
        return commands[-1]

    try:
        hosts = [*map(start, range(drawn.hosts))]
        hosts[0].says("started")
        period_s = drawn.tables["round_ms"] / 1000 * wait_for(lambda: _slowdown(hosts[0]))
        reached = 0
        for round, act in drawn.acts:
            time.sleep((round - reached) * period_s)
            reached, victim = round, hosts[drawn.hosts > 1]
            if act in ("rejoin", "kill", "requeue", "loss", "notice"):
                if not _end(victim, signal.SIGTERM if act in ("requeue", "notice") else 9):
                    break
                if act == "loss":
                    shutil.rmtree(victim.out)
                elif act != "notice":
                    hosts[drawn.hosts > 1] = _started(start(int(drawn.hosts > 1)))
            elif act == "stall":
                with suppress(psutil.NoSuchProcess, ValueError):  # the run may be over
                    _, stalled = min(hosts[0].controllers().items())
                    stalled.suspend()
                    time.sleep(40 * period_s)
                    stalled.resume()
            else:
                with suppress(InputError):  # likewise; or there is nobody to reinstate
                    drawn.confirmed.append(operator.inject(hosts[0].out, act))
        hosts[0].ends(0, 1, 3)
    finally:
        for command in commands:
            if command.process.poll() is None:
                command.signal_all(signal.SIGKILL)
                command.process.wait()
    return hosts[0].out


def _started(command: Command) -> Command:
    """One that rejoins may find nothing left to run."""
    wait_for(lambda: "started" in command.text or command.process.poll() is not None)
    return command


def _slowdown(first: Command) -> float:
    with suppress(OSError):
        return first.manifest["started_unix"] and first.manifest["slowdown"]
    return 0.0


def _end(command: Command, number: int) -> bool:
    """False if its rounds are over."""
    with suppress(psutil.NoSuchProcess):
        if command.controllers():
            family = command.family()
            command.signal_all(number)
            command.process.wait(30)
            return wait_for(lambda: not alive(family))
    return False


def check(drawn: Draw, folder: Path) -> None:
    live = api.open_run(folder, workers=1)
    given = json.loads((folder / "summary.json").read_text())
    assert not live.verdict.errors and not live.verdict.damage, live.verdict.inconclusive
    assert given == json.loads(msgspec.json.encode(live.verdict)), "verify has another verdict"
    _check_replay(drawn, live)
    _check_events(drawn, live)
    for island in live.scenario.islands:
        _check_energy(live, island)


def _check_replay(drawn: Draw, live: api.Run) -> None:
    again = api.replay(live, live.folder.with_name("replay"), trust_code=True, report=False)
    replay = again.verdict.replay
    assert replay.lost_rounds == [] or drawn.features & {"rejoin", "resume", "spread"}
    if not replay.identical and replay.lost_rounds and "spread" in drawn.features:
        # Other hosts heard what no tape has.
        assert replay.first_difference.round >= min(first for _, first, _ in replay.lost_rounds)
        drawn.features.add("differs after lost rounds")
        return
    assert replay.identical, replay.first_difference
    own = {"replay", "notes", "cpu_us_per_controller_round"}
    for name in set(live.verdict.__struct_fields__) - own:
        assert getattr(again.verdict, name) == getattr(live.verdict, name), name


def _check_events(drawn: Draw, live: api.Run) -> None:
    for one in drawn.confirmed:
        listed = live.scenario.events[one.number]
        assert (listed.at, listed.do, listed.nodes) == (one.event.at, one.event.do, one.event.nodes)
    ran = {row["event"] for row in live.table("events").to_pylist()}
    # In strict time, a node that falls behind can sleep through a short event.
    due = {
        number
        for number, event in enumerate(live.scenario.events)
        if event.named and (event.until or ROUNDS) - event.at > 10
    }
    assert due <= ran, f"these events never ran: {due - ran}"


def _check_energy(live: api.Run, island) -> None:
    """What the converters gave is what the loads took, and about what the stated lines lose."""
    if island.plant:
        return
    where, buses = {"island": island.name}, island.bus_order
    plant = live.frame("plant", **where).pivot(index="round", columns="node")
    voltage = plant["voltage"].join(
        live.frame("buses", **where).pivot(index="round", columns="bus")["voltage"]
        if island.plain_buses
        else []
    )
    names = [f"{island.name}/{bus.name}" for bus in buses]
    places = {bus.name: at for at, bus in enumerate(buses)}
    converters = names[: len(island.converters)]
    given = (plant["share"][converters] * voltage[converters]).to_numpy()
    given = given @ island.base_kw[: len(converters)]
    shed = defaultdict(list)  # buses, by round
    if island.equipped_buses:
        for row in live.frame("equipment", **where).query("shed > 0").itertuples():
            shed[row.round].append(names.index(row.bus))
    tripped = defaultdict(set)  # lines, by round
    if island.relay_count:
        lines = {relay.name: relay.lines for relay in relays(island)}
        for row in live.frame("protection", **where).dropna().itertuples():
            tripped[row.round].update(lines[row.part])
    now, sums = Schedule(_as_run(live, island), island), np.zeros(4)
    for round, at, kw in zip(voltage.index, voltage[names].to_numpy(), given, strict=True):
        now.advance(round)
        loads = _taken_kw(now, at, shed[round])
        lost = sum(
            (island.volts * (at[places[line.start]] - at[places[line.end]])) ** 2 / line.ohm
            for number, line in enumerate(island.lines)
            if not (now.openings[number] or number in tripped[round])
        )
        sums += kw, loads.sum(), lost / 1000, np.abs(loads).sum()
    given, taken, lost, turnover = sums
    assert abs(given - taken - lost) <= 0.5 * lost + 0.005 * turnover, (island.name, sums)


def _as_run(live: api.Run, island):
    """A late order has been moved, and the scenario keeps the round that was asked for."""
    events = list(live.scenario.events)
    for row in live.table("events").to_pylist():
        asked = live.scenario.events[row["event"]]
        if asked.kind.moves_grid and row["node"].startswith(f"{island.name}/"):
            until = asked.until and asked.until + row["round"] - asked.at
            events[row["event"]] = msgspec.structs.replace(asked, at=row["round"], until=until)
    return msgspec.structs.replace(live.scenario, events=events)


def _taken_kw(now: Schedule, at: np.ndarray, shed: list[int]) -> np.ndarray:
    """Below 0.7 per unit loads become resistors, and from 1.3 to 1.5 generation fades away."""
    power, current = np.array(now.power_kw), np.array(now.current_kw)
    low, fade = np.minimum(at / 0.7, 1), np.clip((1.5 - at) / 0.2, 0, 1)
    loads = power.clip(0) * low**2 + current.clip(0) * at * low
    loads += at**2 * now.resistance_kw
    loads[shed] = 0
    return loads + fade * at * (power.clip(max=0) / at.clip(0.7, 1.3) + current.clip(max=0))


def main(root: Path, seeds: range) -> None:
    """Prints a line for each seed, and keeps the folders of those that fail."""
    for seed in seeds:
        (folder := root / str(seed)).mkdir(parents=True)
        drawn = draw(seed)
        try:
            check(drawn, run(drawn, folder))
        except Exception as error:
            print(seed, "FAILED", sorted(drawn.features), repr(error)[-600:], flush=True)
        else:
            print(seed, "passed", sorted(drawn.features), flush=True)
            shutil.rmtree(folder)


if __name__ == "__main__":
    main(Path(sys.argv[1]), range(int(sys.argv[2]), int(sys.argv[3]) + 1))
