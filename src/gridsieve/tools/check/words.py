"""An analysis as plain text: a table of the islands, then what is weak and how to mend it."""

import json
from collections import defaultdict
from collections.abc import Iterator

from gridsieve.judge.terms import QUIET
from gridsieve.judge.verdict import Departure
from gridsieve.tools.check.result import (
    Analysis,
    Assumption,
    IslandAnalysis,
    Mend,
    Naming,
    Opening,
    Stage,
    Witnesses,
)

SHOWN = 6  # names, stages and stretches in one list; the JSON has all of them

HEADINGS = (
    "island",
    "nodes",
    "degree",
    "hops",
    "connectivity",
    "robustness",
    "range promise",
    "largest f",
    "false voltage named",
    "peak load",
    "voltage margin",
    "split by hijacking",
)

AT_STAKE: dict[Assumption, str] = {
    "neighbors": "range, agreement and caught, and safe for the buses",
    "minority": "agreement and caught, and safe for the buses",
    "healthy_majority": "range",
    "connected": "agreement between the pieces",
    "disk": "safe, and the grid's part of agreement",
    "unlinked": "safe, and the grid's part of agreement",
    "load": "agreement and safe",
    "steady_state": "safe",
}


def listing(names: list[str]) -> str:
    more = f" and {len(names) - SHOWN} more" if len(names) > SHOWN else ""
    return ", ".join(names[:SHOWN]) + more


def _count(number: int, noun: str) -> str:
    return f"{number} {noun}{'' if number == 1 else 's'}"


def _range(low: int, high: int) -> str:
    return str(low) if low == high else f"{low} to {high}"


def _bus(node: str) -> str:
    return node.partition("/")[2]


def _margin(stage: Stage) -> float:
    return -1.0 if stage.steady is None else stage.steady.voltage_margin


def _converters(island: IslandAnalysis) -> list[Naming]:
    return island.naming[: island.controllers - island.meters]


def _how_many(named: list[bool]) -> str:
    return f"at {sum(named)} of {len(named)}" if named else "-"


def _row(island: IslandAnalysis) -> tuple[str, ...]:
    tightest = min(island.stages, key=_margin).steady
    if island.splitting_set is None:
        split = "(cannot be split)"
    else:
        split = listing([_bus(node) for node in island.splitting_set]) or "(already in pieces)"
    return (
        island.name,
        str(island.controllers),
        _range(*island.degree),
        "-" if island.span is None else str(island.span),
        str(island.connectivity),
        _range(island.robustness.at_least, island.robustness.at_most),
        island.range_promise.replace("_", " "),
        str(island.largest_f),
        _how_many([each.voltage for each in _converters(island)]),
        f"{max((stage.load for stage in island.stages), key=abs):.2f}",
        "none" if tightest is None else f"{tightest.voltage_margin:.4f}",
        split,
    )


