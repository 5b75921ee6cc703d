"""Builds the C example, and finds the processes that a run has left behind."""

import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import psutil

EXAMPLE = Path(__file__).parents[2] / "examples" / "firmware"


def build(folder, old="", new="", flags=()):
    """The example and its gate in this folder, with one change to its source."""
    source = (EXAMPLE / "controller.c").read_text()
    assert old in source
    (folder / "controller.c").write_text(source.replace(old, new, 1))
    shutil.copy(EXAMPLE / "gate.toml", folder)
    command = ["cc", "-O2", "-Wall", "-Werror", *flags, "controller.c", "-o", "controller"]
    subprocess.run(command, cwd=folder, check=True)


def working_in(folder):
    """A process that is ending, or a zombie, has no working directory and so does not count."""
    found = []
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if Path(f"/proc/{pid}/cwd").readlink() == folder:
                found.append(psutil.Process(pid))
    return found


def eventually(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)
