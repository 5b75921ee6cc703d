"""The promise `caught`, read literally."""

from collections.abc import Iterator

import numpy as np
import pyarrow.compute as pc
from outside_folder import (
    FAULTY,
    HIJACKED,
    JOINING,
    SETTLE,
    SUSPECT,
    TRUSTED,
    Island,
    lately,
    spans,
)
from outside_grid import window
from outside_masks import FAR, first, tries
from scipy.sparse.csgraph import shortest_path

PLAIN_LIES = {"constant", "offset", "ramp", "random", "replay", "two_faced", "garbage"}
DRIVES = {"drive", "actuator"}
LEFT_OUT = [SUSPECT, FAULTY, HIJACKED]
AFRESH = "crash", "hijack", "reinstate"  # after which a node may have lost its marks


def binds(isle: Island, i: int, j: int) -> np.ndarray:
    """The rounds in which the clock of node i runs for its neighbor j."""
    return isle.assumed & isle.healthy[:, i] & isle.connects[:, i, j]


def next_of(isle: Island, node: int, after: int, *kinds: str) -> int:
    rounds = [event["round"] for event in isle.of(*kinds) if event["i"] == node]
    rounds += [down for who, down, _ in isle.crashes if who == node and "crash" in kinds]
    return min([isle.rounds, *(round for round in rounds if round > after)])


def deadline(isle: Island, i: int, j: int, start: int, ticks, allowed, rounds) -> Iterator[str]:
    """Node i must give j one of these marks within so many ticks, unless either starts afresh."""
    stop = min(next_of(isle, j, start, "reinstate"), next_of(isle, i, start, *AFRESH))
    marked = np.isin(isle.holds[start:stop, i, j], allowed)
    waiting = ticks[start:stop] & ~np.logical_or.accumulate(marked)
    if (np.cumsum(waiting) > rounds).any():
        took = f"took {marked.argmax()}" if marked.any() else "never"
        yield f"{isle.nodes[i]} of {isle.nodes[j]} from round {start}, {took}"


def delivered(isle: Island, hijack: dict, i: int) -> tuple[np.ndarray, np.ndarray]:
    """When each lie that reached node i was sent, and when it came."""
    if not (isle.folder.path / "arrivals.parquet").exists():
        told = isle.claims(hijack).filter(pc.field("to") == isle.nodes[i])["round"].to_numpy()
        return tuple(np.array([*arrivals(isle, hijack, i, np.sort(told))], int).reshape(-1, 2).T)
    rows = isle.claims(hijack, "arrivals").filter(pc.field("to") == isle.nodes[i])
    return rows["sent"].to_numpy(), rows["round"].to_numpy()


def hears(isle: Island, i: int, j: int) -> np.ndarray:
    """The same as `binds`, but after a gap a message has to get through first.

    A node that joins, and has no estimates yet, has 100 such rounds in which nothing is due.
    """
    rounds, flight = np.arange(isle.rounds), isle.flight[:, j, i].clip(max=10)

    def through(connects: np.ndarray) -> np.ndarray:
        return rounds - np.maximum.accumulate(np.where(connects, -1, rounds)) > flight

    passes, due = through(isle.connects[:, i, j]), np.ones(isle.ran.shape, bool)
    for k in (i, j):
        for a, b in spans(
            (isle.status == JOINING)[:, k] & np.isnan(isle.column["est_share"][:, k])
        ):
            due[a:b, k] = np.cumsum(passes[a:b]) > 100
    return binds(isle, i, j) & due[:, i] & through(isle.connects[:, i, j] & due[:, j])


