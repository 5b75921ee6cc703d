"""Why nothing is asked of the controllers in a forced collapse, or soon after it."""

from judge_rigs import broken, calm, event, island
from test_two_worlds import alike_until, world

from gridsieve.control.screened import Screened

ALL = "i/0", "i/1", "i/2"


class FlatOut(Screened):
    """It asks for all that there is, as soon as the load has stepped."""

    def steer(self, own, message):
        return 1.14 if own.round >= 250 else super().steer(own, message)


def voltages(tmp_path, isle, *events):
    """By round and node: under the stock controller, and flat out."""
    policies = "screened", f"{__file__}:FlatOut"
    for number, policy in enumerate(policies):
        tables = {"rounds": 330, "isle": isle, "control": {"policy": policy}}
        run = calm(tmp_path / str(number), *events, **tables)
        yield run.read("plant").pivot(index="round", columns="node", values="voltage")


def test_an_outage_by_limits_looks_like_one_by_a_trip_which_ends_the_quiet(tmp_path):
    outages = {"trip": {}, "limit": {"min_kw": 0, "max_kw": 0}}
    tripped, limited = (
        world(
            tmp_path / do, event(220, do, *ALL, until=260, **keys), isle=island("i", 3), rounds=480
        )
        for do, keys in outages.items()
    )
    assert [alike_until(tripped, limited, node) for node in range(3)] == [480] * 3
    one, other = tripped.judge(), limited.judge()
    assert one.judged["agreement"] == other.judged["agreement"] > 0
    assert {promise for promise, _ in broken(one) | broken(other)} == {"safe"}


def test_no_setpoint_shortens_a_sag_that_outlasts_the_ramps_lag(tmp_path):
    """By round 261 the ramps would carry the load at nominal voltage."""
    isle = island("i", 3) | {"dynamics": True}
    for bus in isle["buses"]:
        bus |= {"load_kw": 25, "min_kw": 0, "ramp_kw_per_s": 50}
    rise = event(250, "load", *ALL, scale=1.2)
    stock, flat_out = (own.min(axis=1) < 0.95 for own in voltages(tmp_path, isle, rise))
    assert stock[262] and (flat_out >= stock).all()
