"""The seven promises, each read literally. A function yields what breaks its promise."""

from collections.abc import Iterator
from functools import lru_cache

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
    count_lately,
    lately,
    spans,
)
from outside_grid import window
from outside_store import isolations_in, setpoint_in
from scipy.sparse.csgraph import shortest_path

PLAIN_LIES = {"constant", "offset", "ramp", "random", "replay", "two_faced", "garbage"}
FAR = {"voltage": 0.02, "share": 0.15}
LEFT_OUT = [SUSPECT, FAULTY, HIJACKED]
MOST_DROPPED = 8  # a link that connects loses more in a row less than once in a million


def first(isle: Island, wrong: np.ndarray, what: str, size=None) -> Iterator[str]:
    """Name the first round, and the bus or pair, at which a mask is up."""
    if wrong.any():
        r, *who = np.argwhere(wrong)[0]
        names = " of ".join(isle.buses[i] for i in who) or isle.name
        worst = "" if size is None else f", worst {size[wrong].max():.5f}"
        yield f"{what}: {names}, round {r} ({wrong.sum()} rows{worst})"


def spread(values: np.ndarray, high: np.ndarray, low: np.ndarray | None = None) -> np.ndarray:
    """The greatest value among some nodes, less the least among others."""
    least = np.fmin.reduce(np.where(high if low is None else low, values, np.nan), axis=1)
    return np.fmax.reduce(np.where(high, values, np.nan), axis=1) - least


def moved(values: np.ndarray) -> np.ndarray:
    """Whether a value differs from its node's latest earlier one."""
    return abs(values - pd.DataFrame(values).ffill().shift().to_numpy()) > 0


def stirs(isle: Island, still: np.ndarray, what: str) -> Iterator[str]:
    """A node that keeps still moves no setpoint. Its converter may yet take up the last one."""
    setpoint, followed = isle.column["setpoint"], isle.column["followed"]
    changed = abs(np.diff(setpoint, axis=0, prepend=np.nan)) > 0
    yield from first(isle, ~lately(~still, 1) & changed, f"{what} setpoint moves")
    settled = ~lately(~still, 3 if isle.folder.virtual else 10)
    late = (followed == setpoint) & (not isle.folder.virtual)
    yield from first(isle, settled & moved(followed) & ~late, f"{what} converter moves")


def in_range(isle: Island) -> Iterator[str]:
    delayed = isle.delay.any() or isle.scenario["network"]["spike_rate"] > 0
    unknown = ~isle.assumed
    for _, back in spans(~isle.assumed):
        same = all((x[back - 1] == x[back : back + 1]).all() for x in (isle.connects, isle.sound))
        told = same and any(order["round"] == back for order in isle.of("reinstate"))
        grace = 10 * (not isle.folder.virtual) if told else 60 if delayed else 20
        unknown[back : back + grace] = True
    unknown |= lately(np.isnan(isle.voltage).any(axis=1), SETTLE)
    judged = isle.honest & ~lately(~isle.sound, 60) & ~unknown[:, None]
    compromised = lately(~isle.healthy.all(axis=1), SETTLE)[:, None]
    toward_nominal = compromised & lately(~isle.majority, SETTLE)
    for name in FAR:
        sensed = [isle.column[f"sensed_{name}"]]
        if name == "share":
            sensed = [np.where(isle.grid.converts, sensed[0], np.nan), isle.column["asked_share"]]
        sensed = np.hstack([np.where(isle.healthy, values, np.nan) for values in sensed])
        low = window(np.fmin.reduce(sensed, axis=1)).min().to_numpy()
        high = window(np.fmax.reduce(sensed, axis=1)).max().to_numpy()
        if name == "voltage":
            low = np.where(toward_nominal, np.fmin(low, 1), low)
            high = np.where(toward_nominal, np.fmax(high, 1), high)
        out = np.maximum(low - isle.column[f"est_{name}"], isle.column[f"est_{name}"] - high)
        yield from first(isle, judged & (out > 1e-4), f"est_{name} out of range", out)


