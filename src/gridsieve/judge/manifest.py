"""``run.json``: what the engine says of how the run went."""

import math
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import msgspec

from gridsieve.errors import InputError
from gridsieve.judge.tables import reading

_FORMAT = 2


class Absence(msgspec.Struct):
    round: int
    until: int | None = None
    cause: str = "out of touch"


class Lapse(msgspec.Struct):
    """Rounds in which a running controller's wires to its converter carried nothing."""

    node: str
    round: int
    until: int

    @property
    def island(self) -> str:
        return self.node.partition("/")[0]


class Host(msgspec.Struct):
    name: str
    lost: bool = False
    nodes: list[str] = []
    islands: list[str] = []  # those whose plant it ran
    absences: list[Absence] = []
    lapses: list[Lapse] = []

    def absent(self) -> list[str]:
        """In words, each time that the other hosts found this one gone."""
        return [
            f"{self.name}: {absence.cause} from round {absence.round} "
            + ("to the end" if absence.until is None else f"until {absence.until}")
            for absence in self.absences
        ]


class Pace(msgspec.Struct):
    round: int
    seconds: float  # from when round 0 was due until this one was
    slowdown: Annotated[float, msgspec.Meta(gt=0)]


class Manifest(msgspec.Struct, kw_only=True):
    format: int = _FORMAT
    engine: str
    slowdown: Annotated[float, msgspec.Meta(gt=0)] = 1.0
    paces: list[Pace] = []  # empty if it never changed
    rounds_run: Annotated[int, msgspec.Meta(ge=0)] = 0
    cpu_seconds: float = 0.0
    started_unix: float | None = None  # when round 0 was due
    interrupted: bool = False
    failures: list[str] = []
    hosts: list[Host] = []

    @property
    def live(self) -> bool:
        """Whether rounds followed a wall clock, so that kills and starts are not exact."""
        return self.engine != "virtual"

    def schedule(self) -> list[Pace]:
        return self.paces or [Pace(0, 0.0, self.slowdown)]

    def stalls(self, round_ms: float) -> list[int]:
        """The rounds at which time waited for the machine. All skipped some before each."""
        return [
            new.round
            for old, new in pairwise(self.paces)
            if (new.seconds - old.seconds) * 1000 / round_ms
            > (new.round - old.round) * old.slowdown + abs(new.slowdown - old.slowdown)
        ]

    def round_at(self, seconds: float, round_ms: float) -> float:
        """The round at this time after round 0. While the machine stalled, none passed."""
        paces = self.schedule()
        begun = max(1, sum(pace.seconds <= seconds for pace in paces))
        pace = paces[begun - 1]
        round = pace.round + (seconds - pace.seconds) / (round_ms * pace.slowdown / 1000)
        return min(round, paces[begun].round if begun < len(paces) else math.inf)


def read(folder: Path, problems: list[str]) -> Manifest:
    path = folder / "run.json"
    manifest = Manifest(engine="unknown")
    with reading(path, folder, problems):
        manifest = msgspec.json.decode(path.read_bytes(), type=Manifest)
    if not 1 <= manifest.format <= _FORMAT:
        raise InputError(f"{path}: format: is {manifest.format}; this version reads {_FORMAT}")
    for failure in manifest.failures:
        problems.append("the simulator failed: " + failure.partition("\n")[0])
    return manifest
