"""The seven promises, each read literally. A function yields what breaks its promise."""

from collections.abc import Iterator

import numpy as np
import pandas as pd
from outside_folder import (
    DEGRADED,
    FAULTY,
    HIJACKED,
    JOINING,
    OK,
    SETTLE,
    STALE,
    SUSPECT,
    TRUSTED,
    Island,
    lately,
    spans,
)
from outside_store import isolations_in

PLAIN_LIES = {"constant", "offset", "ramp", "random", "replay", "two_faced", "garbage"}
FAR = {"voltage": 0.02, "share": 0.15}
MOST_DROPPED = 8  # a link that connects loses more in a row less than once in a million


def first(isle: Island, wrong: np.ndarray, what: str, size=None) -> Iterator[str]:
    """Name the first round, and the node or pair, at which a mask is up."""
    if wrong.any():
        r, *who = np.argwhere(wrong)[0]
        names = " of ".join(isle.nodes[i] for i in who) or isle.name
        worst = "" if size is None else f", worst {size[wrong].max():.5f}"
        yield f"{what}: {names}, round {r} ({wrong.sum()} rows{worst})"


def spread(values: np.ndarray, among: np.ndarray) -> np.ndarray:
    values = np.where(among, values, np.nan)
    return np.fmax.reduce(values, axis=1) - np.fmin.reduce(values, axis=1)


def in_range(isle: Island) -> Iterator[str]:
    judged = isle.healthy & ~lately(~isle.assumed, SETTLE)[:, None]
    for name in FAR:
        sensed = pd.DataFrame(np.where(isle.healthy, isle.grid[f"sensed_{name}"], np.nan))
        low = sensed.min(axis=1).rolling(SETTLE + 1, min_periods=1).min().to_numpy()[:, None]
        high = sensed.max(axis=1).rolling(SETTLE + 1, min_periods=1).max().to_numpy()[:, None]
        out = np.maximum(low - isle.grid[f"est_{name}"], isle.grid[f"est_{name}"] - high)
        yield from first(isle, judged & (out > 1e-4), f"est_{name} out of range", out)


def agreement(isle: Island) -> Iterator[str]:
    judged = isle.quiet & isle.assumed & isle.covered & ~isle.overloaded
    for label in range(isle.piece.max() + 1):
        member = isle.piece == label
        member &= (judged & (member.sum(axis=1) > 1))[:, None]
        for name in FAR:
            gap = spread(isle.grid[f"est_{name}"], member)
            yield from first(isle, gap > 0.005, f"est_{name} apart", gap)
        yield from first(isle, member & isle.ran & (isle.status != OK), "not ok")
        doubted = np.isin(isle.holds, (SUSPECT, FAULTY)) & member[:, :, None] & member[:, None, :]
        yield from first(isle, doubted, "suspect or faulty")
    off = abs(isle.grid["voltage"].mean(axis=1) - 1)
    yield from first(isle, judged & isle.whole & (off > 0.01), "mean voltage off", off)
    gap = spread(isle.grid["share"], isle.healthy)
    limit = 2 * isle.scenario["sensors"]["current_error"] + 0.01
    yield from first(isle, judged & isle.whole & (gap > limit), "true shares apart", gap)


def moved(values: np.ndarray) -> np.ndarray:
    """Whether a value differs from its node's latest earlier one."""
    return abs(values - pd.DataFrame(values).ffill().shift().to_numpy()) > 0


def hold(isle: Island) -> Iterator[str]:
    usable = isle.audible.transpose(0, 2, 1) & (isle.holds != HIJACKED)
    alone = ~lately(usable.any(axis=2), 20)
    alone[:20] = False
    unheard = ~lately(isle.grid["heard"] != 0, 10)
    alone |= ~lately((isle.linked & (isle.holds == TRUSTED)).any(axis=2), 20)
    judged = isle.honest & isle.ran
    yield from first(isle, judged & (alone | unheard) & (isle.status == OK), "alone but ok")
    holding = judged & (alone | (isle.status == DEGRADED))
    still = holding & np.roll(holding, 1, axis=0)
    yield from first(isle, still & moved(isle.grid["setpoint"]), "setpoint moves")
    settled = ~lately(~holding, 5) & isle.healthy
    yield from first(isle, settled & moved(isle.grid["followed"]), "converter moves")
    unsaved = (isle.grid["setpoint"] != isle.grid["committed"]) & (isle.status != JOINING)
    yield from first(isle, holding & unsaved, "setpoint is not the committed one")


