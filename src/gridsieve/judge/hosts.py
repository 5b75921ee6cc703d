"""What ``run.json`` says of a run's machines and its pace."""

import math
from collections import defaultdict
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridsieve.errors import InputError
from gridsieve.judge.tables import reading
from gridsieve.judge.terms import NEVER, TIMELY
from gridsieve.records.info import FORMAT, Cell, HostRecord, Pace, RunInfo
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
            timed_by(run, min(parts[island], default=0)),
            hosts=[parts[island].get(at, host) for at, host in enumerate(bare)],
            island_rounds={island: run.island_rounds.get(island, run.rounds_run)},
            segments=[],
        )
        for island in islands
    }


def timed_by(run: RunInfo, host: int) -> RunInfo:
    """With the time of that host's cell as its own."""
    cell = run.cell_of(host)
    return replace(run, slowdown=cell.slowdown, paces=cell.paces, waited=cell.waited, cells=[cell])


def copied_nodes(run: RunInfo) -> set[str]:
    """Their hosts logged no stores at the end, so a folder's copies may be of any round."""
    return {node for host in run.hosts if host.lost or not host.final for node in host.nodes}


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
    machines = dict(enumerate(run.hosts))
    for span in run.gone:
        for node in machines[span.host].nodes if span.host in machines else []:
            spans[node] += [range(span.round, span.until)] * (not span.last_moments)
    return spans


def remote_nodes(run: RunInfo, island: str) -> list[str]:
    """The island's controllers that ran on another host than its plant."""
    apart = (host for host in run.hosts if island not in host.islands)
    return [node for host in apart for node in host.nodes if node.startswith(f"{island}/")]


def gone(run: RunInfo, island: str | None = None, *, last_moments: bool) -> list[tuple[int, str]]:
    """Each span of lost rows, on a host with a part in the island: its first round, and a line."""
    spans, machines = [], dict(enumerate(run.hosts))
    for span in run.gone:
        host = machines.get(span.host, HostRecord("unknown"))
        islands = {None, *host.islands, *(node.partition("/")[0] for node in host.nodes)}
        if span.last_moments == last_moments and island in islands:
            ran = f"host {span.host} ({host.name}) ran from round {span.round} until {span.until}"
            fate = _UNSEEN if span.unseen else "no log here has all of those rows"
            spans.append((span.round, f"{ran}, and {fate}"))
    return spans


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
    return run.paces or [Pace(0, 0.0, run.slowdown)]


def seconds_at(run: RunInfo | Cell, round: int, round_ms: float) -> float:
    """From when round 0 was due until this one was."""
    schedule = paces(run)
    pace = schedule[max(1, sum(pace.round <= round for pace in schedule)) - 1]
    return pace.seconds + (round - pace.round) * round_ms * pace.slowdown / 1000


def round_at(run: RunInfo | Cell, seconds: float, round_ms: float) -> float:
    """The round at this time after round 0. While the run waited for the machine, none passed."""
    schedule = paces(run)
    begun = max(1, sum(pace.seconds <= seconds for pace in schedule))
    pace = schedule[begun - 1]
    round = pace.round + (seconds - pace.seconds) / (round_ms * pace.slowdown / 1000)
    return min(round, schedule[begun].round if begun < len(schedule) else math.inf)
