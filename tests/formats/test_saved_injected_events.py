"""A killed run of 0.3.0, whose host 0 numbered the events. make_injected_sample.py made it."""

import shutil
from pathlib import Path

import msgspec
import pyarrow.parquet as pq

from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.gathering.gather import gather
from gridsieve.legacy.hostlogs.segment import Injected
from gridsieve.legacy.injected import upgrade_injected

SAMPLE = Path(__file__).with_name("injected-2")


def test_its_logs_give_the_events_and_lies_that_its_release_found(tmp_path):
    first, second = (shutil.copytree(SAMPLE / name, tmp_path / name) for name in ("host0", "host1"))
    assert not gather(first, [second]).failures
    now, then = (
        scenarios.read_resolved(at / "scenario.toml") for at in (first, SAMPLE / "gathered")
    )
    assert now.events == then.events
    assert [event.do for event in now.events] == ["hijack", "load", "reinstate", "hijack", "crash"]
    for name in ("events", "lies", "claims"):
        then = pq.read_table(SAMPLE / "gathered" / f"{name}.parquet")
        now = pq.read_table(first / f"{name}.parquet", columns=then.column_names)
        assert now.to_pylist() == then.to_pylist() != []
    assert judge.judge(first).false_isolations == 0


def test_two_events_under_one_number_are_both_kept():
    events = [{"at": at, "do": "reinstate", "nodes": ["a/1"]} for at in (60, 40, 60)]
    outline = {"injected": [{"number": 0, "event": event} for event in events]}
    upgrade_injected(outline)
    one, other, same = (each.id for each in msgspec.convert(outline["injected"], list[Injected]))
    assert one == same != other
