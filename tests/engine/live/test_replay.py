"""A live run is computed again from its tape: the same with its own code, and not with other."""

import bz2
import json
import shutil
import struct
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from live_rigs import SECRET, Command, hijack, scenario, wait_for

from gridsieve import InputError, api
from gridsieve import scenario as scenarios
from gridsieve.engine.live import operator
from gridsieve.records import store, tape
from gridsieve.records.opcodes import OLD_SAMPLE
from gridsieve.records.tape import operation
from gridsieve.runfolder import manifest, sizes, tapes
from gridsieve.runner import recording

pytestmark = pytest.mark.serial

POLICY = """
from gridsieve.control.screened import Screened

class Mine(Screened):
    def steer(self, own, message):
        if own.round >= 90 and self.site.name == "isle-1/3":
            return super().steer(own, message) + 0.0
        return super().steer(own, message)
"""
PROGRAM = """
import sys
sys.stdin.readline()
print("ready", flush=True)
for line in sys.stdin:
    round, _, setpoint, *rest = map(float, line.split())
    print('=seen', int(round), file=sys.stderr, flush=True)
    print(int(round), setpoint + 0.02 * rest[6] + 0.0 * (round >= 100), flush=True)
"""
EVENTS = [
    {"at": 20, "until": 30, "do": "crash", "nodes": ["isle-0/1"], "disk": "empty"},
    {"at": 30, "until": 80, "do": "pause", "nodes": ["isle-0/3"]},
    {"at": 35, "until": 70, "do": "disk", "nodes": ["isle-1/1"], "fault": "slow", "delay_ms": 200},
    {"at": 40, "until": 60, "do": "hijack", "nodes": ["isle-1/2"], "attack": "garbage"},
    {"at": 45, "until": 55, "do": "crash", "nodes": ["isle-1/1"], "disk": "unsynced"},
    hijack(110, "isle-0/2"),
]
CODE = f"""
[control]
policy = "mine.py:Mine"
[network]
loss = 0.05
duplicate = 0.05
spike_rate = 0.02
[[program]]
nodes = ["isle-0/0"]
command = [{json.dumps(sys.executable)}, "law.py"]
timeout_s = 60
"""


def record(folder, text, files=(), statuses=(0, 1, 3)):
    for name, content in {"scenario.toml": text, **dict(files)}.items():
        (folder / name).write_text(content)
    Command(folder, "live").ends(*statuses)
    return folder / "live"


@pytest.fixture(scope="module")
def live(tmp_path_factory):
    text = scenario(150, *EVENTS, islands=2) + CODE
    return record(tmp_path_factory.mktemp("live"), text, {"mine.py": POLICY, "law.py": PROGRAM})


@pytest.fixture
def copy(live, tmp_path):
    return shutil.copytree(live, tmp_path / "copy")


def replayed(folder, **options):
    return api.replay(folder, **{"trust_code": True} | options).verdict.replay


def summary(folder):
    return json.loads((folder / "summary.json").read_text())


def test_every_row_and_the_verdict_are_the_same(live, shell):
    then = summary(live)
    status = api.open_run(live).verdict.exit_code
    said = shell("replay", live, "--out", "new", "--trust-code", "--no-report", expect=status)
    now = summary(shell.folder / "new")
    assert "Every row is identical" in said.stdout
    assert (now["replay"]["identical"], now["replay"]["first_difference"]) == (True, None)
    differing = {key for key in now if now[key] != then.get(key)}
    assert differing <= {"replay", "notes", "cpu_us_per_controller_round"}
    for table in ("rounds", "plant", "claims", "arrivals", "verdicts", "events", "faults"):
        one, other = (api.open_run(at).frame(table) for at in (live, shell.folder / "new"))
        assert one.equals(other) and (len(one) or table == "faults"), table
    assert "matches the saved" in shell("verify", "new", expect=status).stdout


def test_one_island_has_its_own_events_and_needs_no_others_program(live):
    again = api.replay(live, island="isle-1", trust_code=True)
    assert again.verdict.replay.identical and not again.scenario.programs
    assert again.verdict.islands == api.open_run(live).verdict.islands[1:]
    assert set(again.frame("claims").event) == {1} and again.scenario.events[1].attack == "garbage"


