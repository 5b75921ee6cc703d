"""Tables that are made after the verdict: from other hosts, from late logs, or not at all."""

import json
import shlex
import shutil
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest
from follow_rigs import as_live, frames_of
from log_rigs import rows, save
from machine_share import free_port
from msgspec.structs import replace

from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.engine.cluster import commands
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.live.concluding import give_verdict
from gridsieve.engine.live.launcher import gathering
from gridsieve.engine.verdicts import Verdicts
from gridsieve.gathering.gather import gather
from gridsieve.judge.scorecard import Scorecard
from gridsieve.records import log
from gridsieve.records.info import saved_info

NAMES, SECRET = ["127.0.0.1", "127.0.0.2"], "a secret for the tests alone"
CUT = 600  # the other host's island is unsafe only after this round
PLAN = scenarios.from_dict(
    {
        "rounds": 1000,
        "island": [{"name": name, "controllers": 4, "degree": 3} for name in "ab"],
        "event": [{"at": 650, "do": "load", "island": "b", "scale": 2.4}],
    }
)


def by_host(plan, folder):
    segments = as_live(frames_of(plan, folder), plan)
    for start in (one.start for one in segments if one.start):
        start.files = segments[0].start.files  # as each host of a live run logs them
        for host, name in zip(start.hosts, NAMES, strict=True):
            host.name = name
    return [[one for one in segments if one.key.host == host] for host in (0, 1)]


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    return by_host(PLAN, tmp_path_factory.mktemp("virtual"))


@pytest.fixture
def hosts(logs, shell):
    """The options that reach host 1, which has its whole log."""
    save(shell.folder / "far/host-1", logs[1])
    (shell.folder / "secret").write_text(SECRET)
    (shell.folder / "secret").chmod(0o600)
    place = ["--port", free_port(), "--data", shell.folder / "far"]
    return ["--hosts", ",".join(NAMES), *place, "--secret-file", "secret", "--no-report"]


def sealed(out, segments, *parts):
    verdicts = Verdicts(workers=1, islands=[])
    give_verdict(save(out, segments), None, {}, verdicts, pytest.fail, parts)
    judge.save(verdicts.on(out), out)
    return out


def until_the_cut(segments):
    return [one for one in segments if one.rounds <= CUT]


def test_host_0_gathers_without_tables_and_its_advice_works_as_printed(logs, hosts, shell):
    out = save(shell.folder / "run", logs[0])
    said = shell("gather", "run", "--no-tables", *hosts, expect=1).stdout
    assert saved_info(out).absent == ["a", "b"]
    (advice,) = (line for line in said.splitlines() if line.startswith("To add them: "))
    shell(*shlex.split(advice.removeprefix("To add them: gridsieve ")), expect=1)
    assert saved_info(out).complete


@pytest.mark.parametrize("way", ["hosts", "part"])
def test_a_late_log_changes_the_verdict_though_no_table_is_asked_for(logs, hosts, shell, way):
    out = sealed(shell.folder / "run", logs[0] + until_the_cut(logs[1]))
    shell("gather", "run", "--island", "b", expect=3)
    shell("gather", "run", "--no-tables", *hosts if way == "hosts" else ["far"], expect=1)
    assert json.loads((out / "summary.json").read_text())["status"] == "broken"
    assert max(row[0] for row in rows(out, "rounds") if row[1] == "b/0") == PLAN.rounds - 1


def test_a_verdict_that_is_out_of_date_and_cannot_be_renewed_is_not_repeated(logs, hosts, shell):
    gone = save(shell.folder / "gone", logs[0])
    sealed(shell.folder / "run", until_the_cut(logs[1]), gone)
    assert "out of date" in shell("gather", "run", "far", expect=3).stderr


def test_after_a_failure_the_backups_logs_must_be_kept_too(logs, shell):
    sealed(shell.folder / "run", logs[0] + until_the_cut(logs[1]))
    said = shell("gather", "run", "--island", "a", expect=3).stdout
    assert f"Keep the logs on {', '.join(NAMES)}." in said


