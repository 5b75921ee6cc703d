"""Why no controller could have kept the grid inside its limits: the five causes of promise 7."""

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
    step = _step(chunk)[:, None]
    found = np.where(step, CAUSES.index("step"), np.full(out.shape[1], -1))
    dead = chunk.sections.dead[:, : out.shape[1]]  # only its own generation can drive it out
    found = np.where(dead, CAUSES.index("held"), found)
    for flow in flows(chunk, np.flatnonzero(out.any(axis=1)) + chunk.new.start):
        rows = flow.rows
        is_short, held, unseen = (_of_shares if what == "share" else _of_voltages)(chunk, flow)
        # An overload needs a converter that can move, and explains nothing the other way.
        lack, surplus = (rounds[:, None] for rounds in flow.overloads)
        now = chunk.loads.conditions
        can_move = (flow.free & (now.min_share < now.max_share)[rows]).any(axis=1, keepdims=True)
        overload = np.where(is_short, lack, surplus) & can_move
        masks = np.broadcast_arrays(overload, held, unseen, flow.weak_lines[:, None], step[rows])
        own = np.select(masks, range(len(CAUSES)), -1)
        inside = flow.buses[:, : out.shape[1]]
        sides: dict[Way, Array] = {1: is_short, -1: ~is_short}
        for way, side in sides.items():
            unexplained = out[rows - chunk.new.start] & inside & side & (own < 0)
            if (wanted := unexplained.any(axis=1)).any():
                forced = _forced(chunk, flow, wanted, way, what)
                own[wanted] = np.where(unexplained[wanted], forced, own[wanted])
        found[rows] = np.where(inside, own, found[rows])
    return found[chunk.new]


def _forced(chunk: Chunk, flow: SectionFlow, wanted: Array, way: Way, what: str) -> Array:
    """The cause of what no setpoints could have prevented, or -1.

    A bus is forced out if it fails in the best case. A share is if any bus does, since to relieve
    it the voltages would have to get worse still.
    """
    fails, spent = best_case(chunk, flow, wanted, way)
    some_held = (flow.converters & ~flow.free)[wanted].any(axis=1)
    names = [CAUSES.index(name) for name in ("overload", "held", "weak_lines")]
    cause = np.select([spent, some_held], names[:2], names[2])[:, None]
    return np.where(fails if what == "voltage" else fails.any(axis=1, keepdims=True), cause, -1)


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


def _step(chunk: Chunk) -> Array:
    jolts = [
        at
        for hit in chunk.setting.case.hits
        if hit.event.do in ("trip", "line", "restore") or hit.event.traits.moves_converter
        for at in (hit.start, hit.until)
    ]
    jolted = windows.lately(np.isin(chunk.rounds, jolts), _STEP_ROUNDS)
    result: Array = jolted | (chunk.loads.moved(_STEP_ROUNDS) > _STEP)
    return result
