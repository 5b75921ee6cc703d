"""An island's events and measured faults, reduced to what they do to nodes and links."""

import math
from bisect import bisect_right
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from gridsieve.judge.case import Case, CaseHit
from gridsieve.judge.disks import DELAY, Disks
from gridsieve.judge.graph import Graph
from gridsieve.judge.measured import LATE_ORDER, FaultSpan
from gridsieve.judge.stores import wiped_between
from gridsieve.judge.terms import (
    CONNECTS_DELAY,
    LINGERING,
    MENDING,
    NEVER,
    NOTICE,
    QUIET,
    SLOWEST_SYNC,
    TIMELY,
    UNSEEN_SYNC,
    Array,
)
from gridsieve.legacy.faults import NO_CORE
from gridsieve.legacy.folders import restores_far_cuts
from gridsieve.records.faults import AFRESH, HAD_ORDER, lost_disk
from gridsieve.records.info import LAST_MOMENTS_S
from gridsieve.scenario.attacks import PLUG_IN
from gridsieve.system.caching import cached_property

_SLOW_DISK_MS = 500.0


def whole_rounds(delay: Array | float) -> Array:
    """That a delay adds to a message, whatever the error of a float."""
    result: Array = np.ceil(np.minimum(delay, NEVER) - 1e-9).astype(np.int32)
    return result


class Effect(NamedTuple):
    """Something that is amiss with some nodes, or some edges, for a span of rounds."""

    start: int
    until: int
    where: Array | int
    amount: float = 0.0


class Restart(NamedTuple):
    round: int
    node: int
    intact: bool  # whether all that was synced is still on the disk


