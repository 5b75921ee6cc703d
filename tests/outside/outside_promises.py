"""The seven promises, each read literally. A function yields what breaks its promise."""

from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from outside_caught import DRIVES, PLAIN_LIES, caught
from outside_durable import durable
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
from outside_masks import FAR, first, spread, stirs, tries
from scipy.sparse.csgraph import shortest_path

ACCUSE_NOBODY = {*PLAIN_LIES, "forge", "stealth", "probe", "spoof", "breaker", *DRIVES}


def news(isle: Island, back: int) -> np.ndarray:
    """By node: the rounds until it can know what brought the island back inside the assumptions."""
    before, now = isle.connects[back - 1], isle.connects[back]
    healthy, flight = isle.healthy[back], isle.flight[back] * (before | now)
    ways = shortest_path((1 + flight) * (now & np.outer(healthy, healthy)))
    ways = np.minimum(ways, 8 + np.sort(flight, axis=None)[-8:].sum())
    first_sign = np.where(before & ~now, 10, flight * (before != now)).max(axis=0)
    place = healthy & ((before != now).any(axis=0) | (isle.sound[back - 1] != isle.sound[back]))
    ways += first_sign[:, None] + tries((isle.loss[back] * now).max())
    ways += 10 * (not isle.folder.virtual)
    rounds = np.where(shortest_path(now) < np.inf, ways, 0)[place].max(axis=0, initial=0)
    return np.minimum(rounds, 60)


def crossing(isle: Island, back: int, round: int) -> np.ndarray:
    """By node: the rounds that news may take into its piece and across it, up to 11 a hop."""
    bonds = isle.connects[round] & np.outer(isle.healthy[round], isle.healthy[round])
    wary = (isle.holds[back] >= SUSPECT) & isle.healthy[back][:, None]
    seeming = bonds | isle.connects[round] & ~wary & ~wary.T
    widths = [
        [hops[np.ix_(piece, piece)].max() for piece in hops < np.inf]
        for hops in map(shortest_path, (bonds, seeming))
    ]
    through = tries((isle.loss[round] * bonds).max())
    answer = 2 * (through + (isle.flight[round] * isle.linked).max())
    prompt = isle.folder.virtual and (seeming == bonds).all()
    hops = np.max(widths, axis=0)
    return np.minimum(11 * (hops + 1), 20 + answer * hops if prompt else SETTLE) + through


def mended(isle: Island, sensed: list[np.ndarray]) -> Iterator[np.ndarray]:
    """By round and node: the ends of what was read outside the assumptions, while they count."""
    rounds = np.arange(isle.rounds)[:, None]
    for _, back in spans(~isle.assumed_for_range):
        counts, longest = np.zeros_like(isle.healthy), 20  # in which a lone node holds
        for round in range(back, min(back + SETTLE, isle.rounds)):
            longest = np.maximum(longest, crossing(isle, back, round))
            counts[round] = round < back + longest
        for values in sensed:
            read = window(np.where(isle.honest & (rounds < back), values, np.nan))
            for ends, extreme in (read.min(), np.fmin), (read.max(), np.fmax):
                end = extreme.reduce(np.where(isle.healthy, ends, np.nan), axis=1, keepdims=True)
                yield np.where(counts, end, np.nan)


