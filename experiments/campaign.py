"""Fuzz campaigns whose results can be compared, seed by seed.

    python experiments/campaign.py pair OLD NEW folder --start 1000 --seeds 400
    python experiments/campaign.py run new.jsonl --start 1000 --seeds 400 --wide
    python experiments/campaign.py run old.jsonl --start 1000 --seeds 400 --wide --controller PYTHON
    python experiments/campaign.py show old.jsonl new.jsonl

With --controller, that interpreter's gridsieve runs the scenarios. This one draws and judges them.
`pair` does that for the controllers of two commits, in both draws, and builds each in the folder.
A file is added to, and the seeds that it has are passed over. So give each option but --wide
a file of its own.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from functools import cache, partial
from pathlib import Path

import tomli_w

import gridsieve
from gridsieve.system.workers import each
from gridsieve.tools.fuzz.cases import generate, generate_wide
from gridsieve.tools.fuzz.hardware import add_hardware, add_protection, add_reserves
from gridsieve.tools.fuzz.splits import add_splits
from gridsieve.tools.fuzz.trial import Failure, Trial, attempt, trial_of

# In the order in which `gridsieve fuzz` adds them.
ADDITIONS = {
    "splits": add_splits,
    "hardware": add_hardware,
    "reserves": add_reserves,
    "protection": add_protection,
}
DEFAULTS = """
import msgspec, gridsieve.scenario.model
print(msgspec.json.encode(gridsieve.scenario.model.Settings()).decode())
"""
RECORD = """
import json, pathlib, sys, traceback, gridsieve
try:
    from gridsieve.runner.recording import record
except ImportError:
    from gridsieve.recording import record
for line in sys.stdin:
    file, folder = map(pathlib.Path, json.loads(line))
    error = ""
    try:
        record(gridsieve.load(file), folder, engine="virtual", workers=1, sync=False)
    except Exception:
        error = traceback.format_exc()
    print(json.dumps(error), flush=True)
"""


def git(*words):
    return subprocess.check_output(["git", *words], cwd=Path(__file__).parent.parent)


def build(commit, folder):
    """The interpreter of an environment that has this commit, compiled."""
    python, done = folder / "venv/bin/python", folder / "built"
    if not done.exists():
        folder.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "-x", "-C", folder], input=git("archive", commit), check=True)
        subprocess.run([sys.executable, "-m", "venv", folder / "venv"], check=True)
        subprocess.run([python, "-m", "pip", "install", "--quiet", folder.resolve()], check=True)
        done.touch()
    return python


@cache
def defaults_of(python):
    return json.loads(subprocess.check_output([python, "-c", DEFAULTS]))


def save_for(python, scenario, file):
    """Without the settings that the other version lacks, as far as they have their defaults."""
    gridsieve.save(scenario, file)
    tables, theirs = tomllib.loads(file.read_text()), defaults_of(python)
    for name, defaults in defaults_of(sys.executable).items():
        for key, default in defaults.items() if isinstance(defaults, dict) else ():
            if key not in theirs.get(name, {}) and tables.get(name, {}).get(key) == default:
                tables.get(name, {}).pop(key, None)
    file.write_text(tomli_w.dumps(tables))


@cache
def recorder(python):
    """One for each worker, since to start takes about as long as a run."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return subprocess.Popen([python, "-c", RECORD], text=True, **pipes)


def attempt_with(python, scenario):
    with tempfile.TemporaryDirectory(prefix="gridsieve-trial-") as folder:
        file, run = Path(folder, "scenario.toml"), Path(folder, "run")
        save_for(python, scenario, file)
        run.mkdir()
        print(json.dumps([str(file), str(run)]), file=recorder(python).stdin, flush=True)
        if error := json.loads(recorder(python).stdout.readline()):
            return Trial(failures=[Failure("error", error)])
        return trial_of(gridsieve.open_run(run, workers=1).verdict)


