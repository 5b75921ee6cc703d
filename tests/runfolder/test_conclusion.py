"""The owners' outcomes give one verdict, and their rows can come later, island by island."""

import shutil
from unittest import mock

import pytest
from follow_rigs import Host, concluded
from log_rigs import (
    RUN,
    Book,
    gathered,
    image,
    life,
    node_rows,
    pair,
    plant_rows,
    records,
    rows,
    save,
    start,
    with_stores,
)
from msgspec import msgpack

import gridsieve
from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.engine.live.concluding import fit_to_disk
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError
from gridsieve.gathering import absent, conclusion
from gridsieve.gathering.conclusion import Conclusion, Outcome
from gridsieve.gathering.gather import gather
from gridsieve.ledger import entries
from gridsieve.records import log, raw, segment
from gridsieve.records.info import Pace
from gridsieve.records.observations import Broken, MissedBeats, OrderPosted, Overrun, SlowSync
from gridsieve.records.payload import Payload
from gridsieve.records.segment import Segment, SegmentKey
from gridsieve.runfolder import manifest, sizes

ISLANDS = ["isle", "reef"]
HARMLESS = '[[fault]]\ndo = "disk"\nnodes = ["isle/a"]\nat = 550\nuntil = 555\ndelay_ms = 10\n'


def own_island(plan, number, rounds, end="finished", host=None, started_unix=1000.0):
    """The frames of a host that runs one whole island, with a mark in the first."""
    begun = start(plan, first_round=rounds.start)
    begun.started_unix = started_unix
    island, begun.epochs = plan.islands[number], {number: int(rounds.start > 0)}
    begun.hosts = [
        segment.Host(f"h{number if host is None else host}", island.nodes, [island.name])
    ]
    segments, key, lines = [], SegmentKey.first(begun.epochs), []
    for first in rounds[::25]:
        span = range(first, first + 25)
        own = [node_rows(number, 0, span), node_rows(number, 1, span), plant_rows(number, span)]
        segments.append(Segment(key, span.stop, own))
        key = key.next()
    raw.Notes(lines.append).verdict(rounds.start, 0, 1, "stale", "silent", -1)
    segments[0].start, segments[0].notes, segments[-1].end = begun, [(number, lines[0])], end
    with_stores(segments[-1], *((number, node, image(rounds.stop - 1)) for node in (0, 1)))
    return [log.encode(RUN, one) for one in segments]


class Fleet:
    """Two hosts with an island each."""

    def __init__(self, folder, rounds=1000, **keys):
        self.plan, self.book = pair(rounds=rounds, **keys), Book()
        self.hosts = [Host(folder / f"h{at}", self.plan, at, self.book) for at in (0, 1)]
        (self.first, self.second), self.out = self.hosts, self.hosts[0].folder

    def run(self, *ends):
        """Each end is a number of rounds, and how the log ends."""
        whole = [(self.plan.rounds, "finished")] * 2
        for host, (rounds, end) in zip(self.hosts, ends or whole, strict=True):
            host.take_all(own_island(self.plan, host.index, range(rounds), end))
        return self

    def conclude(self, hosts=None):
        self.ledger, self.segments = concluded(self.plan, hosts or self.hosts)
        return Conclusion.decode(self.ledger.verdict.payload)

    def assert_as_gathered(self, found):
        gather(self.out, [self.second.folder], sync=False)
        assert found.stands(self.out)
        assert found.verdict == judge.judge(self.out)


def test_the_outcomes_of_a_longer_run_are_no_larger(tmp_path):
    sent = []
    for fleet in (Fleet(tmp_path / str(rounds), rounds).run() for rounds in (600, 6000)):
        fleet.assert_as_gathered(fleet.conclude())
        assert fleet.first.judge.again == fleet.second.judge.again == 0
        sent.append(len(fleet.segments("", 0).payload))
    assert sent[1] < 1.1 * sent[0] < 24_000