def test_a_damaged_log_is_named_and_the_other_islands_get_their_tables(logs, shell):
    out = sealed(shell.folder / "run", logs[0] + logs[1])
    (path,) = log.files(out)
    path.write_bytes(path.read_bytes()[:-1])
    said = shell("gather", "run", "--json", expect=1)
    assert f"the log of {NAMES[1]} is damaged" in said.stderr
    assert "could not be made" in json.loads(said.stdout)["error"]
    assert saved_info(out).absent == ["b"]


def test_a_run_that_held_gives_3_if_its_tables_cannot_be_made(shell):
    calm = replace(PLAN, events=[])
    here, gone = by_host(calm, shell.folder / "virtual")
    sealed(shell.folder / "run", here, save(shell.folder / "gone", gone))
    shell("gather", "run", "--island", "a")
    shell("gather", "run", "--island", "b", expect=3)


def test_a_damaged_manifest_costs_no_table_that_was_added_before(logs, shell):
    gone = save(shell.folder / "gone", logs[1])
    out = sealed(shell.folder / "run", logs[0], gone)
    gather(out, [gone], islands=["b"])
    before = rows(out, "plant")
    (out / "manifest.sha256").write_bytes((out / "manifest.sha256").read_bytes()[:-2])
    gather(out, islands=["a"])
    assert set(rows(out, "plant")) >= set(before) != set()


def test_a_killed_run_on_one_machine_is_gathered_without_tables_if_asked(logs, shell):
    out = save(shell.folder / "run", until_the_cut(logs[0] + logs[1]))
    (out / "run.json").write_text('{"engine": "live"}')
    shell("gather", "run", "--island", "a", expect=3)
    assert saved_info(out).absent == ["b"]


def test_no_log_is_fetched_to_a_disk_without_room_for_it(logs, hosts, shell, monkeypatch):
    out, verdicts = sealed(shell.folder / "run", logs[0], shell.folder / "far"), Verdicts()
    usage = shutil.disk_usage(out)._replace(free=10_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    machines = Hosts(NAMES, port=free_port(), data=shell.folder / "far")
    notes = commands.collect(out, machines, verdicts, secret=SECRET.encode())
    assert notes == ["this disk has no room for all hosts' logs and their tables"]
    assert {key.host for key in log.index([out])} == {0}


@pytest.mark.parametrize("ran_on", [True, False])
def test_a_host_stands_in_unless_the_run_folder_has_all_of_its_rounds(logs, tmp_path, ran_on):
    part = SimpleNamespace(folder=save(tmp_path / "host-1", until_the_cut(logs[0] + logs[1])))
    gather(tmp_path, sync=False)
    save(part.folder, logs[1] if ran_on else [])
    with ExitStack() as taken:
        assert commands._take_out(part, tmp_path, Verdicts(workers=1), taken) == ran_on
    assert saved_info(tmp_path).rounds_run == (PLAN.rounds if ran_on else CUT)


def test_a_log_of_an_older_release_is_judged_from_its_tables(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "formats/live-2b/records", tmp_path / "records")
    verdicts = Verdicts(workers=1, islands=[])
    with gathering(tmp_path, verdicts):
        give_verdict(tmp_path, None, {}, verdicts, str)
    assert verdicts.on(tmp_path) is None and not (tmp_path / "arrivals.parquet").exists()


def test_an_added_island_is_judged_by_todays_rules(logs, shell, monkeypatch):
    with monkeypatch.context() as older:
        older.setattr(Scorecard, "fail", lambda *_, **__: None)
        sealed(shell.folder / "run", logs[0] + logs[1])
    shell("gather", "run", "--no-tables", "--no-report", expect=0)
    shell("gather", "run", "--island", "b", "--no-report", expect=1)


def test_nor_do_the_hosts_take_tables_from_a_folder_without_its_manifest(logs, hosts, shell):
    shutil.rmtree(far := shell.folder / "far/host-1")
    save(far, until_the_cut(logs[1]))
    gather(out := save(shell.folder / "run", logs[0] + until_the_cut(logs[1])), sync=False)
    before = rows(out, "plant")
    (out / "manifest.sha256").unlink()
    shell("gather", "run", *hosts, "--island", "a", expect=3)
    assert set(rows(out, "plant")) == set(before)
