"""A sweep's ROC curves and confusion matrices, pooled over its seeds."""

from collections.abc import Iterator
from typing import Any, Final

import numpy as np

from gridsieve.judge.terms import VERDICTS, Array
from gridsieve.tools.sweep import intervals
from gridsieve.tools.sweep.detection import CAUSES, Detection, Score

Row = dict[str, Any]

BY_VERDICT: Final = "verdicts"  # in place of a score's name: the policy's own decisions

_MOST_THRESHOLDS: Final = 200


def roc(runs: list[Detection]) -> Iterator[Row]:
    """The point that the verdicts reach, and then a row for each score and threshold."""
    delays = [np.array(run.delays, float)[:, None] for run in runs]
    yield from _points(
        {"score": [BY_VERDICT]},
        np.array([[[run.true_positives], [run.positives]] for run in runs]),
        np.array([[[run.false_positives], [run.negatives]] for run in runs]),
        delays,
        np.array([[run.standing] for run in runs]),
    )
    for name in sorted({name for run in runs for name in run.scores}):
        yield from _curve(name, [run.score(name) for run in runs])


def _curve(name: str, runs: list[Score]) -> Iterator[Row]:
    values = np.sort([v for run in runs for v in (*run.positive.values, *run.negative.values)])
    if not len(values):
        return
    picks = np.linspace(0, len(values) - 1, _MOST_THRESHOLDS).round().astype(int)
    # From above every score, where nothing is flagged, down to where everything is.
    thresholds = np.append(np.unique(values[picks]), np.nextafter(values[-1], np.inf))[::-1]
    positive = np.array([run.positive.reached(thresholds) for run in runs])
    negative = np.array([run.negative.reached(thresholds) for run in runs])
    columns: dict[str, Any] = {"score": [name] * len(thresholds), "threshold": thresholds.tolist()}
    areas = intervals.estimate(np.stack([positive, negative], axis=1), _area)
    for end, area in zip(intervals.ENDS, areas, strict=True):
        columns[f"auc{end}"] = np.full(len(thresholds), area)
    delays = [
        np.reshape([liar.delay(thresholds) for liar in run.liars], (-1, len(thresholds)))
        for run in runs
    ]
    yield from _points(
        columns, _out_of(positive, positive[:, -1:]), _out_of(negative, negative[:, -1:]), delays
    )


def _out_of(parts: Array, wholes: Array) -> Array:
    """The two rows that ``intervals.ratio`` wants of each run."""
    return np.stack(np.broadcast_arrays(parts, wholes), axis=1)


def _area(reached: Array) -> Array:
    rates = reached / reached[..., -1:]
    return np.asarray(np.trapezoid(rates[..., 0, :], rates[..., 1, :]))


def _points(
    columns: dict[str, Any],
    positive: Array,
    negative: Array,
    delays: list[Array],
    standing: Array | int = 0,
) -> Iterator[Row]:
    """The counts are by run, then flagged and all, then threshold. Delays are by run and liar."""
    caught = np.array([np.isfinite(own).sum(axis=0) for own in delays])
    liars = np.array([[len(own)] for own in delays])
    waited = np.array([np.nansum(own, axis=0) for own in delays])
    estimates = {
        "true_positive_rate": intervals.ratio(positive),
        "false_positive_rate": intervals.ratio(negative),
        "detected": intervals.proportion(_out_of(caught + standing, liars + standing)),
        "delay_rounds": intervals.ratio(_out_of(waited, caught)),
    }
    for name, ends in estimates.items():
        columns |= {name + end: values for end, values in zip(intervals.ENDS, ends, strict=True)}
    for row in zip(*columns.values(), strict=True):
        yield {key: intervals.known(value) for key, value in zip(columns, row, strict=True)}


def confusion(runs: list[Detection]) -> Iterator[Row]:
    for cause in reversed(CAUSES):
        nodes = np.array(
            [[run.confusion.get(cause, {}).get(word, 0) for word in VERDICTS] for run in runs]
        )
        if nodes.any():
            counts = _out_of(nodes, nodes.sum(axis=1, keepdims=True))
            cells = zip(VERDICTS, nodes.sum(axis=0), *intervals.proportion(counts), strict=True)
            for verdict, count, *ends in cells:
                fractions = zip(intervals.ENDS, map(intervals.known, ends), strict=True)
                row = {"cause": cause, "verdict": verdict, "nodes": int(count)}
                yield row | {f"fraction{end}": value for end, value in fractions}
