"""The virtual engine's clock, network and run folder."""

import functools
import gc
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from runtime_rigs import HIJACK, RESTLESS, A, B, C, five, fleet, rows, run

import gridsieve
from gridsieve import scenario
from gridsieve.control.controller import Controller
from gridsieve.control.wire.packet import decode_packet
from gridsieve.control.wire.seal import TAG_BYTES
from gridsieve.engine.node import outfit
from gridsieve.engine.progress import Silent
from gridsieve.engine.virtual import island, world
from gridsieve.errors import SimulatorError
from gridsieve.gathering.gather import gather
from gridsieve.records.rounding import rounded
from gridsieve.scenario.model import Bus, Line

TABLES = ["rounds", "plant", "verdicts", "events", "links", "lies", "claims"]
TABLES += ["buses", "scores", "faults"]
RUN = """
import sys
from pathlib import Path
from gridsieve import scenario
from gridsieve.engine import virtual
from gridsieve.engine.progress import Silent

class Loud(Silent):
    def advanced(self, round):
        print(round, flush=True)

out = Path(sys.argv[1])
virtual.run(scenario.load(out / "scenario.toml"), out, workers=int(sys.argv[2]), progress=Loud())
"""


def launch(resolved, out, workers, **options):
    out.mkdir()
    (out / "scenario.toml").write_text(scenario.dumps(resolved))
    command = [sys.executable, "-c", RUN, str(out), str(workers)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)


def files(out):
    timed = ("run.json", "manifest.sha256")  # the CPU time, and the digest of that
    paths = [path for path in out.rglob("*") if path.is_file() and path.name not in timed]
    return {str(path.relative_to(out)): path.read_bytes() for path in paths}


def manifest(out):
    return json.loads((out / "run.json").read_text())


def listen(node):
    """A stand-in for the controller's class, and what `node` is given in each round."""
    heard = {}

    class Listener(Controller):
        def begin(self, round, sample):
            if self.site.name == node:
                heard[round] = []
            super().begin(round, sample)

        def receive(self, frame):
            if self.site.name == node:
                heard[self.own.round].append(frame.dump())
            super().receive(frame)

    return Listener, heard


def test_a_seed_gives_the_same_bytes_on_any_number_of_cores_and_any_hash_seed(tmp_path):
    here = files(run(fleet(), tmp_path / "here"))
    env = {**os.environ, "PYTHONHASHSEED": "4242"}
    with launch(fleet(), tmp_path / "there", 3, env=env) as process:
        errors = process.communicate()[1]
    assert process.returncode == 0, errors
    assert files(tmp_path / "there") == here
    other = files(run(fleet(count=1, seed=2), tmp_path / "other"))
    assert other["rounds.parquet/00000.parquet"] != here["rounds.parquet/00000.parquet"]


@pytest.mark.skipif(world.__file__.endswith(".py"), reason="the package is not compiled")
def test_compiled_and_interpreted_code_give_the_same_bytes(tmp_path):
    package, source = Path(gridsieve.__file__).parent, tmp_path / "source"
    shutil.copytree(package, source / "gridsieve", ignore=shutil.ignore_patterns("__pycache__"))
    for binary in source.rglob("*.so"):
        if binary.with_name(binary.name.partition(".")[0] + ".py").exists():  # not written in C
            binary.unlink()
    env = {**os.environ, "PYTHONPATH": str(source), "PYTHONDONTWRITEBYTECODE": ""}
    with launch(fleet(1, 400), tmp_path / "interpreted", 1, env=env) as process:
        errors = process.communicate()[1]
    assert process.returncode == 0, errors
    assert list(source.glob("gridsieve/control/__pycache__/controller.*"))
    assert files(tmp_path / "interpreted") == files(run(fleet(1, 400), tmp_path / "compiled"))


def test_an_island_does_not_notice_the_others(tmp_path):
    whole = fleet(count=2)
    alone = scenario.loads(scenario.dumps(whole))
    alone.islands = alone.islands[1:]
    for event in alone.events:
        event.nodes = [node for node in event.nodes if node.startswith("reef-1/")]
    both, one = files(run(whole, tmp_path / "both")), files(run(alone, tmp_path / "one"))
    assert one["rounds.parquet/00000.parquet"] == both["rounds.parquet/00001.parquet"]


