"""How far each cell of a live run was from the wall clock, and what held it back."""

from collections.abc import Mapping

from msgspec.structs import replace

from gridsieve.judge import hosts
from gridsieve.judge.attendance import Turnout
from gridsieve.judge.verdict import CellTime
from gridsieve.records.info import RunInfo

_NAMED = 4  # cells in the notes


def times(run: RunInfo, turnouts: Mapping[str, Turnout], round_ms: float) -> list[CellTime]:
    """Of each cell that has islands. ``turnouts`` is by island."""
    found, names = [], [host.name for host in run.hosts]
    only = [run.cell_on(0)] if run.engine == "live" else []
    for cell in run.cells or only:
        own = [host for at, host in enumerate(run.hosts) if at in cell.hosts]
        islands = {name for host in own for name in host.islands} if run.cells else set(turnouts)
        islands = set(cell.islands) or islands
        if not islands:
            continue
        turnout = Turnout()
        for island in islands & turnouts.keys():
            turnout.add(turnouts[island])
        timed = replace(
            hosts.timed_by(run, cell),
            slow_code=[one for one in run.slow_code if one.node.partition("/")[0] in islands],
            overruns={
                n: count for n, count in run.overruns.items() if n.partition("/")[0] in islands
            },
        )
        found.append(
            CellTime(
                hosts=[host.name for host in own],
                islands=len(islands),
                rounds_run=cell.rounds_run,
                waited=cell.waited,
                slowdown=cell.slowdown,
                real_time=turnout.is_real_time(timed, round_ms),
                late_ms=turnout.lateness(),
                held_back_by=cell.behind.cause(names) if cell.behind else "",
            )
        )
    return found


def notes(cells: list[CellTime]) -> list[str]:
    """On those that were not in real time, the worst first, unless the run's pace says it all."""
    slow = [cell for cell in cells if not cell.real_time]
    if len({(cell.slowdown, cell.real_time) for cell in cells}) == 1:
        slow = [cell for cell in slow if cell.held_back_by]
    slow.sort(key=lambda cell: (-cell.slowdown, -(cell.late_ms.max or 0.0)))
    if len(cells) == 1:
        return [f"Time {_words(cell)}." for cell in slow]
    lines = [f"On {', '.join(cell.hosts)}, time {_words(cell)}." for cell in slow[:_NAMED]]
    on_time = sum(cell.real_time for cell in cells)
    return [f"Cells in real time: {on_time} of {len(cells)}.", *lines] if slow else []


def _words(cell: CellTime) -> str:
    if not cell.waited:
        return f"was strict, at slowdown {cell.slowdown:g}"
    cause = f", held back by {cell.held_back_by}" if cell.held_back_by else ""
    behind_s = (cell.late_ms.max or 0.0) / 1000
    return f"was up to {behind_s:,.2f} s behind the wall clock (slowdown {cell.slowdown:g}){cause}"
