"""Check a run folder's form and figures, and compare its verdict with the promises' own words."""

import json
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
from outside_fidelity import fidelity
from outside_folder import (
    COLUMNS,
    JOINING,
    STATUS_NAMES,
    VERDICT_NAMES,
    Folder,
    Island,
    lately,
)
from outside_promises import PROMISES, first

SUMMARY_KEYS = """format engine controllers rounds slowdown promises false_isolations uncaught
    isolation_rounds missed_round_fraction late_ms cpu_us_per_controller_round"""
NULLABLE = {
    "rounds": {"est_voltage", "est_share", "setpoint", "committed"},
    "verdicts": {"synced_round"},
    "events": {"until", "kind", "first_lie"},
}


def form(folder: Folder) -> Iterator[str]:
    for name, columns in COLUMNS.items():
        table = folder.tables[name]
        for column in columns.split():
            if table[column].null_count and column not in NULLABLE.get(name, ()):
                yield f"{name}.{column} has nulls"
            if table[column].type == "double" and pc.any(pc.is_nan(table[column])).as_py():
                yield f"{name}.{column} has NaN"
    for table, column, names in (
        ("rounds", "status", STATUS_NAMES),
        ("verdicts", "verdict", VERDICT_NAMES),
    ):
        for name in set(folder.tables[table][column].unique().to_pylist()) - set(names):
            yield f"unknown {column} {name}"
    for table, column in (("rounds", "status"), ("plant", "voltage")):
        if len(folder.tables[table]) != (~np.isnan(folder.grids[column])).sum():
            yield f"{table} has two rows for a round and node"
    yield from (f"summary lacks {k}" for k in SUMMARY_KEYS.split() if k not in folder.summary)
    for node in folder.nodes:
        if not any((folder.path / "state" / node).iterdir()):
            yield f"{node} has no store"
    hit = {(row["event"], row["node"]): row for row in folder.events}
    slack = 0 if folder.summary["engine"] == "virtual" else 5
    for number, event in enumerate(folder.scenario.get("event", [])):
        for node in event.get("nodes", []):
            row = hit.get((number, node))
            if not row or row["do"] != event["do"] or abs(row["round"] - event["at"]) > slack:
                yield f"event {number} on {node} is recorded as {row}"
            elif event["do"] == "hijack" and row["first_lie"] is None:
                yield f"event {number} on {node} has no first_lie"


def rows(isle: Island, virtual: bool) -> Iterator[str]:
    acting = isle.ran & (isle.status != JOINING)
    for column in ("est_voltage", "est_share"):
        wrong = np.isnan(isle.grid[column]) == acting
        yield from first(isle, wrong, f"{column} is null, or not, against its status")
    for column in ("setpoint", "committed"):
        yield from first(isle, acting & np.isnan(isle.grid[column]), f"{column} is null")
    yield from first(isle, ~lately(isle.running, 1) & isle.ran, "a stopped node ran")
    yield from first(isle, isle.grid["heard"] > isle.linked.sum(axis=1), "heard too many")
    for row in isle.verdicts:
        if not isle.linked[row["i"], row["j"]]:
            yield f"a verdict on a stranger: {row}"
    changes = Counter((row["round"], row["observer"], row["subject"]) for row in isle.verdicts)
    twice = [key for key, count in changes.items() if count > 1]
    if twice:
        yield f"two verdicts in one round, whose order a reader's sort may lose: {twice[0]}"
    sensors = isle.scenario["sensors"]
    for name, kind in (("voltage", "voltage"), ("share", "current")):
        truth = isle.grid[name]
        bound = sensors[f"{kind}_error"] * abs(truth) + 4 * sensors[f"{kind}_noise"] + 1e-12
        off = abs(isle.grid[f"sensed_{name}"] - truth) > bound
        yield from first(isle, off & isle.sound, f"a sound {kind} sensor is out of bounds")
    settled = isle.grid["followed"] - isle.droop * isle.grid["share"]
    free = isle.quiet[:, None] & (abs(isle.grid["share"]) < 1.49)
    yield from first(isle, free & (abs(settled - isle.grid["voltage"]) > 0.002), "off the droop")
    if virtual:
        yield from first(isle, isle.running & ~isle.ran, "a round is missing")
        yield from first(isle, np.isnan(isle.grid["voltage"]), "a plant row is missing")
        yield from first(isle, isle.grid["late_ms"] > 0, "late in a virtual run")


