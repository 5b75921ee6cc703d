"""What a launcher keeps of its log."""

import subprocess
import sys

BACKLOG_TRIAL = """
import os, types, psutil
from gridsieve import api
from gridsieve.engine.live.recorder import TRIM_SEGMENTS, Recorder
from gridsieve.records.raw import ROW_SIZE
from gridsieve.records.segment import Rows, Start

class Spool:
    def __init__(self, rounds):
        self.take_notes = self.take_tapes = list
        self.take_rows = lambda: [Rows(0, n, 0, os.urandom(rounds * ROW_SIZE)) for n in range(200)]

part = types.SimpleNamespace(run="run", scenario=api.load("four-bus"), host=0)
recorder = Recorder(part, {}, 0, Start(engine="live", epochs={0: 0}))
for first in (25, 2000):
    for rounds in [first, *[25] * (TRIM_SEGMENTS - 1)]:
        recorder.take(Spool(rounds))
        recorder.cut(0)
    print(psutil.Process().memory_info().rss >> 20)
"""


def test_a_launcher_gives_back_the_memory_that_a_backlog_took():
    said = subprocess.check_output([sys.executable, "-c", BACKLOG_TRIAL])
    before, after = map(int, said.split())
    assert after <= before + 5
