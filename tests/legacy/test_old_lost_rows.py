"""Rows that a host ran and that no log has are named, and no promise that needs them is held."""

import pytest
from log_rigs import image, pair, put_store, rows
from old_log_rigs import gathered, injected, life, save

from gridsieve import api, judge
from gridsieve.commission import keying
from gridsieve.gathering.gather import gather
from gridsieve.judge.hosts import maybe_hijacked
from gridsieve.legacy.hostlogs.segment import AFTER_THE_END, Segment
from gridsieve.records import log, store
from gridsieve.records.info import Gone, HostRecord, RunInfo
from gridsieve.records.mark import Mark
from gridsieve.records.observations import MissedBeats, OrderPosted
from gridsieve.records.segment import SegmentKey

SCENARIO = pair(rounds=1000)
WORDS = "host 1 (h1) ran from round {} until {}, and no log here has all of those rows"


def judged(folder, kept, died):
    """Host 0 ran to the end, and heard host 1 until that died."""
    witness = life(SCENARIO, 0, range(1000), hosts=2)
    witness[-1].observations = [MissedBeats(died, 1000, 1)] if died else []
    witness[-1].stores = [(number, 0, image(999)) for number in (0, 1)]
    for segment in kept[-1:]:
        segment.stores = [(number, 1, image(999)) for number in (0, 1) if segment.end]
    gathered(folder, witness + kept)
    return api.open_run(folder, workers=1).verdict


def second(rounds, end=None):
    return life(SCENARIO, 1, rounds, hosts=2, end=end)


def third(rounds):
    return [Segment(SegmentKey(2, 0, 0), rounds.stop)]


def lost(verdict):
    return [line for line in verdict.inconclusive if "no log here" in line]


@pytest.mark.parametrize(
    ("kept", "died", "span"),
    [
        ([], 600, (0, 600)),
        ([], None, (0, 980)),
        (second(range(100)), 600, (100, 600)),
        (second(range(700, 1000), "finished"), None, (0, 700)),
        (second(range(600))[:4] + second(range(600))[5:], 600, (100, 150)),
    ],
    ids=["all", "all of a host that never died", "its end", "its first start", "a hole"],
)
def test_lost_rows_leave_the_promises_open(tmp_path, kept, died, span):
    verdict = judged(tmp_path, kept, died)
    assert lost(verdict) == [WORDS.format(*span)]
    assert "held" not in verdict.promises.values()


def test_a_hosts_last_moments_are_named_and_count_as_part_of_its_crash(tmp_path):
    verdict = judged(tmp_path, second(range(575)), 600)
    assert lost(verdict) == []
    assert f"Just before it failed, {WORDS.format(575, 600)}." in verdict.notes


@pytest.mark.parametrize("end", [None, "interrupted"])
def test_a_host_that_is_away_has_lost_no_rows(tmp_path, end):
    verdict = judged(tmp_path, second(range(600), end), 600)
    assert not [line for line in verdict.inconclusive + verdict.notes if "no log here" in line]


@pytest.mark.parametrize(("slowdown", "back", "first"), [(1, 400, 432), (10, 318, 323)])
def test_the_heartbeats_that_announce_a_rejoin_are_no_lost_rows(tmp_path, slowdown, back, first):
    witness = life(SCENARIO, 0, range(1000), hosts=2)
    witness[0].start.slowdown = slowdown
    witness[-1].observations = [MissedBeats(303, back, 1)]
    info = gathered(tmp_path, witness + second(range(300)) + second(range(first, 1000), "finished"))
    assert [(one.round, one.until, one.last_moments) for one in info.gone] == [(300, 303, True)]


def test_a_host_that_never_missed_a_beat_is_a_witness_though_another_did(tmp_path):
    witness, brief = life(SCENARIO, 0, range(1000), hosts=3), third(range(150))
    brief[-1].observations = [MissedBeats(50, 60, 1)]
    info = gathered(tmp_path, witness + second(range(200)) + brief)
    assert Gone(1, 200, 980, False) in info.gone


def test_a_host_that_does_not_listen_for_another_is_no_witness(tmp_path):
    """Of eight hosts, 0 and 4 share neither a log nor an island."""
    deaf = life(SCENARIO, 0, range(1000), hosts=8)
    assert {one.host for one in gathered(tmp_path, deaf).gone} == {1, 2, 3, 5, 6, 7}


@pytest.mark.parametrize(("first", "last_moments"), [(13, True), (16, True), (17, False)])
def test_a_rejoin_within_a_few_long_rounds_loses_only_last_moments(tmp_path, first, last_moments):
    witness = life(SCENARIO, 0, range(1000), hosts=2)
    witness[0].start.slowdown = 100
    info = gathered(tmp_path, witness + second(range(9)) + second(range(first, 1000), "finished"))
    assert [one.last_moments for one in info.gone] == [last_moments]


