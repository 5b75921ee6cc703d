"""The live engine's parts that need no clock: layout, limits, wires, sockets and news."""

import math
import os
import pickle
import select
import socket
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st
from live_rigs import scenario

from gridsieve import scenario as scenarios
from gridsieve._native import udp
from gridsieve.control import seal
from gridsieve.engine.live import Hosts, limits, news, pace, wires
from gridsieve.engine.live.briefs import Briefs
from gridsieve.engine.live.home import AWAY, Home
from gridsieve.engine.live.keyring import Keyring
from gridsieve.engine.live.layout import BAY_SIZE, SHIFT_SIZE, Layout, homes
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.rounds import Terminal
from gridsieve.errors import InputError
from gridsieve.plant import Plant

SIZES = st.lists(st.integers(1, 100), min_size=1, max_size=30)


@given(SIZES, st.integers(1, 40), st.booleans())
def test_every_controller_and_plant_has_one_place(sizes, hosts, spread):
    layout = Layout(sizes, hosts, spread)
    assert [len(seats) for seats in layout.seats] == sizes
    plants = [island for host in range(hosts) for island in layout.plants_on(host)]
    assert sorted(plants) == list(range(len(sizes)))
    for host in range(hosts):
        relays = [relay for relay in layout.relays.values() if relay.host == host]
        places = *layout.seats_on(host), *layout.bays_on(host), *relays
        assert [place.member for place in places] == list(range(layout.members[host]))
    far = [s for seats in layout.seats for s in seats if s.host != layout.bays[s.bay].host]
    assert sorted(seat for trunk in layout.trunks for seat in trunk.seats) == far
    for bay, relay, seats in layout.trunks:
        assert all(seat.host == relay.host and layout.bays[seat.bay] is bay for seat in seats)
    for bay in layout.bays:
        assert len(layout.terminals(bay)) <= BAY_SIZE or len(bay.islands) == 1
    assert len({bay.phase for bay in layout.bays}) == len(layout.bays)


@given(SIZES, st.integers(2, 9))
def test_an_island_stays_with_its_plant_unless_it_is_spread(sizes, hosts):
    together, spread = Layout(sizes, hosts, False), Layout(sizes, hosts, True)
    for seats in together.seats:
        assert {seat.host for seat in seats} == {together.bays[seats[0].bay].host}
    loads = [len(together.seats_on(host)) for host in range(hosts)]
    assert max(loads) - min(loads) <= max(sizes)
    for seats in spread.seats:
        shares = Counter(seat.host for seat in seats)
        assert len(shares) == min(hosts, len(seats))
        assert max(shares.values()) - min(shares.values()) <= 1
    assert spread.plants_on(0) == []


@given(st.integers(0, 2000), st.sets(st.integers(0, 99), min_size=1))
def test_controllers_are_dealt_evenly_to_the_cores_in_short_shifts(controllers, cores):
    dealt = homes(controllers, list(cores))
    loads = [dealt.count(core) for core in cores]
    assert sum(loads) == controllers
    assert max(loads) - min(loads) <= math.ceil(controllers / len(cores) / SHIFT_SIZE)
    assert len(cores) == 1 or all(len(list(shift)) <= SHIFT_SIZE for _, shift in groupby(dealt))


@pytest.mark.parametrize("hosts", [8, 27, 100])
def test_what_a_machine_sends_and_to_how_many_does_not_grow_with_the_run(hosts):
    layout = Layout([16] * 9 * hosts, hosts, True)
    spans = [{seat.host for seat in seats} for seats in layout.seats]
    assert min(map(len, spans)) >= 8
    for host in range(hosts):
        assert len(set().union(*(span for span in spans if host in span))) <= 9
        assert len(layout.seats_on(host)) <= 1.05 * 16 * 9
        assert sum(host in (trunk.bay.host, trunk.relay.host) for trunk in layout.trunks) < 50


