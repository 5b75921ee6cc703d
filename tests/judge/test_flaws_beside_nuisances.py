"""No nuisance that leaves a controller able to act hides its flaw, or fails the sound one."""

from dataclasses import dataclass, field

import judge_flaws as flaws
import pytest
from judge_rigs import broken, event, island, record
from judge_streaming import streamed

from gridsieve.control.controller import Controller
from gridsieve.judge.island import judge_island
from gridsieve.tools.archive import Archive


@dataclass
class World:
    events: list = field(default_factory=list)
    tables: dict = field(default_factory=dict)
    isle: dict = field(default_factory=dict)
    buses: dict = field(default_factory=dict)  # more keys, by place


def during(*events, **more):
    return World(list(events), **more)


def sensor(name, size, **keys):
    return event(250, "sensor", "i/0", sensor=name, fault="bias", size=size, **keys)


def hijack(attack, share):
    return event(250, "hijack", "i/0", attack=attack, share=share)


def now_and_then(do, node, period, rounds):
    return event(230, do, node, period=period, duty=rounds / period)


LIE, RESTART = hijack("constant", 3.0), event(340, "crash", "i/1", until=350)
CUT, FULL = event(240, "cut", "i/3"), event(240, "disk", "i/1", fault="full")
SINE = event(250, "false_data", "i/0", channel="sensor", voltage=0.04, shape="sine")
BURSTS = event(250, "sensor", "i/0", sensor="current", fault="dead", period=50, duty=0.9)
SPOOF, WIPE = hijack("spoof", 0.1), event(300, "crash", "i/0", until=310, disk="empty")
ALONE = event(240, "cut", "i/0")
PARDONED = LIE | {"until": 280}, event(300, "reinstate", "i/0")
SLOW = event(0, "link", "i/0", delay_ms=60)
STEP = event(280, "load", "i/5", scale=1.1)  # its stir lasts until a relay's has begun
RELAY = {"shed_below": 0.98, "shed_after_ms": 10, "reconnect_after_ms": 50}
SPIKED = {"network": {"spike_rate": 0.004, "spike_ms": 150, "spike_rounds": 100}}
SENSOR, FORGER = "rounds until a sensor is faulty", "rounds until a forger is left out"
TRUST, STALE = "rounds until trusted again", "rounds until stale"

