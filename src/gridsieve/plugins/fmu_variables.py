"""Which of an FMU's variables stands for which of an island's, and what each of them may be given.

They have the names of the fields of ``Inputs`` and ``Outputs``, with Modelica's indexes:
``voltage_v[1]`` is the first bus's voltage. The rules are those of FMI 2.0, section 2.2.7,
and of FMI 3.0, section 2.4.7.
"""

import math
import re
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from gridsieve.errors import SimulatorError
from gridsieve.plant.custom import Inputs, Outputs, Setup
from gridsieve.plugins.fmu_values import Scalar, Slot, Values, read, scalars
from gridsieve.plugins.plant_inputs import stated_inputs


class _Unit(NamedTuple):
    symbol: str
    spellings: str
    exponents: dict[str, int]  # of the SI's base units


_VOLT = _Unit("V", "v|volts?", {"kg": 1, "m": 2, "s": -3, "A": -1})
_AMPERE = _Unit("A", "a|amps?|amperes?", {"A": 1})
_WATT = _Unit("W", r"w|watts?|v\.?a|j/s", {"kg": 1, "m": 2, "s": -3})
_SIEMENS = _Unit("S", "s|siemens|1/ohm|a/v", {"kg": -1, "m": -2, "s": 3, "A": 2})
_UNITS = {"v": _VOLT, "a": _AMPERE, "w": _WATT, "siemens": _SIEMENS}  # by a field's last word
_BASE_UNITS = ("kg", "m", "s", "A", "K", "mol", "cd")
_PREFIXES = {"": 1.0, "u": 1e-6, "m": 1e-3, "k": 1e3, "K": 1e3, "M": 1e6, "G": 1e9}
_NO_UNIT = (None, "", "1", "-")

_REALS = ("Real", "Float32", "Float64")
_INTEGERS = {f"Int{bits}": range(-(2 ** (bits - 1)), 2 ** (bits - 1)) for bits in (8, 16, 32, 64)}
_INTEGERS |= {f"UInt{bits}": range(2**bits) for bits in (8, 16, 32, 64)}
_INTEGERS["Integer"] = _INTEGERS["Int32"]
_TYPES: dict[str, type] = {"Boolean": bool, "String": str}
_TYPES |= dict.fromkeys(_REALS, float) | dict.fromkeys(_INTEGERS, int)
_OPTIONS = ("names", "parameters")


class _Port(NamedTuple):
    name: str
    slot: Slot
    bounds: tuple[float, float]
    factor: float = 1.0  # with the offset, these turn its values into gridsieve's unit
    offset: float = 0.0

    def put(self, value: float, values: Values) -> None:
        own = self._real(value) if self.slot.kind in _REALS else value
        if values.setdefault(self.slot, own) != own:
            raise SimulatorError(f"the FMU's {self.name} stands for two values, which now differ")

    def _real(self, value: float) -> float:
        """An infinite limit means none, and so the widest that the variable takes."""
        own, (least, most) = (value - self.offset) / self.factor, self.bounds
        nearest = min(max(own, least), most)
        if math.isfinite(own) and not math.isclose(own, nearest):
            _require_within(self.bounds, own, f"the run gives {own:g} to the FMU's {self.name}")
        return nearest


class Variables:
    """Making one refuses a unit, or options, that do not fit the island."""

    def __init__(self, description: Any, setup: Setup) -> None:
        self.start_values: Values = {}  # to be set before its initialization
        self.other_inputs: Values = {}  # and during that
        self._stated = stated_inputs(setup.island)
        self._inputs: dict[str, dict[int, _Port]] = {}  # by field and index
        self._outputs: dict[str, list[_Port]] = {}

        variables = {one.name: one for one in scalars(description)}
        units = {one.name: one.baseUnit for one in description.unitDefinitions}
        names, parameters = (setup.options.get(key, {}) for key in _OPTIONS)
        for key in setup.options.keys() - _OPTIONS:
            raise SimulatorError(f"plant_options has {key!r}; an FMU takes names and parameters")
        for name in {*names.values(), *parameters} - variables.keys():
            raise SimulatorError(f"plant_options names {name!r}, and the FMU has no such variable")
        wanted = {field: _names(field, setup) for field in (*Inputs._fields[1:], *Outputs._fields)}
        for name in set(names).difference(*wanted.values()):
            raise SimulatorError(
                f"plant_options.names has {name!r}, which this island does not have"
            )

        for field, listed in wanted.items():
            found = {name: variables.get(names.get(name, name)) for name in listed}
            if field in Inputs._fields:
                self._add_inputs(field, found, units, parameters)
            elif any(found.values()) or field not in Outputs._field_defaults:
                self._outputs[field] = [_port(field, name, found[name], units) for name in found]
        for name, value in parameters.items():
            scalar = variables[name]
            is_input = scalar.variable.causality == "input"
            values = self.other_inputs if is_input else self.start_values
            values[scalar.slot] = _start_value(scalar, value)

    def _add_inputs(
        self, field: str, found: dict[str, Any], units: dict[str, Any], parameters: dict[str, Any]
    ) -> None:
        self._inputs[field] = {}
        is_needed = field == "setpoint_v"
        for index, (name, scalar) in enumerate(found.items()):
            if scalar is None and not is_needed:
                continue
            port, variable = _port(field, name, scalar, units), scalar.variable
            role = variable.variability, variable.causality
            if port.name in parameters:
                raise SimulatorError(
                    f"plant_options.parameters has {port.name!r}, which the scenario sets"
                )
            if variable.causality == "input" or role == ("tunable", "parameter"):
                self._inputs[field][index] = port
            elif variable.causality == "parameter" and not is_needed:
                port.put(getattr(self._stated, field)[index], self.start_values)
            elif is_needed or port.name != name:
                raise SimulatorError(f"the FMU's {port.name} is a {' '.join(role)}, not an input")

    def inputs(self, inputs: Inputs) -> Values:
        """What it has no input for, it has built in. So that must stay as the island states it."""
        values: Values = {}
        for field, ports in self._inputs.items():
            stated = getattr(self._stated, field)
            for index, value in enumerate(getattr(inputs, field)):
                if index in ports:
                    ports[index].put(value, values)
                elif value != stated[index]:
                    raise SimulatorError(
                        f"the scenario changes {_name(field, index)}, and the FMU has no such input"
                    )
        return values

    def outputs(self, unit: Any) -> Outputs:
        return Outputs(**{field: _read(unit, ports) for field, ports in self._outputs.items()})


