"""No gathering damages what is saved, whatever it is given and wherever it is killed."""

import itertools
import json
import random
import shutil
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner
from gather_rigs import SCENARIO, everything, flip, holdings, host, killed_at
from log_rigs import ANOTHER, RUN, gathered, image, life, pair, put_store, records, rows, save
from machine_share import free_port

from gridsieve import scenario as scenarios
from gridsieve.cli import runs, terminal
from gridsieve.cli.shell import Answer
from gridsieve.errors import InputError
from gridsieve.gathering.gather import gather
from gridsieve.records import log, store
from gridsieve.records.info import PublicKeys
from gridsieve.runfolder import manifest
from gridsieve.runner import fetching
from gridsieve.system import folders


@pytest.mark.parametrize("damage", ["rounds.parquet", "run.json"])
def test_a_finished_folder_that_lacks_a_file_keeps_the_rest(tmp_path, damage):
    gathered(tmp_path, host(0) + host(1))
    if damage == "run.json":  # a backup took it while the run went on
        (tmp_path / damage).write_text('{"format": 2, "engine": "live"}')
    else:
        shutil.rmtree(tmp_path / damage)
    before = everything(tmp_path)
    gather(tmp_path)
    assert everything(tmp_path) == before
    assert manifest.problems(tmp_path)[0].startswith(damage)


@pytest.mark.parametrize("released", [False, True], ids=["now", "without a list of segments"])
def test_tables_stay_if_their_logs_have_lost_a_segment(tmp_path, released):
    own = tmp_path / "own"
    gathered(own, host(0, end=None))
    if released:
        info = json.loads((own / "run.json").read_text())
        info.pop("segments", None)
        (own / "run.json").write_text(json.dumps(info))
        manifest.write(own, sync=False)
    flip(log.files(own)[0], list(log.index([own]).values())[1].offset + 200)
    before = records(own)
    for parts in [], [save(tmp_path / "more", host(1)[:1])]:
        gather(own, parts)
        assert records(own) == before
    gather(own, [tmp_path / "more", save(tmp_path / "backup", host(0, end=None))])
    assert len(rows(own, "rounds")) == 2 * 125


def test_a_finished_folder_is_left_as_it_is_whatever_its_hosts_still_hold(tmp_path):
    own, said = tmp_path / "own", []
    gathered(own, host(0) + host(1))
    (own / "run.json").write_text(json.dumps(json.loads((own / "run.json").read_text())))
    manifest.write(own, sync=False)  # as another version wrote it
    before = everything(own)
    for name, segments in ("some", host(1)), ("all", host(0) + host(1)):
        gather(own, [save(tmp_path / name, segments)], note=said.append)
    assert (everything(own), said) == (before, [])


def test_the_user_is_told_why_tables_stay(shell):
    gathered(shell.folder / "o", host(0, end=None))
    flip(log.files(shell.folder / "o")[0], -10)
    with shell.start("gather", "o", "--no-report") as process:
        assert "these logs lack" in process.communicate()[1]


def test_an_earlier_part_is_found_beside_that_of_a_later_run(tmp_path):
    own, out = save(tmp_path / "own", host(0)), tmp_path / "out"
    save(out / "host-1", host(1), ANOTHER)
    with pytest.raises(InputError, match="another run"):
        gather(own, [out])
    save(out / "earlier-0123-host-1", host(1))
    assert gather(own, [out]).complete


def test_a_folder_whose_run_logged_nothing_takes_no_other_runs_logs(tmp_path):
    own = tmp_path / "own"
    own.mkdir()
    (own / "run.json").write_text('{"engine": "live"}')
    (own / "scenario.toml").write_text(scenarios.dumps(SCENARIO))
    PublicKeys({"isle/a": "22" * 32}).save(own)
    with pytest.raises(InputError, match="another run"):
        gather(own, [save(tmp_path / "other", host(0))])


