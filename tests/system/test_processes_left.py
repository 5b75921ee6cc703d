"""The suite notices a process that a test leaves behind."""

import subprocess

import psutil
import pytest
from live_rigs import wait_for
from processes import alive, assert_none_left, marking, marks


def test_a_daemon_is_named_and_killed():
    script = "setsid env -i sleep 600 >/dev/null & echo $!"
    with marking(next(marks)) as mark:
        daemon = psutil.Process(int(subprocess.check_output(script, shell=True)))
    wait_for(lambda: daemon.name() == "sleep")
    with pytest.raises(AssertionError, match="sleep 600"):
        assert_none_left(mark, patience=0)
    wait_for(lambda: not alive([daemon]))


def test_a_process_from_before_is_left_alone():
    with subprocess.Popen("cat", stdin=subprocess.PIPE) as earlier:
        with marking(next(marks)) as mark:
            subprocess.run("true")
        assert_none_left(mark, patience=0)
        assert earlier.poll() is None
