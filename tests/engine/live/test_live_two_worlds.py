"""What a host that fails or rejoins can know, and what it cannot."""

import shutil

import pytest
from live_rigs import CUT_OFF, ENDLESS, LONG_OUTAGE, scenario, wait_for

from gridsieve.engine.cluster.saved import PartFile
from gridsieve.engine.live import operator
from gridsieve.records import log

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


@LONG_OUTAGE
def test_a_host_that_rejoins_awaits_the_orders_of_hosts_that_are_slow_to_answer(part, tmp_path):
    rejoin(part, tmp_path, True, HEARS_LATE).ends(0)


UNHEARD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody can tell it")


@pytest.mark.parametrize("has_event", [False, pytest.param(True, marks=UNHEARD)])
def test_a_host_that_rejoins_while_it_is_cut_off_does_what_was_confirmed(part, tmp_path, has_event):
    assert not rejoin(part, tmp_path, has_event, CUT_OFF).manifest["failures"]


@pytest.mark.parametrize("backup", ["comes soon", "comes late"])
@LONG_OUTAGE
def test_a_battery_is_not_refilled_in_silence_by_the_loss_of_a_disk(part, write, backup):
    write(scenario(ENDLESS, islands=3) + "makes = [{droop = 0.05}, {capacity_kwh = 5.0}]\n")
    wait = "--wait", 90 if backup == "comes soon" else 15
    first, second, third = (part(at, 3, *wait) for at in range(3))
    wait_for(lambda: logged(third.out / "host-2", 1) > 150)
    third.kill(first)
    second.kill(first)
    shutil.rmtree(second.out)
    (second := part(1, 3, *wait)).says("rejoining" if backup == "comes soon" else "started")
    first.wait(100)
    part(2, 3, *wait).says("started")
    second.says("started")
    first.wait(30)
    operator.stop(first.out)
    first.ends(0 if backup == "comes soon" else 3)
    assert ("as if it had not" in first.text) == (backup == "comes late")
    rows = first.rows("equipment", bus="isle-1/1")
    charge = [row["soc"] for row in sorted(rows, key=lambda row: row["round"])]
    assert (charge == sorted(charge, reverse=True)) == (backup == "comes soon")


def logged(folder, host: int, field: str = "rounds") -> int:
    own = (one.outline() for key, one in log.index([folder]).items() if key.host == host)
    return max((getattr(one, field) for one in own), default=0)


def test_a_log_says_how_far_a_backup_has_confirmed_it(part, write):
    write(scenario(ENDLESS, islands=2))
    first, second = (part(at, 2) for at in range(2))
    wait_for(lambda: logged(first.out, 0, "backed_up") > 20)
    end = second.kill(first)
    wait_for(lambda: logged(first.out, 0) > end + 50)
    assert logged(first.out, 0, "backed_up") <= end


LAST_MOMENTS = """
import os, signal
from gridsieve.control.neighbor import HIJACKED, Finding
from gridsieve.control.screened import Screened
class Doomed(Screened):
    def judge(self, own, neighbor):
        if self.site.name == "isle-1/1" and own.round >= 240:
            os.kill(os.getpgid(0), signal.SIGSTOP)  # so no segment gets out by chance
            if own.round >= 245:
                os.killpg(0, signal.SIGKILL)
            if {}:
                return Finding(HIJACKED, "a whim")
        return super().judge(own, neighbor)
"""
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record of it is left")


@pytest.mark.parametrize("breaks", [False, pytest.param(True, marks=UNSEEN)])
def test_a_run_is_held_unless_a_promise_broke_as_its_host_failed(part, write, tmp_path, breaks):
    write(scenario(280, islands=2))
    (tmp_path / "mine.py").write_text(LAST_MOMENTS.format(breaks))
    first, _ = (part(at, 2, "--wait", 9, "--policy", "mine.py:Doomed") for at in range(2))
    if not breaks:
        first.ends_contested()
    first.settled().ends(*(1, 3) if breaks else (0,))


@pytest.mark.parametrize(("has_met", "restarts"), [(False, 0), (False, 1), (True, 0)])
def test_a_replacement_backs_host_0_only_if_its_old_machine_can_have_no_majority(
    part, write, has_met, restarts
):
    write(scenario(ENDLESS))
    first, second, third = (part(at, 3, "--wait", 9) for at in range(3))
    third.says("started")
    second.kill(first)
    shutil.rmtree(second.out)
    if not has_met:
        third.kill(first)
    for _ in range(restarts):
        (spare := part(1, 3, "--wait", 9)).says("started")
        wait_for((spare.out / "host-1/records/part.json").exists)
        spare.kill(first)
    part(1, 3, "--wait", 9).says("started")
    if has_met:
        third.kill(first)
    operator.stop(first.out)
    first.ends(0, 3)
    assert first.manifest["contested"] != has_met


def test_a_replacement_that_has_met_the_others_backs_host_0_after_a_restart_too(part, write):
    write(scenario(ENDLESS))
    first, second, third = (part(at, 3, "--wait", 9) for at in range(3))
    third.says("started")
    second.kill(first)
    shutil.rmtree(second.out)
    (spare := part(1, 3, "--wait", 9)).says("started")
    wait_for(lambda: (saved := PartFile(spare.out / "host-1").saved) and not saved.is_spare)
    third.kill(first)
    spare.kill(first)
    part(1, 3, "--wait", 9).says("started")
    operator.stop(first.out)
    first.ends(0, 3)
    assert not first.manifest["contested"]
