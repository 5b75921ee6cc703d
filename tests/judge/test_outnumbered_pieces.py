"""Range binds a piece until the liars that can speak to it have long outnumbered it."""

import pytest
from judge_rigs import broken, event, island, record

from gridsieve.judge import chunks

# A chain of nine, 0 to 8, with a short cut from 4 to 8.
LINKS = [*([str(at), str(at + 1)] for at in range(8)), ["4", "8"]]


def chain(path, *events, rounds=240):
    """A run in which nobody is isolated."""
    isle = island("i", 9) | {"links": LINKS}
    tables = {"rounds": rounds, "control": {"f": 2}, "island": [isle], "event": list(events)}
    run = record(path, tables)
    run.write("verdicts", run.read("verdicts").iloc[:0])
    return run


def hijack(*nodes):
    return event(20, "hijack", *(f"i/{node}" for node in nodes), attack="stealth", direction=1)


def outnumbered(run):
    left = run.judge().islands[0].assumptions_left
    return [(one.nodes, one.start, one.until) for one in left if one.assumption == "outnumbered"]


@pytest.mark.parametrize(
    ("liars", "hidden"),
    [
        ([1], ["i/0"]),
        ([2], []),  # two against one
        ([2, 3], ["i/0", "i/1"]),  # the second speaks through the first
        ([2, 6], []),  # but not through healthy nodes
        ([3, 4], []),
    ],
)
def test_who_is_outnumbered(tmp_path, liars, hidden):
    run = chain(tmp_path / "run", hijack(*liars))
    assert outnumbered(run) == [(hidden, 200, 240)] * bool(hidden)


def test_a_liar_that_is_down_or_cut_off_does_not_count(tmp_path):
    away = event(205, "pause", "i/3", until=208), event(392, "cut", "i/3", until=395)
    run = chain(tmp_path / "run", hijack(2, 3), *away, rounds=580)
    assert [span for _, *span in outnumbered(run)] == [[200, 205], [388, 392], [575, 580]]


def test_a_broken_sensor_hides_nobody(tmp_path):
    dead = event(10, "sensor", "i/2", sensor="voltage", fault="dead")
    assert outnumbered(chain(tmp_path / "run", hijack(0), dead)) == []


@pytest.fixture(scope="module")
def hidden(tmp_path_factory):
    """Liars 2 and 3 hide 0 and 1, until 1 isolates 2 in round 250. All estimates are right."""
    run = chain(tmp_path_factory.mktemp("hidden") / "run", hijack(2, 3), rounds=460)
    run.mark(250, "i/1", "i/2", "hijacked")
    run.set("plant", "round >= 0", sensed_share=0.4, sensed_voltage=1.0)
    run.set("rounds", "round >= 0", est_share=0.4, est_voltage=1.0)
    return run


@pytest.mark.parametrize(
    ("node", "round", "expected"),
    [
        ("i/0", 199, {"range"}),
        ("i/0", 200, set()),
        ("i/0", 249, {"agreement"}),
        ("i/5", 249, {"range", "agreement"}),
        ("i/0", 250, {"agreement"}),
        ("i/0", 449, {"agreement"}),
        ("i/0", 450, {"range", "agreement"}),
    ],
)
def test_only_those_nodes_and_rounds_are_excused(hidden, tmp_path, node, round, expected):
    run = hidden.copy(tmp_path / "run")
    run.set("rounds", f"node == '{node}' and round == {round}", est_share=0.9)
    verdict = run.judge()
    assert {promise for promise, _ in broken(verdict)} & {"range", "agreement"} == expected
    assert verdict.findings["range"].excused_count == ("range" not in expected)
    assert verdict.islands[0].excursion.window_200 == pytest.approx(0.5)


def test_the_seams_between_chunks_do_not_split_the_stretch(hidden, monkeypatch):
    monkeypatch.setattr(chunks, "CELLS", 9 * 37)
    assert outnumbered(hidden) == [(["i/0", "i/1"], 200, 250)]
