"""Logs written by hand, for a scenario of two small islands."""

import math
from array import array
from types import SimpleNamespace

import pyarrow.parquet as pq
from msgspec import msgpack

from gridsieve import scenario as scenarios
from gridsieve.control.output import STATUSES
from gridsieve.gathering import shared
from gridsieve.gathering.gather import gather
from gridsieve.ledger import entries
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import LEDGER, Name, Voter
from gridsieve.records import log, raw, store
from gridsieve.records.files import MemoryFile
from gridsieve.records.orders import Injected
from gridsieve.records.saved import pages_of
from gridsieve.records.segment import PLANT, Host, Rows, Saved, Segment, SegmentKey, Start

OK, JOINING = STATUSES.index("ok"), STATUSES.index("joining")
RUN, ANOTHER = "a1" * 8, "b2" * 8  # the ids of their first writers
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


def start(scenario, hosts=1, first_round=0, epoch=0):
    """Seat 0 has both plants and the nodes named a, and the last seat those named b."""
    nodes = [[] for _ in range(hosts)]
    for island in scenario.islands:
        nodes[0].append(island.nodes[0])
        nodes[-1].append(island.nodes[1])
    plants = [["isle", "reef"]] + [[]] * (hosts - 1)
    return Start(
        engine="live",
        files={"scenario.toml": scenarios.dumps(scenario).encode()},
        first_round=first_round,
        epochs={0: epoch, 1: epoch},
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
        **values,
        bus_voltage=array("d", [0.9 + mark]),
        peaks=b"",
        own_loads=b"",
        open_lines=b"",
        protection=b"",
        equipment=b"",
    )
    data = b"".join(raw.plant_row(round, plant) for round in rounds)
    return Rows(island, PLANT, rounds[0], data)


def life(scenario, host, rounds, *, hosts=1, step=25, end="finished", mark=0.0):
    """The segments of a seat that ran these rounds, with a verdict and a claim in each."""
    begun = start(scenario, hosts, rounds.start, int(rounds.start > 0))
    nodes, key = [0, 1] if hosts == 1 else [host], SegmentKey.first(begun.epochs, host)
    segments = []
    for first in rounds[::step]:
        span, lines = range(first, min(first + step, rounds.stop)), []
        notes = raw.Notes(lines.append)
        notes.verdict(first, host, 1 - host, "stale", "silent", -1)
        notes.claim(span[-1], host, 1 - host, 0, bytes(range(200)))
        rows = [node_rows(island, node, span, mark) for island in (0, 1) for node in nodes]
        rows += [plant_rows(island, span, mark) for island in (0, 1) if host == 0]
        segments.append(Segment(key, span.stop, rows, [(1, b"".join(lines))]))
        key = key.next()
    segments[0].start, segments[-1].end = begun, end
    return segments


def with_stores(segment, *stores):
    """Give it the whole state of these islands. Each store is an island, a place and an image."""
    for island in sorted({one[0] for one in stores}):
        pages = {place: pages_of(data) for own, place, data in stores if own == island}
        segment.saved.append(Saved(island, is_whole=True, pages=pages))
    return segment


class Book:
    """The ledger that a run with these segments would have. Each cell has a writer of its own."""

    def __init__(self, run=RUN):
        self.ledger, self._author = Ledger(), run
        self._cells = {}  # by writer: its start, and the newest of its segments
        self._names = {}

    def see(self, *segments):
        for one in (one for one in segments if not one.key.seat):
            writer = f"{one.key.stream + 1:08x}{one.key.epoch:08x}"
            if one.start and one.start.engine == "live" and writer not in self._cells:
                self._begin(writer, one.start)
                self._cells[writer] = one.start, one
            if writer in self._cells and (one.end or not self._cells[writer][1].end):
                self._cells[writer] = self._cells[writer][0], one
        return self

    def inject(self, *events):
        names = [island.name for island in self._scenario.islands]
        for event in events:
            islands = [names.index(name) for name in event.by_island()]
            order = str(len(self.ledger)), islands, msgpack.encode(Injected(event))
            self.ledger.apply(entries.Order(next(self.ledger.live()).id, *order))
        return self

    def end(self):
        """Enter the end of each cell whose last segment has one."""
        for writer, (_, last) in self._cells.items():
            if last.end not in (None, "released") and self.ledger.writers[writer].owns:
                self.ledger.apply(entries.End(writer, 1, self._reached(writer, last.rounds)))
        return self

    def strand_the_rest(self):
        """Give up the logs that have no end."""
        author = next(one.id for one in self.ledger.live() if not one.owns)
        for writer in [one.id for one in self.ledger.live() if one.owns]:
            self.ledger.apply(entries.Strand(author, writer))
        return self

    def save(self, folder):
        values = (entries.encode(Name(LEDGER, n), one) for n, one in enumerate(self.ledger.entries))
        (folder / "records").mkdir(parents=True, exist_ok=True)
        if data := b"".join(len(value).to_bytes(4) + value for value in values):
            (folder / "records/ledger").write_bytes(data)

    def _begin(self, writer, start):
        ledger = self.ledger
        if not ledger.entries:
            self._scenario = shared.planned(start.files)
            sizes = [island.size for island in self._scenario.islands]
            ledger.apply(entries.Start(self._author, {}, sizes))
        for seat, host in enumerate(start.hosts):
            id = f"{seat:x}{writer[1:]}"
            index = self._names.setdefault(host.name, len(self._names))
            ledger.apply(entries.Join(id, Voter(id, "", ""), 1, index=index, name=host.name))
        for old in {ledger.islands[number].owner for number in start.epochs} - {None}:
            until = min(self._cells[old][1].rounds, start.first_round)
            ledger.apply(entries.Fence(writer, old, 1, self._reached(old, until)))
        placements = [entries.Placement(number, writer) for number in start.epochs]
        ledger.apply(entries.Takeover(writer, placements))

    def _reached(self, writer, until):
        first, islands = self._cells[writer][0].first_round, self.ledger.islands
        return [
            entries.Progress(at, islands[at].epoch, 0, 0, first, until, len(islands[at].orders))
            for at in sorted(self.ledger.writers[writer].owns)
        ]


def image(round, notices=(), label=0):
    """A store whose setpoint shows the round of its last write."""
    file = MemoryFile()
    opened = store.Store(file)
    opened.sequence = label << 32
    opened.write(round, 1 + round / 1000, list(notices))
    opened.sync()
    return store.trim(file.read())


def put_store(folder, node, data):
    path = folder / "state" / node / "store"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    return path


def save(folder, segments, run=RUN, *, of=None, injected=()):
    """The ledger is that of all segments in the folder, or ``of`` those that are given."""
    log.Log(folder, 0, sync=False).append(*(log.encode(run, one) for one in segments))
    logged = of or [entry.outline() for entry in log.index([folder]).values()]
    in_turn = sorted(logged, key=lambda one: (one.key.epoch, one.key))
    book = Book(run).see(*in_turn)
    (book.inject(*injected) if injected else book).end().save(folder)
    return folder


def gathered(folder, segments, *parts, injected=(), **options):
    return gather(save(folder, segments, injected=injected), parts, sync=False, **options)


def rows(folder, table):
    return [tuple(row.values()) for row in pq.read_table(folder / f"{table}.parquet").to_pylist()]


def records(folder):
    """Every file but the logs and the ledger."""
    paths = (path for path in folder.rglob("*") if path.is_file() and path.suffix != ".log")
    paths = (path for path in paths if path.name != "ledger")
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}
