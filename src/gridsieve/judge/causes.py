"""The causes of promise 7. Each clears the controllers of a round, so each needs a proof.

`overload`, `weak_lines` and `held` share theirs: no setpoints of the free converters could have
saved the section. They only say why not.
"""

from typing import Literal, get_args

import numpy as np

from gridsieve.judge.best_case import Way, best_case, unsteered
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.dilemmas import dilemmas
from gridsieve.judge.graph import alike
from gridsieve.judge.load_flow import SectionFlow, flows
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import STEP_ROUNDS, Array
from gridsieve.judge.verdict import Cause

Quantity = Literal["share", "voltage"]

CAUSES: tuple[Cause, ...] = get_args(Cause)


def limits_of(setting: Setting, what: Quantity) -> tuple[float, float]:
    limits = setting.case.settings.limits
    return limits.voltage if what == "voltage" else (-limits.share, limits.share)


def causes(chunk: Chunk, what: Quantity, lasted: Array) -> Array:
    """For each new cell that is outside its limits: the first cause that holds, as an index, or -1.

    ``lasted`` says for how many rounds each new cell has been outside.
    """
    width = lasted.shape[1]
    found = np.where(chunk.sections.dead[:, :width], CAUSES.index("tripped"), np.full(width, -1))
    dead = chunk.switched_off[:, :width]  # only its own generation can drive it out
    found = np.where(dead, CAUSES.index("held"), found)
    proven, flat_out = np.zeros((2, *found.shape), bool)
    for flow in flows(chunk, np.flatnonzero(lasted.any(axis=1)) + chunk.new.start):
        rows, inside = flow.rows, flow.buses[:, :width]
        out = (rounds_out := lasted[rows - chunk.new.start] * inside) > 0
        is_short = chunk.share[rows] > 0 if what == "share" else chunk.bus_voltage[rows] < 1
        forced, spent = _forced(chunk, flow, out, is_short)
        held = _held(chunk, flow, what, is_short)
        # An overload needs a converter that can move, and explains nothing the other way.
        lack, surplus = (rounds[:, None] for rounds in flow.overloads)
        now = chunk.loads.conditions
        can_move = (flow.free & (now.min_share < now.max_share)[rows]).any(axis=1, keepdims=True)
        overload = (np.where(is_short, lack, surplus) | (spent & ~held)) & can_move
        some_held = (flow.converters & ~flow.free).any(axis=1, keepdims=True)
        masks: dict[Cause, Array] = {
            "overload": forced & overload,
            "held": forced & (held | some_held & ~flow.weak_lines[:, None]),
            "weak_lines": forced | _torn(chunk, flow, out & ~forced),
            "unseen": _unseen(chunk, flow, what, out & ~forced, is_short),
            "step": _stepped(chunk, flow, what, rounds_out * ~forced),
        }
        own = np.select([*masks.values()], [*map(CAUSES.index, masks)], -1)
        found[rows] = np.where(inside, own, found[rows])
        proven[rows] |= inside & forced.any(axis=1, keepdims=True)
        flat_out[rows] |= inside & _give_all(chunk, flow, out & is_short)
    # A sag raises what loads of fixed power draw, so it can outlast the overload that began it.
    lingers = chunk.accrued(("lingering overload", what), proven, flat_out) > 0
    found = np.where(lingers & (found < 0), CAUSES.index("overload"), found)
    return np.where(chunk.blamed[:, None], -1, found)[chunk.new]


def _forced(chunk: Chunk, flow: SectionFlow, out: Array, is_short: Array) -> tuple[Array, Array]:
    """The cells in whose round no setpoints could have kept the section from failing that way.

    With them come those in which the free converters would then have done all that they may.
    """
    forced, spent = np.zeros((2, *out.shape), bool)
    sides: dict[Way, Array] = {1: out & is_short, -1: out & ~is_short}
    for way, side in sides.items():
        if (wanted := np.asarray(side.any(axis=1))).any():
            best = best_case(chunk, flow.during(wanted), way)
            forced[wanted] |= side[wanted] & best.fails.any(axis=1, keepdims=True)
            spent[wanted] |= side[wanted] & best.spent[:, None]
    return forced, spent


