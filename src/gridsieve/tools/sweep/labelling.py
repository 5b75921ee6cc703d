"""Label a run's verdicts and scores with the truth.

A sample is one round of one link whose observer is healthy and running. It is positive while an
attack puts false data on that link, and negative if its subject is healthy and it is untouched.
A score is about a message, so it counts as positive only once false data can have come.
A node's score of itself is positive while it is the attack's victim, though it may not be healthy.
"""

import zlib
from bisect import bisect_right, insort
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gridsieve.api import Run
from gridsieve.judge import chunks, tables
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import LEFT_OUT, QUIET, STALE, VERDICT_NAMES, Array
from gridsieve.judge.windows import lately
from gridsieve.runfolder.tables import reader
from gridsieve.scenario.model import Event
from gridsieve.tools.archive import Archive, ArchivedHit
from gridsieve.tools.sweep.detection import CAUSES, Climb, Detection, Score, ScoreTail

_INFINITE = 1e300  # which JSON can hold, and a threshold can lie above


class _Attack(NamedTuple):
    """One event's false data about one node."""

    name: tuple[str, str, int]  # of that node, its victim and the event
    node: int
    victim: int  # the node itself, or the receiver on an intercepted link
    first: int
    until: float
    told: Array  # by observer, the round after which it has had some
    needs_malware: bool = False

    def is_on(self, observer: Array, subject: Array) -> Array:
        result: Array = (subject == self.node) & (
            (observer == self.victim) | (self.node == self.victim)
        )
        return result


class _Samples:
    """The samples of one named score."""

    def __init__(self) -> None:
        self.positive: list[Array] = [np.zeros(0)]
        self.negative: list[Array] = [np.zeros(0)]
        self.liars: dict[object, list[tuple[Array, Array]]] = defaultdict(list)

    def score(self) -> Score:
        climbs = [
            Climb.of(*map(np.concatenate, zip(*parts, strict=True)))
            for parts in self.liars.values()
        ]
        return Score(
            ScoreTail.of(np.concatenate(self.positive)),
            ScoreTail.of(np.concatenate(self.negative)),
            climbs,
        )


def measure(run: Run) -> Detection:
    archive, found = Archive(run.folder), Detection()
    samples: dict[str, _Samples] = defaultdict(_Samples)
    scored = tables.locate(run.folder / "scores.parquet", "observer")
    for case in archive.cases([]):
        setting = Setting(case)
        island, nodes = case.island.name, setting.graph.names
        events, by_node = archive.scenario.events, archive.island(island).hits
        hits = [
            (node, hit)
            for node, name in enumerate(nodes)
            for hit in by_node.get(name, [])
            if hit.do != "intercept" or name in dict(events[hit.event].links)  # as the sender
        ]
        attacks = list(_attacks(hits, events, nodes, _delivered(run, island, nodes)))
        attacks.sort(key=lambda attack: (attack.node, attack.first))
        _add_island(found, samples, setting, hits, attacks, _scores(scored[island], nodes))
    found.scores = {name: own.score() for name, own in samples.items()}
    return found


def _scores(groups: list[tables.Group], nodes: list[str]) -> dict[str, list[Array]]:
    """By name: the rounds, observers, subjects and values, in the order of time."""
    if not groups:
        return {}
    table = pa.concat_tables(reader(one.path).read_row_group(one.number) for one in groups)
    table = table.filter(pc.is_in(table["observer"], pa.array(nodes))).sort_by("round")
    table = table.filter(pc.invert(pc.is_nan(table["value"])))
    found = {}
    for name in table["name"].unique().to_pylist():
        rows = table.filter(pc.field("name") == name)
        ends = (pc.index_in(rows[end], pa.array(nodes)) for end in ("observer", "subject"))
        values = rows["value"].to_numpy().clip(-_INFINITE, _INFINITE)
        found[str(name)] = [*(column.to_numpy() for column in (rows["round"], *ends)), values]
    return found


def _delivered(run: Run, island: str, nodes: list[str]) -> dict[tuple[str, int], Array]:
    """By liar and event: for each observer, the round after which it has had a lie."""
    found: dict[tuple[str, int], Array] = defaultdict(lambda: np.full(len(nodes), np.inf))
    for lie in run.table("lies", island=island).drop_null().to_pylist():
        found[lie["node"], lie["event"]][nodes.index(lie["to"])] = lie["delivered"]
    return found


def _attacks(
    hits: list[tuple[int, ArchivedHit]],
    events: list[Event],
    nodes: list[str],
    delivered: dict[tuple[str, int], Array],
) -> Iterator[_Attack]:
    for node, hit in hits:
        name, until = nodes[node], hit.until or np.inf
        if hit.first_lie is not None:
            told = delivered[name, hit.event]
            yield _Attack((name, name, hit.event), node, node, hit.first_lie, until, told, True)
        victims = [name] * (hit.kind == "false_data")
        if hit.do == "intercept":
            victims = [to for sender, to in events[hit.event].links if sender == name]
        for victim in victims:
            key, told = (name, victim, hit.event), np.full(len(nodes), hit.round)
            yield _Attack(key, node, nodes.index(victim), hit.round, until, told)