def test_a_node_starts_without_the_events_of_other_islands():
    attacked = five(HIJACK)
    attacked.events[:0] = [replace(attacked.events[0], nodes=[])] * 1000
    ((part,), (numbers,)) = scenario.split(attacked), scenario.event_numbers(attacked)
    for kit in outfit.kits(part, b"secret", numbers):
        assert (kit.scenario.events, kit.event_numbers) == (attacked.events[-1:], [1000])


def test_an_island_is_freed_without_the_garbage_collector(tmp_path):
    thresholds, seen = gc.get_threshold(), set()

    def tap(*_):
        seen.add(gc.get_threshold()[0])

    gc.collect()
    gc.disable()
    try:
        run(five(), tmp_path, tap=tap)
        assert not any(type(thing) is world.Station for thing in gc.get_objects())
    finally:
        gc.enable()
    assert gc.get_threshold() == thresholds
    assert min(seen) > 10 * thresholds[0]


def test_the_folder_holds_its_tables_stores_and_public_keys_and_nothing_else(tmp_path):
    out = run(five(HIJACK), tmp_path)
    names = {f"{table}.parquet" for table in TABLES}
    names |= {
        "scenario.toml",
        "run.json",
        "keys.json",
        "state",
        "manifest.sha256",
        "left_out.parquet",
        "arrivals.parquet",
    }
    assert {path.name for path in out.iterdir()} == names
    assert len(list(out.glob("state/isle/*/store"))) == 5
    assert len(json.loads((out / "keys.json").read_text())["nodes"]) == 5
    found = manifest(out)
    assert (found["rounds_run"], found["interrupted"], found["failures"]) == (220, False, [])
    assert found["cpu_seconds"] > 0
    assert [row["first_lie"] for row in rows(out, "events")] == [100]
    assert [(row["round"], row["delivered"]) for row in rows(out, "lies")] == [(100, 100)] * 4


def test_the_plant_follows_the_setpoint_of_the_round_before(tmp_path):
    out = run(five({"at": 60, "until": 70, "do": "crash", "nodes": [A]}, rounds=80), tmp_path)
    commanded = {row["round"]: row["setpoint"] for row in rows(out, "rounds", node=A)}
    followed = [row["setpoint"] for row in rows(out, "plant", node=A)]
    assert sorted(commanded) == [*range(60), *range(70, 80)]
    assert followed[1:61] == rounded([commanded[round] for round in range(60)]).tolist()
    assert set(followed[60:71]) == {followed[60]} != {1.0}


def test_a_datagram_is_read_in_the_next_round_plus_its_delay(tmp_path):
    build, heard = listen(C)
    sent = {}

    def tap(round, sender, receiver, datagram):
        if receiver == C:
            sent.setdefault(round, []).append(datagram)

    slow = {"at": 10, "do": "link", "nodes": [C], "delay_ms": 21}
    run(five(slow, rounds=20), tmp_path, build=build, tap=tap)
    assert [round for round in range(20) if not heard[round]] == [0, 11, 12, 13]
    assert all(heard[round + 1] == sent[round] for round in sent if round < 19)


def test_a_paused_node_finds_the_oldest_datagrams_and_a_restarted_one_finds_none(tmp_path):
    build, heard = listen(A)
    sent = []
    events = [
        {"at": 10, "until": 100, "do": "pause", "nodes": [A]},
        {"at": 110, "until": 125, "do": "pause", "nodes": [A]},
        {"at": 115, "until": 120, "do": "crash", "nodes": [A]},
    ]

    def tap(round, sender, receiver, datagram):
        if receiver == A and round >= 9:
            sent.append(datagram)

    run(five(*events, rounds=130), tmp_path, build=build, tap=tap)
    assert sorted(heard) == [*range(10), *range(100, 110), *range(125, 130)]
    assert heard[100] == sent[: world.SOCKET_BUFFER]
    assert (len(heard[125]), len(heard[126])) == (0, 4)


