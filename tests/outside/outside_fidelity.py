"""Whether the simulator did what the scenario says. A verdict on another run would be worthless."""

from collections.abc import Iterator

import numpy as np
from outside_folder import JOINING, OK, TRUSTED, Island, lately, spans
from outside_grid import STEP, window
from outside_masks import FAR, first, moved


def rows(isle: Island) -> Iterator[str]:
    acting = isle.ran & (isle.status != JOINING)
    for name in ("est_voltage", "est_share"):
        null = np.isnan(isle.column[name])
        wrong = (null & (isle.status == OK)) | (~null & (isle.status == JOINING))
        yield from first(isle, wrong, f"{name} is null, or not, against its status")
    yield from first(isle, acting & np.isnan(isle.column["setpoint"]), "setpoint is null")
    yield from first(isle, ~lately(isle.alive, 1) & isle.ran, "a stopped node ran")
    for row in isle.verdicts:
        if not isle.linked[row["i"], row["j"]]:
            yield f"a verdict on a stranger: {row}"
    if len({(row["round"], row["i"], row["j"]) for row in isle.verdicts}) < len(isle.verdicts):
        yield f"{isle.name} has two verdicts in one round, whose order a reader's sort may lose"
    if isle.folder.virtual:
        yield from first(isle, isle.column["late_ms"] > 0, "late in a virtual run")


def missing(isle: Island) -> Iterator[str]:
    """Rows that no event or measured fault accounts for. They make a run inconclusive."""
    gap = isle.running & ~isle.ran
    no_plant = np.isnan(isle.voltage).any(axis=1)
    if not isle.folder.virtual:
        absent = ~isle.ran & isle.alive
        for i in np.flatnonzero(gap.any(axis=0)):
            for start, stop in spans(absent[:, i]):  # what no fault covers of it counts together
                gap[start:stop, i] &= gap[start:stop, i].sum() > 10
        no_plant &= (isle.running == isle.alive).all(axis=1)
    yield from first(isle, gap, "rows are missing")
    yield from first(isle, no_plant, "plant rows are missing")


def circuit(isle: Island) -> Iterator[str]:
    """The converters carry what the loads draw, within their limits and on their droop lines."""
    grid, share = isle.grid, isle.column["share"]
    gap = abs(share @ grid.rating - grid.drawn(isle.voltage).sum(axis=1)) / grid.rating.sum()
    usual = ((isle.voltage > 0.7) & (isle.voltage < 1.3)).all(axis=1)
    steady, unsettled = np.ones(isle.rounds, bool), 0.0
    if grid.spec.get("dynamics"):  # capacitors and loops have their say, unless all but at rest
        unsettled, state = 0.01, window(np.c_[share, isle.voltage / grid.sheet["droop"].min()], 100)
        steady = ((state.max() - state.min()) < unsettled).all(axis=1).to_numpy()
        steady = steady & (np.arange(isle.rounds) > 100)
    yield from first(
        isle, steady & usual & (gap > 2 * STEP + unsettled), "the currents do not add up", gap
    )
    beyond = np.maximum(grid.floor - share, share - grid.ceiling) - grid.trails
    beyond = np.where(grid.tracks, share * isle.column["voltage"] - grid.ceiling - STEP, beyond)
    yield from first(isle, beyond > STEP, "a converter is beyond its own limit", beyond)
    droop, sheet = grid.sheet["droop"], grid.sheet
    settles = max(20, int(12 * sheet["lag_ms"].max() / isle.scenario["round_ms"]))
    followed = window(np.clip(isle.column["followed"], 0, 2), settles)
    reference = isle.column["voltage"] + droop * share
    off = np.maximum(followed.min() - reference, reference - followed.max()).to_numpy()
    off = off - droop * sheet["droop_error"] * abs(share) - droop * unsettled
    limited = np.any(grid.at_limit(share), axis=0)
    known = ~lately(np.isnan(share), settles)
    yield from first(
        isle, steady[:, None] & known & ~limited & (off > 1e-4), "off the droop line", off
    )
    asked = ~np.isnan(isle.column["asked_share"]) & isle.honest & isle.running & known
    yield from first(isle, asked & ~lately(limited, 20), "asked_share away from a limit")


def false_data(isle: Island, event: dict, key: str, true: np.ndarray) -> np.ndarray:
    """What an event adds to these true values, of which the first is of its first round."""
    spec, seconds = event["spec"], np.arange(len(true)) * isle.scenario["round_ms"] / 1000
    shapes = {"step": np.ones(len(true)), "ramp": seconds, "scale": true}
    shapes["sine"] = np.sin(2 * np.pi * spec.get("hz", 1) * seconds)
    return spec.get(key, 0) * shapes[spec.get("shape", "step")]