def test_a_changed_constant_gives_the_first_difference_and_the_same_copy_none(live, tmp_path):
    for name, text in {"same": POLICY, "other": POLICY.replace("+ 0.0", "+ 1e-4")}.items():
        (tmp_path / f"{name}.py").write_text(text)
    assert replayed(live, policy=f"{tmp_path}/same.py:Mine").identical
    first = replayed(live, policy=f"{tmp_path}/other.py:Mine").first_difference
    assert (first.node, first.table, first.column) == ("isle-1/3", "rounds", "setpoint")
    assert 90 <= first.round < 100


def test_it_runs_its_own_copy_unless_a_file_is_named_as_it_is_now(live):
    mine = live.with_name("mine.py")
    mine.write_text(POLICY.replace("+ 0.0", "+ 1e-4"))
    live.with_name("law.py").unlink()
    assert replayed(live).identical
    assert replayed(live, policy=f"{mine}:Mine").first_difference.node == "isle-1/3"


def test_so_does_another_build_of_a_program(live, tmp_path):
    (tmp_path / "new.py").write_text(PROGRAM.replace("0.0 *", "1e-4 *"))
    first = replayed(live, programs=[[sys.executable, str(tmp_path / "new.py")]]).first_difference
    assert first.node == "isle-0/0" and 100 <= first.round < 110


def test_changed_code_meets_the_same_deliveries_and_skipped_rounds(live):
    columns = ["round", "node", "sample_age", "delivered"]
    again = api.replay(live, policy="average", island="isle-0", trust_code=True)
    assert not again.verdict.replay.identical
    then = api.open_run(live).table("rounds", island="isle-0", columns=columns)
    assert again.table("rounds", columns=columns) == then


def test_and_gets_through_where_the_old_code_let_a_link_rest(tmp_path):
    live = record(tmp_path, scenario(300))
    (tmp_path / "mine.py").write_text(POLICY)

    def part_with_messages(run):
        return run.frame("rounds").query("round >= 250").delivered.ne(0).mean()

    assert part_with_messages(api.open_run(live)) < 0.9
    assert part_with_messages(api.replay(live, policy=f"{tmp_path}/mine.py:Mine")) > 0.9


def test_a_row_that_the_code_did_not_make_is_not_copied(copy):
    path = copy / "plant.parquet" / "00001.parquet"
    rows = pq.read_table(path).to_pandas()
    rows.loc[(rows["round"] == 77) & (rows.node == "isle-1/2"), "voltage"] = 1.25
    pq.write_table(pa.Table.from_pandas(rows, pq.read_schema(path)), path)
    manifest.write(copy)
    first = replayed(copy).first_difference
    assert (first.round, first.node, first.column, first.live) == (
        77,
        "isle-1/2",
        "voltage",
        "1.25",
    )


def test_a_folders_code_runs_only_with_the_flag(live, shell):
    said = shell("replay", live, "--out", "new", expect=2).stderr
    assert "mine.py:Mine" in said and "law.py" in said and "--trust-code" in said
    said = shell("replay", live, "--out", "new", "--policy", "screened", expect=2).stderr
    assert "mine.py" not in said and "law.py" in said and not (shell.folder / "new").exists()
    (shell.folder / "ours.py").write_text(POLICY)
    ours = f"{shell.folder}/ours.py:Mine"
    assert replayed(live, policy=ours, island="isle-1", trust_code=False).identical


def test_a_breakpoint_stops_time_and_no_watchdog_ends_it(live, shell):
    stop = "            breakpoint() if own.round == 95 else None\n            return super"
    (shell.folder / "stops.py").write_text(POLICY.replace("            return super", stop))
    hasty = "from gridsieve.engine.virtual import supervisor; supervisor.HANG_S = 2.0"
    words = ["replay", live, "--out", "new", "--island", "isle-1", "--policy", "stops.py:Mine"]
    done = subprocess.run(
        [sys.executable, "-c", f"{hasty}; from gridsieve import cli; cli.main()", *words],
        input="import time; time.sleep(2.5); print('at', own.round)\nc\n",
        cwd=shell.folder,
        capture_output=True,
        text=True,
    )
    assert "at 95" in done.stdout and "Every row is identical" in done.stdout, done.stderr