def _torn(chunk: Chunk, flow: SectionFlow, out: Array) -> Array:
    """The cells in whose round the section had to fail, and could only choose which way."""
    if (wanted := np.asarray(out.any(axis=1))).any():
        wanted &= flow.weak_lines | flow.overload  # else equal shares are safe
    if wanted.any():
        wanted[wanted] = dilemmas(chunk, flow.during(wanted))
    for way in get_args(Way):  # what must fail one way explains nothing the other way
        if wanted.any():
            wanted[wanted] = ~best_case(chunk, flow.during(wanted), way).fails.any(axis=1)
    return np.asarray(out & wanted[:, None])


def _give_all(chunk: Chunk, flow: SectionFlow, short: Array) -> Array:
    """The rounds in which some cell is short, though all free converters are at their ceilings."""
    at_ceiling = (chunk.at_ceiling[flow.rows] | ~flow.free).all(axis=1, keepdims=True)
    return np.asarray(at_ceiling & short.any(axis=1, keepdims=True))


def _held(chunk: Chunk, flow: SectionFlow, what: Quantity, is_short: Array) -> Array:
    """Where the cell's own converter cannot help, and for a bus also where none can."""
    rows, size = flow.rows, flow.free.shape[1]
    should_give_more = is_short[:, :size] if what == "voltage" else ~is_short
    own = ~flow.free | np.where(should_give_more, chunk.at_ceiling[rows], chunk.at_floor[rows])
    held = np.repeat(own.all(axis=1, keepdims=True), is_short.shape[1], axis=1)
    held[:, :size] = own
    return held


def _unseen(chunk: Chunk, flow: SectionFlow, what: Quantity, out: Array, is_short: Array) -> Array:
    """The cells that only converters could have saved which no news of them can reach.

    Those must not have made the trouble. So they kept the mean voltage, or the cell would be
    outside at nominal too, or they were cut off.
    """
    if not out.any():
        return out
    rows, limits, fair = flow.rows, chunk.setting.case.settings.limits, flow.fair[-1]
    if what == "voltage":
        low, high = limits.voltage
        stays = np.where(is_short, fair.voltage < low, fair.voltage > high)
        stays |= (flow.free & chunk.minor[rows]).any(axis=1, keepdims=True)
        out = out & (stays | flow.is_nominal[:, None])
        sees = out @ chunk.setting.grid.beside > 0
    else:  # only its own ammeter tells a converter's current from its bus's load
        stays = np.where(is_short, 1, -1) * flow.on_droop(fair) > limits.share
        sees = out = out & ~flow.free & (stays | flow.is_nominal[:, None])
    sees = sees & (chunk.healthy & chunk.running)[rows]
    hears = np.asarray((alike(chunk.piece[rows]) & sees[:, None]).any(axis=2))
    return _forced(chunk, flow.moving_only(hears), out, is_short)[0]


def _stepped(chunk: Chunk, flow: SectionFlow, what: Quantity, lasted: Array) -> Array:
    """The cells that a step has just taken outside, as it would have if no setpoint had moved."""
    found, (low, high) = np.zeros(lasted.shape, bool), limits_of(chunk.setting, what)
    for rounds in range(1, STEP_ROUNDS + 1):
        wanted = (lasted == rounds).any(axis=1) & chunk.stepped[flow.rows - rounds + 1]
        if wanted.any():
            rows = flow.rows[wanted]
            more_voltage, more_share = unsteered(chunk, flow.during(wanted), rows - rounds)
            more = more_voltage if what == "voltage" else more_share
            least, most = (ends[rows] + more for ends in chunk.extremes(what))
            found[wanted] |= (lasted[wanted] == rounds) & ((least < low) | (most > high))
    return found
