"""Limits of the shell's that are too low are named before anything starts."""

import os
import resource
from functools import partial
from types import SimpleNamespace

import psutil
import pytest
from live_rigs import scenario

from gridsieve.cli.shell import diagnose
from gridsieve.engine.live import limits
from gridsieve.errors import InputError


@pytest.mark.parametrize("engine", ["live", "virtual"])
def test_too_little_address_space_is_refused(shell, engine):
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (1500 << 20,) * 2)
    words = "run", "small.toml", "--out", "out", "--engine", engine
    with shell.start(*words, preexec_fn=limit) as process:
        _, said = process.communicate()
    assert (process.returncode, "ulimit -v" in said) == (2, True)
    assert not (shell.folder / "out").exists()


@pytest.mark.parametrize(("islands", "status"), [(13, 0), (14, 2)])
def test_a_plant_of_many_islands_needs_more(start, write, islands, status):
    write(scenario(20, islands=islands))
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (4 << 30,) * 2)
    run = start("out", "--slowdown", 10, preexec_fn=limit)
    run.ends(status)
    assert ("ulimit -v" in run.text) == bool(status)


def test_a_users_other_threads_count_toward_the_limit_on_processes(monkeypatch, tmp_path):
    other = {"pid": 1, "uids": SimpleNamespace(real=os.getuid()), "num_threads": 90}
    real = resource.getrlimit
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    monkeypatch.setattr(psutil, "process_iter", lambda _: [SimpleNamespace(info=other)])
    monkeypatch.setattr(
        resource, "getrlimit", lambda of: (100, 100) if of == resource.RLIMIT_NPROC else real(of)
    )
    with pytest.raises(InputError, match="ulimit -u 122"):
        limits.check(workers=8, descriptors=0, folder=tmp_path, disk_bytes=0)


def test_a_thread_that_cannot_start_names_both_limits():
    words, status = diagnose(RuntimeError("can't start new thread"))
    assert (status, "ulimit -u" in words, "Traceback" in words) == (3, True, False)