def test_claims_are_the_values_on_the_wire(tmp_path):
    sent, grid = [], outfit.kits(five(), b"secret")[0].site.grid

    def tap(round, sender, receiver, datagram):
        if sender == B and round in (100, 103):
            told = decode_packet(datagram[:-TAG_BYTES], grid).message
            values = (told.voltage, told.share, told.est_voltage, told.est_share)
            values += (told.setpoint_after,)
            sent.append((round, sender, receiver, 0, *rounded(values), None))  # it has no contact

    out = run(five({**HIJACK, "every": 3}, rounds=105), tmp_path, tap=tap)
    claimed = ([v for k, v in row.items() if "honest" not in k] for row in rows(out, "claims"))
    assert [*map(tuple, claimed)] == sent
    assert all(row["honest_voltage"] == row["est_voltage"] for row in rows(out, "claims"))
    assert all(row["honest_share"] > 0.1 for row in rows(out, "claims"))
    assert [row["est_share"] for row in rows(out, "claims")] == [0.0] * 8


def test_a_lie_that_the_network_drops_is_sent_but_not_delivered(tmp_path):
    cut = {"at": 90, "until": 120, "do": "link", "links": [[A, B]], "loss": 1.0}
    out = run(five({**HIJACK, "until": 110}, cut, rounds=130), tmp_path)
    assert [(row["round"], row["delivered"]) for row in rows(out, "lies", to=A)] == [(100, None)]


@pytest.mark.parametrize("workers", [1, 2])
def test_progress_hears_of_each_isolation_and_reaches_the_last_round(tmp_path, workers):
    class Diary(Silent):
        def __init__(self):
            self.rounds, self.isolations = [], []

        def advanced(self, round):
            self.rounds.append(round)

        def isolated(self, round, observer, subject, reason):
            self.isolations.append((round, observer, subject))

    events = [{"at": 60, "do": "hijack", "attack": "random", "island": "reef-*", "count": 1}]
    diary = Diary()
    out = run(fleet(2, 80, event=events), tmp_path, workers=workers, progress=diary)
    recorded = [tuple(row.values())[:3] for row in rows(out, "verdicts", verdict="hijacked")]
    assert sorted(diary.isolations) == sorted(recorded) != []
    assert diary.rounds == [40, 80]


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("statement", ["1 / 0", "raise SystemExit"])
def test_a_plug_in_that_raises_is_named_and_leaves_a_folder(tmp_path, workers, statement):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.control.baselines import Average\n"
        "class Mine(Average):\n"
        "    def steer(self, own, message):\n"
        "        if message.round == 50:\n"
        f"            {statement}\n"
        "        return 1.0\n"
    )
    resolved = fleet(2, control={"policy": f"{tmp_path}/mine.py:Mine"})
    with pytest.raises(SimulatorError, match=r"(?s)reef-./0.*mine.py:Mine.*line 5, in steer"):
        run(resolved, tmp_path / "out", workers=workers)
    found = manifest(tmp_path / "out")
    assert (found["rounds_run"], found["interrupted"]) == (50, False)
    assert "mine.py:Mine" in found["failures"][0]
    recorded = rows(tmp_path / "out", "rounds")  # the other island stops wherever it is by then
    failed = found["failures"][0].partition(":")[0]
    assert [row["round"] for row in recorded if row["node"] == failed] == list(range(50))
    assert max(row["round"] for row in recorded) == 49
    assert rows(tmp_path / "out", "events") == []


@pytest.mark.parametrize("workers", [1, 2])
def test_ctrl_c_leaves_a_readable_folder_and_no_process(tmp_path, workers):
    out = tmp_path / "out"
    with launch(fleet(4, 10**6), out, workers, start_new_session=True) as process:
        process.stdout.readline()
        children = psutil.Process(process.pid).children()
        os.killpg(process.pid, signal.SIGINT)
        errors = process.communicate(timeout=60)[1]
    assert errors.count(b"KeyboardInterrupt") == 1
    assert len(children) == (workers if workers > 1 else 0)
    assert not any(child.is_running() for child in children)
    found = manifest(out)
    assert found["interrupted"]
    tables = {table: pq.read_table(out / f"{table}.parquet") for table in TABLES}
    assert max(tables["rounds"]["round"].to_pylist()) == found["rounds_run"] - 1
    assert not any(node.startswith("reef-3/") for node in tables["events"]["node"].to_pylist())