def in_range(isle: Island) -> Iterator[str]:
    judged = isle.healthy & isle.assumed_for_range[:, None]
    for _, back in spans(~isle.assumed_for_range):
        if back < isle.rounds:
            judged[back:] &= np.arange(isle.rounds - back)[:, None] >= news(isle, back)
    for start, until in spans(np.isnan(isle.voltage).any(axis=1)):
        lasting = (one for one in isle.faults if one["round"] < until <= (one["until"] or until))
        dead = {one["i"] for one in lasting if one["kind"] in ("restart", "lost")}
        ages = isle.column["sample_age"][until:]
        reads_back = (ages > np.arange(len(ages))[:, None]).any()
        forgotten = len(dead) == len(isle.nodes) and not reads_back
        judged[start : until + (0 if forgotten else SETTLE)] = False
    compromised = lately(~isle.healthy.all(axis=1), SETTLE)[:, None]
    split = isle.size < isle.healthy.sum(axis=1)[:, None]
    toward_nominal = compromised & lately(~isle.majority & (split | (not isle.robust)), SETTLE)
    for name in FAR:
        sensed = [isle.column[f"sensed_{name}"]]
        if name == "share":
            sensed = [np.where(isle.grid.converts, sensed[0], np.nan), isle.column["asked_share"]]
        followed = [*mended(isle, sensed)]
        for own in map(window, sensed):
            followed += [
                np.where(lately(~isle.sound, 60), end, np.nan) for end in (own.min(), own.max())
            ]
        age = np.nan_to_num(isle.column["sample_age"]).astype(int)
        taken = (np.arange(isle.rounds)[:, None] - age).clip(0), np.arange(len(isle.nodes))
        handed_over = (isle.sound & ~isle.honest)[taken] & (age <= 10)  # across a reinstatement
        sensed.append(np.where(handed_over, sensed[0][taken], np.nan))
        sensed = np.hstack([np.where(isle.healthy, values, np.nan) for values in sensed])
        low = window(np.fmin.reduce(sensed, axis=1)).min().to_numpy()
        high = window(np.fmax.reduce(sensed, axis=1)).max().to_numpy()
        for end in followed:
            low, high = np.fmin(low, end), np.fmax(high, end)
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
    grid, share, droop = isle.grid, isle.column["share"], isle.grid.sheet["droop"]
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
        over &= overloaded(isle, others)
        weak &= grid.past_limits(grid.voltages_if_shared(free(isle), others), 0.01).any(axis=1)
    return over | weak


def overloaded(isle: Island, others: np.ndarray) -> np.ndarray:
    grid = isle.grid
    voltage = grid.voltages_if_shared(free(isle), others)
    level, shares = grid.shared_equally(free(isle), others, voltage.clip(0.7))
    full = (free(isle) & (abs(shares) > 0.95 * grid.limits["share"])).any(axis=1)
    return full | (abs(level) > 1.5)


def agreement_binds(isle: Island) -> np.ndarray:
    """By round: the part of the nodes that it binds while their loads rest."""
    free_to_differ = sum(
        part.during * (part.own & ~(bound(part) & (part.grid.stir <= 0.01)[:, None])).mean(axis=1)
        for part in isle.sections()
    )
    return (1 - free_to_differ) * (isle.quiet & isle.few)


def binds(part: Island) -> np.ndarray:
    settled = part.quiet & ~part.recovering[:, part.inside].any(axis=1)
    return part.during & settled & part.assumed & part.grid.bearable


def bound(part: Island) -> np.ndarray:
    """The same by node. A compromised one counts as its section's healthy ones do."""
    unsure = part.unwatched & part.own
    unsure |= ~part.healthy & unsure.any(axis=1, keepdims=True)
    return binds(part)[:, None] & ~unsure


def agreement(isle: Island) -> Iterator[str]:
    for part in isle.sections():
        yield from agreement_in(part)
    dead = isle.grid.dead[:, : len(isle.nodes)] & (abs(isle.column["voltage"]) < 0.001)
    dark = ~lately(~dead, 50) & isle.healthy & isle.running & (isle.quiet & isle.few)[:, None]
    yield from first(isle, dark & (isle.status == OK), "ok in a dead section")


