"""An island goes on from its log with its stores and its plant as of the last round that counts."""

import random

import pytest
from live_rigs import part_of, scenario

from gridsieve import scenario as scenarios
from gridsieve._native.disk import DiskThread
from gridsieve.engine.live.recorder import CHECKPOINT_RATIO, Recorder
from gridsieve.engine.live.restoring import Unrestorable, restore
from gridsieve.engine.node import outfit
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.writers import CallTimer, ThreadWriter
from gridsieve.ledger.entries import Progress
from gridsieve.ledger.member import Duty
from gridsieve.ledger.state import Span
from gridsieve.records import raw, store
from gridsieve.records.observations import ByKind, Scheduled, Snapshot, Stepped, Stored, StoreFound
from gridsieve.records.payload import Payload
from gridsieve.records.saved import pages_of
from gridsieve.records.segment import Start
from gridsieve.system import folders

MODEL = scenarios.loads(scenario(100_000))
(ISLAND,) = MODEL.islands
NODE = ISLAND.nodes[1]
AHEAD = 7  # rounds that the workers have run, at a cut, beyond those that count


def drive_in(folder):
    return Drive.real(folder, NODE, raw.island_folder(folder, 0) / "1", "run")


def plant_before(first):
    since = first - first % 40
    return b"%d" % (since - 1) if since else None, [b"%d" % round for round in range(since, first)]


class Epoch:
    """One real store that is written at random, and a plant whose records tell their round."""

    def __init__(self, folder, duty=None, before=None, hosts=1):
        self.duty = duty = duty or Duty(0, None, [], [], False)
        self.restored = restore(folder, MODEL, {0: duty}, before and before.payloads)
        self.state = self.restored.states[0]
        self.round = first = self.restored.first
        start = Start(engine="live", first_round=first, epochs={0: duty.epoch})
        start.hosts = (part := part_of(MODEL, folder, hosts)).hosts()
        self.recorder = Recorder(part, self.restored.states, first, start)
        self.drive, self.draw = drive_in(folder), random.Random(duty.epoch)
        self.writer = ThreadWriter(
            outfit.kits(MODEL, bytes(32))[1], self.drive, DiskThread(), CallTimer()
        )
        self.writer.on_write = lambda round, pages: self.recorder.add(Stored(round, 0, 1, pages))
        self.recorder.add(Stored(0, 0, 1, pages_of(self.drive.file.read()), True))
        self.images = {first: store.trim(self.drive.file.read())}  # before each round
        self.segments, self.spans, self.read = [], [], 0
        self.cut(first)

    take_rows = take_notes = take_tapes = list

    def run(self, segments, writes=0.2):
        for _ in range(segments):
            for round in range(self.round, self.round + 25):
                if self.draw.random() < writes:
                    notices = [self.draw.randbytes(300)] if self.draw.random() < 0.1 else []
                    self.writer.submit(round, self.draw.uniform(0.9, 1.1), notices)
                    self.writer.launch(round)
                    while not self.writer.poll(round):
                        pass
                self.recorder.add(Stepped(round, 0, b"%d" % round))
                if round % 40 == 39:
                    self.recorder.add(Snapshot(round, 0, b"%d" % round))
                self.images[round + 1] = store.trim(self.drive.file.read())
            self.round += 25
            self.cut(self.round - AHEAD)
        return self

    def cut(self, rounds):
        self.recorder.take(self)
        frames, is_checkpoint = self.recorder.cut(rounds)
        checkpoint = len(self.segments) if is_checkpoint else self.spans[-1].reached.checkpoint
        self.segments.append(Payload(frames, {}).encode())
        reached = Progress(0, self.duty.epoch, 0, checkpoint, self.restored.first, rounds, 0)
        self.spans.append(Span("owner", len(self.segments), reached))

    def payloads(self, writer, numbers):
        self.read = len(numbers)
        return [self.segments[number] for number in numbers]

    def taken_over(self, folder, segment=-1):
        duty = Duty(self.duty.epoch + 1, self.spans[segment], [], [], False)
        return Epoch(folder, duty, self)


def test_after_any_segment_the_stores_and_the_plant_are_as_of_its_last_round(tmp_path):
    old = Epoch(tmp_path / "old").run(2 * CHECKPOINT_RATIO)
    assert len({span.reached.checkpoint for span in old.spans}) > 1
    for segment, span in enumerate(old.spans[1:], 1):
        new = old.taken_over(tmp_path / "new", segment)
        first = new.restored.first
        assert first == span.rounds.stop
        assert new.images[first] == old.images[first] and not new.writer.found.damaged
        assert (new.state.snapshot, new.state.inputs) == plant_before(first)
        new.drive.close()


