"""From the segments of a live run to its islands' tapes."""

from collections.abc import Sequence
from pathlib import Path

from gridsieve.gathering.course import Course
from gridsieve.gathering.history import Incarnation
from gridsieve.records import log
from gridsieve.records.segment import AFTER_THE_END, from_spans
from gridsieve.runfolder import sizes, tapes
from gridsieve.scenario import event_numbers, split
from gridsieve.system.rounds import NEVER


def write(out: Path, course: Course, numbers: Sequence[int], entries: log.Index) -> None:
    """Of islands that have the same hosts. A tape ends where a segment is missing."""
    hosts, planned, start = course.hosts(numbers[0]), course.planned, course.history.start
    if planned.rig or not (start and start.is_taped):  # what a device did is on no tape
        return
    known = course.history.incarnations.items()
    lives = {key: one for key, one in known if key[0] in hosts and key[1] < AFTER_THE_END}
    places, following = {key: at for at, key in enumerate(lives)}, dict.fromkeys(lives, 0)
    writers = {number: tapes.TapeWriter(tapes.path(out, number)) for number in numbers}
    until = sizes.taped_rounds(planned)
    for key in from_spans(sorted(course.segments(numbers[0]))):
        life = key.host, key.incarnation
        if life not in lives:
            continue
        if key.number != following[life]:
            until = min(until, lives[life].holes[0][0] if lives[life].holes else key.incarnation)
            continue
        following[life] += 1
        for number, node, operations in log.tapes(entries[key].frame()):
            if number in writers:
                writers[number].add(node, places[life], operations)
    parts, indexes, starts = split(planned), event_numbers(planned), [*map(_start, lives.values())]
    for number, writer in writers.items():
        events = dict(zip(indexes[number], parts[number].events, strict=True))
        plan = planned.rounds, planned.open_ended, events
        writer.close(tapes.Head(*plan, starts, until, course.history.key_seed))


def _start(life: Incarnation) -> tapes.Start:
    liars = [(*key, index) for key, index in life.liars.items()]
    cut = life.successor or NEVER
    return tapes.Start(life.first_round, life.rounds, life.end is not None, cut, liars)
