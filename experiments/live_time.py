"""The trials of time that waits. See journal/a-time-for-each-cell.md.

    taskset -c 0-3 python experiments/live_time.py TRIAL [--python OLD/bin/python --python ...]

``crowded``   60 runs: 30, 60 and 120 controllers a core; idle, beside bursty loops, and frozen
``stalled``   each core is taken away by itself now and then, as a hypervisor does (needs root)
``cost``      a fleet that is too large, by default and in strict time
``file``      the first ``--rounds`` of the scenario in ``--file``, which names no other file
``hosts``     eight loopback hosts, of which one gets a quarter of the CPU that it needs
``apart``     four hosts thousands of rounds apart: two lose their disks; events and a stop
``policies``  code that sleeps or burns CPU, itself or in a thread or a child: on one node or all,
              always or at the first lie

Several builds take turns. A run is *right* if it has the virtual engine's verdict on each promise,
no false isolation, and no more uncaught liars than that engine.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from itertools import cycle, islice, product
from pathlib import Path
from threading import Thread

import tomli_w
from live_crowded import LOOPS, fleet, freeze

CORES = sorted(os.sched_getaffinity(0))
STALLS = """
import os, random, sys, time
from contextlib import suppress
import psutil
share, parent, trial = float(sys.argv[1]), os.getpid(), psutil.Process(os.getppid())
while len(workers := trial.children(recursive=True)) < int(sys.argv[2]):
    time.sleep(0.5)
def trap(core):  # Linux moves tasks away from this loop, as it cannot from a hypervisor
    held = {}
    for worker in random.sample(workers, min(60, len(workers))):
        with suppress(psutil.Error):
            if len(held) < 3 and worker.cpu_num() == core:
                held[worker] = worker.cpu_affinity()
                worker.cpu_affinity([core])
    return {worker: cores for worker, cores in held.items() if len(cores) > 1}
for core in os.sched_getaffinity(0):
    if os.fork() == 0:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while os.getppid() == parent:
            time.sleep(random.expovariate(share / (1 - share) / 0.04))
            until = time.monotonic() + min(random.expovariate(1 / 0.04), 0.23)
            held = trap(core)
            while time.monotonic() < until:
                pass
            for worker, cores in held.items():
                with suppress(psutil.Error):
                    worker.cpu_affinity(cores)
        os._exit(0)