def test_a_controller_leaves_its_core_only_while_it_is_late():
    def masks():
        home = Home(min(everywhere))
        for lateness in [0.1, 0.9, *[0.1] * AWAY]:
            home.note(lateness)
            yield os.sched_getaffinity(0)

    everywhere = os.sched_getaffinity(0)
    with ThreadPoolExecutor(1) as thread:
        seen = thread.submit(list, masks()).result()
    assert seen == [{min(everywhere)}, *[everywhere] * AWAY, {min(everywhere)}]
    assert os.sched_getaffinity(0) == everywhere


def test_a_controller_is_not_pinned_beside_busy_programs():
    def masks():
        home = Home(min(everywhere))
        for crowded in [True] * 10 + [False] * AWAY:
            home.note(0.1, crowded)
            yield os.sched_getaffinity(0)

    everywhere = os.sched_getaffinity(0)
    with ThreadPoolExecutor(1) as thread:
        seen = thread.submit(list, masks()).result()
    assert seen == [*[everywhere] * (9 + AWAY), {min(everywhere)}]


def test_a_brief_holds_no_other_members_keys(tmp_path):
    hosts = Hosts(["127.0.0.1", "127.0.0.2"], index=1, spread=True)
    part = Part(scenarios.loads(scenario(10, controllers=6)), tmp_path, hosts, None, b"s" * 32)
    ports = [list(range(count)) for count in part.layout.members]
    *controllers, bay = [brief for _, brief, _ in Briefs(part, "run", ports)]
    for brief in [*controllers, bay]:
        told = pickle.dumps(brief)
        assert part.secret not in told and part.key("run", "keys") not in told
        for other in controllers:
            assert (other.kit.keys.signing in told) == (other is brief)


@pytest.mark.parametrize(
    ("start_ms", "calm_ms", "cores", "free", "late_ms", "slowdown"),
    [
        (200, 70, 32, 32, 1, 1),
        (360, 120, 32, 32, 30, 1),  # its own first census made it late
        (400, 120, 32, 32, 1, 1.7),
        (200, 70, 2, 2, 1, 14),
        (9, 9, 1, 1, 1, 1.8),
        (200, 70, 32, 8, 1, 3.4),
        (3, 2, 6, 1, 1, 1),
        (3, 2, 6, 1, 20, 4),
    ],
)
def test_the_slowdown_is_one_where_that_holds(start_ms, calm_ms, cores, free, late_ms, slowdown):
    meter = SimpleNamespace(cores=range(cores), seconds=1.0, idle_seconds=free / 2)
    rehearsal = pace.Rehearsal(free / 2, start_ms / 1000, calm_ms / 1000, [late_ms / 1000])
    assert pace.least_slowdown(rehearsal, meter, cores, 10, 3000) == slowdown


def test_a_short_run_cannot_afford_to_miss_its_first_rounds():
    meter = SimpleNamespace(cores=range(2), seconds=1.0, idle_seconds=1.0)
    rehearsal = pace.Rehearsal(1.0, 0.017, 0.008, [0.001])
    assert [pace.least_slowdown(rehearsal, meter, 2, 10, n) for n in (120, 1000)] == [1.2, 1]


@pytest.mark.parametrize(
    ("files", "cores"),
    [
        ({"cpu.max": ["max 100000\n", "50000 100000\n"]}, 0.5),
        ({"cpu.cfs_quota_us": ["25000", "-1"], "cpu.cfs_period_us": ["100000", "100000"]}, 0.25),
        ({"cpu.max": ["max 100000\n"]}, len(os.sched_getaffinity(0))),
    ],
)
def test_a_cpu_quota_counts(monkeypatch, files, cores):
    monkeypatch.setattr(limits, "_cgroup", lambda _, name: iter(files.get(name, [])))
    assert limits.cores() == cores


