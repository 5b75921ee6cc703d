"""The live engine's parts that need no clock: layout, limits, wires, sockets and the spool."""

import math
import os
import pickle
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing

import pytest
from hypothesis import given
from hypothesis import strategies as st
from librt.vecs import vec
from live_rigs import part_of, scenario

from gridsieve import scenario as scenarios
from gridsieve._native import memory, udp
from gridsieve.control.wire import seal
from gridsieve.control.wire.frame import Frame
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.live import limits
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.layout import PLANT_PROCESS_SIZE, Layout
from gridsieve.engine.live.processes import drill, spool, wires
from gridsieve.engine.live.processes.keytables import KeyTables
from gridsieve.engine.live.processes.plant_loop import Terminal
from gridsieve.engine.live.processes.worker import WARM_UP_ROUNDS
from gridsieve.engine.node import outfit
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.node import Node
from gridsieve.engine.node.writers import Writer
from gridsieve.errors import InputError, SimulatorError
from gridsieve.plant import Plant
from gridsieve.records.raw import ROW_SIZE, Notes, RoundLog
from gridsieve.system import workers

SIZES = st.lists(st.integers(1, 100), min_size=1, max_size=30)
CAPACITIES = st.lists(st.integers(1, 8), min_size=1, max_size=15)


@given(SIZES, CAPACITIES)
def test_every_controller_and_plant_has_one_place(sizes, capacities):
    layout = Layout({3 * island: size for island, size in enumerate(sizes)}, capacities)
    assert [len(island) for island in layout.controllers.values()] == sizes
    assert layout.islands_on(0) == list(layout.controllers)
    for host in layout.hosts:
        workers = [one.worker for one in (*layout.controllers_on(host), *layout.plants_on(host))]
        assert [*workers, layout.monitors[host]] == list(range(layout.workers[host]))
    everybody = [one for island in layout.controllers.values() for one in island]
    far = [one for one in everybody if one.host != layout.plants[one.plant].host]
    assert sorted(one for route in layout.routes for one in route.controllers) == far
    for plant, host, served in layout.routes:
        assert all(one.host == host and layout.plants[one.plant] is plant for one in served)
    for plant in layout.plants:
        assert len(layout.served_by(plant)) <= PLANT_PROCESS_SIZE or len(plant.islands) == 1
    assert len({plant.phase for plant in layout.plants}) == len(layout.plants)


@given(SIZES, st.integers(2, 9))
def test_an_island_is_spread_evenly_over_hosts_that_are_alike(sizes, hosts):
    for island in Layout(dict(enumerate(sizes)), [4] * hosts).controllers.values():
        shares = Counter(one.host for one in island)
        assert len(shares) == min(hosts, len(island))
        assert max(shares.values()) - min(shares.values()) <= 1


def test_a_host_gets_controllers_by_its_capacity():
    layout = Layout({0: 30, 1: 30}, [1, 4, 1])
    assert [len(layout.controllers_on(host)) for host in layout.hosts] == [10, 40, 10]


def configs_of_host_1(folder):
    """Its part, and the configs of its controllers and of its other workers."""
    model = scenarios.loads(scenario(10, controllers=6, islands=2))
    part = part_of(model, folder, 2, host=1)
    configs = Configs(part, [list(range(count)) for count in part.layout.workers], None)
    with closing(spool.Spool(part.layout.workers[1])) as records:
        made = [config for _, config in configs.make(records)]
    return part, configs, made[:-1], made[-1:]


def test_a_config_holds_no_other_workers_keys(tmp_path):
    part, _, controllers, others = configs_of_host_1(tmp_path)
    owner = Configs(part_of(part.scenario, tmp_path, 2), [[0] * 20] * 2, None)
    with closing(spool.Spool(20)) as records:
        *_, (_, plant), _ = owner.make(records)
    for config in [*controllers, *others, plant]:
        told = pickle.dumps(config)
        assert part.key("keys") not in told
        for other in controllers:
            assert (other.kit.keys.signing in told) == (other is config)
            assert (other.order_key in told) == (other is config)


