"""What the protocol asks of a store: the first value of a name stands for ever."""

import re
from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Annotated, Final

from msgspec import Meta, Struct

from gridsieve.errors import InputError

LEDGER: Final = "ledger"
OWN_DISK_S: Final = 1.0  # a host waits so long for its own copy of an entry, which others have
LARGEST_ENTRY: Final = 16 << 20
LARGEST_SEGMENT: Final = 128 << 20
_ID = "[0-9a-f]{16}"
_SERIES = re.compile(f"{LEDGER}|{_ID}")
_NUMBERS = range(1 << 48)

WriterId = Annotated[str, Meta(pattern=rf"\A{_ID}\Z")]
Count = Annotated[int, Meta(ge=0, lt=_NUMBERS.stop)]


class Damaged(InputError):
    """What a store holds under a name is nothing that a writer of this run can have put there."""


class Inconsistent(Damaged):
    """The parts of a history do not belong together, as those of two copies that both went on."""


class Rotten(OSError):
    """A host's copy of one name is damaged. Its disk serves all others."""


class NoMajority(ConnectionError):
    """Too few of the disks that decide a name answer. They may be gone for good."""

    def __init__(self, words: str, silent: Iterable[str] = ()) -> None:
        super().__init__(words)
        self.silent = list(silent)  # those hosts


class KeepersGone(NoMajority):
    """They are those of a log, and the ledger's voters do answer."""


class Name(Struct, frozen=True, array_like=True):
    """A place in the ledger, or in a writer's log. No other name can be spelled."""

    series: str  # ``LEDGER``, or a writer's id
    number: int

    def __post_init__(self) -> None:
        if not _SERIES.fullmatch(self.series) or self.number not in _NUMBERS:
            raise ValueError(f"{self.series[:40]!r} and {self.number} are no name in a store")

    def __str__(self) -> str:
        return f"{self.series}/{self.number}"

    def check_size(self, size: int) -> None:
        limit = LARGEST_ENTRY if self.series == LEDGER else LARGEST_SEGMENT
        if size > limit:
            raise Damaged(f"{self} has {size} bytes, which is over the limit of {limit >> 20} MiB")


def logs_among(names: Iterable[str]) -> set[str]:
    return {name for name in names if re.fullmatch(_ID, name)}


def length_of(numbers: Iterable[str]) -> int:
    """One more than the highest. Whatever is no number is passed over."""
    return max((int(one) + 1 for one in numbers if re.fullmatch("[0-9]{1,14}", one)), default=0)


# In place of a host's disk, if the run is kept in its one host's folder, or in a shared store.
OWN_FOLDER: Final = ""
SHARED: Final = "shared"


class Voter(Struct, frozen=True, array_like=True):
    """One start of a host on one disk."""

    host: str  # its place among the hosts, which another machine may take
    disk: str
    start: str  # it outlasts a writer that is fenced, so that the host keeps its vote
    line: str = ""  # it shares this with the earlier starts whose votes its disk surely has
    copy: str = (
        ""  # it changes if the disk's files are put back from a backup, as far as that shows
    )

    def on_any_copy(self) -> "Voter":
        return Voter(self.host, self.disk, self.start, self.line)

    def remembers(self, earlier: "Voter") -> bool:
        """Whether it surely has every vote that the other has given."""
        same_line = (self.line or self.start) == (earlier.line or earlier.start)
        return same_line and self.disk == earlier.disk


class Store(ABC):
    """A store that does not answer raises ``OSError``. A create may then take effect at any time.

    A series has no holes: a number is created only once the one before it is there.
    """

    @abstractmethod
    async def create(self, name: Name, value: bytes) -> bytes:
        """Give the name this value unless it has one. Returns the value that stands, durably."""

    @abstractmethod
    async def get(self, name: Name) -> bytes | None:
        """The value that stands. None may be out of date, so only ``create`` decides anything."""

    async def has(self, name: Name) -> bool:
        """As ``get``, for watching a log. What it finds need not be durable yet."""
        return await self.get(name) is not None

    async def fetch(self, name: Name) -> bytes:
        """The value of a name that is known to have one."""
        if (value := await self.get(name)) is None:
            raise self.lack(name)
        return value

    async def listed(self, series: str, known: int) -> int:
        """One more than the highest number that a listing shows, if that is beyond ``known``.

        Only a store whose files can be lost or copied one by one needs this, and ``logs``.
        """
        return 0

    async def logs(self) -> set[str]:
        """The writers of which a listing shows anything."""
        return set()

    def where(self, name: Name) -> str:
        """For messages."""
        return f"{name} in the store"

    def lack(self, name: Name) -> Exception:
        """The error for a name that must have a value, and shows none. That may be out of date."""
        return FileNotFoundError(f"{self.where(name)} is missing")

    async def shrink(self, name: Name, value: bytes) -> None:
        """Put in a confirmed segment's place the same without some rows, to free their room.

        Readers may get either from then on, and a store need not do it.
        """
        return

    def write_off_keepers(self, log: str) -> bool:
        """Stop waiting for the disks that it had. False if that changes nothing."""
        return False

    def would_refuse(self, voters: list[Voter]) -> bool:
        """Whether too many of these have since been put back from backups, to decide anything."""
        return False

    async def first_voters(self) -> list[Voter]:
        """For a new run. A store that the hosts share needs none."""
        return []

    async def length(self, series: str, known: int = 0) -> int:
        """At least so many numbers are taken. It needs about 2 log2 looks of what is new."""
        step = 1
        while await self.has(Name(series, known + step - 1)):
            known, step = known + step, step * 2
        while step := step // 2:
            if await self.has(Name(series, known + step - 1)):
                known += step
        return known