@lru_cache(1)
def free(isle: Island) -> np.ndarray:
    beside = (isle.connects & isle.healthy[:, None, :]).any(axis=2)
    able = (isle.status == OK) | ~lately(~beside, 49)
    return isle.healthy & isle.commits & isle.running & able & isle.grid.converts


def on_droop_lines(isle: Island) -> np.ndarray:
    """Shares that put the other converters on their droop lines, by Newton's method."""
    grid, share, droop = isle.grid, isle.column["share"], isle.grid.spec["droop"]
    n, others = len(isle.nodes), grid.converts & ~free(isle) & free(isle).any(axis=1)[:, None]
    limited = np.any(grid.at_limit(share), axis=0)
    line = np.where(limited, isle.column["followed"], isle.column["voltage"] + droop * share)

    def above(shares):
        return grid.voltages_if_shared(free(isle), shares)[:, :n] + droop * shares - line

    off, slope = above(share), np.zeros((isle.rounds, n, n))
    for k in np.flatnonzero(others.any(axis=0)):
        slope[:, :, k] = (above(share + 0.01 * np.eye(n)[k]) - off) / 0.01
    for _ in range(8):
        at_floor, at_ceiling = grid.at_limit(share)
        moves = others & ~np.where(off > 0, at_floor, at_ceiling) & (abs(off) >= 0)
        if not (moves & (abs(off) > 1e-6)).any():
            break
        system = np.where(moves[:, :, None] & moves[:, None, :], slope, np.eye(n))
        step = np.linalg.solve(system, np.where(moves, off, 0)[:, :, None])[:, :, 0]
        share = np.clip(share - step, grid.floor, grid.ceiling)
        off = above(share)
    return share


@lru_cache(1)
def overload_or_weak_lines(isle: Island) -> np.ndarray:
    """It must be so with the others where they are, and where a nominal mean would have them."""
    grid, over, weak = isle.grid, True, True
    share = isle.column["share"]
    more = grid.drawn(grid.voltages_if_shared(free(isle), share)).sum(axis=1) - share @ grid.rating
    gives = free(isle) | ~np.any(grid.at_limit(share), axis=0)
    in_place = share + gives * (more / np.maximum(gives @ grid.rating, 1e-6))[:, None]
    for others in (in_place.clip(grid.floor, grid.ceiling), on_droop_lines(isle)):
        voltage = grid.voltages_if_shared(free(isle), others)
        level, shares = grid.shared_equally(free(isle), others, voltage.clip(0.7))
        full = (free(isle) & (abs(shares) > 0.95 * grid.limits["share"])).any(axis=1)
        over &= full | (abs(level) > 1.5)
        weak &= grid.past_limits(voltage, 0.01).any(axis=1)
    return over | weak


def agreement_binds(isle: Island) -> np.ndarray:
    return isle.quiet & isle.assumed & isle.covered & isle.grid.bearable


