"""The folder in which a host other than 0 keeps its part of a run, and which run that is."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

from msgspec import Struct, json

from gridsieve.engine.cluster.hosts import Hosts, kind_of_store
from gridsieve.engine.cluster.terms import STORE, Out
from gridsieve.errors import InputError
from gridsieve.gathering import sources
from gridsieve.records.log import run_id
from gridsieve.records.mirror import read_ledger
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names
from gridsieve.system import folders


class Label(Struct):
    """What the ledger does not say of a part."""

    out: Out  # of the command that made it
    folder_on: int | None = None  # the host that has made the run folder, after the verdict

    @staticmethod
    def read(folder: Path) -> "Label | None":
        with suppress(OSError, ValueError):
            return json.decode((folder / FOLDER / names.LABEL).read_bytes(), type=Label)
        return None

    def save(self, folder: Path) -> None:
        folders.make(folder / FOLDER)
        folders.replace(folder / FOLDER / names.LABEL, json.encode(self))


def run_in(folder: Path) -> str:
    """As in ``run.json``. Empty if the folder holds nothing of any run."""
    if (ledger := read_ledger(folder)).entries:
        return run_id(ledger.start.author).hex()
    return mark.run if (mark := sources.mark_of(folder)) else ""


def find(out: Path, hosts: Hosts, run: str = "") -> Path | None:
    """This host's part of that run, or else of the last in ``out``. It may have been set aside."""
    if not hosts.is_guest:
        return hosts.folder(out)
    for folder in _newest_first(out, hosts):
        if run_in(folder) == run if run else _is_of(out, folder):
            return folder
    return None


def _is_of(out: Path, part: Path) -> bool:
    """Also once ``out`` has been moved, with the part or host 0's records in it."""
    if (label := Label.read(part)) is None:
        return False
    is_named = label.out.is_named_by(Out.of(out))
    return is_named or part.parent == out or run_in(out) == run_in(part) != ""


def has_left(run: str, origin: Path, out: Path, hosts: Hosts) -> bool:
    """Whether this host has a part of the run in ``origin``, under another ``--out`` than now."""
    labels = (Label.read(one) for one in _newest_first(origin, hosts) if run_in(one) == run)
    return any(label and not label.out.is_named_by(Out.of(out)) for label in labels)


def _newest_first(out: Path, hosts: Hosts) -> list[Path]:
    usual = hosts.folder(out)
    earlier = usual.parent.glob(f"earlier-*-{usual.name}")
    return [usual, *sorted(earlier, key=lambda path: -path.stat().st_ctime_ns)]


def folder_on(part: Path | None) -> int | None:
    label = Label.read(part) if part else None
    return None if label is None else label.folder_on


@contextmanager
def holding(out: Path, hosts: Hosts, run_of_host_0: Callable[[], str | None]) -> Iterator[Path]:
    """Find or make the part, and hold it. That of another run is set aside, and never removed.

    If another host has stood in for host 0, that may yet come for the verdict and the logs.
    """
    if (there := read_ledger(out)).entries and there.start.terms[STORE] != kind_of_store(hosts):
        raise folders.taken(out)
    folder = find(out, hosts)
    maker = folder_on(folder)
    if folder is None or maker == 0 or (maker and run_of_host_0() != run_in(folder)):
        folder = hosts.folder(out)
        has_lost_its_label = read_ledger(folder).entries and not Label.read(folder)
        if run_in(folder) and not has_lost_its_label:
            _set_aside(folder)
    try:
        folders.make(folder)
        foreign = {path.name for path in folder.iterdir()} - {FOLDER, "state"}
    except OSError as error:
        raise InputError(f"{folder}: cannot use this folder: {error.strerror}") from None
    if (foreign and not run_in(folder)) or names.has_foreign_records(folder):
        raise folders.taken(folder)
    with folders.running(folder):
        try:
            yield folder
        finally:
            with suppress(OSError):  # it goes only if a refused start has left it empty
                folder.rmdir()


def set_others_aside(out: Path, run: str) -> None:
    """The parts of earlier runs in a folder that is to be this one's."""
    for folder in out.glob("host-*/"):
        if run_in(folder) not in ("", run):
            _set_aside(folder)


def _set_aside(folder: Path) -> None:
    """``gather`` still finds it. Raises ``InputError`` while a command holds it."""
    with folders.running(folder):
        run = run_in(folder)[:8]
        free = (folder.with_name(f"earlier-{run}{'_' * n}-{folder.name}") for n in count())
        folder.rename(next(name for name in free if not name.exists()))