@pytest.mark.parametrize(
    ("files", "cores"),
    [
        ({"cpu.max": ["max 100000\n", "50000 100000\n"]}, 0.5),
        ({"cpu.cfs_quota_us": ["25000", "-1"], "cpu.cfs_period_us": ["100000", "100000"]}, 0.25),
        ({"cpu.max": ["max 100000\n"]}, len(os.sched_getaffinity(0))),
    ],
)
def test_a_cpu_quota_counts(monkeypatch, files, cores):
    monkeypatch.setattr(
        "gridsieve.system.cgroups.settings", lambda _, name: iter(files.get(name, []))
    )
    assert limits.cgroups.cores() == cores
    assert workers.cores() == math.ceil(cores)


@pytest.mark.parametrize(
    ("files", "disk", "fix"),
    [
        ({"memory.max": ["1000000"]}, 0, "--hosts"),
        ({"pids.max": ["30"], "pids.current": ["10"]}, 0, "TasksMax"),
        ({}, 1 << 60, "--rounds"),
    ],
)
def test_a_machine_that_is_too_small_is_told_the_fix(monkeypatch, tmp_path, files, disk, fix):
    monkeypatch.setattr(
        "gridsieve.system.cgroups.settings", lambda _, name: iter(files.get(name, []))
    )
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
        {"names": ["a"], "ssh": "ssh -i 'my key"},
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


def words(data):
    return vec[float](memoryview(data).cast("d"))


def command_bytes(setpoint, round):
    cells = words(bytes(wires.COMMAND_SIZE))
    wires.command(cells, setpoint, round)
    return bytes(memoryview(cells))


def frame_bytes(plant, index, round):
    cells = words(bytes(Terminal(plant, index, 0).size))
    assert wires.write_frame(cells, 0, plant, index, round) == len(cells)
    return bytes(memoryview(cells))


def test_a_frame_carries_the_sample_and_a_torn_one_is_refused():
    model = scenarios.loads(scenario(10))
    plant = Plant(model, model.islands[0])
    plant.step(0)
    old = frame_bytes(plant, 1, 0)
    plant.step(1)
    new, expected = frame_bytes(plant, 1, 1), plant.sample(1)
    found = wires.sample(words(new), 0, len(expected.lines))
    for field in ("round", "voltage", "share", "reference", "setpoint", "lines", "at_floor"):
        assert getattr(found, field) == getattr(expected, field)
    for cut in range(8, len(new), 8):
        assert wires.sample(words(new[:cut] + old[cut:]), 0, len(expected.lines)) is None


def test_a_plant_link_takes_only_what_its_other_end_sealed():
    def end(key=b"k"):
        return wires.PlantLink(3, key * 32)

    link, command = end(), command_bytes(1.01, 7)
    sealed = end().seal(7, command)
    assert wires.link_of(sealed) == 3
    assert link.open(sealed, wires.frame_size(0)) is None
    assert link.open(end(b"x").seal(7, command), len(command)) is None
    for place in range(len(sealed)):
        altered = sealed[:place] + bytes([sealed[place] ^ 1]) + sealed[place + 1 :]
        assert link.open(altered, len(command)) is None
    assert link.open(sealed, len(command)) == command
    assert link.open(sealed, len(command)) is None  # a copy


@pytest.mark.parametrize(("given", "setpoint"), [(50, 1), (49, 1.01), (40, 1.01), (39, 1)])
def test_a_converter_follows_no_command_from_its_future_or_from_long_ago(given, setpoint):
    model = scenarios.loads(scenario(10))
    plant = Plant(model, model.islands[0])
    terminal = Terminal(plant, 2, 0)
    terminal.command(*words(command_bytes(1.01, given)), 50)
    terminal.catch_up(50)
    assert list(plant.setpoints) == [1, 1, setpoint, 1]