def agreement(isle: Island) -> Iterator[str]:
    grid, share, n = isle.grid, isle.column["share"], len(isle.nodes)
    judged, slack = agreement_binds(isle), 2 * grid.stir + 1e-12
    hot = isle.quiet[:, None] & (abs(share) >= grid.limits["share"] - 0.03)
    stuck = lately(grid.near(grid.past_limits(isle.voltage, 0.01))[:, :n] | hot, SETTLE)
    outvoted = ~isle.majority & (isle.liars_near >= isle.size)
    for label in np.unique(isle.piece[isle.size > 1]):
        member = (isle.piece == label) & (isle.size > 1) & judged[:, None]
        led = 2 * (member & ~stuck).sum(axis=1, keepdims=True) > n
        for name, among in (("voltage", member), ("share", member & ~outvoted & (led | ~stuck))):
            gap = spread(isle.column[f"est_{name}"], among)
            yield from first(isle, gap > 0.005 + slack, f"est_{name} apart", gap)
        yield from first(isle, member & isle.ran & (isle.status != OK), "not ok")
        member &= isle.assumed_mended[:, None]
        doubted = np.isin(isle.holds, (SUSPECT, FAULTY)) & member[:, :, None] & member[:, None, :]
        yield from first(isle, doubted, "suspect or faulty")
    judged = judged & isle.whole & ~overload_or_weak_lines(isle)
    healthy = np.pad(isle.healthy, ((0, 0), (0, len(isle.buses) - n)))
    hidden = (~grid.near(healthy)[:, :n])[:, grid.converts].mean(axis=1)
    off = abs(isle.column["voltage"][:, grid.converts].mean(axis=1) - 1)
    steers = (
        isle.commits & (isle.size > 1) & grid.converts
    )  # promises 3 and 5 forbid the others to move
    wrong = judged & (steers & isle.healthy).any(axis=1) & (off > 0.01 + 0.1 * hidden + slack)
    yield from first(isle, wrong, "mean voltage off", off)
    limit = 2 * isle.scenario["sensors"]["current_error"] + 0.01
    steers |= could_be_suited(isle, isle.healthy & ~steers & grid.converts, limit)[:, None]
    at_floor, at_ceiling = grid.at_limit(share, 0.01)
    gap = spread(share, isle.healthy & steers & ~at_floor, isle.healthy & steers & ~at_ceiling)
    yield from first(isle, judged & (gap > limit + slack), "true shares apart", gap)


def could_be_suited(isle: Island, frozen: np.ndarray, limit: float) -> np.ndarray:
    """Whether some setpoints of the other converters would set the grid right around these."""
    grid, share, droop = isle.grid, isle.column["share"], isle.grid.spec["droop"]
    if not frozen.any():
        return np.ones(isle.rounds, bool)
    voltage = grid.voltages_if_shared(isle.healthy, share)
    equal = grid.shared_equally(isle.healthy, share, voltage)[1]
    off = isle.column["followed"] - droop * equal - voltage[:, : len(isle.nodes)]
    near = ~(frozen & (abs(off) > 0.01)).any(axis=1) & (spread(off, frozen) <= droop * limit)
    return near & (isle.healthy & ~frozen & grid.converts).any(axis=1)


def hold(isle: Island) -> Iterator[str]:
    setpoint, committed = isle.column["setpoint"], isle.column["committed"]
    usable = isle.audible.transpose(0, 2, 1) & (isle.holds != HIJACKED)
    alone = ~lately(usable.any(axis=2), 20) | ~lately(isle.column["heard"] != 0, 10)
    alone |= ~lately((isle.linked & ~np.isin(isle.holds, (STALE, HIJACKED))).any(axis=2), 20)
    alone[:20] = False
    judged = isle.honest & isle.on_record
    yield from first(isle, judged & alone & (isle.status == OK), "alone but ok")
    holding = judged & (alone | (isle.status == DEGRADED))
    yield from stirs(isle, holding, "a holding")
    unwritten = lately(~isle.prompt & np.isnan(committed), 20)
    unsaved = (setpoint != committed) & (isle.status != JOINING) & ~unwritten
    yield from first(isle, holding & unsaved, "setpoint is not the committed one")


def false_isolations(isle: Island) -> list[dict]:
    return [
        row
        for row in isle.verdicts
        if row["verdict"] == "hijacked" and isle.honest[row["round"], [row["i"], row["j"]]].all()
    ]


def stale(isle: Island) -> Iterator[str]:
    for row in false_isolations(isle):
        yield f"an honest node is hijacked: {row}"
    clean = ~lately(~isle.healthy.all(axis=1), SETTLE + 60)
    for row in isle.verdicts:
        r, i, j = row["round"], row["i"], row["j"]
        late = not isle.connects[max(r - 20, 0) : r + 1, i, j].all()
        if row["verdict"] in ("suspect", "faulty") and clean[r] and late:
            yield f"a late neighbor is blamed: {row}"
    silent = isle.linked & ~lately(isle.audible.transpose(0, 2, 1), 20)
    watching = isle.honest & isle.ran & ~lately(~isle.running, 20)
    due = silent & watching[:, :, None] & ~lately(~isle.healthy, SETTLE)[:, None, :]
    due[:20] = False
    wrong = due & (isle.holds != STALE) & (isle.holds != HIJACKED)
    accusable = lately(~isle.honest, 20).astype(int) @ isle.linked > isle.f
    wrong &= ~(accusable[:, None, :] & (isle.holds == SUSPECT))  # then it is not only silent
    yield from first(isle, wrong, "silent but not stale")