def sensors(isle: Island) -> Iterator[str]:
    """A sound sensor keeps to its data sheet, and a broken one is as its event says."""
    sheet = isle.grid.sheet
    for name, sensor in (("voltage", "voltage"), ("share", "current")):
        truth, sensed = isle.column[name], isle.column[f"sensed_{name}"]
        slack = sheet[f"{sensor}_error"] * abs(truth) + 4 * sheet[f"{sensor}_noise"] + 1.1 * STEP
        slack += sheet[f"{sensor}_step"] / 2
        off = isle.sound & (abs(sensed - truth) > slack)
        yield from first(isle, off, f"a sound {sensor} sensor is out of bounds")
        for event in isle.of("sensor"):
            at, size = np.s_[event["round"] : event["until"], event["i"]], event["spec"].get("size")
            if event["spec"]["sensor"] != sensor or isle.breaks[at].max(initial=0) != 1:
                continue
            error = sensed[at] - truth[at]
            wrong = {
                "dead": abs(sensed[at]) > 0,
                "stuck": abs(np.diff(sensed[at])) > 0,
                "bias": abs(error - (size or 0)) > slack[at],
                "drift": abs(error - (size or 0) * np.arange(len(error))) > slack[at],
                "false_data": abs(error - false_data(isle, event, "size", truth[at]))
                > slack[at] * (1 + abs(size or 0)),
            }
            if np.any(wrong.get(event["kind"], False)):
                yield f"the sensor of {event['node']} is not as event {event['event']} says"


def messages(isle: Island) -> Iterator[str]:
    """Nobody hears over a link that is cut, or too slow, or from a node that is down."""
    dated_ahead = lately(isle.audible & ~isle.honest[:, :, None], 20)
    could = (lately(isle.audible, 11 if isle.folder.virtual else 20) | dated_ahead).sum(axis=1)
    yield from first(isle, isle.column["heard"] > could, "heard what cannot have come")
    if isle.folder.virtual and not isle.scenario["network"]["spike_rate"]:
        sure = ~lately(~(isle.lossless & isle.connects & isle.honest[:, :, None]), 20)
        sure[:20] = False
        deaf = (isle.column["heard"] < sure.sum(axis=1)) & isle.honest.all(axis=0)
        for order in isle.of("reinstate"):  # its links get new keys
            deaf[order["round"] : order["round"] + 50] = False
        yield from first(isle, deaf & ~lately(~isle.prompt, 50), "did not hear a neighbor")


def tapped_links(isle: Island) -> Iterator[str]:
    """Under `screened`, what a man in the middle has changed is as good as lost."""
    if isle.scenario["control"]["policy"] != "screened":
        return
    changed = np.zeros_like(isle.tapped)
    for event in isle.of("intercept"):
        when, j = slice(event["round"], event["until"]), event["i"]
        errors = (false_data(isle, event, key, isle.column[f"est_{key}"][when, j]) for key in FAR)
        receivers = [isle.index[b] for a, b in event["spec"]["links"] if a == event["node"]]
        changed[when, j, receivers] |= (sum(map(abs, errors)) > STEP)[:, None]
    due = ~lately(~changed, 20 + int(isle.flight.max())) & isle.honest[:, :, None]
    due &= (isle.honest & isle.ran & ~lately(~isle.running, 20))[:, None, :]
    yield from first(isle, due.transpose(0, 2, 1) & (isle.holds == TRUSTED), "trusts a tapped link")


def actuators(isle: Island) -> Iterator[str]:
    """An attacked converter follows its controller's last setpoint, plus the false data."""
    for event in isle.of("hijack") if isle.folder.virtual else ():
        if event["kind"] == "actuator":
            at = np.s_[event["round"] : event["until"], event["i"]]
            asked, share = isle.column["setpoint"][at], isle.column["sensed_share"][at]
            given = asked + false_data(isle, event, "voltage", asked)
            given += isle.grid.sheet["droop"][event["i"]] * false_data(isle, event, "share", share)
            if (abs(isle.column["followed"][at][1:] - given[:-1].clip(0, 2)) > 2 * STEP).any():
                yield f"the actuator of {event['node']} is not as event {event['event']} says"


def converters(isle: Island) -> Iterator[str]:
    """A stopped controller's converter keeps its setpoint, and `drive` sets it."""
    followed = isle.column["followed"]
    stopped = ~lately(isle.alive | ~isle.running & isle.alive, 3 if isle.folder.virtual else 15)
    yield from first(isle, moved(followed) & stopped, "a stopped node's converter moves")
    spoofed = np.zeros_like(stopped)  # that moves the setpoint too
    for event in isle.of("hijack"):
        spoofed[event["round"] : event["until"], event["i"]] |= event["kind"] == "spoof"
    for event in isle.of("hijack"):
        at = np.s_[event["round"] : event["until"], event["i"]]
        if event["kind"] == "drive" and isle.running[at].all() and len(followed[at]) > 20:
            wanted = event["spec"]["options"]["setpoint"]
            held = (np.isclose(followed[at], wanted, 0, STEP) | lately(spoofed, 2)[at])[20:]
            if not held.all() or event["first_lie"] != event["round"]:
                yield f"the converter of {event['node']} is not as event {event['event']} says"


def fidelity(isle: Island) -> Iterator[str]:
    for part in (rows, circuit, sensors, messages, tapped_links, actuators, converters):
        yield from part(isle)
