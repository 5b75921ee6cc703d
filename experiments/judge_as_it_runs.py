"""Compare the judge that follows a log with ``verify``, and measure it.

judge_as_it_runs.py fuzz FIRST LAST    fuzzed runs, with each policy in turn. Half of them are
                                       made to look live, with slow disks and lagging clocks
judge_as_it_runs.py thin FIRST LAST    the same at ten times their length, thinned and in full
judge_as_it_runs.py hosts FIRST LAST   live runs of one or three hosts, with a drawn fault in each
judge_as_it_runs.py replay SOURCE [STRIDE]   CPU and memory along a log. SOURCE is the folder
                                       of a run with --no-tables, or a scenario of one island
"""

import json
import random
import shutil
import signal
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
from gridsieve.gathering.gather import gather
from gridsieve.records import log
from gridsieve.records.info import as_json
from gridsieve.runner import recording
from gridsieve.scenario.resolve import POLICIES
from gridsieve.system import workers
from gridsieve.tools import fuzz

TESTS = Path(__file__).parents[1] / "tests"
sys.path += [str(TESTS / name) for name in (".", "runfolder", "engine/live")]

from follow_rigs import Host, as_live, checkpoint_each_step, frames_of, trouble  # noqa: E402
from live_rigs import NAMES, Command, hijack, scenario  # noqa: E402
from log_rigs import RUN, save  # noqa: E402
from machine_share import free_port  # noqa: E402

FAULTS = ("killed", "frozen", "given notice", "wiped", "restarted", "host 0 killed", "one machine")


def fuzzed(seed, scratch):
    plan = recording.rehearsed(fuzz.generate(seed, POLICIES[seed % len(POLICIES)]), "virtual", 1)
    frames, host = frames_of(plan, scratch / "run"), Host(scratch / "host", plan)
    if (draw := random.Random(seed)).random() < 0.5:
        segments = as_live(frames, plan)
        for at, island in enumerate(plan.islands):
            own = [one for one in segments if one.key.stream == at]
            trouble(own, island.nodes, seed, draw.choice([10, 60, 400]), draw.choice([50, 3000]))
        frames = [log.encode(RUN, one) for one in segments]
        shutil.rmtree(scratch / "run")
        save(scratch / "run", segments)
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
        "WRONG verdict": host.conclude().verdict != wanted,
        "WRONG verdict from a checkpoint": cold.conclude().verdict != wanted,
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


def drawn_events(draw):
    """So many that a takeover meets some."""
    events = [hijack(draw.randrange(50, 900), f"isle-{number}/0") for number in range(3)]
    for number in range(3):
        at = 0
        while (at := at + draw.randrange(60, 400)) < 1500:
            kinds = [{"do": do} for do in ("crash", "pause", "cut", "trip")]
            kinds += [{"do": "link", "loss": 0.1}, {"do": "crash", "disk": "unsynced"}]
            span = {"at": at, "until": (at := at + draw.choice([3, 20, 80]))}
            events.append(draw.choice(kinds) | span | {"nodes": [f"isle-{number}/1"]})
            scale = draw.choice([0.9, 1.0])
            events.append({"at": at, "do": "load", "island": f"isle-{number}", "scale": scale})
    return events


def live(seed, scratch):
    draw, fault = random.Random(seed), FAULTS[seed % len(FAULTS)]
    text = scenario(1600, *drawn_events(draw), islands=3, controllers=6)
    (scratch / "scenario.toml").write_text(text.replace("round_ms = 20", "round_ms = 10"))
    options = ["--resume", "--policy", policy := draw.choice(["screened"] * 3 + ["trim"])]
    count = 1 if fault == "one machine" else 3
    if count > 1:
        options += ["--hosts", ",".join(NAMES), "--port", free_port(), "--wait", 8]
        options += draw.choice([[], ["--spread"]])
        options += draw.choice([[], ["--store", scratch / "store"]])

    def part(index):
        return Command(scratch, f"host{index}", *options, *["--host-index", index] * (count > 1))

    def strike(victim):
        if fault == "frozen":
            parts[victim].signal_all(signal.SIGSTOP)
            time.sleep(draw.uniform(0.3, 16))
            return parts[victim].signal_all(signal.SIGCONT)
        parts[victim].signal_all(signal.SIGTERM if fault == "given notice" else signal.SIGKILL)
        parts[victim].process.wait()
        time.sleep(draw.uniform(0.3, 3))
        if fault == "wiped":
            shutil.rmtree(parts[victim].out)
        if "killed" not in fault:
            parts[victim] = part(victim)

    parts = [part(index) for index in range(count)]
    try:
        for one in parts:
            one.says("started")
        time.sleep(draw.uniform(1, 6))
        operator.inject(parts[0].out, {"do": "load", "island": "isle-1", "scale": 1.1})
        time.sleep(draw.random())
        strike(0 if fault == "host 0 killed" else draw.randrange(fault == "killed", count))
        for _ in range(2 * (count == 1)):
            parts[0].says("started")
            time.sleep(draw.uniform(0, 2))
            strike(0)
        for one in parts:
            one.process.wait(150)
    finally:
        for one in parts:
            if one.process.poll() is None:
                one.signal_all(signal.SIGKILL)
                one.process.wait()
    giver = next(one for one in parts if (one.out / "summary.json").exists())
    summary, may_fail = giver.summary, policy != "screened"
    if "--spread" in options:  # a helper's controllers are down until it is given up
        may_fail |= all("was not simulated" in line for line in summary["inconclusive"] or [""])
    return {
        "WRONG verdict": summary != json.loads(as_json(judge.judge(giver.out))),
        "WRONG order": "judging the records" in giver.text,
        "WRONG status": summary["status"] != "held" and not may_fail,
        f"{fault}, {summary['status']}": 1,
    }


def campaign(trial, seeds, count):
    def attempt(seed):
        with TemporaryDirectory() as scratch:
            try:
                found = trial(seed, Path(scratch))
            except Exception as error:
                found = {f"WRONG end: {error!r:.100}": 1}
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
    host.conclude()
    print(f"the close: {time.process_time() - began:.2f} s; judged again: {host.judge.again}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case "fuzz", first, last:
            campaign(fuzzed, range(int(first), int(last)), None)
        case "thin", first, last:
            campaign(thinned, range(int(first), int(last)), None)
        case "hosts", first, last:
            campaign(live, range(int(first), int(last)), workers.cores() // 2)
        case "replay", source, *stride:
            follower.STRIDE_ROUNDS = int(stride[0]) if stride else follower.STRIDE_ROUNDS
            with TemporaryDirectory() as folder:
                replay(Path(source), Path(folder))
        case _:
            sys.exit(__doc__)
