"""Tables that are made after the verdict: from other hosts, from late logs, or not at all."""

import json

import pytest
from follow_rigs import Host, as_live, concluded, frames_of
from log_rigs import RUN, Book, rows, save
from msgspec.structs import replace

from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.gathering import absent
from gridsieve.gathering.gather import gather
from gridsieve.judge.scorecard import Scorecard
from gridsieve.records import log
from gridsieve.records.info import saved_info

NAMES = ["h0", "h1"]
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
    return [[one for one in segments if one.key.stream == host] for host in (0, 1)]


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    return by_host(PLAN, tmp_path_factory.mktemp("virtual"))


def sealed(out, segments):
    """As a gathering without tables leaves a run that has no verdict."""
    judge.save(absent.seal_cut_short(save(out, segments), 1).verdict, out)
    return out


def sealed_by_host_0(out, gone, logs, plan=PLAN):
    """As `run --no-tables` leaves it. Host 1's log is in ``gone``."""
    book = Book()
    hosts = [Host(folder, plan, at, book) for at, folder in enumerate((out, gone))]
    for host, segments in zip(hosts, logs, strict=True):
        host.append(*(log.encode(RUN, one) for one in segments))
    absent.seal(out, plan, *concluded(plan, hosts))
    judge.save(absent.verdict(out), out)
    return out


def until_the_cut(segments):
    return [one for one in segments if one.rounds <= CUT]


def test_a_late_log_changes_the_verdict_though_no_table_is_asked_for(logs, shell):
    out = sealed(shell.folder / "run", logs[0] + until_the_cut(logs[1]))
    save(shell.folder / "far/host-1", logs[1], of=logs[0] + logs[1])
    shell("gather", "run", "--island", "b", expect=3)
    shell("gather", "run", "--no-tables", "far", expect=1)
    assert json.loads((out / "summary.json").read_text())["status"] == "broken"
    assert max(row[0] for row in rows(out, "rounds") if row[1] == "b/0") == PLAN.rounds - 1


def test_a_verdict_that_is_out_of_date_and_cannot_be_renewed_is_not_repeated(logs, shell):
    out = sealed(shell.folder / "run", logs[0] + until_the_cut(logs[1]))
    log.files(out)[0].unlink()
    save(shell.folder / "far/host-1", logs[1], of=logs[0] + logs[1])
    assert "out of date" in shell("gather", "run", "far", expect=3).stderr


def test_the_hosts_whose_logs_must_be_kept_are_named(logs, shell):
    sealed_by_host_0(shell.folder / "run", shell.folder / "gone", logs)
    said = shell("gather", "run", "--island", "a", expect=1).stdout
    assert f"Keep the logs on {NAMES[1]}." in said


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
    logs = by_host(calm, shell.folder / "virtual")
    sealed_by_host_0(shell.folder / "run", shell.folder / "gone", logs, calm)
    shell("gather", "run", "--island", "a")
    shell("gather", "run", "--island", "b", expect=3)


def test_a_damaged_manifest_costs_no_table_that_was_added_before(logs, shell):
    out = sealed_by_host_0(shell.folder / "run", gone := shell.folder / "gone", logs)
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


def test_an_added_island_is_judged_by_todays_rules(logs, shell, monkeypatch):
    with monkeypatch.context() as older:
        older.setattr(Scorecard, "fail", lambda *_, **__: None)
        sealed(shell.folder / "run", logs[0] + logs[1])
    shell("gather", "run", "--no-tables", "--no-report", expect=0)
    shell("gather", "run", "--island", "b", "--no-report", expect=1)
