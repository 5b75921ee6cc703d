"""A scenario can be read in several threads at once."""

import subprocess
import sys

# msgspec studies a type once in a process, and calls Python as it does, so another thread can cut
# in. Each such call is tried in a fork, where a second thread does its whole work meanwhile.
CUT_IN = """
import os, sys
from concurrent.futures import ThreadPoolExecutor
from gridsieve import build

TABLES = {"rounds": 40, "island": [{"name": "isle", "controllers": 4}]}

def package(frame):
    return frame.f_globals.get("__name__", "").partition(".")[0]

def cut_in(frame, event, _):
    if event == "call" and (package(frame), package(frame.f_back)) == ("msgspec", "gridsieve"):
        if not (child := os.fork()):
            os._exit(ThreadPoolExecutor().submit(build, TABLES).exception() is not None)
        print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)

sys.setprofile(cut_in)
build(TABLES)
sys.setprofile(None)
"""


def test_a_second_thread_may_cut_in_while_a_process_reads_its_first_scenario():
    printed = subprocess.check_output([sys.executable, "-c", CUT_IN], text=True)
    assert set(printed.split()) == {"0"}