def arrivals(isle: Island, hijack: dict, i: int, sent: np.ndarray) -> Iterator[tuple[int, int]]:
    """For each life of node i: the round of a lie, and that by which it has surely read one.

    Without a table of arrivals, the run's word that the first lies were dropped counts only as far
    as that is likely.
    """
    j, start, live = hijack["i"], hijack["first_lie"], not isle.folder.virtual
    bound = binds(isle, i, j)
    if (isle.folder.path / "arrivals.parquet").exists():
        left, came = delivered(isle, hijack, i)
        for first_round, stop in spans(bound):
            told = sent[(sent >= first_round) & (sent < stop)]
            read = came[(left >= first_round) & (came + 10 * live < stop)]
            if len(told) and len(read) and read.min() < next_of(isle, i, told[0] - 1, *AFRESH):
                yield told[0], read.min()
        return
    lies = [lie for lie in isle.lies if (lie["event"], lie["i"]) == (hijack["event"], j)]
    came = next((lie["delivered"] for lie in lies if lie["j"] == i), None)
    if came is None and not len(sent):
        sent = np.arange(start, hijack["until"] or isle.rounds, hijack["spec"].get("every", 1))
        sent = sent[sent < isle.rounds] if lies and hijack["kind"] != "spoof" else sent[:0]
    sure = came is not None and not isle.unsure[came : came + 2, j, i].any()
    if sure and bound[start : came + 2 + 10 * live].all():
        yield start, came + 1
    for first_round, stop in spans(bound):
        own = sent[(sent >= max(first_round, start)) & (sent < stop)]
        if len(own) >= (count := tries(isle.loss[first_round:stop, j, i].max())):
            read = own[count - 1] + 1 + int(isle.flight[first_round:stop, j, i].max())
            if read + 10 * live < min(stop, next_of(isle, i, own[0] - 1, *AFRESH)):
                yield own[0], read


def plain_liar_caught(isle: Island, hijack: dict, i: int, sent: np.ndarray) -> Iterator[str]:
    """An isolation can wait for two syncs, and a full disk stops its clock. Its doubt cannot."""
    j, every, live = hijack["i"], hijack["spec"].get("every", 1), not isle.folder.virtual
    rounds, bound = 20 + 5 * every * (every > 1), binds(isle, i, j)
    room = np.isfinite(isle.sync[:, i])
    for start, read in arrivals(isle, hijack, i, sent):
        lost = read - start + 10 * live
        yield from deadline(isle, i, j, start, bound, LEFT_OUT, max(rounds, lost))
        marked = np.append(isle.holds[start:, i, j] == HIJACKED, True).argmax()
        during = slice(max(start - 1, 0), start + marked + 1)
        syncs = 2 * isle.sync[during, i].max(initial=0, where=room[during])
        due = max(rounds, read - start + live + syncs)
        yield from deadline(isle, i, j, start, bound & room, [HIJACKED], due)


def forger_caught(isle: Island, hijack: dict, i: int, claims) -> Iterator[str]:
    """In each life, node i owes a mark from the first forgery that is far off."""
    j, start, spec = hijack["i"], hijack["first_lie"], hijack["spec"]
    end = min(hijack["until"] or isle.rounds, next_of(isle, j, start, "reinstate"))
    off = np.zeros(isle.rounds, bool)
    for name in FAR.keys() & spec.keys():
        reported = isle.column[f"est_{name}"][:, j]
        own = reported.copy()
        if f"honest_{name}" in claims.column_names:
            own[claims["round"].to_numpy()] = claims[f"honest_{name}"].to_numpy()
        own = np.where(np.isnan(reported), isle.column[name][:, j], own)
        off |= abs(spec[name] - own) > FAR[name]
    rounds, bound = np.arange(isle.rounds), binds(isle, i, j)
    sent, came = delivered(isle, hijack, i)
    born = start
    while born < end:
        stop = next_of(isle, i, born, *AFRESH)
        seen = bound & (rounds >= born) & (rounds < min(stop, end))
        read = [
            b for a, b in zip(sent, came, strict=True) if off[a] and seen[a] and bound[a:b].all()
        ]
        if read:
            ticks = bound if 2 * seen.sum() > end - start else seen
            since = (off & seen).argmax()
            due = max(50, ticks[since : min(read)].sum() + 1 + 10 * (not isle.folder.virtual))
            yield from deadline(isle, i, j, since, ticks, LEFT_OUT, due)
            if (off & seen & (isle.holds[:, i, j] == TRUSTED)).sum() > due:
                yield f"{isle.nodes[i]} trusts {isle.nodes[j]} for over {due} rounds of it"
        born = stop


