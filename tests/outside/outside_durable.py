"""The promise `durable`, read literally."""

from collections.abc import Iterator

import numpy as np
from outside_folder import HIJACKED, JOINING, OK, TRUSTED, Island, count_lately, lately, spans
from outside_grid import STEP
from outside_masks import first, moved, stirs, tries
from outside_store import isolations_in, setpoint_in


def durable(isle: Island) -> Iterator[str]:
    setpoint, committed = isle.column["setpoint"], isle.column["committed"]
    wrote = moved(np.where(isle.ran, np.nan_to_num(committed), np.nan))  # the first time too
    for row in isle.verdicts:
        if row["verdict"] == "hijacked" and isle.honest[row["round"], row["i"]]:
            synced = row["synced_round"]
            if synced is None or synced > row["round"]:
                yield f"isolated before the sync: {row}"
    excused = ~isle.running | ~isle.commits | (setpoint == committed)
    moves = moved(np.rint(setpoint / STEP))  # one that stands still may be exact or rounded
    fresh = lately(wrote | excused, 100)
    fresh[:100] = True
    ran, anew = isle.ran.cumsum(axis=0), wrote | excused | (isle.sync > 50)
    fresh |= ~moves & (ran - np.maximum.accumulate(ran * anew) <= 100)
    fresh |= ~lately(moves, 100) & lately(~isle.prompt, 100)
    yield from first(isle, isle.honest & isle.ran & ~fresh, "100 rounds without a commit")
    saved = lately(wrote | (setpoint == committed) | ~isle.running | ~isle.honest, 100)
    adrift = moves & ~saved & (count_lately(moves, 100) > 100)
    yield from first(isle, adrift, "it moves though it cannot commit")
    yield from stirs(isle, isle.honest & (isle.status == JOINING), "a joining")
    for i in range(len(isle.nodes)):
        yield from lives(isle, i)
    for order in isle.of("reinstate"):
        yield from lifted(isle, order)


def reinstated(isle: Island, j: int, start: int, stop: int) -> bool:
    """An order's row has the round in which the last node had it. Others obey when it is due."""
    return any(
        event["i"] == j and start <= event["round"] and event["spec"]["at"] <= stop
        for event in isle.of("reinstate")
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
        ordered = reinstated(isle, j, lied, back + 10 * (not isle.folder.virtual)) or reinstated(
            isle, i, since, back
        )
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
            if np.isnan(followed).any():  # a timely sample may be from before the plant's rows end
                followed = isle.column["followed"][max(back - 10, 0) : back + 1, i]
            waits = np.isnan(began[1]) and not isle.running[back, i]  # for its plant's first sample
            known = waits or began[1] == began[0] or (abs(followed - began[1]) <= STEP / 2).any()
            if not (on_disk(isle, i, last, began[0]) and known):
                yield f"{node} begins from another setpoint in round {back}"
    if isle.honest[-1, i] and len(rows) not in wiped:
        yield from stored(isle, i, rows[-1], len(rows) in disks)


def on_disk(isle: Island, i: int, last: int, value: float | None) -> bool:
    """Whether this is what the node had committed by its last row, or a later setpoint."""
    committed = isle.column["committed"][last, i]
    if np.isnan(committed) or value == committed:
        return True
    setpoints = isle.column["setpoint"][: last + 1, i]
    later = setpoints[np.flatnonzero(abs(setpoints - committed) <= STEP / 2)[:1].sum() :]
    older = value is None or value in isle.column["committed"][:last, i]
    return value in later or (not older and (abs(later - value) <= STEP / 2).any())


def never_back(isle: Island, i: int, j: int, since: int, last: int, back: int) -> bool:
    """Whether a neighbor surely heard of the isolation, kept it, and could hand it back."""
    after = slice(back, back + 101)
    if after.stop > isle.rounds or not isle.prompt[after, i].all():
        return False
    if reinstated(isle, j, back, after.stop) or not isle.honest[after, i].all():
        return False
    keepers = isle.connects[after, i].all(axis=0)
    keepers &= isle.honest[since : after.stop].all(axis=0)
    if not any(heard_of(isle, i, k, since, last, after.stop) for k in np.flatnonzero(keepers)):
        return False
    acts = isle.holds[after, i, j][isle.status[after, i] == OK][:1]
    return not (isle.holds[after, i, j] == HIJACKED).any() or (acts == TRUSTED).any()


def heard_of(isle: Island, i: int, k: int, since: int, last: int, until: int) -> bool:
    """A message has surely got through. To outlast a restart on a kept disk, two syncs more."""
    link = np.s_[since : last + 1, i, k]
    joined = isle.connects[link]
    loss, flight = ((values[link] * joined).max() for values in (isle.loss, isle.flight))
    rounds = tries(loss) + flight + 1 + 20 * (not isle.folder.virtual)
    disks = {disk for who, down, disk in isle.crashes if who == k and since <= down < until}
    storing = 2 * np.ceil(isle.sync[since : last + 1, k].max(initial=1))
    longest = max((stop - start for start, stop in spans(joined)), default=0)
    return disks <= {"keep", "unsynced"} and longest > rounds + (storing if disks else 0)


def lifted(isle: Island, order: dict) -> Iterator[str]:
    j, start = order["i"], order["round"]
    when = slice(start, start + 51)
    if when.stop <= isle.rounds and isle.honest[when, j].all():
        able = (isle.honest & isle.running & isle.ran)[when].all(axis=0)
        for i in np.flatnonzero(able & (isle.holds[when, :, j] == HIJACKED).all(axis=0)):
            yield f"{isle.nodes[i]} still isolates {isle.nodes[j]} after the order of round {start}"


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