def test_two_virtual_runs_of_one_scenario_are_not_mixed(tmp_path):
    for name, step in ("a", 20), ("b", 30):
        segments = life(SCENARIO, 0, range(100), step=step, end=None)
        segments[0].start.engine = "virtual"
        save(tmp_path / name, segments)
    with pytest.raises(InputError, match="another run"):
        gather(tmp_path / "a", [tmp_path / "b"])


@pytest.mark.parametrize("entry", ["records", "run.json", "host-1"])
def test_a_folder_that_is_no_run_is_refused_untouched(shell, entry):
    mine = shell.folder / "mine"
    (mine / "plant.parquet").mkdir(parents=True)
    for name in "summary.json", "report.html", "manifest.sha256", "plant.parquet/2025.parquet":
        (mine / name).write_text("mine")
    if entry == "host-1":
        save(mine / entry, host(1))
    else:
        (mine / entry).mkdir() if entry == "records" else (mine / entry).write_text("{}")
    before = shell.files()
    shell("gather", "mine", expect=2)
    assert shell.files() == before


@pytest.mark.parametrize(
    ("link", "target"),
    [
        ("verdicts.parquet", "home/thesis.txt"),
        ("rounds.parquet", "home"),
        ("state/isle", "home"),
        ("host-1", "home"),
    ],
)
def test_gather_follows_no_link(shell, link, target):
    sent = save(shell.folder / "sent", host(0) + host(1))
    (sent / "state").mkdir()
    (shell.folder / "home").mkdir()
    for name in "thesis.txt", "2024.parquet":
        (shell.folder / "home" / name).write_text("mine")
    (sent / link).symlink_to(shell.folder / target)
    before = shell.files()
    assert f"{link}: this is a link" in shell("gather", "sent", expect=2).stderr
    assert shell.files() == before


def test_hosts_that_share_a_folder_gather_it_in_turn(shell, monkeypatch):
    """Another host's command has the folder when this one has collected its records."""
    own = save(shell.folder / "o", host(0) + host(1))
    other, held, done = ExitStack(), [], Answer(None, "")
    other.enter_context(folders.running(own))
    monkeypatch.setattr(fetching, "from_afar", lambda *_: [])
    monkeypatch.setattr(terminal, "note", lambda text: "waiting" in text and other.close())
    monkeypatch.setattr(runs, "judged", lambda *_: held.append(folders.is_running(own)) or done)
    with other:
        ended = CliRunner().invoke(runs.gather, [str(own), "--hosts", "127.0.0.1,127.0.0.2"])
    assert (ended.exit_code, held) == (0, [True])


def test_a_new_folder_takes_the_hosts_own_out_folders(shell):
    for number in 0, 1:
        save(shell.folder / f"out-{number}" / f"host-{number + 1}", host(number))
    save(shell.folder / "out-1" / "earlier-0123-host-2", host(1), ANOTHER)
    with shell.start("gather", "new", "out-0", "out-1", "--no-report") as process:
        said = process.communicate()[1]
    assert process.returncode != 2, said
    assert len(rows(shell.folder / "new", "rounds")) == 400


def test_a_new_folder_takes_the_scenario_from_a_part_if_no_log_has_it(tmp_path):
    segments = life(SCENARIO, 0, range(100), end=None)
    segments[0].start = msgspec.structs.replace(segments[0].start, engine="virtual", files={})
    (save(tmp_path / "full", segments) / "scenario.toml").write_text(scenarios.dumps(SCENARIO))
    (tmp_path / "new").mkdir()
    assert gather(tmp_path / "new", [tmp_path / "full"]).rounds_run == 100


def test_the_command_can_be_repeated_in_a_new_folder(shell):
    part, new = save(shell.folder / "part", host(0) + host(1)), shell.folder / "new"
    new.mkdir()
    assert killed_at(8, new, [part])
    with shell.start("gather", "new", "part", "--no-report") as process:
        said = process.communicate()[1]
    assert process.returncode != 2, said
    assert manifest.problems(new) == []


