"""The thread that writes a host's log."""

from unittest.mock import Mock

import pytest
from live_rigs import wait_for

from gridsieve.engine.live.hostlog import HostLog
from gridsieve.records import log
from gridsieve.records.segment import Segment, SegmentKey


def test_any_error_of_the_writer_ends_the_wait_for_a_sync(tmp_path, monkeypatch):
    monkeypatch.setattr(log.Log, "append", Mock(side_effect=MemoryError))
    held = HostLog(tmp_path, 0)
    held.add([log.encode("run", Segment(SegmentKey(0, 0, 0)), {})])
    wait_for(lambda: held.error, 10)
    with pytest.raises(OSError, match="MemoryError"):
        held.sync()
