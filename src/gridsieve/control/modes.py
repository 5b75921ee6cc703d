"""The one table of a controller's modes. Each round it is read off the facts; first match wins."""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.output import STATUSES


@final
class Mode:
    def __init__(self, status: str, falls_back: bool) -> None:
        self.status: i64 = STATUSES.index(status)
        self.falls_back = falls_back  # on the committed setpoint


JOINING: Final = Mode("joining", False)  # offers no estimates, and keeps the converter's setpoint
RETURNING: Final = Mode("joining", False)  # has caught up; falling back would be a move
HOLD: Final = Mode("degraded", True)
FALL_BACK: Final = Mode("ok", True)  # now, as any later hold would jolt the island
OVERDUE: Final = Mode("ok", False)
WAIT: Final = Mode("ok", False)
STEER: Final = Mode("ok", False)


def mode_of(
    *,
    caught_up: bool,
    has_neighbor: bool,  # that passes on readings
    returning: bool,  # it has used no neighbor since it joined, and should not fall back yet
    disk_failed: bool,  # it answered in this life, and has now failed for too long
    disk_overdue: bool,
    sample_fit: bool,  # new, timely, sound, of a live bus, and taken under the last setpoint
) -> Mode:
    if not caught_up:
        return JOINING
    if not has_neighbor:
        return RETURNING if returning else HOLD
    if disk_failed:
        return FALL_BACK
    if disk_overdue:
        return OVERDUE
    if not sample_fit:
        return WAIT
    return STEER
