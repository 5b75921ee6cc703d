"""What a launcher keeps of its log."""

import subprocess
import sys

BACKLOG_TRIAL = """
import os, pathlib, sys, types, psutil
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.recorder import TRIM_SEGMENTS, Recorder
from gridsieve.runfolder.raw import ROW_SIZE
from gridsieve.runfolder.segment import Rows, SegmentKey

class Spool:
    def __init__(self, rounds):
        self.take_notes = list
        self.take_rows = lambda: [Rows(0, n, 0, os.urandom(rounds * ROW_SIZE)) for n in range(200)]

held = HostLog(pathlib.Path(sys.argv[1]), 0)
recorder = Recorder(held, "run", SegmentKey(0, 0, 0), None)
for first in (25, 2000):
    for rounds in [first, *[25] * (TRIM_SEGMENTS - 1)]:
        recorder.take(types.SimpleNamespace(spool=Spool(rounds), writes=list))
        recorder.cut(0)
        held.sync()
    print(psutil.Process().memory_info().rss >> 20)
"""


def test_a_launcher_gives_back_the_memory_that_a_backlog_took(tmp_path):
    said = subprocess.check_output([sys.executable, "-c", BACKLOG_TRIAL, tmp_path])
    before, after = map(int, said.split())
    assert after <= before + 5
