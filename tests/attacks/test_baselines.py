"""Each baseline works where it should and fails where it is known to, and ``screened`` holds."""

import networkx as nx
import pytest
from librt.vecs import vec
from msgspec.structs import replace

from gridsieve import api, commission
from gridsieve.control.baselines import Trim
from gridsieve.control.message import Message

CASCADING = "reef-3"
CLEAN = {"network.loss": 0, "network.spike_rate": 0}


@pytest.fixture
def run(tmp_path):
    def run(name, policy, *, island=None, **options):
        """A bundled scenario, or only one of its islands."""
        setting = api.load(name, policy=policy, **options)
        if island is not None:
            events = [
                replace(event, nodes=[node for node in event.nodes if node.startswith(island)])
                for event in setting.events
            ]
            islands = [each for each in setting.islands if each.name == island]
            setting = replace(setting, islands=islands, events=events)
        return api.run(setting, tmp_path / "run", engine="virtual", workers=1, report=False)

    return run


@pytest.mark.parametrize(
    ("quoted", "kept"),
    [([1, 4, 6, 9], [4, 6]), ([6, 7, 9], [6, 7]), ([5, 5, 9], [5, 5]), ([1, 9], []), ([], [])],
)
def test_trim_drops_one_value_on_each_side_of_its_own(quoted, kept):
    setting = api.load("split")
    trim = Trim(commission.sites(setting, setting.islands[0])[0], {})
    mixed = trim.mix(Message(0, 1, 0, 0), 5.0, vec[float]([float(value) for value in quoted]))
    assert mixed == (5 + sum(kept)) / (1 + len(kept))


@pytest.mark.parametrize("name", ["split", "walk", "overload"])
def test_screened_holds(run, name):
    assert run(name, "screened").verdict.status == "held"


def test_screened_holds_where_thresholds_cascade(run):
    assert run("cascade", "screened", island=CASCADING).verdict.status == "held"


def test_thresholds_isolate_honest_nodes_until_the_graph_splits(run):
    result = run("cascade", "threshold", island=CASCADING)
    graph = nx.Graph(result.frame("links").to_numpy().tolist())
    isolations = result.frame("verdicts").query("verdict == 'hijacked'")
    graph.remove_edges_from(zip(isolations.observer, isolations.subject, strict=True))
    assert not nx.is_connected(graph)
    assert result.verdict.promises["stale"] == "broken"


def test_the_same_thresholds_isolate_nobody_in_clean_weather(run):
    result = run("cascade", "threshold", island=CASCADING, overrides=CLEAN)
    assert result.verdict.false_isolations == 0


def test_averaging_holds_where_nobody_lies(run):
    assert run("split", "average").verdict.status == "held"


def test_trimming_splits_a_ladder(run):
    verdict = run("split", "trim").verdict
    assert verdict.promises["range"] == "held"
    assert verdict.islands[0].share_spread > 0.1


@pytest.mark.parametrize("policy", ["trim", "threshold"])
def test_colluders_walk_a_baseline_away_unseen(run, policy):
    verdict = run("walk", policy).verdict
    assert verdict.findings["agreement"].violations[0].round > 500  # it agreed until they began
    assert verdict.uncaught == 3
    assert verdict.islands[0].share_spread > 0.05


def test_one_value_overloads_an_averaging_island_within_50_rounds(run):
    verdict = run("overload", "average").verdict
    assert 300 < verdict.findings["safe"].violations[0].round <= 350