@pytest.mark.parametrize("open_ended", [False, True])
def test_an_outcome_does_not_depend_on_how_far_the_other_islands_got(tmp_path, open_ended):
    fleet = Fleet(tmp_path, 3000, open_ended=open_ended).run((600, "asked"), (2500, "asked"))
    fleet.assert_as_gathered(found := fleet.conclude())
    assert (found.info.island_rounds, found.info.asked_to_stop) == ({"isle": 600}, True)


def test_an_island_that_was_taken_over_is_judged_whole_and_the_verdict_says_so(tmp_path):
    fleet = Fleet(tmp_path, 2000).run((2000, "finished"), (1100, None))
    fleet.first.take_all(
        [*fleet.second.frames, *own_island(fleet.plan, 1, range(1100, 2000), host=0)]
    )
    fleet.assert_as_gathered(found := fleet.conclude([fleet.first]))
    assert (found.info.complete, found.verdict.hosts_lost) == (True, ["h1"])
    assert [row[0] for row in rows(fleet.out, "rounds") if row[1] == "reef/a"] == [*range(2000)]
    assert {row[:2] + row[4:5] for row in rows(fleet.out, "faults")} == {(1099, 1100, "restart")}
    assert "saved, and 1 of its islands went on from round 1100 on h0" in str(found.verdict.notes)


def test_an_outcome_has_all_marks_without_another_reading_of_its_log(tmp_path):
    fleet = Fleet(tmp_path, 6000).run((6000, "finished"), (5000, None))
    later = own_island(fleet.plan, 1, range(5000, 6000), host=0)
    fleet.first.take_all([*fleet.second.frames, *fleet.second.frames[:3], *later])
    with (
        mock.patch.object(log, "head", wraps=log.head) as checked,
        mock.patch.object(log, "parcels", wraps=log.parcels) as unpacked,
    ):
        outcome = Outcome.decode(fleet.first.judge.outcomes([1])[1])
    assert checked.call_count + unpacked.call_count < 120  # of its 240 segments
    assert [row["round"] for one in outcome.records.verdicts for row in one.to_pylist()] == [
        0,
        5000,
    ]
    assert outcome.records.stores.keys() == {"reef/a", "reef/b"}


def test_a_log_that_the_ledger_has_given_up_does_not_count_though_it_turns_up(tmp_path):
    fleet = Fleet(tmp_path).run((1000, "finished"), (900, None))
    shown = msgpack.encode(Broken(300, "reef/a", "reef", "safe", "it was unsafe"))
    ledger = fleet.book.ledger
    ledger.apply(entries.Break(ledger.islands[1].owner, 1, "safe", 300, shown))
    fleet.assert_as_gathered(found := fleet.conclude([fleet.first]))
    assert (found.info.island_rounds, found.verdict.islands_not_run) == ({"reef": 0}, ["reef"])
    assert ("reef", "safe", 300) in [(*one[:2], one[2].round) for one in found.verdict.breaks()]


def test_an_island_whose_log_is_given_up_is_not_said_to_have_run_no_round(tmp_path):
    """As when its last segment is damaged, so that nobody can fence it."""
    fleet = Fleet(tmp_path, open_ended=True).run((1000, "asked"), (900, None))
    reasons = fleet.conclude([fleet.first]).verdict.inconclusive
    assert "no log that counts has a round of reef" in reasons


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no round waits for the store")
def test_an_event_that_its_owner_reads_only_after_the_last_round_is_run(tmp_path):
    fleet = Fleet(tmp_path).run()
    fleet.book.inject(scenarios.read_event('{do = "trip", nodes = ["isle/a"]}', fleet.plan, 500))
    assert "trip at round 500" not in str(fleet.conclude().verdict.inconclusive)


