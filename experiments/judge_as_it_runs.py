"""Compare the judge that follows a log with ``verify``, and measure it.

judge_as_it_runs.py fuzz FIRST LAST    fuzzed runs, with each policy in turn. Half of them are
                                       made to look live, with slow disks and lagging clocks
judge_as_it_runs.py thin FIRST LAST    the same at ten times their length, thinned and in full
judge_as_it_runs.py lost ROUNDS AT...  the wait for the verdict on three hosts, of which one is
                                       killed AT this percentage of the run
judge_as_it_runs.py hosts FIRST LAST   live runs of three hosts, with a drawn fault in each
judge_as_it_runs.py replay SOURCE [STRIDE]   CPU and memory along a log. SOURCE is the folder
                                       of a run with --no-tables, or a scenario of one island
"""

import json
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
from msgspec.structs import replace

from gridsieve import judge, load
from gridsieve.engine.live import operator
from gridsieve.gathering import follower
from gridsieve.gathering.conclusion import conclude
from gridsieve.gathering.gather import gather
from gridsieve.records import log
from gridsieve.records.info import as_json
from gridsieve.runner import recording
from gridsieve.scenario.resolve import POLICIES
from gridsieve.system import workers
from gridsieve.tools import fuzz

TESTS = Path(__file__).parents[1] / "tests"
sys.path += [str(TESTS / name) for name in (".", "runfolder", "engine/live", "engine/cluster")]

from follow_rigs import Host, as_live, checkpoint_each_step, frames_of, trouble  # noqa: E402
from live_rigs import ENDLESS, NAMES, Command, hijack, is_judge, scenario, wait_for  # noqa: E402
from machine_share import free_port  # noqa: E402
from test_between_hosts import CUT_OFF  # noqa: E402

FAULTS = ("killed", "frozen", "cut off", "wiped", "restarted", "host 0 killed")


def fuzzed(seed, scratch):
    plan = fuzz.generate(seed, POLICIES[seed % len(POLICIES)])
    frames, host = frames_of(plan, scratch / "run"), Host(scratch / "host", plan)
    if (draw := random.Random(seed)).random() < 0.5:
        segments = as_live(frames, plan)
        for at, island in enumerate(plan.islands):
            own = [one for one in segments if one.key.host == at]
            trouble(own, island.nodes, seed, draw.choice([10, 60, 400]), draw.choice([50, 3000]))
        frames = [log.encode("a run", one) for one in segments]
        shutil.rmtree(scratch / "run")
        log.Log(scratch / "run", 0, 0, sync=False).append(*frames)
        gather(scratch / "run", workers=1, sync=False)
    with checkpoint_each_step():
        host.take_all(frames, seed)
    judged, wanted = host.judge.judged.get(0, 0), judge.judge(scratch / "run", workers=1)
    told, island = {one.promise for one in host.findings}, wanted.islands[0]
    due = {
        promise
        for promise, finding in wanted.findings.items()
        if any(one.round < judged and one.island == island.name for one in finding.violations)
    }
    cold = follower.Follower(host.folder, plan, workers=1)
    return {
        "WRONG verdict": conclude(host.folder, plan, {host.folder: host.judge}).verdict != wanted,
        "WRONG verdict from a checkpoint": conclude(host.folder, plan, {host.folder: cold}).verdict
        != wanted,
        "checkpoints refuted": cold.again,
        "WRONG finding": sum(island.promises[promise] != "broken" for promise in told),
        "findings not told": len(due - told),
        "findings told": len(told),
        "judged again": host.judge.again,
    }


def thinned(seed, scratch):
    plan = fuzz.generate(seed, POLICIES[seed % len(POLICIES)])

    def verdict(budget_gb):
        long, out = replace(plan, rounds=10 * plan.rounds, disk_budget_gb=budget_gb), f"{budget_gb}"
        recording.record(long, scratch / out, engine="virtual", workers=1)
        found = judge.judge(scratch / out, workers=1)
        failures = [(one.violations, one.violation_count) for one in found.findings.values()]
        return found.verifiable, (found.promises, failures, found.liars, found.incidents)

    (_, full), (kept, rest) = verdict(None), verdict(1e-4)
    return {"WRONG verdict": full != rest, "thinned": kept < 1}


def lost(rounds, percent, scratch):
    events = [hijack(300, f"isle-{number}/0") for number in range(9)]
    text = scenario(rounds, *events, islands=9, controllers=16)
    (scratch / "scenario.toml").write_text(text.replace("round_ms = 20", "round_ms = 10"))
    options = "--hosts", ",".join(NAMES), "--port", free_port(), "--wait", 6
    parts = [Command(scratch, f"host{at}", *options, "--host-index", at) for at in range(3)]

    def when(words):
        wait_for(lambda: words in parts[0].text, rounds)
        return time.monotonic()

    try:
        when("started")
        time.sleep(rounds / 100 * percent / 100)
        parts[1].kill(parts[0])
        ended = when(f"round {rounds:,} of")
        backup = next(filter(is_judge, parts[2].family()))
        held_mb = backup.memory_info().rss / 1e6
        waited_s = when("judged in") - ended
        parts[0].process.wait()
    finally:
        for one in (one for one in parts if one.process.poll() is None):
            one.signal_all(signal.SIGKILL)
    same = parts[0].summary == json.loads(as_json(judge.judge(parts[0].out)))
    print(f"{rounds} rounds, lost at {percent}%: the verdict after {waited_s:.1f} s,", end=" ")
    print(f"the backup's judge {held_mb:.0f} MB, as verify: {same}")


