"""The bulk of a segment: its rows, notes and stores, packed by column.

Rows, claims, traces and scores are each laid end to end by island and then by node, so that a
value mostly follows that of the round before, and any islands can be unpacked by themselves.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Mapping, Sequence
from functools import cache
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gridsieve.errors import InputError
from gridsieve.records import layouts, packing, rounding
from gridsieve.records.parcel import Parcel, Records
from gridsieve.records.raw import first_round
from gridsieve.records.rounding import STEP, Floats
from gridsieve.records.segment import PLANT, Rows, Saved, Segment, SegmentKey
from gridsieve.system.rounds import NEVER

_FLOAT = np.dtype([("value", "<f8")])
_SAVED = msgspec.msgpack.Decoder(Saved)
_STEPS = {"late_ms": rounding.LATE_STEP_MS}

_Columns = dict[str, NDArray[Any]]
_Pieces = Sequence[tuple[int, bytes]]  # island and records, in the order of the islands
_Tapes = list[tuple[int, int, bytes]]


class _Records(msgspec.Struct, array_like=True):
    counts: dict[int, int] = {}  # by island
    heads: bytes = b""  # the whole numbers with which each begins; rounds as differences
    columns: list[packing.Packed] = []  # the floats that follow


class _Rest(msgspec.Struct, array_like=True):
    notes: list[tuple[int, bytes]]  # the lines of JSON
    stores: list[tuple[int, int, bytes]]
    unused: msgspec.Raw = msgspec.Raw(b"\x90")  # older formats have snapshots here
    saved: list[tuple[int, msgspec.Raw]] = []  # by island, so that each can be read alone


class _Bulk(msgspec.Struct, array_like=True):
    thinned: list[tuple[int, int, int]]
    rest: bytes
    claims: _Records
    traces: _Records  # in place of a checksum, its place among the next, as differences
    checksums: bytes
    tabled: int = 0
    plant_sizes: dict[int, int] = {}  # of the islands that were rounded
    spans: bytes = b""  # island, node, first round and bytes of each ``Rows``
    rounds: _Records = msgspec.field(default_factory=_Records)
    plant: _Records = msgspec.field(default_factory=_Records)  # each ``Rows`` by its columns
    checkpoints: list[tuple[int, int, bytes]] = []
    scores: _Records = msgspec.field(default_factory=_Records)
    score_names: list[str] = []
    tapes: bytes = b""


def encode(segment: Segment, plant_sizes: Mapping[int, int]) -> bytes:
    """Only the islands in ``plant_sizes`` are rounded."""
    rows = sorted((one for one in segment.rows if one.data), key=lambda one: one.island)
    islands = {one.island for one in rows}.union(island for island, _ in segment.notes)
    sizes = {island: plant_sizes[island] for island in sorted(islands) if island in plant_sizes}
    own = [(one.island, one.data) for one in rows if one.node != PLANT]
    plant = [(one.island, _by_column(one, sizes)) for one in rows if one.node == PLANT]
    spans = [(one.island, one.node, one.first_round, len(one.data)) for one in rows]
    notes, texts = _sort_notes(segment.notes)
    claims = _picked(texts, layouts.CLAIM_LINE, layouts.CLAIM, "node", "round")
    traces = _picked(texts, layouts.TRACE_LINE, layouts.TRACE, "node", "to", "event", "round")
    traces, checksums = _number_checksums(traces)
    scores, score_names = _scores(texts)
    saved = [(one.island, msgspec.Raw(msgspec.msgpack.encode(one))) for one in segment.saved]
    bulk = _Bulk(
        segment.thinned,
        packing.squeeze(msgspec.msgpack.encode(_Rest(notes, segment.stores, saved=saved))),
        _pack(claims, layouts.CLAIM, sizes, rounding.round_claims),
        _pack(traces, layouts.TRACE, (), dict),
        checksums,
        segment.tabled,
        sizes,
        packing.squeeze(np.array(spans, "<i8").T.tobytes()),
        _pack(own, layouts.ROW, sizes, rounding.round_rows),
        _pack(plant, _FLOAT, sizes, lambda flat: {"value": rounding.rounded(flat["value"])}),
        segment.checkpoints,
        _pack(scores, layouts.SCORE, (), dict),
        score_names,
        packing.squeeze(msgspec.msgpack.encode(segment.tapes)) if segment.tapes else b"",
    )
    return msgspec.msgpack.encode(bulk)


def decode(data: memoryview, islands: Container[int], segment: Segment) -> dict[int, int]:
    """Fill the segment with these islands' part. Returns the ``plant_sizes`` that it was given."""
    bulk = _bounded(data)
    parcels = _parcels(bulk, islands, segment)
    segment.tapes = [own for own in _tapes(bulk) if own[0] in islands]
    left = {island: one.rows for island, one in parcels.items() if one.rows is not None}
    for island, node, first, size in _spans(bulk, islands).T.tolist():
        if node == PLANT:
            segment.rows.append(parcels[island].plant.pop(0))
        else:
            count = size // layouts.ROW.itemsize
            segment.rows.append(Rows(island, node, first, left[island][:count].tobytes()))
            left[island] = left[island][count:]
    for island, one in parcels.items():
        notes = (_lines(kind, own, one.score_names) for kind, own in one.records.items())
        segment.notes += [(island, lines) for lines in (*one.lines, *notes)]
    return bulk.plant_sizes


