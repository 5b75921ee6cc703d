"""Check a run folder against the promises' own words, and compare the verdict in it.

    python tests/outside/outside_check.py DIR ...

It prints each promise that fails, and each disagreement with the folder's verdict or figures.
The exit status is 1 if there is any. It reads measured faults, but not `outside.toml`.
"""

import hashlib
import os
import sys
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from outside_fidelity import fidelity, missing
from outside_folder import COLUMNS, HIJACKED, LONG, SETTLE, Folder, Island, lately, spans
from outside_promises import (
    PROMISES,
    agreement_binds,
    false_isolations,
    outside_limits,
    seen_healthy,
    without_cause,
)

SUMMARY_KEYS = """format engine controllers rounds rounds_run slowdown promises judged incidents
    false_isolations false_alarms uncaught isolation_rounds missed_round_fraction late_ms
    cpu_us_per_controller_round"""
NULLABLE = """est_voltage est_share asked_share committed synced_round until kind first_lie peer"""


def cells(name: str, table: pa.Table) -> Iterator[str]:
    for column in COLUMNS[name].split():
        values = table[column]
        if (name, column) == ("rounds", "setpoint"):  # null until it has seen its converter
            values = table.filter(pc.field("status") != "joining")[column]
        if values.null_count and column not in NULLABLE.split():
            yield f"{name}.{column} has nulls"
        if values.type == "double" and pc.any(pc.is_nan(values)).as_py():
            yield f"{name}.{column} has NaN"


def form(folder: Folder, figures: dict[str, list]) -> Iterator[str]:
    for name in sorted(COLUMNS.keys() - LONG):
        yield from cells(name, folder.table(name))
    for name, filled in zip(LONG, np.sum(figures["filled"], axis=0), strict=True):
        if folder.datasets[name].count_rows() != filled:
            yield f"{name} has two rows for a round and node, or rows for none or after the end"
    yield from (f"summary lacks {k}" for k in SUMMARY_KEYS.split() if k not in folder.summary)
    for line in (folder.path / "manifest.sha256").read_text().splitlines():
        digest, _, name = line.partition("  ")
        file = folder.path / name
        if len(digest) == 64 and hashlib.sha256(file.read_bytes()).hexdigest() != digest:
            yield f"{name} is not as the manifest says"
    hit = {(row["event"], row["node"]): row for row in folder.table("events").to_pylist()}
    for number, event in enumerate(folder.scenario.get("event", []) if folder.virtual else []):
        for node in event.get("nodes", []) if event["at"] < folder.rounds else []:
            row = hit.get((number, node))
            if not row or (row["do"], row["round"]) != (event["do"], event["at"]):
                yield f"event {number} on {node} is recorded as {row}"


