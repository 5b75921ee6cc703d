"""A run leaves alone what the caller's other threads hold, and needs nothing of theirs."""

import signal
import subprocess
import sys
import textwrap

import pytest
from plug_in_scripts import DETECTOR, ENGINES, PRELUDE

OTHER = """
import os, tempfile, threading
from concurrent.futures import ThreadPoolExecutor
other = ThreadPoolExecutor(1)
other.submit(int).result()
TABLES["island"] = [{"name": "isle", "count": 2, "controllers": 4}]
"""


@pytest.mark.parametrize("policy", ["'screened'", "Mine"])
def test_a_run_deletes_no_temporary_folder_of_another_thread(script, policy):
    body = f"""
        import contextvars
        mine, log = threading.local(), contextvars.ContextVar("log")

        def begin():
            mine.scratch = tempfile.TemporaryDirectory(dir=".")
            log.set(open("log", "w")), log.get().write("once")
            return Path(mine.scratch.name)

        scratch = other.submit(begin).result()
        gridsieve.run(gridsieve.build(TABLES, policy={policy}), engine=ENGINE, workers=2)
        other.submit(lambda: log.get().close()).result()
        print(scratch.exists(), Path("log").read_text())
    """
    assert script(DETECTOR, OTHER, body) == "True once"


@pytest.mark.parametrize("engine", ENGINES)
def test_no_call_forks_a_process_that_has_other_threads(script, engine):
    """So none can hang on what those hold, such as the threads of a product of matrices."""
    body = """
        from gridsieve import check, sweep
        from gridsieve.tools import attack
        forks = []
        os.register_at_fork(before=lambda: forks.append(1))
        run = gridsieve.run(gridsieve.build(TABLES, policy="detector.py:Mine"), engine=ENGINE)
        print(len(run.table("scores")) > 0, run.report(workers=2).is_file())
        print(gridsieve.open_run(run.folder, workers=2).verdict == run.verdict)
        if ENGINE == "virtual":
            lie = {"at": 20, "do": "hijack", "nodes": ["isle-0/1"], "attack": "offset", "share": 1}
            assert gridsieve.compare(TABLES | {"event": [lie]}, workers=2).words
            assert sweep.run(TABLES, seeds=2, workers=2).figure().spec
            assert check.analyse(TABLES).islands
            attack.search(gridsieve.build(TABLES, rounds=300), 1, shrunk=False, workers=2)
        print(len(forks))
    """
    assert script(OTHER, body, engine=engine).split() == ["True", "True", "True", "0"]


def test_the_fork_for_a_class_waits_for_another_threads_product(script, monkeypatch):
    """That thread is inside a product nearly all the time."""
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "2")
    body = """
        import faulthandler, numpy
        faulthandler.dump_traceback_later(120, exit=True)
        square, is_over = numpy.ones((700, 700)), threading.Event()

        def multiply():
            while not is_over.is_set():
                assert (square @ square)[0, 0] == 700

        products = other.submit(multiply)
        for _ in range(3):
            gridsieve.run(gridsieve.build(TABLES, policy=Mine), engine=ENGINE, report=False)
        is_over.set()
        print(products.result())
    """
    assert script(DETECTOR, OTHER, body) == "None"


def test_a_class_costs_it_one_fork_and_stays_known_to_it(script):
    body = """
        forks, tables = [], TABLES | {"control": {"policy": Mine}}
        os.register_at_fork(before=lambda: forks.append(1))
        run = gridsieve.run(tables, engine=ENGINE, workers=2)
        print(len(forks), gridsieve.run(run.scenario, engine=ENGINE).table("scores")["value"][0])
    """
    assert script(DETECTOR, OTHER, body) == "1 1.0"


def test_progress_and_errors_reach_the_caller(script):
    body = """
        from gridsieve import sweep
        from gridsieve.engine.progress import Silent

        class Mine(Exception):
            pass

        class Watch(Silent):
            def started(self, controllers, slowdown):
                print(controllers, os.getpid() == CALLER)

            def advanced(self, round):
                raise Mine(threading.Lock())

        CALLER, done = os.getpid(), []
        for tables in TABLES, TABLES | {"rounds": -1}:
            try:
                gridsieve.run(tables, engine=ENGINE, progress=Watch())
            except (Mine, gridsieve.InputError) as error:
                print(type(error).__name__)
        sweep.run(TABLES, seeds=2, progress=lambda *counts: done.append(counts))
        print(done[-1])
    """
    assert script(OTHER, body).splitlines() == ["8 True", "Mine", "InputError", "(2, 2)"]


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_the_run_in_good_order_and_then_the_caller(shell, engine, number):
    body = f"""
        from gridsieve.engine.progress import Silent

        class Watch(Silent):
            def advanced(self, round):
                if round and not vars(self).setdefault("told", []):
                    self.told.append(print(flush=True))

        gridsieve.run(TABLES | {{"rounds": 10**6}}, "o", engine={engine!r}, progress=Watch())
    """
    words = [sys.executable, "-c", PRELUDE + OTHER + textwrap.dedent(body)]
    with subprocess.Popen(words, cwd=shell.folder, stdout=subprocess.PIPE) as caller:
        caller.stdout.readline()
        caller.send_signal(number)
    assert caller.returncode == -number
    assert (shell.folder / "o/manifest.sha256").exists()
