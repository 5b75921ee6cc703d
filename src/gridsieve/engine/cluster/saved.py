"""``part.json``, beside a host's log: what it needs in order to rejoin. It holds no secret."""

from pathlib import Path

import msgspec

from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.orders import Orders
from gridsieve.engine.live.part import Terms
from gridsieve.engine.live.recorder import Recorder, read_stores, survey
from gridsieve.errors import InputError
from gridsieve.runfolder import folders, log
from gridsieve.runfolder.raw import FOLDER
from gridsieve.runfolder.segment import SegmentKey

FILE = Path(FOLDER, "part.json")
AFTER_THE_END = 1 << 31  # as an incarnation


class Saved(msgspec.Struct):
    digest: str
    terms: Terms
    boot: str  # the epoch holds only until the machine restarts
    epoch: float  # when round 0 was due, on the monotonic clock
    nodes: dict[str, tuple[int, int]]  # the island and place of each of its controllers
    orders: Orders = Orders()
    ended: bool = False
    collected: bool = False  # host 0 has synced its copy of the log


def load(folder: Path, digest: str | None) -> Saved | None:
    """The run that this host was part of before, if any. With a digest, it must be that one."""
    try:
        saved = msgspec.json.decode((folder / FILE).read_bytes(), type=Saved)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise InputError(f"{folder / FILE}: {error}") from None
    if digest not in (None, saved.digest):
        raise InputError(f"{folder}: this holds a part of another run. Name a new folder")
    return saved


def save(folder: Path, saved: Saved) -> None:
    folders.make(folder / FOLDER)
    folders.replace(folder / FILE, msgspec.json.encode(saved))


def close_log(held: HostLog, folder: Path, host: int, saved: Saved) -> None:
    """A host that is back too late to run still logs its stores, unless it has done so."""
    own = held.of_host(host)
    if not own or log.decode(held.frames(own[-1:])[0], range(0)).end is None:
        recorder = Recorder(held, saved.terms.nonce, SegmentKey(host, AFTER_THE_END, 0), None)
        recorder.add(*survey(folder, list(saved.nodes), 0, "keep"))
        recorder.close(0, "finished", read_stores(folder, saved.nodes))


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
