"""The C floor, measured just before and just after what it is compared with.

It drifts by half within an hour on a shared machine, so no figure from another time will do.
"""

import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from bench import processes

ROUNDS = 200
Result = TypeVar("Result")


class Floor(NamedTuple):
    cpu_us: float
    missed_percent: float


def around(
    work: Callable[[], Result], scratch: Path, controllers: int, cores: int | None
) -> tuple[Result, Floor]:
    """Do the work, and give the mean of the floors on either side of it."""
    program = scratch / "floor"
    if not program.exists():
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", source, "-o", program], check=True)
    before = processes.run(program, controllers, ROUNDS, cores=cores).output.split()
    result = work()
    after = processes.run(program, controllers, ROUNDS, cores=cores).output.split()
    return result, Floor(*((float(a) + float(b)) / 2 for a, b in zip(before, after, strict=True)))
