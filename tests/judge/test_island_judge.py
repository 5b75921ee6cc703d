"""An island is judged by itself, as it runs, and the outcomes make the verdict in any order."""

import pickle
import zlib
from itertools import permutations
from pathlib import Path

import msgspec
import pytest
from judge_rigs import calm, event, island, record
from judge_streaming import as_of, streamed

from gridsieve import judge, scenario
from gridsieve.judge import blocks, hosts, measured
from gridsieve.judge.attendance import Turnout
from gridsieve.judge.fleet import Fleet, merge
from gridsieve.judge.island import LOOK_AHEAD, IslandJudge, IslandOutcome, judge_island
from gridsieve.judge.promises.safe import MOST_LISTED
from gridsieve.judge.setting import Setting
from gridsieve.tools.archive import Archive

FORMATS = Path(__file__).parents[1] / "formats"


def fleet_of(folder):
    plan, run = scenario.read_resolved(folder / "scenario.toml"), hosts.read(folder, [])
    return Fleet(plan, run, measured.read(folder, plan, run, []))


def sent(outcome):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(outcome), type=IslandOutcome)


@pytest.mark.parametrize("seed", range(3))
def test_streamed_outcomes_give_the_verdict_of_verify_in_any_order(sound, seed):
    outcomes = [sent(streamed(case, seed)) for case in Archive(sound.path).cases([])]
    for order in permutations(outcomes):
        assert merge(fleet_of(sound.path), order) == judge.judge(sound.path)


def test_so_do_those_of_a_live_run_with_faults():
    folder = FORMATS / "live-2b"
    outcomes = [sent(streamed(case, 0)) for case in Archive(folder).cases([])]
    assert merge(fleet_of(folder), outcomes) == judge.judge(folder)


def test_a_policy_has_the_folders_name_for_it_whatever_path_another_host_has(sound):
    outcomes = [*map(judge_island, Archive(sound.path).cases([]))]
    outcomes[1].verdict.policy = "/elsewhere/mine.py:Mine"
    assert merge(fleet_of(sound.path), outcomes) == judge.judge(sound.path)


def test_measured_faults_may_become_known_as_they_happen(run):
    run.info(engine="live")
    run.measure("restart", 300, 640, "isle/5", detail="disk=empty")
    run.measure("slow_sync", 445, 470, "isle/6")
    run.measure("silence", 590, 900, "holm/2", peer="holm/3")
    run.measure("lost", 900, None, "holm/5", detail="host")
    run.drop("verdicts", "observer == 'isle/7' and round >= 450")
    assert run.judge().status == "broken"
    for case in Archive(run.path).cases([]):
        assert streamed(case, 1) == judge_island(case)


def test_an_island_without_an_outcome_leaves_the_verdict_open_until_it_comes(sound):
    first, second = map(judge_island, Archive(sound.path).cases([]))
    early = merge(fleet_of(sound.path), [first])
    assert (early.status, early.islands_not_run) == ("inconclusive", ["holm"])
    assert merge(fleet_of(sound.path), [second, first]).status == "held"


def test_rounds_are_judged_and_dropped_a_look_ahead_behind_the_watermark(tmp_path):
    lie = event(50, "hijack", "i/0", attack="offset", share=0.001)
    (case,) = Archive(calm(tmp_path / "run", lie, rounds=1600).path).cases([])
    streaming, kept = IslandJudge(as_of(case, 1)), {}
    for block in blocks.read(Setting(case), 100, []):
        streaming.feed(block)
        streaming.advance(block.stop, as_of(case, block.stop))
        assert streaming.judged == max(block.stop - LOOK_AHEAD, 0)
        kept[block.stop] = len(pickle.dumps(streaming._chunker._rows))
    assert kept[1600] <= 1.01 * kept[800]
    assert len(msgspec.msgpack.encode(streaming.close(case))) < 24_000


def test_an_island_is_given_its_own_events_and_nodes_alone(tmp_path):
    events = [event(20, "hijack", f"{name}/0", attack="offset", share=0.01) for name in "bac"]
    events += [event(30, "pause", "a/2", "c/2", until=35)]
    tables = {"rounds": 60, "island": [island(name, 4) for name in "abc"], "event": events}
    run = record(tmp_path / "run", tables)
    assert {(liar.event, liar.node) for liar in run.judge().liars} == {
        (0, "b/0"),
        (1, "a/0"),
        (2, "c/0"),
    }
    run.info(hosts=[{"name": "h", "nodes": ["a/0", "b/0", "c/0"], "islands": ["a", "b"]}])
    last = Archive(run.path).cases([])[-1]
    assert [(number, one.nodes) for number, one in last.events] == [(2, ["c/0"]), (3, ["c/2"])]
    assert [(host.nodes, host.islands) for host in last.run.hosts] == [(["c/0"], [])]


def test_a_commit_is_known_across_a_crash_that_is_longer_than_a_chunks_history(tmp_path):
    """The reloaded setpoint is no new commit, wherever a chunk begins."""
    slow = event(20, "disk", "i/1", fault="slow")
    run = calm(tmp_path / "run", event(10, "crash", "i/1", until=700), slow, rounds=1200)
    (case,) = Archive(run.path).cases([])
    assert streamed(case, 1) == judge_island(case)


def test_an_outcome_stays_small_and_hides_no_kind_of_incident(run):
    run.set("plant", "round % 2 == 0 and node.str.startswith('isle')", voltage=0.9499)
    run.set("plant", "round == 1000 and node == 'isle/3'", voltage=0.7)
    run.set("plant", "round == 1101 and node == 'isle/1'", share=1.001)
    verdict = run.judge()
    assert len(verdict.incidents) == MOST_LISTED < 3000 < verdict.incident_count
    assert verdict.promises["safe"] == "broken" and "not listed" in verdict.notes[-1]
    assert {0.7, 1.001} <= {one.worst for one in verdict.incidents}
    assert verdict.incidents[0].round == 200
    outcome = judge_island(Archive(run.path).cases([])[0])
    lagging = Turnout(latest_ms=1e9, bins={bin: hash((bin, 0)) % 500 for bin in range(16_000)})
    outcome.turnout = lagging.condensed()
    assert outcome.turnout.lateness().p99 == pytest.approx(lagging.lateness().p99, rel=0.005)
    assert len(zlib.compress(msgspec.msgpack.encode(outcome), 1)) < 24_000


def test_slow_syncs_take_no_memory_for_each_link(sound):
    case = Archive(sound.path).cases([])[0]
    syncs = [measured.FaultSpan("slow_sync", at, at + 7, "isle/1") for at in range(0, 1000, 10)]
    stretches = len(Setting(case).timeline.starts)
    case.add(case.hits, syncs)
    assert case.every_fault() == syncs and len(Setting(case).timeline.starts) == stretches