def parcels(
    data: memoryview, islands: Container[int], segment: Segment, rows: bool
) -> dict[int, Parcel]:
    """Like ``decode``, but by island. Without ``rows``, only the notes in JSON are unpacked."""
    bulk = _bounded(data)
    return _parcels(bulk if rows else _bare(bulk, bulk.tabled), islands, segment)


def thinned(data: memoryview) -> list[tuple[int, int, int]]:
    return msgspec.msgpack.decode(data, type=_Bulk).thinned


def marks(data: memoryview) -> list[tuple[int, bytes]]:
    return msgspec.msgpack.decode(packing.expand(_bounded(data).rest), type=_Rest).notes


def tapes(data: memoryview) -> _Tapes:
    return _tapes(msgspec.msgpack.decode(data, type=_Bulk))


def _tapes(bulk: _Bulk) -> _Tapes:
    return msgspec.msgpack.decode(packing.expand(bulk.tapes), type=_Tapes) if bulk.tapes else []


def without_rows(tabled: int, data: memoryview) -> bytes:
    """Claims, traces, scores and checkpoints go too. The tape stays."""
    return msgspec.msgpack.encode(_bare(msgspec.msgpack.decode(data, type=_Bulk), tabled))


def _bounded(data: memoryview) -> _Bulk:
    bulk = msgspec.msgpack.decode(data, type=_Bulk)
    sizes = [packing.length(bulk.rest), packing.length(bulk.spans)]
    for name, kind in ({"rounds": layouts.ROW, "plant": _FLOAT} | layouts.NOTED).items():
        own: _Records = getattr(bulk, name)
        codes = (packing.length(plane) for column in own.columns for plane in column[:2])
        sizes.append(max([sum(map(abs, own.counts.values())), *codes]) * kind.itemsize)
    packing.require_room(len(data), sizes)
    return bulk


def _bare(bulk: _Bulk, tabled: int) -> _Bulk:
    return _Bulk(bulk.thinned, bulk.rest, _Records(), _Records(), b"", tabled, tapes=bulk.tapes)


def changed(change: Callable[[Segment], None], data: memoryview) -> bytes:
    segment = Segment(SegmentKey(0, 0, 0))
    plant_sizes = decode(data, range(NEVER), segment)
    change(segment)
    return encode(segment, plant_sizes)


def _by_column(rows: Rows, plant_sizes: Mapping[int, int]) -> bytes:
    width = plant_sizes.get(rows.island, _FLOAT.itemsize) // _FLOAT.itemsize
    return np.frombuffer(rows.data, "<u8").reshape(-1, width).T.tobytes()


def _parcels(bulk: _Bulk, islands: Container[int], segment: Segment) -> dict[int, Parcel]:
    segment.thinned = [span for span in bulk.thinned if span[0] in islands]
    segment.tabled, segment.checkpoints = bulk.tabled, bulk.checkpoints
    rest = msgspec.msgpack.decode(packing.expand(bulk.rest), type=_Rest)
    segment.stores = [store for store in rest.stores if store[0] in islands]
    segment.saved = [_SAVED.decode(saved) for island, saved in rest.saved if island in islands]
    found: dict[int, Parcel] = defaultdict(lambda: Parcel(score_names=bulk.score_names))
    spans = _spans(bulk, islands)
    _add_rows(found, bulk, spans[:, spans[1] != PLANT])
    _add_plants(found, bulk, spans[:, spans[1] == PLANT])
    for island, lines in (notes for notes in rest.notes if notes[0] in islands):
        found[island].lines.append(lines)
        found[island].cover(first_round(lines), layouts.last_round(lines) + 1)
    for name, kind in layouts.NOTED.items():
        for island, own in _unpack(getattr(bulk, name), kind, islands).items():
            if name == "traces":
                places = own["checksum"].cumsum(dtype=np.uint32)
                own["checksum"] = np.frombuffer(bulk.checksums, "<u4").take(places)
            found[island].records[name] = own
            found[island].cover(int(own["round"].min()), int(own["round"].max()) + 1)
    return dict(found)