def durable(isle: Island) -> Iterator[str]:
    setpoint, committed = isle.column["setpoint"], isle.column["committed"]
    for row in isle.verdicts:
        if row["verdict"] == "hijacked" and isle.honest[row["round"], row["i"]]:
            synced = row["synced_round"]
            if synced is None or synced > row["round"]:
                yield f"isolated before the sync: {row}"
    excused = ~isle.running | ~isle.commits | (setpoint == committed)
    fresh = lately(moved(committed) | excused, 100)
    fresh[:100] = True
    fresh |= ~lately(moved(setpoint), 100) & lately(~isle.prompt, 100)
    yield from first(isle, isle.honest & isle.ran & ~fresh, "100 rounds without a commit")
    saved = lately(moved(committed) | (setpoint == committed) | ~isle.running | ~isle.honest, 100)
    adrift = moved(setpoint) & ~saved & (count_lately(moved(setpoint), 100) > 100)
    yield from first(isle, adrift, "it moves though it cannot commit")
    yield from stirs(isle, isle.honest & (isle.status == JOINING), "a joining")
    for i in range(len(isle.nodes)):
        yield from lives(isle, i)


def reinstated(isle: Island, j: int, start: int, stop: int) -> bool:
    return any(
        event["i"] == j and start <= event["round"] <= stop for event in isle.of("reinstate")
    )


def lives(isle: Island, i: int) -> Iterator[str]:
    """Follow one node from each row to its next. Any number of crashes may lie between."""
    rows, node = np.flatnonzero(isle.ran[:, i]), isle.nodes[i]
    if not rows.size:
        return
    disks: dict[int, set[str]] = {}  # by the place in `rows` of the first row after the crash
    for who, down, disk in isle.crashes:
        if who == i:
            disks.setdefault(np.searchsorted(rows, down, "right"), set()).add(disk)
    wiped = {k for k, kinds in disks.items() if kinds - {"keep", "unsynced", "measured"}}
    isolated = isle.holds[rows, i] == HIJACKED
    for k, j in np.argwhere(isolated[:-1] & ~isolated[1:]):
        last, back = rows[k : k + 2]
        since = rows[spans(isolated[: k + 1, j])[-1][0]]
        lied = np.flatnonzero(~isle.honest[: since + 1, j]).max(initial=0)
        ordered = reinstated(isle, j, lied, back + SETTLE) or reinstated(isle, i, since, back)
        if ordered or not isle.honest[since : back + 1, i].all():
            continue
        if k + 1 not in wiped:
            yield f"{node} has lost its isolation of {isle.nodes[j]} in round {back}"
        elif never_back(isle, i, j, since, last, back):
            yield f"{node} does not get back its isolation of {isle.nodes[j]} after round {back}"
    for k in disks:
        if not (0 < k < len(rows) and isle.honest[rows[k - 1 : k + 1], i].all()):
            continue
        last, back = rows[k - 1 : k + 1]
        if k in wiped and isle.status[back, i] != JOINING:
            yield f"{node} has lost its disk, but is not joining in round {back}"
        elif k not in wiped and "measured" not in disks[k]:
            began = isle.column["committed"][back, i], isle.column["setpoint"][back, i]
            followed = isle.column["followed"][back - 1 : back + 1, i]
            if not on_disk(isle, i, last, began[0]) or began[1] not in (began[0], *followed):
                yield f"{node} begins from another setpoint in round {back}"
    if isle.honest[-1, i] and len(rows) not in wiped:
        yield from stored(isle, i, rows[-1], len(rows) in disks)


