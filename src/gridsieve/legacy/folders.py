"""What the run folders of earlier releases lack. Readers ask this, and never for a format."""

import math
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from gridsieve.records.mark import Mark

_SEND_WHAT_THEY_REPORT = ("average", "trim", "threshold")
_SINCE_FORMAT_6 = frozenset({"contacts"})


class Unrecorded(NamedTuple):
    """With its defaults, it describes a folder of format 3 or later."""

    tables: frozenset[str] = frozenset()
    columns: frozenset[str] = _SINCE_FORMAT_6  # they may be absent, and then read as NaN
    claims_after: float = math.inf  # rounds of lying, by event and neighbor
    digests: bool = False  # without them, damage shows only in a file itself
    notes: tuple[str, ...] = ()  # for the verdict

    def sent_estimates(self, policy: str) -> bool:
        return "sent_share" in self.columns and policy not in _SEND_WHAT_THEY_REPORT


_FORMAT_2 = Unrecorded(
    tables=frozenset({"arrivals"}),
    columns=_SINCE_FORMAT_6 | {"sent_voltage", "sent_share", "honest_voltage", "honest_share"},
)
_FORMAT_1 = Unrecorded(
    tables=_FORMAT_2.tables | {"buses", "faults", "left_out", "scores"},
    columns=_FORMAT_2.columns | {"asked_share", "sample_age"},
    claims_after=3000,
    digests=True,
    notes=(
        "This folder is of format 1. It is judged on what it has: no digests show that its files"
        " are whole, and it has no rows for buses without a converter.",
    ),
)


def unrecorded(folder: Path) -> Unrecorded:
    """Tables that are made today of a log of format 2 lack as much as that format's own."""
    if is_format_1(folder):
        return _FORMAT_1
    arrivals = folder / "arrivals.parquet"  # a second gathering may have left it without a file
    return Unrecorded() if arrivals.is_file() or any(arrivals.rglob("*.parquet")) else _FORMAT_2


def is_format_1(folder: Path) -> bool:
    """Such a folder has neither logs nor a manifest."""
    with suppress(OSError, ValueError):
        return msgspec.json.decode((folder / "run.json").read_bytes(), type=dict).get("format") == 1
    return False


def law_of(folder: Path, mark: Mark | None) -> int:
    """Releases up to 0.3.0 named no law, and those up to 0.2.0 no version."""
    if mark and mark.version:
        return mark.law or 3
    return 1 if is_format_1(folder) else 2


def claims_have_setpoints(mark: Mark | None) -> bool:
    return bool(mark and mark.version and not mark.version.startswith(("0.3.", "0.4.")))


def gave_up_records(law: int, records: int, working_pages: int) -> bool:
    """Whether a store may have dropped void records for lack of room, as those up to 0.2.0 did."""
    return law <= 2 and records > working_pages // 2


def restores_far_cuts(format: int) -> bool:
    """Whether a `restore` also ended a neighbor's cut on their link, as it did up to 0.5.0."""
    return format <= 5
