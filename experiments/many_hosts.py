"""What grows with the number of hosts, when each has the same work. All run on loopback.

python experiments/many_hosts.py GRIDSIEVE SECONDS HOSTS...

Three hosts in four have an island of 2 controllers, at rounds of 100 ms.
A host's memory is the anonymous memory of its launcher and its judge, after so many seconds.
The run is then stopped, and its verdict and end are timed from that.
"""

import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

SCENARIO = """open_ended = true
round_ms = 100
[[island]]
name = "isle"
count = {islands}
controllers = 2
degree = 1
[[event]]
at = 30
do = "load"
island = "*"
scale = 1.1
"""


def with_judge(launcher: psutil.Process) -> list[psutil.Process]:
    return [launcher, *(one for one in launcher.children() if one.name() == "gridsieve-judge")]


def cpu_s(host: list[psutil.Process]) -> float:
    return sum(sum(one.cpu_times()[:2]) for one in host)


def size(host: list[psutil.Process]) -> tuple[float, int, int]:
    """Its MB, threads and TCP connections."""
    maps = "".join(Path(f"/proc/{one.pid}/smaps_rollup").read_text() for one in host)
    own_kb = sum(map(int, re.findall(r"Pss_Anon: +(\d+)", maps)))
    return round(own_kb / 1000, 1), host[0].num_threads(), len(host[0].net_connections("tcp"))


def measure(command: str, seconds: int, hosts: int, folder: Path) -> dict[str, object]:
    (folder / "fleet.toml").write_text(SCENARIO.format(islands=hosts * 3 // 4))
    names = ",".join(f"127.0.0.{1 + host}" for host in range(hosts))
    words = [command, "run", "fleet.toml", "--out", "out", "--no-report", "--hosts", names]
    env = os.environ | {"GRIDSIEVE_SECRET": os.urandom(16).hex(), "PYTHONUNBUFFERED": "1"}
    began, pipes = time.time(), {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with psutil.Popen([*words, "--wait", "300"], cwd=folder, env=env, text=True, **pipes) as run:

        def await_words(wanted: str) -> float:
            passed = ""
            for line in run.stdout:
                if wanted in line:
                    return time.time()
                passed += line
            raise SystemExit(passed)

        started = await_words("started")
        time.sleep(seconds)  # over 40, until the start's connections have been closed
        guests = [one for one in run.children() if "far_end" in " ".join(one.cmdline())]
        family = list(map(with_judge, [run, *guests]))
        before = [(cpu_s(host), time.time()) for host in family]
        time.sleep(20)
        percent = [
            round(100 * (cpu_s(host) - spent_s) / (time.time() - since), 1)
            for host, (spent_s, since) in zip(family, before, strict=True)
        ]
        first, *others = ((own, *size(host)) for own, host in zip(percent, family, strict=True))
        run.send_signal(signal.SIGINT)
        due = time.time()
        told = await_words("verdict  ")
        run.stdout.read()
    return {
        "hosts": hosts,
        "status": run.returncode,
        "start_s": round(started - began, 1),
        "verdict_s": round(told - due, 2),
        "end_s": round(time.time() - due, 2),
        "slowdown": json.loads((folder / "out/summary.json").read_text())["slowdown"],
        "host 0 (% of a core, MB, threads, connections)": first,
        "median other": tuple(map(statistics.median, zip(*others, strict=True))),
        "greatest other": tuple(map(max, zip(*others, strict=True))),
    }


if __name__ == "__main__":
    for count in sys.argv[3:]:
        with tempfile.TemporaryDirectory() as scratch:
            print(measure(sys.argv[1], int(sys.argv[2]), int(count), Path(scratch)), flush=True)
