"""An analysis as plain text: a table of the islands, then what is weak and how to mend it."""

from collections.abc import Iterator

from gridsieve.tools.check.result import Analysis, Assumption, IslandAnalysis, Mend, Stage

SHOWN = 6  # names, stages and stretches in one list; the JSON has all of them

HEADINGS = (
    "island",
    "nodes",
    "degree",
    "hops",
    "connectivity",
    "robustness",
    "peak load",
    "voltage margin",
    "split by hijacking",
)

AT_STAKE: dict[Assumption, str] = {
    "neighbors": "range, agreement, caught and safe",
    "minority": "range, agreement, caught and safe",
    "connected": "safe, and agreement between the pieces",
    "disk": "safe, and the grid's part of agreement",
    "unlinked": "safe, and the grid's part of agreement",
    "size": "agreement",
    "span": "agreement",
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
        f"{max((stage.load for stage in island.stages), key=abs):.2f}",
        "none" if tightest is None else f"{tightest.voltage_margin:.4f}",
        split,
    )


def _table(rows: list[tuple[str, ...]]) -> Iterator[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        yield "  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip()


def _mend(mend: Mend) -> str:
    goal = {
        "connectivity": f"stay connected under any {_count(mend.target - 1, 'hijack')}",
        "span": f"span at most {mend.target} hops",
        "robustness": f"be {mend.target}-robust",
    }[mend.goal]
    if mend.target == 1 and mend.goal == "connectivity":
        goal = "be connected"
    proof = (
        "the fewest"
        if len(mend.links) == mend.at_least
        else f"fewer may do, down to {mend.at_least}"
    )
    links = ", ".join(f'["{_bus(a)}", "{_bus(b)}"]' for a, b in mend.links)
    return f"To {goal}, add {_count(len(mend.links), 'link')} ({proof}): {links}"


def _weak_spots(island: IslandAnalysis, analysis: Analysis) -> Iterator[str]:
    f = analysis.f
    if island.splitting_set == []:
        yield f"Its links are in {len(island.split_into)} pieces, which cannot agree."
    elif island.splitting_set and island.connectivity <= 2 * f:
        yield (
            f"{_count(island.connectivity, 'hijack')} ({listing(island.splitting_set)}) would cut "
            f"off {listing(island.split_into[0])}."
        )
    if analysis.policy == "trim" and island.robustness.at_least <= 2 * f:
        doubt = "is not" if island.robustness.at_most <= 2 * f else "may not be"
        yield f"It {doubt} {2 * f + 1}-robust, which `trim` needs to be sure of agreeing."
    if island.unchecked and island.controllers > 1:
        yield (
            f"No line sensor can check {listing(island.unchecked)}: "
            "no line runs from there to another converter's bus."
        )
    for stage in island.stages:
        steady = stage.steady
        if steady is None or steady.voltage_margin < 0:
            continue
        if steady.hot_voltage_margin is None or steady.hot_voltage_margin < 0:
            yield (
                f"From round {stage.round}, lines at the top of line_error would take a converter "
                "outside 0.95 to 1.05."
            )
            break
    for one in island.departures[:SHOWN]:
        yield (
            f"Rounds {one.start} to {one.until - 1}: {one.words}. "
            f"Not promised then: {AT_STAKE[one.assumption]}."
        )
    if len(island.departures) > SHOWN:
        yield f"It leaves an assumption {_count(len(island.departures) - SHOWN, 'more time')}."
    yield from map(_mend, island.mends)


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
        else:
            text += "no steady state with equal shares"
        yield text + "."


def _summary(analysis: Analysis) -> Iterator[str]:
    islands, r = analysis.islands, 2 * analysis.f + 1
    cut = [island.connectivity for island in islands if island.splitting_set is not None]
    if cut:
        yield f"It takes at least {_count(min(cut), 'hijack')} to split an island."
    robust = sum(island.robustness.at_least >= r for island in islands)
    yield (
        f"Shown to be {r}-robust: {robust} of {_count(len(islands), 'island')}. "
        "`trim` needs that; `screened` does not."
    )
    unchecked = sum(len(island.unchecked) for island in islands)
    yield f"Converters that no line sensor can check: {unchecked}."
    # Cuts split islands on purpose, and the promises provide for that.
    outside = [
        island.name
        for island in islands
        if any(one.assumption != "connected" for one in island.departures)
    ]
    if outside:
        yield f"Outside an assumption of the promises at some time: {listing(outside)}."
    else:
        yield "Every island stays inside the promises' assumptions."


def describe(analysis: Analysis) -> str:
    islands = analysis.islands
    controllers = sum(island.controllers for island in islands)
    lines = [
        f"{analysis.scenario} is valid: {_count(len(islands), 'island')}, "
        f"{_count(controllers, 'controller')}, {_count(analysis.events, 'event')}, "
        f"{_count(analysis.rounds, 'round')}, policy {analysis.policy}, f = {analysis.f}.",
        "",
        *_table([HEADINGS, *map(_row, islands)]),
    ]
    for island in islands:
        notes = list(_weak_spots(island, analysis))
        if len(islands) <= SHOWN:
            notes += _stages(island)
        if notes:
            lines += ["", island.name, *(f"  {note}" for note in notes)]
    return "\n".join([*lines, "", *_summary(analysis)])
