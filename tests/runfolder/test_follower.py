"""A host's judge follows a growing log, and comes to the verdict of ``verify``."""

import gc
import random
import sys
import tracemalloc

import pyarrow as pa
import pytest
from follow_rigs import Host, as_live, frames_of
from hypothesis import given
from hypothesis import strategies as st
from log_rigs import RUN, life, pair, save
from msgspec import msgpack
from msgspec.structs import replace

from gridsieve import judge, scenario
from gridsieve.gathering import history
from gridsieve.gathering.follower import STRIDE_ROUNDS
from gridsieve.gathering.gather import gather
from gridsieve.gathering.judged import SETTLING_ROUNDS
from gridsieve.gathering.outlines import Outlines
from gridsieve.judge.island import LOOK_AHEAD
from gridsieve.ledger import entries
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Voter
from gridsieve.records import log
from gridsieve.records.observations import OrderPosted, SlowSync
from gridsieve.records.segment import SegmentKey, from_spans, lacking, to_spans
from gridsieve.tools import fuzz

MOST_BEHIND = LOOK_AHEAD + 2 * SETTLING_ROUNDS + STRIDE_ROUNDS


def attacked(policy, rounds):
    lie = {"at": 230, "do": "hijack", "nodes": ["isle/0"], "attack": "constant", "voltage": 0.5}
    island = {"name": "isle", "controllers": 4, "degree": [3, 3]}
    tables = {"rounds": rounds, "control": {"policy": policy}, "island": [island], "event": [lie]}
    return scenario.from_dict(tables)


def encoded(segments):
    return [log.encode(RUN, one) for one in segments]


def assert_as_gathered(host, plan):
    found = host.conclude()
    gather(host.folder, sync=False)
    assert found.stands(host.folder)
    assert found.verdict == judge.judge(host.folder)


@pytest.mark.parametrize(("seed", "policy"), [(0, "screened"), (1, "average"), (2, "trim")])
def test_a_fuzzed_run_gets_the_verdict_of_verify(tmp_path, seed, policy):
    plan = fuzz.generate(seed, policy)
    frames, host = frames_of(plan, tmp_path / "run"), Host(tmp_path / "host", plan)
    host.take_all(frames, seed)
    assert host.judge.judged[0] > plan.rounds - MOST_BEHIND
    assert host.conclude().verdict == judge.judge(tmp_path / "run")
    assert host.judge.again == 0


def test_each_broken_promise_is_told_once_and_soon(tmp_path):
    plan = attacked("average", 1300)
    host, told = Host(tmp_path / "host", plan), {}
    for frame in frames_of(plan, tmp_path / "run"):
        host.take(frame)
        told = {one: log.decode(frame).rounds for one in host.findings} | told
    findings = judge.judge(tmp_path / "run").findings
    firsts = {(name, one.violations[0].round) for name, one in findings.items() if one.violations}
    assert {"caught", "safe", "range"} <= {name for name, _ in firsts}
    assert sorted((one.promise, one.round) for one in host.findings) == sorted(firsts)
    assert all(round <= one.round + MOST_BEHIND for one, round in told.items())


def test_a_live_runs_break_is_told_until_the_ledger_has_it(tmp_path):
    """The cell that was to log it may have ended."""
    plan = attacked("average", 1700)
    host, told = Host(tmp_path / "host", plan), []
    for one in as_live(frames_of(plan, tmp_path / "run"), plan):
        host.take(*encoded([one]))
        told = [found for found in host.findings if found.promise == "range"]
        if len(told) == 2 and not (island := host.book.ledger.islands[0]).breaks:
            breach = "range", told[0].round, msgpack.encode(told[0])
            host.book.ledger.apply(entries.Break(island.owner, 0, *breach))
    assert len(told) == 2 and told[0].round == told[1].round


def test_long_rounds_are_judged_in_steps_of_as_many_seconds(tmp_path):
    plan = pair(rounds=600, round_ms=100)
    segments, host = life(plan, 0, range(600), step=10), Host(tmp_path, plan)
    segments[0].start.round_ms = plan.round_ms
    for frame in encoded(segments):
        host.take(frame)
    assert host.judge.judged[0] >= 600 - (MOST_BEHIND - STRIDE_ROUNDS) - 40


def test_an_island_is_not_judged_before_its_log_is_here(tmp_path):
    """Only that tells whether its time waited, and at which pace."""
    plan = pair(rounds=1000)
    host = Host(tmp_path, plan, index=1)
    host.book.see(*life(plan, 0, range(900), end=None))
    ledger, heir = host.book.ledger, "f" * 16
    ledger.apply(entries.Join(heir, Voter(heir, "", ""), 1, index=1, name="h1"))
    old = ledger.islands[0].owner
    ledger.apply(entries.Fence(heir, old, 1, host.book._reached(old, 900)))
    ledger.apply(entries.Takeover(heir, [entries.Placement(0, heir)]))
    host.book.save(tmp_path)
    host.judge._logs.reached[9, 0] = 500  # by another cell of this host
    assert not any(host.judge.follow(1)) and host.judge.judged == {}


