"""A profile's values: no unit that a heading states, and no logger's mark of a gap, goes unseen."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from math import isclose

import numpy as np
from numpy.typing import NDArray

from gridsieve.scenario import limits
from gridsieve.scenario.place import shown
from gridsieve.scenario.profile import Profile
from gridsieve.scenario.tables import units
from gridsieve.scenario.tables.table import Table
from gridsieve.scenario.tables.units import KW_IN, Unit

_LEAST_WHOLE_KW = 2  # a `multiply` that makes less of it seems meant to leave a fraction
# What loggers write for a reading that they missed.
_GAP_MARKS = (-99, -99.9, -99.99, -999, -999.9, -999.99, -9999, -9999.9, -99999, -999999, -32768)
_GAP_MARKS_ABOVE = (999, 999.9, 9999, 9999.9, 99999, 999999, 32767, 65535)


@dataclass
class Quantities:
    """Reads a table's columns in its profile's unit."""

    _table: Table
    _profile: Profile
    _unit: str
    _may_have: Collection[str]  # the units that the profile could be given
    _unused: list[int]  # columns, of which one may hold the units
    _is_name: Callable[[str], bool]  # of a bus, which states no unit

    def numbers(self, column: int, quantities: tuple[int, ...]) -> NDArray[np.float64]:
        unit = "%" if self._unit == "scale" else self._unit
        return with_gaps(self._table, column, unit, quantities, self._profile.missing)

    def _stated(self, name: str, column: int, rows: Sequence[int]) -> Unit | None:
        """The unit that the table gives these cells. In a long table, `name` is in bus_column."""
        table, long = self._table, self._profile.bus_column is not None
        heading = table.headings[column]
        own = table.unit(column, "power", "" if self._is_name(heading) else heading)
        beside = table.units_in(self._unused, rows) if long or not own else []
        if len({unit[1:] for unit in beside}) > 1:
            both = " and ".join(unit.name for unit in beside)
            raise (table.place / name).error(f"its rows are in {both}; convert them to one")
        if long and not own and not self._is_name(name):
            own = units.stated(name, "power")
        return beside[0] if beside else own

    def check_unit(
        self, name: str, column: int, rows: Sequence[int], seconds: NDArray[np.float64]
    ) -> None:
        """Do not take for the profile's unit what the table gives in another."""
        table, profile = self._table, self._profile
        if not (stated := self._stated(name, column, rows)) or self._is_meant(stated):
            return
        cause = f"the column {shown(name)} is in {stated.name}"
        if stated.quantity == "unknown":
            cause += ", which is no known unit"
        if stated.quantity == "fraction" and self._unit == "scale":
            if not any("%" in cell for cell in table.texts(column)):
                advice = f"give multiply = {stated.size:g}, or 1 if 1 is the whole"
                raise table.place.error(f"{cause}; {advice}")
        elif profile.unit is not None:
            table.note(f"{cause}, but is read as unit = {shown(profile.unit)} says")
        else:
            advice = self._advice(stated, seconds)
            if profile.multiply or stated.quantity == "unknown":
                advice += f', or unit = "{self._unit}" if it is right as it is'
            raise table.place.error(f"{cause}; give the profile {advice}")

    def _advice(self, stated: Unit, seconds: NDArray[np.float64]) -> str:
        """The keys that read a column in its own unit. They keep the profile's `multiply`."""
        multiply = stated.size * (self._profile.multiply or 1)
        if "kw" not in self._may_have:
            return 'unit = "scale", and the multiply that makes a factor of it'
        if stated.quantity == "power":
            same = [f'unit = "{one}"' for one, kw in KW_IN.items() if isclose(kw, stated.size)]
            return same[0] if same else f'unit = "kw" and multiply = {multiply:g}'
        if stated.quantity == "energy" and (steps := np.diff(np.unique(seconds))).size:
            step = float(np.median(steps))
            return (
                f'unit = "kw" and multiply = {stated.size * 3600 / step:.9g} '
                f"if each value is the energy of {step:g} s, and no running total"
            )
        choices = " or ".join(f'"{one}"' for one in ("kw", "scale") if one in self._may_have)
        return f"a unit, and the multiply that converts it; the unit may be {choices}"

    def _is_meant(self, stated: Unit) -> bool:
        """Whether it is the profile's unit, or `multiply` can be what turns it into that.

        One that is nearer to 1 than to the step between them, as 1.2 for W, is for something else.
        """
        multiply, given, kw = self._profile.multiply, self._profile.unit, KW_IN.get(self._unit)
        if stated.quantity == "fraction":
            if kw is None:
                return stated.size == 1 or multiply is not None
            return bool(multiply and (given or abs(multiply) >= _LEAST_WHOLE_KW * stated.size))
        if kw is None:  # a multiple, or did the user forget that it is the default?
            return multiply is not None and (given is not None or "kw" not in self._may_have)
        if stated.quantity not in ("power", "energy"):
            return multiply is not None
        step = stated.size / kw
        if multiply is None:
            return stated.quantity == "power" and isclose(step, 1) and "va" not in stated.name
        return 0.1 < step < 10 or (multiply > step**0.5) == (step > 1)


def with_gaps(
    table: Table,
    column: int,
    unit: str,
    quantities: tuple[int, ...],
    missing: Sequence[str | float] | None,
) -> NDArray[np.float64]:
    """A column's numbers, with NaN for the marks of gaps. What looks like another is refused."""
    words = [mark for mark in missing or [] if isinstance(mark, str)]
    marks = [mark for mark in missing or [] if not isinstance(mark, str)]
    values = table.numbers(column, unit, quantities, words)
    if marks:
        values = np.where(_is_among(values, marks), np.nan, values)
    for worst in (np.fmin.reduce(values), np.fmax.reduce(values)):
        if abs(worst) > limits.MAGNITUDE:
            cause = f"expected a number within {limits.MAGNITUDE:g} of 0, got {worst:g}"
        elif (
            (missing is None or (words and not marks))
            and _is_among(worst, (*_GAP_MARKS, *_GAP_MARKS_ABOVE))
            and abs(worst) > 3 * np.fmax.reduce(np.abs(values[values != worst]), initial=0)
            and (worst < 0 or (values != worst).any())
        ):
            others = "".join(f'"{word}", ' for word in words)
            cause = (
                f"{worst:g} may mark a missing value; if it does, give the profile missing = "
                f"[{others}{worst:g}], and if not, "
                + ("add a number that never occurs" if words else "missing = []")
            )
        else:
            continue
        raise table.at(int((values == worst).argmax()), column).error(cause)
    return values


def _is_among(values: NDArray[np.float64], marks: Sequence[float]) -> NDArray[np.bool_]:
    """A table may hold the marks in single precision."""
    with np.errstate(over="ignore"):
        return np.isin(values, [*marks, *np.array(marks, np.float32)])