def stale(isle: Island) -> Iterator[str]:
    clean = ~lately(~isle.healthy.all(axis=1), SETTLE)
    for row in isle.verdicts:
        r, i, j = row["round"], row["i"], row["j"]
        if not (isle.honest[r, i] and isle.honest[r, j]):
            continue
        blamed = row["verdict"] in ("suspect", "faulty") and clean[r]
        if blamed or row["verdict"] == "hijacked":
            what = f"{row['observer']} of {row['subject']}, round {r} ({row['reason']})"
            yield f"an honest node is {row['verdict']}: {what}"
    silent = isle.linked & ~lately(isle.audible.transpose(0, 2, 1), 20)
    watching = isle.honest & isle.ran & ~lately(~isle.running, 20)
    due = silent & watching[:, :, None] & isle.healthy[:, None, :]
    due[:20] = False
    yield from first(isle, due & (isle.holds != STALE), "silent but not stale")


def durable(isle: Island) -> Iterator[str]:
    setpoint, committed = isle.grid["setpoint"], isle.grid["committed"]
    isolations = [row for row in isle.verdicts if row["verdict"] == "hijacked"]
    for row in isolations:
        if row["synced_round"] is None or row["synced_round"] > row["round"]:
            yield f"isolated before the sync: {row}"
    lapsed = (np.roll(isle.holds, 1, axis=0) == HIJACKED) & (isle.holds != HIJACKED)
    lapsed[0] = False
    intact = isle.honest.copy()
    for event in isle.of("crash"):
        if event["kind"] not in ("keep", "unsynced"):
            intact[event["round"] :, event["i"]] = False
    yield from first(isle, lapsed & intact[:, :, None], "an isolation lapsed")
    stopped = ~isle.running | ~lately(isle.ran, 20)  # by an event, or from outside
    fresh = lately(moved(committed) | stopped | (setpoint == committed), 100)
    fresh[:100] = True
    yield from first(isle, isle.honest & isle.ran & ~fresh, "100 rounds without a commit")
    joining = isle.honest & (isle.status == JOINING)
    waiting = joining & np.roll(joining, 1, axis=0)
    yield from first(isle, waiting & moved(setpoint), "a joining setpoint moves")
    settled = ~lately(~joining & isle.running, 3) & lately(joining, 3) & isle.honest
    yield from first(isle, settled & moved(isle.grid["followed"]), "a joining converter moves")
    for event in isle.of("crash"):
        yield from restart(isle, event, isolations)
    yield from stored(isle)


def stored(isle: Island) -> Iterator[str]:
    """What a node that ran to the end holds isolated must be in its store, with evidence."""
    for i in np.flatnonzero(isle.honest[-1] & isle.ran[-1]):
        notices = isolations_in(isle.path, isle.nodes[i], i)
        for j in np.flatnonzero(isle.holds[-1, i] == HIJACKED):
            if j not in notices:
                yield f"the store of {isle.nodes[i]} lacks its isolation of {isle.nodes[j]}"


def restart(isle: Island, crash: dict, isolations: list[dict]) -> Iterator[str]:
    i, down = crash["i"], crash["round"]
    rows = np.flatnonzero(isle.ran[:, i])
    before, after = rows[rows <= down], rows[rows > down]
    if crash["until"] is None or not after.size or not isle.honest[after[0], i]:
        return
    back, who = after[0], f"{crash['node']} on {crash['kind']}, round {after[0]}"
    kept = crash["kind"] in ("keep", "unsynced")
    if not kept and isle.status[back, i] != JOINING:
        yield f"a lost disk but not joining: {who}"
    if not before.size:
        return
    last = [isle.grid[name][before[-1], i] for name in ("setpoint", "committed", "followed")]
    last.append(isle.grid["followed"][back - 1, i])
    if kept and not np.nanmin(abs(np.array(last) - isle.grid["setpoint"][back, i])) <= 1e-9:
        yield f"a restart begins from another setpoint: {who}"
    mine = [row for row in isolations if row["i"] == i]
    for j, since in {row["j"]: row["round"] for row in mine[::-1] if row["round"] < down}.items():
        again = [row["round"] for row in mine if row["j"] == j and row["round"] > down]
        if kept and back not in again:
            yield f"the isolation of {isle.nodes[j]} is not reloaded: {who}"
        witness = isle.connects[since:down, i].all(axis=0) & isle.honest[-1]
        witness &= isle.connects[back : back + SETTLE, i].all(axis=0)
        witness &= isle.running[since:back].all(axis=0)
        if not again and down - since > 20 and back + SETTLE <= isle.rounds and witness.any():
            yield f"the isolation of {isle.nodes[j]} never comes back: {who}"


