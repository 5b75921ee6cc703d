"""The verdict on a run: the sum of its islands' outcomes.

An island's outcome is in the last segment of its last span, so no row passes through here.
"""

import zlib
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Self

import pyarrow as pa
from msgspec import Struct, msgpack

from gridsieve.gathering import summary
from gridsieve.gathering.island import IslandRecords, IslandResult, summed_up
from gridsieve.gathering.judged import fault_spans
from gridsieve.gathering.summary import IslandRun
from gridsieve.judge.fleet import Fleet, merge
from gridsieve.judge.verdict import Verdict
from gridsieve.ledger.entries import Segment
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Damaged
from gridsieve.records.history import with_its_end
from gridsieve.records.info import RunInfo, Unread, saved_info
from gridsieve.records.payload import Payload
from gridsieve.scenario import event_numbers
from gridsieve.scenario.model import Scenario
from gridsieve.system.unpacking import inflate

Segments = Callable[[str, int], Segment]  # from the store, by writer and number


class Outcome(Struct):
    """All that the run needs of one island, once its judge has seen every row."""

    result: IslandResult
    run: IslandRun
    events: int  # how many the island had by the ledger
    records: IslandRecords | None = None  # if its log may not come to the run's folder

    def encode(self) -> bytes:
        return zlib.compress(msgpack.encode(self, enc_hook=_as_bytes), 1)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return msgpack.decode(inflate(data, "an island's outcome"), type=cls, dec_hook=_from_bytes)


class Conclusion(Struct):
    """The payload of the ledger's last entry."""

    verdict: Verdict
    info: RunInfo
    outcomes: dict[int, bytes] = {}  # of the islands whose spans have none

    def encode(self) -> bytes:
        return zlib.compress(msgpack.encode(self), 1)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return msgpack.decode(inflate(data, "the verdict in the ledger"), type=cls)

    def stands(self, folder: Path) -> bool:
        """Whether the folder was gathered from the segments that the verdict rests on."""
        saved = saved_info(folder)
        return saved is not None and saved.tells_the_same(self.info)


def conclude(
    planned: Scenario,
    ledger: Ledger,
    logged: Mapping[int, Outcome],
    judge_here: Callable[[list[int]], dict[int, bytes]],
) -> bytes:
    """Of a run that is over. ``judge_here`` gives the outcomes that no owner has logged."""
    outcomes = dict(logged)
    counts = list(map(len, event_numbers(summary.agenda(planned, ledger)[1])))
    lacking = [
        number
        for number, count in enumerate(counts)
        if number not in outcomes or outcomes[number].events != count
    ]
    added = judge_here(lacking) if lacking else {}
    outcomes |= {number: Outcome.decode(data) for number, data in added.items()}
    found = of_outcomes(planned, ledger, outcomes)
    return Conclusion(found.verdict, found.info, added).encode()


def read_outcomes(ledger: Ledger, segments: Segments, found: dict[int, Outcome]) -> None:
    """Add those that ``found`` lacks of the islands that have ended."""

    @cache
    def outcomes(writer: str, number: int) -> dict[int, bytes]:
        with suppress(Damaged):  # its islands are then judged from what is left
            return Payload.decode(segments(writer, number).payload).outcomes
        return {}

    for number, island in enumerate(ledger.islands):
        if island.ended and number not in found:
            span = island.spans[-1]
            held = (outcomes(span.writer, at) for at in reversed(span.segments))
            if data := next((own[number] for own in held if number in own), None):
                found[number] = Outcome.decode(data)


def of_outcomes(
    planned: Scenario, ledger: Ledger, outcomes: Mapping[int, Outcome], unread: Unread | None = None
) -> Conclusion:
    own = [outcomes[number] for number in range(len(planned.islands))]
    results: Sequence[IslandResult] = [one.result for one in own]
    info = summed_up(summary.merged(planned, ledger, [one.run for one in own]), results)
    info.unread = unread
    faults = fault_spans(fault for result in results for fault in result.measured.faults)
    judged = (result.outcome for result in results if result.outcome)
    return Conclusion(merge(Fleet(as_run(planned, ledger, info), info, faults), judged), info)


def as_run(planned: Scenario, ledger: Ledger, info: RunInfo) -> Scenario:
    return with_its_end(summary.agenda(planned, ledger)[1], info.rounds_run)


def _as_bytes(batch: pa.RecordBatch) -> bytes:
    return batch.schema.serialize().to_pybytes() + batch.serialize().to_pybytes()


def _from_bytes(_: type, data: bytes) -> pa.RecordBatch:
    return pa.ipc.open_stream(data).read_next_batch()
