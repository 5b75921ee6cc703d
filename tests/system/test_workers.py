import os
import time

import psutil
import pytest
from threadpoolctl import threadpool_info, threadpool_limits

from gridsieve.errors import SimulatorError
from gridsieve.system import workers


def test_items_need_no_pickling_and_results_keep_their_order():
    items = [lambda number=number: (number, os.getpid()) for number in range(7)]
    numbers, processes = zip(*workers.each(lambda item: item(), items, 2), strict=True)
    assert numbers == tuple(range(7))
    assert os.getpid() not in processes


def test_a_worker_may_spread_work_of_its_own():
    def total(count):
        return sum(workers.each(lambda number: number * count, range(count), 2))

    assert list(workers.each(total, [2, 3, 4, 5], 2)) == [2, 9, 24, 50]


def test_workers_need_no_semaphore(monkeypatch):
    """A container without /dev/shm has none."""
    monkeypatch.setattr("_multiprocessing.SemLock", None)
    assert list(workers.each(abs, [-1, -2, -3], 2)) == [1, 2, 3]


def test_a_workers_exception_is_raised_at_once_and_ends_the_others():
    def work(seconds):
        time.sleep(seconds or 1 / 0)

    before = psutil.Process().children()
    with pytest.raises(ZeroDivisionError):
        list(workers.each(work, [0, 1000, 1000], 2))
    assert psutil.Process().children() == before


def test_a_workers_death_is_seen_though_its_child_holds_its_pipe():
    reader, writer = os.pipe()

    def work(_):
        if os.fork() == 0:
            os.close(writer)
            os.read(reader, 1)
        os._exit(7)

    with (
        open(reader),
        open(writer, "w"),
        pytest.raises(SimulatorError, match="exited with status 7"),
    ):
        list(workers.each(work, [0, 1], 2))


def test_workers_have_one_thread_of_blas_and_their_caller_keeps_its_own():
    def counts(_=None):
        return {one["num_threads"] for one in threadpool_info() if one["user_api"] == "blas"}

    with threadpool_limits(2, "blas"):
        assert list(workers.each(counts, range(2), 2)) == [{1}, {1}]
        assert counts() == {2}
