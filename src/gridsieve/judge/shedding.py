"""The load that a compressed run serves only because its relays open in the run's time.

An overload takes some rounds to become a sag, and the sag some more to open a relay. In the
profiles' time that is over at once, but those rounds may stand for minutes of energy.
"""

from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEAR_LIMIT, PHYSICS, Array
from gridsieve.scenario.equipment import SHED_AFTER_MS, round_hours


class _Strain(NamedTuple):
    """A span of rounds that may end with a relay's opening."""

    is_retry: bool  # it began as the relay closed. Such tries fill the same part of any run.
    rounds: int = 0
    served: int = 0  # the sum of what was served in them


class Delays:
    def __init__(self, setting: Setting) -> None:
        settings, island = setting.case.settings, setting.case.island
        self._compress = round_hours(settings, island) * 3_600_000 / settings.round_ms
        self._to_open: dict[int, float] = {}  # in rounds, by point
        for bus in island.buses:
            if bus.shed_below and round(self._compress, 6) > 1:
                after_ms = SHED_AFTER_MS if bus.shed_after_ms is None else bus.shed_after_ms
                at = island.points.index(f"{island.name}/{bus.name}")
                self._to_open[at] = after_ms / settings.round_ms
        self._strains: dict[int, _Strain] = {}  # those that lasted to the end of the last chunk

    def overdue(self, chunk: Chunk, served: Array) -> Array:
        """By new round and point: the part of ``served`` that would have been shed in real time.

        Each span's is booked in the round after it.
        """
        found = np.zeros_like(served)
        if not self._to_open:
            return found
        shed, first = chunk.equipment["shed"] > 0, chunk.new.start
        sags = chunk.forced_sags & (chunk.bus_voltage < chunk.setting.grid.shed_below)
        strained = (sags | _newly_overloaded(chunk)) & ~shed & chunk.bus_present
        opens = shed & ~windows.previous(shed, False)
        rescued = chunk.sections.reduce(np.logical_or, opens, False)
        stated = np.hstack(chunk.stated)
        changes = (stated[1:] != stated[:-1]).any(axis=1)
        relieved = windows.previous(sags, False) & np.append(False, changes)[:, None] & ~rescued
        sheds = opens | relieved  # or it would have, had the sag lasted as long as it stands for
        for at, to_open in self._to_open.items():
            spans, going_on = windows.spans(strained[first:, at]), self._strains.pop(at, None)
            if going_on and not strained[first, at]:
                spans.insert(0, (0, 0))
            for start, stop in spans:
                is_retry = first + start > 0 and bool(shed[first + start - 1, at])
                before = going_on if going_on and start == 0 else _Strain(is_retry)
                total = before.served + int(served[start:stop, at].sum())
                strain = _Strain(before.is_retry, before.rounds + stop - start, total)
                if stop == len(served):
                    self._strains[at] = strain
                elif not strain.is_retry and sheds[first + stop, at]:
                    delay = max(strain.rounds, to_open) / self._compress
                    found[stop, at] = total * max(1 - delay / strain.rounds, 0)
        return found


def _newly_overloaded(chunk: Chunk) -> Array:
    """Where the controllers are still lowering the voltage to spare a section's converters."""
    most = np.minimum(chunk.loads.conditions.max_share, chunk.setting.case.settings.limits.share)
    over_kw = (chunk.share - most * (1 + NEAR_LIMIT)) * chunk.setting.grid.rating_kw
    overloaded = chunk.sections.reduce(np.add, over_kw, 0.0) > 0
    return np.asarray(overloaded & (windows.streak(overloaded) <= PHYSICS))
