"""After the verdict, each island's long tables are made on the host that has its rows."""

import re

import pytest
from live_rigs import hijack, scenario

from gridsieve.gathering.gather import gather
from gridsieve.runfolder import manifest

pytestmark = pytest.mark.serial

WATCHED = """
import os, shutil, signal, sys, time, types
from gridsieve.gathering import absent
from gridsieve.runner import tables
make, read, take = absent.make_tables, tables._Maker.read, tables._take

def make_tables(folder, planned, wanted, *more):
    for number in wanted:
        print("making", planned.islands[number].name, file=sys.stderr, flush=True)
    shutil.copytree(folder / "records", f"kept-{{folder.name}}/records", dirs_exist_ok=True)
    if "host2" in sys.argv:
        {mishap}
    make(folder, planned, wanted, *more)

def dying_read(self, request):
    if tables.msgpack.decode(request)[1]:
        os.kill(os.getpid(), signal.SIGKILL)
    return read(self, request)

def impatient_take(seat, owner, *more):
    if "sleep" in {mishap!r} and seat.ledger.writers[owner].index == 2:
        seat = types.SimpleNamespace(call=seat.call, silence_s=1)
    return take(seat, owner, *more)

absent.make_tables, tables._take, tables._PIECE_BYTES = make_tables, impatient_take, 1000
if {dies_in_a_file} and "host2" in sys.argv:
    tables._Maker.read = dying_read
"""
MISHAPS = {
    "none": "pass",
    "full disk": "raise OSError(28, 'No space left on device')",
    "hang": "time.sleep(1000)",
    "death in a file": "pass",
}


@pytest.mark.parametrize("mishap", MISHAPS)
def test_tables_come_from_their_owners_and_are_those_of_gather(
    part, write, patched, tmp_path, mishap
):
    dies = mishap == "death in a file"
    env = patched(WATCHED.format(mishap=MISHAPS[mishap], dies_in_a_file=dies))
    write(scenario(60, hijack(20, "isle-1/0"), hijack(30, "isle-2/1"), islands=3))
    (tmp_path / "mine.py").write_text("from gridsieve.control.screened import Screened as Mine")
    hosts = [part(index, 3, "--policy", "mine.py:Mine", env=env) for index in range(3)]
    for host in hosts[: 2 if dies else 3]:
        host.ends(0)
    run = hosts[0]
    first, second, third = (one["islands"] for one in run.manifest["hosts"])
    made = [sorted(re.findall(r"making (isle-\d)", host.text)) for host in hosts]
    assert made == [first if mishap == "none" else sorted(first + third), second, third]

    again = tmp_path / "again"
    again.mkdir()
    assert gather(again, sorted(tmp_path.glob("kept-*"))).complete
    assert manifest.listed(again) == manifest.listed(run.out) and not manifest.problems(run.out)
    assert "code.zip" in manifest.listed(run.out)
    assert not (run.out / "records").exists() and not [*hosts[1].out.rglob("*.parquet")]


def test_a_folder_without_long_tables_keeps_the_users_code(start, write, tmp_path):
    write(scenario(30))
    (tmp_path / "mine.py").write_text("from gridsieve.control.screened import Screened as Mine")
    run = start("out", "--policy", "mine.py:Mine", "--no-tables")
    run.ends(0)
    assert "code.zip" in manifest.listed(run.out) and not manifest.problems(run.out)