def test_a_takeover_that_is_taken_over_at_once_loses_nothing(tmp_path):
    old = Epoch(tmp_path / "a").run(6)
    third = old.taken_over(tmp_path / "b").run(1).taken_over(tmp_path / "c", segment=0)
    first = old.round - AHEAD
    assert third.images == {first: old.images[first]}
    assert (third.state.snapshot, third.state.inputs) == plant_before(first)
    (found,) = ByKind(third.restored.found)[StoreFound]
    assert (found.node, found.setpoint) == (NODE, store.parse(old.images[first]).setpoint)


def test_what_a_takeover_reads_does_not_grow_with_the_run(tmp_path):
    old = Epoch(tmp_path / "old").run(1).run(12 * CHECKPOINT_RATIO, writes=0.0)
    old.taken_over(tmp_path / "new")
    assert old.read < 3 * CHECKPOINT_RATIO


def test_a_resume_on_its_own_disk_skips_no_round_though_its_store_is_ahead(tmp_path):
    old = Epoch(tmp_path).run(6, writes=1.0)
    new, first = old.taken_over(tmp_path, segment=2), 50 - AHEAD
    assert new.images == {first: old.images[first]}
    assert new.taken_over(tmp_path / "other").images == new.images


def test_a_store_that_its_own_disk_has_lost_comes_from_the_log(tmp_path):
    old = Epoch(tmp_path).run(4)
    (tmp_path / "state" / NODE / store.FILE_NAME).unlink()
    assert old.taken_over(tmp_path).images == {93: old.images[93]}


def test_the_stores_of_an_epoch_that_logged_nothing_are_void(tmp_path):
    Epoch(tmp_path).run(2)
    assert Epoch(tmp_path, Duty(1, None, [], [], False)).images == {0: b""}


@pytest.mark.parametrize("disk", ["unsynced", "old"])
def test_a_crash_leaves_the_same_store_on_the_host_that_took_over(tmp_path, disk):
    old = Epoch(tmp_path / "old").run(4)
    old.cut(old.round)
    new = old.taken_over(tmp_path / "new")
    new.drive.close()
    duty = new.duty
    restore(tmp_path / "new", MODEL, {0: duty}, old.payloads)  # its controller stays down
    drives = old.drive, drive_in(tmp_path / "new")
    for drive in drives:
        drive.crash(disk, 1)
    left = {store.trim(drive.file.read()) for drive in drives}
    assert len(left) == 1 and store.parse(*left).setpoint is not None


def test_an_island_whose_checkpoint_is_lost_does_not_go_on_with_empty_stores(tmp_path):
    old = Epoch(tmp_path / "old").run(2)
    old.segments[0] = old.segments[1]
    with pytest.raises(Unrestorable, match="lost its checkpoint"):
        old.taken_over(tmp_path / "new")


def test_a_nodes_memory_is_that_of_the_last_round_that_counts_and_ends_with_a_crash(tmp_path):
    old = Epoch(tmp_path / "old")
    for round, memory in (
        (9, {"a": b"9", "b": b"9"}),
        (14, {"a": b"14", "b": b""}),
        (45, {"a": b"4"}),
    ):
        old.recorder.add(Stored(round, 0, 2, {}, memory=memory))
    old.recorder.add(Stored(70, 0, 2, {}, True))
    old.run(4)
    held = [old.taken_over(tmp_path / "new", at).state.memories[2] for at in (2, 3, 4)]
    assert held == [{"a": b"14"}, {"a": b"4"}, {}]


def test_the_new_rounds_of_a_late_order_are_handed_on(tmp_path):
    old = Epoch(tmp_path / "old")
    old.recorder.add(late := Scheduled(0, 3, 0, 30))
    assert old.run(2).taken_over(tmp_path / "new").state.scheduled == {3: late}


def test_a_store_that_was_only_made_ahead_of_round_0_skips_no_round(tmp_path):
    (own := drive_in(tmp_path).mount()).write(0, 1.0, [])
    own.sync()
    assert restore(tmp_path, MODEL, {0: Duty(1, None, [], [], False)}, None).first == 0


def test_a_void_store_is_gone_for_good_before_the_next_epoch_begins(tmp_path, monkeypatch):
    """Or a power loss could bring it back, and it would pass for one that is ahead of the log."""
    old, synced = Epoch(tmp_path).run(4, writes=1.0), []
    monkeypatch.setattr(folders, "sync_all", lambda _, names: synced.extend(names))
    restore(tmp_path, MODEL, {0: Duty(1, old.spans[2], [], [], False)}, old.payloads)
    assert {f"state/{NODE}", f"state/{NODE}/{store.FILE_NAME}"} <= {*synced}