def on_disk(isle: Island, i: int, last: int, value: float | None) -> bool:
    """Whether this is what the node had committed by its last row, or a later setpoint."""
    committed = isle.column["committed"][last, i]
    if np.isnan(committed) or value == committed:
        return True
    setpoints = isle.column["setpoint"][: last + 1, i]
    return value in setpoints[np.flatnonzero(setpoints == committed)[:1].sum() :]


def never_back(isle: Island, i: int, j: int, since: int, last: int, back: int) -> bool:
    """Whether a neighbor surely heard of the isolation, kept it, and could hand it back."""
    after = slice(back, back + 101)
    if after.stop > isle.rounds or last - since < 50 or not isle.prompt[after, i].all():
        return False
    keeper = isle.connects[last - 50 : last, i].all(axis=0) & isle.connects[after, i].all(axis=0)
    keeper &= (isle.honest & isle.prompt)[since : after.stop].all(axis=0)
    for who, down, disk in isle.crashes:
        keeper[who] &= disk in ("keep", "unsynced") or not since <= down < after.stop
    return keeper.any() and not (isle.holds[after, i, j] == HIJACKED).any()


def stored(isle: Island, i: int, last: int, crashed: bool) -> Iterator[str]:
    """The disk itself must hold what the node's last row says."""
    node = isle.nodes[i]
    store = isle.folder.path / "state" / node / "store"
    if crashed and not store.exists() and not isle.folder.run["complete"]:
        return  # it is on a host that was lost
    subjects = isolations_in(store, i, isle.folder.keys["nodes"][node])
    for j in np.flatnonzero(isle.holds[last, i] == HIJACKED):
        if j not in subjects and not isle.honest[-1, j]:
            yield f"the store of {node} lacks its isolation of {isle.nodes[j]}"
    unlogged = not isle.folder.virtual and (crashed or isle.folder.run["interrupted"])
    if not unlogged and not on_disk(isle, i, last, setpoint_in(store)):
        yield f"the store of {node} lacks its committed setpoint"


def deadline(isle: Island, j: int, start: int, rounds: int, allowed, whom) -> Iterator[str]:
    """Each healthy, connected neighbor of node j must reach one of these verdicts in time."""
    for i in whom:
        due = rounds
        if allowed == [HIJACKED]:  # it may wait for two syncs
            due += 2 * isle.brief_sync[start : start + rounds + 1, i].max(initial=0)
        when = slice(start, start + due + 1)
        if when.stop > isle.rounds or not isle.assumed[when].all():
            continue
        reached = np.isin(isle.holds[start:, i, j], allowed)
        bound = isle.healthy[when, i] & isle.connects[when, i, j]
        if allowed == [HIJACKED]:
            bound &= isle.prompt[when, i] | (isle.brief_sync[when, i] > 0)
        if HIJACKED in allowed:  # a reinstatement ends the duty
            bound &= ~isle.healthy[when, j]
        if bound.all() and not reached[: due + 1].any():
            took = f"took {reached.argmax()}" if reached.any() else "never"
            yield f"{isle.nodes[i]} of {isle.nodes[j]} from round {start}, {took}"


def arrival(isle: Island, hijack: dict, i: int, rounds: int) -> int | None:
    """When a lie reached node i. The run's word that none did counts only if it is likely."""
    j, start = hijack["i"], hijack["first_lie"]
    end = min(hijack["until"] or isle.rounds, start + rounds)
    lossless = isle.lossless[start : end : hijack["spec"].get("every", 1), j, i]
    lies = [lie for lie in isle.lies if (lie["event"], lie["i"]) == (hijack["event"], j)]
    came = next((lie["delivered"] for lie in lies if lie["j"] == i), None)
    if came is not None and came < start + rounds:
        return came
    return None if len(lossless) <= MOST_DROPPED and not lossless.any() else start


