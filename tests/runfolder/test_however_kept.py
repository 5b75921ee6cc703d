"""How a run's records are kept changes no answer, and no command loses a result.

A virtual run's segments are played to each host's own judge, which thins them as in a live run.
GRIDSIEVE_SEEDS=FIRST:END chooses other seeds.
"""

import json
import os
import random

import numpy as np
import pytest
from follow_rigs import Host, as_live, concluded, frames_of
from log_rigs import RUN, Book, save
from msgspec.structs import replace

from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.engine.verdicts import Verdicts
from gridsieve.gathering import absent
from gridsieve.gathering.conclusion import Conclusion
from gridsieve.gathering.gather import gather
from gridsieve.records import layouts, log
from gridsieve.records.info import saved_info
from gridsieve.records.observations import Thinned
from gridsieve.records.segment import Host as Machine
from gridsieve.records.segment import Segment, SegmentKey
from gridsieve.runfolder import sizes

SEEDS = range(*map(int, os.environ.get("GRIDSIEVE_SEEDS", "0:3").split(":")))
ROUNDS, ISLANDS = 4500, "ab"


def drawn_event(draw, island):
    at = draw.randrange(250, 1200)
    until = draw.choice([{}, {"until": at + draw.randrange(20, 2500)}])
    node = {"at": at, "nodes": [f"{island}/{draw.randrange(5)}"]}
    hijack = node | until | {"do": "hijack", "every": draw.choice([1, 40, 300, 700])}
    return draw.choice(
        [
            hijack | {"attack": "offset", "share": 0.01},
            hijack | {"attack": "constant", "share": 0.0},
            hijack | {"attack": "forge", "share": 0.9},
            node | until | {"do": "sensor", "sensor": "voltage", "fault": "bias", "size": 0.05},
            node | until | {"do": "cut"},
            node | {"do": "pause", "until": at + 60},
            {"at": 2500, "do": "load", "island": island, "scale": draw.choice([1.3, 2.4])},
        ]
    )


def drawn_plan(draw):
    return scenarios.from_dict(
        {
            "rounds": ROUNDS,
            "seed": draw.randrange(1000),
            "disk_budget_gb": draw.choice([1e-4, 1e-4, 1e-3, 1.0]),
            "control": {"policy": draw.choice(["screened", "screened", "trim"])},
            "network": {"loss": draw.choice([0, 0, 0.05])},
            "island": [{"name": name, "controllers": 5, "degree": 4} for name in ISLANDS],
            "event": [drawn_event(draw, name) for name in ISLANDS if draw.random() < 0.65],
            "expect": {"held": draw.sample(judge.PROMISES, 1), "at_most": {"false_alarms": 0}},
        }
    )


def played(plan, segments, folders):
    """Each owner logs what its judge orders, and its helper's segments too."""
    book = Book()
    hosts = [Host(folder, plan, index, book) for index, folder in enumerate(folders)]
    for segment in sorted(segments, key=lambda one: (one.rounds, -one.key.seat)):
        own = hosts[segment.key.cell[0]]
        if not segment.key.seat:
            segment.observations += [one for one in own.findings if isinstance(one, Thinned)]
            own.findings.clear()
        own.take(log.encode(RUN, segment))
    return hosts


def followed(plan, segments, folder):
    """The host, once it has logged these and whatever its judge has ordered."""
    host = Host(folder, plan)
    for segment in segments:
        segment.observations += [one for one in host.findings if isinstance(one, Thinned)]
        host.findings.clear()
        host.take(log.encode(RUN, segment))
    return host


def answers(verdict):
    """What no way of keeping the records may change."""
    found = {key: verdict[key] for key in ("status", "promises", "liars", "incidents")}
    violations = {name: one["violations"] for name, one in verdict["findings"].items()}
    return found | {"gate": verdict["gate"]["status"], "violations": violations}


def results(folder):
    return {path.read_bytes() for name in ("summary*", "report*") for path in folder.glob(name)}


