"""The parts that host 0 starts itself."""

import sys
from contextlib import suppress

import psutil
import pytest
from live_rigs import NAMES, scenario, wait_for
from machine_share import free_port
from processes import alive
from test_between_hosts import OPEN_ENDED, PACE

pytestmark = pytest.mark.serial


CHATTY = """
from gridsieve.control.screened import Screened
class Chatty(Screened):
    def steer(self, own, message):
        print(own.round, flush=True)
        return super().steer(own, message)
"""

PIPING_SSH = """
import subprocess, sys, time
time.sleep(4)  # as on a busy machine
subprocess.run(sys.argv[-1], shell=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
"""


def test_a_remote_python_may_lie_in_the_home_folder(start, write, tmp_path):
    """In place of ssh, a shell here runs the command that ssh would send."""
    write(scenario(60))
    (tmp_path / "my python").write_text(f'#!/bin/sh\nexec "{sys.executable}" "$@"\n')
    (tmp_path / "my python").chmod(0o700)
    ssh = """sh -c 'for last; do :; done; exec sh -c "$last"' ssh"""
    hosts = ["--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--spread", "--ssh", ssh]
    start("out", *hosts, "--remote-python", "~/my python", env={"HOME": str(tmp_path)}).ends(0)


def test_a_plug_in_may_print_after_host_0_has_died(start, write, tmp_path):
    """As with ssh, the far end's output is a pipe that closes with host 0's end."""
    write(OPEN_ENDED)
    (tmp_path / "chatty.py").write_text(CHATTY)
    (tmp_path / "ssh.py").write_text(PIPING_SSH)
    hosts = ["--hosts", ",".join(NAMES), "--port", free_port(), "--wait", 20]
    options = ["--ssh", f"{sys.executable} -P ssh.py", "--policy", "chatty.py:Chatty", *PACE]
    run = start("out", *hosts, *options)
    run.logs(20, island=1)
    clients = [one for one in run.family() if "ssh.py" in one.cmdline() and "-T" in one.cmdline()]
    far = [child for client in clients for child in client.children()]
    run.process.kill()
    for client in clients:
        client.kill()
    later = run.logged(1) + 100
    try:
        wait_for(lambda: run.logged(1) > later or not alive(far))
        assert run.logged(1) > later
    finally:
        family = [*far, *(one for part in alive(far) for one in part.children(recursive=True))]
        for process in family:
            with suppress(psutil.NoSuchProcess):
                process.kill()


def test_the_parts_that_host_0_starts_get_every_value_that_toml_has(start, write, tmp_path):
    (tmp_path / "chatty.py").write_text(CHATTY)
    control = '[control]\npolicy = "chatty.py:Chatty"\n'
    write(scenario(60) + control + "options = { limit = inf, since = 2026-01-01 }")
    start("out", "--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--spread").ends(0)
