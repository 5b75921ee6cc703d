"""Promise 6: liars are isolated, and broken sensors named, in time."""

import math
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.liars import Hijack, Liars, Told
from gridsieve.judge.promises.check import Check
from gridsieve.judge.promises.exclusion import Exclusion
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
    FAULTY,
    HIJACKED,
    LEFT_OUT,
    NEVER,
    PHYSICS,
    QUIET,
    SIGMAS,
    START_UP,
    TRUSTED,
    VERDICT_NAMES,
    Array,
)
from gridsieve.judge.watch import Wait, Watch
from gridsieve.scenario.model import Event
from gridsieve.scenario.schedule import CURRENT_LIMIT

VOLTAGE_OFF = 0.02
SHARE_OFF = 0.15
_PER_DROOP_ERROR = 3  # what the size for a current sensor grows by
_NO_OPTION = (("late", 0), ("relay", True))


class _Duty(NamedTuple):
    clause: str
    wait: Wait
    limit: int
    cause: str  # what started the clock


class Caught(Check):
    promise = "caught"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.liars = Liars(setting)
        self._watch = Watch()
        self._duties: list[_Duty] = []
        self._sensors = [pair for pair in setting.hits("sensor") if pair[1].event.sensor != "line"]
        # Where an edge's observer is bound by the promise.
        self._bound = self.timeline.connects & self.timeline.healthy[:, self.graph.observer]
        self._unnamed = np.zeros(self.graph.edges, np.int64)  # rounds that count toward the 50
        self._exclusions = [
            Exclusion(setting, self.ledger, node)
            for node in sorted({hijack.node for hijack in self.liars.hijacks})
        ]
        self._forgeries: list[tuple[Hijack, Told]] = []
        for hijack in self.liars.hijacks:
            for told in hijack.told:
                if self._plain(hijack, told):
                    self._expect_isolation(hijack, told)
                elif hijack.hit.event.attack == "forge":
                    self._forgeries.append((hijack, told))
        for node in {node for node, _ in [*self._sensors, *setting.hits("reinstate")]}:
            self._expect_trust(node)

    def see(self, chunk: Chunk) -> None:
        self._forgeries = [pair for pair in self._forgeries if not self._expect_flag(chunk, *pair)]
        self._watch.see(chunk)
        self.liars.see(chunk)
        for exclusion in self._exclusions:
            exclusion.see(chunk)
        if self._sensors:
            self._broken_sensors(chunk)

    def close(self) -> None:
        self.ledger.exercised |= any(
            self._met_early(hijack, told) for hijack in self.liars.hijacks for told in hijack.told
        )
        for clause, wait, limit, cause in self._duties:
            observer, subject = self.graph.ends(wait.edge)
            excuse = self._excuse(wait.start, wait.start + limit)
            took = (self.timeline.rounds if wait.met is None else wait.met) - wait.start
            if not excuse and not wait.already and (took or wait.wanted != TRUSTED):
                self.ledger.exercised = True
                self.ledger.measure(clause, took, limit, "rounds", observer, wait.start)
            if took > limit:
                wanted = " or ".join(n for bit, n in VERDICT_NAMES.items() if bit & wait.wanted)
                words = f"it marked {subject} {wanted} only after {took} rounds"
                if wait.met is None:
                    words = f"it never marked {subject} {wanted}"
                words += f"; that was due within {limit} rounds of {cause}"
                self.ledger.fail(
                    clause, wait.start + limit, observer, words, subject, excuse=excuse
                )
        self._no_proof()

    def _excuse(self, start: int, last: int) -> str:
        """An assumption that is left in any of these rounds."""
        during, left = self.timeline.during(start, last), self.setting.left
        return next((name for name in ("neighbors", "minority") if left[name][during].any()), "")

    def _plain(self, hijack: Hijack, told: Told) -> bool:
        return int(self.graph.observer[told.edge]) in hijack.plainly_told

    def _met_early(self, hijack: Hijack, told: Told) -> bool:
        """A liar that is caught has tested the promise, even if its deadline never comes."""
        forged = hijack.hit.event.attack == "forge"
        wait = told.left_out if forged else told.isolated
        if wait.met is None or wait.already or not (forged or self._plain(hijack, told)):
            return False
        bound = self._bound[self.timeline.during(wait.start, wait.met), wait.edge].all()
        return bool(bound) and not self._excuse(wait.start, wait.met)

    def _no_proof(self) -> None:
        """Two broken sensors can give any readings, so readings alone must isolate nobody."""
        provable: dict[int, int] = {}  # by node: when it first did more than that
        for hijack in self.liars.hijacks:
            if not _only_readings(hijack.hit.event):
                provable.setdefault(hijack.node, hijack.hit.start)
        for hijack in self.liars.hijacks:
            for edge, _, isolated, _ in hijack.told + hijack.untold:
                met = isolated.met
                if met is None or isolated.already or met >= provable.get(hijack.node, NEVER):
                    continue
                if self.timeline.is_honest(self.graph.observer[edge], met):
                    observer, subject = self.graph.ends(edge)
                    words = f"it isolated {subject} for readings that broken sensors could give"
                    self.ledger.fail("readings alone isolate nobody", met, observer, words, subject)

    def _add(self, duty: tuple[str, str], edge: int, start: int, wanted: int, limit: int) -> None:
        wait = self._watch.add(edge, start, wanted, limit if wanted == HIJACKED else 0)
        self._duties.append(_Duty(duty[0], wait, limit, f"{duty[1]} in round {start}"))

    def _expect_isolation(self, hijack: Hijack, told: Told) -> None:
        timeline, edge, first_lie = self.timeline, told.edge, told.isolated.start
        bound = self._bound[:, edge] & ~timeline.honest[:, hijack.node]
        limit = max(hijack.limit, told.delay + 1 + self.setting.case.live)
        cause = "its first lie"
        observer = int(self.graph.observer[edge])
        start = timeline.first_spell(bound, first_lie, limit, first_lie)
        if start is None:
            # The neighbor missed the first lies. No record says which later ones reached it.
            limit, cause = 2 * limit + START_UP, "being connected to the liar"
            start = timeline.first_spell(bound, first_lie, limit, hijack.hit.until - limit - 1)
            if start is None:
                return
            if not timeline.running[timeline.during(first_lie, start), hijack.node].all():
                return
        # An isolation waits for its write, and meanwhile the liar must be left out.
        if syncing := timeline.sync_rounds(observer, start - 1, start + limit):
            self._add(("rounds until a liar is left out", cause), edge, start, LEFT_OUT, limit)
            prompt = told.delay + 1 + self.setting.case.live if start == first_lie else limit
            limit = min(max(limit, prompt + syncing + self.setting.start_up), limit + syncing)
            slowest = timeline.sync_rounds(observer, start - 1, start + limit)
            if slowest > syncing or timeline.first_spell(bound, start, limit, start) is None:
                return
        self._add(("rounds until a liar is isolated", cause), edge, start, HIJACKED, limit)

    def _expect_flag(self, chunk: Chunk, hijack: Hijack, told: Told) -> bool:
        """Start the clock on a forgery once it has been far enough off for long enough."""
        hit, node = hijack.hit, hijack.node
        off = np.zeros(len(chunk.rounds), bool)
        for forged, truth, estimate, limit in (
            (hit.event.voltage, chunk.voltage, chunk.est_voltage, VOLTAGE_OFF),
            (hit.event.share, chunk.share, chunk.est_share, SHARE_OFF),
        ):
            if forged is not None:
                own = estimate[:, node]  # none while joining
                off |= np.abs(forged - np.where(np.isnan(own), truth[:, node], own)) > limit
        first_lie = told.isolated.start
        off &= (chunk.rounds >= first_lie) & (chunk.rounds < hit.until)
        lasted = windows.streak(off & self._bound[chunk.stretch, told.edge])
        # One that ends sooner counts if it was far off from its first lie to its end.
        ripe = np.flatnonzero(lasted >= max(min(PHYSICS + 1, hit.until - first_lie), 1))
        if not len(ripe):
            return False
        start = chunk.first + int(ripe[0] - lasted[ripe[0]]) + 1
        read = first_lie + told.delay  # the first lie that got through
        limit = max(PHYSICS, read + 1 - start)
        bound = self._bound[:, told.edge] & ~self.timeline.honest[:, node]  # until it is reinstated
        if self.timeline.first_spell(bound, start, limit, start) is not None:
            hijack.must_catch = True
            duty = "rounds until a forger is left out", "the forgery"
            self._add(duty, told.edge, start, LEFT_OUT, limit)
        return True

    def _expect_trust(self, node: int) -> None:
        healthy = self.timeline.healthy[:, node]
        for since, until in self.timeline.spells(healthy):
            for edge in self.graph.watching(node) if since else []:
                bound = self._bound[:, edge] & healthy
                if (start := self.timeline.first_spell(bound, since, QUIET, until)) is not None:
                    duty = "rounds until trusted again", "its being healthy and connected"
                    self._add(duty, edge, start, TRUSTED, QUIET)

    def _broken_sensors(self, chunk: Chunk) -> None:
        graph, held, new = self.graph, chunk.held, chunk.new
        off, glaring = self._far_off(chunk, unhidable=False), self._far_off(chunk, unhidable=True)
        if not off.any():
            self._unnamed[:] = 0
            return
        counts = ~(chunk.at_floor | chunk.at_ceiling)[:, graph.subject]
        named = held & (FAULTY | HIJACKED) != 0
        # It must be named in time. After that it is not trusted, unless the fault is so small that
        # it shows only as a change: then its samples are those of a sensor that was mended.
        unnamed = np.zeros(off.shape, np.int64)
        unnamed[new] = windows.accrued(counts[new], (off & ~named)[new], self._unnamed)
        self._unnamed = unnamed[-1]
        never_named = windows.streak(~named) >= windows.streak(off)
        waited = np.maximum(
            np.where(off & counts & never_named, unnamed, -1),
            np.where(held == TRUSTED, windows.streak(glaring & counts), -1),
        )

        def describe(row: int, edge: int) -> tuple[str, str, str]:
            observer, subject = graph.ends(edge)
            words = (
                f"it holds {subject} {VERDICT_NAMES[held[row, edge]]}, not faulty, though a sensor"
                f" there has been dead or far off for {waited[row, edge] - 1} rounds"
            )
            return observer, words, subject

        self.ledger.exercised |= bool((off & (named | (waited > PHYSICS))).any())
        clause = "rounds until a sensor is faulty"
        self.ledger.gauge(chunk, clause, waited, (PHYSICS, "rounds"), describe)

    def _size(self, event: Event, *, unhidable: bool) -> float:
        """The error that must be named; or the one that healthy sensors' errors cannot hide.

        The check on a sensor must allow for both sensors' gain errors, and the sound one's error
        may also point against the fault. So that counts twice.
        """
        settings, droop = self.setting.case.settings, self.setting.case.island.droop
        sensors, steady = settings.sensors, event.fault != "noise"
        voltmeter = steady * sensors.voltage_error * settings.limits.voltage[1]
        ammeter = steady * sensors.current_error * CURRENT_LIMIT * droop
        noise = SIGMAS * math.hypot(sensors.voltage_noise, droop * sensors.current_noise)
        voltage_step, share_step = sensors.steps(self.setting.case.island)
        noise += voltage_step + droop * share_step  # half is allowed for, and half may hide it
        if event.sensor == "voltage":
            return max(VOLTAGE_OFF, unhidable * (voltmeter + 2 * ammeter + noise))
        promised = SHARE_OFF + _PER_DROOP_ERROR * settings.converters.droop_error
        return max(promised, unhidable * (2 * voltmeter + ammeter + noise) / droop)

    def _far_off(self, chunk: Chunk, *, unhidable: bool) -> Array:
        """The edges that the promise binds, whose subject has a sensor dead or far off."""
        off = np.zeros(chunk.present.shape, bool)
        for node, hit in self._sensors:
            event, limit = hit.event, self._size(hit.event, unhidable=unhidable)
            sensed, truth = (
                (chunk.sensed_voltage, chunk.voltage)
                if event.sensor == "voltage"
                else (chunk.sensed_share, chunk.share)
            )
            error = np.abs(sensed[:, node] - truth[:, node])
            # By its size, for a sound sensor's noise may take single readings under the limit.
            large = abs(event.size or 0) > limit
            far = (error > limit) | (large and event.fault == "bias") & (error > limit / 2)
            far |= event.fault == "dead" or (large and event.fault == "noise")
            off[:, node] |= far & (chunk.rounds >= hit.start) & (chunk.rounds < hit.until)
        bound = (self._bound & self.setting.inside[:, None])[chunk.stretch]
        result: Array = (off & chunk.honest)[:, self.graph.subject] & bound
        return result


def _only_readings(event: Event) -> bool:
    options = {key for key, value in event.options.items() if (key, value) not in _NO_OPTION}
    return event.attack == "drive" or (event.attack == "spoof" and options <= {"flip"})
