"""What the stock controller would get from a judge that lacks one of its allowances.

    python experiments/stricter_judges.py DRAW FIRST LAST [JUDGE...]

Each seed is run once, and judged by today's judge and by each stricter one. The draws other than
`usual` and `wide` aim at an allowance. See journal/bugs/allowances-that-hide-a-flaw.md.
"""

import inspect
import sys
import textwrap
from collections import Counter
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from unittest.mock import patch

import mended_sensors
from msgspec.structs import replace

from gridsieve import scenario
from gridsieve.judge import assumptions, faults
from gridsieve.judge.promises import agreement, duties, hold
from gridsieve.judge.promises import range as ranges
from gridsieve.scenario.model import Event
from gridsieve.system import workers
from gridsieve.tools import fuzz
from gridsieve.tools.scratch import scratch_run

sys.path.append(str(Path(__file__).parents[1] / "tests" / "judge"))

from judge_rigs import Folder, broken, event, island


def edited(owner, name, old, new):
    """A function, with one piece of its source replaced."""
    method = getattr(owner, name)
    source, made = textwrap.dedent(inspect.getsource(method)), {}
    assert old in source, old
    exec(source.replace(old, new), method.__globals__, made)
    return patch.object(owner, name, made[name])


SENT = 'np.where(np.isnan({0}), np.nan, getattr(chunk, "sent_" + what))'
JUDGES = {
    "sent_range": edited(
        ranges.Range, "see", "bound, reported,", f"bound, {SENT.format('reported')},"
    ),
    "sent_agreement": edited(
        agreement.Agreement,
        "_estimates",
        "(chunk, estimates)",
        f"(chunk, estimates := {SENT.format('estimates')})",
    ),
    "own_readings": patch.object(faults, "MENDING", 0),
    "commit_at_once": edited(hold.Hold, "_holding", "troubled, NOTICE", "troubled, 1"),
    "one_sync": edited(duties.Duties, "_expect_sync", "2 * slowest", "slowest"),
    "stir": edited(agreement.Agreement, "_gauge", "_widened(chunk, limit)", "limit"),
    "minority": patch.dict(assumptions._RESTS_ON, minority=["caught"]),
}


def ring(draw, events, rounds):
    """Eight nodes, on links that may be lossy."""
    tables = {"seed": draw.randrange(10**9), "rounds": rounds, "island": [island("i")]}
    network = {"loss": draw.choice([0, 0.05, 0.19])}
    return scenario.from_dict(tables | {"event": events, "network": network})


def holding(seed):
    """A node is cut off, while its disk is slow and full by turns."""
    draw, events = Random(seed), []
    at = draw.choice([0, 0, 100])
    events.append(event(at + draw.choice([0, draw.randint(0, 120)]), "cut", "i/0"))
    for turn in range(draw.randint(1, 5)):
        until = at + draw.randint(1, draw.choice([60, 150]))
        slow = {"fault": "slow", "delay_ms": draw.choice([20, 60, 200, 450, 500, 510, 1500])}
        keys = {"fault": "full"} if (turn + seed) % 2 else slow
        events.append(event(at, "disk", "i/0", until=until, **keys))
        at = until
    if draw.random() < 0.8:
        events.append(event(at, "disk", "i/0", fault="slow", delay_ms=draw.choice([20, 250, 500])))
    if draw.random() < 0.5:
        start, do = draw.randint(0, at + 100), draw.choice(["pause", "crash"])
        disk = {"disk": draw.choice(["keep", "unsynced", "empty", "old"])} if do == "crash" else {}
        events.append(event(start, do, "i/0", until=start + draw.randint(1, 60), **disk))
    if draw.random() < 0.5:
        events.append(event(draw.randint(0, at), "hijack", "i/1", attack="offset", share=0.01))
    return ring(draw, events, at + 300)


def one_mended(seed):
    """A small bias is mended, on a node that may be cut off."""
    draw = Random(seed)
    sensor, size = draw.choice([("voltage", 0.003), ("current", 0.06)])
    keys = {"sensor": sensor, "fault": "bias", "size": size * draw.uniform(-1, 1)}
    cut = [event(draw.randint(0, 300), "cut", "i/0")] * draw.randint(0, 1)
    return ring(draw, [event(0, "sensor", "i/0", until=300, **keys), *cut], 400)


def outvoted(seed):
    draw = Random(seed)
    nodes = [f"i/{at}" for at in draw.sample(range(8), draw.randint(2, 5))]
    return ring(draw, [event(220, "hijack", *nodes, attack="spoof", voltage=0.03)], 500)


def half_lying(seed):
    """No healthy node has more than f liars as neighbors."""
    draw, isle = Random(seed), island("i", reach=1)
    liars = [f"i/{at}" for at in range(draw.randint(4, 6))]
    attack = draw.choice([{"attack": "stealth"}, {"attack": "spoof", "voltage": 0.015}])
    return replace(
        ring(draw, [event(0, "hijack", *liars, **attack)], 500),
        islands=scenario.from_dict({"rounds": 1, "island": [isle]}).islands,
    )


def drawn(seed, controllers, degree):
    draw = Random(seed)
    isle = {"name": "i", "controllers": draw.randint(*controllers), "degree": degree}
    network = {"loss": draw.choice([0, 0.05, 0.19])}
    return scenario.from_dict({"seed": seed, "rounds": 300, "island": [isle], "network": network})


def crowded(seed):
    """The fuzzer's faults and attacks, on 129 to 256 nodes."""
    size = "size = random.randint(129, 256) or random.choice("
    with edited(fuzz.grids, "island", "size = random.choice(", size):
        return fuzz.generate(seed)


def noisy(seed):
    plan, draw = slow_links(drawn(seed, (4, 24), [2, 4]), seed), Random(seed)
    isle = replace(plan.islands[0], droop=draw.choice([0.01, 0.02, 0.05]))
    noise = {"voltage_noise": draw.choice([0.0005, 0.002]), "current_noise": draw.uniform(0, 0.02)}
    return replace(plan, islands=[isle], sensors=replace(plan.sensors, **noise), rounds=600)


def slow_links(plan, seed):
    nodes, delay_ms = plan.islands[0].nodes, Random(seed).choice([0, 20, 50])
    return replace(plan, events=[Event(at=0, do="link", nodes=nodes, delay_ms=delay_ms)])


DRAWS = {
    "usual": fuzz.generate,
    "wide": fuzz.cases.generate_wide,
    "mended": mended_sensors.scenario,
    "holding": holding,
    "one_mended": one_mended,
    "outvoted": outvoted,
    "half_lying": half_lying,
    "large": lambda seed: slow_links(drawn(seed, (65, 160), [4, 6]), seed),
    "crowded": crowded,
    "noisy": noisy,
    "long": lambda seed: slow_links(drawn(seed, (18, 64), [2, 2]), seed),
}


def trial(seed):
    with TemporaryDirectory() as folder:
        scratch_run(DRAWS[sys.argv[1]](seed), folder)
        run, changed = Folder(Path(folder)), []
        today = run.judge()
        for name in sys.argv[4:] or JUDGES:
            with JUDGES[name]:
                new = broken(run.judge()) - broken(today)
            if any(today.promises[promise] != "broken" for promise, _ in new):
                print(f"seed {seed}, {name}: {sorted(new)}", flush=True)
                changed.append(name)
    return ["runs", *changed, *["broken today"] * bool(broken(today))]


if __name__ == "__main__":
    results = workers.each(trial, range(*map(int, sys.argv[2:4])), workers.cores())
    print(Counter(word for words in results for word in words))
