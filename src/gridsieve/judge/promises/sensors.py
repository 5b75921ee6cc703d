"""The part of promise 6 that is about broken sensors: named in time, and not trusted again."""

import math

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.case import CaseHit
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.scorecard import Scorecard
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
    FAULTY,
    HIJACKED,
    PHYSICS,
    SHARE_OFF,
    SIGMAS,
    TIMELY,
    TRUSTED,
    VERDICT_NAMES,
    VOLTAGE_OFF,
    Array,
)
from gridsieve.scenario import sheets
from gridsieve.scenario.model import Event
from gridsieve.scenario.schedule import CURRENT_LIMIT
from gridsieve.system.caching import cached_property

_PER_DROOP_ERROR = 3  # what the size for a current sensor grows by
_UNLUCKY_MEAN = 6 / math.sqrt(PHYSICS)  # deviations; a mean is further off once in a billion
_CLAUSE = "rounds until a sensor is faulty"


class BrokenSensors:
    def __init__(self, setting: Setting, scorecard: Scorecard, bound: Array) -> None:
        """``bound`` says, by stretch and edge, where the promise binds the observer."""
        self._setting, self._scorecard, self._bound = setting, scorecard, bound
        self._hits = setting.hits("sensor")

    @cached_property
    def _sheets(self) -> list[sheets.DataSheet[float]]:
        return sheets.by_node(self._setting.case.settings, self._setting.case.island)

    def see(self, chunk: Chunk) -> int:
        """Returns in how many of the new rounds a mark was owed."""
        owed_rounds = 0
        for sensor in ("voltage", "current", "contact"):
            if hits := [
                (node, hit)
                for node, hit in self._hits
                if hit.event.sensor == sensor and hit.start < chunk.stop and hit.until > chunk.first
            ]:
                owed_rounds += self._judge(chunk, sensor, hits)
        return owed_rounds

    def _judge(self, chunk: Chunk, sensor: str, hits: list[tuple[int, CaseHit]]) -> int:
        """The rounds in which a mark is owed add up, until it is given or the fault is long over.

        A fault that is so small that it shows only as a change need be named only once: from then
        on, its samples are those of a sensor that was mended.
        """
        graph, held, bound = self._setting.graph, chunk.held, self._bound[chunk.stretch]
        broken, off, glaring = self._faults(chunk, hits)
        limited = (chunk.at_floor | chunk.at_ceiling) & self._setting.grid.is_converter
        limited &= sensor != "contact"
        limited |= chunk.sections.of_nodes(chunk.sections.dead)  # no physics checks a meter there
        counts = bound & chunk.in_touch & ~limited[:, graph.subject]
        named = held & (FAULTY | HIJACKED) != 0
        waited = np.zeros(held.shape, np.int32)
        for gap in (0, PHYSICS):  # each burst is a fault, and so are all that follow closely
            lasts = windows.lately(broken, gap)
            unnamed = chunk.accrued((sensor, gap, "named"), named & off, lasts) == 0
            owed = counts & (glaring | off & unnamed)
            waited = waited.clip(owed * chunk.accrued((sensor, gap, "owed"), owed, lasts & ~named))
        owed = waited > 0

        def describe(row: int, edge: int) -> tuple[str, str, str]:
            observer, subject = graph.ends(edge)
            words = (
                f"it holds {subject} {VERDICT_NAMES[held[row, edge]]}, not faulty, though a sensor"
                f" there has been dead or far off for {waited[row, edge] - 1} rounds"
            )
            return observer, words, subject

        def describe_lapse(_: int, edge: int) -> tuple[str, str, str]:
            observer, subject = graph.ends(edge)
            words = f"it trusts {subject} again, though a sensor there is still dead or far off"
            return observer, words, subject

        self._scorecard.exercised |= bool((off & bound & named).any())
        self._scorecard.gauge(
            chunk, _CLAUSE, np.where(owed, waited, -1), (PHYSICS, "rounds"), describe
        )
        stands = self._must_stand(chunk, sensor, named, glaring & ~limited[:, graph.subject])
        lapsed = stands & counts & (held == TRUSTED) & (waited <= PHYSICS)
        self._scorecard.sweep(chunk, _CLAUSE, lapsed, describe_lapse)
        return int(owed[chunk.new].any(axis=1).sum())

    def _must_stand(self, chunk: Chunk, sensor: str, named: Array, shows: Array) -> Array:
        """Where a mark was given for a fault that has shown ever since, whatever the link did.

        An older mark counts once all messages from before the fault showed are too old to use.
        It shows only in rounds in which both nodes run and have samples.
        """
        graph, inside = self._setting.graph, self._setting.inside[chunk.stretch, None]
        afresh = chunk.fresh | self._setting.timeline.ordered[chunk.stretch]
        lasts = shows & inside & ~chunk.restarted[:, graph.subject]
        lasts &= (chunk.healthy & ~afresh)[:, graph.observer]
        both_run = chunk.active[:, graph.observer] & chunk.active[:, graph.subject]
        shown = chunk.accrued((sensor, "shown"), both_run, lasts)
        given = named & (shown > np.where(windows.previous(named, False), TIMELY, 0))
        return chunk.accrued((sensor, "stands"), given, lasts) > 0

    def _faults(self, chunk: Chunk, hits: list[tuple[int, CaseHit]]) -> Array:
        """Three masks of the edges with an honest subject: broken, far off, and glaringly so."""
        found = np.zeros((3, *chunk.present.shape), bool)
        for node, hit in hits:
            lasts = hit.lasts(chunk.rounds)
            if hit.event.sensor == "contact":
                far = glaring = lasts & self._open_under_load(chunk, node, hit)
            else:
                far = lasts & self._far_off(chunk, node, hit.event)
                glaring = far & np.logical_not(self._looks_mended(chunk, node, hit.event))
            found[:, :, node] |= np.array([lasts, far, glaring])
        result: Array = (found & chunk.honest)[:, :, self._setting.graph.subject]
        return result

    def _open_under_load(self, chunk: Chunk, node: int, hit: CaseHit) -> Array:
        """When a contact has shown a line at the node's own bus open, which surely carries current.

        Any other false contact contradicts only the word of other nodes.
        """
        case, grid, sheet = self._setting.case, self._setting.grid, self._sheets[node]
        watched = [one.lines for one in grid.breakers if node in one.watchers]
        if hit.event.fault == "stuck":
            read = max(self._stuck_since(node, hit) - 1, 0)
            (closed,) = case.conditions(read, read + 1).line_closed
            watched = [lines for lines in watched if not closed[list(lines)].all()]
        lines = np.intersect1d(grid.lines_at(node), [line for one in watched for line in one])
        flow_kw = grid.least_flows(chunk.bus_voltage, chunk.stated.line_closed)[
            :, lines.astype(int)
        ]
        hidden = SHARE_OFF + 2 * SIGMAS * sheet.current_noise + sheet.current_step
        flows = np.asarray((flow_kw > hidden * case.island.base_kw[node]).any(axis=1))
        for other, fault in self._hits:
            if other == node and fault is not hit and fault.event.sensor in ("line", "contact"):
                flows &= ~fault.lasts(chunk.rounds)
        return windows.streak(flows) > TIMELY

    def _stuck_since(self, node: int, hit: CaseHit) -> int:
        """Contacts that are stuck already hold what they have, through a further fault."""
        start = hit.start
        own = (one for at, one in self._hits if at == node and one.event.sensor == "contact")
        for other in sorted(own, key=lambda one: -one.start):
            if other.event.fault == "stuck" and other.start < start <= other.until:
                start = other.start
        return start

    def _far_off(self, chunk: Chunk, node: int, event: Event) -> Array:
        share_off = SHARE_OFF + _PER_DROOP_ERROR * self._sheets[node].droop_error
        sensed, truth, limit = (
            (chunk.sensed_voltage, chunk.voltage, VOLTAGE_OFF)
            if event.sensor == "voltage"
            else (chunk.sensed_share, chunk.share, share_off)
        )
        error = np.abs(sensed[:, node] - truth[:, node])
        # By its size, for a sound sensor's noise may take single readings under the limit.
        large = abs(event.size or 0) > limit
        steady = event.fault in ("bias", "false_data") and event.shape in (None, "step")
        far: Array = (error > limit) | (large and steady) & (error > limit / 2)
        far |= large and event.fault == "noise"
        if event.fault == "dead":
            far |= np.logical_not(self._looks_idle(chunk, node, event))
        return far

    def _looks_mended(self, chunk: Chunk, node: int, event: Event) -> Array | bool:
        """When a fault leaves the readings no further off the droop line than healthy ones can be.

        Its start then looks like the end of an opposite fault. The sound sensor's own error may
        point against it or with it, but excuses no more than the data sheet states.
        """
        if event.fault in ("dead", "noise"):
            return False
        sensors, highest = self._sheets[node], self._setting.case.settings.limits.voltage[1]
        voltmeter, droop = sensors.voltage_error * highest + sensors.voltage_step / 2, sensors.droop
        ammeter = droop * (sensors.current_error * CURRENT_LIMIT + sensors.current_step / 2)
        errors = {
            "voltage": chunk.sensed_voltage[:, node] - chunk.voltage[:, node],
            "current": droop * (chunk.sensed_share[:, node] - chunk.share[:, node]),
        }
        sound, most = ("current", ammeter) if event.sensor == "voltage" else ("voltage", voltmeter)
        miss = errors[event.sensor or ""] + _steadied(chunk, errors[sound]).clip(-most, most)
        noise = _UNLUCKY_MEAN * math.hypot(sensors.voltage_noise, droop * sensors.current_noise)
        result: Array = np.abs(miss) <= voltmeter + ammeter + noise
        return result

    def _looks_idle(self, chunk: Chunk, node: int, event: Event) -> Array | bool:
        """When a dead ammeter gives the samples of a healthy one on an all but idle converter.

        Any other sensor shows that it is dead by repeating itself, and so does one whose noise
        is over half a step. The droop line shows the share, but through the voltmeter's error.
        """
        sensors = self._sheets[node]
        step = sensors.current_step
        if event.sensor == "voltage" or sensors.current_noise > step / 2:
            return False
        steady = _steadied(chunk, chunk.sensed_voltage[:, node] - chunk.voltage[:, node])
        share, droop = chunk.share[:, node], sensors.droop
        hidden = sensors.voltage_error + _UNLUCKY_MEAN * sensors.voltage_noise
        shown = np.abs(share - steady / droop) - hidden / droop
        result: Array = np.minimum(np.abs(share), shown) <= step / 2
        return result


def _steadied(chunk: Chunk, error: Array) -> Array:
    """The mean of a sensor's error over the last 50 rounds."""
    total = np.convolve(np.nan_to_num(error), np.ones(PHYSICS))[: len(error)]
    result: Array = total / np.minimum(chunk.rounds + 1, PHYSICS)
    return result