@pytest.mark.parametrize("form", ["in place", "new", "more"])
def test_a_kill_at_any_step_changes_nothing_that_the_next_gathering_makes(tmp_path, form):
    first = host(0, end=None if form == "more" else "finished")
    start, parts = tmp_path / "start", [save(tmp_path / "one", host(1))]
    put_store(parts[0], "isle/b", image(90))
    start.mkdir()
    if form == "new":
        parts.append(save(tmp_path / "zero", first))
    else:
        put_store(save(start, first), "isle/a", image(80))
    if form == "more":
        gather(start, sync=False)
    gather(plain := shutil.copytree(start, tmp_path / "plain"), parts, sync=False)
    for step in itertools.count():
        own = shutil.copytree(start, tmp_path / str(step))
        if not killed_at(step, own, parts):
            break
        gather(own, parts, sync=False)
        assert records(own) == records(plain), step
    assert step > 20


def random_part(folder, draw):
    """A host's folder as of some round: of this run or another, and maybe damaged or finished."""
    number, count = draw.randrange(2), draw.randint(1, 4)
    run = draw.choice([RUN] * 4 + [ANOTHER])
    save(folder, host(number)[:count] + host(1 - number)[: draw.randrange(5)], run)
    notices = [f"{run} {one}".encode() for one in range(count)]
    path = put_store(folder, f"isle/{'ab'[number]}", image(25 * count - 5, notices))
    if draw.random() < 0.3:
        gather(folder, sync=False)
    for victim in [*log.files(folder), path]:
        if draw.random() < 0.25:
            flip(victim, draw.choice([2 * store.PAGE + 34, draw.randrange(1 << 20)]))
    return folder


def is_refused(folder, parts):
    """If so, no byte has changed."""
    before = everything(folder)
    try:
        gather(folder, parts, sync=False)
    except InputError:
        assert everything(folder) == before
        return True
    return False


@pytest.mark.parametrize("seed", range(25))
def test_no_sequence_of_gatherings_and_kills_lessens_what_a_folder_held(tmp_path, seed):
    draw, own, others = random.Random(seed), tmp_path / "own", tmp_path / "others"
    put_store(own, "isle/a", image(20, [f"{RUN} 0".encode()]))
    gathered(own, host(0)[:1])
    offered = [random_part(others / str(number), draw) for number in range(6)]
    held, outside = holdings(own), everything(others)
    for _ in range(8):
        logs = sorted(filter(Path.read_bytes, log.files(own)), key=Path.read_bytes)
        if logs and draw.random() < 0.25:
            victim = draw.choice(logs)
            flip(victim, draw.randrange(1 << 20)) if draw.random() < 0.7 else victim.unlink()
        for _ in range(draw.randint(1, 3)):  # each takes up what the kill of the last has left
            parts = draw.sample(offered, draw.randrange(3))
            if not is_refused(shutil.copytree(own, tmp_path / "trial"), parts):
                killed_at(draw.randrange(90), own, parts)
            shutil.rmtree(tmp_path / "trial")
        gather(own, sync=False)  # without the parts, which may be gone
        assert manifest.problems(own) == []
        assert not held - holdings(own)
        held = holdings(own)
        assert not [key for key in held if ANOTHER in repr(key)]
    assert everything(others) == outside


def test_a_kill_at_any_step_costs_no_store_that_a_resume_writes_afterwards(tmp_path):
    start, isolated = (
        save(tmp_path / "start", life(SCENARIO, 0, range(50), end=None)),
        image(90, [b"liar"]),
    )
    put_store(start, "isle/a", image(40))
    for step in itertools.count():
        own = shutil.copytree(start, tmp_path / str(step))
        if not killed_at(step, own, []):
            break
        path = put_store(save(own, life(SCENARIO, 0, range(60, 100), end=None)), "isle/a", isolated)
        gather(own, sync=False)
        assert (path.read_bytes() == isolated, manifest.problems(own)) == (True, []), step
    assert step > 20