@pytest.mark.parametrize(("had_it", "in_force"), [(True, 90), (False, 140)])
def test_a_cut_is_not_in_force_while_a_host_without_the_order_is_heard(tmp_path, had_it, in_force):
    """Host 1's log ends in round 100, and it dies in round 140."""
    (cut,) = pair({"at": 90, "until": 200, "do": "cut", "nodes": ["isle/a"]}, rounds=1000).events
    witness, other = life(SCENARIO, 0, range(1000), hosts=2), second(range(100))
    witness[1].injected = [injected(cut)]
    for segment in (witness[1], other[1])[: 1 + had_it]:
        segment.observations = [OrderPosted(90, 0)]
    witness[-1].observations = [MissedBeats(140, 1000, 1)]
    gathered(tmp_path, witness + other)
    assert [row[1] for row in rows(tmp_path, "events")] == [in_force]


@pytest.mark.parametrize("witness", ["its disk", "its offered stores", "its later segments"])
def test_a_restart_that_no_log_has_and_no_host_heard_is_named_until_its_log_comes(
    tmp_path, witness
):
    own, part, run = tmp_path / "own", tmp_path / "part", log.run_id("a run").hex()
    first, restart = life(SCENARIO, 0, range(1000), hosts=2), second(range(700, 750))
    first[0].start.mark = Mark(run=run)
    first[-1].observations = [MissedBeats(300, 1000, 1)]
    first[-1].stores = [(number, 0, image(999)) for number in (0, 1)]
    data = image(740, label=store.label(run, "isle/b"))
    save(part, second(range(300)) + restart[1:] * (witness == "its later segments"))
    if witness == "its disk":
        put_store(part, "isle/b", data)
        (part / "records/part.json").write_text('{"nodes": {"isle/b": [0, 1]}, "incarnation": 700}')
    elif witness == "its offered stores":
        save(part, [Segment(SegmentKey(1, AFTER_THE_END + 700, 0), 0, stores=[(0, 1, data)])])
    named = Gone(1, 700, 701, last_moments=False, restart=True)
    assert named in gathered(own, first, part).gone
    assert lost(api.open_run(own, workers=1).verdict) == [WORDS.format(700, 701)]
    assert named in gather(own).gone
    assert named in gather(tmp_path / "another", [own]).gone
    assert gather(own, [save(tmp_path / "backup", restart)]).gone == []


@pytest.mark.parametrize(
    ("round", "secret", "unlisted"),
    [
        (160, b"the run's", 160),
        (60, b"the run's", None),
        (1000, b"the run's", None),
        (160, b"another", None),
    ],
    ids=["lost", "listed", "after the end", "forged"],
)
def test_a_reinstatement_that_only_the_stores_have_is_named(tmp_path, round, secret, unlisted):
    scenario = pair({"at": 60, "do": "reinstate", "nodes": ["isle/a"]}, rounds=1000)
    island, secret = scenario.islands[0], secret.ljust(32)
    operator = keying.keys(b"the run's".ljust(32), island)[0].operator
    first = life(scenario, 0, range(100), hosts=2, end=None)
    first[0].start.keys.operators = {"isle": operator.hex()}
    other = life(scenario, 1, range(1000), hosts=2)
    other[-1].stores = [(0, 1, image(999, [keying.reinstatement(secret, island, 0, round, 1)]))]
    info = gathered(tmp_path, first + other)
    assert (info.unlisted_round, info.failed_round) == (unlisted, unlisted)
    assert info.failures == ["no log has the reinstatement of isle/a in round 160"] * bool(unlisted)


@pytest.mark.parametrize(("backed_up", "unseen"), [(50, []), (75, [(50, 75)])])
def test_backed_up_rounds_that_a_later_start_ran_again_give_no_all_clear(
    tmp_path, backed_up, unseen
):
    before = life(pair(), 0, range(100), end=None)
    before[-1].backed_up = backed_up
    info = gathered(tmp_path, before + life(pair(), 0, range(50, 100), end=None))
    assert [(one.round, one.until) for one in info.gone] == unseen
    assert ("as if it had not" in str(judge.judge(tmp_path).inconclusive)) == bool(unseen)


@pytest.mark.parametrize("unseen", [False, True])
def test_a_start_that_ran_on_beside_its_replacement_may_have_had_a_liar(unseen):
    run = RunInfo(engine="live", hosts=[HostRecord("h0", ["isle/a"])], every_event=True)
    run.gone = [Gone(0, 50, 75, last_moments=False, unseen=unseen)]
    assert any(60 in span for span in maybe_hijacked(run, "isle/a")) == unseen


@pytest.mark.parametrize(("round", "failures"), [(50, ["it failed"]), (60, [])])
def test_a_failure_of_a_start_counts_only_until_it_was_replaced(tmp_path, round, failures):
    old = life(pair(), 0, range(75), end="interrupted")
    old[-1].failures, old[-1].failed_round = ["it failed"], round
    assert gathered(tmp_path, old + life(pair(), 0, range(50, 100))).failures == failures
