"""The chain of an island's trips, and whether the controllers could have prevented each."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.best_case import unsteered
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.energy import drawn
from gridsieve.judge.load_flow import (
    FULL,
    LoadFlow,
    SectionFlow,
    flows,
    free_converters,
    steered_liars,
)
from gridsieve.judge.scorecard import finite
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEVER, NOTICE, QUIET, SHARE_LIMIT, Array
from gridsieve.judge.verdict import Cause, Liar, Trip
from gridsieve.scenario.protection import Relay


class Trips:
    """It must see each chunk before all else, as it tells the chunk of the controllers' trips."""

    def __init__(self, setting: Setting) -> None:
        self._setting = setting
        self.all: list[Trip] = []  # by round
        self._standing: dict[int, Trip] = {}  # by relay

    def see(self, chunk: Chunk) -> None:
        if not chunk.protection:
            return
        since = np.nan_to_num(chunk.protection["tripped_round"], nan=-1)
        rows = np.flatnonzero(chunk.protection["present"].all(axis=1))
        rows = rows[rows >= chunk.new.start]
        standing = [
            self._standing[at].round if at in self._standing else -1 for at in range(len(since.T))
        ]
        for row, at in np.argwhere(np.diff(since[rows], axis=0, prepend=[standing])).tolist():
            if at in self._standing:
                self._standing.pop(at).until = chunk.first + int(rows[row])
            if (round := int(since[rows[row], at])) >= 0:
                self._standing[at] = trip = self._trip(chunk, at, round, int(rows[row]))
                self.all.append(trip)
        for trip in self.all:
            if trip.preventable:
                chunk.blamed |= (trip.round <= chunk.rounds) & (
                    chunk.rounds < (trip.until or NEVER)
                )

    def disconnection(self, liar: Liar) -> int | None:
        """The rounds from its first lie until it was cut out, unless it was reinstated first."""
        orders = self._setting.faults.reinstated[self._setting.graph.index[liar.node]]
        cleaned = min((at for at in orders if at > liar.first_lie), default=NEVER)
        for trip in self.all:
            is_its = trip.is_cut_out and trip.bus == liar.node and trip.round < cleaned
            if is_its and (trip.until or NEVER) > liar.first_lie:
                return max(trip.round - liar.first_lie, 0)
        return None

    def problems(self) -> list[str]:
        return [
            f"{trip.part} tripped in round {trip.round}, and the rounds before are not on record"
            for trip in self.all
            if trip.amperes is None
        ]

    def _trip(self, chunk: Chunk, at: int, round: int, row: int) -> Trip:
        relay = self._setting.grid.relays[at]
        if relay.is_cut_out:
            carried = finite(abs(chunk.protection["current_a"][max(row - 1, 0), at]))
            is_honest = self._setting.timeline.is_honest(relay.watches, max(round - 1, 0))
            cause: Cause | None = None if is_honest else "held"
            return Trip(part=relay.name, bus=relay.bus, round=round, amperes=carried, cause=cause)
        earlier = [one for one in self._standing.values() if one.round < round]
        reach = relay.rounds(self._setting.case.settings.round_ms) + QUIET
        after = next((one.part for one in reversed(earlier) if round - one.round <= reach), None)
        trip = Trip(
            part=relay.name, bus=relay.bus, round=round, limit_a=relay.setting_a, after=after
        )
        recent = np.arange(max(row - QUIET, 0), row)
        over = chunk.protection["over_rounds"][recent, at]
        known = np.flatnonzero(~np.isnan(over))
        if not len(known) or not over[known[-1]] >= 1:
            return trip
        timed = recent[known[-int(over[known[-1]]) :]]
        trip.amperes = finite(np.abs(chunk.protection["current_a"][timed, at]).max())
        if not any(one.preventable for one in earlier):
            trip.cause = _lasting_cause(chunk, at, timed[-NOTICE:]) or _step(chunk, at, timed)
        return trip


def _lasting_cause(chunk: Chunk, at: int, rows: Array) -> Cause | None:
    """Why the current would have been too great even if the controllers had done all they can."""
    relay = chunk.setting.grid.relays[at]
    forced: list[Cause] = []
    for flow in _flows_at(chunk, relay, rows):
        needed_a = np.where(_is_right(chunk, flow), FULL, 1.0) * relay.setting_a
        is_over = (_amperes(chunk, at, flow, *flow.fair) >= needed_a) | _are_spent(chunk, flow)
        if not relay.lines:  # one that is not free follows the voltage, which an overload sags
            is_over |= ~flow.free[:, relay.watches] & (flow.is_nominal | flow.overload)
        some_held = np.asarray((flow.converters & ~flow.free).any(axis=1))
        pieces = np.where(flow.free & chunk.healthy[flow.rows], chunk.piece[flow.rows], np.nan)
        apart = np.fmin.reduce(pieces, axis=1) < np.fmax.reduce(pieces, axis=1)
        if apart.any():
            apart &= _amperes(chunk, at, flow, flow.fair_in_pieces) >= FULL * relay.setting_a
        for row in range(len(flow.rows)):
            if is_over[row]:
                forced.append("held" if some_held[row] else "overload")
            elif apart[row] and not _is_their_limit(chunk, relay):
                forced.append("unseen")
    return forced[-1] if 2 * len(forced) >= len(rows) else None


