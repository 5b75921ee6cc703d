"""The labelled data set: a row for each round and controller.

Features are what went out on the wire, lies included. What no neighbor sees is `true_`. Labels
come from the simulator's schedule and the faults that it measured, and not from any verdict.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from gridsieve.judge.case import Case
from gridsieve.judge.graph import Graph
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import STATUS_NAMES, VERDICT_NAMES, Array
from gridsieve.records.rounding import rounded
from gridsieve.runfolder.tables import truths
from gridsieve.tools.archive import ArchivedHit, IslandArchive, Sent, SentValues, as_hits
from gridsieve.tools.export.columns import (
    TEXT,
    batch,
    catching_up,
    features,
    is_blank,
    numbers,
    read,
    words,
)
from gridsieve.tools.export.readings import Readings

CAUSES = (
    "hijack",
    "sensor",
    "intercept",
    "crash",
    "pause",
    "cut",
    "link",
    "disk",
    "trip",
)  # the first names a row

_SENT = ("est_voltage", "est_share", "sensed_voltage", "sensed_share", "setpoint")
SCHEMA = pa.schema(
    {
        "round": pa.int64(),
        "island": TEXT,
        "node": TEXT,
        "status": TEXT,
        **{f"sent_{name}": pa.float64() for name in _SENT},
        "neighbors_est_voltage": pa.float64(),
        "neighbors_est_share": pa.float64(),
        "true_est_voltage": pa.float64(),
        "true_est_share": pa.float64(),
        "true_setpoint": pa.float64(),
        "true_voltage": pa.float64(),
        "true_share": pa.float64(),
        "verdict": TEXT,
        "label": TEXT,
        "kind": TEXT,
        "lying": pa.bool_(),
        **{f"is_{cause}": pa.bool_() for cause in CAUSES},
    }
)


def batches(case: Case, archived: IslandArchive) -> Iterator[pa.RecordBatch]:
    setting = Setting(case)
    graph = setting.graph
    sent_values, readings = SentValues(archived), Readings(case)
    faults = as_hits(case.every_fault())
    hits = [
        (node, hit)
        for node, name in enumerate(graph.names)
        for hit in sorted([*archived.hits.get(name, []), *faults[name]], key=lambda hit: hit.round)
        if hit.do in CAUSES
    ]
    bits = sorted(VERDICT_NAMES)
    verdicts = [VERDICT_NAMES[bit] for bit in bits]
    for chunk in read(setting, sent_values.cursor):
        rounds, new = chunk.rounds[chunk.new], chunk.new
        estimates = chunk.sent_voltage[new], chunk.sent_share[new]
        *sensed, lost = readings.of(chunk)
        sent = sent_values.sent(chunk, (*estimates, *sensed, chunk.setpoint[new]))
        # If only a faulty node's readings were null, that would give its label away.
        sent.sensed_voltage[lost] = sent.sensed_share[lost] = np.nan
        if not archived.claims_have_setpoints:
            sent.setpoint[:] = np.nan
        joining = catching_up(chunk) & is_blank(*sent[:2])
        sent.est_voltage[joining] = sent.est_share[joining] = np.nan
        # A neighbor that sent what no table has leaves the median unknown.
        unknown = (np.isnan(estimates[0]) & ~np.isnan(chunk.est_voltage[new])) & ~sent.lying
        unknown = graph.by_observer(np.logical_or, unknown[:, graph.subject], False)
        counted = (chunk.honest & chunk.running)[new][:, graph.observer]
        held = graph.by_observer(np.maximum, (chunk.held[new] * counted)[:, graph.back], 0)
        columns = [
            words(np.zeros_like(held), [case.island.name]),
            words(np.tile(np.arange(graph.size), len(rounds)), graph.names),
            words(chunk.status[new], list(STATUS_NAMES)),
            *(features(values, keep=sent.lying & ~joining) for values in sent[:2]),
            *(features(values, keep=sent.lying & ~lost[:, None]) for values in sent[2:4]),
            features(sent.setpoint),
            *(numbers(np.where(unknown, np.nan, _neighbors_median(graph, x))) for x in sent[:2]),
            numbers(chunk.est_voltage[new]),
            numbers(chunk.est_share[new]),
            numbers(chunk.setpoint[new]),
            numbers(chunk.voltage[new]),
            numbers(chunk.share[new]),
            words(np.searchsorted(bits, held, side="right") - 1, verdicts),
            *_labels(hits, chunk.start, sent),
        ]
        # Features that are missing only for liars would give the label away.
        yield batch(chunk, columns, SCHEMA, ~sent.unknown.any(axis=1))


def _labels(hits: list[tuple[int, ArchivedHit]], start: int, sent: Sent) -> list["pa.Array[Any]"]:
    lying = sent.lying
    label, kind = np.zeros(lying.shape, np.int32), np.full(lying.shape, -1)
    flags = np.zeros((len(CAUSES), *lying.shape), bool)
    kinds: dict[str, int] = {}
    for node, hit in sorted(hits, key=lambda pair: -CAUSES.index(pair[1].do)):
        cells = hit.rows(start), node
        flags[CAUSES.index(hit.do)][cells] = True
        label[cells] = 1 + CAUSES.index(hit.do)
        kind[cells] = kinds.setdefault(hit.kind, len(kinds)) if hit.kind else -1
    return [
        words(label, ["normal", *CAUSES]),
        words(kind, list(kinds)),
        truths(lying.ravel()),
        *(truths(flag.ravel()) for flag in flags),
    ]


def _neighbors_median(graph: Graph, values: Array) -> Array:
    """Of the finite values that each node's neighbors sent in the same round."""
    heard = np.full((*values.shape, max(graph.degree.max(), 1)), np.nan)
    slot = np.arange(graph.edges) - np.searchsorted(graph.observer, graph.observer)
    finite = np.where(np.isfinite(values), rounded(values), np.nan)
    heard[:, graph.observer, slot] = finite[:, graph.subject]
    heard.sort()
    count = np.isfinite(heard).sum(axis=2, keepdims=True)
    middle = np.concatenate([np.maximum(count - 1, 0) // 2, count // 2], axis=2)
    median: Array = (np.take_along_axis(heard, middle, axis=2) / 2).sum(axis=2)
    return median
