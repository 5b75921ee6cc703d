"""What ``--resume`` asks of a scenario, and of a folder that is there already."""

import tomllib
from contextlib import suppress
from pathlib import Path

from msgspec import json

from gridsieve import scenario as scenarios
from gridsieve.engine.cluster import collecting, parts, terms
from gridsieve.engine.cluster.holdings import REGISTERS, SPOOL
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.errors import InputError
from gridsieve.gathering.conclusion import Conclusion
from gridsieve.plugins.hosts import rehearser
from gridsieve.plugins.loading import START_S
from gridsieve.plugins.plants import CustomModel
from gridsieve.records.info import saved_info
from gridsieve.records.mirror import read_ledger
from gridsieve.runfolder import names
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders


def first_files(scenario: Scenario, slowdown: float | None) -> dict[str, bytes]:
    """With these, the same command knows its run, also once the folder no longer has a ledger."""
    _require_snapshots(scenario)
    return {names.RESUME: json.encode(terms.of(scenario, slowdown, None))}


def require_same(scenario: Scenario, out: Path, slowdown: float | None, hosts: Hosts) -> None:
    names.require_plain(out)
    try:
        theirs = json.decode((out / names.RESUME).read_bytes(), type=terms.Terms)
    except ValueError as error:
        raise InputError(f"{out / names.RESUME}: this is damaged: {error}") from None
    if is_finished(out, hosts):
        theirs.pop(terms.VERSION, None)
    if other := terms.difference(terms.of(scenario, slowdown, None), theirs):
        if other == "another scenario" and not is_finished(out, hosts):
            other += f", which differs in {_differing(scenario, out)}"
        raise InputError(
            f"{out}: its run was started with {other}. Give what it was started with, or name a "
            "new folder"
        )


def require_unused(out: Path) -> None:
    """On one machine, of a folder that has no ``resume.json``."""
    if (out / "run.json").exists() and not (out / names.SUMMARY).exists():
        raise InputError(
            f"{out}: its run was started without --resume, so it cannot go on. "
            "`gridsieve gather` judges it as far as it went. Or name a new folder"
        )


def is_finished(out: Path, hosts: Hosts) -> bool:
    """A run on many hosts may have gone on since one of them was gathered."""
    if not (out / names.MANIFEST).exists():
        return False
    ledger, info = read_ledger(out), saved_info(out)
    if hosts.is_alone or not ledger.entries:
        return True
    if info is None or info.complete or ledger.verdict is None:
        return info is not None and info.complete
    return bool(info.absent) or Conclusion.decode(ledger.verdict.payload).stands(out)


def was_stood_in_for(out: Path, hosts: Hosts) -> bool:
    """Whether this host made the folder, and so may be started again only to offer its logs."""
    return hosts.is_guest and parts.folder_on(parts.find(out, hosts)) == hosts.here


def has_done_its_part(scenario: Scenario, slowdown: float | None, out: Path, hosts: Hosts) -> bool:
    """Whether this guest's last run in ``out`` has ended, and is the one that is meant."""
    part = parts.find(out, hosts) if hosts.is_guest else None
    if part is None or parts.folder_on(part) != 0:
        return False
    ledger, ours = read_ledger(part), terms.of(scenario, slowdown, None)
    del ours[terms.VERSION]
    if ledger.entries and terms.difference(ours, ledger.start.terms):
        return False
    run = parts.run_in(part)
    if hosts.store is not None:
        return collecting.run_in_store(hosts.store, hosts.wait_s) == run
    return collecting.run_of_host_0(hosts, hosts.secret()) in (None, run)


def has_logs_left(out: Path, hosts: Hosts) -> bool:
    """Whether the command that made the folder's tables was killed before it had cleared up."""
    info = saved_info(out)
    is_whole = info is not None and info.complete and not info.absent
    return is_whole and not hosts.is_guest and bool(read_ledger(out).verdict)


def is_new(scenario: Scenario, folder: Path) -> bool:
    """Whether a host's folder has nothing of a run. Refuses one that no command can go on with."""
    kept = (folder / one for one in (SPOOL, REGISTERS))
    if read_ledger(folder).entries or any(path.exists() for path in kept):
        return False
    claim, text = folder / "scenario.toml", scenarios.dumps(scenario).encode()
    has_records = names.has_logs(folder) or names.has_results(folder)
    if has_records or (claim.exists() and claim.read_bytes() != text):
        raise folders.taken(folder)
    return True


def was_being_gathered(out: Path) -> bool:
    info = saved_info(out)
    return info is not None and info.rounds_run > 0


def _differing(scenario: Scenario, out: Path) -> str:
    ours, theirs = tomllib.loads(scenarios.dumps(scenario)), {}
    with suppress(OSError, ValueError):
        theirs = tomllib.loads((out / "scenario.toml").read_text())
    keys = (f"`{key}`" for key in ours | theirs if ours.get(key) != theirs.get(key))
    return ", ".join(keys) or "a table that it reads"


def _require_snapshots(scenario: Scenario) -> None:
    """Else a user's plant would start afresh at each resume."""
    parts = {part.islands[0].plant: part for part in scenarios.split(scenario)}
    for spec, part in parts.items():
        if spec:
            with rehearser(scenario) as helper:
                if not helper.call(_gives_a_snapshot, part, timeout_s=START_S):
                    raise InputError(f"--resume: the plant {spec} gives no snapshot of its state")


def _gives_a_snapshot(part: Scenario) -> bool:
    model = CustomModel(part, part.islands[0])
    try:
        model.step(0)
        return model.snapshot() is not None
    finally:
        model.end()
