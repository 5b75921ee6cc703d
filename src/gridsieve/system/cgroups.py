"""The limits that control groups set for this process, as in a container."""

import math
import os
from collections.abc import Iterator
from pathlib import Path

_CGROUPS = Path("/sys/fs/cgroup")
_OWN = Path("/proc/self/cgroup")


def cores() -> float:
    """How many cores this process can keep busy, under its affinity and any CPU quota."""
    quotas = [text.split() for text in settings("cpu", "cpu.max") if text]
    old = _pairs("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us")
    shares = [number(quota) / number(period) for quota, period in [*quotas, *old]]
    return min([len(os.sched_getaffinity(0)), *(share for share in shares if share > 0)])


def room(controller: str, limit: str, used: str) -> float:
    pairs = _pairs(controller, limit, used)
    return min((number(most) - number(now) for most, now in pairs), default=math.inf)


def settings(controller: str, name: str) -> list[str]:
    """A setting of this process's control group, and of each one above it, in v1 or v2."""
    return [_read(group / name) for group in _groups(controller)]


def _pairs(controller: str, one: str, other: str) -> list[tuple[str, str]]:
    """Of the groups that state both settings."""
    pairs = zip(settings(controller, one), settings(controller, other), strict=False)
    return [pair for pair in pairs if all(pair)]


def _groups(controller: str) -> Iterator[Path]:
    for entry in _read(_OWN).splitlines():
        _, controllers, group = entry.split(":", 2)
        if controllers == "" or controller in controllers.split(","):
            mount = _mount(controller) if controllers else _CGROUPS
            for level in (Path(group), *Path(group).parents):
                yield mount / level.relative_to("/")


def _read(path: Path) -> str:
    """Some kernels lack a file, hide it or leave it empty. Each means that there is no limit."""
    try:
        return os.fsdecode(path.read_bytes()).strip()
    except OSError:
        return ""


def _mount(controller: str) -> Path:
    """In v1. Controllers that share a folder may be in any order in its name."""
    shared = (path for path in _CGROUPS.glob("*") if controller in path.name.split(","))
    return min(shared, default=_CGROUPS / controller)


def number(text: str) -> float:
    return math.inf if text in ("max", "") else float(text)