def agreement_in(isle: Island) -> Iterator[str]:
    grid, share, n = isle.grid, isle.column["share"], len(isle.nodes)
    judged, slack = binds(isle), 2 * grid.stir + 1e-12
    if not judged.any() or not grid.converts.any():
        return
    hot = isle.quiet[:, None] & (abs(share) >= grid.limits["share"] - 0.03)
    stuck = lately(
        grid.near(grid.past_limits(isle.voltage, 0.01) & ~grid.dead)[:, :n] | hot, SETTLE
    )
    outvoted = ~isle.majority & (isle.liars_near >= isle.mates)
    for label in np.unique(isle.piece[isle.size > 1]):
        member = (isle.piece == label) & (isle.size > 1) & bound(isle) & isle.own
        led = 2 * (member & ~stuck).sum(axis=1, keepdims=True) > isle.own.sum()
        for name, among in (("voltage", member), ("share", member & ~outvoted & (led | ~stuck))):
            gap = spread(isle.column[f"est_{name}"], among)
            yield from first(isle, gap > 0.005 + slack, f"est_{name} apart", gap)
        yield from first(isle, member & isle.ran & (isle.status != OK), "not ok")
        member &= isle.assumed_mended[:, None]
        doubted = np.isin(isle.holds, (SUSPECT, FAULTY)) & member[:, :, None] & member[:, None, :]
        if isle.scenario["control"]["policy"] != "screened":
            doubted &= ~isle.tapped.transpose(0, 2, 1)
        yield from first(isle, doubted, "suspect or faulty")
    judged = bound(isle)[:, isle.own].all(axis=1) & isle.whole & ~overload_or_weak_lines(isle)
    healthy = np.pad(isle.healthy, ((0, 0), (0, len(isle.buses) - n)))
    hidden = (~grid.near(healthy)[:, :n])[:, grid.converts].mean(axis=1)
    off = abs(isle.column["voltage"][:, grid.converts].mean(axis=1) - 1)
    steers = (
        isle.commits & (isle.size > 1) & grid.converts
    )  # promises 3 and 5 forbid the others to move
    wrong = judged & (steers & isle.healthy).any(axis=1) & (off > 0.01 + 0.1 * hidden + slack)
    yield from first(isle, wrong, "mean voltage off", off)
    sheet = {key: values[grid.converts] for key, values in grid.sheet.items()}
    blind = 2 * sheet["voltage_noise"] <= sheet["voltage_step"]
    blind &= 2 * sheet["current_noise"] <= sheet["current_step"]
    steps = np.minimum(sheet["current_step"], sheet["voltage_step"] / sheet["droop"])
    limit, error = steps.max(initial=0.01, where=blind), grid.sheet["current_error"]
    steers |= could_be_suited(isle, isle.healthy & ~steers & grid.converts, limit)[:, None]
    steers &= isle.own
    at_floor, at_ceiling = grid.at_limit(share, 0.01)
    highs = np.where(isle.healthy & steers & ~at_floor, share - error, -np.inf)
    lows = np.where(isle.healthy & steers & ~at_ceiling, share + error, np.inf)
    gap = np.fmax.reduce(highs, axis=1) - np.fmin.reduce(lows, axis=1)
    yield from first(isle, judged & (gap > limit + slack), "true shares apart", gap)


def could_be_suited(isle: Island, frozen: np.ndarray, limit: float) -> np.ndarray:
    """Whether some setpoints of the other converters would set the grid right around these."""
    grid, share, droop = isle.grid, isle.column["share"], isle.grid.sheet["droop"]
    if not frozen.any():
        return np.ones(isle.rounds, bool)
    voltage = grid.voltages_if_shared(isle.healthy & isle.own, share)
    equal = grid.shared_equally(isle.healthy, share, voltage)[1]
    off = isle.column["followed"] - droop * equal - voltage[:, : len(isle.nodes)]
    near = ~(frozen & (abs(off) > 0.01)).any(axis=1)
    room = droop * (limit / 2 + grid.sheet["current_error"])
    least = np.where(frozen, off - room, -np.inf).max(axis=1)
    near &= least <= np.where(frozen, off + room, np.inf).min(axis=1)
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
    overtaken, full = np.zeros((2, *setpoint.shape), bool)
    for k in range(len(isle.nodes)):
        for a, b in spans(isle.status[:, k] != OK):
            overtaken[a:b, k] = np.logical_or.accumulate(setpoint[a:b, k] == committed[a:b, k])
            full[a:b, k] = np.logical_or.accumulate(isle.full[a:b, k])
    unwritten = lately(~isle.prompt & (np.isnan(committed) | overtaken & full), 20)
    unsaved = (setpoint != committed) & (isle.status != JOINING) & ~unwritten
    yield from first(isle, holding & unsaved, "setpoint is not the committed one")


