"""Faults that came from outside the program, told in a TOML file, as measured faults."""

import math
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from gridsieve.errors import InputError
from gridsieve.judge import hosts, measured
from gridsieve.judge.measured import FaultSpan
from gridsieve.judge.terms import CONNECTS_DELAY, CONNECTS_LOSS, NEVER, TIMELY
from gridsieve.judge.verdict import OutsideFault
from gridsieve.records.info import HostRecord, RunInfo
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.place import Place, parse_toml, read_text
from gridsieve.system import folders

FILE_NAME = "outside.toml"
_UNIX_SLACK_S = 1.0
_SLOW_SYNC = 5  # rounds
_ABSENCES = ("skipped", "no_plant", "restart", "lost")


class _File(msgspec.Struct, forbid_unknown_fields=True):
    fault: list[OutsideFault] = []


class Placed(NamedTuple):
    """A fault that was told, in the run's own terms."""

    words: str
    rows: list[FaultSpan]


def read(path: Path) -> list[OutsideFault]:
    file = Place(str(path))
    return file.convert(parse_toml(read_text(path), file), _File).fault


def stored(folder: Path) -> list[OutsideFault]:
    path = folder / FILE_NAME
    return read(path) if path.exists() else []


def keep(faults: list[OutsideFault], folder: Path, *, sync: bool = True) -> None:
    """Add those that the folder lacks."""
    kept = stored(folder)
    if new := [one for at, one in enumerate(faults) if one not in [*kept, *faults[:at]]]:
        folders.replace(folder / FILE_NAME, encode([*kept, *new]), sync=sync)


def encode(faults: list[OutsideFault]) -> bytes:
    return msgspec.toml.encode(_File(faults))


def place(faults: list[OutsideFault], path: Path, scenario: Scenario, run: RunInfo) -> list[Placed]:
    """Resolve the faults of this file against the run that they hit."""
    placed = []
    for number, fault in enumerate(faults):
        try:
            placed += _place(fault, scenario, run)
        except InputError as error:
            raise InputError(f"{path}: fault[{number}].{error}") from None
    return placed


def added(placed: list[Placed], faults: list[FaultSpan]) -> list[FaultSpan]:
    """The measured faults and those that were told. A restart that was measured counts once.

    So does any absence whose times were told with slack, as the run has dated it better.
    """

    def was_measured(row: FaultSpan, *kinds: str) -> bool:
        return any(
            one.node == row.node and one.start <= row.until and row.start <= one.until
            for one in faults
            if one.kind in kinds
        )

    told = []
    for row in (row for one in placed for row in one.rows):
        if row.kind == "restart" and was_measured(row, "restart"):
            told.append(row._replace(kind="skipped"))
        elif not (row.margin and row.kind in _ABSENCES and was_measured(row, *_ABSENCES)):
            told.append(row)
    return faults + told


def _place(fault: OutsideFault, scenario: Scenario, run: RunInfo) -> list[Placed]:
    """In each cell that it strikes, by that cell's time."""
    if bool(fault.hosts) == bool(fault.nodes):
        raise InputError("hosts: give either hosts or nodes")
    if unknown := set(fault.nodes).difference(*(island.nodes for island in scenario.islands)):
        raise InputError(f"nodes: the run has no node {min(unknown)!r}")
    named = [at for name in fault.hosts for at in _machines(name, run.hosts)]
    placed, misses = [], []
    for own, rounds in _periods(run):
        present = [own.hosts[at] for at in named if at in own.cells[0].hosts]
        here = {node for host in own.hosts for node in host.nodes}
        nodes = [node for node in fault.nodes if node in here or not run.cells]
        try:
            if present or nodes:
                placed += _place_in(replace(fault, nodes=nodes), present, scenario, own, rounds)
        except InputError as error:  # that cell may have ended by then
            misses.append(error)
    if misses and not placed:
        raise misses[0]
    who = ", ".join([run.hosts[at].name for at in named] or fault.nodes)
    return placed or [Placed(f"{fault.do} of {who}: no round was run there meanwhile", [])]


def _periods(run: RunInfo) -> Iterator[tuple[RunInfo, range]]:
    """Each epoch of each cell, as if it were the run. The first and the last have no bound."""
    for cell in run.cells or [run.cell_on(0)]:
        timed, own = hosts.timed_by(run, cell), set(cell.islands)
        if not cell.epochs:
            idle = [HostRecord(host.name) for host in run.hosts]
            machines = [host if at in cell.hosts else idle[at] for at, host in enumerate(run.hosts)]
            yield replace(timed, hosts=machines), range(-NEVER, NEVER)
        nodes = [node for host in run.hosts for node in host.nodes if node.split("/")[0] in own]
        epochs = [one for one in cell.epochs if one.first_round < one.until]
        edges = [-NEVER, *(one.first_round for one in epochs[1:]), NEVER]
        for epoch, bounds in zip(epochs, pairwise(edges), strict=False):
            by_name = {host.name: HostRecord(host.name) for host in run.hosts}
            by_name[epoch.hosts[0]].islands = cell.islands
            for node in nodes:
                by_name[epoch.host_of(node)].nodes.append(node)
            crew = [at for at, name in enumerate(by_name) if name in epoch.hosts]
            then = replace(timed, hosts=[*by_name.values()], cells=[replace(cell, hosts=crew)])
            yield replace(then, started_unix=epoch.started_unix), range(*bounds)


