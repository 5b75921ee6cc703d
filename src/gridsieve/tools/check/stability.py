"""Whether the `screened` law brings an island to rest. The controllers themselves are tried.

A trial starts the island at the loads, limits and lines of one stage, and keeps them fixed. It has
the scenario's data sheet, weather and seed, but no other event, and no plug-in or program.
Its batteries never fill or empty, and no load is shed.
"""

from collections.abc import Generator, Iterable
from contextlib import closing
from math import log

import numpy as np
from msgspec.structs import replace

from gridsieve.control.wire import seal
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual.world import World
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import NEAR_LIMIT, QUIET, Array
from gridsieve.plant.circuit import BROWNOUT, CURTAIL
from gridsieve.records.raw import Notes
from gridsieve.scenario import sheets
from gridsieve.scenario.breakers import sections
from gridsieve.scenario.conditions import conditions
from gridsieve.scenario.model import Event, Scenario
from gridsieve.tools.check.rehearsal import Trace, peaceful
from gridsieve.tools.check.result import Stability, Stage

_LONGEST_ROUNDS = 10 * QUIET


def assess(part: Scenario, stages: list[Stage], opening: Trace | None = None) -> Stability:
    """The worst of the trials at these stages. A rehearsal's ``opening`` is that of round 0."""

    def trial(stage: Stage) -> Stability:
        if opening and not stage.round:
            found = _measure(
                part, stage, (Trace(*one) for one in zip(*map(_split, opening), strict=True))
            )
            if found.radius < 1:
                return found
        with closing(_windows(_frozen(part, stage.round))) as windows:
            return _measure(part, stage, windows)

    trials = map(trial, stages)
    return max(trials, key=lambda t: (t.radius >= 1, bool(t.amiss), t.settling_rounds or 0))


def _frozen(part: Scenario, round: int) -> Scenario:
    """One island, with what it faces in a round made lasting."""
    (island,) = part.islands
    now = conditions(part, island, round, round + 1)
    column, kw_per_amp = {name: at for at, name in enumerate(island.points)}, island.volts / 1000
    buses, events = [], []
    for bus in island.buses:
        at = column[node := f"{island.name}/{bus.name}"]
        power, current, resistance = (float(kw[0, at]) for kw in now[:3])
        ohm = island.volts * kw_per_amp / resistance if resistance else None
        endless = replace(bus, capacity_kwh=None, shed_below=None, trip_above=None)
        buses.append(
            replace(
                endless, load_kw=power, load_a=current / kw_per_amp, load_ohm=ohm, generation_kw=0.0
            )
        )
        if bus.rating_kw:
            low, high = (bus.rating_kw * float(s[0, at]) for s in (now.min_share, now.max_share))
            events.append(Event(at=0, do="limit", nodes=[node], min_kw=low, max_kw=high))
    for line, closed in zip(island.lines, now.line_closed[0], strict=True):
        if not closed:
            ends = f"{island.name}/{line.start}", f"{island.name}/{line.end}"
            events.append(Event(at=0, do="line", lines=[ends]))
    fixed = replace(part, islands=[replace(island, buses=buses)], events=events, series=[])
    return peaceful(fixed, _LONGEST_ROUNDS)


def _split(values: Array) -> list[Array]:
    return np.split(values, len(values) // QUIET)


def _windows(part: Scenario) -> Generator[Trace, None, None]:
    (island,) = part.islands
    size, converters = island.size, len(island.converters)
    seal.share_verifications()
    kits = outfit.kits(part, b"trial")
    world = World(part, kits, Notes(lambda _: None), lambda *_: None, None, None)
    with closing(world):
        while world.round < _LONGEST_ROUNDS:
            world.open_window(QUIET)
            if not world.round:
                world.start()
            world.run_until(world.window_end)
            rows = np.frombuffer(world.window(0)[-1].data).reshape(QUIET, -1)[:, 1:]
            voltage = np.c_[rows[:, :converters], rows[:, 5 * size :][:, : len(island.plain_buses)]]
            yield Trace(voltage, *(rows[:, at * size :][:, :converters] for at in (1, 4)))


def _measure(part: Scenario, stage: Stage, traces: Iterable[Trace]) -> Stability:
    (island,) = part.islands
    converters = len(island.converters)
    sheet = sheets.as_arrays(part, island)
    # As far as `agreement` lets a voltage and a share be from their right values.
    room_v = NEAR_LIMIT + sheet.voltage_step.max()
    room_share = (NEAR_LIMIT + 2 * sheet.current_error + sheet.current_step.max())[:converters]
    dead = _dead_buses(part, stage.round)
    windows: list[Array] = []
    for trace in (one._replace(voltage=np.where(dead, 1.0, one.voltage)) for one in traces):
        windows.append(np.c_[trace.voltage / room_v, trace.share / room_share])
        swing = float(np.ptp(windows[-1], axis=0).max())  # in rooms
        if windows[1:] and swing <= 1:
            break
    voltage, share, setpoint = trace
    collapsed = voltage.min() < BROWNOUT or voltage.max() > CURTAIL
    if swing > 1 or collapsed:
        growth = (abs(voltage - 1).max() / room_v if collapsed else swing) ** (
            1 / QUIET / len(windows)
        )
        return Stability(radius=float(growth), half_life_rounds=None, round=stage.round)
    distance = abs(np.vstack(windows) - windows[-1].mean(axis=0)).max(axis=1)
    settled = int(np.flatnonzero(distance > 1).max(initial=-1)) + 1
    worst = int((distance > max(0.99 * distance.max(), 1)).argmax())  # all hold while they join
    radius = float(distance[worst]) ** (-1 / (settled - worst)) if settled else 0.0
    mean_voltage = voltage[:, :converters].mean()
    return Stability(
        radius=radius,
        half_life_rounds=log(0.5) / log(radius) if radius else 0.0,
        round=stage.round,
        settling_rounds=settled,
        amiss=_amiss(part, voltage, share) or _held_off(part, mean_voltage, setpoint),
    )


def _dead_buses(part: Scenario, round: int) -> Array:
    """By ``Island.bus_order``. That they have no voltage is not the controllers' doing."""
    (island,) = part.islands
    now = conditions(part, island, round, round + 1)
    labels = np.array([sections(island, now.line_closed[0].tolist())])
    dead = Sections(labels, now, island).dead[0]
    return np.delete(dead, range(len(island.converters), island.size))


def _amiss(part: Scenario, voltage: Array, share: Array) -> str | None:
    """Lines and droops are as the seed draws them, so this can differ from the steady state."""
    low, high = part.limits.voltage
    if voltage.min() < low or voltage.max() > high:
        worst = voltage.min() if voltage.min() < low else voltage.max()
        return f"a bus is at {worst:.4f}, outside {low:g} to {high:g}"
    if (most := abs(share).max()) > part.limits.share:
        return f"a share is {most:.3f}, beyond {part.limits.share:g}"
    return None


def _held_off(part: Scenario, mean_voltage: float, setpoint: Array) -> str | None:
    """Whether a rig's limits on the setpoints keep the converters' voltage from nominal."""
    low, high = part.setpoint_limits
    if abs(mean_voltage - 1) > NEAR_LIMIT and (setpoint.min() <= low or setpoint.max() >= high):
        return f"setpoint limits of {low:g} to {high:g} hold the mean voltage at {mean_voltage:.4f}"
    return None