def test_but_code_that_hangs_fails_a_replay_as_it_does_a_run(live, shell):
    (shell.folder / "hangs.py").write_text(POLICY.replace("return super()", "while 1: pass #", 1))
    hasty = "from gridsieve.engine.virtual import supervisor; supervisor.HANG_S = 1.0"
    words = ["replay", live, "--out", "new", "--island", "isle-1", "--policy", "hangs.py:Mine"]
    done = subprocess.run(
        [sys.executable, "-c", f"{hasty}; from gridsieve import cli; cli.main()", *words],
        **{"input": "", "cwd": shell.folder, "capture_output": True, "text": True, "timeout": 120},
    )
    assert done.returncode == 3 and "hangs.py:Mine did not return" in done.stdout + done.stderr


@pytest.mark.skipif(not shutil.which("gdb"), reason="needs gdb")
def test_a_program_waits_for_its_debugger(live, shell):
    words = "--island", "isle-0", "--trust-code", "--debug", "isle-0/0", "--no-report"
    with shell.start("replay", live, "--out", "new", *words) as replay:
        hint = next(line for line in replay.stderr if "waits for a debugger" in line)
        script = "-batch", "-ex", "catch syscall write", "-ex", "continue", "-ex", "detach"
        gdb = subprocess.run([*hint.split()[-3:], *script], capture_output=True, text=True)
        if "not permitted" in gdb.stderr:
            replay.kill()
            pytest.skip("this machine forbids ptrace")
        assert "call to syscall write" in gdb.stdout, gdb.stderr
        assert "Every row is identical" in replay.communicate()[0]


def test_a_tape_is_the_same_once_it_is_encoded_anew(live):
    recorded = tapes.Tape(tapes.path(live, 1), 4)
    for place in range(-1, 4):
        items = [item for _, item in recorded.items(place)]
        assert repr([*tape.decode(map(tape.encode, items), 4)]) == repr(items)


def test_a_trace_has_all_that_a_node_got_and_did(live):
    again = api.replay(live, island="isle-0", trust_code=True, trace="isle-0/0")
    trace, own = again.frame("trace"), again.frame("rounds").query("node == 'isle-0/0'")
    by_kind = dict(list(trace.groupby("what")))
    commands = by_kind["command"]
    assert again.verdict.replay.identical and list(commands["round"]) == list(own["round"])
    assert np.allclose(commands.setpoint, own.setpoint, atol=1e-5, equal_nan=True)
    heard = by_kind["message"].groupby("round").peer.nunique()
    assert dict(heard) == {
        r: bits.bit_count() for r, bits in own[["round", "delivered"]].values.tolist() if bits
    }
    assert by_kind["message"].query("peer == 'isle-0/2' and dated >= 110").est_share.eq(0).all()
    assert list(by_kind["stderr"].text) == [f"=seen {round}" for round in own["round"]]
    for kind in ("input", "output"):
        assert [int(line.split()[0]) for line in by_kind[kind].text[1:]] == list(own["round"])
    sensed = again.frame("plant").query("node == 'isle-0/0'").set_index("round").sensed_voltage
    assert np.allclose(by_kind["sample"].voltage, sensed[by_kind["sample"].dated], atol=1e-5)
    assert by_kind["mark"].query("peer == 'isle-0/2'").text.str.startswith("hijacked: ").any()
    assert by_kind["sent"].peer.nunique() == 3 and len(by_kind["start"]) == 1


