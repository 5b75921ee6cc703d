"""The verdict that a run folder keeps in ``summary.json``. No judging relies on it."""

from contextlib import suppress
from pathlib import Path

import msgspec

from gridsieve.errors import InputError
from gridsieve.judge import outside
from gridsieve.judge.verdict import Verdict
from gridsieve.records.info import as_json
from gridsieve.runfolder import names, results

_NEVER_CHANGED_BY_THINNING = (
    *("name", "seed", "rounds_run", "verifiable"),
    *("status", "promises", "inconclusive", "outside"),
)


def save(verdict: Verdict, folder: Path, *, sync: bool = True) -> list[Path]:
    """Write ``summary.json``, and add its outside faults so that the next verdict is the same.

    Returns where the old verdict is, if it cannot be made again.
    """
    if any(fault not in verdict.outside for fault in outside.stored(folder)):
        raise InputError(f"{folder}: it has outside faults that this verdict lacks. Open it again")
    outside.keep(verdict.outside, folder, sync=sync)
    old = _read(folder)
    return results.publish(
        folder / names.SUMMARY,
        as_json(verdict),
        damaged=bool(verdict.damage),
        covers_old=old is not None and (old == verdict or len(old.islands) < len(verdict.islands)),
        sync=sync,
    )


def fullest(fresh: Verdict, folder: Path) -> Verdict:
    """Of a thinned run, the saved verdict if a fresh one bears it out: it may have seen more."""
    old = _read(folder) if fresh.verifiable < 1 else None
    if old and _bears_out(fresh, old):
        return max(fresh, old, key=lambda one: sum(one.judged.values()))
    return fresh


def _bears_out(fresh: Verdict, old: Verdict) -> bool:
    if fresh.gate and fresh.gate.status not in ("inconclusive", old.gate and old.gate.status):
        return False
    return all(getattr(old, key) == getattr(fresh, key) for key in _NEVER_CHANGED_BY_THINNING)


def _read(folder: Path) -> Verdict | None:
    with suppress(ValueError):
        return msgspec.json.decode(results.read(folder / names.SUMMARY) or b"", type=Verdict)
    return None
