"""What each link carried: a row for each round and direction."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from gridsieve.attacks.interception import added
from gridsieve.judge.case import Case
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import Cursor
from gridsieve.judge.terms import Array
from gridsieve.runfolder import tables
from gridsieve.scenario.waveform import Waveform
from gridsieve.tools.archive import IslandArchive, SentValues
from gridsieve.tools.export.columns import TEXT, batch, catching_up, features, is_blank, read, words

_VALUES = ("est_voltage", "est_share")
SCHEMA = pa.schema(
    {
        "round": pa.int64(),
        "node": TEXT,
        "to": TEXT,
        **dict.fromkeys(_VALUES, pa.float64()),
        **dict.fromkeys(("received", "lying", "intercepted"), pa.bool_()),
    }
)


def batches(case: Case, archived: IslandArchive) -> Iterator[pa.RecordBatch]:
    setting = Setting(case)
    graph = setting.graph
    # By sender, so that the copies of one value lie together and take no room.
    sender, receiver, index = graph.observer, graph.subject, graph.index
    slot = graph.back - np.searchsorted(sender, receiver)  # of the sender, at the receiver
    ends = {"node": index, "to": index}
    claims = Cursor(case.folder, archived.groups["claims"], (*_VALUES, "event"), ends)
    deliveries = Cursor(
        case.folder, case.groups["rounds"], ["delivered"], {"node": index}, ["delivered"]
    )
    sent_values = SentValues(archived)
    for chunk in read(setting, claims, deliveries):
        sent = sent_values.sent(chunk)
        values = [each[chunk.new][:, sender] for each in (chunk.sent_voltage, chunk.sent_share)]
        intercepted = _intercept(chunk, values)  # a claim has that in it already
        lying = np.zeros(values[0].shape, bool)
        lies = claims.between(chunk.start, chunk.stop)
        cells = lies["round"] - chunk.start, graph.edge[lies["node"], lies["to"]]
        for name, column in zip(_VALUES, values, strict=True):
            column[cells] = np.where(np.isnan(lies[name]), np.nan, lies[name])
        lying[cells] = sent.lying[cells[0], lies["node"]]
        joining = catching_up(chunk)[:, sender] & is_blank(*values)
        for column in values:
            column[joining] = np.nan

        bits = np.zeros(sent.lying.shape)
        rows = deliveries.between(chunk.start, chunk.stop)
        bits[rows["round"] - chunk.start, rows["node"]] = rows["delivered"]
        received = np.nan_to_num(bits).astype(np.int64)[:, receiver] >> slot & 1
        columns = [
            *(words(np.tile(end, len(lying)), graph.names) for end in (sender, receiver)),
            *(features(column, keep=lying & ~joining) for column in values),
            tables.numbers(received.ravel(), np.isnan(bits)[:, receiver].ravel()).cast(pa.bool_()),
            *(tables.truths(label.ravel()) for label in (lying, intercepted)),
        ]
        yield batch(chunk, columns, SCHEMA, ~sent.unknown.any(axis=1))


def _intercept(chunk: Chunk, values: list[Array]) -> Array:
    """Add what each man in the middle added, and say where."""
    case, graph = chunk.setting.case, chunk.setting.graph
    intercepted = np.zeros(values[0].shape, bool)
    taps = (hit for hit in case.hits if hit.event.do == "intercept")
    for hit in sorted(taps, key=lambda hit: (hit.start, -hit.number)):  # as `Interception` does
        event, wave = hit.event, Waveform(hit.event, case.settings.round_ms)
        for receiver in (to for sender, to in event.links if sender == hit.node):
            edge = graph.edge[graph.index[hit.node], graph.index[receiver]]
            for round in range(max(hit.start, chunk.start), min(hit.until, chunk.stop)):
                cell = round - chunk.start, edge
                intercepted[cell] = True
                for column, size in zip(values, (event.voltage, event.share), strict=True):
                    column[cell] += added(wave, round, size, float(column[cell]))
    return intercepted
