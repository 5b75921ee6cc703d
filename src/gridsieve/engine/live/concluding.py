"""Give the verdict on a run that has ended, and decide whether its logs come to this host."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

from gridsieve.engine.live import limits
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering import absent
from gridsieve.gathering.conclusion import Judge, conclude
from gridsieve.records import log
from gridsieve.records.info import RunInfo
from gridsieve.runfolder import sizes
from gridsieve.scenario.model import Scenario


def give_verdict(
    out: Path,
    scenario: Scenario | None,
    judges: Mapping[Path, Judge],
    verdicts: Verdicts,
    note: Callable[[str], None],
    parts: Sequence[Path] = (),
    holding: Callable[[Path], AbstractContextManager[object]] = nullcontext,
) -> None:
    """If not all tables are wanted, or they would not fit, this seals the folder without them.

    For that it enters ``holding``, which a caller that holds the folder already need not give.
    Whatever goes wrong here, the logs can still be gathered, and judged after that.
    """
    try:
        found = verdicts.conclusion = conclude(out, scenario, judges, parts, verdicts.rival)
        verdicts.settled(found)
        verdicts.tell(found.verdict)
        if any(info.complete for info in found.sources.gathered):  # its tables never shrink
            verdicts.islands = None
        else:
            fit_to_disk(out, found.course.scenario, found.info, verdicts, note)
        if verdicts.islands is not None:
            with holding(out):
                absent.seal(found)
            verdicts.sealed = True
    except Exception as error:
        words = str(error) if isinstance(error, InputError | SimulatorError) else repr(error)
        note(f"all logs have to be gathered first: {words}")
        verdicts.islands = None


def fit_to_disk(
    out: Path, scenario: Scenario, info: RunInfo, verdicts: Verdicts, note: Callable[[str], None]
) -> None:
    """If all long tables are wanted and would not fit, ask for none."""
    controllers = sum(island.size for island in scenario.islands)
    by_host = [host.nodes for host in info.hosts]
    needed = sizes.peak_bytes(scenario, controllers, info.rounds_run, by_host)
    needed *= 1 if info.complete else 2  # the logs then stay beside the tables
    needed += controllers * sizes.STORE_BYTES
    needed -= sum(path.stat().st_size for path in log.files(out))
    disk = next(one for one in (out, *out.absolute().parents) if one.exists())
    if verdicts.islands is None and len(info.hosts) > 1 and needed > limits.free_bytes(disk):
        note("this disk has no room for all hosts' logs and their tables")
        verdicts.islands = []
