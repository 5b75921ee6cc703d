"""What a host's folder says of its run. ``part.json`` is for rejoining it, and holds no secret."""

from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple, Self
from zlib import crc32

import msgspec

from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.part import Part, Terms
from gridsieve.engine.live.recorder import Recorder, read_stores
from gridsieve.errors import InputError
from gridsieve.gathering import sources
from gridsieve.records import log, orders
from gridsieve.records.info import saved_info
from gridsieve.records.mark import Mark, difference
from gridsieve.records.observations import Offered
from gridsieve.records.segment import AFTER_THE_END, SegmentKey
from gridsieve.runfolder import manifest
from gridsieve.system import folders

OPTIONS = "another scenario, --hosts, --spread or --slowdown"  # what the digest stands for


class Out(msgspec.Struct, frozen=True):
    """A command's ``--out``. Only this tells two runs of one scenario apart before they start."""

    given: str = ""
    absolute: str = ""

    @classmethod
    def of(cls, out: Path) -> Self:
        return cls(str(out), str(out.resolve()))

    def is_named_by(self, later: Self) -> bool:
        """On a replacement, the same command may be given in another working folder."""
        return self.absolute == later.absolute or (
            self.given == later.given and not Path(self.absolute).exists()
        )


class Saved(msgspec.Struct):
    digest: str
    terms: Terms
    boot: str  # the epoch holds only until the machine restarts
    epoch: float  # when round 0 was due, on the monotonic clock
    nodes: dict[str, tuple[int, int]]  # the island and place of each of its controllers
    stop: orders.Stop | None = None
    ended: bool = False
    collected: bool = False  # the run is over, and host 0 has synced its copy of the log
    unjudged: bool = False  # but it was not heard from again, and may have been lost with that
    mark: Mark | None = None  # older releases have none, nor any of the following
    out: Out = Out()
    origin: Out = Out()  # host 0's
    incarnation: int = 0  # the last that ran on this disk
    left: bool = False  # it was told to end while the run went on, and host 0 took its log
    is_spare: bool = False  # it came in after round 0, and its old machine may still win a vote

    @property
    def run(self) -> str:
        return log.run_id(self.terms.nonce).hex()


class PartFile:
    """``saved`` is None if the host has never run in this folder, or the file is ``damaged``."""

    def __init__(self, folder: Path) -> None:
        self.saved: Saved | None = None
        self.damaged = False
        self._path = folder / sources.PART_FILE
        self._synced: Saved | None = None
        try:
            self.saved = msgspec.json.decode(sources.read_part(folder), type=Saved)
        except (FileNotFoundError, NotADirectoryError):
            pass
        except ValueError:  # its logs name the run too, and the other hosts know the rest
            self.damaged = True

    def last_start(self, held: HostLog, host: int) -> int | None:
        """The incarnation that last ran on this disk, if one did."""
        if self.saved is not None:
            return self.saved.incarnation
        own = of_rounds(held.of_host(host)) if self.damaged else []
        return own[-1].incarnation if own else None

    def change(self, **changes: Any) -> None:
        if self.saved is not None:
            self.saved = msgspec.structs.replace(self.saved, **changes)
        if self.saved != self._synced:
            folders.make(self._path.parent)
            folders.replace(self._path, sources.with_checksum(msgspec.json.encode(self.saved)))
            self._synced = self.saved


class Past(NamedTuple):
    """With records of a run in its folders, a host takes part in that run or in none."""

    run: str  # empty if there are none
    file: PartFile
    judged: bool  # it is then refused, unless another host is still in that run


def check_folder(part: Part, out: Path) -> None:
    """If ``out`` holds a run, that must be an unfinished one of these hosts."""
    saved, info, mark = PartFile(part.folder).saved, saved_info(out), sources.mark_of(out)
    ours = mark is not None and mark.hosts == part.names
    done = saved is not None and (saved.collected if part.host else saved.ended)
    finished = (info is not None and info.complete) or (done and _is_judged(out))
    if (_is_judged(out) or (out / "run.json").exists()) and (finished or not ours):
        raise folders.taken(out)