def deadline(
    isle: Island, j: int, start: int, rounds: int, allowed, what: str, whom=None
) -> Iterator[str]:
    """Each healthy, connected neighbor of node j must reach one of these verdicts in time."""
    when = slice(start, start + rounds + 1)
    if when.stop > isle.rounds or not isle.assumed[when].all():
        return
    for i in isle.neighbors(j) if whom is None else whom:
        reached = np.isin(isle.holds[start:, i, j], allowed)
        bound = isle.healthy[when, i].all() and isle.connects[when, i, j].all()
        if bound and not reached[: rounds + 1].any():
            took = f"took {reached.argmax()}" if reached.any() else "never"
            yield f"{what}: {isle.nodes[i]} of {isle.nodes[j]} from round {start}, {took}"


def all_dropped(isle: Island, hijack: dict, i: int, rounds: int) -> bool:
    """The run's word that no lie reached node i counts only if its link could lose them all."""
    j, start = hijack["i"], hijack["first_lie"]
    end = min(hijack["until"] or isle.rounds, start + rounds)
    lies = slice(start, end, hijack["spec"].get("every", 1))
    lossless = isle.lossless[lies, j, i]
    return isle.lied_to(j, i) is None and len(lossless) <= MOST_DROPPED and not lossless.any()


def caught(isle: Island) -> Iterator[str]:
    for event in isle.of("hijack"):
        j, start, spec = event["i"], event["first_lie"], event["spec"]
        if start is None:
            continue
        every = spec.get("every", 1)
        if event["kind"] in PLAIN_LIES:
            rounds = 20 + (5 * every if every > 1 else 0)
            told = [i for i in isle.neighbors(j) if not all_dropped(isle, event, i, rounds)]
            what = f"{event['kind']} uncaught"
            yield from deadline(isle, j, start, rounds, [HIJACKED], what, told)
        truth = {name: isle.grid[name][start, j] for name in FAR if name in spec}
        far = any(abs(spec[name] - value) > FAR[name] for name, value in truth.items())
        if event["kind"] == "forge" and far and (event["until"] or isle.rounds) > start + 50:
            out = [HIJACKED, FAULTY, SUSPECT]
            for i in isle.neighbors(j):
                since = start
                if every > 1:  # a lone lie that the network dropped starts no clock
                    arrived = isle.lied_to(j, i)
                    if arrived is None:
                        continue
                    since = arrived if arrived - start >= every else start
                yield from deadline(isle, j, since, 50, out, "forge uncaught", [i])
    for event in isle.of("sensor"):
        j, start, end, spec = event["i"], event["round"], event["until"], event["spec"]
        name = {"voltage": "voltage", "current": "share"}.get(spec["sensor"])
        if name is None:
            continue
        off = abs(isle.grid[f"sensed_{name}"] - isle.grid[name])[:, j] > FAR[name]
        off |= event["kind"] == "dead" or (event["kind"] == "noise" and spec["size"] > FAR[name])
        off |= event["kind"] == "bias" and abs(spec["size"]) > FAR[name]
        what = f"{event['kind']} {spec['sensor']} sensor not faulty"
        for i in isle.neighbors(j):
            for a, b in spans((off & isle.connects[:, i, j] & isle.honest[:, j])[start:end]):
                if b - a > 50:
                    yield from deadline(isle, j, start + a, 50, [FAULTY], what, [i])
        if end is not None and isle.healthy[end : end + SETTLE, j].all():
            yield from deadline(isle, j, end, SETTLE, [TRUSTED], "not trusted again")


def safe(isle: Island) -> Iterator[str]:
    upset = ~isle.whole | ~isle.assumed | isle.overloaded
    upset[[0, *(event["round"] for event in isle.of("load"))]] = True
    judged = isle.healthy & ~lately(upset, SETTLE)[:, None]
    off, share = abs(isle.grid["voltage"] - 1), abs(isle.grid["share"])
    yield from first(isle, judged & (off > 0.05), "unsafe voltage", off)
    yield from first(isle, judged & (share > 1), "unsafe share", share)


PROMISES = {
    "range": in_range,
    "agreement": agreement,
    "hold": hold,
    "stale": stale,
    "durable": durable,
    "caught": caught,
    "safe": safe,
}