def _deadlines(attacks: list[_Attack], hits: list[tuple[int, ArchivedHit]]) -> list[float]:
    """Until when an alarm after an attack's end is for it: the quiet, or another cause."""
    deadlines, following = [], dict[tuple[int, int], float]()
    faults: dict[int, list[float]] = defaultdict(lambda: [np.inf])
    for node, hit in hits:
        if hit.do == "sensor":
            insort(faults[node], hit.round)
    for attack in reversed(attacks):
        fault = faults[attack.node][bisect_right(faults[attack.node], attack.first)]
        key = attack.node, attack.victim
        deadlines.append(min(attack.until + QUIET, following.get(key, np.inf), fault))
        following[key] = attack.first
    return deadlines[::-1]


def _add_island(
    found: Detection,
    samples: dict[str, _Samples],
    setting: Setting,
    hits: list[tuple[int, ArchivedHit]],
    attacks: list[_Attack],
    scores: dict[str, list[Array]],
) -> None:
    graph = setting.graph
    delays: list[int | None] = [None] * len(attacks)
    worst = np.zeros((len(CAUSES), graph.size), np.int8)
    sums, deadlines = [0] * 4, _deadlines(attacks, hits)
    for chunk in chunks.read(setting):
        rounds, new = chunk.rounds[chunk.new], chunk.new
        facts = chunk.bus_voltage, chunk.share, chunk.held, chunk.honest
        sums = [zlib.crc32(one[new].tobytes(), crc) for one, crc in zip(facts, sums, strict=True)]
        observing = (chunk.healthy & chunk.present)[new]
        counted = observing[:, graph.observer]
        held = chunk.held[new] * counted
        verdict = graph.by_observer(np.maximum, held[:, graph.back], 0)
        cause = _causes(hits, rounds, chunk.honest[new])
        np.maximum.at(worst, (cause, np.arange(graph.size)), verdict)

        innocent, left_out = cause < CAUSES.index("sensor"), held & LEFT_OUT > 0
        # Its last column, which no link has, is for scores of a node itself or of a far one.
        tapped = np.pad(
            lately(setting.timeline.altered[chunk.stretch], QUIET)[new], [(0, 0), (0, 1)]
        )
        left_out |= setting.timeline.altered[chunk.stretch][new] & (held == STALE)
        negative, positive = innocent[:, graph.subject] & ~tapped[:, :-1], np.zeros_like(left_out)
        spans = [(rounds >= attack.first) & (rounds < attack.until) for attack in attacks]
        watched: list[Array] = []
        for place, attack in enumerate(attacks):
            if attack.needs_malware:
                spans[place] &= ~chunk.honest[new][:, attack.node]
            links = attack.is_on(graph.observer, graph.subject)
            positive |= spans[place][:, None] & links
            watched.append(spans[place] | (rounds >= attack.until) & (rounds < deadlines[place]))
            noticed = rounds[watched[place] & (links & left_out).any(axis=1)]
            if delays[place] is None and len(noticed):
                delays[place] = int(noticed[0]) - attack.first
        found.positives += int((positive & counted).sum())
        found.negatives += int((negative & counted).sum())
        found.true_positives += int((positive & left_out).sum())
        found.false_positives += int((negative & left_out).sum())

        for name, columns in scores.items():
            part = slice(*np.searchsorted(columns[0], [chunk.start, chunk.stop]))
            round, observer, subject, value = (column[part] for column in columns)
            row, own = round - chunk.start, samples[name]
            valid = observing[row, observer]
            attacked = np.zeros_like(valid)
            for attack, span, watch in zip(attacks, spans, watched, strict=True):
                about = attack.is_on(observer, subject) & valid & (round > attack.told[observer])
                about |= (observer == attack.victim) & (subject == attack.victim)
                about &= watch[row]
                own.liars[attack.name].append((round[about] - attack.first, value[about]))
                attacked |= about & span[row]
            clean = innocent[row, subject] & ~tapped[row, graph.edge[observer, subject]]
            own.negative.append(value[valid & clean & ~attacked])
            own.positive.append(value[attacked])
    caught: set[tuple[int, int]] = set()
    for attack, delay in zip(attacks, delays, strict=True):
        if delay == 0 and (attack.node, attack.victim) in caught:  # the earlier mark still stands
            found.standing += 1
            continue
        found.delays.append(delay)
        if delay is not None:
            caught.add((attack.node, attack.victim))
    found.checksum = hex(zlib.crc32(f"{found.checksum}{sums}".encode()))
    for word, verdicts in zip(CAUSES, worst, strict=True):
        if counts := Counter(VERDICT_NAMES[bit] for bit in verdicts.tolist() if bit):
            found.confusion[word] = dict(counts + Counter(found.confusion.get(word, {})))


def _causes(hits: list[tuple[int, ArchivedHit]], rounds: Array, honest: Array) -> Array:
    cause = np.where(honest, 0, CAUSES.index("hijack"))
    for node, hit in hits:
        if hit.do == "reinstate":
            code, until = CAUSES.index("hijack"), float(hit.round)
        elif hit.do in CAUSES[:-1]:
            code, until = CAUSES.index(hit.do), hit.until or np.inf
        else:
            continue
        lasts = (rounds >= hit.round) & (rounds < until + QUIET)
        cause[:, node] = np.maximum(cause[:, node], code * lasts)
    return cause
