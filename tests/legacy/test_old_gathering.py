"""Gathering the logs of older releases again damages nothing that is saved."""

import itertools
import json
import shutil
from pathlib import Path

import msgspec
from gather_rigs import SCENARIO, killed_at
from log_rigs import image, put_store, records, rows
from old_log_rigs import gathered, host, save

from gridsieve import scenario as scenarios
from gridsieve.gathering.gather import gather
from gridsieve.records.info import PublicKeys
from gridsieve.runfolder import manifest


def test_a_folder_that_was_called_complete_despite_a_restart_takes_its_logs_again(tmp_path):
    own, said = tmp_path / "own", []
    segments = host(0) + host(1, range(25), end="interrupted") + host(1, range(50, 100))
    info = gathered(own, segments)
    msgspec.structs.replace(info, complete=True, segments=[]).save(own, sync=False)
    shutil.rmtree(own / "records")
    manifest.write(own, sync=False)
    assert gather(own, [save(tmp_path / "part", segments)], note=said.append) == info
    assert said == []


def test_a_host_that_left_in_good_order_may_have_rejoined(tmp_path):
    own = tmp_path / "own"
    assert not gathered(own, host(0) + host(1, range(25), end="interrupted")).complete
    gather(own, [save(tmp_path / "later", host(1, range(50, 100)))])
    assert [row[0] for row in rows(own, "rounds") if row[1] == "isle/b"][-1] == 99


def test_a_short_lived_spare_takes_back_no_rows_that_were_gathered(tmp_path):
    own, said = tmp_path / "own", []
    gathered(own, host(0) + host(1, end=None))
    before = records(own)
    gather(own, [save(tmp_path / "spare", host(1, range(30, 40), end=None))], note=said.append)
    assert records(own) == before
    assert "overrule" in said[0]


def test_a_kill_at_any_step_leaves_no_store_of_a_replaced_host_in_place_of_its_spares(tmp_path):
    start, isolated = save(tmp_path / "start", host(0, end=None)), image(80, [b"liar"])
    put_store(start, "isle/a", image(95))
    (start / "records/part.json").write_text('{"nodes": {"isle/a": [0, 0]}, "incarnation": 0}')
    spare, resumed = save(tmp_path / "spare", host(0, range(40, 100), end=None)), 0
    put_store(spare, "isle/a", isolated)
    for step in itertools.count():
        own = shutil.copytree(start, tmp_path / str(step))
        if not killed_at(step, own, [spare]):
            break
        if (own / ".gathering" / manifest.FILE_NAME).exists():
            gather(own, sync=False)  # the spare's folder may be gone
            assert (own / "state/isle/a/store").read_bytes() == isolated, step
            resumed += 1
    assert resumed > 5


def test_a_log_that_has_lost_its_start_keeps_the_folders_keys(tmp_path):
    (tmp_path / "scenario.toml").write_text(scenarios.dumps(SCENARIO))
    PublicKeys({"isle/a": "11" * 32}).save(tmp_path)
    gathered(tmp_path, host(0, end=None)[1:])
    assert json.loads((tmp_path / "keys.json").read_text())["nodes"] == {"isle/a": "11" * 32}


def test_a_log_of_an_older_release_is_judged_from_its_tables(shell):
    out = shell.folder / "run"
    shutil.copytree(Path(__file__).parents[1] / "formats/live-2b/records", out / "records")
    (out / "run.json").write_text('{"format": 2, "engine": "live"}')
    with shell.start("gather", "run", "--no-tables", "--no-report") as process:
        assert "can be judged only from its tables" in process.communicate()[1]
    assert rows(out, "rounds") and not (out / "arrivals.parquet").exists()