def _table(rows: list[tuple[str, ...]]) -> Iterator[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        yield "  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip()


def _quoted(name: str) -> str:
    return json.dumps(name, ensure_ascii=False)


def _pasteable(links: list[tuple[str, str]]) -> str:
    return ", ".join(f"[{_quoted(_bus(a))}, {_quoted(_bus(b))}]" for a, b in links)


def _witnesses(offer: Witnesses) -> Iterator[str]:
    but = f" but {listing(offer.unnamed)}" if offer.unnamed else ""
    yield f"To name it at every converter{but}, add:"
    if offer.meters:
        meters = (f"{{ name = {_quoted(m.name)}, bus = {_quoted(m.bus)} }}" for m in offer.meters)
        yield f"  {_count(len(offer.meters), 'meter')}: {', '.join(meters)}"
    yield f"  {_count(len(offer.links), 'link')}: {_pasteable(offer.links)}"


def _addition(mend: Mend) -> str:
    fewest = len(mend.links) == mend.at_least
    proof = "the fewest" if fewest else f"fewer may do, down to {mend.at_least}"
    return f"add {_count(len(mend.links), 'link')} ({proof}): {_pasteable(mend.links)}"


def _range_promise(island: IslandAnalysis, f: int) -> Iterator[str]:
    if island.range_promise == "full":
        return
    doubt = "not" if island.robustness.at_most <= f else "not shown to be"
    yield (
        "`range` holds only while under half of its nodes are compromised: "
        f"its links are {doubt} {f + 1}-robust."
    )
    if island.range_mend:
        yield f"For the full `range` promise, {_addition(island.range_mend)}"
    elif island.controllers <= 2 * f:
        yield f"No links can mend that at f = {f}, which takes {2 * f + 1} controllers."
    else:
        yield "No links were found that would mend that."


def _mend(mend: Mend, f: int) -> Iterator[str]:
    goal = {
        "connectivity": f"stay connected under any {_count(mend.target - 1, 'hijack')}",
        "span": f"span at most {mend.target} hops",
        "robustness": f"be {mend.target}-robust",
    }[mend.goal]
    if mend.target == 1 and mend.goal == "connectivity":
        goal = "be connected"
    yield f"To {goal}, {_addition(mend)}"
    if mend.needs_f is not None:
        yield f"  The promises cover that many only with f = {mend.needs_f} as well."
    if (sets := mend.exposure) is not None:
        yield (
            f"  At f = {f}, {sets.after} of the {sets.sets} sets of {mend.needs_f} hijacks would "
            f"then void range, agreement and caught, against {sets.before} now."
        )


def _liars(island: IslandAnalysis, f: int) -> Iterator[str]:
    half = (island.controllers + 1) // 2
    if half <= max(f, 1):
        verb = "is" if half == 1 else "are"
        yield (
            f"{_count(half, 'hijack')} {verb} half of the island or more, which voids range, "
            "agreement and caught."
        )
    if island.largest_f < max(f, 1):
        yield (
            f"The largest f that it bears is {island.largest_f}: more hijacks than that can split "
            "the healthy nodes, or leave them no majority."
        )
    if few := [each.node for each in island.naming if not each.plain]:
        yield f"Too few links for the whole island to leave out a proven liar: {listing(few)}."


def _trouble(island: IslandAnalysis) -> str | None:
    """What went wrong when the controllers were tried, if anything did."""
    if (trial := island.stability) is None:
        return None
    loads = f"the loads of round {trial.round}" if trial.round else "the starting loads"
    if trial.settling_rounds is None:
        return f"The loop is NOT stable at {loads}: without any event, it swings or collapses."
    rest = trial.amiss and f"The controllers come to rest at {loads} where {trial.amiss}."
    if island.rehearsal and island.rehearsal.broken:
        return (
            f"Without any attack or fault, its first {island.rehearsal.rounds} rounds break "
            f"{listing(island.rehearsal.broken)}. {rest or 'A run says where and why.'}"
        )
    if rest:
        return rest
    if trial.settling_rounds > QUIET:
        return f"The loop is slow at {loads}: it takes {trial.settling_rounds} rounds to settle."
    return None


def _unforeseen(island: IslandAnalysis) -> list[Departure]:
    """What only its trial run shows, such as a battery that runs empty."""
    foreseen = {one.assumption for one in island.departures}
    left = island.rehearsal.assumptions_left if island.rehearsal else []
    return [one for one in left if one.assumption not in foreseen]


def _untried(island: IslandAnalysis, analysis: Analysis) -> bool:
    """Whether its trial run stopped short of the scenario's end. Then it gets no all-clear."""
    return island.rehearsal is not None and island.rehearsal.rounds < analysis.rounds


def _details(island: IslandAnalysis, analysis: Analysis) -> Iterator[str]:
    """What is told only of a few islands."""
    if few := [each.node for each in _converters(island) if not each.voltage]:
        yield f"A false voltage in signed readings alone could not be named at {listing(few)}."
    if island.witnesses:
        yield from _witnesses(island.witnesses)
    if island.stability and not _trouble(island):
        rounds = _count(island.stability.settling_rounds or 0, "round")
        opening = "At" if _untried(island, analysis) else "The loop is stable: at"
        yield f"{opening} fixed loads, it settles within {rounds} of start-up."
    if island.rehearsal and island.rehearsal.rounds and not island.rehearsal.broken:
        rounds = _count(island.rehearsal.rounds, "round")
        yield f"No promise breaks in its first {rounds} without attacks and faults."
    yield from _stages(island)


def _is_sound(opening: Opening) -> bool:
    return all(section.carries for section in opening.sections) and not opening.poorly_seen


def _opening(opening: Opening, f: int) -> Iterator[str]:
    lines = listing([f"{a} to {b}" for a, b in opening.lines])
    yield f"From round {opening.round}, opening {lines} leaves {len(opening.sections)} sections:"
    for section in opening.sections:
        load = f"its {section.load_kw:.1f} kW in round {section.round}"
        if section.dead:
            fate = f"is DEAD, with no source for {load}"
        elif section.share is None:
            fate = f"CANNOT carry {load}: it has no steady state"
        else:
            can = "can" if section.carries else "CANNOT safely"
            fate = f"{can} carry {load}, at an equal share of {section.share:.3f}"
        yield f"  The section of {listing(section.buses)} {fate}."
    for a, b, count in opening.poorly_seen:
        yield (
            f"  The breaker of {a} to {b} has {_count(count, 'watcher')}. "
            f"It takes {2 * f + 1} to outvote {_count(f, 'liar')}."
        )


def _weak_spots(island: IslandAnalysis, analysis: Analysis) -> Iterator[str]:
    f = analysis.f
    if island.splitting_set == []:
        yield f"Its links are in {len(island.split_into)} pieces, which cannot agree."
    elif len(island.splitting_nodes) > 1:
        yield f"1 hijack would split it, at any of {listing(island.splitting_nodes)}."
    elif island.splitting_set and island.connectivity <= max(2 * f, 1):
        yield (
            f"{_count(island.connectivity, 'hijack')} ({listing(island.splitting_set)}) would cut "
            f"off {listing(island.split_into[0])}."
        )
    yield from _liars(island, f)
    yield from _range_promise(island, f)
    worst = sorted(island.openings, key=_is_sound)[:SHOWN]
    for opening in sorted(worst, key=lambda opening: opening.round):
        yield from _opening(opening, f)
    if len(island.openings) > SHOWN:
        yield f"It splits in {_count(len(island.openings) - SHOWN, 'more way')}; --json has all."
    for over in island.overcurrents[:SHOWN]:
        yield (
            f"In round {over.round}, equal shares put {over.amperes:,.1f} A through {over.part}, "
            f"which TRIPS above {over.limit_a:,.1f} A."
        )
    if trouble := _trouble(island):
        yield trouble
    for left in _unforeseen(island)[:1]:
        yield f"Its trial run leaves an assumption in round {left.start}: {left.words}."
    if island.policy == "trim" and island.robustness.at_least <= 2 * f:
        doubt = "is not" if island.robustness.at_most <= 2 * f else "may not be"
        yield f"It {doubt} {2 * f + 1}-robust, which `trim` needs to be sure of agreeing."
    if island.unchecked and island.controllers > 1:
        yield (
            f"No line sensor can check {listing(island.unchecked)}: "
            "no line runs from there to another converter or a meter."
        )
    for stage in island.stages:
        steady = stage.steady
        if steady is None or steady.voltage_margin < 0:
            continue
        if steady.hot_voltage_margin is None or steady.hot_voltage_margin < 0:
            low, high = analysis.voltage_limits
            yield (
                f"In round {stage.round}, lines at the top of line_error would take a bus "
                f"outside {low:g} to {high:g}."
            )
            break
    for one in island.departures[:SHOWN]:
        yield (
            f"Rounds {one.start} to {one.until - 1}: {one.words}. "
            f"Not promised then: {AT_STAKE[one.assumption]}."
        )
    if len(island.departures) > SHOWN:
        yield f"It leaves an assumption {_count(len(island.departures) - SHOWN, 'more time')}."
    for mend in island.mends:
        yield from _mend(mend, f)


def _stages(island: IslandAnalysis) -> Iterator[str]:
    """The steady states: all of a few, else the first and those with the least voltage margin."""
    first, *later = island.stages
    shown = sorted(sorted(later, key=_margin)[: SHOWN - 1], key=lambda stage: stage.round)
    for stage in [first, *shown]:
        text = f"From round {stage.round}: load {stage.load:.2f}, "
        if steady := stage.steady:
            text += (
                f"equal share {steady.share:.3f}, converters at {steady.lowest.voltage:.4f} to "
                f"{steady.highest.voltage:.4f}, lowest bus {steady.lowest_bus.bus} at "
                f"{steady.lowest_bus.voltage:.4f}"
            )
            if steady.standby_kw is not None:
                text += f", standby sources give {steady.standby_kw:,.1f} kW"
        else:
            text += "no steady state with equal shares"
        yield text + "."


def _summary(analysis: Analysis) -> Iterator[str]:
    islands, r = analysis.islands, 2 * analysis.f + 1
    cut = [island.connectivity for island in islands if island.splitting_set is not None]
    if min(cut, default=0):
        yield f"It takes at least {_count(min(cut), 'hijack')} to split an island."
    robust = sum(island.robustness.at_least >= r for island in islands)
    yield (
        f"Shown to be {r}-robust: {robust} of {_count(len(islands), 'island')}. "
        "Only `trim` needs that."
    )
    unchecked = sum(len(island.unchecked) for island in islands)
    yield f"Converters that no line sensor can check: {unchecked}."
    full = sum(island.range_promise == "full" for island in islands)
    yield (
        f"Shown to be {analysis.f + 1}-robust, for the full `range` promise: "
        f"{full} of {_count(len(islands), 'island')}."
    )
    if halves := [island.name for island in islands if island.range_promise != "full"]:
        yield f"With `range` only while under half are compromised: {', '.join(halves)}."


def _unpromised(island: IslandAnalysis, analysis: Analysis) -> Iterator[str]:
    """Each reason why some promise is not made of this island, or is not kept."""
    hijacks, left = max(analysis.f, 1), {one.assumption for one in _unforeseen(island)}
    left |= {one.assumption for one in island.departures}
    if island.policy != "screened":
        yield "Under another policy than `screened`, which alone makes the promises"
    if island.controllers <= 2 * hijacks:
        yield f"Too small for {_count(hijacks, 'hijack')}"
    if _trouble(island):
        yield "In trouble even without an attack or a fault"
    if not all(map(_is_sound, island.openings)):
        yield "With a section that cannot carry its load, or a breaker that too few nodes see"
    if not island.quiet_rounds:
        yield f"Never {QUIET} rounds past start-up and every fault, so `agreement` is never due"
    if island.stopped:
        yield "With a node down at some time, when shares and mean voltage are not promised"
    if "connected" in left:
        yield "In pieces at some time, which are not promised to agree with each other"
    if left - {"connected"}:
        yield "Outside an assumption of the promises at some time"


def _closing(analysis: Analysis) -> Iterator[str]:
    """It names every island that lacks a promise, however many they are."""
    islands = analysis.islands
    if untried := {
        i.name: why for i in islands if i.rehearsal and (why := i.rehearsal.prevented_by)
    }:
        yield (
            "The trial run in the temporary folder (TMPDIR) is left out for "
            f"{listing([*untried])}: {next(iter(untried.values()))}"
        )
    partly = [i.rehearsal.rounds for i in islands if i.rehearsal and _untried(i, analysis)]
    if partly and not untried:
        yield (
            f"Only the first {partly[0]} of {analysis.rounds} rounds were tried. "
            "Whether the promises hold after them, only a run shows."
        )
    if large := [i.name for i in islands if i.policy == "screened" and i.stability is None]:
        yield f"Too large for the controllers to be tried here: {', '.join(large)}."
    reasons: dict[str, list[str]] = defaultdict(list)
    for island in islands:
        for reason in _unpromised(island, analysis):
            reasons[reason].append(island.name)
    if reasons:
        yield from (f"{reason}: {', '.join(names)}." for reason, names in reasons.items())
    elif partly:
        yield "No load or event takes an island outside an assumption of the promises."
    else:
        yield "Every island stays inside the promises' assumptions."


def describe(analysis: Analysis) -> str:
    islands = analysis.islands
    controllers = sum(island.controllers for island in islands)
    policies = listing(list(dict.fromkeys(island.policy for island in islands)))
    lines = [
        f"{analysis.scenario} is valid: {_count(len(islands), 'island')}, "
        f"{_count(controllers, 'controller')}, {_count(analysis.events, 'event')}, "
        f"{_count(analysis.rounds, 'round')}, policy {policies}, f = {analysis.f}.",
        "",
        *_table([HEADINGS, *map(_row, islands)]),
    ]
    for island in islands:
        notes = list(_weak_spots(island, analysis))
        if len(islands) <= SHOWN:
            notes += _details(island, analysis)
        if notes:
            lines += ["", island.name, *(f"  {note}" for note in notes)]
    return "\n".join([*lines, "", *_summary(analysis), *_closing(analysis)])
