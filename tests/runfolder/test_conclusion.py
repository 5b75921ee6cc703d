"""Several hosts' judges give one verdict, and their rows can come later, island by island."""

import random
import shutil

import pytest
from follow_rigs import Host
from log_rigs import image, life, node_rows, pair, plant_rows, records, rows, save, start

import gridsieve
from gridsieve import judge
from gridsieve.engine.live import remote_judging
from gridsieve.engine.live.concluding import give_verdict
from gridsieve.engine.live.remote_judging import JudgeServer, RemoteJudge
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering import absent
from gridsieve.gathering.conclusion import conclude
from gridsieve.gathering.follower import SILENT_S
from gridsieve.gathering.gather import gather
from gridsieve.records import log, raw, segment
from gridsieve.records.info import Cell
from gridsieve.records.observations import Behind
from gridsieve.records.segment import Segment, SegmentKey
from gridsieve.runfolder import manifest, sizes

ISLANDS = ["isle", "reef"]


def own_island(plan, host, rounds, end="finished"):
    """The frames of a host that runs one whole island, with a mark in each."""
    segments = []
    for number, first in enumerate(range(0, rounds, 25)):
        span, lines = range(first, first + 25), []
        raw.Notes(lines.append).verdict(first, 0, 1, "stale", "silent", -1)
        own = [node_rows(host, 0, span), node_rows(host, 1, span), plant_rows(host, span)]
        segments.append(Segment(SegmentKey(host, 0, number), span.stop, own, [(host, lines[0])]))
    segments[0].start, segments[-1].end = start(plan), end
    segments[0].start.hosts = [
        segment.Host(one.name, one.nodes, [one.name]) for one in plan.islands
    ]
    segments[-1].stores = [(host, node, image(rounds - 1)) for node in (0, 1) if end]
    return [log.encode("a run", one) for one in segments]


class Fleet:
    """Two hosts. Host 0 asks the other through a way that counts its bytes."""

    def __init__(self, folder, rounds=1000):
        self.plan, self.sent = pair(rounds=rounds), 0
        self.first, self.second = (Host(folder / f"h{at}", self.plan, at) for at in (0, 1))
        self.server, self.out = JudgeServer(self.second.judge, int), self.first.folder
        self.judges = {self.out: self.first.judge, self.out / "host-1": RemoteJudge(self.ask, 0)}

    def ask(self, request):
        answer = self.server.answer(request)
        self.sent += len(request) + len(answer)
        return answer

    def run(self):
        for host in self.first, self.second:
            host.take_all(own_island(self.plan, host.index, self.plan.rounds))
        return self

    def conclude(self):
        return conclude(self.out, self.plan, self.judges)

    def assert_as_gathered(self, found, *parts):
        gather(self.out, parts, sync=False)
        assert found.stands(self.out)
        assert found.verdict == judge.judge(self.out)


def test_host_0_gets_no_more_of_a_longer_run(tmp_path):
    short, long = (Fleet(tmp_path / str(rounds), rounds).run() for rounds in (600, 6000))
    for fleet in short, long:
        fleet.assert_as_gathered(fleet.conclude(), fleet.second.folder)
        assert fleet.first.judge.again == fleet.second.judge.again == 0
    assert long.sent < 1.1 * short.sent < 24_000


def test_a_judge_is_told_only_how_far_the_other_cells_got(tmp_path):
    fleet = Fleet(tmp_path)
    lagging = [log.decode(frame) for frame in own_island(fleet.plan, 0, 1000)]
    lagging[0].start.cells = [Cell([0]), Cell([1])]
    for one in lagging:
        one.observations = [Behind(one.rounds, 0, 1.0)]
    fleet.first.take_all([log.encode("a run", one) for one in lagging])
    fleet.second.take_all(own_island(fleet.plan, 1, 1000))
    fleet.assert_as_gathered(found := fleet.conclude(), fleet.second.folder)
    told = found.closings[fleet.judges[fleet.out / "host-1"]].outlines.telling
    assert [one.key.number for one in told if one.key.host == 0] == [0, 39]
    assert [len(host.nodes) for host in told[0].start.hosts] == [0, 2]


def test_a_backup_takes_up_the_islands_of_a_silent_host_until_that_is_back(tmp_path):
    fleet = Fleet(tmp_path, 2000)
    backup, frames = fleet.first, own_island(fleet.plan, 1, 1500, end=None)
    backup.take_all(frames[:40])
    assert backup.judge.judged.keys() <= {0}
    backup.take(seconds=2 * SILENT_S)
    assert backup.judge.judged[1] > 600
    backup.take_all(frames[40:])
    assert backup.judge.judged.keys() <= {0}
    backup.take_all(own_island(fleet.plan, 0, 2000))
    assert backup.judge.judged[1] > 1000
    del fleet.judges[fleet.out / "host-1"]
    fleet.assert_as_gathered(found := fleet.conclude())
    assert (found.verdict.hosts_lost, backup.judge.again) == (["reef"], 0)