def test_a_late_plant_follows_each_command_in_the_round_after_its_own():
    model = scenarios.loads(scenario(10))
    plant = Plant(model, model.islands[0])
    terminal, followed = Terminal(plant, 2, 0), []
    for round, late in enumerate([52, 53, 53, 55, 55, 55, 55], 50):
        terminal.command(*words(command_bytes(float(late), late)), round)
        terminal.catch_up(round)
        followed.append(plant.setpoints[2])
    assert followed == [1, 1, 1, 52, 53, 53, 55]


def test_a_port_passes_any_size_in_order_and_names_one_that_cannot_leave():
    own = socket.socket(type=socket.SOCK_DGRAM)
    own.bind(("127.0.0.1", 0))
    addresses = [own.getsockname(), ("127.0.0.1", 0)]
    port = udp.Port(own.detach(), addresses)
    datagrams = [os.urandom(size) for size in (0, 1, 767, 768, 769, 65507, *range(20))]
    refused = [(1, b"to port zero"), (0, bytes(70000))]
    with pytest.raises(OSError, match=r"127\.0\.0\.1"):
        port.send([*refused, *((0, datagram) for datagram in datagrams), *refused])
    assert port.receive() == datagrams
    assert port.receive() == []
    with pytest.raises(IndexError):
        port.send([(2, b"")])


NARROW_WAY = """
import fcntl, select, socket, struct
from gridsieve._native.udp import Port

SET_FLAGS, SET_MTU, UP = 0x8914, 0x8922, 1
own = socket.socket(type=socket.SOCK_DGRAM)
for request, value in (SET_FLAGS, UP), (SET_MTU, 1500):
    fcntl.ioctl(own, request, struct.pack("16si20x", b"lo", value))
own.bind(("127.0.0.1", 0))
port = Port(own.dup().detach(), [own.getsockname()])
for size in 10, 4000, 10, 4000:
    port.send([(0, bytes(size))])
    select.select([own], [], [], 30)
    assert port.receive() == [bytes(size)]
"""


@pytest.mark.machine
def test_a_datagram_that_is_too_long_for_its_way_goes_in_fragments():
    own_network = ["unshare", "--map-root-user", "--net"]
    if not shutil.which("unshare") or subprocess.run([*own_network, "true"]).returncode:
        pytest.skip("this machine gives no network namespace")
    subprocess.run([*own_network, sys.executable, "-c", NARROW_WAY], check=True)


def test_rows_outlast_their_writer_and_are_split_where_rounds_were_skipped():
    with closing(spool.Spool(1)) as records:
        area, _ = records.add_node(0, 7, 2)
        for rounds in ([3, 4, 5, 9], [9, 10]):  # the second process repeats a round
            log = spool.SpooledRoundLog(spool.Ring(records.descriptor, area))
            for round in rounds:
                log.write(round, 0, 1.0, 0.0, 0.0, 1.0, 1.0, 3, 0, 0.0)
        found = [
            (r.island, r.node, r.first_round, len(r.data) / ROW_SIZE) for r in records.take_rows()
        ]
        assert found == [(7, 2, 3, 3), (7, 2, 9, 1), (7, 2, 9, 2)]
        assert records.take_rows() == []