def helped(segment, nodes, kept):
    """It gives all but so many controllers to a helper on the other host. Returns that one's."""
    number = segment.key.stream
    if segment.start:
        owner = replace(segment.start.hosts[0], nodes=nodes[:kept])
        segment.start = replace(
            segment.start, hosts=[owner, Machine(f"h{1 - number}", nodes[kept:], [])]
        )
    key = replace(SegmentKey.first({number: 0}, seat=1), number=segment.key.number)
    mate = Segment(key, segment.rounds, [one for one in segment.rows if one.node >= kept])
    segment.rows = [one for one in segment.rows if one.node < kept]
    mate.end = segment.end and "released"
    mate.observations = [one for one in segment.observations if one.node in nodes[kept:]]
    segment.observations = [one for one in segment.observations if one not in mate.observations]
    return mate


def spread_and_stopped(plan, segments, draw):
    """Each host runs some controllers of the other's island. Host 1 may obey the stop later."""
    kept, end, found = draw.randrange(1, 5), draw.randrange(3000, ROUNDS - 100, 100), []
    for number, last in enumerate((end, end + draw.choice([0, 100]))):
        own = [one for one in segments if one.key.stream == number and one.rounds <= last]
        own[-1].end = "asked"
        found += own + [helped(one, plan.islands[number].nodes, kept) for one in own]
    return found


def taken_over(segments, at):
    """Host 1 is lost in this round, and comes back to go on from there."""
    (start,) = (one.start for one in segments if one.start and one.key.stream == 1)
    later = [one for one in segments if one.key.stream == 1 and one.rounds > at]
    for number, one in enumerate(later):
        one.key = SegmentKey(1, 1, number)
    for one in later[:1]:
        one.start = replace(start, first_round=at, epochs={1: 1})


@pytest.mark.parametrize("is_spread", [False, True], ids=["apart", "spread and stopped"])
@pytest.mark.parametrize("seed", SEEDS)
def test_every_command_gives_the_answers_of_the_whole_run_and_loses_no_result(
    seed, is_spread, shell
):
    draw, top = random.Random(seed), shell.folder
    plan = drawn_plan(draw)
    lost_at = draw.choice([ROUNDS, draw.randrange(1000, ROUNDS, 100)])
    segments = as_live(frames_of(plan, top / "virtual", rounds=100), plan)
    if is_spread:
        segments = spread_and_stopped(plan, segments, draw)
    else:
        taken_over(segments, lost_at)
    gather(save(top / "whole", segments), workers=1, sync=False)
    judge.save(whole := judge.judge(top / "whole", workers=1), top / "whole")
    right = answers(json.loads((top / "whole/summary.json").read_bytes()))

    out, verdicts = top / "run", Verdicts(workers=1, islands=draw.choice([None, []]))
    ledger, store = concluded(plan, played(plan, segments, [out, out / "host-1"]))
    verdicts.conclusion = Conclusion.decode(ledger.verdict.payload)
    if verdicts.islands is None:
        gather(out, workers=1, sync=False)
    else:
        absent.seal(out, plan, ledger, store)
    judge.save(verdicts.on(out), out)
    own = (out / "summary.json").read_bytes()
    assert answers(json.loads(own)) == right

    def gives_the_answers(*words):
        said = shell(*words, "--json", "--workers", 1, expect=whole.exit_code).stdout
        assert answers(json.loads(said)) == right, words

    if log.files(out):
        gives_the_answers("gather", "elsewhere", "run", "--no-report")
    gatherings = [["--no-tables"], ["--island", "a"], ["--island", "b"], ["--no-report"], []]
    for options in draw.sample(gatherings, 3):
        gives_the_answers("gather", "run", *options)
        assert (out / "summary.json").read_bytes() == own
    for name in saved_info(out).absent:
        gives_the_answers("gather", "run", "--island", name)
    for command in draw.sample(["verify", "report", "export", "gather"], 4):
        (shell if command in ("report", "export") else gives_the_answers)(command, "run")
        assert (out / "summary.json").read_bytes() == own

    before = results(out)
    (top / "told.toml").write_text('[[fault]]\ndo = "pause"\nnodes = ["a/0"]\nat = 5\nuntil = 9\n')
    gives_the_answers("verify", "run", "--outside", "told.toml")
    gives_the_answers("gather", "run")
    assert len(json.loads((out / "summary.json").read_bytes())["outside"]) == 1
    assert (before <= results(out)) == bool(saved_info(out).thinned)