def test_a_host_that_is_lost_as_it_closes_leaves_its_islands_to_its_backup(tmp_path, monkeypatch):
    fleet = Fleet(tmp_path).run()
    fleet.first.take_all(own_island(fleet.plan, 1, 1000)[:-2])

    def unreachable(closing):
        raise ConnectionResetError

    monkeypatch.setattr(fleet.judges[fleet.out / "host-1"], "close", unreachable)
    fleet.assert_as_gathered(found := fleet.conclude())
    assert found.verdict.hosts_lost == ["reef"]


def test_a_judge_is_handed_the_segments_that_only_another_has(tmp_path, monkeypatch):
    """The islands are spread. Messages are small, and a third are lost on either way."""
    monkeypatch.setattr(remote_judging, "PIECE_BYTES", 500)
    monkeypatch.setattr(remote_judging, "_RETRY_S", 0)
    fleet, draw = Fleet(tmp_path), random.Random(0)
    logs = [
        [log.encode("a run", one) for one in life(fleet.plan, at, range(1000), hosts=2)]
        for at in (0, 1)
    ]
    fleet.second.take_all(logs[1][::2])
    fleet.first.take_all([*logs[0], *logs[1][1::2]])

    def lossy(request):
        answer = fleet.ask(request) if draw.random() > 0.3 else None
        if answer is None or draw.random() < 0.3:
            raise TimeoutError
        return answer

    fleet.judges[fleet.out / "host-1"] = RemoteJudge(lossy, 60)
    fleet.assert_as_gathered(found := fleet.conclude(), fleet.second.folder)
    assert found.info.complete


def test_the_error_of_another_hosts_disk_is_not_taken_for_its_loss(tmp_path):
    fleet = Fleet(tmp_path).run()
    fleet.server = JudgeServer(fleet.second.judge, (tmp_path / "no file").read_bytes)
    with pytest.raises(SimulatorError, match="FileNotFoundError"):
        fleet.conclude()


def test_a_verdict_does_not_stand_once_more_segments_have_come(tmp_path):
    fleet = Fleet(tmp_path).run()
    found = conclude(fleet.out, fleet.plan, {fleet.out: fleet.first.judge})
    gather(fleet.out, [fleet.second.folder], sync=False)
    assert not found.stands(fleet.out)


def test_without_room_the_folder_gets_all_but_the_long_tables(tmp_path, monkeypatch):
    fleet, verdicts, notes = Fleet(tmp_path).run(), Verdicts(), []
    out, whole = fleet.out, save(tmp_path / "whole", [])
    gather(whole, [out, fleet.second.folder], sync=False)
    usage = shutil.disk_usage(tmp_path)._replace(free=10_000)
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: usage)
        give_verdict(out, fleet.plan, fleet.judges, verdicts, notes.append)
    assert notes == ["this disk has no room for all hosts' logs and their tables"]
    assert verdicts.on(out) == judge.judge(whole)
    assert rows(out, "rounds") == [] and rows(out, "verdicts") == rows(whole, "verdicts")
    assert records(out / "state") == records(whole / "state") != {}
    assert judge.judge(out).status == "inconclusive"

    with pytest.raises(InputError, match="reef"):
        gather(out, islands=["reefs"], sync=False)
    assert gather(out, islands=["reef"], sync=False).absent == ISLANDS
    assert gather(out, [fleet.second.folder], islands=["reef"], sync=False).absent == ["isle"]
    part = judge.judge(out)
    assert manifest.problems(out) == part.damage == part.islands_not_run == []
    assert "the rows of isle are still in their hosts' logs" in part.inconclusive[0]
    assert [one.name for one in part.islands] == ["reef"]
    assert part.islands[0].harm == judge.judge(whole).islands[1].harm
    run = gridsieve.Run(out, part)
    assert len(run.table("rounds", island="reef")) == 2000
    for refused in lambda: run.table("rounds"), lambda: gridsieve.compare(run, run):
        with pytest.raises(InputError, match="lacks the long tables of isle"):
            refused()
    assert absent.verdict(out) == judge.judge(whole)

    assert gather(out, sync=False).absent == []
    assert judge.judge(out) == judge.judge(whole)
    assert gather(out, [fleet.second.folder], sync=False).complete
    assert records(out) == records(whole)


def test_logs_that_are_here_need_no_more_room(tmp_path, monkeypatch):
    fleet, verdicts = Fleet(tmp_path).run(), Verdicts()
    count = sum(island.size for island in fleet.plan.islands)
    admitted = sizes.peak_bytes(fleet.plan, count, fleet.plan.rounds) + count * sizes.STORE_BYTES
    held = sum(path.stat().st_size for path in log.files(fleet.out))
    usage = shutil.disk_usage(tmp_path)._replace(free=admitted - held)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    give_verdict(fleet.out, fleet.plan, fleet.judges, verdicts, pytest.fail)
    assert verdicts.islands is None
