"""``records/tabled``: how far the rows of a run that is being gathered are in its tables."""

import shutil
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import starmap
from pathlib import Path
from zlib import crc32

import msgspec

from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import manifest, names
from gridsieve.runfolder.assembly import Tabled
from gridsieve.system import folders

_CHECKSUM_BYTES = 4


class Published(msgspec.Struct):
    run: str
    until: int = 0
    islands: dict[int, Tabled] = {}
    files: dict[int, dict[str, str]] = {}  # by island, each one's digest

    @property
    def digests(self) -> dict[str, str]:
        return {name: digest for own in self.files.values() for name, digest in own.items()}

    def tables(self, number: int) -> set[str]:
        return {Path(name).parent.stem for name in self.files.get(number, ())}

    def save(self, folder: Path) -> None:
        """The files must be synced already."""
        folders.sync_all(folder, {".", *(name.partition("/")[0] for name in self.digests)})
        content = msgspec.msgpack.encode(self)
        folders.replace(folder / FOLDER / names.TABLED, _checksum(content) + content)


def resume(draft: Path, sources: Sequence[Path], run: str, needed: Callable[[], int]) -> Published:
    """What an earlier gathering had published. Another folder's files are copied to the draft.

    If a file has no true copy, less will do, as long as it has the rounds that are ``needed``
    because no log has their rows. Otherwise the manifest will name that file.
    """
    found = sorted((read(source, run) for source in sources), key=lambda one: -one.until)
    holders = cache(partial(_holder, sources))
    whole = (one for one in found if all(starmap(holders, one.digests.items())))
    chosen = next(whole, Published(run))
    if chosen.until < found[0].until and chosen.until < needed():
        chosen = found[0]
    for name, digest in chosen.digests.items():
        if (source := holders(name, digest)) and source != draft.parent:
            (draft / name).parent.mkdir(exist_ok=True)
            shutil.copyfile(source / name, draft / name)
    return chosen


def _holder(sources: Sequence[Path], name: str, digest: str) -> Path | None:
    return next((one for one in sources if not manifest.differences(one, {name: digest})), None)


def read(folder: Path, run: str) -> Published:
    with suppress(FileNotFoundError, ValueError):
        data = (folder / FOLDER / names.TABLED).read_bytes()
        content = data[_CHECKSUM_BYTES:]
        found = msgspec.msgpack.decode(content, type=Published)
        plain = all(names.matches(name, names.RECORDS) for name in found.digests)
        if data.startswith(_checksum(content)) and found.run == run and plain:
            return found
    return Published(run)


def _checksum(content: bytes) -> bytes:
    return crc32(content).to_bytes(_CHECKSUM_BYTES, "little")
