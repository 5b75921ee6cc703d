"""An isolation that was announced must outlast its host."""

import shutil

import pytest
from live_rigs import ENDLESS, hijack, scenario

from gridsieve.engine.live import operator
from gridsieve.engine.live.embargo import Embargo
from gridsieve.records.observations import Isolated, Note


def test_an_isolation_waits_for_its_backup_but_not_for_ever():
    embargo, note = Embargo(), Note(30, "other news")
    first, second = (Isolated(round, "i/0", "i/1", "wrong result") for round in (30, 60))
    assert embargo.pass_on([first, note], 30, 0.0) == [note]
    assert embargo.pass_on([second], 31, 0.5) == [first]
    assert embargo.pass_on([], 0, 2.4) == []
    assert embargo.pass_on([], 0, 2.5) == [second]


@pytest.mark.serial
def test_an_announced_isolation_is_in_the_verdict_though_its_host_is_destroyed(part, write):
    write(scenario(ENDLESS, hijack(30, "isle-1/0"), islands=3))
    first, second, _ = (part(index, 3, "--wait", 9) for index in range(3))
    first.says("isolated by")
    second.kill(first)
    shutil.rmtree(second.out)
    operator.stop(first.out)
    first.ends_soundly()
    assert {subject for _, subject in first.isolations()} == {"isle-1/0"}