@pytest.mark.parametrize("damage", ["lost", "another name"])
def test_a_folder_knows_its_logs_without_run_json_though_its_scenario_was_rewritten(
    tmp_path, damage
):
    own, segments = tmp_path / "own", host(0) + host(1)
    (event,) = pair({"at": 50, "do": "trip", "nodes": ["isle/a"]}).events
    run, before, path = (
        gathered(own, segments, injected=[event]).run,
        records(own),
        own / "run.json",
    )
    path.write_text("" if damage == "lost" else path.read_text().replace(run, run[::-1]))
    other = host(0) + host(1)
    for segment in filter(lambda one: one.start, other):
        segment.start.keys.nodes = dict.fromkeys(segment.start.keys.nodes, "22" * 32)
    with pytest.raises(InputError, match="another run"):
        gather(own, [save(tmp_path / "other", other, ANOTHER)])
    gather(own, [save(tmp_path / "part", segments, injected=[event])])
    assert records(own) == before


def test_a_part_that_was_set_aside_is_found_though_no_other_folder_names_its_run(tmp_path):
    out, new, failed = tmp_path / "out", tmp_path / "new", tmp_path / "failed"
    save(out / "earlier-0123-host-1", host(0) + host(1))
    new.mkdir()
    assert gather(new, [out]).complete
    shutil.copytree(out, failed)  # and there, a later run did not get past its roll call
    (failed / "scenario.toml").write_text(scenarios.dumps(SCENARIO))
    with pytest.raises(InputError, match="not a run folder"):
        gather(failed)
    second = save(out / "earlier-4567-host-1", host(1), ANOTHER)
    with pytest.raises(InputError, match="4567-host-1: these are of several runs"):
        gather(out)
    shutil.rmtree(second)
    assert gather(out).complete


@pytest.mark.parametrize("name", [b"isle/c", b"isle/\xe1"], ids=["another name", "no text"])
def test_a_damaged_table_does_not_stand_against_its_logs(tmp_path, name):
    gathered(tmp_path, host(0, end=None))
    before, path = records(tmp_path), tmp_path / "verdicts.parquet"
    pq.write_table(pq.read_table(path), path, compression="none")
    path.write_bytes(path.read_bytes().replace(b"isle/a", name))
    gather(tmp_path)
    assert records(tmp_path) == before


def test_a_users_files_in_a_runs_records_are_not_removed_with_the_logs(tmp_path):
    mine = save(tmp_path, host(0) + host(1)) / "records/meter.log"
    mine.write_text("mine")
    assert gather(tmp_path).complete
    assert mine.read_text() == "mine"


@pytest.mark.parametrize("file", ["records/2026/meter.csv", "records/meter.log", "scenario.toml"])
@pytest.mark.parametrize(
    "command", ["gather site part", "gather site {}", "run harbour {} --out site"]
)
def test_a_users_folder_is_no_runs_for_the_names_in_it(shell, monkeypatch, file, command):
    monkeypatch.setenv("GRIDSIEVE_SECRET", "a secret for the tests alone")
    save(shell.folder / "part", host(0) + host(1))
    (shell.folder / "site" / file).parent.mkdir(parents=True)
    (shell.folder / "site" / file).write_text("mine")
    before = everything(shell.folder / "site")
    hosts = f"--hosts 127.0.0.1,127.0.0.2 --host-index 0 --wait 1 --port {free_port()}"
    said = shell(*command.format(hosts).split(), expect=2).stderr
    assert "not empty" in said or "another run" in said
    assert everything(shell.folder / "site") == before


def test_a_users_copy_of_the_scenario_does_not_make_a_folder_the_runs(tmp_path):
    site, part = tmp_path / "site", save(tmp_path / "part", host(0) + host(1))
    site.mkdir()
    (site / "scenario.toml").write_text(scenarios.dumps(SCENARIO))
    (site / "report.html").write_text("mine")
    with pytest.raises(InputError, match="not empty"):
        gather(site, [part])
    (site / "report.html").rename(site / "mine.html")
    assert gather(site, [part]).complete