def liar_caught(isle: Island, hijack: dict) -> Iterator[str]:
    attack, spec, claims = hijack["kind"], hijack["spec"], isle.claims(hijack)
    told = isle.neighbors(hijack["i"])
    if (spare := spec.get("options", {}).get("spare")) is not None:
        told = [i for i in told if isle.nodes[i] not in spec["nodes"]][spare:]
    for i in told:
        own, late = claims.filter(pc.field("to") == isle.nodes[i]).sort_by("round"), ()
        if attack in PLAIN_LIES or spare is not None:
            late = plain_liar_caught(isle, hijack, i, own["round"].to_numpy())
        elif attack == "forge":
            late = forger_caught(isle, hijack, i, own)
        yield from (f"{attack} uncaught: {text}" for text in late)


def looks_idle(isle: Island, j: int) -> np.ndarray | bool:
    """Whether a healthy ammeter could read 0 for good, beside this voltmeter and setpoint."""
    sheet = {key: values[j] for key, values in isle.grid.sheet.items()}
    half, droop, share = sheet["current_step"] / 2, sheet["droop"], isle.column["share"][:, j]
    error = window(isle.column["sensed_voltage"][:, j] - isle.column["voltage"][:, j], 49).mean()
    hidden = sheet["voltage_error"] + 6 * sheet["voltage_noise"] / 50**0.5
    shown = abs(share - error[0].to_numpy() / droop) - hidden / droop
    return (sheet["current_noise"] <= half) & (np.minimum(abs(share), shown) <= half)


def contacts_caught(isle: Island) -> Iterator[str]:
    """A dead contact on a converter's only line, while that converter gives much."""
    for fault in isle.of("sensor"):
        j, span = fault["i"], slice(fault["round"], fault["until"])
        if (fault["spec"]["sensor"], fault["kind"]) != ("contact", "dead"):
            continue
        flows = np.zeros(isle.rounds, bool)
        flows[span] = (isle.column["share"][:, j] * isle.grid.rating[j] - isle.grid.load[:, j])[
            span
        ] > 0.25 * isle.grid.rating[j]
        flows &= isle.assumed & (np.sum(np.array(isle.grid.ends) == j) == 1)
        due = ~lately(~(flows[:, None] & isle.connects[:, j] & isle.healthy), 70)
        if (due & (isle.holds[:, :, j] < FAULTY))[70:].any():
            yield f"the contact of {fault['node']} is not faulty"


def sensor_caught(isle: Island, j: int, sensor: str) -> Iterator[str]:
    """The rounds in which it is far off add up, over any gaps of up to 50 in its faults."""
    name = "voltage" if sensor == "voltage" else "share"
    far = FAR[name] + 3 * isle.grid.sheet["droop_error"][j] * (name == "share")
    error = abs(isle.column[f"sensed_{name}"] - isle.column[name])[:, j]
    broken, off = np.zeros((2, isle.rounds), bool)
    for fault in isle.of("sensor"):
        if (fault["i"], fault["spec"]["sensor"]) == (j, sensor):
            when, wrong = slice(fault["round"], fault["until"]), error > far
            if fault["kind"] == "dead":
                wrong |= np.logical_not(name == "share" and looks_idle(isle, j))
            if fault["kind"] in ("bias", "noise") and abs(fault["spec"]["size"]) > far:
                wrong |= isle.breaks[:, j] == 1
            broken[when] = True
            off[when] |= wrong[when]
    counts = ~np.any(isle.grid.at_limit(isle.column["share"]), axis=0)[:, j]
    counts |= not isle.grid.converts[j]  # a meter has no limit to be at
    off &= isle.honest[:, j]
    for a, b in spans(lately(broken & isle.honest[:, j], 50)):
        for i in isle.neighbors(j) if off[a:b].any() else ():
            ticks = counts & off & hears(isle, i, j) & (np.arange(isle.rounds) < b)
            for begins, ends in spans(off[a:b]):  # each long spell is due by itself as well
                own = ticks & ((np.arange(isle.rounds) < a + ends) | (begins == off[a:b].argmax()))
                late = deadline(isle, i, j, a + begins, own, [FAULTY, HIJACKED], 50)
                yield from (f"{name} sensor not faulty: {text}" for text in late)


