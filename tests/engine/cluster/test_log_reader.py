"""A takeover gives an island up if a segment is ``Damaged``, so only a lost one may be."""

from collections import Counter
from contextlib import closing
from unittest.mock import AsyncMock, Mock

import pytest

from gridsieve.engine.cluster.log_reader import LogReader
from gridsieve.engine.cluster.loop import Loop
from gridsieve.ledger.entries import Progress, Segment, encode
from gridsieve.ledger.state import Island, Ledger, Span
from gridsieve.ledger.store import Damaged, Name
from gridsieve.records.mirror import Mirror

NAME, SEGMENT = Name("0" * 16, 0), Segment([], b"rows")


def test_a_segment_is_not_lost_because_its_store_has_throttled_two_reads():
    throttled = ConnectionError("Please reduce your request rate.")
    store = Mock(fetch=AsyncMock(side_effect=[throttled, encode(NAME, SEGMENT), throttled]))
    clock = Mock(return_value=0.0)
    with closing(Loop()) as loop:
        reader = LogReader(loop, store, Ledger(), clock, 60.0, str)
        with pytest.raises(ConnectionError):
            reader.counted_segment(NAME.series, 0)
        assert reader.counted_segment(NAME.series, 0) == SEGMENT
        clock.return_value = 61.0
        with pytest.raises(ConnectionError):
            reader.counted_segment(NAME.series, 0)


@pytest.mark.parametrize(("second", "lost"), [(None, None), (ConnectionError("again"), "again")])
def test_a_long_fetch_is_tried_again_before_anything_counts_as_lost(second, lost):
    tries = AsyncMock(side_effect=[ConnectionError("no answer"), second])
    store = Mock(fetch_spans=tries)
    with closing(Loop()) as loop:
        reader = LogReader(loop, store, Ledger(), lambda: 61.0 * tries.await_count, 60.0, str)
        assert reader.fetch([0]).result() == lost


@pytest.mark.parametrize(("was_seen", "error"), [(True, FileNotFoundError), (False, Damaged)])
def test_one_is_lost_only_if_it_stays_absent(was_seen, error):
    absent = FileNotFoundError("the store does not show it")
    answers = [absent, encode(NAME, SEGMENT), absent] if was_seen else [absent, absent]
    clock = Mock(return_value=0.0)
    with closing(Loop()) as loop:
        reader = LogReader(
            loop, Mock(fetch=AsyncMock(side_effect=answers)), Ledger(), clock, 60, str
        )
        with pytest.raises(FileNotFoundError):
            reader.counted_segment(NAME.series, 0)
        if was_seen:
            reader.counted_segment(NAME.series, 0)
        clock.return_value = 61.0
        with pytest.raises(error):
            reader.counted_segment(NAME.series, 0)


def test_a_fetch_goes_on_for_as_long_as_it_gets_further():
    store = Mock(fetched=0)

    async def fetch_spans(ledger, islands, beside, advanced):
        store.fetched += 1
        advanced()
        if store.fetched < 4:
            raise ConnectionError("Please reduce your request rate.")

    store.fetch_spans = fetch_spans
    with closing(Loop()) as loop:
        reader = LogReader(loop, store, Ledger(), lambda: 61.0 * store.fetched, 60.0, str)
        assert reader.fetch([0]).result() is None


def test_but_not_because_another_does(tmp_path):
    ledger, writers, reads = Ledger(), ["a" * 16, "b" * 16], Counter()
    ledger.islands = [Island(4, spans=[Span(id, 40, Progress(*[0] * 7))]) for id in writers]
    ledger.writers = {id: Mock() for id in writers}

    async def fetch(name):
        """Whenever the first log fails, the second gives its next segment."""
        reads[name.series] += name.number == 0
        if name.series == writers[0] or name.number >= 4 * reads[writers[0]]:
            raise ConnectionError("no answer")
        return encode(name, Segment([], b""))

    with closing(Loop()) as loop:
        store = Mirror(tmp_path, Mock(fetch=fetch))
        reader = LogReader(loop, store, ledger, lambda: reads[writers[0]], 2.0, str)
        stuck, _ = reader.fetch([0]), reader.fetch([1])
        assert (stuck.result(), reads[writers[0]]) == ("no answer", 4)


def test_a_failed_read_is_made_again_by_itself():
    reads = Counter()

    async def fetch(name):
        reads[name.number] += 1
        if name.number % 4 == 3 and reads[name.number] == 1:
            raise ConnectionError("Please reduce your request rate.")
        return encode(name, Segment([], bytes([name.number])))

    with closing(Loop()) as loop:
        reader = LogReader(loop, Mock(fetch=fetch), Ledger(), float, 60.0, str)
        assert b"".join(reader.payloads(NAME.series, range(20))) == bytes(range(20))
    assert reads.total() == 25
