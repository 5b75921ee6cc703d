"""The verdict in words: a table of the promises, the main figures, and what to look at next."""

from __future__ import annotations

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from rich.console import Group, RenderableType

from gridsieve.cli import terminal
from gridsieve.cli.terminal import command_line, text
from gridsieve.tools.grammar import counted

if TYPE_CHECKING:
    from gridsieve.judge.verdict import GateResult, PromiseFinding, Verdict, Violation

LISTED = 8  # of a list that may be long; summary.json has all of it


def pace(engine: str, slowdown: float | None) -> str:
    if engine == "virtual":
        return "on a simulated clock"
    if slowdown is None:
        return "at an unknown pace"
    if slowdown == 1:
        return "live in real time"
    return f"live at slowdown {slowdown:g} (a round lasts {slowdown:g} times its nominal length)"


def describe(verdict: Verdict, folder: Path, *closing: str) -> Group:
    from gridsieve.judge import words
    from gridsieve.tools.summary import blackout

    rows = [
        (
            promise,
            terminal.status(finding.status),
            words.judged(finding, verdict.judged.get(promise, 0.0)),
            _margin(finding),
        )
        for promise, finding in verdict.findings.items()
    ]
    return Group(
        text(f"{verdict.name}: policy {verdict.policy}, seed {verdict.seed}", "bold"),
        f"{counted(verdict.controllers, 'controller')} "
        f"in {counted(len(verdict.islands) + len(verdict.islands_not_run), 'island')}, "
        f"{counted(verdict.rounds_run, 'round')}, {_pace(verdict)}",
        *verdict.notes,
        "",
        terminal.table(("promise", "verdict", "judged in", "closest to its limit"), rows),
        *_rounds_covered(verdict),
        "",
        *_figures(verdict),
        *_lists(verdict),
        *_breaks(verdict, folder),
        "",
        text(f"{_conclusion(verdict)}{blackout(verdict)}.", terminal.STYLES[verdict.status]),
        *(_gate(verdict.gate) if verdict.gate else []),
        *closing,
    )


def _gate(gate: GateResult) -> Iterator[RenderableType]:
    unmet = [one for one in gate.expectations if one.met is False]
    if gate.status == "passed":
        words = f"The gate passed: all {len(gate.expectations)} expectations are met."
        yield text(words, terminal.STYLES["held"])
    elif gate.status == "failed":
        yield text("The gate failed.", terminal.STYLES["broken"])
        yield from (f"  expected: {one.wanted}; found: {one.found}" for one in unmet)
    else:
        yield text("The gate is inconclusive.", terminal.STYLES["inconclusive"])


def _pace(verdict: Verdict) -> str:
    if verdict.real_time:
        return pace(verdict.engine, 1)
    if verdict.engine == "live" and verdict.slowdown == 1:
        if not verdict.rounds_run:
            return "live"
        return "live, but not in real time: too many rounds were missed or late"
    return pace(verdict.engine, verdict.slowdown)


def _margin(finding: PromiseFinding) -> str:
    from gridsieve.judge import words

    if margin := words.shown_margin(finding):
        return f"{margin.clause}: {words.margin(margin)}"
    return f"failed: {finding.violations[0].clause}" if finding.violations else ""


def _rounds_covered(verdict: Verdict) -> Iterator[str]:
    from gridsieve.judge import words
    from gridsieve.tools.summary import rounds_covered

    for promise, finding in verdict.findings.items():
        if (shown := words.shown_margin(finding)) and (covered := rounds_covered(promise, shown)):
            yield f"The figure for {promise} is taken {covered}."


def _figures(verdict: Verdict) -> Iterator[str]:
    from gridsieve.judge import words
    from gridsieve.tools.summary import left_out, marks, unserved_kwh

    if sentences := marks(verdict):
        yield " ".join(sentences)
    took = verdict.isolation_rounds
    if took.median is not None:
        yield f"Rounds to isolation: median {took.median:g}, p99 {took.p99:g}, max {took.max:g}."
    wall = verdict.isolation_ms
    if wall.median is not None:
        yield f"In wall ms: median {wall.median:.0f}, p99 {wall.p99:.0f}, max {wall.max:.0f}."
    harm = verdict.harm
    if harm.voltage_min is not None:
        yield (
            f"Voltage of all buses after start-up: {harm.voltage_min:.4f} ({harm.voltage_min_bus}) "
            f"to {harm.voltage_max:.4f} ({harm.voltage_max_bus})."
        )
    if harm.share_max is not None:
        yield (
            "Share of honest converters after start-up: "
            f"up to {harm.share_max:.3f} ({harm.share_max_node})."
        )
    if (most := harm.hijacked_share_max) is not None:
        yield f"Share of hijacked converters: up to {most:.3f} ({harm.hijacked_share_max_node})."
    if unserved := unserved_kwh(verdict):
        yield f"Energy not served: {words.kwh(unserved)}."
    if harm.voltage_min is not None and (gaps := left_out(verdict)):
        yield f"These figures leave out {gaps}."
    worst = verdict.excursion
    if worst.window_200 is not None and worst.window_50 is not None:
        sent = "" if worst.sent is None else f"{worst.sent:.2g}"
        yield (
            f"Estimates lay at most {worst.window_200:.2g} pu outside the healthy readings of the "
            f"last 200 rounds, and {worst.window_50:.2g} outside those of the last 50."
            + (sent and f" As sent to neighbors, they lay {sent} outside.")
        )
    if verdict.cpu_us_per_controller_round is None:  # no round is on record
        return
    if verdict.missed_round_fraction is not None:
        late = verdict.late_ms
        yield (
            f"Rounds missed: {verdict.missed_round_fraction:.3%}. "
            f"Late by: p50 {late.p50:.2f} ms, p99 {late.p99:.2f} ms, max {late.max:.1f} ms."
        )
    yield f"CPU: {verdict.cpu_us_per_controller_round:.1f} us per controller and round."


