"""What this machine allows: checked before a run starts, with the fix in the message."""

import math
import os
import re
import resource
import shutil
import time
from itertools import compress
from pathlib import Path

import psutil

from gridsieve.engine.live.processes.spool import RING_BYTES
from gridsieve.errors import InputError
from gridsieve.system import cgroups

WORKER_BYTES = 6 << 20
EVENT_BYTES = 1700  # in each controller of its island
SPARE_DESCRIPTORS = 64

_GLANCE_S = 0.1


def check(
    workers: int,
    descriptors: int,
    folder: Path,
    disk_bytes: int,
    spares: int = 0,
    events: int = 0,
    unborn: int = 0,
) -> float:
    """Refuse a run that this machine cannot hold. Soft limits are raised where that is enough.

    ``spares`` are the processes that may stand ready for a restart, beside those they replace.
    ``events`` counts each of an island's once for each of its controllers here.
    ``unborn`` are the launcher's own processes and threads that are still to come.
    Returns how many spares there is room for.
    """
    _raise_limit(resource.RLIMIT_NOFILE, descriptors + SPARE_DESCRIPTORS, "open files", "-n")
    largest = resource.getrlimit(resource.RLIMIT_FSIZE)[0]
    if largest != resource.RLIM_INFINITY and largest < 6 * workers * RING_BYTES:
        raise InputError(
            "a live run passes its records through a very large sparse file in memory, and files "
            f"are limited to {_size(largest)}. Give `ulimit -f unlimited`, or use --engine virtual"
        )
    threads = 2 * (workers + spares) + 16
    slack = math.inf
    if os.geteuid() != 0:
        of_user = threads + unborn + _threads_elsewhere()
        slack = _raise_limit(resource.RLIMIT_NPROC, of_user, "processes and threads", "-u")
    room = cgroups.room("pids", "pids.max", "pids.current")
    if room < threads:
        raise InputError(
            f"this run needs {threads} processes and threads, and the control group allows "
            f"{room:.0f} more. Raise its pids.max (TasksMax in systemd, --pids-limit in Docker)"
        )
    limits = [
        *cgroups.settings("memory", "memory.max"),
        *cgroups.settings("memory", "memory.limit_in_bytes"),
    ]
    memory = min([psutil.virtual_memory().available, *(cgroups.number(text) for text in limits)])
    if memory < (needed := workers * WORKER_BYTES + events * EVENT_BYTES):
        advice = "Free some, add machines with --hosts, or use --engine virtual"
        if events * EVENT_BYTES > needed / 2:
            advice = "Most is for events. Give each with a period an until, or run fewer --rounds"
        raise InputError(
            f"this run needs about {_size(needed)} of memory, and {_size(memory)} is available. "
            + advice
        )
    free = free_bytes(folder)
    if free < disk_bytes:
        raise InputError(
            f"{folder}: the records need about {_size(disk_bytes)}, and {_size(free)} is free. "
            "Make room, choose a folder on another disk, or run fewer --rounds"
        )
    return spares + min(slack, room - threads) / 2


def free_bytes(folder: Path) -> float:
    """A file system that states no size, as some FUSE mounts do, is not full."""
    usage = shutil.disk_usage(folder)
    return usage.free if usage.total else math.inf


def check_address_space(islands: int) -> None:
    """A plant's process maps a ring for each of its islands, one of its own, and small ones."""
    limit, needed = resource.getrlimit(resource.RLIMIT_AS)[0], (islands + 3) * RING_BYTES
    if limit != resource.RLIM_INFINITY and limit < needed:
        raise InputError(
            f"this run needs {_size(needed)} of address space, though far less memory, and the "
            f"limit is {_size(limit)}. Give `ulimit -v unlimited`, or use --engine virtual"
        )


def idle_cores() -> float:
    """How many of this process's cores other programs leave alone just now."""
    shares = compress(psutil.cpu_percent(_GLANCE_S, percpu=True), _are_own())
    return sum(1 - busy / 100 for busy in shares)


def busy_s() -> float:
    """Grows by the time that this process's cores are not idle.

    The kernel times idleness exactly. Busy time it samples at ticks, and misses short bursts.
    """
    own = compress(psutil.cpu_times(percpu=True), _are_own())
    return sum(time.monotonic() - t.idle - t.iowait for t in own)


def _are_own() -> list[bool]:
    """For each core that psutil lists, which leaves out those that are offline."""
    cores, listed = os.sched_getaffinity(0), Path(psutil.PROCFS_PATH, "stat").read_text()
    return [int(core) in cores for core in re.findall(r"^cpu(\d+)", listed, re.MULTILINE)]


def _threads_elsewhere() -> int:
    """The limit is on all that a user runs."""
    found = (one.info for one in psutil.process_iter(["pid", "uids", "num_threads"]))
    own = (one for one in found if one["uids"] and one["uids"].real == os.getuid())
    return sum(one["num_threads"] or 0 for one in own if one["pid"] != os.getpid())


def _raise_limit(which: int, needed: int, what: str, flag: str) -> float:
    """Returns how far the hard limit is above what is needed."""
    soft, hard = resource.getrlimit(which)
    if hard != resource.RLIM_INFINITY and hard < needed:
        raise InputError(
            f"this run needs {needed} {what}, and the hard limit is {hard}. Raise it with "
            f"`ulimit {flag} {needed}` (as root, or in limits.conf), or use --engine virtual"
        )
    if soft != resource.RLIM_INFINITY and soft < 2 * needed:
        ample = 2 * needed if hard == resource.RLIM_INFINITY else min(2 * needed, hard)
        resource.setrlimit(which, (ample, hard))
    return math.inf if hard == resource.RLIM_INFINITY else hard - needed


def _size(count: float) -> str:
    if count < 10 << 20:
        return f"{count / (1 << 10):,.0f} KiB"
    return f"{count / (1 << 30):,.1f} GiB" if count >= 1 << 30 else f"{count / (1 << 20):.0f} MiB"
