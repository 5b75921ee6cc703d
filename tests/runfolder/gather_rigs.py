"""Two hosts' logs with isolations in them, and what a folder holds of them."""

import itertools
import json
import os
import sys
from collections import Counter

from log_rigs import life, pair, rows

from gridsieve.gathering.gather import gather
from gridsieve.records import raw, store
from gridsieve.records.info import PublicKeys
from gridsieve.system import children

SCENARIO = pair()
KILLED = 9
CHANGES = {"os.rename", "os.remove", "os.mkdir", "os.rmdir"}


def host(number, rounds=range(100), **options):
    """Each segment has an isolation, and the first a key."""
    segments = life(SCENARIO, number, rounds, hosts=2, **options)
    segments[0].start.keys = PublicKeys({f"isle/{'ab'[number]}": "11" * 32})
    for segment in segments:
        lines, round = [], segment.rounds - 1
        raw.Notes(lines.append).verdict(round, number, 1 - number, "hijacked", "lied", round)
        segment.notes.append((0, b"".join(lines)))
    return segments


def everything(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at % len(data)] ^= 1
    path.write_bytes(data)


def holdings(folder):
    held = Counter(
        (table, *row[:2]) for table in ("rounds", "plant") for row in rows(folder, table)
    )
    held.update(row for row in rows(folder, "verdicts") if row[3] == "hijacked")
    held.update(json.loads((folder / "keys.json").read_text())["nodes"].items())
    for path in folder.glob("state/*/*/store"):
        held[path] = store.last_write(path.read_bytes())[0]
        held.update((path, notice) for notice in store.read(path.parent).notices)
    return held


def killed_at(step, folder, parts, sync=False):
    """Gather in a process that dies just before this change to a file. False if it got through."""
    steps = itertools.count()

    def watch(event, arguments):
        writes = event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR)
        if (writes or event in CHANGES) and next(steps) == step:
            os._exit(KILLED)

    with children.forking():
        child = os.fork()
    if child == 0:
        try:
            sys.addaudithook(watch)
            gather(folder, parts, workers=1, sync=sync)
            os._exit(0)
        finally:
            os._exit(1)
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    assert status in (0, KILLED)
    return status == KILLED