def _lists(verdict: Verdict) -> Iterator[str]:
    """Each list has first what matters most, since only its head is shown."""
    from gridsieve.judge import words
    from gridsieve.tools import summary

    liars = [
        f"{liar.node}, {liar.attack} from round {liar.first_lie}: {words.liar(liar)}"
        for liar in summary.gravest_hijacks(verdict)
    ]
    incidents = [
        f"{incident.node}: {words.incident(incident)}"
        for incident in summary.gravest_incidents(verdict)
    ]
    astray = [f"{node}, {words.off_share(one)}" for node, one in summary.off_the_share(verdict)]
    balances = [
        f"{island.name}, {side.lower()}: "
        + ", ".join(f"{name} {words.kwh(kwh)}" for name, kwh in own.items())
        for island in verdict.islands
        if island.energy and island.energy.balance
        for side, own in summary.balance(island.energy.balance).items()
    ]
    departures = [
        f"{island.name}, {', '.join(left.promises)}, rounds {left.start} to {left.until - 1}: "
        + left.words
        for island in verdict.islands
        for left in island.assumptions_left
    ]
    exceptions = {
        (promise, one.excuse): f"{promise}, from round {one.round} at {one.node or one.island}: "
        + words.EXCUSES[one.excuse]
        for promise, finding in verdict.findings.items()
        for one in reversed(finding.excused)
        if one.excuse in words.EXCUSES and finding.status != "broken"
    }
    stays_connected = any(
        liar.isolated_by and liar.rounds_to_disconnection is None for liar in verdict.liars
    )
    for title, lines in (
        ("Liars:", liars),
        ("Energy:", balances),
        ("Trips:", list(map(words.trip, verdict.trips))),
        ("Split:", [words.split(one) for island in verdict.islands for one in island.splits]),
        ("Dead, with no source:", [words.dead(*one) for one in verdict.dead_sections()]),
        ("Incidents:", incidents),
        ("Off the common share, though at no limit:", astray),
        ("Not judged:", departures),
        ("Excused by an exception of the promise:", list(exceptions.values())),
        ("Measured faults:", verdict.measured_faults),
        ("Faults from outside the program:", verdict.outside_faults),
        ("Hosts lost:", verdict.hosts_lost),
        ("The records cannot settle everything:", verdict.inconclusive),
    ):
        if lines:
            yield from ("", title, *(f"  {line}" for line in lines[:LISTED]))
        if len(lines) > LISTED:
            yield f"  and {len(lines) - LISTED} more, which --json lists"
        if lines is liars and stays_connected:
            yield f"  {words.ISOLATION}"


def _breaks(verdict: Verdict, folder: Path) -> Iterator[RenderableType]:
    for promise, finding in verdict.findings.items():
        if finding.status == "broken":
            yield ""
            yield from _break(promise, finding, folder)


def _break(promise: str, finding: PromiseFinding, folder: Path) -> Iterator[RenderableType]:
    """The first failure. If that came before any attack, also the first one under attack."""
    first = finding.violations[0]
    attacked = next((one for one in finding.violations if one.attacked), None)
    others = f" (first of {finding.violation_count:,} times)" if finding.violation_count > 1 else ""
    when = "" if first.attacked else ", before any attack or sensor fault"
    yield text(f"{promise} broke at {_where(first)}{when}{others}", terminal.STYLES["broken"])
    yield f"  {first.words}"
    if attacked and attacked is not first:
        before = counted(finding.unattacked_count, "time")
        yield f"  It broke {before} before any attack. After one, first at {_where(attacked)}:"
        yield f"  {attacked.words}"
    culprit = (attacked or first).culprit
    step = ("explain", folder, culprit) if culprit else ("report", folder)
    yield f"  next: {command_line(*step)}"


def _where(violation: Violation) -> str:
    return f"{violation.node or violation.island} in round {violation.round}"


def _conclusion(verdict: Verdict) -> str:
    def those(status: str) -> list[str]:
        return [promise for promise, found in verdict.promises.items() if found == status]

    if verdict.status == "broken":
        return f"Broken: {', '.join(those('broken'))}"
    if verdict.status == "inconclusive":
        return "Inconclusive"
    if those("not_exercised"):
        return f"No promise broke. Not put to the test: {', '.join(those('not_exercised'))}"
    return "All seven promises held"
