"""Three loopback hosts with --spread at default settings, under faults drawn from each seed.

spread_cell.py stalls FIRST LAST   a host or one of its processes is always frozen, for up to 1.5 s
spread_cell.py faults FIRST LAST   hosts are frozen, cut off, killed and wiped, for up to 7 s each

One host gets only a third of the time throughout, so the sides of a cut part. Liars begin all the
while. Options after LAST go to each command.
"""

import json
import random
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from gridsieve import judge
from gridsieve.engine.live import operator
from gridsieve.records.info import as_json

TESTS = Path(__file__).parents[1] / "tests"
sys.path += [str(TESTS / name) for name in (".", "engine/live")]

from live_rigs import ENDLESS, NAMES, Command, hijack, scenario  # noqa: E402
from machine_share import free_port  # noqa: E402

ISLANDS, LASTS_S = 5, 24


class Trial:
    def __init__(self, seed: int, scratch: Path, options: list[str]) -> None:
        self.draw, self.scratch, self.done = random.Random(seed), scratch, list[str]()
        lies = [hijack(self.draw.randrange(50, 450), f"isle-{at}/0") for at in range(ISLANDS)]
        text = scenario(ENDLESS, *lies, islands=ISLANDS, controllers=6)
        (scratch / "scenario.toml").write_text(
            "open_ended = true\n" + text.replace("= 20\n", "= 10\n", 1)
        )
        source, library = next(TESTS.rglob("mishaps.c")), scratch / "mishaps.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        self.options = ["--hosts", ",".join(NAMES), "--port", free_port(), "--spread", *options]
        self.parts = list(map(self.start, range(3)))
        self.slow = self.draw.randrange(3)

    def start(self, host: int) -> Command:
        flags = {name: str(self.scratch / f"{name}{host}") for name in ("CUT", "LOSSY")}
        env = flags | {"LD_PRELOAD": str(self.scratch / "mishaps.so")}
        return Command(self.scratch, f"host{host}", *self.options, "--host-index", host, env=env)

    def wait(self, seconds: float, but: int = -1) -> None:
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            for number, lasts_s in (signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.02):
                if self.slow != but:
                    self.parts[self.slow].signal_all(number)
                time.sleep(lasts_s)

    def fault(self, kind: str, seconds: float) -> None:
        part = self.parts[host := self.draw.randrange(3)]
        self.done.append(f"{kind} {host} {seconds:.1f}")
        if kind in ("frozen", "monitor"):
            send = part.signal_all if kind == "frozen" else part.others()[-1].send_signal
            send(signal.SIGSTOP)
            self.wait(seconds, but=host)
            send(signal.SIGCONT)
        elif kind in ("CUT", "LOSSY"):
            (flag := self.scratch / f"{kind}{host}").touch()
            self.wait(seconds)
            flag.unlink()
        else:
            part.kill(self.clock)
            self.wait(seconds, but=host)
            if kind == "wiped":
                shutil.rmtree(part.out)
            self.parts[host] = self.start(host)
            self.parts[host].says("started")

    def run(self, kinds: list[str], longest_s: float) -> dict[str, object]:
        self.clock = self.parts[0]
        self.clock.reach(30)
        until = time.monotonic() + LASTS_S
        while time.monotonic() < until:
            self.fault(self.draw.choice(kinds), self.draw.uniform(0, longest_s))
            self.wait(self.draw.uniform(0, 1.5))
        time.sleep(6)
        operator.stop((first := self.parts[0]).out)
        first.ends(0, 1, 3)
        summary, hosts = first.summary, first.manifest["hosts"]
        keys = "status", "rounds_run", "slowdown", "false_isolations", "uncaught", "inconclusive"
        return {key: summary[key] for key in keys} | {
            "liars": len(summary["liars"]),
            "faults": sorted({row["kind"] for row in first.rows("faults")}),
            "as verify": summary == json.loads(as_json(judge.judge(first.out))),
            "one end": not any(host["ran_until"] or host["left"] for host in hosts),
        }


if __name__ == "__main__":
    mode, first, last, *options = sys.argv[1:]
    severe = ["frozen", "monitor", "CUT", "CUT", "LOSSY", "killed", "wiped"]
    for seed in range(int(first), int(last)):
        with TemporaryDirectory() as scratch:
            trial = Trial(seed, Path(scratch), options)
            try:
                found = trial.run(severe, 7) if mode == "faults" else trial.run(severe[:2], 1.5)
            except Exception as error:
                found = {"status": repr(error)[-600:]}
            for part in trial.parts:
                with suppress(ProcessLookupError):
                    part.signal_all(signal.SIGKILL)
                part.process.wait()
            if found["status"] != "held":
                found |= {"done": trial.done, "kept": shutil.copytree(scratch, f"{mode}-{seed}")}
            print(seed, json.dumps(found), flush=True)