def spread(top, events=()):
    """An island's segments in pairs, as if a helper had run all its controllers but the first."""
    island = {"name": "a", "controllers": 5, "degree": 4}
    keys = {"rounds": ROUNDS, "island": [island], "event": [*events]}
    plan = scenarios.from_dict(keys)
    pairs, nodes = [], plan.islands[0].nodes
    for one in as_live(frames_of(plan, top / "virtual", rounds=100), plan):
        pairs.append((one, helped(one, nodes, 1)))
    return scenarios.from_dict(keys | {"disk_budget_gb": 1e-4}), pairs


def break_range(segment):
    rows = np.frombuffer(segment.rows[0].data, layouts.ROW).copy()
    rows["est_share"] = 9.0
    segment.rows[0].data = rows.tobytes()


def test_a_break_in_a_log_that_comes_late_is_not_thinned_unseen(tmp_path):
    cut = {"at": 600, "until": 4200, "do": "cut", "nodes": ["a/0"]}
    plan, pairs = spread(tmp_path, [cut])
    break_range(pairs[20][1])
    segments = [one for pair in pairs for one in pair]
    gather(save(tmp_path / "whole", segments), workers=1, sync=False)
    assert judge.judge(tmp_path / "whole", workers=1).promises["range"] == "broken"

    segments.sort(key=lambda one: 4200 if one.key.seat and 600 < one.rounds < 4200 else one.rounds)
    gather(followed(plan, segments, tmp_path / "run").folder, workers=1, sync=False)
    assert judge.judge(tmp_path / "run", workers=1).promises["range"] == "broken"


def test_a_spread_islands_budget_counts_the_logs_of_all_its_hosts(tmp_path):
    plan, pairs = spread(tmp_path)
    segments = [one for pair in pairs for one in pair]
    logged = sum(len(log.encode(RUN, one)) for one in segments)
    plan = replace(plan, disk_budget_gb=(1.5 * logged + 5 * sizes.STORE_BYTES) / 1e9)
    host = followed(plan, segments, tmp_path / "run")
    assert gather(host.folder, workers=1, sync=False).thinned


@pytest.mark.parametrize("seed", SEEDS)
def test_a_spread_run_gives_the_same_answers_however_late_a_log_comes(seed, tmp_path):
    draw = random.Random(seed)
    first, end = draw.randrange(300, 1500), draw.choice([ROUNDS, draw.randrange(3500, ROUNDS, 100)])
    away = range(first, draw.randrange(first + 1, ROUNDS))
    cut = {"at": away.start, "until": away.stop, "do": "cut", "nodes": ["a/0"]}
    plan, pairs = spread(tmp_path, draw.sample([cut, drawn_event(draw, "a")], draw.randrange(3)))
    if end < ROUNDS:
        for last, finished in zip(pairs[end // 100 - 1], pairs[-1], strict=True):
            last.end = "released" if finished.key.seat else "asked"
    if draw.random() < 0.5:
        break_range(pairs[draw.randrange(3, end // 100)][1])
    segments = [one for pair in pairs for one in pair if one.rounds <= end]
    save(tmp_path / "whole", segments)
    segments.sort(key=lambda one: away.stop if one.key.seat and one.rounds in away else one.rounds)
    followed(plan, segments, tmp_path / "run")
    found = []
    for folder in tmp_path / "whole", tmp_path / "run":
        gather(folder, workers=1, sync=False)
        verdict = judge.judge(folder, workers=1)
        found.append((verdict.promises, verdict.liars, verdict.incidents))
    assert found[0] == found[1]
