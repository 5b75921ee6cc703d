"""The headline figures of several versions, on the same scenario files.

    cd OLD && PYTHONPATH=. .venv/bin/python .../releases.py draw FOLDER --seed 1 --fleets 5
    PYTHON experiments/releases.py run FOLDER NAME    # with each version's interpreter
    python experiments/releases.py show FOLDER

Draw in a checkout of the oldest version, whose files the later ones read. A fleet is its Tarnvale,
and a soak is an island of its `soak` study. Each version runs and judges for itself. False alarms
are counted here, as the first version's verdict has none.
"""

import argparse
import json
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np

import gridsieve

PLAIN = ("constant", "offset", "ramp", "random", "replay", "two_faced", "garbage")
ALARMS = ("suspect", "faulty", "hijacked")


def draw(setting):
    from studies import soak

    for seed in range(setting.seed, setting.seed + setting.fleets):
        gridsieve.save(gridsieve.load("tarnvale", seed=seed), setting.folder / f"fleet-{seed}.toml")
    for seed in range(setting.seed, setting.seed + setting.soaks):
        climate = soak.CLIMATES[-1 if seed % 10 == 0 else 0]  # every tenth is in a storm
        scenario = soak.scenario_for(climate, seed, soak.ROUNDS)
        gridsieve.save(scenario, setting.folder / f"soak-{seed}.toml")


def row_of(file):
    scenario = gridsieve.load(file)
    with tempfile.TemporaryDirectory() as folder:
        ran = gridsieve.run(scenario, folder, engine="virtual", workers=1, report=False)
        marks, verdict = ran.frame("verdicts"), ran.verdict
    unsound = {
        node for each in scenario.events if each.do in ("hijack", "sensor") for node in each.nodes
    }
    false = (
        marks.verdict.isin(ALARMS) & ~marks.subject.isin(unsound) & ~marks.observer.isin(unsound)
    )
    return {
        "file": file.name,
        "not_held": [
            f"{promise} {word}"
            for promise, word in verdict.promises.items()
            if word in ("broken", "inconclusive")
        ],
        "isolation": [liar.rounds_to_isolation for liar in verdict.liars if liar.attack in PLAIN],
        "settling": [step.grid_right for step in verdict.settling.steps if step.watched >= 200],
        "link_rounds": verdict.link_rounds,
        "false_isolations": verdict.false_isolations,
        "false_alarms": int(false.sum()),
    }


def run(setting):
    with (setting.folder / f"{setting.name}.jsonl").open("w", buffering=1) as out:
        for file in sorted(setting.folder.glob("*.toml")):
            print(json.dumps(row_of(file)), file=out)


def ranks(rounds):
    """The median, the p99 and the worst. What never came counts as infinite."""
    rounds = [np.inf if each is None else each for each in rounds]
    return np.percentile(rounds, (50, 99, 100), method="higher").tolist()


def summarize(rows):
    print(f"  {len(rows)} runs, {sum(bool(row['not_held']) for row in rows)} not held:", end=" ")
    print(dict(Counter(each for row in rows for each in row["not_held"])))
    for count in ("link_rounds", "false_isolations", "false_alarms"):
        print(f"  {count}: {sum(row[count] for row in rows):,}")
    for times in ("isolation", "settling"):
        if runs := [row[times] for row in rows if row[times]]:
            pooled = [each for one in runs for each in one]
            worst = max(ranks(one)[0] for one in runs)
            print(f"  {times}: {len(pooled)}, {ranks(pooled)}, the worst run's median {worst}")


def show(setting):
    for file in sorted(setting.folder.glob("*.jsonl")):
        rows = [json.loads(line) for line in file.read_text().splitlines()]
        for kind in sorted({row["file"].partition("-")[0] for row in rows}):
            print(file.stem, kind)
            summarize([row for row in rows if row["file"].startswith(kind)])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for command in (draw, run, show):
        options = commands.add_parser(command.__name__)
        options.set_defaults(command=command)
        options.add_argument("folder", type=Path)
    commands.choices["run"].add_argument("name")
    for option in ("--seed", "--fleets", "--soaks"):
        commands.choices["draw"].add_argument(option, type=int, default=0)
    setting = parser.parse_args()
    setting.command(setting)