def piece(node, data):
    packed = bz2.compress(data)
    return struct.pack("<iII", node, 0, len(packed)) + packed


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        (lambda data: data[:-9], "is damaged: a piece is cut short"),
        (lambda data: data[:40] + b"\xff" + data[41:], "is damaged: a piece cannot be unpacked"),
        (lambda data: data + bytes(1200), "is damaged: a piece is empty"),
        (lambda data: data + piece(0, b"\xfe"), "is damaged: an operation is unknown"),
        (lambda data: data + piece(9, b"\xc0"), "is damaged: a piece belongs to nobody"),
        (lambda data: data + piece(0, b"\xda\0\0\0\0\xc0"), "is damaged: .* out of place"),
        (lambda data: data + piece(0, operation(OLD_SAMPLE, 1 << 31)), "no run reaches"),
        (lambda data: data + piece(0, bytes(1 << 24)) * 80, "larger than the limit"),
        (lambda data: data + piece(0, b"\xc8" * (1 << 22)), "larger than the limit"),
    ],
    ids=["short", "flip", "padded", "unknown", "stranger", "backward", "far", "oversized", "idle"],
)
def test_a_damaged_tape_is_refused_even_if_the_manifest_vouches_for_it(copy, change, reason):
    path = tapes.path(copy, 1)
    path.write_bytes(change(path.read_bytes()))
    with pytest.raises(InputError, match=r"00001\.tape is damaged: it is not as the run wrote it"):
        replayed(copy)
    manifest.write(copy)
    with pytest.raises(InputError, match=reason):
        replayed(copy, out=copy.parent / "new")
    assert not (copy.parent / "new").exists()


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


RIG = '[rig]\nhost = "127.0.0.1"\nregisters = []\n\n[control]'


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        (lambda at: shutil.rmtree(at / "tape"), "it has no tape of isle-0"),
        (lambda at: edit(at / "run.json", '"version": "', '"version": "9'), "another version"),
        (lambda at: edit(at / "run.json", '"live"', '"virtual"'), "a virtual run has no tape"),
        (lambda at: edit(at / "scenario.toml", "[control]", RIG), "its plant was a rig"),
    ],
    ids=["no tape", "version", "virtual", "rig"],
)
def test_so_is_a_folder_that_cannot_be_replayed(copy, change, reason):
    change(copy)
    manifest.write(copy)
    with pytest.raises(InputError, match=reason):
        replayed(copy)


def test_a_policy_that_failed_live_fails_again_and_its_mend_gets_through(tmp_path):
    fails = POLICY.replace("+ 0.0", "+ 1 / 0").replace("isle-1", "isle-0").replace("90", "40")
    text = scenario(400) + '[control]\npolicy = "mine.py:Mine"\n'
    folder = record(tmp_path, text, {"mine.py": fails}, [3])
    last = api.open_run(folder).frame("rounds").query("node == 'isle-0/3'")["round"].max()
    again = api.replay(folder, trust_code=True).verdict
    assert "ZeroDivisionError" in again.errors[0] and again.replay.identical
    mended = api.replay(folder, policy="screened").verdict
    assert not mended.errors and mended.status == "inconclusive"
    assert last < again.rounds_run <= mended.rounds_run < 400


def test_a_failure_that_does_not_recur_still_leaves_the_replay_inconclusive(tmp_path):
    (trigger := tmp_path / ".trigger").touch()
    once = f"+ 0 / (not os.path.exists({str(trigger)!r}))"
    fails = "import os" + POLICY.replace("+ 0.0", once).replace("isle-1", "isle-0")
    text = "open_ended = true\n" + scenario(400) + '[control]\npolicy = "mine.py:Mine"\n'
    folder = record(tmp_path, text, {"mine.py": fails}, [3])
    trigger.unlink()
    again = api.replay(folder, trust_code=True).verdict
    assert again.status == "inconclusive" and "ZeroDivisionError" in again.errors[0]
    assert not api.replay(folder, policy="screened").verdict.errors


DAWDLES = """
import time
from gridsieve.control.screened import Screened

class Mine(Screened):
    def steer(self, own, message):
        if 49 + self.site.index <= own.round < 60:
            time.sleep(0.4)
        return super().steer(own, message)
"""


def test_a_round_that_a_kill_cut_short_commits_nothing_in_the_replay_either(start, write, tmp_path):
    """A commit is due in about round 50, and each node is killed in one of those rounds."""
    (tmp_path / "mine.py").write_text(DAWDLES)
    write(
        scenario(
            90, {"at": 58, "until": 66, "do": "crash", "nodes": [f"isle-0/{n}" for n in range(4)]}
        )
    )
    run = start("out", "--slowdown", 1, "--policy", "mine.py:Mine")
    run.ends(0, 1, 3)
    assert replayed(run.out).first_difference is None