def liar_caught(isle: Island, hijack: dict) -> Iterator[str]:
    j, start, spec, attack = hijack["i"], hijack["first_lie"], hijack["spec"], hijack["kind"]
    every, options = spec.get("every"), spec.get("options", {})
    if attack in PLAIN_LIES or "spare" in options:
        rounds = 20 + 5 * (every or 0)
        told = [i for i in isle.neighbors(j) if arrival(isle, hijack, i, rounds) is not None]
        late = list(deadline(isle, j, start, rounds, [HIJACKED], told))
        yield from (f"{attack} uncaught: {text}" for text in late[options.get("spare", 0) :])
    if attack == "forge" and (hijack["until"] or isle.rounds) > start + 50:
        truth = {name: isle.column[name][start : start + 51, j] for name in FAR if name in spec}
        if any((abs(spec[name] - truth[name]) > FAR[name]).all() for name in truth):
            for i in isle.neighbors(j):
                if (came := arrival(isle, hijack, i, 50)) is not None:
                    late = deadline(isle, j, came if every else start, 50, LEFT_OUT, [i])
                    yield from (f"forge uncaught: {text}" for text in late)


def sensor_caught(isle: Island, fault: dict) -> Iterator[str]:
    j, start, end, spec = fault["i"], fault["round"], fault["until"], fault["spec"]
    name = {"voltage": "voltage", "current": "share"}.get(spec["sensor"])
    if name is None:
        return
    far = FAR[name] + 3 * isle.scenario["converters"]["droop_error"] * (name == "share")
    off = abs(isle.column[f"sensed_{name}"] - isle.column[name])[:, j] > far
    sheet = isle.scenario["sensors"]
    kw = isle.grid.rating[j] or np.inf
    step = sheet.get("resolution_a", 0) * isle.grid.spec["volts"] / 1000 / kw
    if name == "share" and step >= 2 * sheet["current_noise"]:  # a healthy one may repeat itself
        idle = step / 2 + 4 * sheet["current_noise"]
        idle += sheet["voltage_error"] / isle.grid.spec["droop"]
        off |= (fault["kind"] == "dead") & (abs(isle.column["share"][:, j]) > idle)
    else:
        off |= fault["kind"] == "dead"
    off |= (fault["kind"] == "bias") & (abs(spec.get("size", 0)) > far) & (isle.breaks[:, j] == 1)
    counts = ~np.any(isle.grid.at_limit(isle.column["share"]), axis=0)[:, j]
    counts |= not isle.grid.converts[j]  # a meter has no limit to be at
    for i in isle.neighbors(j):
        for a, b in spans((off & isle.connects[:, i, j] & isle.honest[:, j])[start:end]):
            rounds = np.flatnonzero(counts[start + a : start + b])
            if len(rounds) > 50:
                late = deadline(isle, j, start + a, rounds[50], [FAULTY, HIJACKED], [i])
                yield from (f"{fault['kind']} {name} sensor not faulty: {text}" for text in late)


def island_leaves_out(isle: Island, j: int) -> Iterator[str]:
    screened = isle.scenario["control"]["policy"] == "screened"  # no baseline takes far readings
    accusers = (isle.holds[:, :, j] == HIJACKED) & isle.healthy & isle.running
    for start, stop in spans((accusers.sum(axis=1) > isle.f) & ~isle.honest[:, j]):
        due = start + 50 + 8 * int(np.ceil(isle.delay[start : start + 90].max()))
        when = slice(start, due + 1)
        if due >= stop or not isle.assumed[when].all():
            continue
        steady = (isle.healthy & isle.running & isle.prompt)[when].all(axis=0)
        hops = shortest_path(isle.connects[when].all(axis=0) & np.outer(steady, steady))
        for i in np.flatnonzero(steady & ((hops[accusers[start]] <= 8).sum(axis=0) > isle.f)):
            rows = [row for row in isle.left_out if (row["i"], row["j"]) == (i, j)]
            out = [row["left_out"] for row in rows if row["round"] <= due][-1:] == [True]
            out |= isle.holds[due, i, j] == HIJACKED or not screened
            if (isle.linked[i, j] and isle.holds[due, i, j] not in LEFT_OUT) or not out:
                yield f"{isle.nodes[i]} does not leave {isle.nodes[j]} out by round {due}"


