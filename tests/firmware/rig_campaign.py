"""Rig runs under seeded faults and signals: ``python tests/firmware/rig_campaign.py FIRST COUNT``.

Fifteen seconds after each, the rig must be as it was found, or else the status was not 0 and each
setpoint that is off was printed. It prints a line for each run, and exits with 1 if any failed.
"""

import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from firmware_rigs import eventually
from rig_bench import FOUND, WRITE, Bench, Gateway, build_server, units

SIDE_BY_SIDE = 8
AFTERWARDS_S = 15
SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL


def disturb(draw, gateway, process):
    """Each fault begins within the run or its restore, and may outlast them."""

    def silence(seconds):
        gateway.silent = True
        time.sleep(seconds)
        gateway.silent = False

    def unplug(seconds, unit):
        gateway.offline.add(unit)
        time.sleep(seconds)
        gateway.offline.discard(unit)

    def delay(seconds, writes_only):
        gateway.hold = lambda request: time.sleep(
            seconds * (request[7] == WRITE if writes_only else 0.003)
        )
        time.sleep(0.3 if writes_only else seconds)
        gateway.hold = lambda request: None

    faults = []
    for _ in range(draw.randint(1, 4)):
        seconds = draw.choice([0.3, 2, 6, 9, 40])
        deed, *details = draw.choice(
            [
                (silence, seconds),
                (unplug, seconds, draw.randint(2, 6)),
                (delay, min(seconds, 9), draw.random() < 0.7),
                (process.send_signal, draw.choice(SIGNALS)),
            ]
        )
        timer = threading.Timer(draw.uniform(0, 4), deed, details)
        timer.daemon = True
        timer.start()
        faults.append(" ".join([deed.__name__, *map(str, details)]))
    return faults


def trial(server, seed):
    folder = server.with_name(str(seed))
    folder.mkdir()
    with closing(Bench(server, folder)) as bench, closing(Gateway(bench)) as gateway:
        words = [sys.executable, "-m", "gridsieve", *gateway.drive, *units(), "--rounds=300"]
        streams = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        with subprocess.Popen(words, cwd=folder, text=True, **streams) as process:
            eventually(bench.writes)
            faults = disturb(random.Random(seed), gateway, process)
            said = process.communicate()[1]
        time.sleep(AFTERWARDS_S)
        last = zip("abcde", bench.writes()[-1], FOUND, strict=True)
        off = [f"{bus} {found} V" for bus, volts, found in last if volts != found]
    passed = not off or (process.returncode != 0 and all(one in said for one in off))
    print(seed, "ok" if passed else "FAILED", process.returncode, off, faults, flush=True)
    return passed


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(SIDE_BY_SIDE) as threads:
        program = build_server(Path(scratch))
        results = list(threads.map(lambda seed: trial(program, seed), range(first, first + count)))
    sys.exit(not all(results))
