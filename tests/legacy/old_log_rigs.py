"""Logs of format 4 written by hand, for the two small islands of ``log_rigs``."""

from unittest import mock
from zlib import crc32

import gather_rigs
import log_rigs
from msgspec import msgpack
from msgspec.structs import asdict

from gridsieve.gathering.gather import gather
from gridsieve.legacy.hostlogs.run import EVENTS
from gridsieve.legacy.hostlogs.segment import EventId, Injected, Segment, Start
from gridsieve.records import log
from gridsieve.records.segment import SegmentKey


def start(scenario, hosts=1):
    return Start(**asdict(log_rigs.start(scenario, hosts)))


def _as_old(segments, host, first_round):
    old = [Segment(**asdict(one)) for one in segments]
    for one in old:
        one.key = SegmentKey(host, first_round, one.key.number)
        one.start = one.start and Start(**asdict(one.start))
    return old


def life(scenario, host, rounds, **options):
    """The segments of one start of a host."""
    return _as_old(log_rigs.life(scenario, host, rounds, **options), host, rounds.start)


def host(number, rounds=range(100), **options):
    return _as_old(gather_rigs.host(number, rounds, **options), number, rounds.start)


def injected(event, counter=1, host=0):
    return Injected(EventId(counter, host, 0), event)


def save(folder, segments, run="a run"):
    with mock.patch.object(log, "FORMAT", 4):
        log.Log(folder, 0, sync=False).append(*(log.encode(run, one) for one in segments))
    return folder


def save_event(folder, run, event):
    """As a host kept it on its disk."""
    body = msgpack.encode((run, (event,)))
    (folder / "records").mkdir(parents=True, exist_ok=True)
    with (folder / "records" / EVENTS).open("a") as file:
        file.write("\n" + (crc32(body).to_bytes(4) + body).hex())


def gathered(folder, segments, *parts, **options):
    return gather(save(folder, segments), parts, sync=False, **options)
