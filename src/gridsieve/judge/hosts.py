"""What ``run.json`` says of a run's machines and its pace."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridsieve.errors import InputError
from gridsieve.judge.tables import reading
from gridsieve.judge.terms import NEVER, TIMELY
from gridsieve.records.info import FORMAT, Cell, Epoch, Gone, HostRecord, Pace, RunInfo
from gridsieve.runfolder.damage import Damage

_UNSEEN = "its next start went on as if it had not"


def read(folder: Path, damage: list[Damage] | None = None) -> RunInfo:
    path = folder / "run.json"
    with reading(path, folder, damage):
        run = msgspec.json.decode(path.read_bytes(), type=RunInfo)
        if run.format > FORMAT and not damage:
            raise InputError(f"{path}: format: is {run.format}; this version reads up to {FORMAT}")
        marks = [*paces(run), *(pace for cell in run.cells for pace in paces(cell))]
        if run.rounds_run < 0 or not all(pace.slowdown > 0 for pace in marks):
            raise ValueError("its rounds or its slowdown are impossible")
        return run
    return RunInfo(engine="unknown")


def by_island(run: RunInfo, islands: list[str]) -> dict[str, RunInfo]:
    """The run as far as it concerns each island. Hosts keep their indexes, but only its nodes."""
    bare = [replace(host, nodes=[], islands=[]) for host in run.hosts]
    parts: dict[str, dict[int, HostRecord]] = defaultdict(dict)

    def part(island: str, at: int) -> HostRecord:
        return parts[island].setdefault(at, replace(bare[at], nodes=[], islands=[]))

    for at, host in enumerate(run.hosts):
        for node in host.nodes:
            part(node.partition("/")[0], at).nodes.append(node)
        for island in host.islands:
            part(island, at).islands.append(island)
    return {
        island: replace(
            timed_by(run, run.cell_of(island)),
            hosts=[parts[island].get(at, host) for at, host in enumerate(bare)],
            island_rounds={island: run.island_rounds.get(island, run.rounds_run)},
            segments=[],
        )
        for island in islands
    }


def timed_by(run: RunInfo, cell: Cell) -> RunInfo:
    """With that cell's time and end as its own."""
    own = replace(run, slowdown=cell.slowdown, paces=cell.paces, waited=cell.waited, cells=[cell])
    return replace(own, interrupted=cell.interrupted) if cell.epochs else own


def placements(run: RunInfo, island: str) -> list[dict[str, int]]:
    """Each way in which its nodes were dealt to machines. Its own name stands for its plant."""
    own = [(at, name) for at, host in enumerate(run.hosts) for name in (*host.nodes, *host.islands)]
    homes = {name: at for at, name in own if name.partition("/")[0] == island}
    epochs = [one for one in run.cell_of(island).epochs if one.first_round < one.until]
    return [{name: one.seats.get(name, 0) for name in homes} for one in epochs] or [homes]


def copied_nodes(run: RunInfo) -> set[str]:
    """Their hosts logged no stores at the end, so a folder's copies may be of any round."""
    if not run.has_epochs:
        return {node for host in run.hosts if host.lost or not host.final for node in host.nodes}
    lasts = {name: _last_epochs(cell) for cell in run.cells for name in cell.islands}
    nodes = (node for host in run.hosts for node in host.nodes)
    return {
        node
        for node in nodes
        for epoch in lasts.get(node.partition("/")[0], [])
        if 0 in epoch.lost or epoch.seats.get(node) in epoch.lost
    }


def _last_epochs(cell: Cell) -> list[Epoch]:
    """The one that ran the last round, and any after it."""
    return [one for one in cell.epochs if one.until >= cell.rounds_run] or cell.epochs[-1:]


def takeovers(run: RunInfo) -> list[str]:
    """A line for each host whose islands went on without its last rounds."""
    moves: dict[str, list[tuple[int, str, str]]] = defaultdict(list)  # round, island and new host
    for cell in run.cells:
        for before, epoch in pairwise(cell.epochs):
            if 0 in before.lost:
                own = ((epoch.first_round, island, epoch.hosts[0]) for island in cell.islands)
                moves[before.hosts[0]] += own
    if len(run.hosts) == 1 and moves:
        rounds = sorted({round for own in moves.values() for round, _, _ in own})
        return [f"The run was cut short, and was resumed from {_span(rounds)}."]
    return [_takeover(old, own) for old, own in sorted(moves.items(), key=lambda one: min(one[1]))]


