"""Tells an island that cannot carry its load from one that is only badly controlled."""

from __future__ import annotations

from typing import TYPE_CHECKING

from gridsieve.errors import InputError
from gridsieve.plant.circuit import BROWNOUT, CURTAIL, Circuit
from gridsieve.plant.draws import true_ohms
from gridsieve.plant.loads import Loads, events_by_island

if TYPE_CHECKING:
    from gridsieve.scenario.model import Scenario


def browned_out(circuit: Circuit) -> bool:
    """Whether any bus is so low that its loads give way, or so high that its generation does."""
    for level in circuit.voltage:  # noqa: SIM110 (a plain loop compiles to no allocation)
        if not BROWNOUT <= level <= CURTAIL:
            return True
    return False


def _settle_at(circuit: Circuit, reference: float) -> None:
    for bus in range(len(circuit.voltage)):
        circuit.voltage[bus] = 1.0
    for bus in range(len(circuit.reference)):
        circuit.reference[bus] = reference
    circuit.settle()


def overload(circuit: Circuit, round: int) -> str | None:
    """Why these loads cannot be carried even with every converter helping, or None if they can.

    Helping means a reference at which a converter gives, or takes, its rated current at nominal
    voltage. This overwrites the circuit's references and voltages.
    """
    _settle_at(circuit, 1.0)
    if not browned_out(circuit):
        return None
    when = f"from round {round}" if round else "at the start"
    _settle_at(circuit, 1.0 + circuit.droop)
    level, bus = min(zip(circuit.voltage, circuit.names, strict=True))
    if level < BROWNOUT:
        return (
            f"island {circuit.island} cannot carry its load {when}: the voltage at bus "
            f"{circuit.island}/{bus} collapses to {level:.2f} per unit. Lower the loads, or "
            "raise rating_kw, or lower the ohm of the lines to that bus"
        )
    _settle_at(circuit, 1.0 - circuit.droop)
    level, bus = max(zip(circuit.voltage, circuit.names, strict=True))
    if level > CURTAIL:
        return (
            f"island {circuit.island} cannot absorb its generation {when}: the voltage at bus "
            f"{circuit.island}/{bus} rises to {level:.2f} per unit. Lower the generation, or "
            "raise rating_kw, or lower the ohm of the lines from that bus"
        )
    return None


def precheck(scenario: Scenario) -> None:
    """Raise InputError if an island cannot carry its load, at the start or after a load event."""
    events = events_by_island(scenario)
    for island in scenario.islands:
        circuit = Circuit(island, true_ohms(scenario, island))
        loads = Loads(island, events[island.name])
        for round in loads.rounds:
            loads.apply(round, circuit.scale)
            cause = overload(circuit, round)
            if cause is not None:
                raise InputError(cause)
