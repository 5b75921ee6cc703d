"""A sweep scores attacks on every channel."""

import pytest

import gridsieve.sweep
from gridsieve.control.cooperative import Cooperative
from gridsieve.scenario.false_data import CHANNELS

SHORT = {"rounds": 330, "event.0": None, "event.1.at": 250}


def sweep(policy, channels):
    overrides = SHORT | {"control.policy": policy}
    vary = {"event.1.channel": channels}
    return gridsieve.sweep.run("four-bus", seeds=1, vary=vary, overrides=overrides, workers=1)


def test_each_channel_gets_a_delay_and_rates():
    result = sweep("screened", list(CHANNELS))
    points = {row["event.1.channel"]: row for row in result.roc.to_pylist()}
    assert result.table["undetected"].to_pylist() == [name == "readings" for name in CHANNELS]
    unseen = points.pop("readings")  # a false share looks like a load
    assert unseen["true_positive_rate"] == unseen["false_positive_rate"] == 0
    for point in points.values():
        assert point["false_positive_rate"] == 0
        assert point["true_positive_rate"] == pytest.approx(
            1 - point["delay_rounds"] / 80, abs=0.02
        )


class Oracle(Cooperative):
    """Only node 3 scores itself high, from three rounds into the attack."""

    def prepare(self, own, message):
        own.record("own", self.site.name == "ring/3" and own.round >= 253)


@pytest.mark.parametrize("channel", ["sensor", "actuator"])
def test_a_nodes_score_of_itself_has_a_curve(channel):
    (point,) = sweep(Oracle, [channel]).roc.to_pandas().query("threshold == 1").itertuples()
    assert (point.true_positive_rate, point.false_positive_rate) == (77 / 80, 0)
    assert point.delay_rounds == 3


def test_the_sender_on_an_intercepted_link_is_not_its_victim():
    (point,) = sweep(Oracle, ["link"]).roc.to_pandas().query("threshold == 1").itertuples()
    assert point.true_positive_rate == 0 < point.false_positive_rate


def test_only_the_intercepted_direction_is_positive():
    roc = sweep("screening", ["link"]).roc.to_pandas().groupby("score").first()
    assert roc.auc["screening"] > 0.95 and roc.true_positive_rate["verdicts"] > 0.9


def test_each_channel_gets_a_figure_of_the_policies_curves():
    vary = {"control.policy": ["screened", "screening"], "event.1.channel": list(CHANNELS)}
    brief = SHORT | {"rounds": 100, "event.1.at": 80}
    spec = gridsieve.sweep.run("four-bus", seeds=1, vary=vary, overrides=brief).figure("roc-3").spec
    assert spec["title"] == "ROC curve, event.1.channel = link"
    assert {point["line"] for point in spec["data"]["values"]} == {"screened", "screening"}
