"""From the segments of a live run to its islands' tapes."""

from collections.abc import Sequence
from pathlib import Path

from gridsieve.gathering.course import Course
from gridsieve.records import log
from gridsieve.records.history import Life
from gridsieve.records.segment import from_spans
from gridsieve.runfolder import sizes, tapes
from gridsieve.scenario import event_numbers, split
from gridsieve.system.rounds import NEVER


def write(out: Path, course: Course, numbers: Sequence[int], entries: log.Index) -> None:
    """Of islands that have the same track. A tape ends where a segment is missing."""
    track, planned = course.tracks[numbers[0]], course.planned
    if planned.rig or not course.history.is_taped:  # what a device did is on no tape
        return
    holes = (first for life in track.lives for first, _ in life.holes)
    until = min([sizes.taped_rounds(planned), *holes])
    writers = {number: tapes.TapeWriter(tapes.path(out, number)) for number in numbers}
    for place, life in enumerate(track.lives):
        for key in from_spans(span for span in track.segments if span[:3] == (*life.id, 0)):
            for number, node, operations in log.tapes(entries[key].frame()):
                if number in writers:
                    writers[number].add(node, place, operations)
    parts, indexes = split(planned), event_numbers(planned)
    for number, writer in writers.items():
        events = dict(zip(indexes[number], parts[number].events, strict=True))
        plan = planned.rounds, planned.open_ended, events
        starts = [_start(life) for life in track.lives]
        writer.close(tapes.Head(*plan, starts, until))


def _start(life: Life) -> tapes.Start:
    return tapes.Start(life.first_round, life.rounds, life.end is not None, life.successor or NEVER)