def test_no_worker_outlives_a_killed_launcher(tmp_path):
    with launch(fleet(2, 10**6), tmp_path / "out", 2) as process:
        process.stdout.readline()
        children = psutil.Process(process.pid).children()
        process.kill()

    def running(child):
        try:
            return child.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    deadline = time.monotonic() + 30
    while any(map(running, children)) and time.monotonic() < deadline:
        time.sleep(0.01)
    assert [running(child) for child in children] == [False, False]
    assert gather(tmp_path / "out").interrupted


def test_a_controller_process_needs_neither_numpy_nor_pyarrow():
    code = (
        "import sys, gridsieve.engine.node.node, gridsieve.engine.node.writers\n"
        "import gridsieve.records.raw\n"
        "print(sorted({'numpy', 'pyarrow'} & set(sys.modules)))"
    )
    done = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert done.stdout == "[]\n", done.stderr


def test_an_open_line_has_a_row_for_each_end_and_every_bus_has_its_voltage(tmp_path):
    resolved = five({"at": 30, "until": 40, "do": "line", "lines": [[A, B]]}, rounds=60)
    resolved.islands[0].buses.append(Bus(name="far", load_kw=10))
    resolved.islands[0].lines.append(Line(start="c", end="far", ohm=0.2))
    out = run(resolved, tmp_path)
    assert [tuple(row.values())[1:5] for row in rows(out, "events")] == [
        (30, 40, "line", node) for node in (A, B)
    ]
    near, far = rows(out, "plant", node=C), rows(out, "buses", bus="isle/far")
    assert [row["round"] for row in far] == list(range(60))
    drops = [one["voltage"] - other["voltage"] for one, other in zip(near, far, strict=True)]
    assert drops == pytest.approx([10e3 * 0.2 / 380**2] * 60, rel=0.25)


@pytest.mark.parametrize(("spike_ms", "some"), [(40, False), (100, True), (150, True)])
def test_a_spike_that_leaves_a_neighbor_unheard_is_on_record(tmp_path, spike_ms, some):
    newest, grid = [-1] * 601, outfit.kits(five(), b"secret")[0].site.grid

    def tap(round, sender, receiver, datagram):
        if (sender, receiver) == (A, B):
            sent = decode_packet(datagram[:-TAG_BYTES], grid).message.round
            newest[round + 1] = max(newest[round + 1], sent)

    network = {"spike_rate": 0.04, "spike_rounds": 8, "spike_ms": spike_ms}
    out = run(five(rounds=600, network=network, control={"policy": RESTLESS}), tmp_path, tap=tap)
    spans = [(row["round"], row["until"] or 601) for row in rows(out, "faults", node=A, peer=B)]
    unheard = {now for now, sent in enumerate(itertools.accumulate(newest, max)) if now - sent > 10}
    lasting = {now for now in unheard if now - 1 in unheard}  # a gap of just 10 rounds is no fault
    assert (bool(spans), bool(lasting)) == (some, some)
    assert {row["kind"] for row in rows(out, "faults")} <= {"long_spike"}
    assert all(any(first <= now <= until for first, until in spans) for now in lasting)


def test_a_spike_that_is_no_fault_makes_no_neighbor_at_rest_stale(tmp_path):
    network = {"spike_rate": 0.01, "spike_rounds": 10, "spike_ms": 90}
    out = run(five(rounds=600, network=network), tmp_path)
    assert not rows(out, "faults")
    assert {row["verdict"] for row in rows(out, "verdicts") if row["round"] > 100} <= {"trusted"}


def test_where_segments_end_has_no_effect_on_the_tables(tmp_path, monkeypatch):
    whole = files(run(fleet(1, 330), tmp_path / "whole"))
    monkeypatch.setattr(island, "_run_window", functools.partial(short_window, island._run_window))
    assert files(run(fleet(1, 330), tmp_path / "cut")) == whole


def short_window(run_window, world, number, watcher, seconds):
    world.window_end = min(world.window_end, world.round + 7)
    return run_window(world, number, watcher, seconds)
