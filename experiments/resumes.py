"""Whether a resume costs more in a long run. The scenario is that of soak.py.

    python experiments/resumes.py FOLDER [--islands 12] [--minutes 15] [OPTIONS OF `gridsieve run`]

The run is ended ten times, by SIGKILL and SIGTERM in turn. Each start gets a line.
See journal/cells-on-the-ledger.md.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
from soak import write_scenario

RESUMES = 10


def reached(text: Path) -> int:
    told = re.findall(r"^round ([\d,]+) of", text.read_text(), re.MULTILINE)
    return int(told[-1].replace(",", "")) if told else 0


def watch(run: psutil.Popen, text: Path, last_round: float) -> dict[str, float]:
    """Until that round, or the command's end. Memory is the most that was resident, in MiB."""
    began, found = time.monotonic(), {}
    while run.poll() is None and reached(text) < last_round:
        with suppress(psutil.Error):
            if not found and "started" in text.read_text():
                found = {"start_s": time.monotonic() - began, "start_cpu_s": sum(run.cpu_times())}
            if found and "verdict" not in text.read_text():
                judges = (one for one in run.children() if one.name() == "gridsieve-judge")
                for name, one in zip(("launcher", "judge"), (run, *judges), strict=False):
                    found[name] = max(found.get(name, 0), one.memory_info().rss / 2**20)
                    found[f"{name}_cpu_s"] = sum(one.cpu_times()[:2])
        time.sleep(0.5 if found else 0.02)
    return found


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--islands", type=int, default=12)
    parser.add_argument("--minutes", type=float, default=15)
    given, options = parser.parse_known_args()
    (folder := given.folder).mkdir(parents=True)
    write_scenario(folder, given.islands, seconds := int(60 * given.minutes))
    command = [sys.executable, "-m", "gridsieve"]
    words = ["run", folder / "soak.toml", "--out", folder / "run", "--resume", *options]
    for start in range(RESUMES + 1):
        with (text := folder / f"start-{start}.txt").open("w") as file:
            run = psutil.Popen([*command, *words], stdout=file, stderr=file, start_new_session=True)
        share = (start + 1) / (RESUMES + 1) if start < RESUMES else 2
        found = watch(run, text, share * 100 * seconds)
        if run.poll() is None:
            os.killpg(run.pid, signal.SIGTERM if start % 2 else signal.SIGKILL)
        run.wait()
        time.sleep(1)  # for its children to let go of the folder
        figures = (f"{name} {value:.1f}" for name, value in found.items())
        print(f"start {start}, until round {reached(text)}:", ", ".join(figures), flush=True)
    print(text.read_text()[-2000:])
    return subprocess.call([*command, "verify", folder / "run"])


if __name__ == "__main__":
    sys.exit(main())
