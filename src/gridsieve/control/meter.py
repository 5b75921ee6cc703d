"""A meter's check of its own voltmeter: of two ends that come to disagree, it blames who moved.

A meter has no droop line, and often too few far ends to outvote it. This is a guess, which a liar
can mislead by hiding a lasting move of its bus. So it makes the meter `faulty`, but is not signed:
no board leaves anybody out for it.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.params import FREE_ROUNDS, NEVER, NEWS_VOLTAGE
from gridsieve.control.site import Grid

_PASSING_ROUNDS: Final = FREE_ROUNDS // 2  # in which the island undoes the sag of a load step


@final
class MeterCheck:
    def __init__(self, grid: Grid) -> None:
        self._room = max(2.0 * grid.accuracy.voltage_tolerance(1.0), NEWS_VOLTAGE)
        # By far end:
        self._agreed: dict[int, tuple[int, float, float]] = {}  # when, and both voltages
        self._moved: dict[int, tuple[int, float]] = {}  # when this one alone did, and from where
        self._failed_at: i64 = NEVER

    def agree(self, node: i64, date: i64, near: float, far: float) -> None:
        self._agreed[node] = date, near, far

    def disagree(self, node: i64, date: i64, near: float, far: float) -> None:
        """The first clear answer stands until they agree again, whatever the loads do next."""
        if node in self._agreed:
            before, near_before, far_before = self._agreed[node]
            mine, theirs = abs(near - near_before), abs(far - far_before)
            if theirs > mine + self._room or far == far_before:  # it moved, or it may be stuck
                self.forget(node)
            elif date > before and mine > 2.0 * theirs + self._room:
                self._moved.setdefault(node, (date, near_before))
                del self._agreed[node]

    def forget(self, node: i64) -> None:
        """The fault is at that end."""
        self._agreed.pop(node, None)
        self._moved.pop(node, None)

    def fails(self, round: i64, voltage: float) -> bool:
        for node, (date, before) in list(self._moved.items()) if self._moved else []:
            if round - date >= _PASSING_ROUNDS:
                borne_out = any(each[0] > date for each in self._agreed.values())
                if abs(voltage - before) > self._room + NEWS_VOLTAGE and not borne_out:
                    self._failed_at = round
                if node in self._agreed:
                    del self._moved[node]
        return round - self._failed_at < _PASSING_ROUNDS + FREE_ROUNDS
