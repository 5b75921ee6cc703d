"""A rig's loads. Whoever is at the bench can move them at any time.

Only a load that its own ammeter has recorded is a stir. What the other readings show may be a load
or a grid that rings, so it can cast doubt on a failure, and never excuses one.
"""

import math
from collections.abc import Iterator
from functools import partial, reduce
from itertools import chain, product
from typing import NamedTuple

import numpy as np

from gridsieve.judge import limits, windows
from gridsieve.judge.grid import LOWEST_VOLTAGE, Loads, StatedGrid
from gridsieve.judge.readings import blur, bridged, steadied
from gridsieve.judge.responses import Response, slopes_kw, unexplained
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import PHYSICS, QUIET, SIGMAS, Array
from gridsieve.scenario import rigs
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.model import Scenario

_LAGS = 3  # until a converter has all but reached its setpoint


class Readings(NamedTuple):
    voltage: Array  # by round and bus
    share: Array  # by round and node, as are the rest
    setpoint: Array  # as the plant shows it
    commanded: Array  # as the controller gave it
    flags: limits.Flags


class _Sign(NamedTuple):
    """Figures by round that only a load or a limit can move, each between two bounds."""

    low: Array
    high: Array
    unsure: Array | float  # the swing that the readings alone could show
    responses: tuple[Response, ...] = ()

    def swing(self, before: int) -> Array:
        return np.asarray(self.swings(before).max(axis=1, initial=0))

    def swings(self, before: int) -> Array:
        swing = unexplained(self.low, self.high, self.responses, before, self.unsure)
        return np.where(swing > self.unsure, swing, 0.0)

    def swing_in(self, sections: Sections) -> Array:
        """By point, if its figures are each node's floor and then each one's ceiling."""
        return sections.reduce(np.maximum, np.maximum(*np.hsplit(self.swings(QUIET), 2)), 0.0)


def held_to(read: Readings, unsure: Array | float) -> _Sign:
    """The unstated floors, then the ceilings. Each is beyond the share, or at it if flagged."""
    floor, ceiling, flagged = read.flags
    low = np.hstack([np.where(floor & ~ceiling, flagged, np.nan), read.share])
    high = np.hstack([read.share, np.where(ceiling & ~floor, flagged, np.nan)])
    return _Sign(low, high, np.resize(unsure, low.shape[1]))


def _load_steps_kw(settings: Scenario) -> Array:
    """By ``Island.points``: the step of its load's ammeter, or 0 if it has none."""
    island = settings.islands[0]
    steps = rigs.load_steps(settings.rig) if settings.rig else {}
    amperes = [steps.get(point.partition("/")[2], 0.0) for point in island.points]
    return np.array([each * island.volts / 1000 for each in amperes])


