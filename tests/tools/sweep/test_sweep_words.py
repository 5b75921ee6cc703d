"""What a sweep's figures say beside their points."""

import pyarrow as pa
import pytest

from gridsieve.tools.charts.figure import PALETTE
from gridsieve.tools.sweep import figures
from gridsieve.tools.sweep.intervals import ENDS

COLUMNS = [*(panel.column for panel in figures.PANELS), "detection_s", "undetected"]


def specs(liars, unsettled):
    """Of 2 losses by 2 policies, in which no run gave a figure but these."""
    variants = [
        {"loss": loss, "policy": policy} for policy in ("trim", "mine") for loss in (0, 0.1)
    ]
    mean = {"runs": 1, "liars": liars, "liars_runs": int(liars is not None), "unsettled": unsettled}
    mean["attacks"] = liars
    mean |= {column + end: None for column in COLUMNS for end in ENDS}
    mean |= {f"{column}_runs": 0 for column in COLUMNS}
    rates = ("false_positive_rate", "true_positive_rate", "delay_rounds")
    point = {"score": "verdict", "auc": None, "threshold": None, "detected": 1}
    point |= {rate + end: 0.5 for rate in rates for end in ENDS}
    means, roc = (pa.Table.from_pylist([one | row for one in variants]) for row in (mean, point))
    layout = figures.Arrangement(means, ["loss", "policy"], "")
    return {name: one.spec for name, one in figures.build(layout, roc, pa.table({})).items()}


@pytest.mark.parametrize(
    "liars, unsettled, reasons",
    [
        (0, 0, ["no liar", "no step to measure", "no attack"]),
        (1, 1, ["none isolated", "no step settled", "none detected"]),
        (None, None, ["no verdict"] * 3),
    ],
)
def test_a_missing_point_has_its_true_reason(liars, unsettled, reasons):
    drawn = specs(liars, unsettled)
    titles = (drawn[name]["title"] for name in ("isolation", "settling", "delay"))
    assert [title["subtitle"][0].partition(":")[0] for title in titles] == reasons


def test_a_color_stands_for_one_policy_and_a_tooltip_for_the_true_value():
    drawn = specs(1, 0)
    dots = next(one for one in drawn["unsafe"]["layer"] if "shape" in one["encoding"])["encoding"]
    by_policy = dict(zip(dots["color"]["scale"]["domain"], PALETTE, strict=False))
    scale = drawn["roc"]["layer"][-1]["encoding"]["color"]["scale"]
    for name, color in zip(scale["domain"], scale["range"], strict=True):
        assert color == by_policy["trim" if "trim" in name else "mine"]
    assert [one["field"] for one in dots["tooltip"]] == ["variant", "y", "y_low", "y_high"]
    assert "summed over islands" in drawn["unsafe"]["encoding"]["y"]["title"]