def test_an_outcome_that_was_made_before_an_event_was_entered_is_made_again(tmp_path):
    fleet = Fleet(tmp_path).run()
    early = fleet.first.judge.outcomes([0]) | fleet.second.judge.outcomes([1])
    event = scenarios.read_event('{do = "trip", nodes = ["isle/a"]}', fleet.plan, 990)
    fleet.book.inject(event).end().save(fleet.out)
    last = entries.Segment([], Payload(outcomes=early).encode())
    conclusion.read_outcomes(fleet.book.ledger, lambda *_: last, logged := {})
    payload = conclusion.conclude(fleet.plan, fleet.book.ledger, logged, fleet.first.judge.outcomes)
    found = Conclusion.decode(payload)
    assert [(at, Outcome.decode(one).events) for at, one in found.outcomes.items()] == [(0, 1)]
    fleet.assert_as_gathered(found)


@pytest.mark.parametrize("lacking", [slice(0, 1), slice(20, 21), slice(-1, None), slice(None)])
def test_a_folder_that_lacks_a_segment_which_the_ledger_names_says_so(tmp_path, lacking):
    fleet = Fleet(tmp_path).run()
    found, frames = fleet.conclude(), fleet.second.frames
    del frames[lacking]
    log.Log(fleet.out, 1, sync=False).append(*frames)
    assert not gather(fleet.out, sync=False).complete
    assert not found.stands(fleet.out)
    assert "no log here has all of those rows" in str(judge.judge(fleet.out).inconclusive)
    fleet.assert_as_gathered(found)


def test_without_room_the_folder_gets_all_but_the_long_tables(tmp_path, monkeypatch):
    fleet, verdicts, notes = Fleet(tmp_path).run(), Verdicts(), []
    out, whole, found = fleet.out, save(tmp_path / "whole", []), fleet.conclude()
    gather(whole, [out, fleet.second.folder], sync=False)
    usage = shutil.disk_usage(tmp_path)._replace(free=10_000)
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: usage)
        fit_to_disk(out, fleet.plan, found.info, verdicts, notes.append)
    absent.seal(out, fleet.plan, fleet.ledger, fleet.segments)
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
    info = fleet.conclude().info
    count = sum(island.size for island in fleet.plan.islands)
    admitted = sizes.peak_bytes(fleet.plan, count, fleet.plan.rounds) + count * sizes.STORE_BYTES
    held = sum(path.stat().st_size for path in log.files(fleet.out))
    usage = shutil.disk_usage(tmp_path)._replace(free=admitted - held)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    fit_to_disk(fleet.out, fleet.plan, info, verdicts, pytest.fail)
    assert verdicts.islands is None


@pytest.mark.parametrize(
    ("fault", "words"),
    [
        ("hosts = ['h1']; at = 500; until = 1500", ["pause of h1 from round 500 until 1100"]),
        (
            "hosts = ['h0']; at_unix = 1014; until_unix = 1016; slack_s = 0",
            ["pause of h0 from round 1400 until 1600", "pause of h0 from round 1100 until 1300"],
        ),
        ("hosts = [1]; at = 1200; until = 1500", ["pause of h1: no round was run there meanwhile"]),
    ],
)
def test_an_outside_fault_strikes_what_its_host_ran_at_the_time(tmp_path, fault, words):
    """The island of host 1 stands still for 3 s, and then goes on on host 0."""
    fleet = Fleet(tmp_path, 2000).run((2000, "finished"), (1100, None))
    later = own_island(fleet.plan, 1, range(1100, 2000), host=0, started_unix=1003.0)
    fleet.first.append(*fleet.second.frames, *later)
    gather(fleet.out, sync=False)
    (told := tmp_path / "told.toml").write_text(
        f"[[fault]]; do = 'pause'; {fault}".replace("; ", "\n")
    )
    assert judge.judge(fleet.out, outside=told).outside_faults == words


def test_the_lag_of_an_earlier_epoch_still_counts(tmp_path):
    plan = pair(rounds=1000)
    before, after = life(plan, 0, range(500), end=None), life(plan, 0, range(500, 1000))
    before[0].paces = [Pace(0, 0.0, 3.0)]
    for first in before[0], after[0]:
        first.start.waited, first.start.started_unix = True, 1000.0
    info = gathered(tmp_path, before + after)
    assert (info.slowdown, info.paces[-1], info.started_unix) == (2.0, Pace(500, 15.0, 1.0), None)