class RigLoads(Loads):
    """What a bus draws beyond its stated loads counts as a constant current."""

    def __init__(
        self,
        settings: Scenario,
        grid: StatedGrid,
        stated: Conditions,
        own: dict[str, Array],
        read: Readings,
    ) -> None:
        """``own`` has the columns of the table ``own_loads``, if there is one."""
        self._settings, self._grid, self._read = settings, grid, read
        self._timeout_s = settings.rig.timeout_s if settings.rig else 0.0
        wirings, which = np.unique(stated.line_closed, axis=0, return_inverse=True)
        # Each state of the breakers, with its rounds.
        self._wirings = [(grid.laplacian(on), which.ravel() == at) for at, on in enumerate(wirings)]
        self._rating = np.eye(len(grid.rating_kw), len(grid.names)) * grid.rating_kw[:, None]
        at = steadied(read.voltage, grid.voltage_noise).clip(LOWEST_VOLTAGE)
        self._stated_kw = stated.power_kw / at + stated.current_kw + stated.resistance_kw * at
        more_kw, unsure_kw = self._drawn_beyond(at, stated.resistance_kw - stated.power_kw / at**2)
        found = limits.flagged(settings, grid, stated, read.share, read.flags)
        found = found._replace(current_kw=stated.current_kw + more_kw)
        self._limited = np.logical_or(*limits.reached(settings, grid, found, read.share))
        self._unsure_share = 2 * SIGMAS * grid.sheet.current_noise + grid.ammeter_step
        self._mean = at[:, grid.is_bus].mean(axis=1, keepdims=True)
        self._slopes_kw = slopes_kw(grid, stated, more_kw, np.nan_to_num(at, nan=1))
        self._blur = SIGMAS * float(grid.voltage_noise.max())
        self._recorded = [held_to(read, self._unsure_share)]
        step_kw = _load_steps_kw(settings)
        if own:
            self._recorded.append(self._of_loads(at, *self._metered(own["current_kw"], step_kw)))
        super().__init__(grid, found)
        signs = chain([self._of_loads(at, more_kw, unsure_kw)], self._carried_beyond())
        self.shown = reduce(np.maximum, (sign.swing(QUIET) for sign in signs))  # a stir, by all
        if not own or ((step_kw == 0) & stated.load_kw.any(axis=0)).any():
            self.untold = self.shown

    def stir_in(self, sections: Sections) -> Array:
        if not sections.split.any():
            return self.stir[:, None]
        limits, *metered = self._recorded
        stir = limits.swing_in(sections)
        for loads in metered:  # their sum is no section's
            stir = stir.clip(sections.reduce(np.maximum, loads.swings(QUIET)[:, :-1], 0.0))
        return np.where(sections.split[:, None], stir, self.stir[:, None])

    def moved(self, before: int) -> Array:
        return reduce(np.maximum, (sign.swing(before) for sign in self._recorded))

    def _of_loads(self, at: Array, kw: Array, unsure_kw: Array) -> _Sign:
        """By bus, and then for their sum."""
        load, least, most = (
            np.column_stack([each, each.sum(axis=1)]) / self._grid.smallest_kw
            for each in (kw, *self._slopes_kw)
        )
        response = Response(np.hstack([at, self._mean]), least, most, self._blur)
        return _Sign(load, load, unsure_kw / self._grid.smallest_kw, (response,))

    def _metered(self, own_kw: Array, step_kw: Array) -> tuple[Array, Array]:
        """As ``_drawn_beyond``, by the loads' ammeters. Each may be as noisy as any other."""
        grid = self._grid
        noise = np.where(step_kw > 0, (grid.sheet.current_noise * grid.rating_kw).max(), 0)
        unsure_kw = 2 * blur(noise) + step_kw
        return bridged(steadied(own_kw, noise)), np.append(unsure_kw, unsure_kw.sum())

    def _drawn_beyond(self, at: Array, slope_kw: Array) -> tuple[Array, Array]:
        """What each bus's converter and lines bring it beyond its stated loads.

        With it comes the swing that the readings alone could show, by bus and then for their sum.
        """
        grid, rating = self._grid, self._rating.sum(axis=0)
        drawn = self._read.share @ self._rating
        for lines, rounds in self._wirings:
            drawn[rounds] -= self._read.voltage[rounds] @ lines
        lines = max((lines for lines, _ in self._wirings), key=np.trace)  # which errs the most
        drawn -= slope_kw * (self._read.voltage - at)  # as a steadied voltage lags

        # Each bus, and then all together, where the lines and their errors cancel.
        sums = np.vstack([np.eye(len(rating)), np.ones(len(rating))])
        weights = np.hstack(
            [sums * (grid.sheet.current_noise @ self._rating), sums @ lines * grid.voltage_noise]
        )
        noise = np.linalg.norm(weights, axis=1)
        steps = sums @ (grid.ammeter_step @ self._rating)
        steps += np.abs(sums @ lines) @ grid.voltage_step
        shown = bridged(steadied((drawn - self._stated_kw) @ sums.T, noise))
        more, total = shown[:, :-1], shown[:, -1:]
        more += (total - more.sum(axis=1, keepdims=True)) * rating / rating.sum()
        return more, 2 * blur(noise) + steps

    def _carried_beyond(self) -> Iterator[_Sign]:
        """Each converter's share beyond what all setpoints give it under the stated loads.

        This needs no voltmeter, whose noise hides a load that moves from one bus to another.
        Converters at a limit give what they are read to give, so each set of them has its own sign,
        and so has each wiring.
        """
        settings, read, sheet = self._settings, self._read, self._grid.sheet
        way = 1 + math.ceil(_LAGS * sheet.lag_ms.max() / settings.round_ms)
        # A rig may follow a setpoint for up to its timeout before it shows it.
        unshown = max(way, min(math.ceil(1000 * self._timeout_s / settings.round_ms), PHYSICS))
        commanded = windows.previous(read.commanded, np.nan)
        commanded = np.where(np.isnan(commanded), read.setpoint, commanded)
        for (lines, wired), limited in product(self._wirings, np.unique(self._limited, axis=0)):
            free = np.flatnonzero(~limited)
            droop = sheet.droop[free]
            sources, fixed = self._rating[free] / droop[:, None], self._rating[limited]
            impedance = np.linalg.pinv(lines + np.diag(sources.sum(axis=0)))[:, free]
            setpoints = np.array([read.setpoint, commanded])[:, :, free]
            fed_kw = setpoints @ sources + read.share[:, limited] @ fixed - self._stated_kw
            given = (setpoints - fed_kw @ impedance) / droop
            given[:, self._limited[:, free].any(axis=1) | ~wired] = np.nan
            # A converter may be anywhere on its way between the setpoints of the last rounds.
            most, least = (
                end(*map(partial(windows.trailing, end), given, (way, unshown)))
                for end in (np.maximum, np.minimum)
            )
            falls, rises = (kw @ impedance / droop for kw in self._slopes_kw)
            yield _Sign(
                read.share[:, free] - most,
                read.share[:, free] - least,
                self._unsure_share[free] + self._unsure_share[limited] @ fixed @ impedance / droop,
                (Response(np.broadcast_to(self._mean, most.shape), falls, rises, self._blur),),
            )