def tally(isle: Island, figures: dict[str, list]) -> None:
    """Add this island's part of the summary's figures. Some have a least and a most."""
    filled = (~np.isnan(isle.column[name]) for name in ("status", "voltage", "passive"))
    figures["filled"].append([mask.sum() for mask in filled])
    figures["late"].append(isle.tables["rounds"]["late_ms"].to_numpy().astype(np.float32))
    figures["false"] += {(row["observer"], row["subject"]) for row in false_isolations(isle)}
    settled, tapped = ~lately(~isle.healthy, SETTLE + 60), lately(isle.deceived, SETTLE)
    isolated = set()  # each lasts until one of the two is reinstated
    for row in isle.verdicts:
        r, i, j = row["round"], row["i"], row["j"]
        if row["verdict"] == "hijacked" and isle.healthy[r, [i, j]].all():
            orders = (one for one in isle.of("reinstate") if one["i"] in (i, j))
            isolated.add((i, j, sum(one["round"] <= r for one in orders)))
        if row["verdict"] in ("suspect", "faulty") and isle.healthy[r, [i, j]].all():
            figures["alarms"].append(
                settled[r, j]
                and isle.assumed_mended[r]
                and not tapped[r, j, i]
                and seen_healthy(isle, r, i, j)
            )
    figures["alarms"] += [True] * len(isolated)
    for lie in isle.of("hijack"):
        j, start = lie["i"], lie["first_lie"]
        if start is None or start >= isle.rounds:
            continue
        near = isle.honest & isle.linked[j]
        sure = (isle.connects[:, :, j] & near)[start : lie["until"]].all(axis=0)
        may = (isle.audible[:, j] & isle.alive & near)[start:].any(axis=0)
        holds = isle.holds[start:, :, j] == HIJACKED
        # What follows a reinstatement is for another hijack, and what follows a new lie may be.
        stop, renewed = (
            min([isle.rounds, *(at for at in rounds if at and at > start)]) - start
            for rounds in (
                [
                    row["round"]
                    for row in isle.of("reinstate")
                    if row["i"] == j and isle.cleans(row)
                ],
                [row["first_lie"] for row in isle.of("hijack") if row["i"] == j],
            )
        )
        holds[stop:] = False
        never = ~holds.any(axis=0)
        unsure = ~holds[:renewed].any(axis=0) | (holds[0] & ~holds[:stop].all(axis=0))
        due = start + 50 + 5 * lie["spec"].get("every", 0)
        sure &= near[start : due + 1].all(axis=0)  # not about to be hijacked itself
        sure &= isle.running[min(due, isle.rounds - 1) :].any(axis=0)  # nor gone for good
        figures["uncaught"] += [lie["node"]] * bool((never & sure).any())
        figures["maybe uncaught"] += [lie["node"]] * bool((unsure & may).any() or never.all())
        took = holds.argmax(axis=0)
        for i in np.flatnonzero(sure):  # it was in reach until it did
            sure[i] = (isle.connects[:, i, j] & near[:, i])[start : start + took[i] + 1].all()
        least = took[sure].max(initial=0) * (
            not (unsure & may).any() and took[sure].min(initial=1) > 0
        )
        again = np.diff(holds, axis=0, prepend=True) & holds  # after an earlier one lapsed
        figures["took"].append([least, max(took.max(), again.argmax(axis=0).max())])
    for what, out in outside_limits(isle).items():
        for k in np.flatnonzero(out.any(axis=0)):
            figures["incidents"] += [(isle.buses[k], what, a) for a, _ in spans(out[:, k])]
    calm = agreement_binds(isle) * isle.running.any(axis=1)
    figures["rounds"].append(
        [isle.folder.rounds, calm.sum(), isle.unsure_rounds, isle.assumed_for_range.sum()]
    )
    late_ms = isle.column["late_ms"]
    run = isle.folder.run
    own = [at for at, host in enumerate(run["hosts"]) if isle.name in host["islands"]]
    cell = next((one for one in run.get("cells", []) if own[0] in one["hosts"]), run)
    slowdown = np.full((isle.rounds, 1), float(cell["slowdown"]))
    for pace in cell["paces"]:
        slowdown[max(pace["round"], 0) :] = pace["slowdown"]
    overrun = late_ms > isle.scenario["round_ms"] * slowdown
    missed = ~isle.ran | (overrun & (not cell.get("waited")))
    due = isle.running | isle.ran, isle.alive
    own = sum(isle.folder.run.get("overruns", {}).get(name, 0) for name in isle.nodes)
    figures["missed"].append([[(missed & up).sum() + own, up.sum()] for up in due])


def compare(folder: Folder, figures: dict[str, list]) -> Iterator[str]:
    summary, late = folder.summary, np.concatenate(figures["late"])
    said = summary | {f"late_ms {key}": value for key, value in summary["late_ms"].items()}
    said |= {f"judged {key}": value for key, value in summary["judged"].items()}
    said["isolation_rounds max"] = summary["isolation_rounds"]["max"] or 0
    if summary["liars"] and all(liar["fate"] == "out_of_reach" for liar in summary["liars"]):
        said["uncaught"] = said["uncaught"] or 0
    rounds, calm, unsure, assumed = np.sum(figures["rounds"], axis=0)
    stirred = summary["findings"]["agreement"]["violation_count"]  # each may add a judged round
    missed = np.sort([count / max(due, 1) for count, due in np.sum(figures["missed"], axis=0)])
    bounds = {
        "controllers": [len(folder.nodes)] * 2,
        "rounds_run": [folder.rounds] * 2,
        "false_isolations": [len(figures["false"])] * 2,
        "false_alarms": [sum(figures["alarms"]), len(figures["alarms"])],
        "uncaught": [len(set(figures[key])) for key in ("uncaught", "maybe uncaught")],
        "isolation_rounds max": np.max([[0, 0], *figures["took"]], axis=0),
        "judged agreement": np.array([calm - unsure, calm + stirred]) / rounds + [-0.02, 0.002],
        "judged range": [0, assumed / rounds + 0.002],
        "missed_round_fraction": missed * [0.9, 1.1] + [-0.0005, 0.0005],
        "late_ms p50": np.quantile(late, [0.48, 0.52]) * [0.98, 1.02] + [-0.01, 0.01],
        "late_ms p99": np.quantile(late, [0.985, 0.995]) * [0.95, 1.05] + [-0.01, 0.01],
        "late_ms max": late.max() + np.array([-0.01, 0.01]),
        "cpu_us_per_controller_round": [1, np.inf],
    }
    for key, (least, most) in bounds.items():
        if summary["engine"] == "virtual" and key.startswith(("missed_round", "late_ms")):
            if said[key] is not None or least > 0:
                yield f"summary says {key} = {said[key]}, the tables {least}, with no wall clock"
        elif said[key] is None or not least <= said[key] <= most:
            yield f"summary says {key} = {said[key]}, the tables {least} to {most}"
    listed = {(row["node"], row["what"], row["round"]) for row in summary["incidents"]}
    odd, unlisted = listed ^ set(figures["incidents"]), summary.get("unlisted_incidents", 0)
    if odd & listed or len(odd) != unlisted:
        yield f"{len(odd)} incidents are in the summary or the tables alone: {sorted(odd)[:1]}"