sys.stdin.read()
"""
POLICY = """
import os, time
from concurrent.futures import ThreadPoolExecutor
from gridsieve.control.screened import Screened
def burn(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end: pass
def thread(seconds, pool=ThreadPoolExecutor(1)):
    pool.submit(burn, seconds)
def child(seconds, pipe=[]):
    if not pipe:
        pipe += os.pipe()
        if not os.fork():
            parent = os.getppid()
            os.close(pipe[1])
            while os.read(pipe[0], 1) and os.getppid() == parent: burn(seconds)
            os._exit(0)
    os.write(pipe[1], b".")
class Mine(Screened):
    def steer(self, own, message):
        if {who} and {when}:
            {how}({seconds})
        return super().steer(own, message)
"""
Meddler = Callable[[subprocess.Popen], None]


@contextmanager
def beside(code: str, *arguments: object) -> Iterator[None]:
    command = [sys.executable, "-c", code, *map(str, arguments)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True):
        yield


def start(python: str, folder: Path, out: str, *options: object) -> subprocess.Popen:
    command = [python, "-m", "gridsieve", "run", "fleet.toml", "--out", out, "--no-report"]
    return subprocess.Popen(
        [*command, *map(str, options)],
        cwd=folder,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
        env=os.environ | {"GRIDSIEVE_SECRET": "for this trial on loopback"},
    )


def follow(process: subprocess.Popen, meddle: Meddler | None) -> None:
    for line in process.stdout:
        if ": started " in line and meddle:
            Thread(target=meddle, args=(process,), daemon=True).start()
    process.wait()


@contextmanager
def prepared(text: str, policy: str = "") -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "fleet.toml").write_text(text)
        Path(folder, "mine.py").write_text(policy)
        yield Path(folder)


def run(python: str, text: str, *options: object, meddle: Meddler | None = None, policy="") -> dict:
    with prepared(text, policy) as folder:
        follow(start(python, folder, "run", *options), meddle)
        return json.loads((folder / "run/summary.json").read_text())


@cache
def virtual(python: str, text: str) -> dict:
    return run(python, text, "--engine", "virtual", "--rounds", OPTIONS.rounds)


def tell(label: str, python: str, text: str, live: dict) -> None:
    ideal, took = virtual(python, text), live["isolation_rounds"]
    mistakes = live["false_isolations"] + max(0, live["uncaught"] - ideal["uncaught"])
    right = live["promises"] == ideal["promises"] and not mistakes
    used_s = live["cpu_us_per_controller_round"] * live["controllers"] / 1e6
    busy = used_s / (0.01 * live["slowdown"] * len(CORES))  # with the run's own work
    print(
        f"{label:26} build {OPTIONS.python.index(python)} {live['status']:12} right {right:d} "
        f"real time {live['real_time']:d} slowdown {live['slowdown']:<6g} "
        f"missed {live['missed_round_fraction']:6.2%} judged {live['judged']['agreement']:.2f} "
        f"isolation {took['median']} {took['p99']} (virtual {ideal['isolation_rounds']['p99']}) "
        f"{live.get('isolation_ms', {}).get('p99')} ms, "
        f"{live['cpu_us_per_controller_round']:.0f} us, {busy:.0%} busy",
        flush=True,
    )


def sized(per_core: int, seed: int) -> str:
    return tomli_w.dumps(fleet(-(-per_core * len(CORES) // 16), OPTIONS.rounds, seed))


def crowded() -> None:
    cases = cycle(product(OPTIONS.per_core or (30, 60, 120), ("idle", "busy", "frozen")))
    for number, (per_core, machine) in islice(enumerate(cases), OPTIONS.skip, OPTIONS.runs or 60):
        text = sized(per_core, OPTIONS.seed + number // 9)
        meddle = freeze if machine == "frozen" else None
        for python in OPTIONS.python:
            with beside(LOOPS, 4 * len(CORES) * (machine == "busy"), True):
                live = run(python, text, meddle=meddle)
            tell(f"{per_core} a core, {machine}", python, text, live)


def stalled() -> None:
    seeds = range(OPTIONS.runs or 3)
    for seed, per_core, share in product(seeds, OPTIONS.per_core or (30, 60), (0.05, 0.2)):
        for python, text in product(OPTIONS.python, [sized(per_core, seed)]):
            with beside(STALLS, share, per_core * len(CORES)):
                live = run(python, text)
            tell(f"{per_core} a core, {share:.0%} stolen", python, text, live)


def cost() -> None:
    for seed, per_core in product(range(OPTIONS.runs or 3), OPTIONS.per_core or [120]):
        strict = ("--slowdown", max(1, per_core / 40))
        for python, options in product(OPTIONS.python, ((), strict)):
            live = run(python, text := sized(per_core, OPTIONS.seed + seed), *options)
            tell(f"{per_core} a core, {'strict' if options else 'waiting'}", python, text, live)


def file() -> None:
    for python, text in product(OPTIONS.python, [OPTIONS.file.read_text()]):
        tell(OPTIONS.file.name, python, text, run(python, text, "--rounds", OPTIONS.rounds))


def throttle(process: subprocess.Popen) -> None:
    """As a CPU quota does: it runs for a quarter of each 40 ms."""
    with suppress(ProcessLookupError):
        for number, seconds in cycle([(signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.01)]):
            os.killpg(process.pid, number)
            time.sleep(seconds)


def hosts() -> None:
    names, slow = ",".join(f"127.0.0.{1 + host}" for host in range(8)), 5
    for seed, python in product(range(OPTIONS.runs or 3), OPTIONS.python):
        scenario = fleet(8, OPTIONS.rounds, seed)
        scenario["island"][0]["controllers"] = 2 * len(CORES)
        with prepared(text := tomli_w.dumps(scenario)) as folder, ExitStack() as exits:
            for host in range(1, 8):
                part = start(python, folder, f"part{host}", "--hosts", names, "--host-index", host)
                thread = Thread(target=follow, args=(part, throttle if host == slow else None))
                thread.start()
                exits.callback(thread.join)
            follow(start(python, folder, "run", "--hosts", names, "--host-index", 0), None)
            live = json.loads((folder / "run/summary.json").read_text())
        tell(f"host {slow} of 8 is slow", python, text, live)
        for cell in live.get("cells", []):
            print("   ", *(cell[key] for key in ("hosts", "slowdown", "real_time", "held_back_by")))


def apart() -> None:
    """Host 2 is slow, and is replaced. Host 3, its backup, is then lost for good."""
    python, names = OPTIONS.python[-1], ",".join(f"127.0.0.{1 + host}" for host in range(4))
    scenario = {"island": [{"name": "a", "count": 4, "controllers": 8}]}
    with prepared(tomli_w.dumps(scenario)) as folder:

        def part(host: int) -> subprocess.Popen:
            options = "--open-ended", "--wait", 30, "--hosts", names, "--host-index", host
            process = start(python, folder, f"part{host}", *options)
            Thread(target=follow, args=(process, throttle if host == 2 else None)).start()
            return process

        def order(*words: str) -> None:
            subprocess.run([python, "-m", "gridsieve", *words], cwd=folder, check=False)

        def destroy(host: int) -> None:
            os.killpg(parts[host].pid, signal.SIGKILL)
            parts[host].wait()
            shutil.rmtree(folder / f"part{host}")

        parts, lie = list(map(part, range(4))), "do = 'hijack', attack = 'constant', share = 0.0"
        time.sleep(50)
        for host in 1, 2:
            order("inject", "part0", f"{{{lie}, nodes = ['a-{host}/0']}}")
        time.sleep(10)
        destroy(2)
        parts[2] = part(2)
        time.sleep(20)
        destroy(3)
        order("inject", "part1", "{do = 'reinstate', nodes = ['a-2/0']}")
        time.sleep(10)
        order("stop", "part1")
        print("statuses:", *(process.wait() for process in parts), flush=True)
        order("verify", "part0")
        run = json.loads((folder / "part0/run.json").read_text())
        print(run["island_rounds"], run["gone"])


def policies() -> None:
    text = tomli_w.dumps(fleet(1, OPTIONS.rounds, 1))
    whos = {"one": "self.site.index == 1", "all": "True"}
    whens = {"always": ("True", 0.012), "at the lie": ("own.round == 301", 0.15)}
    for how, who, when in product(
        OPTIONS.how or ("time.sleep", "burn", "thread", "child"), whos, whens
    ):
        policy = POLICY.format(how=how, who=whos[who], when=whens[when][0], seconds=whens[when][1])
        for python in OPTIONS.python:
            live = run(python, text, "--policy", "mine.py:Mine", policy=policy)
            tell(f"{how} {who} {when}", python, text, live)
            print("   ", *live["notes"])


if __name__ == "__main__":
    TRIALS = {
        trial.__name__: trial for trial in (crowded, stalled, cost, file, hosts, apart, policies)
    }
    parser = argparse.ArgumentParser()
    parser.add_argument("trial", choices=TRIALS)
    parser.add_argument("--python", action="append", help="of a build; may be repeated")
    parser.add_argument("--per-core", type=int, action="append", help="controllers")
    parser.add_argument("--how", action="append", help="the policies' way to be slow")
    parser.add_argument("--rounds", type=int, default=700)
    parser.add_argument("--file", type=Path)
    parser.add_argument("--runs", type=int)
    parser.add_argument("--skip", type=int, default=0, help="so many of the crowded runs")
    parser.add_argument("--seed", type=int, default=1, help="of the first crowded or cost run")
    OPTIONS = parser.parse_args()
    OPTIONS.python = OPTIONS.python or [sys.executable]
    TRIALS[OPTIONS.trial]()