def false_isolations(isle: Island) -> list[dict]:
    return [
        row
        for row in isle.verdicts
        if row["verdict"] == "hijacked" and isle.honest[row["round"], [row["i"], row["j"]]].all()
    ]


def seen_healthy(isle: Island, round: int, i: int, j: int) -> bool:
    """Whether j was never compromised, or i has had 200 rounds to hear that it no longer is."""
    mended = max(np.flatnonzero(~isle.healthy[:round, j]), default=-1) + 1
    reach = isle.audible[:, i, j] & isle.audible[:, j, i] & isle.running[:, [i, j]].all(axis=1)
    reach &= ~isle.tapped[:, i, j] & ~isle.tapped[:, j, i]
    return not mended or reach[mended : round + 1].sum() > SETTLE


def stale(isle: Island) -> Iterator[str]:
    for row in false_isolations(isle):
        yield f"an honest node is hijacked: {row}"
    clean = ~lately(~isle.healthy.all(axis=1), SETTLE) & ~lately(~isle.sound.all(axis=1), 260)
    clean &= (isle.grid.stir <= 0.01) & (np.arange(isle.rounds) >= SETTLE)
    changed = isle.tapped.transpose(0, 2, 1)
    believed = ~lately(~changed, 20)
    for name in ("est_voltage", "est_share"):
        believed |= abs(isle.column[name][:, :, None] - isle.column[name][:, None]) > 0.005
    believed &= lately(changed, 10) & (isle.holds == TRUSTED)
    clean &= ~lately(believed.any(axis=(1, 2)), SETTLE)
    innocent, heard = ~lately(~isle.healthy, SETTLE), lately(isle.audible, 10)
    passes = isle.connects | isle.tapped.transpose(0, 2, 1)  # a tap delays nothing on the way back
    rough = lately(~(passes & (isle.loss == 0) & (isle.flight == 0)), 20)
    tapped = lately(isle.deceived, SETTLE)  # then it is not only late, unless nothing comes
    switched = lately(np.diff(isle.grid.closed, axis=0, prepend=isle.grid.closed[:1]), SETTLE).any(
        1
    )
    misled = lately(~isle.assumed_mended, 10)
    for row in isle.verdicts:
        r, i, j, mark = row["round"], row["i"], row["j"], row["verdict"]
        if (
            mark in ("suspect", "faulty")
            and isle.honest[r, i]
            and innocent[r, j]
            and (rough[r, j, i] or switched[r])
        ):
            silent = not heard[r, j, i] and isle.running[max(r - 10, 0) : r + 1, i].all()
            groundless = clean[r] or (not misled[r] and mark == "faulty")
            groundless &= seen_healthy(isle, r, i, j)
            if (groundless and not tapped[r, j, i]) or (silent and not misled[r]):
                yield f"lateness or switching is blamed: {row}"
    reach = isle.audible & isle.audible.transpose(0, 2, 1) & isle.running.all(axis=1)[:, None, None]
    reach &= ~isle.tapped & ~changed
    kept = np.isin(isle.holds, (SUSPECT, FAULTY)) & ~lately(~reach, SETTLE)
    kept &= (clean & isle.quiet)[:, None, None] & rough.transpose(0, 2, 1)
    yield from first(isle, kept, "a late neighbor stays blamed")
    silent = isle.linked & ~lately(isle.audible.transpose(0, 2, 1), 20)
    watching = isle.honest & isle.ran & ~lately(~isle.running, 20)
    due = silent & watching[:, :, None]
    due[:20] = False
    wrong = due & (isle.holds != STALE) & (isle.holds != HIJACKED)
    wrong &= ~lately(~isle.healthy, 20)[:, None, :] | (isle.holds == TRUSTED)
    slanders = np.zeros_like(isle.honest)
    for event in isle.of("hijack", "reinstate"):
        if event["kind"] not in ACCUSE_NOBODY:
            slanders[event["round"] :, event["i"]] = event["do"] == "hijack"
    accusable = lately(slanders, 20).astype(int) @ isle.linked > isle.f
    wrong &= ~(accusable[:, None, :] & (isle.holds == SUSPECT))  # then it is not only silent
    yield from first(isle, wrong, "silent but not stale")


