"""The relays of converters and lines, as a scenario states them."""

from collections import Counter
from math import ceil, inf
from typing import NamedTuple

from gridsieve.scenario.model import Island, Line

TRIP_AFTER_MS = 100.0


class Relay(NamedTuple):
    """It trips once its current, either way, has stayed above its setting for so long."""

    name: str  # its converter's full name, or those of its line's ends
    bus: str  # the full name of its converter, or of its line's start
    watches: int  # its converter's index, or its line's
    lines: tuple[int, ...]  # that it opens: all between the same two buses. A converter's has none.
    setting_a: float
    after_ms: float | None
    is_cut_out: bool = False  # it acts on its neighbors' isolations, and on no current

    def rounds(self, round_ms: float) -> int:
        after_ms = TRIP_AFTER_MS if self.after_ms is None else self.after_ms
        return max(ceil(round(after_ms / round_ms, 6)), 1)


def relays(island: Island) -> list[Relay]:
    """The overcurrent relays of converters, those of lines, and the cut-outs."""
    found, seen = [], Counter[str]()
    for at, bus in enumerate(island.converters):
        if bus.trip_above and bus.rating_kw:
            name, rated_a = f"{island.name}/{bus.name}", 1000 * bus.rating_kw / island.volts
            found.append(Relay(name, name, at, (), bus.trip_above * rated_a, bus.trip_after_ms))
    for at, line in enumerate(island.lines):
        if line.max_a:
            start = f"{island.name}/{line.start}"
            seen[name := f"{start} to {island.name}/{line.end}"] += 1
            name += f" ({seen[name]})" if seen[name] > 1 else ""
            parallel = tuple(n for n, one in enumerate(island.lines) if _ends(one) == _ends(line))
            found.append(Relay(name, start, at, parallel, line.max_a, line.trip_after_ms))
    if island.trip_isolated_after_ms is not None:
        for at, node in enumerate(island.nodes[: len(island.converters)]):
            found.append(Relay(f"{node} (cut-out)", node, at, (), inf, None, is_cut_out=True))
    return found


def _ends(line: Line) -> set[str]:
    return {line.start, line.end}
