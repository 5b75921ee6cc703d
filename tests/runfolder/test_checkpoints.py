"""A judge goes on from a checkpoint in the log, and still comes to the verdict of ``verify``."""

import pytest
from follow_rigs import Host, checkpoint_each_step, frames_of
from log_rigs import life, pair
from msgspec import msgpack
from msgspec.structs import replace
from test_follower import assert_as_gathered, encoded

from gridsieve import judge
from gridsieve.errors import InputError
from gridsieve.gathering import checkpoints
from gridsieve.judge import progress
from gridsieve.judge.assumptions import Coverage
from gridsieve.records import log
from gridsieve.records.observations import SlowSync
from gridsieve.tools import fuzz


@pytest.fixture(autouse=True)
def starts(monkeypatch):
    """The first round of each chunk that is judged."""
    found, see = [], Coverage.see
    monkeypatch.setattr(Coverage, "see", lambda one, it: (found.append(it.start), see(one, it)))
    with checkpoint_each_step():
        yield found


def followed(folder, plan, segments):
    host = Host(folder, plan)
    for frame in encoded(segments):
        host.take(frame)
    return host


def copy_of(frames, folder, plan):
    host = Host(folder, plan)
    host.append(*frames)
    return host


@pytest.mark.parametrize(("seed", "policy"), [(0, "screened"), (1, "average"), (2, "trim")])
def test_each_checkpoint_of_a_fuzzed_run_leads_to_the_verdict(tmp_path, starts, seed, policy):
    plan = fuzz.generate(seed, policy)
    frames, host = frames_of(plan, tmp_path / "run"), Host(tmp_path / "host", plan)
    host.take_all(frames, seed)
    wanted = judge.judge(tmp_path / "run")
    places = [at for at, frame in enumerate(host.frames) if log.decode(frame).checkpoints]
    assert places
    for at in places:
        cold = copy_of([*frames[:at], host.frames[at], *frames[at + 1 :]], tmp_path / f"{at}", plan)
        starts.clear()
        assert cold.conclude().verdict == wanted
        assert min(starts) > 0 and cold.judge.again == 0


def late_segment(segments):
    return segments.pop(80)


def late_row(segments):
    segments[-1].rows.append(segments[80].rows.pop(0))
    return segments.pop()


def late_fault(segments):
    return replace(segments.pop(), observations=[SlowSync(2000, 2040, "isle/a")])


@pytest.mark.parametrize("cold", [False, True])
@pytest.mark.parametrize("delay", [late_segment, late_row, late_fault])
def test_late_data_goes_back_only_to_the_checkpoint_before_it(tmp_path, starts, delay, cold):
    plan = pair(rounds=3500)
    segments = life(plan, 0, range(3500))
    late = encoded([delay(segments)])
    host = followed(tmp_path / "host", plan, segments)
    host = copy_of(host.frames, tmp_path / "cold", plan) if cold else host
    host.append(*late)
    starts.clear()
    host.conclude()
    assert 1200 < min(starts) < 2000
    assert_as_gathered(host, plan)


def test_a_later_start_takes_back_the_checkpoints_of_the_rounds_that_it_replaces(tmp_path, starts):
    plan = pair(rounds=3500)
    host = followed(tmp_path, plan, life(plan, 0, range(3300), end=None))
    host.append(*encoded(life(plan, 0, range(2000, 3500), mark=0.5)))
    starts.clear()
    host.conclude()
    assert 1200 < min(starts) < 2000
    assert_as_gathered(host, plan)


def test_a_checkpoint_does_not_stand_for_a_segment_that_is_lost(tmp_path):
    plan = pair(rounds=2500)
    frames = followed(tmp_path / "host", plan, life(plan, 0, range(2500))).frames
    assert_as_gathered(copy_of(frames[:40] + frames[41:], tmp_path / "copy", plan), plan)


def test_a_checkpoint_of_other_code_is_passed_over(tmp_path, starts, monkeypatch):
    plan = pair(rounds=1000)
    frames = followed(tmp_path / "host", plan, life(plan, 0, range(1000))).frames
    monkeypatch.setattr(checkpoints, "build", lambda: "a later")
    starts.clear()
    copy_of(frames, tmp_path / "copy", plan).conclude()
    assert min(starts) == 0


def test_a_new_owner_awaits_the_earlier_span_and_goes_on_from_a_checkpoint(tmp_path, starts):
    plan = pair(rounds=4000)
    lost = followed(tmp_path / "before", plan, life(plan, 0, range(2500), end=None))
    host, earlier = Host(tmp_path / "after", plan, book=lost.book), lost.frames
    starts.clear()
    for frame in encoded(life(plan, 0, range(2500, 4000))):
        host.take(frame, *earlier[:5])
        del earlier[:5]
    assert min(starts) > 1500 and host.judge.judged[0] > 3000
    starts.clear()
    host.conclude()
    assert min(starts) > 3000 and host.judge.again == 0
    assert_as_gathered(host, plan)


@pytest.mark.parametrize("kind", ["record", "object"])
def test_a_checkpoint_can_call_nothing_outside_the_judge(tmp_path, kind):
    forged = [kind, 0, "logging", "FileHandler", {"filename": str(tmp_path / "made")}]
    with pytest.raises(InputError, match="no part of a judge"):
        progress.loads(msgpack.encode(forged), None)
    assert not (tmp_path / "made").exists()


def test_nor_can_it_alter_the_judges_of_other_runs(monkeypatch):
    monkeypatch.setattr(Coverage, "see", see := Coverage.see)
    forged = ["object", 0, Coverage.__module__, "Coverage", {"see": 0}]
    assert progress.loads(msgpack.encode(forged), None).see == 0
    assert Coverage.see is see
