"""Promise 6: liars are isolated, and broken sensors named, in time."""

from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import standing
from gridsieve.judge.liars import PLAIN, Hijack, Liars, Told
from gridsieve.judge.promises.check import Check
from gridsieve.judge.setting import Setting
from gridsieve.judge.sizes import SHARE_OFF, VOLTAGE_OFF, sizes
from gridsieve.judge.terms import (
    FAULTY,
    HIJACKED,
    LEFT_OUT,
    PHYSICS,
    QUIET,
    START_UP,
    TRUSTED,
    VERDICT_NAMES,
    Array,
)
from gridsieve.judge.watch import Wait, Watch


class _Duty(NamedTuple):
    clause: str
    wait: Wait
    cause: str  # what started the clock
    tests: bool = True  # whether it tests the promise even if it is met at once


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
        self._forgeries: list[tuple[Hijack, Told]] = []
        for hijack in self.liars.hijacks:
            for told in hijack.told:
                if hijack.hit.event.attack in PLAIN:
                    self._expect_isolation(hijack, told)
                elif hijack.hit.event.attack == "forge":
                    self._forgeries.append((hijack, told))
        for node in {node for node, _ in [*self._sensors, *setting.hits("reinstate")]}:
            self._expect_trust(node)

    def see(self, chunk: Chunk) -> None:
        self._forgeries = [pair for pair in self._forgeries if not self._expect_flag(chunk, *pair)]
        self._watch.see(chunk)
        self.liars.see(chunk)
        if self._sensors:
            self._broken_sensors(chunk)

    def close(self) -> None:
        self.ledger.exercised |= any(
            self._met_early(hijack, told) for hijack in self.liars.hijacks for told in hijack.told
        )
        for clause, wait, cause, tests in self._duties:
            observer, subject = self.graph.ends(wait.edge)
            limit = wait.deadline - wait.start
            excused = bool(self.excused(wait.start, wait.deadline + 1).any())
            took = (self.timeline.rounds if wait.met is None else wait.met) - wait.start
            if not excused and (tests or took):
                self.ledger.exercised = True
                self.ledger.measure(clause, took, limit, "rounds", observer, wait.start)
            if took > limit:
                wanted = " or ".join(n for bit, n in VERDICT_NAMES.items() if bit & wait.wanted)
                outcome = "never" if wait.met is None else f"only after {took} rounds"
                words = (
                    f"it marked {subject} {wanted} {outcome}; {limit} rounds from {cause} are due"
                )
                doubtful = wait.doubtful or not self.setting.case.lies_intact
                self.ledger.fail(
                    clause, wait.deadline, observer, words, standing(excused, doubtful)
                )

    def _met_early(self, hijack: Hijack, told: Told) -> bool:
        """A liar that is caught has tested the promise, even if its deadline never comes."""
        wait = told.left_out if hijack.hit.event.attack == "forge" else told.isolated
        if wait.met is None or wait.already or hijack.hit.event.attack not in (*PLAIN, "forge"):
            return False
        bound = self._bound[self.timeline.during(wait.start, wait.met), wait.edge].all()
        return bool(bound and not self.excused(wait.start, wait.met + 1).any())

    def _add(self, duty: tuple[str, str], edge: int, start: int, wanted: int, limit: int) -> None:
        wait = self._watch.add(edge, start, wanted, start + limit)
        self._duties.append(_Duty(duty[0], wait, f"{duty[1]} in round {start}", wanted != TRUSTED))

    def _expect_isolation(self, hijack: Hijack, told: Told) -> None:
        timeline, edge, first_lie = self.timeline, told.edge, told.isolated.start
        bound = self._bound[:, edge] & ~timeline.honest[:, hijack.node]
        limit = max(hijack.limit, told.delay + 1 + self.setting.case.live)
        cause = "its first lie"
        observer = int(self.graph.observer[edge])
        starting = timeline.during(first_lie - self.setting.start_up, first_lie)
        if not timeline.running[starting, observer].all():
            limit += self.setting.start_up
        start = timeline.first_spell(bound, first_lie, limit)
        if start != first_lie:
            # The neighbor missed the first lies. No record says which later ones reached it.
            limit, cause = 2 * limit + START_UP, "being connected to the liar"
            start = timeline.first_spell(bound, first_lie, limit)
            if start is None or start + limit >= hijack.hit.until:
                return
            if not timeline.running[timeline.during(first_lie, start), hijack.node].all():
                return
        assert start is not None
        # An isolation waits for its write, and meanwhile the liar must be left out.
        if syncing := timeline.sync_rounds(observer, start - 1, start + limit):
            self._add(("rounds until a liar is left out", cause), edge, start, LEFT_OUT, limit)
            prompt = told.delay + 1 + self.setting.case.live if start == first_lie else limit
            limit = min(max(limit, prompt + syncing + self.setting.start_up), limit + syncing)
            slowest = timeline.sync_rounds(observer, start - 1, start + limit)
            if slowest > syncing or timeline.first_spell(bound, start, limit) != start:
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
        if self.timeline.first_spell(self._bound[:, told.edge], start, limit) == start:
            hijack.must_catch = True
            duty = "rounds until a forger is left out", "the forgery"
            self._add(duty, told.edge, start, LEFT_OUT, limit)
        return True

    def _expect_trust(self, node: int) -> None:
        healthy = self.timeline.healthy[:, node]
        for since, until in self.timeline.spells(healthy):
            for edge in self.graph.watching(node) if since else []:
                start = self.timeline.first_spell(self._bound[:, edge] & healthy, since, QUIET)
                if start is not None and start < until:
                    duty = "rounds until trusted again", "its being healthy and connected"
                    self._add(duty, edge, start, TRUSTED, QUIET)

    def _broken_sensors(self, chunk: Chunk) -> None:
        graph, held = self.graph, chunk.held
        promised, sure = self._far_off(chunk)
        if not promised.any():
            return
        unnamed = windows.streak(held & (FAULTY | HIJACKED) == 0)
        lasted, surely = windows.streak(promised), windows.streak(sure)
        # A fault too small to show for good may show only as a change, and so may its repair.
        waited = np.maximum(
            np.where(promised & (unnamed >= lasted), lasted, -1),
            np.where(sure & (held == TRUSTED), surely, -1),
        )

        def describe(row: int, edge: int) -> tuple[str, str]:
            observer, subject = graph.ends(edge)
            return observer, (
                f"it holds {subject} {VERDICT_NAMES[held[row, edge]]}, not faulty, though a sensor"
                f" there has been dead or far off for {lasted[row, edge] - 1} rounds"
            )

        clause = "rounds until a sensor is faulty"
        excused = windows.count(self.excused(chunk.first, chunk.stop), PHYSICS) > 0
        tested = (unnamed < lasted) | (lasted > PHYSICS)
        self.ledger.exercised |= bool((tested & ~excused[:, None]).any())
        self.ledger.gauge(
            chunk,
            clause,
            waited,
            (PHYSICS, "rounds"),
            describe,
            excused=excused,
            doubtful=chunk.disturbed,
        )

    def _far_off(self, chunk: Chunk) -> Array:
        """The bound edges whose subject has a sensor dead or far off, for each of the sizes."""
        case, graph = self.setting.case, self.graph
        off = np.zeros((2, *chunk.present.shape), bool)
        for node, hit in self._sensors:
            event = hit.event
            sensed, truth = (
                (chunk.sensed_voltage, chunk.voltage)
                if event.sensor == "voltage"
                else (chunk.sensed_share, chunk.share)
            )
            error = np.abs(sensed[:, node] - truth[:, node])
            broken = (chunk.rounds >= hit.start) & (chunk.rounds < hit.until)
            for at, limit in enumerate(sizes(event, case.settings.sensors, case.island.droop)):
                # By its size, for a sound sensor's noise may take single readings under the limit.
                large = abs(event.size or 0) > limit
                far = (error > limit) | (large and event.fault == "bias") & (error > limit / 2)
                far |= event.fault == "dead" or (large and event.fault == "noise")
                off[at, :, node] |= broken & far
        off = (off & chunk.honest & chunk.present)[:, :, graph.subject]
        result: Array = off & self._bound[chunk.stretch] & chunk.present[:, graph.observer]
        return result
