"""The CPU time of a live controller's round at rest, and in the first 20 rounds of an attack.

    python experiments/peak.py GRIDSIEVE SCENARIO ATTACK_ROUND SLOWDOWN [OPTIONS OF RUN]

It reads the scheduler's own sums, with the threads that commit. The slowdown must be one at which
no round is missed, or the peak looks cheaper than it is.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from gridsieve.system import kernel

PEAK_ROUNDS, CALM_ROUNDS, ROUND_S = 20, 240, 0.01


def started_unix(manifest):
    while not (manifest.exists() and json.loads(manifest.read_text()).get("started_unix")):
        time.sleep(0.2)
    return json.loads(manifest.read_text())["started_unix"]


def controllers(launcher):
    """Each has a thread named `store`."""
    return [
        pid
        for pid in kernel.family(launcher)
        if any(name.read_text() == "store\n" for name in Path(f"/proc/{pid}/task").glob("*/comm"))
    ]


def main(command, scenario, attack, slowdown, *options):
    attack, period = int(attack), ROUND_S * float(slowdown)
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch, "run")
        words = [command, "run", scenario, "--out", out, "--no-report", "--slowdown", slowdown]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with subprocess.Popen([*words, *options], **quiet) as run:
            epoch, spent = started_unix(out / "run.json"), []
            time.sleep(max(0.0, epoch - time.time()))
            pids = controllers(run.pid)
            for round in (attack - CALM_ROUNDS, attack, attack + PEAK_ROUNDS):
                time.sleep(epoch + round * period - time.time())
                spent.append(1e6 * sum(map(kernel.cpu_seconds, pids)) / len(pids))
    calm, peak = (spent[1] - spent[0]) / CALM_ROUNDS, (spent[2] - spent[1]) / PEAK_ROUNDS
    print(f"calm {calm:.1f} peak {peak:.1f} ratio {peak / calm:.2f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