def _read(unit: Any, ports: list[_Port]) -> Any:
    values = zip(ports, read(unit, [port.slot for port in ports]), strict=True)
    return [
        value * port.factor + port.offset if port.slot.kind in _REALS else bool(value)
        for port, value in values
    ]


def _name(field: str, index: int) -> str:
    return f"{field}[{index + 1}]"


def _names(field: str, setup: Setup) -> list[str]:
    count = len(setup.island.converters)
    if field in ("closed", "line_a"):
        count = len(setup.island.lines)
    elif "load_" in field or field in ("voltage_v", "lowest_v", "highest_v"):
        count = len(setup.island.buses)
    return [_name(field, index) for index in range(count)]


def _attribute(variable: Any, name: str) -> Any:
    """Its own, or else its declared type's."""
    own = getattr(variable, name)
    return getattr(variable.declaredType, name, None) if own is None else own


def _bounds(variable: Any) -> tuple[float, float]:
    least, most = (_attribute(variable, name) for name in ("min", "max"))
    return -math.inf if least is None else float(least), math.inf if most is None else float(most)


def _require_within(bounds: tuple[float, float], value: float, here: str) -> None:
    least, most = bounds
    if least > -math.inf and not value >= least:
        raise SimulatorError(f"{here}, whose min is {least:g}")
    if most < math.inf and not value <= most:
        raise SimulatorError(f"{here}, whose max is {most:g}")


def _port(field: str, name: str, scalar: Scalar | None, units: dict[str, Any]) -> _Port:
    if scalar is None:
        raise SimulatorError(f"the FMU has no {name}; see plant_options.names")
    ours, variable = _UNITS.get(field.rpartition("_")[2]), scalar.variable
    kinds = _REALS if ours else ("Boolean",)
    port = _Port(scalar.name, scalar.slot, _bounds(variable))
    if variable.type not in kinds:
        raise SimulatorError(f"the FMU's {port.name} is {variable.type}, not {' or '.join(kinds)}")
    if ours is None or (stated := _attribute(variable, "unit")) in _NO_UNIT:
        return port
    base: Any = units.get(stated)
    exponents = {key: power for key in _BASE_UNITS if (power := getattr(base, key, 0))}
    if exponents == ours.exponents:
        return port._replace(factor=base.factor, offset=base.offset)
    spelled = re.fullmatch(f"({'|'.join(_PREFIXES)})(?i:({ours.spellings}) ?(dc)?)", stated)
    if spelled and not exponents:
        return port._replace(factor=_PREFIXES[spelled[1]])
    raise SimulatorError(f"the FMU's {port.name} is in {stated}, and no multiple of {ours.symbol}")


def _start_value(scalar: Scalar, given: object) -> object:
    here, variable = f"plant_options.parameters gives {given!r} to {scalar.name}", scalar.variable
    has_start = variable.initial in ("exact", "approx") or variable.causality == "input"
    if variable.variability == "constant" or not has_start:
        raise SimulatorError(f"{here}, whose value the FMU does not let anybody set")
    if variable.causality == "structuralParameter" or scalar.slot.kind not in _TYPES:
        raise SimulatorError(f"{here}, but a structural or binary one must be set before export")
    value: Any = None
    kind = _TYPES[scalar.slot.kind]
    with suppress(msgspec.ValidationError):
        number = int(given) if isinstance(given, bool) else given
        value = str(given) if kind is str else msgspec.convert(number, kind, strict=False)
    if value is None or (kind is int and value not in _INTEGERS[scalar.slot.kind]):
        raise SimulatorError(f"{here}, which no {variable.type} can hold")
    _require_within(_bounds(variable), value, here)
    items = [int(item.value) for item in getattr(variable.declaredType, "items", ())]
    if items and value not in items:
        raise SimulatorError(f"{here}, which takes one of {items}")
    return value