@pytest.mark.parametrize("died", [620, None])
def test_rounds_that_an_older_release_counted_without_a_helper_leave_the_run_open(tmp_path, died):
    plan = pair(rounds=1000)
    owner = life(plan, 0, range(1000), hosts=2)
    owner[-1].observations = [MissedBeats(died, 1000, 1)] if died else []
    with_stores(
        owner[-1], *((at, node, image(999 - 400 * node)) for at in (0, 1) for node in (0, 1))
    )
    gathered(tmp_path, owner + life(plan, 1, range(600), hosts=2, end=None))
    assert {row[:2] for row in rows(tmp_path, "faults") if row[4] == "lost"} == {(600, None)}
    assert "h1 ran from round 600" in str(judge.judge(tmp_path).inconclusive)


def test_an_event_that_the_ledger_here_lacks_proves_nothing_from_its_round_on(tmp_path):
    segments = life(pair(), 0, range(100))
    segments[2].observations = [OrderPosted(60, 0, 0)]
    assert gathered(tmp_path, segments).unlisted_round == 60


def test_without_its_ledger_a_run_does_not_pass_for_one_that_was_asked_to_stop(tmp_path):
    save(tmp_path, life(pair(rounds=1000), 0, range(600), end="asked"))
    (tmp_path / "records/ledger").unlink()
    assert not gather(tmp_path, sync=False).asked_to_stop


def test_nor_does_one_with_an_island_that_was_left_to_an_owner_who_never_came(tmp_path):
    fleet = Fleet(tmp_path).run((600, "asked"), (300, "released"))
    assert not gather(fleet.out, [fleet.second.folder], sync=False).asked_to_stop


def test_what_was_seen_in_void_rounds_excuses_nothing(tmp_path):
    plan = pair(rounds=1000)
    before, after = life(plan, 0, range(600), end=None), life(plan, 0, range(500, 1000))
    before[-1].observations = [SlowSync(550, 590, "isle/a"), Overrun(550, "isle/a", 3)]
    assert not gathered(tmp_path, before + after).overruns
    assert {row[4] for row in rows(tmp_path, "faults")} == {"restart"}


def test_the_failure_of_an_earlier_epoch_still_counts(tmp_path):
    plan = pair(rounds=1000)
    before, after = life(plan, 0, range(500), end=None), life(plan, 0, range(500, 1000))
    before[-1].failures = ["the policy raised"]
    assert gathered(tmp_path, before + after).failures == ["the policy raised"]


@pytest.mark.parametrize("rows", ["are whole", "are damaged", "went on elsewhere"])
def test_only_whole_rows_of_one_epoch_overrule_a_break_in_the_ledger(tmp_path, rows):
    fleet = Fleet(tmp_path, 600)
    ledger = fleet.book.ledger
    fleet.run((600, "finished"), (400, None) if rows == "went on elsewhere" else (600, "finished"))
    shown = msgpack.encode(Broken(300, "reef/a", "reef", "caught", "a liar got away"))
    ledger.apply(entries.Break(ledger.islands[1].owner, 1, "caught", 300, shown))
    if rows == "went on elsewhere":
        later = own_island(fleet.plan, 1, range(400, 600), host=0)
        fleet.first.take_all([*fleet.second.frames, *later])
    fleet.assert_as_gathered(fleet.conclude([fleet.first] if rows == "went on elsewhere" else None))
    if rows == "are damaged":
        (fleet.out / "verdicts.parquet").unlink()
    (told := tmp_path / "outside.toml").write_text(HARMLESS)
    for verdict in judge.judge(fleet.out), judge.judge(fleet.out, outside=told):
        assert (verdict.promises["caught"] == "broken") == (rows != "are whole")
