"""What a host that fails or rejoins can know, and what it cannot."""

import pytest
from live_rigs import CUT_OFF, ENDLESS, scenario

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

HEARS_LATE = """
import asyncio, time
from gridsieve.engine.cluster.channel import Channel
began = []
async def receive(self, receive=Channel.receive):
    began.append(time.monotonic())
    await asyncio.sleep(began[0] + (0 if is_quick(heard := await receive(self)) else 6) - began[-1])
    return heard
def is_quick(heard):
    return type(heard).__name__ != "Obey" and not getattr(heard, "terms", None)
Channel.receive = receive
"""


def rejoin(part, folder, has_event: bool, code: str):
    """Host 2 is away when the event is confirmed, and comes back under this code. Gives host 0."""
    (folder / "scenario.toml").write_text(scenario(ENDLESS, islands=3))
    (folder / "sitecustomize.py").write_text(CUT_OFF)
    options = {"env": {"PYTHONPATH": str(folder)}}
    first, _, third = (part(at, 3, **options) for at in range(3))
    third.says("started")
    first.reach(30)
    third.kill(first)
    if has_event:
        operator.inject(first.out, {"do": "load", "island": "isle-2", "scale": 1.1})
    first.wait(60)
    (folder / "sitecustomize.py").write_text(code)
    if code == CUT_OFF:
        (folder / "cut").touch()
    part(2, 3, **options).says("started")
    first.wait(50)
    (folder / "cut").unlink(missing_ok=True)
    operator.stop(first.out)
    first.process.wait(120)
    return first


def test_a_host_that_rejoins_awaits_the_orders_of_hosts_that_are_slow_to_answer(part, tmp_path):
    rejoin(part, tmp_path, True, HEARS_LATE).ends(0)


UNHEARD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody can tell it")


@pytest.mark.parametrize("has_event", [False, pytest.param(True, marks=UNHEARD)])
def test_a_host_that_rejoins_while_it_is_cut_off_does_what_was_confirmed(part, tmp_path, has_event):
    assert not rejoin(part, tmp_path, has_event, CUT_OFF).manifest["failures"]
