"""The report of a long run draws each thing in its own round."""

import re

import numpy as np
import pytest
from report_rigs import HIJACK, LIAR, run

from gridsieve.tools.report import history


@pytest.fixture(scope="module")
def long(tmp_path_factory):
    """Its charts merge rounds."""
    spike = {"do": "load", "nodes": ["isle/c"]}
    events = spike | {"at": 7003, "scale": 8}, spike | {"at": 7005, "scale": 1}
    dead = {"do": "sensor", "nodes": ["isle/e"], "sensor": "current", "fault": "dead"}
    events += tuple(dead | {"at": at, "until": at + 101} for at in (10_500, 11_002, 11_501))
    return run(
        tmp_path_factory.mktemp("long") / "run", *events, HIJACK | {"at": 8005}, rounds=12288
    )


def test_a_long_run_draws_an_isolation_in_its_own_round(long):
    first = long.frame("verdicts").query("verdict == 'hijacked'")["round"].min()
    for figure, data in (("timeline", "worst"), ("links", "held")):
        spans = long.figure(figure).spec["datasets"][data]
        assert min(one["round"] for one in spans if one["verdict"] == "hijacked") == first


def read_shares(page, rounds):
    """By round, the least and the greatest percentage that the page gives for the picked node."""
    for now in rounds:
        page.locator("[name=now]").fill(str(now))
        text = page.locator(".side output").inner_text()
        low, high = re.search(r"(-?\d+)(?: to (-?\d+))?% of rating", text).groups()
        yield now, int(low), int(high or low)


@pytest.mark.parametrize("node, event", [("isle/c", 7003), (LIAR, 8005)])
def test_each_round_near_an_event_has_its_own_reading(long, visit, node, event):
    page = visit(long.report())
    page.locator("[name=node]").select_option(node)
    shares = long.frame("plant").query("node == @node").set_index("round").share
    for now, low, high in read_shares(page, range(event - 4, event + 8)):
        assert low == high == pytest.approx(100 * shares[now], abs=2)
    for now, low, high in read_shares(page, (3001, 10_002)):
        assert low - 2 <= 100 * shares[now] <= high + 2


@pytest.mark.parametrize(
    "figure, data, edge",
    [
        ("estimates", "gap", "value"),
        ("estimates", "est_share_range", "high"),
        ("grid", "share", "value"),
    ],
)
def test_a_long_run_draws_no_effect_before_its_cause(long, figure, data, edge):
    datasets = long.figure(figure).spec["datasets"]
    edges = [(row, edge) for row in datasets[data]]
    edges += [(row, "high") for row in datasets.get(f"{data}_bands", [])]
    rounds = np.arange(6000, 7010)
    highest = np.fmax.reduce(
        [np.interp(rounds, row["round"], row[key], np.nan, np.nan) for row, key in edges]
    )
    calm, peak = highest[rounds < 6900].max(), highest.max()
    assert peak > calm + 0.3
    assert highest[rounds < 7003].max() < calm + 0.05 * (peak - calm)


@pytest.mark.parametrize("node", [LIAR, "isle/e"])
@pytest.mark.parametrize("quantity", ["voltage", "share"])
def test_a_node_is_drawn_in_every_round_as_its_color_changes(long, node, quantity, monkeypatch):
    monkeypatch.setattr(history, "_MOST_COLUMNS", 256)  # as coarse as for 200,000 rounds
    datasets, rounds = long.figure("grid").spec["datasets"], np.arange(long.verdict.rounds)
    drawn = [
        np.interp(rounds, row["round"], row.get("value") or row["low"], np.nan, np.nan)
        for row in datasets[quantity] + datasets.get(f"{quantity}_bands", [])
        if row["node"] == node
    ]
    assert rounds[np.isnan(drawn).all(axis=0)].tolist() == []
