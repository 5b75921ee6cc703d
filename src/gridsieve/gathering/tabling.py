"""Move the rows of a whole log into tables, a span of rounds at a time.

So a disk never holds all rows twice. A span's files are written in their places and synced. One
rename of ``records/tabled`` then publishes them, and only after that do the log's files give up
those rows. A gathering that is killed goes on from the last span that was published.
"""

from functools import partial
from pathlib import Path

from gridsieve.gathering.course import Course
from gridsieve.gathering.island import shares, worth
from gridsieve.records import bulk, log
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import SegmentKey, from_spans
from gridsieve.runfolder import manifest, published, series
from gridsieve.runfolder.assembly import IslandRows
from gridsieve.runfolder.published import Published
from gridsieve.system import folders
from gridsieve.system import workers as pools
from gridsieve.system.rounds import NEVER

LEAST_LOG_BYTES = 4 << 20  # the room of a smaller one is not worth the syncs


def move_rows(folder: Path, course: Course, entries: log.Index, most_workers: int | None) -> None:
    """For a complete run, whose rows nothing can overrule. The arguments are kept up to date."""
    done, workers = course.published, worth(entries, most_workers)
    own = (one for one in entries.values() if one.path.parent == folder / FOLDER)
    size = sum(one.size for one in own if not one.head.legacy)
    frees_room = size >= LEAST_LOG_BYTES or (size and course.scenario.disk_budget_gb)
    if not (frees_room or done.until) or done != published.read(folder, done.run):
        return
    rounds, reach = course.info.rounds_run, dict[SegmentKey, int]()
    tasks = shares(course, range(len(course.parts)), workers)
    waiting, begun = entries.by_round(entries.spans()), list[SegmentKey]()
    coming = next(waiting, None)
    while done.until < rounds:
        until = min(done.until + series.span_rounds(rounds), rounds)
        while coming and coming.head.first_round < until:
            begun.append(coming.head.key)
            coming = next(waiting, None)
        due = {key: entries[key] for key in begun}
        write = partial(_write_span, folder, course, due, done, until)
        for part, reached in list(pools.each(write, tasks, workers)):
            done.islands |= part.islands
            for number, files in part.files.items():
                done.files.setdefault(number, {}).update(files)
            reach |= {key: max(round, reach.get(key, 0)) for key, round in reached.items()}
        done.until = until
        done.save(folder)
        keys = {key for key in due if reach.get(key, NEVER) <= until}
        _strip(folder, entries, keys, until, workers)
        begun = [key for key in begun if key not in keys]
        reach.clear()


def _write_span(
    folder: Path,
    course: Course,
    due: dict[SegmentKey, log.LogEntry],
    done: Published,
    until: int,
    numbers: list[int],
) -> tuple[Published, dict[SegmentKey, int]]:
    """Of some islands. With it comes the round after each segment's last row of them."""
    span, islands = series.span_rounds(course.info.rounds_run), course.scenario.islands
    rows = {at: IslandRows(islands[at], course.live, done.islands.get(at)) for at in numbers}
    tables = {at: series.IslandTables(folder, at, islands[at], span) for at in numbers}
    for number, own in rows.items():
        own.taken = min(done.until, course.rounds(number))
        own.thinned.update(course.thinned(number))

    def write_before(round: int) -> None:
        for number, own in rows.items():
            end, block = min(until, course.rounds(number)), series.block_rounds(islands[number])
            while own.taken < (stop := min(own.taken + block, end)) <= round:
                last = stop == course.rounds(number)
                tables[number].write(own.taken, own.take(stop, last=last))

    reach = {key: 0 for key in from_spans(course.tracks[numbers[0]].segments) if key in due}
    for key in sorted(reach, key=lambda key: (due[key].head.first_round, key)):
        write_before(due[key].head.first_round)
        segment, parcels = log.parcels(due[key].frame(), rows)
        course.require_rows(segment, due[key].path)
        for number, first, end in segment.thinned:
            rows[number].thinned.add((first, end))
        for number, parcel in parcels.items():
            parcel.lines = []  # those stay in the log
            course.history.renumber(key.id, number, parcel)
            rows[number].add(key, parcel, course.counted(number, key.id))
            reach[key] = max(reach[key], rows[number].until(parcel))
    write_before(NEVER)
    made = Published(done.run, until, {number: own.tabled for number, own in rows.items()})
    for number in numbers:
        paths = tables[number].close()
        made.files[number] = {
            str(one.relative_to(folder)): manifest.digest_of(one) for one in paths
        }
    folders.sync_all(folder, made.digests)
    return made, reach


def _strip(
    folder: Path, entries: log.Index, keys: set[SegmentKey], until: int, workers: int
) -> None:
    def stripped(entry: log.LogEntry) -> bytes:
        frame, change = entry.frame(), partial(bulk.without_rows, until)
        return log.with_bulk(frame, change) if entry.head.key in keys else frame

    paths = sorted({entries[key].path for key in keys}.intersection(log.files(folder)))
    for moved in pools.each(
        lambda path: log.replace(path, map(stripped, log.entries(path, receipts=True))),
        paths,
        workers,
    ):
        for one in moved:
            if entries[one.head.key].path == one.path:
                entries.put(one)