def examine(isle: Island) -> tuple[dict[str, list], dict[str, list]]:
    """What is wrong with one island, by promise or other heading; and its figures."""
    parts = PROMISES | {"missing": missing, "no cause": without_cause, "untrue": fidelity}
    found, figures = {name: list(part(isle)) for name, part in parts.items()}, defaultdict(list)
    found["untrue"] += [text for name in LONG for text in cells(name, isle.tables[name])]
    tally(isle, figures)
    return found, figures


def examine_share(path: Path, share: slice) -> list:
    folder = Folder(path)
    return [examine(Island(folder, spec)) for spec in folder.scenario["island"][share]]


def check(
    path: Path, status: int | None = None, *, must_hold: bool = True, workers: int = 1
) -> list[str]:
    """Everything wrong with a run that ended with this exit status. A baseline need not hold."""
    folder = Folder(path)
    if not folder.rounds:
        return [f"no round was run: {folder.summary['inconclusive']}"]
    found, figures = defaultdict(list), defaultdict(list)
    shares = [slice(first, None, workers) for first in range(workers)]
    with (
        ProcessPoolExecutor(workers, get_context("spawn")) if workers > 1 else nullcontext() as pool
    ):
        for results in (pool.map if pool else map)(partial(examine_share, path), shares):
            for result in results:
                for whole, part in zip((found, figures), result, strict=True):
                    for name, values in part.items():
                        whole[name] += values
    said = folder.summary["promises"]
    wrong = [*form(folder, figures), *found["untrue"], *compare(folder, figures)]
    unsure = "inconclusive" in said.values() or bool(folder.summary["inconclusive"])
    cut_short = folder.run["interrupted"] and not folder.run["asked_to_stop"]
    hijacks = folder.table("events").filter(pc.field("do") == "hijack")
    idle = hijacks["first_lie"].null_count > 0  # an event that never happened
    if status not in (None, 1 if "broken" in said.values() else 3 if unsure or cut_short else 0):
        wrong.append(f"exit status {status} with {said}")
    if found["missing"] and not unsure:
        wrong.append(f"not inconclusive, but {found['missing'][0]}")
    elif unsure and (must_hold or not found["missing"]) and not (cut_short or idle):
        wrong.append(f"inconclusive: {found['missing'][:1]} {folder.summary['inconclusive'][:1]}")
    for name in PROMISES:
        more = f" [and {len(found[name]) - 1} more]" if found[name][1:] else ""
        due = must_hold and name != "safe"
        if found[name] and (due or said[name] not in ("broken", "inconclusive")):
            wrong.append(f"{name} (called {said[name]}): {found[name][0]}{more}")
        elif not found[name] and said[name] == "broken":
            violation = folder.summary["findings"][name]["violations"][:1]
            wrong.append(f"{name} is called broken, but nothing here breaks it: {violation}")
    if must_hold and found["no cause"]:
        wrong.append(f"safe (called {said['safe']}): {found['no cause'][0]}")
    if must_hold and any(figures["alarms"]):
        wrong.append(f"{sum(figures['alarms'])} false alarms")
    return wrong


if __name__ == "__main__":
    failed = False
    for name in sys.argv[1:] or sys.exit(__doc__):
        texts = check(Path(name), workers=min(len(os.sched_getaffinity(0)), 4))
        print(f"{name}: {len(texts) or 'no'} findings", *texts, sep="\n  ")
        failed |= bool(texts)
    sys.exit(failed)
