"""For each clause of `stale`, a record that breaks it, and one that only just does not."""

import pytest
from judge_rigs import broken
from judge_spoiling import fails, holds, pair


@pytest.mark.parametrize(
    ("round", "observer", "subject"),
    [
        (300, "isle/5", "isle/6"),
        (449, "isle/1", "isle/0"),  # one round before its hijack
        (300, "holm/2", "holm/3"),  # its sensor is broken, and its software honest
        (300, "holm/3", "holm/2"),
        (1000, "holm/2", "holm/3"),  # reinstated long ago
        (300, "isle/5", "isle/1"),  # no neighbor
        (300, "isle/5", "holm/1"),
    ],
)
def test_no_honest_node_is_isolated(run, round, observer, subject):
    run.mark(round, observer, subject, "hijacked")
    found = fails(run, "stale", "no honest node is isolated", also=["durable", "caught"])
    assert (found.node, found.round) == (observer, round)
    assert run.judge().false_isolations == 1


@pytest.mark.parametrize("fault", ["skipped", "slow_sync"])
def test_nor_one_that_was_reinstated_whatever_ails_its_observer(run, fault):
    run.measure(fault, 960, 995, "holm/2")
    run.mark(1000, "holm/2", "holm/3", "hijacked")
    verdict = run.judge()
    assert verdict.false_isolations == 1
    assert "rounds until a reinstatement" not in {clause for _, clause in broken(verdict)}


def test_a_liars_verdicts_do_not_count(run):
    run.mark(500, "isle/0", "isle/1", "hijacked")
    holds(run)


@pytest.mark.parametrize(
    ("observer", "subject", "since"),
    [("isle/3", "isle/1", 550), ("isle/5", "isle/4", 700), ("holm/6", "holm/7", 780)],
    ids=["crash", "cut", "pause"],
)
def test_a_silent_neighbor_is_stale_within_20_rounds(run, observer, subject, since):
    marked = f"{pair(observer, subject)} and verdict == 'stale' and 0 < round - {since} < 30"
    run.set("verdicts", marked, round=since + 20)
    holds(run)
    run.set("verdicts", marked, round=since + 21)
    assert fails(run, "stale", "rounds until stale").round == since + 20


@pytest.mark.parametrize("hijacked", [False, True])
def test_a_long_delay_silences_any_neighbor_but_one_that_may_date_ahead(still, hijacked):
    still.add_event(300, "link", links=[("i/0", "i/1")], delay_ms=120.0)
    still.mark(310, "i/0", "i/1", "stale")
    if hijacked:
        still.add_event(100, "hijack", "i/0", attack="stealth")
    holds(still) if hijacked else fails(still, "stale", "rounds until stale")


def test_it_is_not_faulty_instead(run):
    run.set("verdicts", f"{pair('isle/5', 'isle/4')} and verdict == 'stale'", verdict="faulty")
    fails(run, "stale", "rounds until stale")


def test_loss_alone_makes_nobody_suspect(run):
    run.mark(205, "isle/5", "isle/6", "suspect")
    run.mark(206, "isle/5", "isle/6", "trusted")
    fails(run, "stale", "lateness is not blamed", also=["agreement"])


@pytest.mark.parametrize(
    ("round", "verdict", "blamed"),
    [(699, "suspect", False), (699, "faulty", True), (701, "suspect", True)],
)
def test_nor_does_silence_with_a_liar_about(run, round, verdict, blamed):
    run.mark(round, "isle/5", "isle/4", verdict)
    fails(run, "stale", "lateness is not blamed") if blamed else holds(run)


@pytest.mark.parametrize(
    ("round", "observer", "subject", "verdict", "alarms"),
    [
        (500, "isle/5", "isle/6", "suspect", 1),
        (500, "isle/5", "isle/6", "faulty", 1),
        (500, "isle/5", "isle/6", "hijacked", 1),
        (500, "isle/5", "isle/6", "stale", 0),
        (500, "isle/0", "isle/1", "suspect", 0),  # a liar's word
        (300, "holm/3", "holm/2", "suspect", 0),  # the observer's own sensor is broken
        (351, "holm/2", "holm/3", "suspect", 0),  # it was mended only a round ago
        (560, "holm/2", "holm/3", "suspect", 1),
    ],
)
def test_false_alarms_are_counted(run, round, observer, subject, verdict, alarms):
    run.mark(round, observer, subject, verdict)
    assert run.judge().false_alarms == alarms


@pytest.mark.parametrize(("round", "blamed"), [(600, False), (629, False), (630, True)])
def test_a_mark_just_after_the_assumptions_return_is_not_laid_to_lateness(still, round, blamed):
    still.add_event(0, "link", "i/1", loss=0.05)
    still.add_event(500, "hijack", "i/0", "i/2", until=620, attack="stealth")
    still.add_event(620, "reinstate", "i/0", "i/2")
    still.mark(round, "i/3", "i/1", "faulty")
    still.mark(round + 1, "i/3", "i/1", "trusted")
    assert still.judge().promises["stale"] == "broken"
    still.set("rounds", f"node == 'i/1' and round == {round - 2}", status="sensor_fault")
    assert still.judge().promises["stale"] == ("broken" if blamed else "held")


@pytest.mark.parametrize(
    ("liars", "attack"),
    [
        (["i/5", "i/7"], "stealth"),  # they share no line with it
        (["i/0", "i/6"], "stealth"),  # only one does
        (["i/0", "i/2"], "random"),  # their voltages are true
    ],
)
def test_liars_that_do_not_outvote_a_nodes_voltmeter_explain_no_doubt_of_it(still, liars, attack):
    still.add_event(0, "link", "i/1", loss=0.05)
    still.add_event(500, "hijack", *liars, until=620, attack=attack)
    still.set("rounds", "node == 'i/1' and round == 598", status="sensor_fault")
    still.mark(600, "i/3", "i/1", "faulty")
    still.mark(601, "i/3", "i/1", "trusted")
    assert ("stale", "lateness is not blamed") in broken(still.judge())


@pytest.mark.parametrize(("round", "blamed"), [(300, False), (305, True)])
def test_a_tap_explains_no_mark_once_its_link_is_silent(still, round, blamed):
    still.plan(lambda plan: setattr(plan.control, "policy", "trim"))  # which takes his values
    still.add_event(250, "intercept", links=[("i/0", "i/1")], share=0.2)
    still.add_event(300, "link", links=[("i/0", "i/1")], until=315, loss=1.0)
    still.mark(round, "i/1", "i/0", "suspect")
    still.mark(round + 1, "i/1", "i/0", "trusted")
    verdict = still.judge()
    assert (verdict.promises["stale"] == "broken", verdict.false_alarms) == (blamed, blamed)