def _is_right(chunk: Chunk, flow: SectionFlow) -> Array:
    """Where the grid is as near to equal shares at nominal voltage as `agreement` asks."""
    rows, fair, grid = flow.rows, flow.fair[0], chunk.setting.grid
    unequal = np.abs(chunk.share[rows] - fair.share) > SHARE_LIMIT + grid.sheet.current_error
    return np.asarray(flow.is_nominal & ~(unequal & flow.free).any(axis=1))


def _are_spent(chunk: Chunk, flow: SectionFlow) -> Array:
    """Where no converter is free, or the free ones have nothing left to give."""
    spent = ~flow.free.any(axis=1)
    for at_limit in (chunk.at_ceiling, chunk.at_floor):
        spent |= (at_limit[flow.rows] | ~flow.free).all(axis=1) & flow.strained
    return np.asarray(spent)


def _step(chunk: Chunk, at: int, timed: Array) -> Cause | None:
    """Whether a step began it, and left them less time than the promises give them.

    What the current was above its fair value before a step is of their making, and so is what
    their setpoints have added since.
    """
    setting, relay = chunk.setting, chunk.setting.grid.relays[at]
    rounds, onset = relay.rounds(setting.case.settings.round_ms), int(timed[0])
    steps = chunk.stepped | np.isin(chunk.rounds, setting.faults.start_ups)
    is_urgent = _is_their_limit(chunk, relay) and chunk.started[onset]
    if not steps[onset] or rounds > (NOTICE if is_urgent else QUIET):
        return None
    first, amperes = max(onset - NOTICE, 0), np.abs(chunk.protection["current_a"][:, at])
    befores = np.array([first + start - 1 for start, _ in windows.spans(steps[first : onset + 1])])
    if befores[0] < 0 or not chunk.plant_present[befores].all():
        return "step"
    for before in befores.tolist():
        flows_then = _flows_at(chunk, relay, np.array([before]))
        beyond = (amperes[before] - _amperes(chunk, at, one, *one.fair)[0] for one in flows_then)
        kept = (
            _unsteered_amperes(chunk, at, one, before) for one in _flows_at(chunk, relay, timed)
        )
        least_a = np.fmin.reduce(np.concatenate([amperes[timed], *kept]))
        if least_a - max([0.0, *beyond]) >= FULL * relay.setting_a:
            return "step"
    return None


def _unsteered_amperes(chunk: Chunk, at: int, flow: SectionFlow, since: int) -> Array:
    """What it would have carried, had the controllers left their setpoints as in that round."""
    setting, rows = chunk.setting, flow.rows
    grid, relay = setting.grid, setting.grid.relays[at]
    more_voltage, more_share = unsteered(chunk, flow, np.full(len(rows), since))
    if relay.lines:
        more_kw = grid.flows(more_voltage, chunk.loads.conditions.line_closed[rows])
    else:
        more_kw = more_share * grid.rating_kw
    more_a = more_kw[:, relay.watches] * 1000 / setting.case.island.volts
    return np.asarray(np.abs(chunk.protection["current_a"][rows, at] + more_a))


def _is_their_limit(chunk: Chunk, relay: Relay) -> bool:
    """Whether controllers must prevent such a current whatever the shares."""
    case = chunk.setting.case
    if relay.lines:
        return False
    return (case.island.converters[relay.watches].trip_above or 0) >= case.settings.limits.share


def _flows_at(chunk: Chunk, relay: Relay, rows: Array) -> list[SectionFlow]:
    """Of the section that it is in, in each of these rounds.

    A lie can drag the liar's own converter along, whose controller follows its neighbors too.
    """
    bus = chunk.setting.grid.names.index(relay.bus)
    sections = flows(chunk, rows, free_converters(chunk) | steered_liars(chunk))
    return [flow.during(flow.buses[:, bus]) for flow in sections if flow.buses[:, bus].any()]


def _amperes(chunk: Chunk, at: int, flow: SectionFlow, *cases: LoadFlow) -> Array:
    """The least that it would have carried in these load flows."""
    grid, rows, volts = chunk.setting.grid, flow.rows, chunk.setting.case.island.volts
    relay, now = grid.relays[at], chunk.loads.conditions
    which = relay.watches
    if not relay.lines:
        on_droop = flow.on_droop(cases[-1]) * np.sign(chunk.share[rows])
        on_droop = on_droop.clip(0)  # it may have followed a sag
        shares = [np.where(flow.free, one.share, on_droop)[:, which] for one in cases]
        return np.asarray(np.abs(shares).min(axis=0) * 1000 * grid.rating_kw[which] / volts)
    # The grid may not be at rest, so the flows tell only how the current would change.
    closed = now.line_closed[rows]
    given_kw = -drawn(now, chunk.bus_voltage)[rows] * flow.buses
    given_kw[:, : len(grid.is_converter)] += chunk.share[rows] * grid.rating_kw * flow.converters
    as_given = np.array([kw @ grid.impedance(on) for kw, on in zip(given_kw, closed, strict=True)])
    more_kw = np.array([grid.flows(one.voltage - as_given, closed)[:, which] for one in cases])
    fair_a = chunk.protection["current_a"][rows, at] + more_kw * 1000 / volts
    return np.asarray(np.abs(fair_a).min(axis=0))
