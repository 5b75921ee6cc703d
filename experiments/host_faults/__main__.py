"""Seeded live runs whose hosts fail, checked from outside against what the manual promises.

    seq 1 200 | xargs -P 4 -n 1 python experiments/host_faults runs/faults
    python experiments/host_faults runs/faults            # the counts

It needs root, ip, nft, mkfs.ext4, cc, curl, bindfs and minio. A run that fails a check keeps its
folder, with all that was sent in record.txt and all that came back in said/. A seed fixes the plan,
and not the timing. journal/the-check-of-0.5.0.md has the promises and the results.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from checks import Record
from fleet import Fleet, enter_namespaces
from plans import POLICY, draw
from story import Story

EXAMPLES = Path(__file__).parents[2] / "examples"
SURGE = "if (now->number >= 500 && now->number < 560) return 1.2;\n    move = clip("


def write_files(plan, root):
    (root / "trial.toml").write_text(plan.scenario(root))
    (root / "scoring.py").write_text(POLICY)
    rows = [f"{second},{1 + 0.1 * (second % 3)}\n" for second in range(0, 210, 4)]
    (root / "loads.csv").write_text("time,all\n" + "".join(rows))
    shutil.copy(Path(__file__).with_name("flawed.py"), root)
    shutil.copy(EXAMPLES / "batteries.py", root)
    sound = (EXAMPLES / "firmware" / "controller.c").read_text()
    sources = {"program": sound, "surge": sound.replace("    move = clip(", SURGE, 1)}
    for kind in sources.keys() & plan.islands.values():
        words = ["cc", "-xc", "-", "-o", root / kind]
        subprocess.run(words, input=sources[kind], text=True, check=True)


def trial(plan, root):
    root.mkdir(parents=True)
    write_files(plan, root)
    options = [*plan.options, "--spread"] if plan.spread else [*plan.options]
    if plan.thinned:
        options += ["--disk-budget", 0.00008 * len(plan.islands) * 6]
    fleet = Fleet(root, plan.hosts, plan.store, options, plan.weather)
    fleet.note(plan)
    story, complaints, figures = Story(plan, fleet), [("driver", "it did not finish")], {}
    try:
        if story.tell():
            record = Record(story)
            complaints, figures = list(record.complaints()), record.figures
            for gateway in fleet.gateways.values():
                figures.update(gateway.counts)
        else:
            complaints = [("start", str(fleet.hosts[0].answer))]
    finally:
        fleet.close(keep=bool(complaints))
        result = {
            "seed": plan.seed, "store": plan.store, "hosts": plan.hosts, "spread": plan.spread,
            "islands": list(plan.islands.values()), "faults": story.done,
            "weather": plan.weather, "options": plan.options,
            "promised": story.is_promised, "seconds": round(time.time() - fleet.began),
            "leaving_s": story.leaving_s, "takeover_s": story.takeover_s,
            "figures": figures, "complaints": complaints,
        }  # fmt: skip
        (root / "result.json").write_text(json.dumps(result))
    print(describe(result))
    return bool(complaints)


def describe(result):
    keys = (
        "seed",
        "store",
        "hosts",
        "spread",
        "weather",
        "options",
        "islands",
        "faults",
        "seconds",
    )
    lines = [" ".join(f"{key}={result.get(key)}" for key in keys)]
    shown = Counter()
    for promise, words in result["complaints"]:
        shown[promise] += 1
        if shown[promise] <= 2:
            lines.append(f"    {promise}: {words[:500]}")
    return "\n".join(lines)


def tally(folder):
    results = [json.loads(file.read_text()) for file in sorted(folder.glob("*/result.json"))]
    counts = Counter(runs=len(results))
    for result in results:
        counts.update(result["figures"])
        counts.update([f"store {result['store']}", f"hosts {result['hosts']:2}"])
        counts.update(f"fault {name}" for name in result["faults"])
        counts.update(f"island {name}" for name in result["islands"])
        counts.update({f"FAILED {promise}" for promise, _ in result["complaints"]})
        counts.update(spread=result["spread"], clean=not result["complaints"])
        if result["complaints"]:
            print(describe(result))
    print(", ".join(f"{name}: {number:d}" for name, number in sorted(counts.items())))
    for key in ("leaving_s", "takeover_s"):
        if times := sorted(one for result in results for one in result[key]):
            print(f"{key}: {len(times)}, median {times[len(times) // 2]}, worst {times[-5:]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=lambda name: Path(name).absolute())
    parser.add_argument("seed", type=int, nargs="?")
    parser.add_argument("--faults", nargs="*", help="in place of those that the seed draws")
    arguments = parser.parse_args()
    if arguments.seed is None:
        return tally(arguments.folder)
    enter_namespaces()
    plan = draw(arguments.seed)
    if arguments.faults is not None:
        plan.faults = arguments.faults
    return trial(plan, arguments.folder / str(plan.seed))


sys.exit(main())
