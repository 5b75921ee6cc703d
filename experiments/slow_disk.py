"""Does logging a row stall a round while stores are being synced to the same, slow disk?

python experiments/slow_disk.py SCRATCH_FOLDER PROCESSES SECONDS

Throttle the disk first. journal/records.md quotes the results.
"""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from mapped_log import MappedLog

from gridsieve.engine.node.files import RealFile
from gridsieve.engine.node.store import Store
from gridsieve.runfolder.spool import Spool, node_logs

ROW = (0, 1.0, 0.5, 1.0, 1.0, 3, 0.0)


def commit_forever(store, syncs):
    while True:
        began = time.monotonic()
        store.write(0, began, [])
        store.sync()
        syncs.append(time.monotonic() - began)
        time.sleep(0.48)


def sync_logs_forever(folder):
    """As the launcher of a run on several machines does."""
    while True:
        time.sleep(2)
        subprocess.run(["sync", "--file-system", folder], check=True)


def controller(folder, index, rounds, descriptor, areas):
    store = Store(RealFile(folder / f"{index}.store", folder))
    spooled, _ = node_logs(descriptor, areas)
    mapped = MappedLog(folder / f"{index}.mapped")
    plain = os.open(folder / f"{index}.plain", os.O_WRONLY | os.O_CREAT)
    actions = {
        "spooled row": lambda round: spooled.write(round, *ROW),
        "mapped row": lambda round: mapped.write(round, *ROW),
        "written row": lambda round: os.pwrite(plain, bytes(48), 48 * round),
    }
    times = {name: [] for name in ["sync", *actions]}
    threading.Thread(target=commit_forever, args=(store, times["sync"]), daemon=True).start()
    name = list(actions)[index % len(actions)]
    for round in range(rounds):
        began = time.monotonic()
        actions[name](round)
        times[name].append(time.monotonic() - began)
        time.sleep(0.01)
    return times


if __name__ == "__main__":
    folder, count, rounds = Path(sys.argv[1]), int(sys.argv[2]), 100 * int(sys.argv[3])
    spool = Spool(rounds)
    places = [(spool.descriptor, spool.add_node(folder, index)) for index in range(count)]
    with ProcessPoolExecutor(count, get_context("fork")) as pool:
        futures = [pool.submit(controller, folder, i, rounds, *places[i]) for i in range(count)]
        threading.Thread(target=sync_logs_forever, args=(folder,), daemon=True).start()
        while not all(future.done() for future in futures):
            time.sleep(0.5)
            spool.flush()
    results = [future.result() for future in futures]
    for name in results[0]:
        times = sorted(took for result in results for took in result[name])
        late = [took for took in times if took > 0.01]
        print(
            f"{name:12} {len(times)} calls, median {times[len(times) // 2] * 1e3:.3f} ms, "
            f"{len(late)} over 10 ms ({sum(late):.1f} s in all), worst {times[-1] * 1e3:.0f} ms"
        )
