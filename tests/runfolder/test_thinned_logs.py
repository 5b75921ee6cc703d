"""Whoever holds a log carries out its orders to thin, and any mix of copies gives one folder."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from follow_rigs import Host, as_live, frames_of
from log_rigs import RUN, Book, gathered, life, pair, records, rows

from gridsieve import api
from gridsieve.gathering.follower import Follower
from gridsieve.gathering.gather import gather
from gridsieve.gathering.logs import Logs
from gridsieve.gathering.thinning import Thinner
from gridsieve.ledger import entries
from gridsieve.ledger.folder import FolderStore
from gridsieve.ledger.log import read_segment
from gridsieve.ledger.store import LEDGER, Name
from gridsieve.records import log
from gridsieve.records.mirror import Mirror
from gridsieve.records.observations import Thinned
from gridsieve.records.payload import Payload
from gridsieve.records.segment import Saved

SCENARIO = pair(rounds=3000, disk_budget_gb=1e-5)
GONE = range(640, 2100)


def written(folder, monkeypatch):
    segments = life(SCENARIO, 0, range(3000), step=100)
    segments[-2].observations = [Thinned(GONE.start, GONE.stop, 1)]
    monkeypatch.setattr(log, "_LEAST_FILE_BYTES", 10_000)
    own = log.Log(folder, 0, sync=False)
    for segment in segments:
        own.append(log.encode(RUN, segment))
    Book().see(*segments).end().save(folder)
    thinner = Thinner(SCENARIO)
    for entry in log.index([folder]).values():
        thinner.see(entry)
    return thinner, segments


@pytest.mark.parametrize("is_shared", [False, True])
def test_the_store_serves_its_segments_once_they_are_thinned(tmp_path, monkeypatch, is_shared):
    monkeypatch.setattr(log, "_LEAST_FILE_BYTES", 10_000)
    segments, thinner = life(SCENARIO, 0, range(3000), step=100), Thinner(SCENARIO)
    segments[-2].observations = [Thinned(GONE.start, GONE.stop, 1, saved_round=2000)]
    for one in segments:
        one.saved = [Saved(0, True), Saved(1, True)]
    shared = FolderStore(tmp_path / "store") if is_shared else None
    names, store = [Name(RUN, one.key.number) for one in segments], Mirror(tmp_path, shared)
    first = Name(LEDGER, 0)
    asyncio.run(store.create(first, entries.encode(first, entries.Start(RUN, {}, [2, 2]))))
    for name, one in zip(names, segments, strict=True):
        payload = Payload([log.encode(RUN, one)]).encode()
        asyncio.run(store.create(name, entries.encode(name, entries.Segment([], payload))))
    for entry in log.index([tmp_path]).values():
        thinner.see(entry)
    list(thinner.obey(segments))
    asyncio.run(store.pass_on_thinning(names[-1]))

    def read(store):
        payloads = (asyncio.run(read_segment(store, name)).payload for name in names)
        return [log.decode(frame) for one in payloads for frame in Payload.decode(one).frames]

    served = read(store)
    assert asyncio.run(read_segment(store, names[8])).shrunk_after == (shared and names[-1])
    assert served == read(shared or Mirror(tmp_path, None))
    assert [one.rounds for one in served if len(one.saved) == 1] == [*range(700, 2000, 100)]
    assert [one.key for one in served] == [one.key for one in segments]
    for before, after in zip(segments[7:21], served[7:21], strict=True):
        assert after.rows == [one for one in before.rows if one.island == 0]
        assert [b'"verdict"' in text and b"#" not in text for _, text in after.notes] == [True]


def test_the_folder_is_the_same_however_far_the_thinning_got(tmp_path, monkeypatch):
    thinner, segments = written(tmp_path / "own", monkeypatch)
    copies = [
        shutil.copytree(tmp_path / "own", tmp_path / str(step))
        for step, _ in enumerate(thinner.obey(segments))
        if step % 5 == 0
    ]
    assert len({sum(path.stat().st_size for path in log.files(one)) for one in copies}) > 2
    for folder in (*copies, tmp_path / "own"):
        info = gather(folder, workers=1, sync=False)
        assert records(folder) == records(copies[0])
    assert (info.complete, info.thinned) == (True, {"reef": [(GONE.start, GONE.stop)]})
    ran = [row[0] for row in rows(folder, "rounds") if row[1] == "reef/a"]
    assert ran == [round for round in range(3000) if round not in GONE]
    assert len(rows(folder, "verdicts")) == len(segments)
    assert {row[4] for row in rows(folder, "faults")} == {"thinned"}


def test_a_log_that_has_passed_its_budget_says_so_once(tmp_path, monkeypatch):
    thinner, _ = written(tmp_path, monkeypatch)
    passes = dict.fromkeys((0, 1), SimpleNamespace(reach=3000))
    assert thinner.warning([(1, 0)], passes) == []
    (note,) = thinner.warning([(0, 0)], passes) + thinner.warning([(0, 0)], passes)
    assert note.text.startswith("round 3000: the records have passed their budget")


def test_rounds_that_were_thinned_since_a_gathering_do_not_freeze_its_tables(tmp_path):
    segments = life(SCENARIO, 0, range(3000), step=100)
    segments[-2].observations = [Thinned(GONE.start, GONE.stop, 1)]
    assert gathered(tmp_path, segments[:25]).rounds_run == 2500
    assert gathered(tmp_path, segments[25:]).rounds_run == 3000


def test_a_budgeted_run_is_gathered_into_a_new_folder(tmp_path, monkeypatch):
    written(tmp_path / "own", monkeypatch)
    (tmp_path / "new").mkdir()
    assert gather(tmp_path / "new", [tmp_path / "own"], workers=1).complete


def test_a_log_is_gathered_though_it_is_thinned_meanwhile(tmp_path, monkeypatch):
    thinner, segments = written(tmp_path / "own", monkeypatch)
    gather(tmp_path / "calm", [tmp_path / "own"], workers=1, sync=False)

    def index(sources, index=log.index):
        found = index(sources)
        list(thinner.obey(segments))
        return found

    monkeypatch.setattr(log, "index", index)
    gather(tmp_path / "new", [tmp_path / "own"], workers=1, sync=False)
    assert records(tmp_path / "new") == records(tmp_path / "calm")


def test_a_judge_misses_no_segment_of_a_file_that_closed_while_it_worked(tmp_path, monkeypatch):
    segments = life(SCENARIO, 0, range(3000), step=100)
    frames = [log.encode(RUN, one) for one in segments]
    monkeypatch.setattr(log, "_LEAST_FILE_BYTES", sum(map(len, frames[:26])))
    own, logs, thinner = log.Log(tmp_path, 0, sync=False), Logs(tmp_path), Thinner(SCENARIO)
    own.append(*frames[:24])
    logs.update()
    for entry in logs.unseen:
        thinner.see(entry)
    for frame in frames[24:]:
        own.append(frame)
    segments[23].observations = [Thinned(GONE.start, GONE.stop, 1)]
    list(thinner.obey(segments))
    logs.update()
    assert [entry.head.key for entry in logs.unseen] == [one.key for one in segments[24:]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no round is far from an event")
def test_a_run_that_is_eventful_throughout_keeps_its_budget(tmp_path):
    cut = {"at": 100, "do": "cut", "nodes": ["i/0"], "period": 400}
    plan = {"rounds": 1500, "island": [{"name": "i", "controllers": 4}], "event": [cut]}
    api.run(plan | {"disk_budget_gb": 1e-5}, tmp_path, engine="virtual", workers=1, report=False)
    assert sum(path.stat().st_size for path in tmp_path.glob("rounds.parquet/*")) <= 10_000


def test_a_new_judge_goes_on_near_the_end_of_a_thinned_log(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "_LEAST_FILE_BYTES", 10_000)
    tables = {"rounds": 3500, "island": [{"name": "i", "controllers": 4, "degree": 3}]}
    segments = as_live(frames_of(api.build(tables), tmp_path / "run"), api.build(tables))
    plan = api.build(tables | {"disk_budget_gb": 1e-4})
    host = Host(tmp_path / "host", plan)
    for one in segments[:-1]:
        host.take(log.encode(RUN, one))
    thinned = next(one for one in log.index([host.folder]).values() if log.thinned(one.frame()))
    written = thinned.path.stat().st_mtime_ns
    changed, with_bulk = [], log.with_bulk
    monkeypatch.setattr(
        log, "with_bulk", lambda *given: changed.append(given[0]) or with_bulk(*given)
    )
    new = Follower(host.folder, plan, workers=1)
    list(new.follow())
    assert not new.again and new._passes[0]._resumed_at > 2500
    assert thinned.path.stat().st_mtime_ns == written and thinned.frame() not in changed


def test_an_order_is_given_again_until_the_log_has_it(tmp_path, monkeypatch):
    """The cell that was to log it may have ended."""
    thinner, segments = written(tmp_path, monkeypatch)
    judged = SimpleNamespace(eventful=list, judge=SimpleNamespace(judged=3000), saved_round=0)
    given = [segments[0].key.id], {0: judged}, False
    orders = thinner.order(*given)
    assert orders and thinner.order(*given) == orders
    segments[-1].observations = orders
    list(thinner.obey(segments))
    assert not {*orders} & {*thinner.order(*given)}