def caught(isle: Island) -> Iterator[str]:
    proven = np.zeros(isle.ran.shape, bool)  # it has done more than give false readings
    for event in isle.of("hijack", "reinstate"):
        if event["do"] == "reinstate":
            proven[event["round"] :, event["i"]] = False
            continue
        options = set(event["spec"].get("options", {}))
        harmless = event["kind"] == "drive" or (event["kind"] == "spoof" and options <= {"flip"})
        proven[event["round"] :, event["i"]] |= not harmless
        if event["first_lie"] is not None and event["first_lie"] < isle.rounds:
            yield from liar_caught(isle, event)
    isolates = np.diff(isle.holds == HIJACKED, axis=0, prepend=False) & (isle.holds == HIJACKED)
    wrong = isolates & isle.honest[:, :, None] & (~isle.honest & ~proven)[:, None]
    yield from first(isle, wrong, "hijacked for its readings alone")
    for event in isle.of("sensor"):
        yield from sensor_caught(isle, event)
    for j in range(len(isle.nodes)):
        yield from island_leaves_out(isle, j)
        for start, stop in spans(isle.healthy[:, j]):
            if start and stop > start + SETTLE:
                late = deadline(isle, j, start, SETTLE, [TRUSTED], isle.neighbors(j))
                yield from (f"not trusted again: {text}" for text in late)


def outside_limits(isle: Island) -> dict[str, np.ndarray]:
    over = isle.honest & (abs(isle.column["share"]) > isle.grid.limits["share"] + 1e-9)
    found = {"share": over, "voltage": isle.grid.past_limits(isle.voltage) & isle.grid.is_bus}
    return {what: out & (np.arange(isle.rounds) >= SETTLE)[:, None] for what, out in found.items()}


def unsafe(isle: Island, out: np.ndarray) -> np.ndarray:
    calm = isle.quiet & (isle.grid.stir <= 0.01) & isle.whole
    return out & (calm[:, None] | (count_lately(out, SETTLE - 1) > 20))


def safe(isle: Island) -> Iterator[str]:
    for what, out in outside_limits(isle).items():
        yield from first(isle, unsafe(isle, out), f"unsafe {what}")


def without_cause(isle: Island) -> Iterator[str]:
    """What the controller promises of promise 7: no incident lacks a cause."""
    grid, share, n = isle.grid, isle.column["share"], len(isle.nodes)
    step = (abs(np.diff(grid.moving, axis=0, prepend=grid.moving[:1])) > 0.05).any(axis=1)
    for event in isle.events:
        if event["do"] in ("trip", "line") or event["kind"] == "drive":
            step |= np.isin(np.arange(isle.rounds), [event["round"], event["until"] or -1])
    at_floor, at_ceiling = grid.at_limit(share)
    for what, out in outside_limits(isle).items():
        if not out.any():
            continue
        cause = overload_or_weak_lines(isle) | lately(step, 3) | ~free(isle).any(axis=1)
        cause = np.repeat(cause[:, None], out.shape[1], axis=1)
        more = share < 0 if what == "share" else isle.column["voltage"] < 1
        cause[:, :n] |= ~free(isle) | np.where(more, at_ceiling, at_floor)
        if what == "voltage":
            room = free(isle) & (abs(share) < 0.95 * grid.limits["share"])
            blind = (free(isle) & ~isle.majority).any(axis=1, keepdims=True)
            cause |= blind & ~grid.near(np.pad(room, ((0, 0), (0, out.shape[1] - n))))
            cause |= lately(~isle.assumed, SETTLE)[:, None]
        yield from first(isle, unsafe(isle, out & ~cause), f"unsafe {what} without a cause")


PROMISES = {
    "range": in_range,
    "agreement": agreement,
    "hold": hold,
    "stale": stale,
    "durable": durable,
    "caught": caught,
    "safe": safe,
}
