"""Faults that came from outside the program, as told in a TOML file."""

import math
from pathlib import Path
from typing import NamedTuple

import msgspec

from gridsieve.errors import InputError
from gridsieve.judge.manifest import Host, Manifest
from gridsieve.judge.terms import QUIET
from gridsieve.judge.verdict import OutsideFault
from gridsieve.scenario.model import Scenario

FILE_NAME = "outside.toml"
_UNIX_SLACK_S = 1.0


class _File(msgspec.Struct, forbid_unknown_fields=True):
    fault: list[OutsideFault] = []


class Placed(NamedTuple):
    """A fault in the run's own terms: rounds, nodes and plants."""

    fault: OutsideFault
    start: int  # it cannot have begun before this round, nor lasted until `until`
    until: int
    slack: int  # from twice this after `start` to twice this before `until`, it was surely on
    delay: float  # in rounds; infinite for a disk of unknown slowness
    sides: list[frozenset[str]]  # the nodes of each host that it names, or each node alone
    plants: frozenset[str]  # the islands whose plant is on one of those hosts
    words: str
    plants_back: int  # `until`; after a power loss, when they gave samples again if that is later


def read(path: Path) -> list[OutsideFault]:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=_File).fault
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from None


def encode(faults: list[OutsideFault]) -> bytes:
    return msgspec.toml.encode(_File(faults))


def place(
    faults: list[OutsideFault], path: Path, scenario: Scenario, manifest: Manifest
) -> list[Placed]:
    """Resolve the faults of this file against the run that they hit."""
    placed = []
    for number, fault in enumerate(faults):
        try:
            placed.append(_place(fault, scenario, manifest))
        except InputError as error:
            raise InputError(f"{path}: fault[{number}].{error}") from None
    return placed


def _place(fault: OutsideFault, scenario: Scenario, manifest: Manifest) -> Placed:
    if bool(fault.hosts) == bool(fault.nodes):
        raise InputError("hosts: give either hosts or nodes")
    if unknown := set(fault.nodes).difference(*(island.nodes for island in scenario.islands)):
        raise InputError(f"nodes: the run has no node {min(unknown)!r}")
    hosts = [_host(name, manifest) for name in fault.hosts]
    round_s = scenario.round_ms * min(pace.slowdown for pace in manifest.schedule()) / 1000
    start, until = _rounds(fault, manifest, scenario.round_ms)
    slack_s = fault.slack_s
    if slack_s is None:
        slack_s = 0.0 if fault.at_unix is None else _UNIX_SLACK_S
    slack = math.ceil(slack_s / round_s)
    if start - slack >= scenario.rounds or (until is not None and until + slack <= 0):
        key = "at" if fault.at_unix is None else "at_unix"
        raise InputError(f"{key}: the fault lies outside the run, at round {start}")
    unknown_delay = math.inf if fault.do == "disk" else 0.0
    who = ", ".join([host.name for host in hosts] or fault.nodes)
    end = scenario.rounds + 2 * slack if until is None else until + slack
    plants = frozenset(island for host in hosts for island in host.islands)
    outages = [
        lapse.until
        for host in (manifest.hosts if fault.do == "power_loss" else [])
        for lapse in host.lapses
        if lapse.island in plants and start - slack <= lapse.round < end
        if lapse.until + QUIET < scenario.rounds  # else nothing shows that they came back
    ]
    return Placed(
        fault=fault,
        start=start - slack,
        until=end,
        slack=slack,
        delay=unknown_delay if fault.delay_ms is None else fault.delay_ms / 1000 / round_s,
        sides=[frozenset(host.nodes) for host in hosts] or [frozenset([n]) for n in fault.nodes],
        plants=plants,
        plants_back=max([end, *outages]),
        words=f"{fault.do} of {who} from round {max(start, 0)} "
        + ("to the end" if until is None else f"until {until}"),
    )


def _host(name: str | int, manifest: Manifest) -> Host:
    for number, host in enumerate(manifest.hosts):
        if name in (number, host.name):
            return host
    known = ", ".join(host.name for host in manifest.hosts) or "none"
    raise InputError(f"hosts: the run has no host {name!r}; it has {known}")


def _rounds(fault: OutsideFault, manifest: Manifest, round_ms: float) -> tuple[int, int | None]:
    if fault.at is not None and fault.at_unix is None and fault.until_unix is None:
        if fault.until is not None and fault.until <= fault.at:
            raise InputError("until: must come after at")
        return fault.at, fault.until
    if fault.at_unix is None or fault.at is not None or fault.until is not None:
        raise InputError("at: give at and until, or at_unix and until_unix")
    if manifest.started_unix is None:
        raise InputError("at_unix: run.json does not say when round 0 was; give rounds")
    start = math.floor(manifest.round_at(fault.at_unix - manifest.started_unix, round_ms))
    if fault.until_unix is None:
        return start, None
    if fault.until_unix <= fault.at_unix:
        raise InputError("until_unix: must come after at_unix")
    return start, math.ceil(manifest.round_at(fault.until_unix - manifest.started_unix, round_ms))