def test_an_injected_delay_makes_spikes_long_from_its_first_round(tmp_path):
    isle = {"name": "isle", "controllers": 4, "degree": [3, 3]}
    weather = {"spike_rate": 0.002, "spike_ms": 80, "spike_rounds": 200}
    plan = scenario.from_dict({"rounds": 1800, "network": weather, "island": [isle]})
    event = scenario.read_event('{do = "link", nodes = ["isle/3"], delay_ms = 50}', plan, 900)
    host = Host(tmp_path / "host", plan)
    segments = as_live(frames_of(scenario.extended(plan, event), tmp_path / "run"), plan)
    segments[0].start.files["scenario.toml"] = scenario.dumps(plan).encode()
    for one in segments:
        if one.rounds == 875:
            host.book.inject(event)
        if one.rounds == 925:
            one.observations.append(OrderPosted(900, 0, 0))
        host.take(*encoded([one]))
    assert host.judge.judged[0] > plan.rounds - MOST_BEHIND
    assert (host.findings, host.judge.again) == ([], 0)


def late_segment(segments):
    segments.append(segments.pop(4))


def late_row(segments):
    segments[-3].rows.append(segments[4].rows.pop(0))


def late_fault(segments):
    segments[-3].observations.append(SlowSync(100, 140, "isle/a"))


@pytest.mark.parametrize("delay", [late_segment, late_row, late_fault])
def test_late_data_judges_only_its_islands_again(tmp_path, delay):
    plan = pair(rounds=1000)
    segments, host = life(plan, 0, range(1000)), Host(tmp_path, plan)
    delay(segments)
    host.take_all(encoded(segments))
    assert_as_gathered(host, plan)
    assert host.judge.again == (delay is not late_segment)  # which is awaited


def test_a_later_start_takes_back_rounds_that_were_judged(tmp_path):
    plan = pair(rounds=1000)
    replaced, host = life(plan, 0, range(900), end=None), Host(tmp_path, plan)
    host.take_all(encoded([*replaced, *life(plan, 0, range(300, 1000), mark=0.5)]))
    assert_as_gathered(host, plan)
    assert host.judge.again == 2


def test_a_step_may_be_left_at_any_point(tmp_path):
    plan = pair(rounds=4500)
    frames, verdicts = encoded(life(plan, 0, range(4500), step=1500)), []
    for count in range(1, 9):
        host = Host(tmp_path / str(count), plan)
        host.append(*frames)
        list(zip(range(count), host.judge.follow(0), strict=False))
        verdicts.append(host.conclude().verdict)
    gather(host.folder, sync=False)
    assert verdicts == [judge.judge(host.folder)] * 8


def bytes_held():
    """Without the interpreter's cache of attribute names and its table of interned strings, which
    pathlib rebuilds now and then. Their sizes depend on the tests that ran before."""
    (sys._clear_internal_caches if sys.version_info >= (3, 13) else sys._clear_type_cache)()
    gc.collect()
    traces = tracemalloc.take_snapshot().traces
    table = max((one.size for one in traces if "pathlib" in one.traceback[0].filename), default=0)
    return sum(one.size for one in traces) - table + pa.total_allocated_bytes()


def test_a_judge_holds_no_more_after_many_more_rounds(tmp_path):
    """Every segment has a new mark, and a lie."""
    plan, held = pair(rounds=8000), []
    frames, host = encoded(life(plan, 0, range(8000))), Host(tmp_path, plan)
    tracemalloc.start()
    for part in frames[:96], frames[96:-16]:
        for frame in part:
            host.take(frame)
        host.findings.clear()  # no cell enters them here, so they are told again and again
        held.append(bytes_held())
    tracemalloc.stop()
    assert host.judge.judged[1] > 7000
    assert held[1] - held[0] < 300 * len(frames[96:-16])  # a segment's outline takes 800 bytes


def test_outlines_are_alike_however_their_segments_came(tmp_path):
    segments = life(pair(), 0, range(1000))
    segments[20] = replace(segments[20], observations=[SlowSync(1, 9, "isle/a")])
    entries = list(log.index([save(tmp_path, segments[:10] + segments[12:])]).values())
    whole = Outlines.of(entries)
    assert [one.key.number for one in whole.telling] == [0, 9, 12, 20, 39]
    random.Random(0).shuffle(entries)
    found = Outlines()
    for entry in entries:
        found = Outlines.union(found, Outlines.of([entry]))
    assert found == whole


def test_the_cpu_time_is_alike_however_the_outlines_were_read(tmp_path):
    """A count can fall, in older logs or if a program dies."""
    segments = life(pair(), 0, range(150))
    for one, seconds in zip(segments, [1.0, 2.0, 3.0, 2.5, 2.6, 2.7], strict=True):
        one.cpu_seconds = seconds
    segments[2].observations = [SlowSync(1, 9, "isle/a")]
    index = log.index([save(tmp_path, segments)])
    for found in Outlines.of(index.values()), Outlines.of_all(index):
        assert history.read(found, Ledger(), pair()).info.cpu_seconds == 3.0


KEYS = st.sets(st.builds(SegmentKey, st.integers(0, 1), st.just(0), st.integers(0, 12)))


@given(KEYS, KEYS)
def test_spans_subtract_as_sets_do(wanted, held):
    assert set(from_spans(lacking(to_spans(wanted), to_spans(held)))) == wanted - held


def test_a_judge_does_not_stay_behind_for_a_helper_that_is_lost(tmp_path):
    plan = pair(rounds=3000)
    host = Host(tmp_path, plan)
    host.take(*encoded(life(plan, 1, range(200), hosts=2, end=None)))
    for one in life(plan, 0, range(2500), hosts=2, end=None):
        host.take(*encoded([one]))
        assert one.rounds < 1000 or host.judge.judged[0] >= one.rounds - MOST_BEHIND
