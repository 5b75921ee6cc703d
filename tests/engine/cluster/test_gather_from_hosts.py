"""`gather` fetches what a run has left with its hosts, or in its store."""

import asyncio
import shlex
from pathlib import Path

import pytest
from gather_rigs import flip
from live_rigs import ENDLESS, NAMES, Command, scenario
from machine_share import free_port

from gridsieve.engine.live import operator
from gridsieve.ledger.folder import FolderStore
from gridsieve.ledger.proof import read
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Name
from gridsieve.records import log

pytestmark = pytest.mark.serial

NO_ROOM = """
import shutil
usage = shutil.disk_usage(".")._replace(free=10_000)
shutil.disk_usage = lambda _: usage
"""


@pytest.fixture
def run(start, write, tmp_path):
    """With it comes a function that gathers it."""
    write(scenario(60, islands=2))
    hosts = "--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--data", tmp_path / "far"
    (run := start("out", *hosts, "--no-tables")).ends(0)
    return run, lambda *options, **more: start("out", *hosts, *options, verb=["gather"], **more)


def test_no_log_is_fetched_without_room_for_it_and_the_advice_works_as_printed(run, patched):
    run, gather = run
    (cramped := gather(env=patched(NO_ROOM))).ends(0, 3)
    assert "this disk has no room for all hosts' logs and their tables" in cramped.text
    assert {key.stream for key in log.index([run.out])} <= {0} and run.manifest["absent"]
    (again := gather("--no-tables")).ends(0)
    (advice,) = (line for line in again.text.splitlines() if line.startswith("To add them: "))
    words = shlex.split(advice.removeprefix("To add them: gridsieve "))
    Command(run.out.parent, words[1], *words[2:], verb=words[:1]).ends(0)
    assert run.manifest["complete"] and not run.manifest["absent"]


def test_nor_does_a_run_without_a_verdict_get_tables_that_nobody_asked_for(part, write):
    write("open_ended = true\n" + scenario(ENDLESS, islands=2))
    hosts = [part(index, 2) for index in range(2)]
    for island, host in enumerate(hosts):
        host.logs(20, island)
    for host in hosts:
        host.kill(hosts[0])
    for options, absent in (["--no-tables"], ["isle-0", "isle-1"]), ([], []):
        for host in [part(index, 2, *options, verb=["gather"]) for index in range(2)]:
            host.ends(0, 3)
            assert (host.manifest["absent"], len(host.summary["islands"])) == (absent, 2)


@pytest.mark.parametrize(
    ("added", "lost"), [(["--island", "isle-1"], "manifest.sha256"), ([], "verdicts.parquet")]
)
def test_the_hosts_take_no_tables_from_a_damaged_folder(run, added, lost):
    run, gather = run
    gather(*added).ends(0)
    before = run.rows("plant", node="isle-1/0")
    (run.out / lost).unlink()
    gather("--island", "isle-0").ends(0)
    assert run.rows("plant", node="isle-1/0") == before != []


@pytest.mark.parametrize("options", [[], ["--no-tables"]])
def test_a_host_stands_in_although_the_shared_folder_was_gathered_meanwhile(
    part, start, write, options
):
    write("open_ended = true\n" + scenario(ENDLESS, islands=3))
    first, second, third = (part(index, 3, "--wait", 4, out="shared") for index in range(3))
    first.logs(20)
    first.kill()
    start("shared", *options, verb=["gather"]).ends(3)
    gathered = first.manifest["rounds_run"]
    second.says("takes over")
    operator.stop(second.out)
    for host in second, third:
        host.ends(0)
    assert second.summary["status"] == "held" and second.manifest["rounds_run"] > gathered
    (again := part(0, 3, out="shared")).ends(2)
    assert "never overwritten" in again.text


def test_a_segment_that_has_rotted_in_a_store_costs_only_its_own_rounds(start, write, tmp_path):
    write(scenario(150))
    start("out", "--store", "store").ends(0)
    store = FolderStore(tmp_path / "store")
    asyncio.run(read(store, ledger := Ledger()))
    (span,) = ledger.islands[0].spans
    value = asyncio.run(store.fetch(Name(span.writer, span.end // 2)))
    files = filter(Path.is_file, tmp_path.glob("store/**/*"))
    (rotten,) = (path for path in files if path.read_bytes() == value)
    flip(rotten, 100)
    (gathered := start("new", "--store", "store", verb=["gather"])).ends(3)
    assert "not all logs could be fetched" in gathered.text
    assert 149 in gathered.rounds_of("isle-0/0")
    assert "no log here has all of those rows" in str(gathered.reasons)