def test_a_run_that_was_killed_replays_as_far_as_it_was_logged(start, write, shell, monkeypatch):
    """From its own folder, and from its store by whoever knows the secret."""
    write(scenario(50_000, {"at": 20, "do": "hijack", "nodes": ["isle-0/2"], "attack": "garbage"}))
    monkeypatch.setenv("XDG_STATE_HOME", str(shell.folder / "owners"))
    run = start("out", "--store", place := shell.folder / "store")
    run.says("isolated")
    run.wait(30)
    run.kill()
    for folder, secret in (("insider", SECRET), ("outsider", SECRET[::-1])):
        monkeypatch.setenv("GRIDSIEVE_SECRET", secret)
        monkeypatch.setenv("XDG_STATE_HOME", str(shell.folder / f"{folder}s"))
        shell("gather", folder, "--store", place, "--no-report", expect=3)
    assert api.replay(shell.folder / "outsider").verdict.replay.changed == ["other keys"]
    shell("gather", run.out, "--no-report", expect=3)
    (seed,) = shell.folder.glob("owners/gridsieve/keys/*")
    assert seed.stat().st_mode & 0o777 == 0o600
    readable = (one for top in (run.out, place) for one in top.rglob("*") if one.is_file())
    assert not [one for one in readable if seed.read_bytes() in one.read_bytes()]
    for folder, user in ((shell.folder / "insider", "insiders"), (run.out, "owners")):
        monkeypatch.setenv("XDG_STATE_HOME", str(shell.folder / user))
        again = api.replay(folder).verdict
        assert again.replay.identical and again.replay.changed == []
    assert again.rounds_run == run.summary["rounds_run"] and again.status == "inconclusive"


# From round 40 on, nothing reaches the log.
STOPS_LOGGING = """
from gridsieve.engine.live.outbox import Outbox
def put(self, cell, piece, put=Outbox.put):
    if piece.reports[0].rounds < 40:
        put(self, cell, piece)
Outbox.put = put
"""


def test_a_resume_replays_though_its_stores_were_ahead_of_the_log(start, write, tmp_path):
    nodes = [f"isle-0/{place}" for place in range(4)]
    damage = {"at": 200, "until": 210, "do": "crash", "nodes": nodes, "disk": "damaged"}
    write(scenario(240, hijack(50, nodes[2]), damage))
    (tmp_path / "sitecustomize.py").write_text(STOPS_LOGGING)
    killed = start("out", "--resume", env={"PYTHONPATH": str(tmp_path)})
    wait_for(lambda: store.read(killed.out / "state" / nodes[0]).notices)
    killed.kill()
    start("out", "--resume").ends(0, 1, 3)
    assert replayed(killed.out).identical


def test_and_though_a_crash_in_the_void_rounds_wiped_one(start, write, tmp_path):
    wiped = {"at": 70, "until": 125, "do": "crash", "nodes": ["isle-0/1"], "disk": "empty"}
    write(scenario(400, wiped))
    (tmp_path / "sitecustomize.py").write_text(STOPS_LOGGING.replace("40", "100"))
    killed = start("out", "--resume", env={"PYTHONPATH": str(tmp_path)})
    file = killed.out / "state/isle-0/1" / store.FILE_NAME
    wait_for(lambda: file.exists() and store.last_write(file.read_bytes())[0] >= 125)
    killed.kill()
    start("out", "--resume").ends(0, 1, 3)
    assert replayed(killed.out).identical


# In the last segment that is logged, the launcher stalls between taking the notes and the tapes.
TAPES_RUN_AHEAD = """
import time
from gridsieve.engine.live.outbox import Outbox
from gridsieve.engine.live.recorder import Recorder
logged = [0]
def take(self, spool, take=Recorder.take):
    take(self, spool)
    time.sleep(0.2)
    self._next.tapes += spool.take_tapes()
def put(self, cell, piece, put=Outbox.put):
    if logged[-1] < 15:
        logged.append(piece.reports[0].rounds)
        put(self, cell, piece)
Recorder.take, Outbox.put = take, put
"""


