"""A long run of Tarnvale's kind, within a budget that would hold a day of 640 controllers in 20 GB.

    python experiments/soak.py FOLDER [--islands 40] [--minutes 60] [OPTIONS OF `gridsieve run`]

No load ever rests, and every other island has a liar that never stops. It samples the folder's
size and the processes' memory into FOLDER/samples.csv, and then compares the verdict with
`verify`'s. The status is 0 if all that it prints at the end is true. See journal/thinning.md.
"""

import argparse
import csv
import json
import math
import os
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil
import tomli_w

from gridsieve import judge

ROW_BYTES = 20e9 / (640 * 8_640_000)
KINDS = ("launcher", "judge", "others")
COLUMNS = (*KINDS, "finishing", "disk", "processes")
LIES = (
    {"attack": "constant", "voltage": 1.06},
    {"attack": "offset", "share": -0.3},
    {"attack": "garbage"},
    {"attack": "random"},
)


def write_scenario(folder, count, seconds):
    """In a fifth of the islands loads swing by 15% within seconds. In the others they drift."""
    waves = {f"drift_{at}": (0.002, period) for at, period in enumerate((23, 31, 47))}
    waves |= {f"swing_{at}": (0.075, period) for at, period in enumerate((5, 7, 11))}
    with (folder / "loads.csv").open("w") as file:
        print("time_s", *waves, sep=",", file=file)
        for at in (step / 2 for step in range(2 * seconds)):
            loads = (1 + size * math.sin(math.tau * at / period) for size, period in waves.values())
            print(at, *(f"{load:.6f}" for load in loads), sep=",", file=file)
    islands = [
        {"name": f"isle-{at}", "controllers": 16, "degree": [3, 6]}
        | {"wiring": ("ring", "mesh", "radial")[at % 3]}
        for at in range(count)
    ]
    columns = {
        f"{isles}/{buses}": f"{wave}_{at}"
        for isles, wave in (("*", "drift"), ("*[05]", "swing"))
        for at, buses in enumerate(("*", "*[147]", "*[258]"))
    }
    scenario = {
        "rounds": 100 * seconds,
        "disk_budget_gb": ROW_BYTES * 16 * count * 100 * seconds / 1e9,
        "network": {"loss": 0.05, "spike_rate": 0.01},
        "island": islands,
        "profile": [{"file": "loads.csv", "drives": "load_factor", "columns": columns}],
        "event": [
            {"at": 300 + 10 * at, "do": "hijack", "island": one["name"], "count": 1} | LIES[at % 4]
            for at, one in enumerate(islands[::2])
        ],
    }
    (folder / "soak.toml").write_text(tomli_w.dumps(scenario))
    return 1000 * scenario["disk_budget_gb"]


def sample(launcher, out, controllers):
    found = Counter(dict.fromkeys(COLUMNS, 0))
    for up, _, names in os.walk(out):
        for name in names:
            with suppress(OSError):
                found["disk"] += Path(up, name).stat().st_size / 1e6
    with suppress(psutil.Error):
        family = [launcher, *launcher.children(recursive=True)]
        is_finishing = len(family) < controllers  # then shared pages are counted once, too
        for one in family:
            with suppress(psutil.Error):
                kind = "judge" if one.name() == "gridsieve-judge" else "others"
                found["launcher" if one is launcher else kind] += one.memory_info().rss / 1e6
                found["finishing"] += one.memory_full_info().pss / 1e6 if is_finishing else 0
                found["processes"] += 1
    return {name: round(value, 1) for name, value in found.items()}


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--islands", type=int, default=40)
    parser.add_argument("--minutes", type=float, default=60)
    given, options = parser.parse_known_args()
    (folder := given.folder).mkdir(parents=True)
    budget_mb, out = write_scenario(folder, given.islands, int(60 * given.minutes)), folder / "run"
    command = [sys.executable, "-m", "gridsieve", "run", folder / "soak.toml", "--out", out]
    began, samples = time.monotonic(), []
    with (folder / "run.txt").open("w") as text, (folder / "samples.csv").open("w", 1) as file:
        run = psutil.Popen([*command, *options], stdout=text, stderr=subprocess.STDOUT)
        table = csv.DictWriter(file, ["seconds", *COLUMNS])
        table.writeheader()
        while run.poll() is None:
            taken = sample(run, out, 16 * given.islands)
            samples.append({"seconds": round(time.monotonic() - began)} | taken)
            table.writerow(samples[-1])
            time.sleep(2)
    print(f"status {run.returncode} after {time.monotonic() - began:.0f} s")
    peak = max(one["disk"] for one in samples)
    checks = {f"the peak of {peak} MB is within the budget of {budget_mb:.1f}": peak <= budget_mb}
    [(usual, _)] = Counter(one["processes"] for one in samples).most_common(1)
    running = [one for one in samples if one["processes"] == usual]
    quarter = len(running) // 4
    print(f"the judge took at most {max(one['judge'] for one in running)} MB in the rounds")
    finishing = max(one["finishing"] for one in samples[len(samples) // 2 :])  # not the start
    print(f"finishing took at most {finishing} MB in all")
    for kind in KINDS:
        first, last = (
            sorted(one[kind] for one in part)[quarter // 2]
            for part in (running[:quarter], running[-quarter:])
        )
        words = f"{kind}: {first} MB in the first quarter and {last} in the last, within 10%"
        checks[words] = last <= 1.1 * first
    saved, again = json.loads((out / "summary.json").read_text()), judge.judge(out)
    checks[f"the run is {saved['status']}"] = saved["status"] == "held"
    checks[f"verify agrees, on {again.verifiable:.0%} of the rounds"] = again.promises == saved[
        "promises"
    ] and len(again.liars) == len(saved["liars"])
    for words, true in checks.items():
        print("true: " if true else "FALSE:", words)
    return not all(checks.values())


if __name__ == "__main__":
    sys.exit(main())
