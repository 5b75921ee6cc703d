"""What a host that fails or rejoins can know, and what it cannot."""

import shutil

import pytest
from live_rigs import ENDLESS, scenario

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

# For a host that comes back: it hears each answer late, or none while the file "cut" exists.
HEARS_LATE = """
import asyncio, time
from gridsieve.system.channel import ByteChannel
began = time.monotonic()
async def receive(self, receive=ByteChannel.receive_bytes):
    heard = await receive(self)
    await asyncio.sleep(began + 6 - time.monotonic())
    return heard
ByteChannel.receive_bytes = receive
"""
CUT_OFF = """
import os
from gridsieve.system.channel import ByteChannel
async def send(self, message, send=ByteChannel.send_bytes):
    if os.path.exists("cut"):
        raise TimeoutError("timed out")
    await send(self, message)
ByteChannel.send_bytes = send
"""


@pytest.mark.parametrize("code", [HEARS_LATE, CUT_OFF], ids=["hears late", "cut off"])
def test_a_host_that_rejoins_does_what_was_confirmed_meanwhile(
    part, write, patched, tmp_path, code
):
    write(scenario(ENDLESS, islands=3))
    first, _, third = (part(at, 3) for at in range(3))
    third.logs(30, island=2)
    third.kill(first)
    event = operator.inject(first.out, {"do": "load", "island": "isle-2", "scale": 1.1}).event
    first.wait(60)
    (tmp_path / "cut").touch()
    third = part(2, 3, env=patched(code))
    first.wait(150)
    (tmp_path / "cut").unlink()
    third.logs(event.at + 50, island=2)
    operator.stop(first.out)
    first.ends(0)
    assert {row["round"] for row in first.rows("events")} == {event.at}


@pytest.mark.parametrize("copy", ["comes soon", "comes late"])
def test_a_battery_is_not_refilled_in_silence_by_the_loss_of_a_disk(part, write, copy):
    write(scenario(ENDLESS, islands=3) + "makes = [{droop = 0.05}, {capacity_kwh = 5.0}]\n")
    wait = "--wait", 90 if copy == "comes soon" else 15
    first, second, third = (part(at, 3, *wait) for at in range(3))
    second.logs(150, island=1)
    third.kill(first)
    second.kill(first)
    shutil.rmtree(second.out)
    second = part(1, 3, *wait)
    first.wait(100 if copy == "comes soon" else 400)
    part(2, 3, *wait).says("started")
    second.says("started")
    first.wait(30)
    operator.stop(first.out)
    first.ends(0)
    rows = first.rows("equipment", bus="isle-1/1")
    charge = [row["soc"] for row in sorted(rows, key=lambda row: row["round"])]
    assert len(charge) > 150 and charge == sorted(charge, reverse=True)


LAST_MOMENTS = """
import os, signal
from gridsieve.control.neighbor import HIJACKED, Finding
from gridsieve.control.screened import Screened
class Doomed(Screened):
    def judge(self, own, neighbor):
        if self.site.name == "isle-1/1" and own.round >= 240:
            if "DOOMED" in os.environ:
                os.kill(os.getpgid(0), signal.SIGSTOP)  # so no segment gets out by chance
                if own.round >= 245:
                    os.killpg(0, signal.SIGKILL)
            if {}:
                return Finding(HIJACKED, "a whim")
        return super().judge(own, neighbor)
"""


@pytest.mark.parametrize("breaks", [False, True])
def test_a_run_is_held_unless_a_promise_broke_as_its_host_failed(part, write, tmp_path, breaks):
    """Those rounds are void, and are run again."""
    write(scenario(280, islands=2))
    (tmp_path / "mine.py").write_text(LAST_MOMENTS.format(breaks))
    options, envs = ("--wait", 9, "--policy", "mine.py:Doomed"), {1: {"DOOMED": "1"}}
    first, *_ = (part(at, 3, *options, env=envs.get(at)) for at in range(3))
    first.ends(1 if breaks else 0)
    assert "takes over isle-1" in first.text and first.rounds_of("isle-1/1") == set(range(280))
