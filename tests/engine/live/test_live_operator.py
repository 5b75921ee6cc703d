"""``inject`` and ``stop`` answer in time, and say truly what will happen."""

import signal
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Listener
from types import SimpleNamespace

import pytest
from live_rigs import ENDLESS, scenario, wait_for
from msgspec import msgpack
from processes import is_judge

from gridsieve.engine.live import operator
from gridsieve.errors import InputError

TRIP = '{do = "trip", nodes = ["isle-0/1"]}'


@pytest.mark.serial
def test_a_suspended_run_holds_up_no_caller_and_obeys_no_order_that_was_given_up(
    start, write, monkeypatch
):
    write(scenario(ENDLESS))
    run = start("out")
    run.reach(1)
    run.signal_all(signal.SIGSTOP)
    feed = operator.Feed(run.out)
    with monkeypatch.context() as patch:
        patch.setattr(operator, "TAKING_S", 0.2, raising=False)
        for order in operator.stop, lambda out: operator.inject(out, TRIP):
            with pytest.raises(InputError, match="will not obey"):
                order(run.out)
    assert feed.poll() is None
    run.signal_all(signal.SIGCONT)
    assert wait_for(lambda: (seen := feed.poll()) and seen.glances)[0].host == 0
    feed.close()
    assert operator.inject(run.out, TRIP).number == 0
    operator.stop(run.out)
    run.ends(0)


OWN_PROCESSES = {
    "fork server": lambda run: run.others()[0].parent(),
    "plant": lambda run: run.others()[0],
    "monitor": lambda run: run.others()[-1],
    "judge": lambda run: next(filter(is_judge, run.family())),
}


@pytest.mark.serial
@pytest.mark.parametrize("which", OWN_PROCESSES)
def test_orders_and_a_signal_are_obeyed_whichever_process_is_stopped(start, write, which):
    write(scenario(ENDLESS))
    run = start("out")
    run.reach(20)
    OWN_PROCESSES[which](run).suspend()
    assert operator.inject(run.out, TRIP).event.at < operator.stop(run.out)
    run.process.terminate()
    assert run.process.wait(40) in (0, 3) and run.summary, run.text


def test_a_run_and_a_command_of_0_4_0_each_understand_todays(tmp_path):
    """That version has neither deadlines nor receipts."""
    with ThreadPoolExecutor() as pool, Listener(operator._address(tmp_path)) as old_run:
        end = pool.submit(operator.stop, tmp_path)
        with old_run.accept() as connection:
            assert msgpack.decode(connection.recv_bytes())["type"] == "_Stop"
            connection.send_bytes(msgpack.encode({"end": 7}))
        assert end.result() == 7
    run = operator.OperatorServer(SimpleNamespace(order_stop=lambda: 8))
    with run.open(tmp_path), operator._connect(tmp_path) as old_command:
        old_command.send_bytes(msgpack.encode({"type": "_Stop"}))
        assert msgpack.decode(old_command.recv_bytes())["end"] == 8
