"""A log gives back every whole segment, and never anything else."""

import errno
import os
import random

import pytest
from log_rigs import ANOTHER, RUN, life, pair, save

from gridsieve.errors import InputError
from gridsieve.records import log

SEGMENTS = life(pair(), 0, range(100))


def read(folder):
    return [joined(log.decode(entry.frame())) for entry in log.index([folder]).values()]


def joined(segment):
    """Claims come back apart from the other notes, and rows by island."""
    segment.rows.sort(key=lambda rows: rows.node < 0)
    segment.notes = [(1, b"".join(notes for _, notes in segment.notes))]
    return segment


def test_segments_come_back_as_they_were_or_for_some_islands_only(tmp_path):
    assert read(save(tmp_path, SEGMENTS)) == SEGMENTS
    first = log.decode(log.encode(RUN, SEGMENTS[0]), range(1))
    assert (first.rows, first.notes) == ([r for r in SEGMENTS[0].rows if r.island == 0], [])


def test_a_log_that_is_cut_at_any_byte_keeps_its_whole_segments(tmp_path):
    (path,) = log.files(save(tmp_path, SEGMENTS))
    ends = [entry.offset + entry.size for entry in log.entries(path)]
    for size in reversed(range(ends[-1])):
        os.truncate(path, size)
        assert len(list(log.entries(path))) == sum(end <= size for end in ends)


def test_zeros_that_a_power_loss_left_at_the_end_are_passed_over(tmp_path):
    (path,) = log.files(save(tmp_path, SEGMENTS))
    path.write_bytes(path.read_bytes()[:-100] + bytes(5000))
    assert read(tmp_path) == SEGMENTS[:-1]


def test_a_flipped_bit_costs_its_own_segment_and_a_copy_makes_up_for_it(tmp_path):
    (path,) = log.files(save(tmp_path / "own", SEGMENTS))
    backup, whole = save(tmp_path / "backup", SEGMENTS), path.read_bytes()
    spans = [range(entry.offset, entry.offset + entry.size) for entry in log.entries(path)]
    for bit in [*range(8 * 90), *random.Random(1).sample(range(8 * len(whole)), 200)]:
        damaged = bytearray(whole)
        damaged[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        intact = [one for one, span in zip(SEGMENTS, spans, strict=True) if bit // 8 not in span]
        assert read(tmp_path / "own") == intact
        assert len(log.index([tmp_path / "own", backup])) == len(SEGMENTS)


def test_the_logs_of_two_runs_are_never_mixed(tmp_path):
    folders = [save(tmp_path / run, SEGMENTS, run) for run in (RUN, ANOTHER)]
    with pytest.raises(InputError, match="a log of another run"):
        log.index(folders)


def test_a_log_whose_sync_failed_names_itself_and_confirms_nothing_more(tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    own, frame = log.Log(tmp_path, 0), log.encode(RUN, SEGMENTS[0])
    with monkeypatch.context() as patch, pytest.raises(OSError) as caught:
        patch.setattr(os, "fdatasync", fail)
        own.append(frame)
    assert (caught.value.filename, caught.value.strerror) == (str(own.path), "Input/output error")
    with pytest.raises(OSError, match="Input/output error"):
        own.append(frame)