def _place_in(
    fault: OutsideFault, named: list[HostRecord], scenario: Scenario, run: RunInfo, rounds: range
) -> list[Placed]:
    round_s = scenario.round_ms * min(pace.slowdown for pace in hosts.paces(run)) / 1000
    start, until = _rounds(fault, run, scenario.round_ms)
    slack_s = fault.slack_s
    if slack_s is None:
        slack_s = 0.0 if fault.at_unix is None else _UNIX_SLACK_S
    slack = math.ceil(slack_s / round_s)
    if start - slack >= scenario.rounds or (until is not None and until + slack <= 0):
        key = "at" if fault.at_unix is None else "at_unix"
        raise InputError(f"{key}: the fault lies outside the run, at round {start}")

    delay = None if fault.delay_ms is None else fault.delay_ms / 1000 / round_s
    too_slight = not _is_fault(fault, NEVER if until is None else until - start, delay, scenario)
    last = NEVER if until is None else until + slack
    span = max(start - slack, rounds.start), min(last, rounds.stop)
    if span[0] >= span[1]:
        return []
    if span[1] < last:
        start, until = min(start, span[1] - 1), span[1]
    start = max(start, rounds.start)
    sync_rounds = math.inf if delay is None else delay
    rows = [
        FaultSpan(kind, *span, node, peer, margin=2 * slack, sync_rounds=sync_rounds)
        for kind, node, peer in _struck(fault, named, scenario, exact=not slack)
    ]
    who = ", ".join([host.name for host in named] or fault.nodes)
    end = "to the end" if until is None else f"until {until}"
    words = f"{fault.do} of {who} from round {max(start, 0)} {end}"
    if too_slight:
        return [Placed(f"{words}: too slight to count", [])]
    return [Placed(words if rows else f"{words}: no island's messages went that way", rows)]


def _is_fault(fault: OutsideFault, rounds: int, delay: float | None, scenario: Scenario) -> bool:
    """Whether a host that saw this would have recorded it as a measured fault."""
    match fault.do:
        case "pause" | "partition":
            return rounds > TIMELY
        case "network":
            return rounds > TIMELY and _severs(fault, delay or 0.0, scenario)
        case "disk":
            return (rounds if delay is None else delay) > _SLOW_SYNC
    return True


def _severs(fault: OutsideFault, delay: float, scenario: Scenario) -> bool:
    """Whether a link no longer connects, with this fault on top of the scenario's loss."""
    loss = 1 - (1 - scenario.network.loss) * (1 - fault.loss)
    return round(loss, 9) > CONNECTS_LOSS or delay > CONNECTS_DELAY


def _struck(
    fault: OutsideFault, named: list[HostRecord], scenario: Scenario, *, exact: bool
) -> Iterator[tuple[str, str, str]]:
    """The kind, node and peer of each row that an engine would have measured."""
    side = {node: host.name for host in named for node in host.nodes} | {n: n for n in fault.nodes}
    plants = {island: host.name for host in named for island in host.islands}
    # Only a restart that is told to the round can be held to the clauses on restarts.
    own = {"pause": "skipped", "power_loss": "restart" if exact else "skipped", "disk": "slow_sync"}
    if fault.do not in ("partition", "network"):  # those strike only what crosses the network
        yield from ((own.get(fault.do, "noted"), node, "") for node in side)

    def severed(node: str, peer: str) -> bool:
        if fault.do == "partition":
            return (node in side) != (peer in side) and (peer in side or not fault.one_way)
        return fault.do == "network" and side.get(node) != side.get(peer)

    yield from (("silence", *pair) for pair in measured.links(scenario, severed))
    for island in scenario.islands if named else []:
        here = island.name in plants
        for node in island.nodes:
            parted = fault.do == "partition" and (node in side) != here
            if parted or (here and fault.do in ("pause", "power_loss")):
                yield "no_plant", node, ""
            elif fault.do == "network" and side.get(node) != plants.get(island.name):
                yield "noted", node, ""


def _machines(name: str | int, machines: list[HostRecord]) -> list[int]:
    """An index names a host's replacements too."""
    if found := [at for at, host in enumerate(machines) if name in (at, host.name, host.replaces)]:
        return found
    known = ", ".join(host.name for host in machines) or "none"
    raise InputError(f"hosts: the run has no host {name!r}; it has {known}")


def _rounds(fault: OutsideFault, run: RunInfo, round_ms: float) -> tuple[int, int | None]:
    if fault.at is not None and fault.at_unix is None and fault.until_unix is None:
        if fault.until is not None and fault.until <= fault.at:
            raise InputError("until: must come after at")
        return fault.at, fault.until
    if fault.at_unix is None or fault.at is not None or fault.until is not None:
        raise InputError("at: give at and until, or at_unix and until_unix")
    if run.started_unix is None:
        raise InputError("at_unix: run.json does not say when round 0 was; give rounds")
    start = math.floor(hosts.round_at(run, fault.at_unix - run.started_unix, round_ms))
    if fault.until_unix is None:
        return start, None
    if fault.until_unix <= fault.at_unix:
        raise InputError("until_unix: must come after at_unix")
    return start, math.ceil(hosts.round_at(run, fault.until_unix - run.started_unix, round_ms))
