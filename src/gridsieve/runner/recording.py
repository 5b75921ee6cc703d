"""Claim a run folder, and hand a scenario to the engine that is to fill it.

Only that engine is imported, and only once the input has passed.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, ExitStack, nullcontext
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError
from gridsieve.records.info import RunInfo
from gridsieve.runfolder import names, sizes
from gridsieve.runner.precheck import SIMULATE, precheck
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

if TYPE_CHECKING:
    from gridsieve.engine.cluster.hosts import Hosts
    from gridsieve.engine.progress import Progress

ENGINES = ("live", "virtual")
_MOST_SLOWDOWN = 1e6


def record(
    scenario: Scenario,
    out: Path,
    *,
    engine: str = "live",
    slowdown: float | None = None,
    hosts: Hosts | None = None,
    wait_s: float | None = None,
    workers: int | None = None,
    progress: Progress | None = None,
    source: str | None = None,
    sync: bool = True,
    gathers: bool = True,
    drive_rig: bool = False,
    simulate_rig: bool = False,
    resume: bool = False,
    verdicts: Verdicts | None = None,
) -> None:
    """Fill the folder with records. Errors call the scenario `source`.

    A virtual run whose folder is thrown away need not `sync`, and may `simulate_rig`. Unless it
    `gathers`, it leaves only its logs.
    A live run gives its `verdicts` as it goes. `wait_s` is for one without `hosts`.
    """
    if engine not in ENGINES:
        raise InputError(f"there is no engine {engine!r}; choose from {', '.join(ENGINES)}")
    store = hosts and hosts.store
    if engine == "virtual" and (resume or store):
        raise InputError("--resume and --store are for live runs: a virtual one is just rerun")
    if engine == "virtual" and (slowdown, hosts, wait_s) != (None, None, None):
        raise InputError(
            "--wait, --slowdown and --hosts are for live runs: a virtual one has no clock"
        )
    if slowdown is not None and not 1 / _MOST_SLOWDOWN <= slowdown <= _MOST_SLOWDOWN:
        span = f"{1 / _MOST_SLOWDOWN:g} to {_MOST_SLOWDOWN:g}"
        raise InputError(f"--slowdown must be a number from {span}, not {slowdown}")
    verdicts = verdicts or Verdicts(workers)
    if engine == "virtual" and (verdicts.fail_fast or verdicts.islands is not None):
        raise InputError(
            "--fail-fast and --no-tables are for live runs, which are judged as they go"
        )
    live_here = engine == "live" and hosts is None
    if (resume or store) and scenario.rig:
        flag = "--resume" if resume else "--store"
        raise InputError(f"{flag}: a rig does not stand still while the run is away")
    checked = replace(scenario, rig=None) if simulate_rig and engine == "virtual" else scenario
    with ExitStack() as exits:
        exits.enter_context(_fixed(scenario))
        precheck(checked, source or scenario.name, plug_ins=True, may_drive=live_here)
        _check_rig(checked, drive_rig)
        scenario = rehearsed(scenario, engine, workers)
        if engine == "virtual":
            from gridsieve.engine import virtual

            exits.enter_context(claim(scenario, out, engine, None, sync))
            _check_room(scenario, out)
            return virtual.run(
                scenario, out, workers=workers, progress=progress, sync=sync, gathers=gathers
            )
        from gridsieve.engine.cluster.hosts import Hosts
        from gridsieve.runner import live, resuming

        hosts = hosts or Hosts(wait_s=wait_s)
        if resume and (out / names.RESUME).exists():
            resuming.require_same(scenario, out, slowdown, hosts)
        else:
            if resume and hosts.is_alone:
                resuming.require_unused(out)
            more = resuming.first_files(scenario, slowdown) if resume else {}
            exits.enter_context(claim(scenario, out, engine, hosts, sync, more))
        live.run(
            *(scenario, out, hosts),
            slowdown=slowdown,
            resume=resume,
            progress=progress,
            verdicts=verdicts,
        )


def repeated(
    scenario: Scenario, source: str | Path, note: Callable[[str], object] = str
) -> Scenario:
    """For a virtual run. If ``source`` is a run folder's own, it gets the faults of that run."""
    path = Path(source).expanduser()
    if path.name != "scenario.toml" or not path.with_name("faults.parquet").exists():
        return scenario
    from gridsieve.runner import repeat

    return repeat.with_measured_faults(scenario, path.parent, note)


def _fixed(scenario: Scenario) -> AbstractContextManager[object]:
    from gridsieve import plugins

    return plugins.fixed(scenario)


def rehearsed(scenario: Scenario, engine: str, workers: int | None) -> Scenario:
    if not any(event.attack == "stealth" for event in scenario.events):
        return scenario
    from gridsieve.engine.virtual import rehearsal

    whole = engine == "virtual" and not scenario.open_ended
    return rehearsal.rehearsed(scenario, cores=workers, whole=whole)


def _check_rig(scenario: Scenario, allowed: bool) -> None:
    """No scenario reaches a device by itself."""
    if (rig := scenario.rig) is None:
        if allowed:
            raise InputError("--drive-rig: the scenario has no [rig]")
        return
    if not allowed:
        raise InputError(
            f"this scenario writes setpoints to the device at {rig.host}:{rig.port}. "
            f"To allow that, give --drive-rig. {SIMULATE}"
        )
    if find_spec("pymodbus") is None:
        raise InputError("a rig needs pymodbus. Install gridsieve[rig]")
    from gridsieve.firmware import loan

    loan.check(scenario, rig)


def _check_room(scenario: Scenario, out: Path) -> None:
    from gridsieve.engine.live import limits

    size = sizes.peak_bytes(scenario, sum(one.size for one in scenario.islands), scenario.rounds)
    limits.check(workers=0, descriptors=0, folder=out, disk_bytes=size)


def claim(
    scenario: Scenario,
    out: Path,
    engine: str,
    hosts: Hosts | None,
    sync: bool,
    more: Mapping[str, bytes] = {},
) -> AbstractContextManager[None]:
    """The hosts of one run may share a file system, and each may come back to its own part."""
    if hosts is not None and hosts.returns_to(out):
        return nullcontext()
    text, beside = scenarios.dumps(scenario), dict(scenarios.attachments(scenario))
    if sync:  # else nobody will look at the folder
        from gridsieve import plugins

        beside |= plugins.attachments(scenario)
    beside |= more  # these say that all before them is there
    own = {"scenario.toml", *beside}
    shared = hosts is not None and hosts.may_use(out, own, names.RESUME in own)
    beside["run.json"] = RunInfo(engine=engine).encode()  # however soon the run is killed
    return folders.claim(out / "scenario.toml", text, beside, shared=shared, sync=sync)
