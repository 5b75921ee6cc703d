"""A host's replacement has another address than its name had."""

import json
import shutil
import signal

import pytest
from live_rigs import NAMES, wait_for
from machine_share import free_port
from test_rejoining import OPEN_ENDED, SPREAD, run_on_and_stop

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

NAME_SERVER = """
import json, pathlib, socket
socket.gethostbyname = lambda name: json.loads(pathlib.Path("names.json").read_text())[name]
"""


@pytest.mark.parametrize("victim", [0, 1])
def test_a_replacement_may_have_another_address_than_its_name_had(start, write, tmp_path, victim):
    write(OPEN_ENDED)
    (tmp_path / "sitecustomize.py").write_text(NAME_SERVER)
    known, env = {"alder": NAMES[0], "birch": NAMES[1]}, {"PYTHONPATH": str(tmp_path)}
    options = "--hosts", ",".join(known), "--port", free_port(), *SPREAD

    def part(index):
        (tmp_path / "draft.json").write_text(json.dumps(known))
        (tmp_path / "draft.json").replace(tmp_path / "names.json")
        return start(f"host{index}", *options, "--host-index", index, env=env)

    hosts = [part(0), part(1)]
    clock = hosts[0]
    clock.reach(50)
    hosts[victim].kill(clock)
    shutil.rmtree(hosts[victim].out)
    known[list(known)[victim]] = NAMES[2]
    hosts[victim] = part(victim)
    hosts[victim].says("started")
    clock.wait(50)
    restarted = operator.inject(hosts[1].out, {"do": "crash", "nodes": ["isle-0/0"], "for": 10})
    wait_for(lambda: any(one.logged() > restarted.event.until + 60 for one in hosts))
    end = operator.stop(clock.out)
    for command in hosts:
        command.process.wait(30)
        command.ends(0)
    for node in "isle-0/0", "isle-0/1", "isle-0/3":
        last = max(clock.rows("rounds", node=node), key=lambda row: row["round"])
        assert (last["status"], last["heard"] >= 2) == ("ok", True)
    assert end - 20 not in clock.covered("silence") | clock.covered("no_plant")


@pytest.mark.parametrize("forgotten", [False, True], ids=["plain", "no host knows its address"])
def test_a_host_that_wakes_after_it_was_replaced_at_another_address_is_told(
    start, write, tmp_path, forgotten
):
    write(OPEN_ENDED)
    (tmp_path / "sitecustomize.py").write_text(NAME_SERVER)
    options, env = ("--hosts", "alder,birch", "--port", free_port()), {"PYTHONPATH": str(tmp_path)}

    def part(name, index, birch):
        (tmp_path / "draft.json").write_text(json.dumps({"alder": NAMES[0], "birch": birch}))
        (tmp_path / "draft.json").replace(tmp_path / "names.json")
        return start(name, *options, *SPREAD, "--host-index", index, env=env)

    clock, old = part("host0", 0, NAMES[1]), part("host1", 1, NAMES[1])
    clock.reach(50)
    old.signal_all(signal.SIGSTOP)
    spare = part("spare", 1, NAMES[2])
    spare.says("started")
    if forgotten:
        clock.kill()
        clock = part("host0", 0, NAMES[2])
    clock.wait(50)
    old.signal_all(signal.SIGCONT)
    old.says("another machine has replaced this one as host 1")
    old.ends(3)
    run_on_and_stop(clock, spare, clock)


# The host that has the mishaps sends nothing over TCP either while they cut it off.
CUT_OFF_ALONE = """
import os
from gridsieve.system.channel import ByteChannel
async def or_lose(self, message, send=ByteChannel.send_bytes):
    if os.path.exists(os.environ.get("CUT", "")):
        raise ConnectionError("cut off")
    await send(self, message)
ByteChannel.send_bytes = or_lose
"""


def test_the_failure_of_a_replaced_machine_ends_no_run(start, write, tmp_path, mishaps):
    write(OPEN_ENDED)
    (tmp_path / "sitecustomize.py").write_text(NAME_SERVER + CUT_OFF_ALONE)
    options, env = ("--hosts", "alder,birch", "--port", free_port()), {"PYTHONPATH": str(tmp_path)}

    def part(name, index, birch, **more):
        (tmp_path / "draft.json").write_text(json.dumps({"alder": NAMES[0], "birch": birch}))
        (tmp_path / "draft.json").replace(tmp_path / "names.json")
        return start(name, *options, "--host-index", index, env=env | more)

    first, old = part("host0", 0, NAMES[1]), part("host1", 1, NAMES[1], **mishaps.env())
    for command in first, old:
        command.says("started")
    mishaps.cut.touch()
    (spare := part("spare", 1, NAMES[2])).says("started")
    first.kill()
    (first := part("host0", 0, NAMES[2])).says("started")
    mishaps.bad_disk.touch()
    mishaps.cut.unlink()
    old.ends(3)
    run_on_and_stop(first, first, spare)
