"""A worker is forked while another thread of the caller is in the middle of something."""

import importlib
import inspect
import subprocess
import sys
from functools import cached_property
from pathlib import Path
from threading import Event, Thread

import pytest

import gridsieve
from gridsieve.system.children import Fork

# The thread is held in its import until the fork is made, so the worker cannot see it finish.
IMPORTING = """
import importlib, os, sys, threading
from gridsieve.system.children import Ended, Helper

name = sys.argv[1]
inside, forked = threading.Event(), threading.Event()

def hold(event, given):
    if event == "exec" and name in sys.modules and not inside.is_set():
        inside.set()
        forked.wait()

assert name not in sys.modules
sys.addaudithook(hold)
threading.Thread(target=importlib.import_module, args=[name]).start()
inside.wait()
with Helper(int) as helper:
    forked.set()
    try:
        helper.call(exec, f"import {name}", timeout_s=60)
    except Ended as ended:
        print(ended)
"""


def cached_properties():
    package = Path(gridsieve.__file__).parent
    for file in sorted(package.rglob("*.py")):
        if "@cached_property" in file.read_text():
            parts = file.relative_to(package.parent).with_suffix("").parts
            for _, kind in inspect.getmembers(importlib.import_module(".".join(parts))):
                if inspect.isclass(kind) and kind.__module__ == ".".join(parts):
                    found = vars(kind).values()
                    yield from (one for one in found if isinstance(one, cached_property))


def test_a_fork_can_use_each_cached_property_that_another_thread_is_working_out(monkeypatch):
    class Instance:
        def __init__(self, waits):
            self.waits, self.inside = waits, Event()

    def work_out(instance):
        instance.inside.set()
        return instance.waits and done.wait()

    done, threads, properties = Event(), [], list(cached_properties())
    assert properties
    try:
        for one in properties:
            monkeypatch.setattr(one, "func", work_out)
            threads.append(Thread(target=one.__get__, args=[instance := Instance(waits=True)]))
            threads[-1].start()
            instance.inside.wait()
        fork = Fork(lambda: [one.__get__(Instance(waits=False)) for one in properties])
    finally:
        done.set()
        for thread in threads:
            thread.join()
    try:
        assert fork.wait(60) == 0
    finally:
        fork.kill()


@pytest.mark.parametrize("name", ["gridsieve.engine.live.limits", "numpy.random"])
def test_a_worker_can_import_what_another_thread_was_importing(name):
    assert not subprocess.check_output([sys.executable, "-c", IMPORTING, name], text=True)