def _spans(bulk: _Bulk, islands: Container[int]) -> NDArray[np.int64]:
    """Their bytes are those of whole rows, even if the bulk lacks the last columns."""
    spans = np.frombuffer(packing.expand(bulk.spans), "<i8").reshape(4, -1)
    spans = spans.compress([island in islands for island in spans[0].tolist()], axis=1)
    size, own = layouts.ROW.itemsize, spans[1] != PLANT
    lacking = _floats(layouts.ROW)[len(bulk.rounds.columns) :]
    spans[3, own] = spans[3, own] // (size - _FLOAT.itemsize * len(lacking)) * size
    return spans


def _add_rows(found: dict[int, Parcel], bulk: _Bulk, spans: NDArray[np.int64]) -> None:
    islands, nodes, firsts, sizes = spans
    counts, start = sizes // layouts.ROW.itemsize, 0
    if counts.sum(dtype=float) > sum(bulk.rounds.counts.values()):
        raise InputError("a segment of the log places more rows than it has")
    cells = np.repeat([firsts - (counts.cumsum() - counts), nodes], counts, axis=1)
    cells[0] += np.arange(cells.shape[1])
    for island, rows in _unpack(bulk.rounds, layouts.ROW, set(islands.tolist())).items():
        parcel, own = found[island], cells[:, start : start + len(rows)]
        parcel.rows, parcel.cells, start = rows, own, start + len(rows)
        parcel.cover(int(own[0].min()), int(own[0].max()) + 1)


