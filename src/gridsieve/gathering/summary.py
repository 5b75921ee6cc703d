"""``run.json``, from the ledger and from what each island's own logs say."""

import math
from collections.abc import Sequence

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gridsieve.ledger.entries import End as Ended
from gridsieve.ledger.state import Ledger
from gridsieve.records import orders
from gridsieve.records.agenda import Agenda
from gridsieve.records.info import Cell, Gone, HostRecord, RunInfo
from gridsieve.records.mark import Mark, united
from gridsieve.records.observations import Broken, SlowCode
from gridsieve.records.orders import End
from gridsieve.records.segment import KeySpan, StreamId, joined
from gridsieve.scenario.model import Scenario
from gridsieve.system.spans import Span

_UNLISTED = "an event was obeyed that the ledger here lacks"


class IslandRun(Struct, kw_only=True):
    """How an island's run went. Nothing in it depends on another island."""

    cell: Cell  # without its hosts' indexes
    end: End | None  # None: it was cut short, or has not ended yet
    is_whole: bool  # it has ended, and no segment of it is missing
    segments: list[KeySpan]
    cpu_seconds: list[tuple[StreamId, float]]
    failures: list[tuple[int, str]]  # each with the first round that it may have affected
    slow_code: list[SlowCode]
    overruns: dict[str, int]
    gone: list[Gone]
    thinned: list[Span] = []
    held_up_by: str = ""  # the host, when it was furthest behind
    unlisted_round: int | None = None
    engine: str = "live"
    run: str = ""  # what its logs call it
    mark: Mark | None = None


def agenda(planned: Scenario, ledger: Ledger) -> tuple[Agenda, Scenario]:
    """With it comes the scenario that has the injected events too."""
    found = Agenda.of(planned.events, ledger.orders.values())
    return found, replace(planned, events=found.events) if found.orders else planned


def merged(planned: Scenario, ledger: Ledger, runs: Sequence[IslandRun]) -> RunInfo:
    """``runs`` is by island."""
    names, engine = [island.name for island in planned.islands], runs[0].engine
    reached = {island: run.cell.rounds_run for island, run in zip(names, runs, strict=True)}
    rounds, ends = max(reached.values(), default=0), {run.end for run in runs}
    is_short = min(reached.values(), default=0) < planned.rounds
    complete = all(run.is_whole for run in runs) and all(one.ended for one in ledger.islands)
    meant = {"asked", "interrupted"} if planned.open_ended else {"asked"}
    info = RunInfo(
        engine=engine,
        run=next((run.run for run in runs if run.run), ""),
        mark=united(run.mark for run in runs),
        rounds_run=rounds,
        island_rounds={island: own for island, own in reached.items() if own < rounds},
        cpu_seconds=math.fsum(
            dict(sorted(one for run in runs for one in run.cpu_seconds)).values()
        ),
        open_ended=planned.open_ended,
        asked_to_stop=bool(ends & meant) and (engine == "virtual" or None not in ends),
        complete=complete,
        segments=[] if complete else joined(span for run in runs for span in run.segments),
        thinned={
            island: run.thinned for island, run in zip(names, runs, strict=True) if run.thinned
        },
        slow_code=sorted((one for run in runs for one in run.slow_code), key=lambda one: one.round),
        overruns={node: count for run in runs for node, count in run.overruns.items()},
    )
    _add_failures(info, ledger, runs)
    is_cut_short = None in ends if engine == "live" else ends == {None}
    info.interrupted = not info.failures and (is_short or is_cut_short)
    if engine == "live":
        _add_machines(info, planned, ledger, runs)
        _add_orders(info, ledger, reached)
    return info


def _add_failures(info: RunInfo, ledger: Ledger, runs: Sequence[IslandRun]) -> None:
    """The host that gave a stop for a failure may have been lost before it logged that."""
    failures = [failure for run in runs for failure in run.failures]
    if not failures and (stop := orders.stop_of(ledger.orders.values())) and stop.failure:
        failures = [(stop.failed_round, stop.failure)]
    unlisted = [run.unlisted_round for run in runs if run.unlisted_round is not None]
    if unlisted:
        info.unlisted_round = min(unlisted)
        failures.append((info.unlisted_round, _UNLISTED))
    info.failures = list(dict.fromkeys(text for _, text in failures))
    info.failed_round = min((round for round, _ in failures), default=None)


def _add_orders(info: RunInfo, ledger: Ledger, reached: dict[str, int]) -> None:
    events = orders.events_of(ledger.orders.values())
    due = {(one.at, str(one.do), island) for one in events for island in one.by_island()}
    info.unbegun = sorted(one for one in due if one[0] >= reached[one[2]])
    info.every_event = True
    entered = (one for island in ledger.islands for one in island.breaks.values())
    info.breaks = [msgpack.decode(one.payload, type=Broken) for one in entered]


def _add_machines(
    info: RunInfo, planned: Scenario, ledger: Ledger, runs: Sequence[IslandRun]
) -> None:
    epochs = [epoch for run in runs for epoch in run.cell.epochs]
    names = dict.fromkeys([*_hosts(ledger), *(name for one in epochs for name in one.hosts)])
    hosts = {name: HostRecord(name) for name in names}
    indexes = {name: index for index, name in enumerate(hosts)}
    for writer in ledger.writers.values():
        if indexes.get(writer.name, writer.index) != writer.index:
            hosts[writer.name].replaces = writer.index
    cells: dict[bytes, Cell] = {}
    live = {writer.name for writer in ledger.live()} if ledger.is_over() else set()
    for island, run in zip(planned.islands, runs, strict=True):
        if not (own := run.cell.epochs):
            continue
        hosts[own[-1].hosts[0]].islands.append(island.name)
        for node in island.nodes:
            hosts[own[-1].host_of(node)].nodes.append(node)
        for name in {one.hosts[seat] for one in own for seat in one.lost} - live:
            hosts[name].lost = True
        cell = replace(run.cell, islands=[], epochs=[replace(one, seats={}) for one in own])
        cell.hosts = sorted({indexes[name] for one in own for name in one.hosts})
        cell.behind = cell.behind and replace(cell.behind, host=indexes[run.held_up_by])
        cell = cells.setdefault(msgpack.encode(cell), cell)
        cell.islands.append(island.name)
        for shared, epoch in zip(cell.epochs, own, strict=True):
            shared.seats |= epoch.seats
    info.hosts, info.cells = list(hosts.values()), list(cells.values())
    gone: dict[Gone, list[str]] = {}
    for span in (span for run in runs for span in run.gone):
        gone.setdefault(replace(span, host=indexes[span.name], nodes=()), []).extend(span.nodes)
    info.gone = [replace(span, nodes=tuple(nodes)) for span, nodes in gone.items()]
    if slowest := max(info.cells, key=lambda cell: cell.slowdown, default=None):
        info.slowdown, info.paces, info.waited = slowest.slowdown, slowest.paces, slowest.waited
    if all(one.first_round == 0 for one in epochs if one.first_round < one.until):
        info.started_unix = min(filter(None, (one.started_unix for one in epochs)), default=None)


def _hosts(ledger: Ledger) -> list[str]:
    """In the order of ``--hosts``, and then their replacements, until the last island ended."""
    ends = (at for at, entry in enumerate(ledger.entries) if isinstance(entry, Ended))
    last = max(ends, default=len(ledger)) if ledger.is_over() else len(ledger)
    writers = [one for one in ledger.writers.values() if one.joined < last]
    firsts = {one.index: one.name for one in reversed(writers)}
    return [*(firsts[index] for index in sorted(firsts)), *(one.name for one in writers)]
