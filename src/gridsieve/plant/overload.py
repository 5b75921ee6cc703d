"""Tells an island that is built too small for its load from one that is only badly controlled."""

from __future__ import annotations

from itertools import chain
from typing import TYPE_CHECKING, Final

from gridsieve.errors import InputError
from gridsieve.plant.circuit import BROWNOUT, CURTAIL, Circuit
from gridsieve.plant.draws import true_ohms
from gridsieve.plant.transient import longest_step_s
from gridsieve.scenario import dynamics, equipment, limits
from gridsieve.scenario.breakers import joined_buses
from gridsieve.scenario.protection import relays
from gridsieve.scenario.schedule import Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island, Scenario

_SHORTEST_STEP_S: Final = 1e-8


def _settle_at(circuit: Circuit, share: float) -> None:
    """Each converter would give this share at nominal voltage."""
    for bus in range(len(circuit.voltage)):
        circuit.voltage[bus] = 1.0
    for bus in range(len(circuit.reference)):
        circuit.reference[bus] = 1.0 + share / circuit.stiffness[bus]
    circuit.settle()


def _overload(circuit: Circuit, round: int) -> str | None:
    """Why these loads cannot be carried even with every converter helping, or None if they can.

    Helping means a reference at which a converter gives, or takes, its rated current at nominal
    voltage.
    """
    for index in range(len(circuit.reference)):
        circuit.reference[index] = 1.0
    circuit.settle()  # from the operating point before, which is nearly always near
    if not circuit.browned_out():
        return None
    when = f"from round {round}" if round else "at the start"
    _settle_at(circuit, 1.0)
    level, bus = min(zip(circuit.voltage, circuit.names, strict=True))
    if level < BROWNOUT:
        return (
            f"island {circuit.island} cannot carry its load {when}: the voltage at bus "
            f"{circuit.island}/{bus} collapses to {level:.2f} per unit. Lower the loads, or "
            "raise rating_kw, or lower the ohm of the lines to that bus"
        )
    _settle_at(circuit, -1.0)
    level, bus = max(zip(circuit.voltage, circuit.names, strict=True))
    if level > CURTAIL:
        return (
            f"island {circuit.island} cannot absorb its generation {when}: the voltage at bus "
            f"{circuit.island}/{bus} rises to {level:.2f} per unit. Lower the generation, or "
            "raise rating_kw, or lower the ohm of the lines from that bus"
        )
    return None


def _check_sizes(island: Island) -> None:
    least = 1 / limits.MAGNITUDE
    for key, values in ("rating_kw", island.base_kw), ("ohm", [line.ohm for line in island.lines]):
        if min(values, default=least) < least:
            raise InputError(f"island {island.name!r}: {key} = {min(values):g} is under {least:g}")


def _firm_parts(island: Island, schedule: Schedule) -> list[list[int]]:
    """The buses of each part with a converter, if all lines with a relay were open too."""
    guarded = {line for relay in relays(island) for line in relay.lines}
    firm = [not schedule.openings[at] and at not in guarded for at in range(len(island.lines))]
    return [own for own in joined_buses(island, firm) if own[0] < len(island.converters)]


def _keep_only(buses: list[int], island: Island, schedule: Schedule) -> None:
    """Take out all loads but theirs, and all that can be shed."""
    kept = set(buses)
    for at, bus in enumerate(island.bus_order):
        schedule.shed(at, bool(bus.shed_below))
        if at not in kept:
            schedule.power_kw[at] = schedule.current_kw[at] = schedule.resistance_kw[at] = 0.0


def _leaves_a_part(island: Island, schedule: Schedule, circuit: Circuit) -> bool:
    """Whether some part's own load could be carried, once switches had cut off the rest."""
    found = False
    for part in _firm_parts(island, schedule):
        _keep_only(part, island, schedule)
        found = found or _overload(circuit, 0) is None
    _keep_only(list(range(len(island.buses))), island, schedule)
    return found


def precheck(scenario: Scenario, since: int = 0) -> None:
    """Raise InputError for a load that the whole island, with nothing failed, cannot carry.

    That is nearly always a wrong unit. What a limit, a trip, an open line or a relay leaves
    unserved is a result, and is for the run to show.
    """
    from gridsieve.scenario import split

    for part in split(scenario):
        island = part.islands[0]
        schedule = Schedule(part, island)
        _check_sizes(island)
        equipment.check_ramps(part, island)
        circuit = Circuit(island, true_ohms(part, island), schedule)
        if (
            island.dynamics
            and longest_step_s(circuit, dynamics.of(part, island)) < _SHORTEST_STEP_S
        ):
            raise InputError(
                f"island {island.name!r}: a line rings too fast to be simulated. Check the units "
                "of rating_kw, capacitance_mf and inductance_uh"
            )
        circuit.lift_limits()
        schedule.advance(since)
        sheddable = [at for at, bus in enumerate(island.bus_order) if bus.shed_below]
        for round in chain([since], iter(schedule.next_change, None)):
            for at in sheddable:
                schedule.shed(at, True)
            cause = _overload(circuit, round)
            if cause is not None and not _leaves_a_part(island, schedule, circuit):
                raise InputError(cause)
