"""The causes of promise 7.

`overload` and `weak_lines` are given only where no setpoints could have saved the grid. The others
say what kept the controllers from acting, or from seeing.
"""

from typing import Literal, get_args

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.best_case import Way, best_case
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.load_flow import FULL, SectionFlow, flows
from gridsieve.judge.terms import Array
from gridsieve.judge.verdict import Cause

CAUSES: tuple[Cause, ...] = get_args(Cause)
_STEP = 0.05  # of the smallest rating
_STEP_ROUNDS = 3


def causes(chunk: Chunk, what: Literal["share", "voltage"], out: Array) -> Array:
    """For each new cell that is ``out``: the first cause that applies, as an index, or -1."""
    step = steps(chunk)[:, None]
    found = np.where(step, CAUSES.index("step"), np.full(out.shape[1], -1))
    found = np.where(chunk.sections.dead[:, : out.shape[1]], CAUSES.index("tripped"), found)
    dead = chunk.switched_off[:, : out.shape[1]]  # only its own generation can drive it out
    found = np.where(dead, CAUSES.index("held"), found)
    for flow in flows(chunk, np.flatnonzero(out.any(axis=1)) + chunk.new.start):
        rows, inside = flow.rows, flow.buses[:, : out.shape[1]]
        is_short, held, unseen = (_of_shares if what == "share" else _of_voltages)(chunk, flow)
        forced, spent = _forced(chunk, flow, out[rows - chunk.new.start] & inside, is_short)
        # An overload needs a converter that can move, and explains nothing the other way.
        lack, surplus = (rounds[:, None] for rounds in flow.overloads)
        now = chunk.loads.conditions
        can_move = (flow.free & (now.min_share < now.max_share)[rows]).any(axis=1, keepdims=True)
        overload = (np.where(is_short, lack, surplus) | (spent & ~held)) & can_move
        some_held = (flow.converters & ~flow.free).any(axis=1, keepdims=True)
        masks: dict[Cause, Array] = {
            "overload": forced & overload,
            "held": held | (forced & some_held & ~flow.weak_lines[:, None]),
            "unseen": unseen,
            "weak_lines": forced,
            "step": step[rows],
        }
        own = np.select(np.broadcast_arrays(*masks.values()), [*map(CAUSES.index, masks)], -1)
        found[rows] = np.where(inside, own, found[rows])
    return np.where(chunk.blamed[:, None], -1, found)[chunk.new]


def _forced(chunk: Chunk, flow: SectionFlow, out: Array, is_short: Array) -> tuple[Array, Array]:
    """The cells in whose round no setpoints could have kept the section from failing that way.

    With them come those in which the free converters would then have done all that they may.
    """
    forced, spent = np.zeros((2, *out.shape), bool)
    sides: dict[Way, Array] = {1: out & is_short, -1: out & ~is_short}
    for way, side in sides.items():
        if (wanted := np.asarray(side.any(axis=1))).any():
            best = best_case(chunk, flow, wanted, way)
            forced[wanted] |= side[wanted] & best.fails.any(axis=1, keepdims=True)
            spent[wanted] |= side[wanted] & best.spent[:, None]
    return forced, spent


def _of_shares(chunk: Chunk, flow: SectionFlow) -> tuple[Array, Array, Array]:
    share = chunk.share[flow.rows]
    return share > 0, _held(chunk, flow, share < 0), np.zeros(share.shape, bool)


def _of_voltages(chunk: Chunk, flow: SectionFlow) -> tuple[Array, Array, Array]:
    rows, grid = flow.rows, chunk.setting.grid
    own = _held(chunk, flow, chunk.voltage[rows] < 1)
    helpless = np.asarray(own.all(axis=1))
    if helpless.any():  # a collapse of the controllers' making also leaves all at their limits
        helpless &= ~flow.free.any(axis=1) | flow.strained
    held = np.repeat(helpless[:, None], len(grid.names), axis=1)
    held[:, : own.shape[1]] |= own
    apart = (flow.free & chunk.minor[rows]).any(axis=1)
    spare = flow.free & (
        np.abs(chunk.share[rows]) < FULL * chunk.setting.case.settings.limits.share
    )
    return chunk.bus_voltage[rows] < 1, held, apart[:, None] & (spare @ grid.beside.T == 0)


def _held(chunk: Chunk, flow: SectionFlow, should_give_more: Array) -> Array:
    at_ceiling, at_floor = chunk.at_ceiling[flow.rows], chunk.at_floor[flow.rows]
    result: Array = ~flow.free | np.where(should_give_more, at_ceiling, at_floor)
    return result


def steps(chunk: Chunk) -> Array:
    jolts = [
        at
        for hit in chunk.setting.case.hits
        if hit.event.do in ("trip", "line", "restore") or hit.event.traits.moves_converter
        for at in (hit.start, hit.until)
    ]
    jolted = windows.lately(np.isin(chunk.rounds, jolts) | chunk.tripping, _STEP_ROUNDS)
    result: Array = jolted | (chunk.loads.moved(_STEP_ROUNDS) > _STEP)
    return result