def _is_judged(out: Path) -> bool:
    """A verdict from before its host rejoined does not count."""
    return (out / "summary.json").exists() and not manifest.is_outdated(out)


def recall(part: Part, out: Path, digest: str) -> Past:
    """Refuses records that this command could not have made."""
    file = PartFile(part.folder)
    saved = file.saved
    marks = [sources.mark_of(folder) for folder in dict.fromkeys([out.absolute(), part.folder])]
    own = part.mark(saved.terms.nonce if saved else None)
    other = next(filter(None, (difference(own, mark) for mark in marks if mark)), None)
    if saved is not None:
        other = _difference(saved, part, out, digest) or other
    if other is not None:
        raise InputError(
            f"{part.folder}: the records here were made with {other}. To rejoin their run, give "
            "what it was started with. `gridsieve gather` finishes it. Or name a new folder"
        )
    run = own.run or next((mark.run for mark in marks if mark), "")
    return Past(run, file, _is_judged(out) and not (part.host and saved))


def _difference(saved: Saved, part: Part, out: Path, digest: str) -> str | None:
    if saved.mark is None:
        return "another version of gridsieve"
    if saved.digest != digest:
        return OPTIONS
    if saved.nodes != part.own_nodes():
        return "another --host-index"
    if not (part.folder.is_relative_to(out.absolute()) or saved.out.is_named_by(Out.of(out))):
        return f"another --out ({saved.out.absolute})"
    return difference(part.mark(saved.terms.nonce), saved.mark)


def run_in(folder: Path) -> str:
    """Empty if the folder holds nothing of any run."""
    saved, mark = PartFile(folder).saved, sources.mark_of(folder)
    return mark.run if mark else saved.run if saved else ""


def set_aside(folder: Path) -> None:
    """Make room for a new run's part. ``gather`` still finds this one.

    Raises ``InputError`` while a command holds it.
    """
    # On a shared file system, another host may be quicker.
    with suppress(FileNotFoundError), folders.running(folder):
        run = run_in(folder)[:8]
        names = (folder.with_name(f"earlier-{run}{'_' * n}-{folder.name}") for n in count())
        folder.rename(next(name for name in names if not name.exists()))


def log_stores(
    held: HostLog, folder: Path, host: int, saved: Saved, *, offered: bool = False
) -> None:
    """Add stores and events to the log of a host that no longer runs, unless it has ended that.

    They are ``offered`` if the host has not come back to run, but only to be gathered from.
    """
    last = of_rounds(held.after(SegmentKey(host, saved.incarnation, -1)))[-1:]
    if not _has_end(held, last):
        stores = read_stores(folder, saved.nodes)
        disk = 1 + crc32(msgspec.msgpack.encode(stores)) // 2  # a snapshot must not pass for it
        key = SegmentKey(host, disk * AFTER_THE_END + saved.incarnation, 0)
        recorder = Recorder(held, saved.terms.nonce, key, None)
        recorder.add(*[Offered(0)] * offered)
        recorder.add(*{c.injected.id: c.injected for c in orders.read(folder, saved.run)}.values())
        recorder.close(0, "finished", stores)


def may_have_left(held: HostLog, host: int, saved: Saved | None) -> bool:
    """Whether an earlier start of a host may have left, or ended, and so given host 0 its vote.

    An empty disk, with nothing ``saved``, cannot rule that out. An old one is put right by the log
    that was fetched back.
    """
    lasts = {key.incarnation: key for key in of_rounds(held.of_host(host))}
    earlier = list(lasts.values())[:-1]
    return not saved or saved.left or saved.ended or any(_has_end(held, [key]) for key in earlier)


def _has_end(held: HostLog, keys: list[SegmentKey]) -> bool:
    return any(log.decode(frame, range(0)).end for frame in held.frames(keys))


def of_rounds(keys: list[SegmentKey]) -> list[SegmentKey]:
    """Without those that ``log_stores`` made, which come last whenever they were made."""
    return [key for key in keys if key.incarnation < AFTER_THE_END]


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