def outside_limits(isle: Island) -> dict[str, np.ndarray]:
    over = isle.honest & (abs(isle.extremes("share")) > isle.grid.limits["share"] + 1e-9).any(
        axis=0
    )
    past = isle.grid.past_limits(isle.extremes("voltage")).any(axis=0) & isle.grid.is_bus
    past &= ~isle.grid.dead | (isle.extremes("voltage")[1] > isle.grid.limits["voltage"][1])
    found = {"share": over, "voltage": past}
    starts = [0, *(fault["until"] or 0 for fault in isle.faults if fault["detail"] == "afresh")]
    started = ~lately(np.isin(np.arange(isle.rounds), starts), SETTLE - 1)
    found = {what: out & started[:, None] for what, out in found.items()}
    return found | {"voltage": found["voltage"] | blackouts(isle)}


def blackouts(isle: Island) -> np.ndarray:
    """A bus that was dead may take a moment to light up."""
    dark = (isle.extremes("voltage")[0] < 0.1) & isle.grid.is_bus
    for bus in np.flatnonzero(dark.any(axis=0)):
        for _, back in spans(isle.grid.dead[:, bus]):
            dark[back:, bus] &= ~np.logical_and.accumulate(dark[back:, bus])
    return dark & ~isle.grid.dead


def unsafe(isle: Island, what: str, out: np.ndarray) -> np.ndarray:
    calm = sum(
        np.outer(part.during & part.whole & part.quiet & (part.grid.stir <= 0.01), part.inside)
        for part in isle.sections()
    )
    never = (calm > 0)[:, : out.shape[1]] | (what == "voltage" and blackouts(isle))
    return out & (never | (count_lately(out, SETTLE - 1) > 20))


def safe(isle: Island) -> Iterator[str]:
    for what, out in outside_limits(isle).items():
        yield from first(isle, unsafe(isle, what, out), f"unsafe {what}")


def without_cause(isle: Island) -> Iterator[str]:
    """What the controller promises of promise 7: no incident lacks a cause."""
    grid = isle.grid
    step = (abs(np.diff(grid.moving, axis=0, prepend=grid.moving[:1])) > 0.05).any(axis=1)
    for event in isle.events:
        if event["do"] in ("trip", "line", "restore") or event["kind"] in {*DRIVES, "spoof"}:
            step |= np.isin(np.arange(isle.rounds), [event["round"], event["until"] or -1])
    for what, out in outside_limits(isle).items():
        caused = np.zeros_like(out)
        for part in isle.sections() if out.any() else ():
            there = np.outer(part.during, part.inside)[:, : out.shape[1]]
            caused |= there & (causes(part, what, out.shape[1]) | lately(step, 3)[:, None])
        yield from first(isle, unsafe(isle, what, out & ~caused), f"unsafe {what} without a cause")


def causes(isle: Island, what: str, width: int) -> np.ndarray:
    grid, share, n = isle.grid, isle.column["share"], len(isle.nodes)
    if not grid.converts.any():
        return np.ones((isle.rounds, width), bool)
    at_floor, at_ceiling = grid.at_limit(share)
    cause = overload_or_weak_lines(isle) | ~free(isle).any(axis=1)
    cause = np.repeat(cause[:, None], width, axis=1)
    more = share < 0 if what == "share" else isle.column["voltage"] < 1
    held = ~free(isle) | np.where(more, at_ceiling, at_floor)
    cause[:, :n] |= held
    if what == "voltage":
        cause |= (held.all(axis=1) & overloaded(isle, on_droop_lines(isle)))[:, None]
        room = free(isle) & (abs(share) < 0.95 * grid.limits["share"])
        blind = (free(isle) & ~isle.majority).any(axis=1, keepdims=True)
        cause |= blind & ~grid.near(np.pad(room, ((0, 0), (0, width - n))))
        cause |= ~isle.assumed[:, None]
    return cause


PROMISES = {
    "range": in_range,
    "agreement": agreement,
    "hold": hold,
    "stale": stale,
    "durable": durable,
    "caught": caught,
    "safe": safe,
}
