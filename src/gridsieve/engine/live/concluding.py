"""Give the verdict on a run that has ended, and decide whether its logs come to this host."""

import shutil
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering import absent
from gridsieve.gathering.conclusion import Conclusion, Judge, conclude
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
        verdicts.tell(found.verdict)
        if any(info.complete for info in found.sources.gathered):  # its tables never shrink
            verdicts.islands = None
        elif verdicts.islands is None and not _has_room(out, found):
            note("this disk has no room for all hosts' logs and their tables")
            verdicts.islands = []
        if verdicts.islands is not None:
            with holding(out):
                absent.seal(found)
            verdicts.sealed = True
    except Exception as error:
        words = str(error) if isinstance(error, InputError | SimulatorError) else repr(error)
        note(f"all logs have to be gathered first: {words}")
        verdicts.islands = None


def _has_room(out: Path, found: Conclusion) -> bool:
    controllers, rounds = found.verdict.controllers, found.info.rounds_run
    needed = sizes.peak_bytes(found.course.scenario, controllers, rounds)
    needed *= 1 if found.info.complete else 2  # the logs then stay beside the tables
    needed += controllers * sizes.STORE_BYTES
    disk = next(one for one in (out, *out.absolute().parents) if one.exists())
    return len(found.info.hosts) == 1 or needed <= shutil.disk_usage(disk).free
