"""What a slow disk and a lagging clock leave behind in a host's log and in its judge."""

import gc
import tracemalloc
from types import SimpleNamespace

import pyarrow as pa
import pytest
from follow_rigs import Host, trouble
from hypothesis import given
from hypothesis import strategies as st
from log_rigs import NODES, RUN, life, pair, start

from gridsieve import judge
from gridsieve.engine.live.recorder import Recorder
from gridsieve.gathering import history
from gridsieve.gathering.gather import gather
from gridsieve.gathering.outlines import Outlines
from gridsieve.gathering.witness import Witness
from gridsieve.ledger.state import Ledger
from gridsieve.records import log
from gridsieve.records.observations import Behind, Overrun, SlowSync
from gridsieve.records.segment import Segment, SegmentKey, to_spans

PLAN = pair(rounds=4000)
START = start(PLAN)
SYNCS = st.builds(SlowSync, st.integers(1, 2), st.integers(8, 11), st.sampled_from(NODES))
LAGS = st.builds(Behind, st.integers(0, 99), st.just(0), st.sampled_from([0.1, 0.2, 0.3, 0.4]))
OVERRUNS = st.just(Overrun(round=1, node=NODES[0], excess_ms=101.0))
OF_ROWS = [tracemalloc.Filter(True, f"*/{name}.py") for name in ("assembly", "tables", "chunks")]


def as_logged(segments):
    return Outlines("", to_spans(one.key for one in segments), segments)


def telling(observations):
    return [
        Segment(SegmentKey(0, 0, at), 25 * at, observations=own, start=None if at else START)
        for at, own in enumerate([[], *observations])
    ]


def conclusions(outlines):
    found = history.read(outlines, Ledger(), PLAN)
    witness = Witness(found.tracks[0].lives, found.info.rounds_run)
    return found.info, sorted(map(repr, witness.faults(NODES, {})))


@given(st.lists(st.lists(SYNCS | LAGS | OVERRUNS, max_size=3), max_size=12), st.randoms())
def test_outlines_say_what_all_observations_do_whoever_had_which_segments(observations, draw):
    first, *rest = telling(observations)
    parts = [[first, *(one for one in rest if draw.random() < 0.7)] for _ in range(3)]
    whole = [one for one in (first, *rest) if any(one in part for part in parts)]
    united = Outlines.union(*(Outlines.union(as_logged(part)) for part in parts))
    assert conclusions(united) == conclusions(as_logged(whole))


def test_a_sync_that_lasts_and_a_lag_that_grows_take_no_more_outlines():
    told = [[SlowSync(1, 25 * at, NODES[0]), Behind(25 * at, 0, at / 10)] for at in range(1, 100)]
    found = Outlines()
    for segment in telling(told):
        found = Outlines.union(found, as_logged([segment]))
    assert [one.observations for one in found.telling] == [[], told[0][1:], told[-1]]


def test_a_segment_tells_of_a_sync_once():
    recorder = Recorder(SimpleNamespace(run=RUN, scenario=PLAN, host=0), {}, 0, START)
    other, last, later = SlowSync(1, 7, "b"), SlowSync(1, 19, "a"), SlowSync(19, 25, "a")
    recorder.add(SlowSync(1, 7, "a"), other, SlowSync(1, 17, "a"), last, later)
    assert log.decode(recorder.cut(25)[0][0]).observations == [other, last, later]


def test_a_step_leaves_no_witness_for_the_garbage_collector(tmp_path):
    def witnesses():
        return sum(type(one) is Witness for one in gc.get_objects())

    host = Host(tmp_path, PLAN)
    gc.disable()
    try:
        before = witnesses()
        for segment in life(PLAN, 0, range(2000)):
            host.take(log.encode(RUN, segment))
        assert witnesses() - before == 1
    finally:
        gc.enable()


def test_a_slow_disk_and_a_lagging_clock_leave_few_bytes_behind_the_judge(tmp_path):
    def held_after(segments):
        for one in segments:
            host.take(frames[one.key.number])
        gc.collect()
        return tracemalloc.get_traced_memory()[0]

    plan = pair(rounds=3800)
    nodes = [node for island in plan.islands for node in island.nodes]
    segments = trouble(life(plan, 0, range(3600)), nodes, longest=12, apart=2)
    host, frames = Host(tmp_path, plan), [log.encode(RUN, one) for one in segments]
    held_after(segments[:16])
    tracemalloc.start()
    before, after = held_after(segments[16:48]), held_after(segments[48:-1])
    tracemalloc.stop()
    told = (seen for one in segments[48:128] for seen in one.observations)
    syncs = {(seen.node, seen.round) for seen in told if isinstance(seen, SlowSync)}
    assert host.judge.judged[0] > 2800 and len(syncs) > 700
    assert after - before < 300 * len(syncs)


@pytest.mark.parametrize("late", [None, 30])
def test_what_was_folded_still_counts_for_the_verdict_and_for_a_new_pass(tmp_path, late):
    segments, host = trouble(life(PLAN, 0, range(4000)), NODES), Host(tmp_path, PLAN)
    if late:
        segments[100].rows.append(segments[late].rows.pop(0))
    host.take_all(log.encode(RUN, one) for one in segments)
    again = host.judge.again
    found = host.conclude()
    assert host.judge.again == again and bool(again) == bool(late)
    gather(tmp_path, sync=False)
    assert found.stands(tmp_path) and found.verdict == judge.judge(tmp_path)


def test_a_long_step_leaves_no_more_rows_than_a_short_one(tmp_path):
    def held(name, *parts):
        host = Host(tmp_path / name, PLAN)
        gc.collect()
        before = pa.total_allocated_bytes()
        tracemalloc.start()
        for part in parts:
            host.take(*part)
        gc.collect()
        traces = tracemalloc.take_snapshot().filter_traces(OF_ROWS).traces
        tracemalloc.stop()
        assert host.judge.judged[1] > 1500
        return sum(one.size for one in traces) + pa.total_allocated_bytes() - before

    frames = [log.encode(RUN, one) for one in life(PLAN, 0, range(2000))]
    held("warm", frames)
    short = held("short", *(frames[at : at + 16] for at in range(0, len(frames), 16)))
    assert held("long", frames) < 1.1 * short
