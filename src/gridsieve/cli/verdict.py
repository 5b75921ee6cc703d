"""The verdict in words: a table of the promises, the main figures, and what to look at next."""

from __future__ import annotations

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from rich.console import Group, RenderableType

from gridsieve.cli import terminal
from gridsieve.cli.terminal import command_line, count, text

if TYPE_CHECKING:
    from gridsieve.judge.verdict import Finding, Margin, Verdict

LISTED = 8  # of a list that may be long; summary.json has all of it


def pace(engine: str, slowdown: float) -> str:
    if engine == "virtual":
        return "on a simulated clock"
    if slowdown == 1:
        return "live in real time"
    return f"live at slowdown {slowdown:g} (a round lasts {slowdown:g} times its nominal length)"


def describe(verdict: Verdict, folder: Path, *closing: str) -> Group:
    rows = [
        (promise, terminal.status(finding.status), _margin(finding.margin))
        for promise, finding in verdict.findings.items()
    ]
    return Group(
        text(f"{verdict.name}: policy {verdict.policy}, seed {verdict.seed}", "bold"),
        f"{count(verdict.controllers, 'controller')} in {count(len(verdict.islands), 'island')}, "
        f"{count(verdict.rounds_run, 'round')}, {pace(verdict.engine, verdict.slowdown)}",
        "",
        terminal.table(("promise", "verdict", "closest to its limit"), rows),
        "",
        *_figures(verdict),
        *_caveats(verdict),
        *_breaks(verdict, folder),
        "",
        text(_conclusion(verdict), terminal.STYLES[verdict.status]),
        *closing,
    )


def _margin(margin: Margin | None) -> str:
    if margin is None:
        return ""
    clause = margin.clause.replace("_", " ")
    return f"{clause}: {margin.worst:.4g} of {margin.limit:g} {margin.unit}"


def _figures(verdict: Verdict) -> Iterator[str]:
    yield (
        f"Liars: {len(verdict.liars)}, of which {verdict.uncaught} uncaught. "
        f"False isolations: {verdict.false_isolations}."
    )
    took = verdict.isolation_rounds
    if took.median is not None:
        yield f"Rounds to isolation: median {took.median:g}, p99 {took.p99:g}, max {took.max:g}."
    harm = verdict.harm
    if harm.share_max is not None:
        yield (
            f"Healthy converters: voltage {harm.voltage_min:.4f} to {harm.voltage_max:.4f}, "
            f"share up to {harm.share_max:.3f}."
        )
    worst = verdict.excursion
    yield (
        f"Furthest outside the honest range: {worst.window_200:.2g} over 200 rounds, "
        f"{worst.window_50:.2g} over 50."
    )
    if verdict.engine == "live":
        late = verdict.late_ms
        yield (
            f"Rounds missed: {verdict.missed_round_fraction:.3%}. "
            f"Late by: p50 {late.p50:.2f} ms, p99 {late.p99:.2f} ms, max {late.max:.1f} ms."
        )
    yield f"CPU: {verdict.cpu_us_per_controller_round:.1f} us per controller and round."


def _caveats(verdict: Verdict) -> Iterator[str]:
    departures = [
        f"{island.name}, rounds {left.start} to {left.until}: {left.words}"
        for island in verdict.islands
        for left in island.assumptions_left
    ]
    for title, lines in (
        ("Outside the promises' assumptions:", departures),
        ("Faults from outside the program:", verdict.outside_faults),
        ("Hosts lost:", verdict.hosts_lost),
        ("Hosts that were away and came back:", verdict.hosts_absent),
        ("The simulator's plant link failed:", verdict.lapses),
        ("The records cannot settle everything:", verdict.inconclusive),
    ):
        if lines:
            yield from ("", title, *(f"  {line}" for line in lines[:LISTED]))
        if len(lines) > LISTED:
            yield f"  and {len(lines) - LISTED} more, which --json lists"


def _breaks(verdict: Verdict, folder: Path) -> Iterator[RenderableType]:
    for promise, finding in verdict.findings.items():
        if finding.status == "broken":
            yield ""
            yield from _break(promise, finding, folder)


def _break(promise: str, finding: Finding, folder: Path) -> Iterator[RenderableType]:
    first = finding.violations[0]
    where = f"{first.node or first.island} in round {first.round}"
    others = f" (first of {finding.violation_count:,})" if finding.violation_count > 1 else ""
    yield text(f"{promise} broke at {where}{others}", terminal.STYLES["broken"])
    yield f"  {first.words}"
    step = ("explain", folder, first.node) if first.node else ("report", folder)
    yield f"  next: {command_line(*step)}"


def _conclusion(verdict: Verdict) -> str:
    def those(status: str) -> list[str]:
        return [promise for promise, found in verdict.promises.items() if found == status]

    if verdict.status == "broken":
        return f"Broken: {', '.join(those('broken'))}."
    if verdict.status == "inconclusive":
        return "Inconclusive."
    if those("not_exercised"):
        return f"No promise broke. Not put to the test: {', '.join(those('not_exercised'))}."
    return "All seven promises held."