def test_sigkill_leaves_every_finished_row_and_no_torn_one():
    with closing(spool.Spool(1)) as records:
        area, _ = records.add_node(0, 7, 2)
        if (child := os.fork()) == 0:
            try:
                log = spool.SpooledRoundLog(spool.Ring(records.descriptor, area))
                for round in range(spool.RING_BYTES // ROW_SIZE):
                    log.write(round, 0, 1.0, 0.0, 0.0, 1.0, 1.0, 3, 0, round + 0.5)
            finally:
                os._exit(1)
        taken = b""
        while len(taken) < 3000 * ROW_SIZE:  # while it writes
            taken += b"".join(rows.data for rows in records.take_rows())
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
        taken += b"".join(rows.data for rows in records.take_rows())
    found = list(struct.iter_unpack(f"<I{ROW_SIZE - 28}xd16x", taken))
    assert found == [(round + 1, round + 0.5) for round in range(len(found))]


@pytest.mark.parametrize("ever_empty", [False, True])
def test_a_ring_wraps_frees_what_was_taken_and_never_overwrites_in_silence(ever_empty):
    piece = os.urandom(spool.RING_BYTES // 16 + 1000)
    with closing(spool.Spool(1)) as records:
        ring = spool.Ring(records.descriptor, records.add_node(0, 7, 2)[1])
        for _ in range(17):
            ring.append(piece)
            assert records.take_notes() == [(7, piece)]
            assert os.fstat(records.descriptor).st_blocks * 512 < 1 << 17
            ring.count[1] -= not ever_empty  # as if the launcher were still reading
        for _ in range(16):
            ring.append(piece)
        with pytest.raises(SimulatorError, match="overwritten"):
            records.take_notes()


@given(st.lists(st.sampled_from([0, 1, 1, 80, 50_000, 100_000, "take", "overtake", "restart"])))
def test_a_ring_that_starts_over_loses_and_repeats_nothing(steps):
    with closing(spool.Spool(1)) as records:
        area = records.add_node(0, 7, 2)[1]
        ring, owed = spool.Ring(records.descriptor, area), b""
        for number, step in enumerate([*steps, "take"]):
            if step == "restart":
                ring = spool.Ring(records.descriptor, area)
            elif isinstance(step, int):
                ring.append(piece := bytes([number % 256]) * step)
                owed += piece
            else:
                before = ring.count[1]
                assert records.take_notes() == [(7, owed)] * bool(owed)
                owed = b""
                if step == "overtake":  # it writes before the launcher has said what it took
                    ring.count[1], after = before, ring.count[1]
                    ring.append(owed := b"meanwhile")
                    ring.count[1] = after


def test_a_ring_that_is_emptied_in_time_needs_no_new_page():
    with closing(spool.Spool(1)) as records:
        ring, sizes = spool.Ring(records.descriptor, records.add_node(0, 7, 2)[1]), set()
        for _ in range(100):
            ring.append(bytes(2000))
            records.take_notes()
            sizes.add(os.fstat(records.descriptor).st_blocks)
        assert len(sizes) == 1


def test_no_controller_has_to_make_a_table_of_its_own(tmp_path):
    _, configs, controllers, _ = configs_of_host_1(tmp_path)
    key_tables = KeyTables.create(configs.checked_keys())
    key_tables.lend()
    key_tables.fill()
    os.close(key_tables.descriptor)
    made = seal._own_table.cache_info().misses
    for config in controllers:
        for keys in (config.kit.keys, config.warm_up_keys):
            signed = seal.sign(keys.signing, b"a reading")
            passed = [seal.verify_signature(key, signed) for key in (*keys.public, keys.operator)]
            assert passed == [place == config.kit.place for place in range(7)]
            assert {*keys.public, keys.operator} <= seal._lent_tables.keys()
    assert seal._own_table.cache_info().misses == made


def test_the_drill_runs_a_whole_isolation_and_a_reinstatement():
    kit = outfit.kits(scenarios.loads(scenario(WARM_UP_ROUNDS)), b"secret")[0]
    kit = kit._replace(keys=drill.own_operator(kit.keys))
    lines, isolated, rekeyed = len(kit.site.grid.feeders[0]), [], []
    records = RoundLog(WARM_UP_ROUNDS), Notes(len)
    node = Node(
        kit, 1, Writer(kit, Drive.simulated()), *records, lambda *told: isolated.append(told)
    )
    node.watch_keys(lambda _, subject, at: rekeyed.append(subject))
    drill.drill(node, kit, kit.keys, lines)
    assert rekeyed == kit.neighbors[:1]
    assert [subject for _, subject, _ in isolated] == kit.neighbors[:2]


@pytest.mark.parametrize("room", [768, 65507])
def test_a_port_lands_and_sends_frames_in_place_and_loses_none_that_is_too_long(room):
    own = socket.socket(type=socket.SOCK_DGRAM)
    own.bind(("127.0.0.1", 0))
    addresses = [own.getsockname()] * 20
    port, frames, places = udp.Port(own.detach(), addresses), [], [Frame(room) for _ in range(3)]
    bodies = [os.urandom(size) for size in (0, 1, 767, 768, 769, 0, 65507, *range(1, 14))]
    for body in bodies:
        frames.append(Frame())
        frames[-1].load(body)
    port.send([(0, b"first"), (0, b"")], [frame.buffer for frame in frames])
    taken = []
    while landed := port.land([place.buffer for place in places]):
        assert all(len(port.spilled(at)) > room or not port.spilled(at) for at in range(landed))
        taken += [place.dump() or port.spilled(at) for at, place in enumerate(places[:landed])]
    assert taken == [b"first", b"", *filter(None, bodies)]
    with pytest.raises(TypeError):
        port.land([frame.buffer for frame in frames])


def test_a_copier_makes_its_moves_and_keeps_their_memory():
    target, source = bytearray(b"......"), bytearray(b"abcdef")
    with memoryview(source) as view:
        copy = memory.Copier(target, view, ((0, 4, 2), (3, 0, 3)))
    copy()
    assert target == b"ef.abc"
    with pytest.raises(BufferError):
        source.clear()
    del copy
    source.clear()


PACKED = """
import random
from gridsieve._native import memory

older = [bytearray(b"old") for _ in range(100)]
memory.reserve_pages()
memory.pack_objects()
first = [bytes([n]) * 100 for n in range(200)]
assert max(map(id, first)) - min(map(id, first)) < 200 * 200
draw, pairs = random.Random(1), [(one, bytes(one)) for one in older]
for turn in range(20_000):  # in all, far more than the region holds
    one, copy = pairs.pop(draw.randrange(len(pairs))) if turn % 3 else (bytearray(), b"")
    kept, more = draw.randrange(2000), draw.randbytes(draw.randrange(1000))
    one[kept:] = more
    pairs.append((one, copy[:kept] + more))
    assert not any(bytes(turn % 3000)[-8:])
    if turn == 500:
        memory.pack_objects()
    if turn % 4000 == 300:
        memory.trim_pages()
assert all(one == copy for one, copy in pairs)
assert first == [bytes([n]) * 100 for n in range(200)]
"""


def test_packed_objects_lie_together_and_outgrow_their_region_unharmed():
    subprocess.run([sys.executable, "-c", PACKED], check=True)


def test_native_copies_refuse_what_they_would_write_beyond():
    eight, nine, released = (memoryview(bytearray(size)) for size in (8, 9, 8))
    released.release()
    for function, *arguments in (
        (memory.copy, eight, nine),
        (memory.copy, released, eight),
        (memory.copy, memoryview(bytearray(16))[::2], eight),
        (memory.Copier, eight, nine, ((1, 0, 8),)),
        (memory.Copier, eight, nine, ((0, 2, 8),)),
        (memory.Copier, eight, nine, ((-1, 0, 1),)),
        (memory.Copier, memoryview(bytearray(16))[::2], eight, ()),
        (memory.append, nine, eight, bytes(10)),
        (memory.append, eight, nine, b""),
        (memory.append, eight[:0], eight, b""),
        (memory.sleep_until, nine),
    ):
        with pytest.raises(TypeError):
            function(*arguments)


def test_a_sleep_lasts_until_its_time_and_tells_when_it_ended():
    due = time.monotonic() + 0.2
    seconds = vec[float]([due])
    memory.sleep_until(memoryview(seconds))
    assert due <= seconds[0] <= time.monotonic()


@pytest.mark.parametrize("keep_gil", [False, True])
@pytest.mark.parametrize("for_a_level", [False, True])
def test_a_signal_is_handled_during_a_sleep(for_a_level, keep_gil):
    due = time.monotonic() + 60

    def leave(*_):
        os._exit(time.monotonic() >= due)

    if (child := os.fork()) == 0:
        try:
            signal.signal(signal.SIGALRM, leave)
            signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
            if for_a_level:
                memory.sleep_below(memoryview(vec[float]([0.0, 0.0])), 1.0, keep_gil)
            else:
                memory.sleep_until(memoryview(vec[float]([due])), keep_gil)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
