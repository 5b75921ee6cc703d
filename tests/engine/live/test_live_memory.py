"""What a launcher keeps of its log."""

import subprocess
import sys

from machine_share import free_port

BACKLOG_TRIAL = """
import os, pathlib, sys, types, psutil
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.recorder import TRIM_SEGMENTS, Recorder
from gridsieve.records.raw import ROW_SIZE
from gridsieve.records.segment import Rows, SegmentKey

class Spool:
    def __init__(self, rounds):
        self.take_notes = self.take_tapes = list
        self.take_rows = lambda: [Rows(0, n, 0, os.urandom(rounds * ROW_SIZE)) for n in range(200)]

held = HostLog(pathlib.Path(sys.argv[1]), 0)
recorder = Recorder(held, "run", SegmentKey(0, 0, 0), None)
for first in (25, 2000):
    for rounds in [first, *[25] * (TRIM_SEGMENTS - 1)]:
        recorder.take(types.SimpleNamespace(spool=Spool(rounds), written=list))
        recorder.cut(0)
        held.sync()
    print(psutil.Process().memory_info().rss >> 20)
"""


def test_a_launcher_gives_back_the_memory_that_a_backlog_took(tmp_path):
    said = subprocess.check_output([sys.executable, "-c", BACKLOG_TRIAL, tmp_path])
    before, after = map(int, said.split())
    assert after <= before + 5


COPYING_TRIAL = """
import os, pathlib, sys, psutil
from gridsieve.engine.cluster.client import Caller, Client
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.loop import Loop
from gridsieve.engine.cluster.messages import Put, Stored, Welcome
from gridsieve.engine.cluster.server import Server
from gridsieve.system.workers import trim_memory
from gridsieve.engine.live.hostlog import BATCH_BYTES, HostLog
from gridsieve.records import log
from gridsieve.records.mark import Mark
from gridsieve.records.segment import Segment, SegmentKey

names = ["127.0.0.1"]
caller = Caller(Hosts(names, 0, port=int(sys.argv[2])), names, b"secret", None, Mark(run="run"))
async def welcome(*_):
    return Welcome()
loop = Loop()
server = Server(loop, caller, HostLog(pathlib.Path(sys.argv[1]), 0), welcome)
clients = [Client(caller, 0) for _ in range(16)]
for batch, size in enumerate((1, BATCH_BYTES)):
    for number, client in enumerate(clients):
        segment = Segment(SegmentKey(1, batch, number), stores=[(0, 0, os.urandom(size))])
        loop.run(client.ask(Put([log.encode("run", segment)], True), Stored))
        loop.run(client.ask(Put([], True), Stored))
    trim_memory()
    memory = psutil.Process().memory_info()
    print(memory.rss - memory.shared >> 20)
"""


def test_a_launcher_gives_back_the_memory_that_copying_a_log_took(tmp_path):
    """Each connection outlasts the copying."""
    said = subprocess.check_output(
        [sys.executable, "-c", COPYING_TRIAL, tmp_path, str(free_port())]
    )
    before, after = map(int, said.split())
    assert after <= before + 15
