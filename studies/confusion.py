"""One cause at a time, and what the neighbors of its victim make of it."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from gridsieve import api
from gridsieve.scenario.model import Scenario
from studies.trials import KINDS, VERDICTS, WEATHER, Plan, Tables, running, table

ISLANDS = 10  # of each of Tarnvale's four kinds
ONSET = 250
WATCH = 300  # rounds
SENSORS: dict[str, Tables] = {
    "default": {},
    "coarse": {"voltage_error": 0.005, "current_error": 0.01},
}
PROVEN, BROKEN, LATE = ("hijacked",), ("faulty",), ("stale",)
LEFT_OUT = ("suspect", "faulty", "hijacked")
HONEST = VERDICTS[:-1]


class Cause(NamedTuple):
    name: str
    event: Tables
    right: tuple[str, ...]  # the verdicts that name it rightly
    watch: int = WATCH


class Trial(NamedTuple):
    cause: Cause
    sensors: str
    seed: int
    islands: int


class Seen(NamedTuple):
    """Counts of the gravest verdict that each observer reached."""

    scenario: Scenario
    victims: Counter[str]
    bystanders: Counter[str]


def _lie(attack: str, right: tuple[str, ...] = PROVEN, **keys: float) -> Cause:
    name = ", ".join([attack, *(f"{key} {value:g}" for key, value in keys.items())])
    return Cause(name, {"do": "hijack", "attack": attack, **keys}, right)


def _fault(sensor: str, fault: str, right: tuple[str, ...], **size: float) -> Cause:
    name = " ".join([sensor, "sensor", fault, *(f"{value:g}" for value in size.values())])
    return Cause(name, {"do": "sensor", "sensor": sensor, "fault": fault, **size}, right)


def causes(sensors: str) -> Iterator[Cause]:
    """Faults are just above the promised sizes. Coarse sensors get twice those."""
    voltage, share = (0.021, 0.16) if sensors == "default" else (0.042, 0.32)
    yield _lie("constant", share=0.0)
    yield _lie("offset", voltage=1e-6)
    yield _lie("offset", share=0.001, every=7)
    yield _lie("ramp", share=1e-5)
    yield _lie("two_faced", share=0.01)
    yield _lie("replay", age=50)
    yield _lie("random")
    yield _lie("garbage")
    yield _lie("forge", LEFT_OUT, voltage=voltage)
    yield _lie("forge", LEFT_OUT, share=-share)
    for attack in ("frame", "probe", "stealth"):
        yield _lie(attack, VERDICTS)
    for sensor, size in (("voltage", voltage), ("current", share), ("line", share)):
        right = HONEST if sensor == "line" else BROKEN
        yield _fault(sensor, "dead", right)
        yield _fault(sensor, "bias", right, size=size)
        yield _fault(sensor, "bias", right, size=-size)
        yield _fault(sensor, "drift", right, size=size / 200)
        yield _fault(sensor, "noise", right, size=size)
        yield _fault(sensor, "stuck", HONEST)
    yield Cause("link 40 ms slower", {"do": "link", "delay_ms": 40}, VERDICTS[:2])
    yield Cause("link 250 ms slower", {"do": "link", "delay_ms": 250}, LATE)
    yield Cause("link loses 80%", {"do": "link", "loss": 0.8}, VERDICTS[:2])
    yield Cause("crash", {"do": "crash", "until": ONSET + 100}, LATE)
    yield Cause("crash, disk lost", {"do": "crash", "until": ONSET + 100, "disk": "empty"}, LATE)
    yield Cause("pause", {"do": "pause", "until": ONSET + 100}, LATE)
    yield Cause("load step, one bus", {"do": "load", "scale": 3.0}, VERDICTS[:1])
    yield Cause("load step, 8 buses", {"do": "load", "scale": 1.6, "count": 8}, VERDICTS[:1])


def _scenario(trial: Trial) -> Scenario:
    event = {"at": ONSET, "island": "*", "count": 1} | trial.cause.event
    tables: Tables = {
        "name": "-".join([trial.sensors, *trial.cause.name.replace(",", "").split()]),
        "seed": trial.seed,
        "rounds": ONSET + trial.cause.watch + 1,
        "network": WEATHER,
        "sensors": SENSORS[trial.sensors],
        "island": [kind | {"count": trial.islands} for kind in KINDS],
    }
    events = [event]
    if event.get("attack") == "forge":
        # A forger's value is absolute, and here it is meant as a distance from the truth.
        (key,) = {"voltage", "share"} & set(event)
        with running(api.build(tables, rounds=ONSET)) as run:
            rows = run.frame("rounds").query(f"round == {ONSET - 1}")
        levels = rows.groupby(rows.node.str.split("/").str[0])[f"est_{key}"].mean()
        events = [event | {"island": name, key: x + event[key]} for name, x in levels.items()]
    if event.get("fault") == "stuck":  # which is no error until the truth moves
        events.append({"at": ONSET + 20, "do": "load", "island": "*", "scale": 1.4})
    return api.build(tables | {"event": events})


def observe(trial: Trial) -> Seen:
    scenario = _scenario(trial)
    victims = {n for e in scenario.events if e.do == trial.cause.event["do"] for n in e.nodes}
    with running(scenario) as run:
        links, rows = run.frame("links"), run.frame("verdicts")
    gravest = {pair: 0 for a, b in zip(links.a, links.b, strict=True) for pair in ((a, b), (b, a))}
    rows = rows[(rows["round"] >= ONSET) | (rows.verdict == "hijacked")]
    for observer, subject, verdict in zip(rows.observer, rows.subject, rows.verdict, strict=True):
        gravest[observer, subject] = max(gravest[observer, subject], VERDICTS.index(verdict))
    seen = Seen(scenario, Counter(), Counter())
    for (observer, subject), rank in gravest.items():
        if not (observer in victims and trial.cause.event["do"] == "hijack"):
            (seen.victims if subject in victims else seen.bystanders)[VERDICTS[rank]] += 1
    return seen


def _check_honest(plan: Plan, trial: Trial, seen: Seen) -> None:
    false = seen.bystanders["hijacked"]
    if trial.cause.event["do"] != "hijack":
        false += seen.victims["hijacked"]
    if false:
        plan.miss(f"{seen.scenario.name}: {false} false isolations", seen.scenario)


def _wrong(trial: Trial, seen: Seen) -> int:
    return sum(n for verdict, n in seen.victims.items() if verdict not in trial.cause.right)


def study(plan: Plan) -> None:
    """Each cause against the verdict that it gets, with default and with coarse sensors."""
    for sensors in SENSORS:
        trials = [Trial(c, sensors, plan.seed, plan.scaled(ISLANDS)) for c in causes(sensors)]
        rows = []
        for trial, seen in zip(trials, plan.each(observe, trials), strict=True):
            _check_honest(plan, trial, seen)
            if wrong := _wrong(trial, seen):
                plan.miss(f"{seen.scenario.name}: {wrong} neighbors name it wrongly", seen.scenario)
            others = [seen.bystanders[verdict] for verdict in LEFT_OUT]
            counts = [seen.victims[verdict] or "" for verdict in VERDICTS]
            rows.append([trial.cause.name, *counts, " / ".join(map(str, others))])
        others_title = "others suspect / faulty / hijacked"
        table([f"cause, {sensors} sensors", *VERDICTS, others_title], rows)


_VOLTAGES = (0.001, 0.002, 0.003, 0.004, 0.006, 0.008, 0.01, 0.012, 0.015, 0.02, 0.03)
_SHARES = (0.01, 0.02, 0.04, 0.06, 0.08, 0.1, 0.12, 0.15, 0.2, 0.25, 0.3)
_TINY = (1e-15, 1e-12, 1e-9, 1e-6, 1e-3)
# What is varied: the sizes tried, and the one that must be caught with default sensors.
LADDERS = {
    ("offset", "voltage"): (_TINY, _TINY[0]),
    ("offset", "share"): (_TINY, _TINY[0]),
    ("forge", "voltage"): (_VOLTAGES, 0.02),
    ("forge", "share"): (_SHARES, 0.15),
    ("bias", "voltage"): (_VOLTAGES, 0.02),
    ("bias", "current"): (_SHARES, 0.15),
    ("noise", "voltage"): (_VOLTAGES, 0.02),
    ("noise", "current"): (_SHARES, 0.15),
}


def _sized(kind: str, quantity: str, size: float) -> Cause:
    """With the promised deadline for its kind."""
    if kind == "offset":
        return _lie(kind, PROVEN, **{quantity: size})._replace(watch=20)
    if kind == "forge":
        return _lie(kind, LEFT_OUT, **{quantity: size})._replace(watch=50)
    return _fault(quantity, kind, BROKEN, size=size)._replace(watch=50)


def _search(job: tuple[tuple[str, str], Trial]) -> tuple[float, list[tuple[Trial, Seen]]]:
    """Go down the sizes, in both directions, until one neighbor fails to name it in time."""
    (kind, quantity), trial = job
    least, tried = float("inf"), []
    for size in reversed(LADDERS[kind, quantity][0]):
        for sign in (1,) if kind == "noise" else (1, -1):
            trial = trial._replace(cause=_sized(kind, quantity, sign * size))
            tried.append((trial, observe(trial)))
            if _wrong(*tried[-1]):
                return least, tried
        least = size
    return least, tried


def smallest(plan: Plan) -> None:
    """The smallest lies and sensor faults that every neighbor names in the promised time."""
    jobs = [
        (key, Trial(_sized(*key, 1.0), sensors, plan.seed, plan.scaled(ISLANDS)))
        for key in LADDERS
        for sensors in SENSORS
    ]
    rows = {key: [" ".join(key[::-1]), f"{LADDERS[key][1]:g}"] for key in LADDERS}
    for (key, first), (least, tried) in zip(jobs, plan.each(_search, jobs), strict=True):
        for trial, seen in tried:
            _check_honest(plan, trial, seen)
        rows[key].append(f"{least:g}")
        if least > LADDERS[key][1] and (first.sensors == "default" or key[0] == "offset"):
            plan.miss(f"{first.sensors} sensors: {rows[key][0]} from {least:g}", seen.scenario)
    table(["cause", "target", *(f"{sensors} sensors" for sensors in SENSORS)], rows.values())