FLAWS = {
    "invents a share": (flaws.Pretentious, World(), "the asked share fits the plant"),
    "reports too high": (flaws.Inflated, World(), "voltage estimate outside the range"),
    "reports too much": (flaws.Greedy, World(), "share estimate outside the range"),
    "reports nothing": (flaws.Blank, World(), "an estimate is a number"),
    "differs in voltage": (flaws.Inflated, World(), "voltage estimates apart"),
    "differs in share": (flaws.Greedy, World(), "share estimates apart"),
    "is never ok": (flaws.Gloomy, World(), "a connected node is ok"),
    "shuns": (flaws.Unforgiving, World(), "a healthy neighbor is not left out"),
    "creeps alone": (flaws.Creeping, during(ALONE), "the setpoint stays"),
    "holds elsewhere": (flaws.Displaced, during(ALONE), "the setpoint is committed"),
    "moves as it joins": (flaws.Hasty, during(ALONE, WIPE), "a joining node moves nothing"),
    "commits another": (flaws.Unfaithful, World(), "what is committed was the setpoint"),
    "stops committing": (flaws.Idle, during(STEP), "rounds between commits"),
    "ignores an order": (flaws.Stubborn, during(*PARDONED), "rounds until a reinstatement"),
    "isolates on a whim": (flaws.Vengeful, World(), "no honest node is isolated"),
    "isolates for readings": (flaws.Vengeful, during(SPOOF), "readings alone isolate nobody"),
    "misses a lie": (flaws.Credulous, during(LIE), "rounds until a liar is isolated"),
    "overloads": (flaws.Pushy, during(ALONE), "rounds with the share outside"),
    "overloads at rest": (flaws.Pushy, World(), "share of the rating"),
    "swells": (flaws.Soaring, during(ALONE), "rounds with the voltage outside"),
    "swells at rest": (flaws.Soaring, World(), "voltage off nominal"),
    "forgets its setpoint": (flaws.Forgetful, during(RESTART), "a restart reloads the setpoint"),
    "never joins": (flaws.Brash, during(WIPE), "a lost disk means joining"),
    "awaits no sync": (flaws.Rash, during(LIE), "synced before it takes effect"),
    "pardons": (flaws.Lenient, during(LIE), "an isolation stays"),
    "forgets": (flaws.Forgetful, during(LIE, RESTART), "a restart reloads isolations"),
    "stores nothing": (flaws.Boastful, during(LIE), "the store holds it"),
    "is ok alone": (flaws.Oblivious, during(CUT), "rounds until degraded"),
    "hides silence": (flaws.Silent, during(CUT), STALE),
    "uses spiked messages": (flaws.Patient, World(tables=SPIKED), STALE),
    "uses late messages": (flaws.Patient, during(SLOW | {"delay_ms": 100}), STALE),
    "blames a delay": (flaws.Impatient, during(SLOW), "lateness is not blamed"),
    "ignores news": (flaws.Aloof, during(LIE), "rounds until the island leaves it out"),
    "trusts on a full disk": (flaws.Fleeting, during(LIE, FULL), "rounds until a liar is left out"),
    "is dragged": (flaws.Credulous, during(hijack("forge", 0.26)), FORGER),
    "trusts a forger again": (flaws.Fleeting, during(hijack("forge", 0.25)), FORGER),
    "blinks at a forger": (flaws.Blinking, during(hijack("forge", 0.1)), FORGER),
    "forgets a forger": (flaws.Startled, during(hijack("forge", 0.1), RESTART), FORGER),
    "misses a sine": (flaws.Tardy, during(SINE), SENSOR),
    "misses bursts": (flaws.Tardy, during(BURSTS), SENSOR),
    "relents": (flaws.Relenting, during(sensor("current", 0.3)), SENSOR),
    "wavers": (flaws.Wavering, during(sensor("current", 0.3)), SENSOR),
    "latches": (flaws.Unforgiving, during(sensor("current", 0.3, until=300)), TRUST),
    "latches on a line": (flaws.Unforgiving, during(sensor("line", 0.3, until=300)), TRUST),
    "hunts": (flaws.Hunting, World(), "mean voltage off"),
    "trips a relay": (flaws.Hunting, during(STEP, buses={2: RELAY}), "true shares apart"),
    "cycles": (flaws.Recoiling, World(buses={1: {"capacity_kwh": 0.03}}), "true shares apart"),
}
NUISANCES = {
    "nothing": World(),
    "cuts": during(now_and_then("cut", "i/0", 37, 2)),
    "pauses": during(now_and_then("pause", "i/0", 41, 3), now_and_then("pause", "i/1", 43, 3)),
    "restarts": during(now_and_then("crash", "i/0", 130, 5), now_and_then("crash", "i/2", 90, 5)),
    "loss": World(tables={"network": {"loss": 0.15}}),
    "spikes": World(tables={"network": {"spike_rate": 0.005, "spike_ms": 150}}),
    "dynamics": World(isle={"dynamics": True}),
    "a battery": World(buses={4: {"capacity_kwh": 0.03}}),
    "a user's plant": World(isle={"plant": flaws.Filtered}),
}
# `agreement` is promised only in a quiet island, and that plant obeys no limit. A battery that
# runs empty or full is a stir, beside which the other clauses of `safe` apply.
NEVER_QUIET = "cuts", "pauses", "restarts", "spikes"
UNTESTABLE = {
    **dict.fromkeys(("trips a relay", "hunts", "is never ok", "shuns"), NEVER_QUIET),
    **dict.fromkeys(("differs in voltage", "differs in share"), NEVER_QUIET),
    **dict.fromkeys(("overloads at rest", "swells at rest"), (*NEVER_QUIET, "a battery")),
    "cycles": (*NEVER_QUIET, "a user's plant"),
}


def cells(rows, open_bugs):
    def cell(*names):
        miss = pytest.mark.xfail(strict=True, raises=AssertionError, reason=open_bugs.get(names))
        return pytest.param(*names, marks=[miss] if names in open_bugs else [])

    return [cell(a, b) for a in rows for b in NUISANCES if b not in UNTESTABLE.get(a, ())]


def run_of(out, flaw, *worlds):
    isle = island("i", 6)
    tables = {"rounds": 800, "island": [isle], "event": []}
    for world in worlds:
        tables |= world.tables
        tables["event"] += world.events
        isle |= world.isle
        for at, keys in world.buses.items():
            isle["buses"][at] |= keys
    if issubclass(flaw, Controller):
        return record(out, tables, build=flaw)
    return record(out, tables | {"control": {"policy": flaw}})


# The first flaw of each world stands for it.
WORLDS = {repr(world): name for name, (_, world, _) in reversed(FLAWS.items())}.values()
MISSED = {("trusts on a full disk", "a battery"): "shares settle slowly around a frozen converter"}


@pytest.mark.parametrize(("name", "nuisance"), cells(FLAWS, {}))
def test_a_flaw_is_found_as_the_run_goes_on_and_afterwards(tmp_path, name, nuisance):
    flaw, world, clause = FLAWS[name]
    flawed = run_of(tmp_path / "run", flaw, NUISANCES[nuisance], world)
    assert clause in {found for _, found in broken(flawed.judge())}
    (case,) = Archive(flawed.path).cases([])
    assert streamed(case, 5) == judge_island(case)


@pytest.mark.parametrize(("name", "nuisance"), cells(WORLDS, MISSED))
def test_the_sound_controller_passes(tmp_path, name, nuisance):
    verdict = run_of(tmp_path / "run", Controller, NUISANCES[nuisance], FLAWS[name][1]).judge()
    assert (broken(verdict), verdict.inconclusive) == (set(), [])


def test_a_node_that_is_mostly_paused_must_still_commit_its_own_setpoint(tmp_path):
    flaw, _, clause = FLAWS["commits another"]
    flawed = run_of(tmp_path / "run", flaw, during(now_and_then("pause", "i/0", 12, 9)))
    assert ("durable", clause) in broken(flawed.judge())