def test_a_lie_whose_round_is_void_is_no_difference_though_its_twin_arrives(start, write, patched):
    """Some garbage is the same in many rounds, so each arrival of it counts for all of them."""
    write(scenario(250, {"at": 5, "do": "hijack", "nodes": ["isle-0/2"], "attack": "garbage"}))
    killed = start("out", "--resume", env=patched(TAPES_RUN_AHEAD))
    killed.logs(15)
    file, logged = killed.out / "state/isle-0/0" / store.FILE_NAME, killed.logged()
    wait_for(lambda: store.last_write(file.read_bytes())[0] > logged + 10)
    killed.kill()
    start("out", "--resume").ends(0, 1, 3)
    assert replayed(killed.out).identical


# A start's next crash kills it just before it renames the draft of its damaged store.
STALLS_ONCE = """
import os, time
def replace(source, target, replace=os.replace):
    if str(source).endswith(".crashed") and not os.path.exists({once!r}):
        os.mkdir({once!r})
        time.sleep(1000)
    replace(source, target)
os.replace = replace
"""


def test_damage_that_is_on_the_tape_is_done_though_its_start_is_killed(
    start, write, patched, tmp_path
):
    crash, once = {"do": "crash", "nodes": ["isle-0/1"]}, tmp_path / "stalled"
    write(scenario(50_000, crash | {"at": 70, "until": 75, "disk": "empty"}))
    run = start("out", env=patched(STALLS_ONCE.format(once=str(once))))
    wait_for(once.exists)
    run.logs(operator.inject(run.out, crash | {"for": 5}).event.until + 30)
    operator.stop(run.out)
    run.ends(0, 1, 3)
    assert replayed(run.out).first_difference is None


# Its controllers run some more rounds, which reach no log.
DIES_UNLOGGED = """
import os, time
from gridsieve.engine.live.recorder import Recorder
def cut(self, rounds, cut=Recorder.cut):
    if rounds >= 30:
        time.sleep(1)
        os.killpg(0, 9)
    return cut(self, rounds)
Recorder.cut = cut
"""


def test_a_run_replays_though_a_helper_was_lost_with_its_last_rounds(
    part, write, patched, tmp_path
):
    write(scenario(50_000))
    options = "--spread", "--store", tmp_path / "store"
    owner, helper = part(0, 2, *options), part(1, 2, *options, env=patched(DIES_UNLOGGED))
    helper.process.wait(120)
    wait_for(lambda: owner.stepped() > 120)
    owner.kill()
    Command(tmp_path, "got", *options[1:], verb=["gather"]).process.wait(120)
    assert replayed(tmp_path / "got").identical


DIES_AT_ITS_END = """
import os
from gridsieve.engine.live.cell import Cell
def finish(self, end):
    last = self._send(self._recorder.close(self._rounds, "released"), "running")
    self._until(lambda: self._seat.confirmed > last)
    os.killpg(0, 9)
Cell._finish = finish
"""


def test_a_run_whose_last_epoch_has_no_round_replays_with_its_own_keys(start, write, patched):
    write(scenario(60))
    start("out", "--resume", env=patched(DIES_AT_ITS_END)).ends(-9)
    (run := start("out", "--resume")).ends(0)
    again = replayed(run.out)
    assert again.identical and again.changed == []


def test_a_budget_ends_the_tape_and_the_replay_names_the_rest(monkeypatch, tmp_path):
    monkeypatch.setattr(sizes, "_TAPE_SHARE", 50.5 * 3 * 4 / 1e7)
    text = "disk_budget_gb = 0.01\n" + scenario(220)
    recording.record(scenarios.loads(text), tmp_path, engine="live")
    again = api.replay(tmp_path).verdict
    assert again.replay.lost_rounds == [("isle-0", 50, 220)] and again.status == "inconclusive"
    assert (again.rounds_run, again.replay.first_difference.round) == (50, 50)
    assert max(item.round for _, item in tapes.Tape(tapes.path(tmp_path, 0), 4).items(0)) < 200