def figures(folder: Folder) -> Iterator[str]:
    """Work out the summary's figures again."""
    false, uncaught, took, owed, missed = set(), 0, [], 0, 0
    summary = folder.summary
    for isle in folder.islands:
        isolated = {}
        for row in isle.verdicts:
            r, i, j = row["round"], row["i"], row["j"]
            if row["verdict"] == "hijacked" and isle.honest[r, i]:
                isolated.setdefault((i, j), r)
                if isle.honest[r, j]:
                    false.add((row["observer"], row["subject"]))
        for lie in isle.of("hijack"):
            j, start = lie["i"], lie["first_lie"]
            if start is None:
                continue
            able = (isle.in_reach[:, :, j] & isle.honest)[start : lie["until"]]
            times = {i: isolated[i, j] - start for i in isle.neighbors(j) if (i, j) in isolated}
            if set(np.flatnonzero(able.any(axis=0))) - set(times):
                uncaught += 1
                continue
            near = [time for i, time in times.items() if able[: time + 1, i].all()]
            if near and max(near) >= 0:  # else an earlier hijack of this node has its figure
                took.append(max(near))
        slowdown = np.full_like(isle.grid["late_ms"], summary["slowdown"])
        for pace in json.loads((folder.path / "run.json").read_text()).get("paces", []):
            slowdown[max(pace["round"], 0) :] = pace["slowdown"]
        late = isle.grid["late_ms"] > folder.scenario["round_ms"] * slowdown
        owed += isle.running.sum()
        missed += (isle.running & (late | ~isle.ran)).sum()
    late = folder.tables["rounds"]["late_ms"].to_numpy()
    claimed = summary | summary["isolation_rounds"]
    claimed |= {f"late_ms {key}": value for key, value in summary["late_ms"].items()}
    expected = {
        "controllers": (len(folder.nodes), 0),
        "rounds": (folder.rounds, 0),
        "false_isolations": (len(false), 0),
        "uncaught": (uncaught, 0),
        "median": (np.median(took), 0.5) if took else (None, 0),
        "max": (max(took, default=None), 0),
        "missed_round_fraction": (missed / owed, 0.0005),
        "late_ms p50": (np.median(late), 0.02 * np.median(late) + 0.01),
        "late_ms p99": (np.quantile(late, 0.99), 0.05 * np.quantile(late, 0.99) + 0.01),
        "late_ms max": (late.max(), 0.01),
    }
    for key, (value, slack) in expected.items():
        said = claimed[key]
        if said != value and (None in (said, value) or abs(said - value) > slack):
            yield f"summary says {key} = {said}, the tables {value}"
    if not summary["cpu_us_per_controller_round"] > 0:
        yield "no CPU time"


def check(path: Path, status: int, *, must_hold: bool = True) -> list[str]:
    """Everything wrong with a run that ended with this exit status. A baseline need not hold."""
    folder = Folder(path)
    said = folder.summary["promises"]
    wrong = [*form(folder), *figures(folder)]
    for isle in folder.islands:
        virtual = folder.summary["engine"] == "virtual"
        wrong += [*rows(isle, virtual), *fidelity(isle, virtual)]
    due = 1 if "broken" in said.values() else 3 if "inconclusive" in said.values() else 0
    if status != due:
        wrong.append(f"exit status {status} with {said}")
    for name, promise in PROMISES.items():
        found = [text for isle in folder.islands for text in promise(isle)]
        if found and (must_hold or said[name] != "broken"):
            more = f" [and {len(found) - 1} more]" if found[1:] else ""
            wrong.append(f"{name} (called {said[name]}): {found[0]}{more}")
        elif not found and said[name] not in ("held", "not_exercised"):
            wrong.append(f"{name} is called {said[name]}, but nothing here breaks it")
    return wrong