def row_of(setting, seed):
    scenario = (generate_wide if setting.wide else generate)(seed, setting.policy, setting.channels)
    for option, add in ADDITIONS.items():
        if getattr(setting, option):
            scenario = add(scenario)
    trial = attempt_with(setting.controller, scenario) if setting.controller else attempt(scenario)
    return {
        "seed": seed,
        "wide": setting.wide,
        "failures": {failure.kind: str(failure) for failure in trial.failures},
        "caused": trial.caused,
        "false_alarms": trial.false_alarms,
        "link_rounds": trial.link_rounds,
        "events": sorted({event.do for event in scenario.events}),
        "margins": trial.margins,
    }


def read(file):
    rows = map(json.loads, file.read_text().splitlines())
    return {(row["seed"], row["wide"]): row for row in rows}


def run(setting):
    with setting.file.open("a", buffering=1) as out:
        done = read(setting.file)
        seeds = setting.only or range(setting.start, setting.start + setting.seeds)
        seeds = [seed for seed in seeds if (seed, setting.wide) not in done]
        for row in each(partial(row_of, setting), seeds, setting.workers):
            out.write(json.dumps(row) + "\n")


def pair(setting):
    files = []
    for name in (setting.old, setting.new):
        commit = git("rev-parse", "--short", f"{name}^{{commit}}").decode().strip()
        setting.controller = build(commit, setting.folder / commit)
        setting.file = setting.folder / f"{commit}.jsonl"
        for wide in (False, True):
            setting.wide = wide
            run(setting)
        files.append(setting.file)
    show(files)


def tally(rows):
    counts = Counter(scenarios=len(rows), failed=0)
    for row in rows:
        failed = bool(row["failures"])
        counts["failed"] += failed
        counts["failed, with no hijack or disk event"] += failed and not (
            {"hijack", "disk"} & set(row["events"])
        )
        counts["only unsafe with a cause"] += bool(row["caused"]) and not failed
        counts["false alarms"] += row["false_alarms"]
        counts["link-rounds"] += row["link_rounds"]
        counts.update(list(row["failures"]))
        counts.update(f"unsafe, with the cause {cause}" for cause in row["caused"])
    return counts


def show(files):
    """The seeds that all files have: each that failed in one, and then the counts by kind."""
    tables = [read(file) for file in files]
    common = sorted(set.intersection(*map(set, tables)))
    for key in common:
        for file, table in zip(files, tables, strict=True):
            for words in table[key]["failures"].values():
                print(f"{key[0]}{' wide' * key[1]} {file.stem}: {words}")
    for wide in sorted({wide for _, wide in common}):
        tallies = [tally([table[key] for key in common if key[1] == wide]) for table in tables]
        print(*(f"{file.stem:>12}" for file in files), "wide" if wide else "usual")
        for kind in dict.fromkeys(kind for counts in tallies for kind in counts):
            print(*(f"{counts[kind]:12}" for counts in tallies), kind)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("show").add_argument("files", nargs="+", type=Path)
    running, pairing = commands.add_parser("run"), commands.add_parser("pair")
    running.add_argument("file", type=Path)
    running.add_argument("--wide", action="store_true")
    running.add_argument("--controller", metavar="PYTHON")
    pairing.add_argument("old", metavar="OLD", help="a commit")
    pairing.add_argument("new", metavar="NEW", help="another")
    pairing.add_argument("folder", type=Path)
    for command in (running, pairing):
        command.add_argument("--start", type=int, default=0)
        command.add_argument("--seeds", type=int, default=100)
        command.add_argument("--only", nargs="+", type=int, help="these seeds instead")
        command.add_argument("--policy", default="screened")
        command.add_argument("--workers", type=int)
        for option in ("channels", *ADDITIONS):
            command.add_argument(f"--{option}", action="store_true")
    setting = parser.parse_args()
    if setting.command == "pair":
        pair(setting)
    elif setting.command == "run":
        run(setting)
        show([setting.file])
    else:
        show(setting.files)