def _add_plants(found: dict[int, Parcel], bulk: _Bulk, spans: NDArray[np.int64]) -> None:
    left = _unpack(bulk.plant, _FLOAT, set(spans[0].tolist()))
    for island, _, first, size in spans.T.tolist():
        count = size // _FLOAT.itemsize
        words, left[island] = left[island][:count].view("<u8"), left[island][count:]
        if island in bulk.plant_sizes:
            words = words.reshape(-1, size // bulk.plant_sizes[island]).T
        found[island].plant.append(Rows(island, PLANT, first, words.tobytes()))
        found[island].cover(first, first)


def _sort_notes(notes: _Pieces) -> tuple[list[tuple[int, bytes]], _Pieces]:
    """Each writer's lines of JSON, and each island's whole text."""
    lines: list[tuple[int, bytes]] = []
    texts: dict[int, list[bytes]] = defaultdict(list)
    for island, text in notes:
        texts[island].append(text)
        if b"[" in text:
            lines.append((island, b"\n".join([b"", *layouts.JSON_LINE.findall(text)])))
    return lines, [(island, b"".join(texts[island])) for island in sorted(texts)]


def _picked(texts: _Pieces, line: re.Pattern[bytes], kind: np.dtype[Any], *order: str) -> _Pieces:
    found = ((island, np.frombuffer(layouts.binary(line, text), kind)) for island, text in texts)
    return [(island, _sorted(own, *order).tobytes()) for island, own in found if len(own)]


def _scores(texts: _Pieces) -> tuple[_Pieces, list[str]]:
    pieces, names = [], dict[bytes, int]()
    for island, text in texts:
        if b"$" in text and (found := layouts.SCORE_LINE.findall(text)):
            data = bytearray.fromhex(b"".join([row for row, _ in found]).decode())
            own = np.frombuffer(data, layouts.SCORE)
            own["name"] = [names.setdefault(name, len(names)) for _, name in found]
            pieces.append((island, _sorted(own, "node", "round").tobytes()))
    return pieces, [bytes.fromhex(name.decode()).decode() for name in names]


def _sorted(records: Records, *names: str) -> Records:
    return records.take(np.lexsort([records[name] for name in reversed(names)]))


def _lines(kind: str, records: Records, score_names: list[str]) -> bytes:
    """As notes, with a line for each round or score."""
    records = _sorted(records, "round")
    text, width = records.tobytes().hex().encode(), 2 * records.itemsize
    if kind == "scores":
        names = [name.encode().hex().encode() for name in score_names]
        rows = zip(records[["round", "name"]].tolist(), range(0, len(text), width), strict=True)
        return b"".join([b"\n$%d,%s%s" % (r, text[a : a + width], names[n]) for (r, n), a in rows])
    rounds, starts = np.unique(records["round"], return_index=True)
    spans = zip(rounds.tolist(), pairwise([*(starts * width).tolist(), len(text)]), strict=True)
    mark = b"#" if kind == "claims" else b"~"
    return b"".join([b"\n%s%d,%s" % (mark, round, text[a:b]) for round, (a, b) in spans])


def _number_checksums(traces: _Pieces) -> tuple[_Pieces, bytes]:
    """A lie's checksum is in its receiver's trace too, and is too short for zstd to see that."""
    if not traces:
        return traces, b""
    data = bytearray().join([own for _, own in traces])
    checksums = np.frombuffer(data, layouts.TRACE)["checksum"]
    distinct, firsts, places = np.unique(checksums, True, True)
    order = np.argsort(firsts)
    places = np.argsort(order)[places]
    ends = [0, *accumulate(len(own) for _, own in traces)]
    starts = np.array(ends[:-1]) // layouts.TRACE.itemsize
    checksums[1:] = np.diff(places)
    checksums[starts] = places[starts]
    spans = zip(traces, pairwise(ends), strict=True)
    return [(island, bytes(data[a:b])) for (island, _), (a, b) in spans], distinct[order].tobytes()


@cache
def _floats(kind: np.dtype[Any]) -> list[str]:
    return [name for name in kind.names or () if kind[name] == "<f8"]


def _heads(records: NDArray[Any]) -> NDArray[Any]:
    """A view of all that lies before each record's floats."""
    size = records.itemsize - _FLOAT.itemsize * len(_floats(records.dtype))
    return np.ndarray(len(records), f"V{size}", records.view(np.uint8), strides=records.strides)


def _pack(
    pieces: _Pieces,
    kind: np.dtype[Any],
    to_round: Container[int],
    rounded: Callable[[_Columns], dict[str, Floats]],
) -> _Records:
    if not pieces:
        return _Records()
    counts = Counter[int]()
    for island, data in pieces:
        counts[island] += len(data) // kind.itemsize
    lengths = list(counts.values())
    records = np.frombuffer(bytearray().join([data for _, data in pieces]), kind)
    columns = {name: records[name].copy() for name in kind.names or ()}
    if all(chosen := [island in to_round for island in counts]):
        columns |= rounded(columns)
    elif any(chosen):
        mask = np.repeat(chosen, lengths)
        columns |= {n: np.where(mask, new, columns[n]) for n, new in rounded(columns).items()}
    heads, starts = b"", np.cumsum(lengths) - lengths
    if "round" in columns:
        records["round"][1:] -= columns["round"][:-1]
        records["round"][starts] = columns["round"][starts]
        heads = packing.pack_records(_heads(records))
    packed = [packing.pack(columns[name], _STEPS.get(name, STEP), starts) for name in _floats(kind)]
    return _Records(dict(counts), heads, packed)


def _unpack(
    packed: _Records, kind: np.dtype[Any], islands: Container[int]
) -> dict[int, NDArray[Any]]:
    counts = {island: count for island, count in packed.counts.items() if island in islands}
    if not counts:
        return {}
    wanted = None
    if len(counts) < len(packed.counts):
        wanted = np.repeat([one in counts for one in packed.counts], list(packed.counts.values()))
    records = np.empty(sum(counts.values()), kind)
    if packed.heads:
        heads = _heads(records)
        heads[:] = packing.unpack_records(packed.heads, heads.dtype, wanted)
    names, stored = _floats(kind), len(packed.columns)
    for name, column in zip(names[:stored], packed.columns, strict=True):
        records[name] = packing.unpack(column, _STEPS.get(name, STEP), wanted)
    for name in names[stored:]:
        records[name] = np.nan
    parts = [records[a:b] for a, b in pairwise([0, *accumulate(counts.values())])]
    for part in parts if packed.heads else ():
        part["round"] = part["round"].cumsum(dtype=kind["round"])
    return dict(zip(counts, parts, strict=True))
