"""Whether a run without a verdict may have gone on, on disks that ``gather`` has not read.

A folder notes the disks that have shown no more of the ledger than it has itself.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, json

from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import OWN_FOLDER, SHARED
from gridsieve.records.info import Unread
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

_FILE = Path(FOLDER, names.READ)


class _Read(Struct):
    entries: int
    disks: list[str]


def note(folder: Path, ledger: Ledger, disks: Iterable[str], beside: Sequence[Path] = ()) -> None:
    """These disks have no further entry. The caller holds the folder."""
    if not _is_settled(ledger):
        known = _noted([folder, *beside], ledger).union(disks)
        folders.replace(folder / _FILE, json.encode(_Read(len(ledger), sorted(known))))


def unread(places: Sequence[Path], ledger: Ledger, planned: Scenario) -> Unread | None:
    """None if the disks that are missing have no majority, and so can have decided nothing."""
    if _is_settled(ledger):
        return None
    writers = ledger.writers.values()
    voters = {one.disk for one in ledger.voters[-1] or (one.join.voter for one in writers)}
    missing = voters - _noted(places, ledger) - {OWN_FOLDER}
    if 2 * len(missing) <= len(voters):
        return None
    hosts = sorted({(one.index, one.name) for one in writers if one.join.voter.disk in missing})
    breaks = [
        (island.name, promise)
        for island, own in zip(planned.islands, ledger.islands, strict=True)
        for promise in own.breaks
    ]
    labels = [] if SHARED in missing else [f"host {index} ({name})" for index, name in hosts]
    return Unread(labels, breaks)


def _is_settled(ledger: Ledger) -> bool:
    """Once all islands have ended, any verdict follows from the entries so far."""
    return ledger.verdict is not None or all(island.ended for island in ledger.islands)


def _noted(places: Sequence[Path], ledger: Ledger) -> set[str]:
    disks = set[str]()
    for place in places:
        with suppress(OSError, ValueError):
            noted = json.decode((place / _FILE).read_bytes(), type=_Read)
            if noted.entries == len(ledger):
                disks.update(noted.disks)
    return disks