def island_leaves_out(isle: Island, j: int) -> Iterator[str]:
    screened = isle.scenario["control"]["policy"] == "screened"  # no baseline takes far readings
    accusers = (isle.holds[:, :, j] == HIJACKED) & isle.healthy & isle.running
    for order in isle.of(
        "reinstate"
    ):  # it voids that node's word, even if it is given anew at once
        accusers[order["round"], order["i"]] = False
    mends = np.flatnonzero((isle.connects[1:] & ~isle.connects[:-1]).any(axis=(1, 2))) + 1
    accused = spans((accusers.sum(axis=1) > isle.f) & ~isle.honest[:, j])
    for start, stop in [(at, b) for a, b in accused for at in (a, *mends) if a <= at < b]:
        delays = (isle.delay * isle.connects)[start : start + 90].max(axis=0)
        due = start + 50 + int(np.sort(np.ceil(delays), axis=None)[-8:].sum())
        when = slice(start, due + 1)
        if due >= stop or not isle.assumed[when].all():
            continue
        steady = (isle.healthy & isle.running)[when].all(axis=0)
        hops = shortest_path(isle.connects[when].all(axis=0) & np.outer(steady, steady))
        for i in np.flatnonzero(
            steady & ((hops[accusers[when].all(axis=0)] <= 8).sum(axis=0) > isle.f)
        ):
            rows = [row for row in isle.left_out if (row["i"], row["j"]) == (i, j)]
            out = [row["left_out"] for row in rows if row["round"] <= due][-1:] == [True]
            out |= isle.holds[due, i, j] == HIJACKED or not screened
            if (isle.linked[i, j] and isle.holds[due, i, j] not in LEFT_OUT) or not out:
                yield f"{isle.nodes[i]} does not leave {isle.nodes[j]} out by round {due}"


def caught(isle: Island) -> Iterator[str]:
    proven = np.zeros(isle.ran.shape, bool)  # it has done more than give false readings
    for event in isle.of("hijack", "reinstate"):
        if event["do"] == "reinstate":
            proven[event["round"] :, event["i"]] &= not isle.cleans(event)
            continue
        options = set(event["spec"].get("options", {}))
        harmless = event["kind"] == "drive" or (event["kind"] == "spoof" and options <= {"flip"})
        proven[event["round"] :, event["i"]] |= not harmless
        if event["first_lie"] is not None and event["first_lie"] < isle.rounds:
            yield from liar_caught(isle, event)
    isolates = np.diff(isle.holds == HIJACKED, axis=0, prepend=False) & (isle.holds == HIJACKED)
    wrong = isolates & isle.honest[:, :, None] & (~isle.honest & ~proven)[:, None]
    yield from first(isle, wrong, "hijacked for its readings alone")
    yield from contacts_caught(isle)
    for j, sensor in sorted({(one["i"], one["spec"]["sensor"]) for one in isle.of("sensor")}):
        yield from sensor_caught(isle, j, sensor) if sensor in ("voltage", "current") else ()
    for j in range(len(isle.nodes)):
        yield from island_leaves_out(isle, j)
        for start, stop in spans(isle.healthy[:, j]):
            for i in isle.neighbors(j) if start else ():
                ticks = hears(isle, i, j) & (np.arange(isle.rounds) < stop)
                for since, _ in spans(binds(isle, i, j)[start:stop]):
                    late = deadline(isle, i, j, start + since, ticks, [TRUSTED], SETTLE)
                    yield from (f"not trusted again: {text}" for text in late)
