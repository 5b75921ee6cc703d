"""Controllers that are short of time keep the promises that they keep with time to spare."""

from itertools import pairwise

import pytest
from judge_rigs import Folder
from msgspec.structs import replace

from gridsieve import scenario
from gridsieve.control.controller import Controller
from gridsieve.control.params import LONGEST_STRIDE
from gridsieve.engine import virtual
from gridsieve.tools.fuzz.cases import generate
from gridsieve.tools.fuzz.trial import trial_of

slow_news = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with slow news, a wide island settles too late"
)


def trial(case, stride, out):
    def build(*arguments):
        controller = Controller(*arguments)
        controller.stride = stride
        return controller

    (out / "scenario.toml").write_text(scenario.dumps(case))
    virtual.run(case, out, workers=1, sync=False, build=build)
    return trial_of(Folder(out).judge())


@pytest.mark.parametrize("stride", [2, LONGEST_STRIDE])
def test_no_node_steers_by_its_own_old_reading_as_a_collapse_ends(stride, tmp_path):
    """The island is overloaded for good. A crash in the next round would make such a move last."""
    found = trial(generate(93000078), stride, tmp_path)
    assert (found.failures, found.caused) == ([], ["overload"])


def load_step_on_eight_slow_and_lossy_hops(seed):
    names = "abcdefghi"
    nodes = [f"i/{name}" for name in names]
    island = {
        "name": "i",
        "buses": [
            {"name": name, "rating_kw": 20, "load_kw": 8 + 7 * k % 9}
            for k, name in enumerate(names)
        ],
        "lines": [{"from": a, "to": b, "ohm": 0.1} for a, b in pairwise(names)],
        "links": [list(pair) for pair in pairwise(names)],
    }
    events = [
        {"at": 0, "do": "link", "nodes": nodes, "delay_ms": 50},
        {"at": 230, "do": "load", "nodes": nodes[:2], "scale": 1.6},
    ]
    tables = {"seed": seed, "rounds": 500, "control": {"f": 1}, "network": {"loss": 0.2}}
    return scenario.from_dict(tables | {"island": [island], "event": events})


def test_lean_rounds_do_not_add_to_the_slowest_links(tmp_path):
    found = trial(load_step_on_eight_slow_and_lossy_hops(1), LONGEST_STRIDE, tmp_path)
    assert (found.failures, found.promises["agreement"]) == ([], "held")


@slow_news
def test_the_slowest_links_alone_let_an_island_agree_in_time(tmp_path_factory):
    """About one seed in seven fails."""
    for seed in range(8, 40):
        case = load_step_on_eight_slow_and_lossy_hops(seed)
        assert trial(case, 1, tmp_path_factory.mktemp("run")).failures == []


@slow_news
def test_a_wide_island_that_starts_in_lean_rounds_agrees_in_time(tmp_path_factory):
    """One seed in fifty failed, which is the first of these."""
    for seed in range(39, 200):
        case = replace(generate(93000057), seed=seed, rounds=230, events=[])
        assert trial(case, LONGEST_STRIDE, tmp_path_factory.mktemp("run")).failures == []