def live(seed, scratch):
    draw, fault, port = random.Random(seed), FAULTS[seed % len(FAULTS)], free_port()
    events = [hijack(draw.randrange(50, 900), f"isle-{number}/0") for number in range(3)]
    for do, at in (("crash", draw.randrange(50, 900)), ("pause", draw.randrange(50, 900))):
        node = f"isle-{draw.randrange(3)}/{1 + (do == 'pause')}"
        events.append({"at": at, "until": at + 80, "do": do, "nodes": [node]})
    text = scenario(ENDLESS, *events, islands=3).replace("round_ms = 20", "round_ms = 10")
    (scratch / "scenario.toml").write_text(text)
    library, cut = scratch / "mishaps.so", scratch / "amiss"
    (scratch / "sitecustomize.py").write_text("import os" + CUT_OFF)
    source = next(TESTS.rglob("mishaps.c"))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    options = ["--hosts", ",".join(NAMES), "--port", port, "--wait", 15]
    options += ["--policy", draw.choice(["screened", "screened", "trim"])]
    options += draw.choice([[], ["--spread"]])
    giver = int(fault == "host 0 killed")  # of the verdict
    victim = 0 if giver else draw.randrange(fault == "killed", 3)

    def part(index):
        mishaps = {"LD_PRELOAD": str(library), "CUT": str(cut), "PYTHONPATH": str(scratch)}
        env = mishaps if index == victim else {}
        return Command(scratch, f"host{index}", *options, "--host-index", index, env=env)

    parts = [part(index) for index in range(3)]
    try:
        parts[0].reach(draw.randrange(500, 900))
        operator.inject(parts[0].out, {"do": "load", "island": "isle-1", "scale": 1.1})
        away_s = draw.uniform(0.3, 5)
        if fault == "frozen":
            parts[victim].signal_all(signal.SIGSTOP)
            time.sleep(away_s)
            parts[victim].signal_all(signal.SIGCONT)
        elif fault == "cut off":
            cut.touch()
            time.sleep(away_s)
            cut.unlink()
        else:
            parts[victim].kill(parts[0])
            time.sleep(away_s)
            if fault == "wiped":
                shutil.rmtree(parts[victim].out)
            if "killed" not in fault:
                parts[victim] = part(victim)
                parts[victim].says("started")
        time.sleep(draw.uniform(0.5, 6))
        operator.stop(parts[giver].out)
        parts[giver].ends(0, 1, 3)
    finally:
        for one in parts:
            if one.process.poll() is None:
                one.signal_all(signal.SIGKILL)
                one.process.wait()
    summary = parts[giver].summary
    return {
        "WRONG verdict": summary != json.loads(as_json(judge.judge(parts[giver].out))),
        "WRONG order": "judging the records" in parts[giver].text,
        f"{fault}, {summary['status']}": 1,
    }


def campaign(trial, seeds, count):
    def attempt(seed):
        with TemporaryDirectory() as scratch:
            try:
                found = trial(seed, Path(scratch))
            except Exception as error:
                found = {f"WRONG end: {error!r:.300}": 1}
            if wrong := [name for name, value in found.items() if value and "WRONG" in name]:
                print(seed, wrong, shutil.copytree(scratch, f"seed-{seed}"), flush=True)
            return found

    total = Counter()
    for found in workers.each(attempt, seeds, count):
        total.update(found | {"runs": 1})
        print(json.dumps(total, sort_keys=True), flush=True)


def replay(source, scratch):
    if source.is_dir():
        plan = load(source / "scenario.toml")
        frames = [entry.frame() for entry in log.index([source]).values()]
    else:
        frames = frames_of(plan := load(source), scratch / "run", 100)
    host, size = Host(scratch / "host", plan), sum(island.size for island in plan.islands)
    for first in range(0, len(frames), tenth := -(-len(frames) // 10)):
        began, before = time.process_time(), host.judge.judged.get(0, 0)
        for frame in frames[first : first + tenth]:
            host.take(frame)
        rounds, spent = host.judge.judged.get(0, 0), time.process_time() - began
        cost, held = spent * 1e6 / max(rounds - before, 1) / size, psutil.Process().memory_info()
        print(f"round {rounds}: {cost:.2f} us a row, {held.rss / 1e6:.1f} MB")
    began = time.process_time()
    conclude(host.folder, plan, {host.folder: host.judge})
    print(f"the close: {time.process_time() - began:.2f} s; judged again: {host.judge.again}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case "fuzz", first, last:
            campaign(fuzzed, range(int(first), int(last)), None)
        case "thin", first, last:
            campaign(thinned, range(int(first), int(last)), None)
        case "lost", rounds, *percents:
            for percent in percents:
                with TemporaryDirectory() as folder:
                    lost(int(rounds), float(percent), Path(folder))
        case "hosts", first, last:
            campaign(live, range(int(first), int(last)), workers.cores() + 1)
        case "replay", source, *stride:
            follower.STRIDE_ROUNDS = int(stride[0]) if stride else follower.STRIDE_ROUNDS
            with TemporaryDirectory() as folder:
                replay(Path(source), Path(folder))
        case _:
            sys.exit(__doc__)