@pytest.mark.parametrize(
    ("files", "disk", "fix"),
    [
        ({"memory.max": ["1000000"]}, 0, "--hosts"),
        ({"pids.max": ["30"], "pids.current": ["10"]}, 0, "TasksMax"),
        ({}, 1 << 60, "--rounds"),
    ],
)
def test_a_machine_that_is_too_small_is_told_the_fix(monkeypatch, tmp_path, files, disk, fix):
    monkeypatch.setattr(limits, "_cgroup", lambda _, name: iter(files.get(name, [])))
    with pytest.raises(InputError, match=fix):
        limits.check(16, 16, tmp_path, disk)


@pytest.mark.parametrize(
    "options",
    [
        {"names": ["-oProxyCommand=x"]},
        {"names": ["a b"]},
        {"names": ["a", ""]},
        {"names": ["a"], "index": 1},
        {"names": ["a"], "port": 70000},
        {"names": ["a"], "wait_s": float("nan")},
    ],
)
def test_bad_host_options_are_refused(options):
    with pytest.raises(InputError):
        Hosts(**options)


def test_the_default_secret_is_private_and_lasts(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    monkeypatch.delenv("GRIDSIEVE_SECRET", raising=False)
    hosts = Hosts(["a", "b"])
    assert hosts.secret() == hosts.secret()
    assert (tmp_path / "gridsieve/secret").stat().st_mode & 0o077 == 0
    monkeypatch.setenv("GRIDSIEVE_SECRET", "short")
    with pytest.raises(InputError, match="GRIDSIEVE_SECRET"):
        hosts.secret()


def test_a_frame_carries_the_sample_and_a_torn_one_is_refused():
    model = scenarios.loads(scenario(10))
    plant = Plant(model, model.islands[0])
    plant.step(0)
    old = wires.frame(plant, 1, 0)
    plant.step(1)
    new, expected = wires.frame(plant, 1, 1), plant.sample(1)
    found = wires.sample(new, 0, len(expected.lines))
    for field in ("round", "voltage", "share", "reference", "setpoint", "lines"):
        assert getattr(found, field) == getattr(expected, field)
    for cut in range(8, len(new), 8):
        assert wires.sample(new[:cut] + old[cut:], 0, len(expected.lines)) is None


def test_a_cable_takes_only_what_its_other_end_sealed():
    cable, command = wires.Cable(3, b"k" * 32), wires.command(1.01, 7)
    sealed = wires.Cable(3, b"k" * 32).seal(7, command)
    assert wires.cable_of(sealed) == 3
    assert cable.open(sealed, wires.frame_size(0)) is None
    assert cable.open(wires.Cable(3, b"x" * 32).seal(7, command), len(command)) is None
    for place in range(len(sealed)):
        altered = sealed[:place] + bytes([sealed[place] ^ 1]) + sealed[place + 1 :]
        assert cable.open(altered, len(command)) is None
    assert cable.open(sealed, len(command)) == command
    assert cable.open(sealed, len(command)) is None  # a copy


@pytest.mark.parametrize(
    ("no_samples", "no_commands", "asleep", "lapses"),
    [
        (range(20, 30), (), (), {}),
        (range(20, 31), (), (), {20: 31}),
        ((), range(20, 50), (), {20: 51}),  # the next sample tells that they arrive again
        (range(20, 100), (), (), {20: 81}),  # as last told, had it been killed
        (range(20, 51), (), range(20, 50), {}),
    ],
)
def test_a_controller_reports_wires_that_fail_either_way(no_samples, no_commands, asleep, lapses):
    controller, converter = wires.Cable(3, b"k" * 32), wires.Cable(3, b"k" * 32)
    told = {}
    watch = wires.Watch(told.__setitem__)
    for round in range(100):
        if round in asleep:
            continue
        if round not in no_samples:
            controller.open(converter.seal(round, b"sample"), 6)
        if round not in no_commands:
            converter.open(controller.seal(round, b"set"), 3)
        watch.see(round, controller.sound())
    assert told == lapses


@pytest.mark.parametrize(
    ("given", "taken", "setpoint"),
    [(50, False, 1), (49, True, 1.01), (40, True, 1.01), (39, True, 1)],
)
def test_a_converter_follows_no_command_from_its_future_or_from_long_ago(given, taken, setpoint):
    model = scenarios.loads(scenario(10))
    plant = Plant(model, model.islands[0])
    assert Terminal(plant, 2, 0).follow(wires.command(1.01, given), 50) == taken
    assert list(plant.setpoints) == [1, 1, setpoint, 1]


def test_a_port_passes_any_size_in_order_and_survives_one_that_cannot_leave():
    own = socket.socket(type=socket.SOCK_DGRAM)
    own.bind(("127.0.0.1", 0))
    addresses = [own.getsockname(), ("127.0.0.1", 0)]
    port = udp.Port(own.detach(), addresses)
    datagrams = [os.urandom(size) for size in (0, 1, 511, 512, 513, 65507, *range(20))]
    refused = [(1, b"to port zero"), (0, bytes(70000))]
    port.send([*refused, *((0, datagram) for datagram in datagrams), *refused])
    due = time.monotonic() + 0.2
    assert port.receive(due) == datagrams
    assert time.monotonic() >= due
    assert port.receive(-5.0) == []
    with pytest.raises(IndexError):
        port.send([(2, b"")])


HEAP_TRIAL = """
import random
from gridsieve._native import heap

def churn(held, seed):
    draw = random.Random(seed)
    for _ in range(150_000):
        place = draw.randrange(len(held))
        held[place] += draw.randbytes(draw.randrange(300))  # resizes in place
        if draw.random() < 0.1:
            held[place] = bytearray(draw.randrange(3000))
    return held

older = [bytearray(b"from before") for _ in range(6000)]
expected = churn([bytearray(b"from before") for _ in range(6000)], 1)
heap.warm()
heap.adopt()
places = [id(one) for one in [object() for _ in range(100)]]
assert max(places) - min(places) < 1 << 14 and not any(place % 16 for place in places)
assert churn(older, 1) == expected and sum(map(len, older)) > 4 << 20
heap.warm()
"""


@pytest.mark.parametrize("allocator", ["pymalloc", "debug"])
def test_the_heap_keeps_objects_whole_when_they_grow_and_when_it_is_full(allocator):
    environment = os.environ | {"PYTHONMALLOC": allocator}
    subprocess.run([sys.executable, "-c", HEAP_TRIAL], env=environment, check=True)


@given(st.text(min_size=1, max_size=8), st.integers(0, 5000))
def test_any_traceback_fits_one_write_and_keeps_both_ends(filler, times):
    line = news.line(news.failure(f"first{filler * times}last"))
    assert len(line) <= select.PIPE_BUF
    (failed,) = news.parse(b'\n{"torn' + line + b"\0\0")
    assert failed.text.startswith("first") and failed.text.endswith("last")


def test_no_controller_has_to_make_a_table_of_its_own(tmp_path):
    hosts = Hosts(["127.0.0.1", "127.0.0.2"], index=1, spread=True)
    part = Part(scenarios.loads(scenario(10, controllers=6)), tmp_path, hosts, None, b"s" * 32)
    briefs = Briefs(part, "tables", [list(range(count)) for count in part.layout.members])
    keyring = Keyring.create(briefs.checked_keys())
    keyring.lend()
    keyring.fill()
    os.close(keyring.descriptor)
    made = seal._own_table.cache_info().misses
    *controllers, _ = [brief for _, brief, _ in briefs]
    for brief in controllers:
        for keys in (brief.kit.keys, brief.rehearsal_keys):
            signed = seal.sign(keys.signing, b"a reading")
            passed = [seal.verify_signature(key, signed) for key in (*keys.public, keys.operator)]
            assert passed == [place == brief.kit.place for place in range(7)]
    assert seal._own_table.cache_info().misses == made
