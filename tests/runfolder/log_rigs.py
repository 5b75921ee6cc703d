"""Logs written by hand, for a scenario of two small islands."""

import math
from array import array
from types import SimpleNamespace

import pyarrow.parquet as pq

from gridsieve import scenario as scenarios
from gridsieve.control.output import STATUSES
from gridsieve.gathering.gather import gather
from gridsieve.records import log, raw, store
from gridsieve.records.files import MemoryFile
from gridsieve.records.orders import EventId, Injected
from gridsieve.records.segment import PLANT, Host, Rows, Segment, SegmentKey, Start

OK, JOINING = STATUSES.index("ok"), STATUSES.index("joining")
NODES = ["isle/a", "isle/b"]


def pair(*events, rounds=100, **keys):
    islands = [
        {
            "name": name,
            "buses": [
                {"name": "a", "rating_kw": 10},
                {"name": "school", "load_kw": 2},
                {"name": "b", "rating_kw": 10},
            ],
            "lines": [{"from": end, "to": "school", "ohm": 0.05} for end in "ab"],
            "links": [["a", "b"]],
        }
        for name in ("isle", "reef")
    ]
    return scenarios.from_dict({"rounds": rounds, "island": islands, "event": [*events], **keys})


def start(scenario, hosts=1):
    """Host 0 has both plants and the nodes named a, and the last host those named b."""
    nodes = [[] for _ in range(hosts)]
    for island in scenario.islands:
        nodes[0].append(island.nodes[0])
        nodes[-1].append(island.nodes[1])
    plants = [["isle", "reef"]] + [[]] * (hosts - 1)
    return Start(
        engine="live",
        files={"scenario.toml": scenarios.dumps(scenario).encode()},
        hosts=[Host(f"h{index}", nodes[index], plants[index]) for index in range(hosts)],
    )


def write_row(rows, round, mark=0.0):
    value = round + mark
    reported = value + 0.1, value + 0.2, math.nan, value + 0.3, value + 0.4
    rows.write(round, OK, *reported, 3, 1, 0.5, 0b101, value + 0.1, value + 0.25)


def node_rows(island, node, rounds, mark=0.0):
    rows = raw.RoundLog(1)
    rows.clear(rounds[0], rounds[-1] + 1 - rounds[0])
    for round in rounds:
        write_row(rows, round, mark)
    return Rows(island, node, rounds[0], bytes(rows.rows))


def plant_rows(island, rounds, mark=0.0):
    names = ["voltage", "share", "sensed_voltage", "sensed_share", "followed"]
    values = {name: array("d", [at + mark, at + mark + 0.5]) for at, name in enumerate(names)}
    plant = SimpleNamespace(
        **values, bus_voltage=array("d", [0.9 + mark]), peaks=b"", own_loads=b"", equipment=b""
    )
    data = b"".join(raw.plant_row(round, plant) for round in rounds)
    return Rows(island, PLANT, rounds[0], data)


def life(scenario, host, rounds, *, hosts=1, step=25, end="finished", mark=0.0):
    """The segments of a host that ran these rounds, with a verdict and a claim in each."""
    nodes = [0, 1] if hosts == 1 else [host]
    segments = []
    for number, first in enumerate(rounds[::step]):
        span, lines = range(first, min(first + step, rounds.stop)), []
        notes = raw.Notes(lines.append)
        notes.verdict(first, host, 1 - host, "stale", "silent", -1)
        notes.claim(span[-1], host, 1 - host, 0, bytes(range(200)))
        rows = [node_rows(island, node, span, mark) for island in (0, 1) for node in nodes]
        rows += [plant_rows(island, span, mark) for island in (0, 1) if host == 0]
        key = SegmentKey(host, rounds.start, number)
        segments.append(Segment(key, span.stop, rows, [(1, b"".join(lines))]))
    segments[0].start, segments[-1].end = start(scenario, hosts), end
    return segments


def injected(event, counter=1, host=0):
    return Injected(EventId(counter, host, 0), event)


def image(round, notices=(), label=0):
    """A store whose setpoint shows the round of its last write."""
    file = MemoryFile()
    opened = store.Store(file)
    opened.sequence = label << 32
    opened.write(round, 1 + round / 1000, list(notices))
    opened.sync()
    return file.read()


def put_store(folder, node, data):
    path = folder / "state" / node / "store"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    return path


def save(folder, segments, run="a run"):
    log.Log(folder, 0, 0, sync=False).append(*(log.encode(run, one) for one in segments))
    return folder


def gathered(folder, segments, *parts, **options):
    return gather(save(folder, segments), parts, sync=False, **options)


def rows(folder, table):
    return [tuple(row.values()) for row in pq.read_table(folder / f"{table}.parquet").to_pylist()]


def records(folder):
    """Every file but the logs."""
    paths = (path for path in folder.rglob("*") if path.is_file() and path.suffix != ".log")
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}