def _takeover(old: str, moves: list[tuple[int, str, str]]) -> str:
    rounds, islands, heirs = (sorted(set(column)) for column in zip(*moves, strict=True))
    where = heirs[0] if len(heirs) == 1 else f"{len(heirs)} hosts"
    return (
        f"{old} failed or left before all was saved, and {len(islands)} of its islands went on "
        f"from {_span(rounds)} on {where}. What it had run of them beyond that is void."
    )


def _span(rounds: list[int]) -> str:
    return f"round {rounds[0]}" if len(rounds) == 1 else f"rounds {rounds[0]} to {rounds[-1]}"


def stored_by(run: RunInfo) -> dict[str, int]:
    """By node, a round whose writes its store must have, as its host logged it afterward; or -1."""
    rounds = {node: host.left - 1 for host in run.hosts if host.left for node in host.nodes}
    return defaultdict(lambda: -1, rounds)


def ran_until(run: RunInfo) -> dict[str, int]:
    """By node, how far its host ran after a stop that it missed. Else -1."""
    rounds = {node: host.ran_until for host in run.hosts if host.ran_until for node in host.nodes}
    return defaultdict(lambda: -1, rounds)


def unlogged(run: RunInfo) -> dict[str, list[range]]:
    """By node, when its host ran in a lost log. It may have come back on another disk then."""
    spans: dict[str, list[range]] = defaultdict(list)
    for span in (span for span in run.gone if not span.last_moments):
        for node in _struck(run, span)[1]:
            spans[node].append(range(span.round, span.until))
    return spans


def remote_nodes(run: RunInfo, island: str) -> list[str]:
    """The island's controllers that have run on another host than its plant."""
    dealt = placements(run, island)
    return [node for node in dealt[0] if any(homes[node] != homes.get(island) for homes in dealt)]


def gone(run: RunInfo, island: str | None = None, *, last_moments: bool) -> list[tuple[int, str]]:
    """Each span of lost rows, on a host with a part in the island: its first round, and a line."""
    spans = []
    for span in (span for span in run.gone if span.last_moments == last_moments):
        host, names = _struck(run, span)
        if island in {None, *(name.partition("/")[0] for name in names)}:
            ran = f"{host} ran from round {span.round} until {span.until}"
            fate = _UNSEEN if span.unseen else "no log here has all of those rows"
            spans.append((span.round, f"{ran}, and {fate}"))
    return spans


def _struck(run: RunInfo, span: Gone) -> tuple[str, Sequence[str]]:
    """The host in words, and the nodes and plants that it ran then."""
    if span.name:
        return span.name, span.nodes
    host = dict(enumerate(run.hosts)).get(span.host, HostRecord("unknown"))
    return f"host {span.host} ({host.name})", [*host.nodes, *host.islands]


def maybe_hijacked(run: RunInfo, node: str) -> list[range]:
    """The rounds in which a node may have obeyed an injected hijack that was lost with its log.

    One that was lost in a host's last moments ends with them, and its last lie is soon read.
    """
    own = {at for at, host in enumerate(run.hosts) if node in host.nodes}
    return [
        range(span.round, span.until + TIMELY if span.last_moments else NEVER)
        for span in run.gone
        if span.host in own and (span.unseen or not run.every_event)
    ]


def paces(run: RunInfo | Cell) -> list[Pace]:
    return _clock(run).schedule()


def seconds_at(run: RunInfo, round: int, round_ms: float) -> float:
    return _clock(run).seconds_at(round, round_ms)


def round_at(run: RunInfo, seconds: float, round_ms: float) -> float:
    return _clock(run).round_at(seconds, round_ms)


def _clock(run: RunInfo | Cell) -> Cell:
    return Cell([], run.slowdown, paces=run.paces)
