"""A host with more controllers than its capacity keeps room for its launcher."""

import os
import signal

import pytest
from live_rigs import ENDLESS, scenario

from gridsieve.engine.cluster.seat import CONTROLLERS_PER_CORE
from gridsieve.engine.live.group import WAY_GIVEN

pytestmark = pytest.mark.serial


@pytest.mark.parametrize("controllers", [4, CONTROLLERS_PER_CORE + 4])
def test_its_controllers_give_way_only_above_its_capacity(start, write, controllers):
    write(scenario(ENDLESS, islands=controllers // 4))
    core = {min(os.sched_getaffinity(0))}
    run = start("out", "--resume", preexec_fn=lambda: os.sched_setaffinity(0, core))
    run.logs(1)
    steps = WAY_GIVEN if controllers > CONTROLLERS_PER_CORE else 0
    found = [process.nice() for process in run.controllers().values()]
    assert found == [min(os.nice(0) + steps, 19)] * controllers
    assert os.getpriority(os.PRIO_PROCESS, run.process.pid) == os.nice(0)
    run.process.send_signal(signal.SIGTERM)
    run.ends(3)
