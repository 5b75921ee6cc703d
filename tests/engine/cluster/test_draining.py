"""A scheduler ends a host's part with SIGTERM, and may take its disk away afterwards."""

import shutil

import pytest
from live_rigs import hijack, scenario, wait_for

from gridsieve.records.mirror import read_ledger

pytestmark = pytest.mark.serial

LEAVES_SLOWLY = """
import time
from gridsieve.engine.live.group import ProcessGroup
def end(self, end=ProcessGroup.end):
    end(self)
    time.sleep(1.5)
ProcessGroup.end = end
"""


def drain(host) -> None:
    host.process.terminate()
    host.ends(0, 3)


def hold_up(host):
    """Stop its plant, so that its cell's time waits while the host answers."""
    host.says("started")
    plant = host.others()[0]
    plant.suspend()
    return plant


def has_ended(host, index: int) -> bool:
    islands = read_ledger(host.out / f"host-{index}").islands
    return bool(islands) and islands[index].ended


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_replacement_gets_the_stores_that_its_host_has_logged(part, write, tmp_path, disk):
    write(scenario(500, hijack(60, "isle-1/1") | {"until": 70}, islands=2))
    first, second = part(0, 2), part(1, 2)
    plant = hold_up(second)
    shutil.copytree(second.out, tmp_path / "old", ignore=shutil.ignore_patterns("*.sock*", ".*"))
    plant.resume()
    second.says("1 node isolated")
    drain(second)
    (tmp_path / "empty").mkdir()
    shutil.rmtree(second.out)
    (tmp_path / disk).rename(second.out)
    plant = hold_up(first)  # so that the run cannot end without the replacement
    part(1, 2).says("started")
    plant.resume()
    first.ends(0, 3)
    restarts = first.faults("restart")
    assert len(restarts) == 4 and all("disk=keep" in one["detail"] for one in restarts)
    last = {row["observer"]: row["verdict"] for row in first.rows("verdicts", subject="isle-1/1")}
    assert list(last.values()) == ["hijacked"] * 3
    assert max(first.rounds_of("isle-1/0")) == 499


def test_hosts_whose_rounds_are_over_hand_over_their_logs(part, write):
    write(scenario(100, islands=3))
    first, *others = (part(index, 3, "--wait", 9) for index in range(3))
    plant = hold_up(first)
    wait_for(lambda: all(has_ended(host, 1 + at) for at, host in enumerate(others)))
    for host in others:
        host.process.terminate()
    for host in others:
        host.ends(3)
        shutil.rmtree(host.out)
    plant.resume()
    first.ends(3)  # one host of three decides nothing
    assert "gridsieve gather" in first.text
    (reason,) = first.settled().reasons  # nothing tells that their disks are gone
    assert "may have gone on with host 1 (127.0.0.2), host 2 (127.0.0.3), whose" in reason
    assert all(first.rounds_of(f"isle-{island}/0") == {*range(100)} for island in range(3))


def test_a_slow_host_that_leaves_does_not_pass_for_one_that_has_ended(part, write, tmp_path):
    write(scenario(100, islands=2))
    (tmp_path / "sitecustomize.py").write_text(LEAVES_SLOWLY)
    first, second = part(0, 2), part(1, 2, env={"PYTHONPATH": str(tmp_path)})
    plant = hold_up(second)
    first.reach(150)
    second.process.terminate()
    plant.resume()
    second.ends(3)
    ledger = read_ledger(second.out / "host-1")
    assert not ledger.islands[1].ended and ledger.verdict is None
