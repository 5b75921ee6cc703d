"""The virtual repeat of a live run has that run's measured faults, or is refused."""

import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import gridsieve
from gridsieve.errors import InputError
from gridsieve.runfolder import manifest

PLAN = {
    "rounds": 300,
    "island": [{"name": "i", "controllers": 4, "degree": 3}],
    "event": [{"at": 20, "do": "load", "nodes": ["i/0"], "scale": 1.1}],
}
TAKES_A_GAP_FOR_A_LIE = """
from gridsieve.control.neighbor import HIJACKED, Finding
from gridsieve.control.screened import Screened
class Gap(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.last = {}
    def judge(self, own, neighbor):
        before, self.last[neighbor.slot] = self.last.get(neighbor.slot), neighbor.message.round
        if before and neighbor.message.round - before > 40:
            return Finding(HIJACKED, "it jumped")
        return super().judge(own, neighbor)
"""


@pytest.fixture
def measured(tmp_path):
    """Gives the scenario.toml of a folder with these rows in faults.parquet."""

    def measured(*rows):
        folder = gridsieve.run(PLAN, tmp_path / "first", engine="virtual", report=False).folder
        schema = pq.read_schema(folder / "faults.parquet")
        keys = "kind", "round", "until", "node", "peer", "detail"
        table = pa.Table.from_pylist([dict(zip(keys, row, strict=True)) for row in rows], schema)
        pq.write_table(table, folder / "faults.parquet")
        manifest.write(folder, sync=False)
        return folder / "scenario.toml"

    return measured


def test_each_fault_comes_again_as_the_event_that_it_counts_as(measured):
    source = measured(
        ("restart", 50, 90, "i/0", None, "disk=empty"),
        ("restart", 50, 90, "i/1", None, "disk=empty"),
        ("no_plant", 45, 100, "i/1", None, "rows"),
        ("skipped", 110, 130, "i/2", None, "frozen"),
        ("silence", 140, 170, "i/2", "i/3", ""),
        ("silence", 140, 170, "i/3", "i/2", ""),
        ("slow_sync", 180, 200, "i/3", None, ""),
        ("lost", 210, 220, "i/2", None, "records"),
        ("lost", 250, None, "i/3", None, "host"),
    )
    again = gridsieve.run(source, engine="virtual")
    load, *added = again.scenario.events
    assert [(one.do, one.at, one.until, one.named, one.variant) for one in added] == [
        ("crash", 50, 90, ["i/0", "i/1"], "empty"),
        ("pause", 110, 130, ["i/2"], None),
        ("link", 140, 170, ["i/2", "i/3"], None),
        ("disk", 180, 200, ["i/3"], "slow"),
        ("crash", 250, None, ["i/3"], "keep"),
    ]
    assert (load.do, added[2].loss, added[3].delay_ms) == ("load", 1, 200)
    twice = gridsieve.run(again.folder / "scenario.toml", engine="virtual")
    assert twice.scenario.events == again.scenario.events


def test_a_bug_that_a_restart_has_tripped_shows_in_the_repeat(measured, tmp_path):
    source = measured(("restart", 50, 150, "i/0", None, "disk=keep"))
    (tmp_path / "gap.py").write_text(TAKES_A_GAP_FOR_A_LIE)
    (copy := tmp_path / "scenario.toml").write_text(source.read_text())
    policy = "--policy", f"{tmp_path}/gap.py:Gap"
    command = sys.executable, "-m", "gridsieve", "run", "--engine", "virtual", "--no-report"
    plain, again = (
        subprocess.run([*command, path, *policy, "--out", tmp_path / out], capture_output=True)
        for path, out in ((copy, "plain"), (source, "again"))
    )
    assert (plain.returncode, again.returncode) == (0, 1) and b"measured faults" in again.stderr


@pytest.mark.parametrize(
    "fault", [("silence", 50, 90, "i/0", "i/1", ""), ("no_plant", 50, 90, "i/0", None, "")]
)
def test_a_fault_that_no_event_is_like_refuses_the_repeat(measured, fault):
    with pytest.raises(InputError, match=rf"cannot repeat.*i/0: .*\({fault[0]}\) from round 50"):
        gridsieve.run(measured(fault), engine="virtual")


def test_a_stall_that_ended_no_quiet_is_not_repeated(measured):
    source = measured(("slow_sync", 180, 190, "i/3", None, ""))
    assert len(gridsieve.run(source, engine="virtual").scenario.events) == 1


def test_a_late_order_comes_again_in_the_round_in_which_it_ran(measured):
    source = measured(("silence", 20, 90, "i/0", None, "order"))
    events = pq.read_table(path := source.with_name("events.parquet"))
    place = events.column_names.index("round")
    moved = pa.array([90], events["round"].type)
    pq.write_table(events.set_column(place, "round", moved), path)
    manifest.write(source.parent, sync=False)
    assert [event.at for event in gridsieve.run(source, engine="virtual").scenario.events] == [90]
