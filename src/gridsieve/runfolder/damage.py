"""What is wrong with a file of a run folder."""

from pathlib import Path

from msgspec import Struct

from gridsieve.errors import SimulatorError
from gridsieve.runfolder import names


class Damage(Struct, frozen=True):
    """Decisions go by the ``file``, which is relative to the folder. The ``words`` name it too."""

    file: str
    words: str

    @classmethod
    def of(cls, file: object, predicate: str) -> "Damage":
        return cls(str(file), f"{file} {predicate}")

    def __str__(self) -> str:
        return self.words

    def lies_in(self, *entries: str) -> bool:
        return names.matches(self.file, entries)


def raise_or_collect(
    folder: Path, found: list[Damage], collected: list[Damage] | None = None
) -> None:
    if collected is not None:
        collected += found
    elif found:
        raise SimulatorError("\n".join(f"{folder}: {one}" for one in found))
