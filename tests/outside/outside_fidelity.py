"""Whether the simulator did what the scenario says. A verdict on another run would be worthless."""

from collections.abc import Iterator

import numpy as np
from outside_folder import Island, lately
from outside_promises import first


def currents(isle: Island) -> Iterator[str]:
    """The converters carry what the loads draw. No table has a passive bus's voltage."""
    if len(isle.buses) > len(isle.nodes):
        return
    volts = isle.grid["voltage"] * isle.volts
    rated = np.array([bus["rating_kw"] for bus in isle.buses]) * 1000 / isle.volts
    gap = abs((isle.grid["share"] * rated - isle.drawn(volts)).sum(axis=1)) / rated.sum()
    steps = np.diff(isle.scale, axis=0, prepend=0).any(axis=1)
    judged = ~lately(steps, 1) & (isle.grid["voltage"] > 0.8).all(axis=1)
    yield from first(isle, judged & (gap > 1e-6), "the currents do not add up", gap)
    yield from first(isle, abs(isle.grid["share"]) > 1.5 + 1e-9, "over the current limit")


def sensors(isle: Island) -> Iterator[str]:
    """A bias or a drift has the size that was asked for, and a stuck sensor does not move."""
    sheet = isle.scenario["sensors"]
    for event in isle.of("sensor"):
        spec, i, when = event["spec"], event["i"], slice(event["round"] + 1, event["until"])
        name = {"voltage": "voltage", "current": "share"}.get(spec["sensor"])
        if name is None or isle.breaks[when, i].max(initial=0) != 1:
            continue
        truth, sensed = isle.grid[name][when, i], isle.grid[f"sensed_{name}"][when, i]
        slack = sheet[f"{spec['sensor']}_error"] * abs(truth) + 4 * sheet[f"{spec['sensor']}_noise"]
        size = spec.get("size", 0)
        wrong = {
            "stuck": abs(sensed - sensed[0]) > 0,
            "bias": abs(sensed - truth - size) > slack + 1e-9,
            "drift": abs(sensed - truth - size * np.arange(1, len(truth) + 1))
            > slack + 1.001 * abs(size),
        }
        if np.any(wrong.get(event["kind"], False)):
            yield f"the sensor of {event['node']} is not as event {event['event']} says"


def messages(isle: Island) -> Iterator[str]:
    """Nobody hears over a link that is cut, or too slow, or from a node that is down."""
    could = lately(isle.audible, 11).sum(axis=1)
    yield from first(isle, isle.grid["heard"] > could, "heard what cannot have come")
    weather = isle.scenario["network"]
    if not weather["spike_rate"]:
        sure = ~lately(~(isle.lossless & isle.connects & isle.honest[:, :, None]), 20)
        sure[:20] = False
        yield from first(isle, isle.grid["heard"] < sure.sum(axis=1), "did not hear a neighbor")


def stops(isle: Island) -> Iterator[str]:
    """The converter of a stopped controller keeps its setpoint."""
    followed = isle.grid["followed"]
    moved = abs(np.diff(followed, axis=0, prepend=np.nan)) > 0
    yield from first(isle, moved & ~lately(isle.running, 3), "a stopped node's converter moves")


def fidelity(isle: Island, virtual: bool) -> Iterator[str]:
    yield from (*currents(isle), *sensors(isle), *stops(isle))
    if virtual:
        yield from messages(isle)