class Faults:
    """``effects`` has these keys. A measured fault demands nothing, so it has keys of its own.

    On nodes:
      hijacked, broken, stopped   by an event: malware, a sensor, a crash or pause
      ordered                     its reinstatement has reached only some nodes, if any
      cleaned                     the same, and it has reached this one
      dormant                     it has been stopped for a whole window of `range`
      slanders                    hijacked by an attack that may accuse an honest node
      unconfined                  hijacked by a plug-in, which may use other liars' keys
      driven                      an attack moves its converter, or feeds it false readings
      misreads                    its word on a voltage may be false, or lately was
      mending, lingering          a sensor is broken, or was so lately
      away, plantless             measured: it did not run or had no samples; the latter alone
      parting                     the last round before a resume: it ran, and counts as away
      queued                      measured by an older release: it was away, waiting for a core
      unrecorded                  measured: it was dead, or its records are gone
      thinned                     its rows were given up, so it counts as away and plantless
      disk                        by an event: ``amount`` is a sync's rounds
    On edges:
      cut, loss, delay            by an event
      altered                     by a man in the middle
      unfit                       altered, or measured: it does not connect
      spiked                      the same, by a spike that only the link's own delay makes long
      too_late                    a spike makes all that is sent too old to use
    """

    def __init__(self, case: Case, graph: Graph) -> None:
        self.effects: dict[str, list[Effect]] = defaultdict(list)
        self.restarts: list[Restart] = []
        self.reinstated: list[list[int]] = []  # by node, the rounds in which an order took effect
        self._case = case
        self._graph = graph
        self._marks = {0}
        self._kills = [one for one in case.faults if one.kind in ("restart", "lost")]
        self._told: list[Effect] = []  # the slow syncs that were told by hand
        spans: dict[int, list[CaseHit]] = defaultdict(list)  # the hits of each cut or link event
        self._orders: list[list[CaseHit]] = [[] for _ in graph.names]
        self._restores = [hit for hit in case.hits if hit.event.do == "restore" and hit.event.nodes]
        self._add_reinstatements()
        for hit in case.hits:
            if hit.event.kind.ends_quiet:
                self._marks |= {hit.start, hit.until}
            if hit.event.kind.target == "network":
                spans[hit.number].append(hit)
            elif hit.node in graph.index:
                self._add_hit(hit, graph.index[hit.node])
        for hits in spans.values():
            self._add_links(hits)
        for fault in case.faults:
            if fault.node in graph.index and fault.kind != LATE_ORDER:
                self._add_measured(fault, graph.index[fault.node])
        self.restarts.sort()
        # Start-up, and each start or end of something that ends the quiet.
        long = case.syncs[case.syncs["rounds"] > TIMELY]
        marks = np.concatenate([[*self._marks], long["start"], long["until"]])
        self.marks = np.unique(marks[marks < case.rounds].clip(0))
        self.start_ups = np.unique([0, *(one.until for one in case.faults if one.detail == AFRESH)])
        self.disks = self._disks()
        del self._marks

    def cleaned(self, node: int, hijack: CaseHit) -> int:
        """The round of the reinstatement that undoes a hijack: the first that was due after it.

        If either of them came late, the hijack may run on through it.
        """
        later = (one.start for one in self._orders[node] if one.event.at > hijack.event.at)
        return min((start for start in later if start >= hijack.until), default=NEVER)

    def new_keys(self, node: int) -> list[int]:
        """When a node was really reinstated, which voids its neighbors' proofs."""
        return [one.start for one in self._orders[node]]

    def forgets(self, node: int, after: int) -> int:
        """The next of its ``fresh_starts``."""
        starts = self._fresh_starts[node]
        return starts[at] if (at := bisect_right(starts, after)) < len(starts) else NEVER

    def fresh_starts(self, node: int) -> list[int]:
        """When a node restarts, or is hijacked or reinstated, and so may lose its marks."""
        return self._fresh_starts[node]

    @cached_property
    def _fresh_starts(self) -> list[list[int]]:
        found = [set(rounds) for rounds in self.reinstated]
        for restart in self.restarts:
            found[restart.node].add(restart.round)
        for hijack in self.effects["hijacked"]:
            found[int(hijack.where)].add(hijack.start)
        return [sorted(rounds) for rounds in found]

    def _add(
        self, what: str, start: int, until: int, where: Array | int, amount: float = 0
    ) -> None:
        self.effects[what].append(Effect(start, min(until, NEVER), where, amount))

    def _add_reinstatements(self) -> None:
        """In a live run an order can reach some nodes in its round, and others later or never."""
        case, index = self._case, self._graph.index
        rounds: dict[str, set[int]] = defaultdict(set)
        for hit in case.hits:
            if hit.event.do == "reinstate" and hit.node in index:
                self._orders[index[hit.node]].append(hit)
                rounds[hit.node].add(hit.start)
                self._add("ordered", hit.event.at, hit.start, index[hit.node])
        for event in case.settings.events if case.live else []:
            for node in event.nodes if event.do == "reinstate" and event.at < case.rounds else []:
                rounds[node].add(event.at)
        self.reinstated = [sorted(rounds[name]) for name in self._graph.names]

    def _add_hit(self, hit: CaseHit, node: int) -> None:
        event, start, until = hit.event, hit.start, hit.until
        if event.traits.misreads or event.sensor in ("voltage", "line"):
            self._add("misreads", start, until + LINGERING, node)
        match event.do:
            case "hijack":
                self._add("hijacked", start, self.cleaned(node, hit), node)
                if event.traits.accuses:
                    self._add("slanders", start, self.cleaned(node, hit), node)
                if event.traits.moves_converter:
                    self._add("driven", start, until, node)
                if event.traits is PLUG_IN:
                    self._add("unconfined", start, self.cleaned(node, hit), node)
            case "sensor":
                self._add("broken", start, until, node)
                self._add("mending", start, until + MENDING, node)
                self._add("lingering", start, until + LINGERING, node)
            case "crash" | "pause":
                if event.do == "crash":
                    start = min(start, until - 1)  # a late kill once left it no round
                    self.restarts.append(Restart(until, node, event.disk in ("keep", "unsynced")))
                self._add("stopped", start, until, node)
                if start + QUIET < until:
                    self._add("dormant", start + QUIET, until, node)
            case "disk" if event.fault == "full":
                self._add("disk", start, until, node, math.inf)
            case "disk":
                slow = (event.delay_ms or _SLOW_DISK_MS) / self._case.settings.round_ms
                until += math.ceil(slow)  # a write outlasts it
                self._add("disk", start, until, node, slow)
                if slow > SLOWEST_SYNC:  # the node may not move until then
                    self._marks.add(until)

    def _add_links(self, hits: list[CaseHit]) -> None:
        graph, event = self._graph, hits[0].event
        span = hits[0].start, max(hit.until for hit in hits)
        named = {hit.node for hit in hits}
        inside = self._mask(named.intersection(event.nodes) if event.links else named)
        sends, receives = inside[graph.subject], inside[graph.observer]
        if event.do == "cut":
            cut = sends & ~receives if event.one_way else sends != receives
            for order in self._restores if event.until is None else ():
                if (order.event.at, order.number) > (event.at, hits[0].number):
                    own = self._mask({order.node}) & (
                        inside | restores_far_cuts(self._case.run.format)
                    )
                    ended = cut & (own[graph.subject] | own[graph.observer])
                    self._add("cut", span[0], order.start, ended)
                    cut = cut & ~ended
            self._add("cut", *span, cut)
            return
        if event.do == "intercept":
            for sender, receiver in (link for link in event.links if named.issuperset(link)):
                for what in ("altered", "unfit"):
                    self._add(what, *span, graph.edge[graph.index[receiver], graph.index[sender]])
            return
        edges = sends | receives
        for a, b in event.links:
            if a in named and b in named:
                edges |= (pair := self._mask({a, b}))[graph.observer] & pair[graph.subject]
        if event.loss is not None:
            self._add("loss", *span, edges, event.loss)
        self._add("delay", *span, edges, event.delay_ms / self._case.settings.round_ms)

    def _add_measured(self, fault: FaultSpan, node: int) -> None:
        start, until, margin = fault.start, fault.until, fault.margin
        if fault.detail == HAD_ORDER:
            self._add("cleaned", start, until, node)
            return
        if fault.kind == "long_spike" and (edge := self._briefly_spiked(fault, node)) >= 0:
            self._add("spiked", start, until, edge)
            return
        if fault.kind == "long_spike":
            self._add_too_late(fault, node)
        sync_rounds = until - start if fault.sync_rounds is None else fault.sync_rounds
        brief = fault.kind == "slow_sync" and sync_rounds <= TIMELY  # it does not end the quiet
        for earliest in () if brief else (start, until - margin):
            self._marks |= {*range(earliest, earliest + margin, QUIET), earliest + margin}
        match fault.kind:
            case "restart":
                has_run = start + 1 in self._case.resumed
                self._add("parting", start, start + has_run, node)
                self._add("away", start + has_run, until, node)
                self._add("unrecorded", start, until, node)
                lost = lost_disk(fault.detail) or self._may_have_been_wiped(fault)
                self.restarts.append(Restart(until, node, not lost))
            case "lost":
                # Verdicts were lost with its rows, so what it holds is unknown until it restarts.
                later = (one for one in self._case.faults if one.node == fault.node)
                ends = [one.until for one in later if one.kind == "restart" and one.until >= until]
                for what in ("away", "unrecorded"):
                    self._add(what, start, min(ends, default=NEVER), node)
            case "skipped":
                self._add("away", start, until, node)
                if fault.detail == NO_CORE:
                    self._add("queued", start, until, node)
            case "no_plant":
                self._add("away", start, until, node)
                self._add("plantless", start, until, node)
            case "thinned":
                for what in ("away", "plantless", "thinned"):
                    self._add(what, start, until, node)
            case "slow_sync":
                self._told.append(Effect(start, min(until, NEVER), node, sync_rounds))
            case "silence" | "long_spike":
                peer = self._graph.index.get(fault.peer, node)
                if (edge := int(self._graph.edge[node, peer])) >= 0:
                    self._add("unfit", start, until, edge)

    def _add_too_late(self, spike: FaultSpan, sender: int) -> None:
        """The fault outlasts the spike by its messages' delay, which may include the link's own.

        A running judge learns of the fault's end too late to date that of a very long delay.
        """
        case, graph = self._case, self._graph
        delay = int(whole_rounds(case.settings.network.spike_ms / case.settings.round_ms))
        edge = int(graph.edge[graph.index.get(spike.peer, sender), sender])
        until = min(spike.until, case.rounds) - delay - CONNECTS_DELAY
        if edge >= 0 and case.too_late <= delay <= QUIET and until > spike.start + NOTICE:
            self._add("too_late", spike.start, until, edge)

    def _disks(self) -> Disks:
        ordered, unseen = np.array(self.effects["disk"], DELAY), UNSEEN_SYNC * self._case.live
        syncs = np.concatenate([self._case.syncs, np.array(self._told, DELAY)])
        known = np.concatenate([syncs, ordered])
        slow = ordered[np.isfinite(ordered["rounds"])]  # a full disk fails at once
        possible, count = np.concatenate([syncs, slow]), len(syncs)
        possible["rounds"][count:] += unseen
        if count:
            untold = self._untold(syncs)
            known["rounds"][:count] += self._delay_ordered(syncs)
            possible["rounds"][:count] = known["rounds"][:count] + (1 + untold)  # between two looks
            possible["until"][:count] += untold
        return Disks(known, possible, float(unseen), self._graph.size)

    def _delay_ordered(self, syncs: Array) -> Array:
        """The rounds for which a ``disk`` event held each write before the real disk got it.

        A node sees its sync only in the next round that it runs.
        """
        found, began = np.zeros(len(syncs)), syncs["start"]
        for start, until, node, rounds in self.effects["disk"]:
            held = (syncs["node"] == node) & (start <= began) & (began <= until + TIMELY)
            np.maximum(found, rounds, out=found, where=held & (rounds < math.inf))
        return found

    def _untold(self, syncs: Array) -> Array:
        """How much longer each may have lasted, if its process ended before it could tell."""
        case, index = self._case, self._graph.index
        ends = [(one.start, index.get(one.node, -1)) for one in self._kills]
        ends += [(one.start, int(one.where)) for one in self.effects["stopped"]]
        found = np.zeros(len(syncs), np.int32)
        for end, node in (*ends, (case.rounds, syncs["node"])):
            left = end - syncs["until"]
            np.maximum(found, left, out=found, where=(syncs["node"] == node) & (left <= TIMELY))
        return found

    def _may_have_been_wiped(self, outage: FaultSpan) -> bool:
        """By a crash that was due to end in its host's last moments, of which no log tells."""
        case = self._case
        moments = 1000 * LAST_MOMENTS_S / (case.settings.round_ms * case.run.slowdown)
        last = int(min(outage.start + moments + TIMELY, outage.until))
        ended = (event for event in case.settings.events if (event.until or NEVER) <= last)
        return wiped_between(ended, outage.node, outage.start, last) is not None

    def _briefly_spiked(self, fault: FaultSpan, node: int) -> int:
        """The edge, if it has a delay of its own and the spike alone is timely; or else -1."""
        settings, graph = self._case.settings, self._graph
        edge = int(graph.edge[node, graph.index.get(fault.peer, node)])
        delayed = edge >= 0 and any(
            one.amount and np.asarray(one.where)[edge]
            for one in self.effects["delay"]
            if one.start < fault.until and fault.start < one.until
        )
        return edge if delayed and settings.network.spike_ms <= TIMELY * settings.round_ms else -1

    def _mask(self, nodes: set[str]) -> Array:
        return np.array([name in nodes for name in self._graph.names])
