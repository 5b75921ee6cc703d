"""The simulator's own plant link fails, and nobody scheduled that."""

import pytest
from judge_rigs import broken

WRONG = {("agreement", "true shares apart")}


def lapse(run, node, *spans, far="isle/5"):
    """Host a runs the plants, and b this node and one other."""
    everybody = {f"{island}/{place}" for island in ("isle", "holm") for place in range(8)}
    lapses = [{"node": node, "round": start, "until": until} for start, until in spans]
    near = {"name": "a", "nodes": sorted(everybody - {node, far}), "islands": ["isle", "holm"]}
    run.info(hosts=[near, {"name": "b", "nodes": [node, far], "lapses": lapses}])


def spoil(run):
    run.set("plant", "node == 'isle/5' and round == 1150", share=lambda share: share + 0.05)


def test_a_short_lapse_that_broke_nothing_is_only_listed(run):
    lapse(run, "isle/4", (1000, 1060))
    verdict = run.judge()
    assert verdict.exit_code == 0
    assert verdict.lapses == ["between a and b from round 1000 until 1060, for isle/4"]


def test_a_long_one_leaves_every_promise_open(run):
    lapse(run, "isle/4", (1000, 1061))
    verdict = run.judge()
    assert set(verdict.promises.values()) == {"inconclusive"}
    assert "isle/4 was without it from round 1000 until 1061" in verdict.inconclusive[0]


def test_so_do_many_short_ones(run):
    lapse(run, "isle/4", *((start, start + 55) for start in range(0, 1200, 60)))
    assert "in 5.8% of the controllers' rounds" in run.judge().inconclusive[0]


@pytest.mark.parametrize(
    ("node", "far", "until", "doubted"),
    [
        ("isle/4", "holm/5", 951, True),
        ("isle/4", "holm/5", 950, False),  # 200 rounds were enough to recover
        ("holm/4", "isle/5", 1000, True),  # isle has links between the same two machines
        ("holm/4", "holm/5", 1000, False),
    ],
)
def test_a_failure_is_in_doubt_only_where_a_lapse_may_explain_it(run, node, far, until, doubted):
    spoil(run)
    lapse(run, node, (until - 20, until), far=far)
    verdict = run.judge()
    assert (broken(verdict), verdict.exit_code) == ((set(), 3) if doubted else (WRONG, 1))
    assert any("plant link had failed" in words for words in verdict.inconclusive) == doubted


def test_no_lapse_accounts_for_a_false_isolation(run):
    run.mark(1010, "isle/5", "isle/4", "hijacked")
    lapse(run, "isle/4", (1000, 1100))
    assert run.judge().promises["stale"] == "broken"


@pytest.mark.parametrize(
    ("until", "listed", "status"),
    [
        (780, [], "broken"),
        (1000, ["between a and b from round 780 until 1000, for isle/4"], "inconclusive"),
    ],
)
def test_a_fault_that_was_told_accounts_for_a_lapse_while_it_lasts(run, until, listed, status):
    spoil(run)
    lapse(run, "isle/4", (700, until), far="isle/4")
    path = run.path.parent / "faults.toml"
    path.write_text("[[fault]]\ndo = 'partition'\nhosts = ['b']\nat = 700\nuntil = 780")
    verdict = run.judge(outside=path)
    assert (verdict.lapses, verdict.promises["agreement"]) == (listed, status)
    assert verdict.promises["range"] == "held"


@pytest.mark.parametrize(
    ("fault", "until", "status"),
    [("power_loss", 951, "held"), ("power_loss", 950, "broken"), ("pause", 951, "inconclusive")],
)
def test_a_plant_that_lost_power_is_away_until_it_gives_samples_again(run, fault, until, status):
    spoil(run)
    lapses = [{"node": "isle/4", "round": 700, "until": until}]
    run.info(hosts=[{"name": "a", "islands": ["isle"]}, {"name": "b", "lapses": lapses}])
    path = run.path.parent / "faults.toml"
    path.write_text(f"[[fault]]\ndo = '{fault}'\nhosts = ['a']\nat = 700\nuntil = 780")
    assert run.judge(outside=path).status == status


def test_a_plant_that_never_comes_back_is_not_excused_for_good(run):
    spoil(run)
    lapses = [{"node": "isle/4", "round": 700, "until": 1300}]
    run.info(hosts=[{"name": "a", "islands": ["isle"]}, {"name": "b", "lapses": lapses}])
    path = run.path.parent / "faults.toml"
    path.write_text("[[fault]]\ndo = 'power_loss'\nhosts = ['a']\nat = 700\nuntil = 780")
    verdict = run.judge(outside=path)
    assert verdict.lapses == ["between a and b from round 780 until 1300, for isle/4"]
    assert verdict.status == "inconclusive"
