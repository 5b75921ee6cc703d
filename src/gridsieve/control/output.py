"""All that one step of a controller gives."""

from math import nan
from typing import Final, NamedTuple, final

from mypy_extensions import i64

from gridsieve.control.wire.frame import Frame

STATUSES: Final = ("ok", "degraded", "joining", "sensor_fault", "dark")
_new_tuple: Final = tuple.__new__


class Commit(NamedTuple):
    """What must be synced. Nothing in it takes effect until the caller confirms that."""

    setpoint: float  # NaN keeps the one that is stored
    records: list[bytes]  # isolations with their evidence, and the operator's orders
    retired: list[bytes]  # records that an order has voided: a full store moves them out


class VerdictChange(NamedTuple):
    round: int
    subject: int  # the neighbor's index
    verdict: str
    reason: str
    synced_round: int  # -1 unless the verdict is "hijacked"


def commit_of(setpoint: float, records: list[bytes], retired: list[bytes]) -> Commit:
    """A named tuple's own constructor needs the interpreter, which is cold in a live controller."""
    return _new_tuple(Commit, (setpoint, records, retired))


def change_of(round: int, subject: int, verdict: str, reason: str, synced: int) -> VerdictChange:
    return _new_tuple(VerdictChange, (round, subject, verdict, reason, synced))


@final
class Output:
    """A controller has one, and fills it anew in each step. All values are per unit."""

    def __init__(self, neighbors: int) -> None:
        self.frames = [Frame() for _ in range(neighbors)]  # the datagrams, by slot
        self.setpoint = nan  # NaN commands nothing
        self.commit: Commit | None = None
        # For the records.
        self.status: i64 = 0  # an index into STATUSES
        self.est_voltage = nan
        self.est_share = nan
        self.sent_voltage = nan  # the estimates in its messages; NaN while it joins
        self.sent_share = nan
        self.asked_share = nan  # NaN unless the converter is at a limit
        self.committed = nan
        self.heard: i64 = 0
        self.sample_age_rounds: i64 = 0
        self.changes: list[VerdictChange] = []
        self.scores: list[tuple[int, str, float]] = []  # a plug-in's: subject, name and value

    @property
    def datagrams(self) -> list[bytes]:
        return [frame.dump() for frame in self.frames]

    def clear(self) -> None:
        """Drop what the caller has dealt with."""
        self.commit = None
        if self.changes or self.scores:
            self.changes.clear()
            self.scores.clear()
