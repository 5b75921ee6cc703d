"""The ``[rig]`` table: which register holds which of an island's signals. Nothing connects here."""

from collections import Counter
from typing import NamedTuple

from gridsieve.scenario.model import Event, Island, OwnSensors, Register, Rig, Scenario, SensorSheet
from gridsieve.scenario.place import Place

_OPTIONAL = ("at_floor", "at_ceiling")
_CONTACTS = ("open", "closed")  # a breaker's, which is not 0 in that state
_FLOAT_STEP = 2.0**-14  # of a float32 up to 1,024
_FLOAT_PRECISION = 2.0**-23  # its step at most, as a part of any value


class Signal(NamedTuple):
    bus: str
    name: str
    to: str | None = None
    twin: int = 0  # counts the lines between the same two buses

    def __str__(self) -> str:
        return f"{self.name} of bus {self.bus!r}" + (f" to {self.to!r}" if self.to else "")


def lines_at(island: Island, bus: str) -> list[Signal]:
    """In the order of a sample's line currents."""
    ends = [(line.start, line.end) for line in island.lines]
    far = [b if a == bus else a for a, b in ends if bus in (a, b)]
    return [Signal(bus, "line", to, far[:at].count(to)) for at, to in enumerate(far)]


def by_signal(rig: Rig) -> dict[Signal, Register]:
    """In the table's order."""
    found, seen = {}, Counter[Signal]()
    for register in rig.registers:
        signal = Signal(register.bus, register.signal, register.to)
        found[signal._replace(twin=seen[signal])] = register
        seen[signal] += 1
    return found


def check(scenario: Scenario, place: Place) -> None:
    """Refuse a wrong table, and make the data sheet no finer than the registers."""
    if (rig := scenario.rig) is None:
        return
    here = place / "rig"
    if len(scenario.islands) > 1:
        raise here.error("a scenario with a rig has one island")
    if scenario.series:
        raise here.error("a profile cannot move a rig's loads or limits")
    for number, event in enumerate(scenario.events):
        check_event(event, place / "event" / number)
    _check_signals(rig, scenario.islands[0], here / "registers")
    highest = scenario.islands[0].volts * scenario.setpoint_limits[1]
    _check_registers(rig, highest, here / "registers")

    # A setpoint is rounded too, at a limit by up to a whole step, and that shows in the voltage.
    volts = _step(rig, "voltage", highest) + 2 * _step(rig, "setpoint", highest)
    island = scenario.islands[0]
    island.own_loads = bool(load_steps(rig))
    island.own_breakers = bool(contacts(rig, island))
    stated: list[SensorSheet | OwnSensors] = [scenario.sensors, *island.converters, *island.meters]
    for sensors in stated:
        if sensors.resolution_v is not None:
            sensors.resolution_v = max(sensors.resolution_v, volts)
    ammeters = [_step(rig, "current", bus=bus.name) for bus in island.converters]
    usual = scenario.sensors.resolution_a = max(scenario.sensors.resolution_a, min(ammeters))
    for bus, amperes in zip(island.converters, ammeters, strict=True):
        if amperes > (usual if bus.resolution_a is None else bus.resolution_a):
            bus.resolution_a = amperes


def load_steps(rig: Rig) -> dict[str, float]:
    """The buses whose loads have an ammeter, each with its step in amperes."""
    buses = [register.bus for register in rig.registers if register.signal == "load"]
    return {bus: _step(rig, "load", bus=bus) for bus in buses}


def contacts(rig: Rig, island: Island) -> dict[int, Signal]:
    """By line, if its breaker has a register. Parallel lines switch together."""
    by_ends = {frozenset((one.bus, one.to)): one for one in by_signal(rig) if one.name in _CONTACTS}
    ends = (frozenset((line.start, line.end)) for line in island.lines)
    return {number: by_ends[pair] for number, pair in enumerate(ends) if pair in by_ends}


def coarsest_amperes(rig: Rig) -> float:
    return max(_step(rig, "current"), _step(rig, "line"))


def check_event(event: Event, place: Place) -> None:
    if event.kind.target == "plant":
        raise (place / "do").error(f"a {event.do} event needs a simulated plant, and this is a rig")


def _check_signals(rig: Rig, island: Island, place: Place) -> None:
    converters = [bus.name for bus in island.converters]
    needed = [Signal(bus.name, "voltage") for bus in island.buses]
    needed += [Signal(bus, name) for bus in converters for name in ("current", "setpoint")]
    needed += [line for bus in island.node_buses for line in lines_at(island, bus)]
    allowed = {*needed, *(Signal(bus, name) for bus in converters for name in _OPTIONAL)}
    allowed.update(Signal(bus.name, "load") for bus in island.buses)
    given, unwired = by_signal(rig), {frozenset((one.start, one.end)) for one in island.lines}
    for number, signal in enumerate(given):
        if signal.name in ("line", *_CONTACTS) and signal.to is None:
            raise (place / number / "to").error("missing; name the bus at the line's far end")
        if signal.name in _CONTACTS:
            if (ends := frozenset((signal.bus, signal.to or ""))) not in unwired:
                cause = f"no line without a contact joins {signal.bus!r} and {signal.to!r}"
                raise (place / number).error(cause)
            unwired.remove(ends)
        elif signal not in allowed:
            cause = (
                "is given twice" if signal.twin else "is nothing that a node here senses or sets"
            )
            raise (place / number).error(f"the {signal} {cause}")
    for signal in needed:
        if signal not in given:
            raise place.error(f"no register holds the {signal}")


def _check_registers(rig: Rig, highest_volts: float, place: Place) -> None:
    users = Counter(cell for register in rig.registers for cell in register.cells)
    for number, register in enumerate(rig.registers):
        here = place / number
        if register.scale == 0:
            raise (here / "scale").error("cannot be 0")
        if register.cells[-1].address > 0xFFFF:
            raise (here / "address").error("its second word would lie past the last address")
        if register.signal != "setpoint":
            continue
        if register.table == "input":
            raise (here / "table").error("a setpoint is a holding register")
        if any(users[cell] > 1 for cell in register.cells):
            raise (here / "address").error("another signal lies there too")
        if not 0 < highest_volts / register.scale <= register.most_counts:
            cause = f"at this scale a {register.type} cannot hold {highest_volts:g} V"
            raise (here / "scale").error(cause)


def _step(rig: Rig, name: str, highest: float = 0.0, bus: str | None = None) -> float:
    steps = [
        max(abs(register.scale) * _FLOAT_STEP, highest * _FLOAT_PRECISION)
        if register.type == "float32"
        else abs(register.scale)
        for register in rig.registers
        if register.signal == name and bus in (None, register.bus)
    ]
    return max(steps, default=0.0)
