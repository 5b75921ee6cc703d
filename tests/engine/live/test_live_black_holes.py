"""The network is blamed for a lost datagram only if it left, and its receiver listened."""

import msgspec
import numpy as np
import pytest
from live_rigs import NAMES, scenario
from machine_share import free_port

from gridsieve import scenario as scenarios
from gridsieve.engine.live.processes.departures import Departures
from gridsieve.engine.node import outfit
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.node import Node
from gridsieve.engine.node.writers import Writer
from gridsieve.records import layouts
from gridsieve.records.parcel import Parcel
from gridsieve.records.raw import LISTENING, RECEIVED, SENT, SENT_PER_DELAY, Notes, RoundLog
from gridsieve.records.segment import SegmentKey
from gridsieve.runfolder.assembly import Bookmark, IslandRows, Tabled
from gridsieve.runfolder.blackholes import _Link
from gridsieve.system.rounds import NEVER

ROUNDS, FAULT = 400, range(100, 200)
(ISLAND,) = scenarios.loads(scenario(ROUNDS)).islands


def exchange(*events, lost=(), skipped=(), full=(), delay=1):
    """The traces of two nodes on two hosts. The faults are on the way to isle-0/1."""
    kits = outfit.kits(scenarios.loads(scenario(ROUNDS, *events)), bytes(32))
    lines, under_way, answers, drops = [], {}, [], 0

    def start(kit):
        kit, notes = kit._replace(far_slots=1), Notes(lines.append)
        node = Node(kit, 1, Writer(kit, Drive.simulated()), RoundLog(ROUNDS), notes)
        departures = Departures(kit, notes, lambda: drops)

        def step(round, inbox):
            node.step(round, None, inbox)
            departures.note(round, node)
            node.finish(round, 0.0)
            return [*(one for slot, one in node.datagrams if slot == 0), node.frames[0].dump()]

        return step

    send, receive = map(start, kits[:2])
    for round in range(ROUNDS):
        sent = send(round, answers)
        drops += round in full
        if round not in lost:
            under_way[round + delay] = sent
        answers = [] if round in skipped else receive(round, under_way.get(round, []))
    return np.frombuffer(layouts.binary(layouts.TRACE_LINE, b"".join(lines)), layouts.TRACE)


def fed(rows, traces):
    rows.add(SegmentKey(0, 0, 0), Parcel(records={"traces": traces}))
    return rows


def holes(traces, rows=None, block=ROUNDS):
    rows = fed(rows or IslandRows(ISLAND, live=True), traces)
    for stop in range(rows.taken + block, ROUNDS, block):
        rows.take(stop)
    rows.take(ROUNDS, last=True)
    return [(*link, hole.start, hole.until) for *link, hole in rows.gaps(ROUNDS).black_holes]


@pytest.mark.parametrize("block", [1, 7, 64, ROUNDS])
@pytest.mark.parametrize(
    ("lost", "spans"),
    [
        ((), []),
        (range(100, 110), []),
        (range(100, 111), [(100, 111)]),
        ([*FAULT, *range(300, 330)], [(100, 200), (300, 330)]),
        (range(ROUNDS), [(0, NEVER)]),
        (range(379, ROUNDS), [(379, NEVER)]),
    ],
)
def test_over_ten_losses_in_a_row_are_a_black_hole(lost, spans, block):
    assert holes(exchange(lost=lost), block=block) == [("isle-0/1", "isle-0/0", *s) for s in spans]


@pytest.mark.parametrize(
    "keys", [{"do": "cut"}, {"do": "link", "loss": 0.95}, {"do": "link", "delay_ms": 1500}]
)
def test_what_the_weather_keeps_back_has_not_left(keys):
    assert not holes(exchange({"at": 100, "until": 200, "nodes": ["isle-0/0"]} | keys))


def test_a_stalled_receiver_and_a_full_socket_are_not_the_network():
    assert not holes(exchange(lost=FAULT, skipped=FAULT))
    assert not holes(exchange(lost=FAULT, full=FAULT))


def test_malware_that_stops_its_ears_is_not_the_network(tmp_path):
    (tmp_path / "deaf.py").write_text(
        "from gridsieve.attacks import Attack\n"
        "class Deaf(Attack):\n"
        "    def hear(self, inbox):\n"
        "        return []\n"
    )
    deaf = {"at": 100, "do": "hijack", "nodes": ["isle-0/1"], "attack": f"{tmp_path}/deaf.py:Deaf"}
    traces = exchange(deaf)
    assert traces["round"][(traces["event"] == RECEIVED) & (traces["to"] == 1)].max() == 99
    assert not holes(traces)


def test_honest_datagrams_are_no_arrivals_of_lies():
    assert not len(fed(IslandRows(ISLAND, live=True), exchange()).take(ROUNDS)["arrivals"])


@pytest.mark.parametrize(("every", "spans"), [(8, [(0, 369)]), (16, [])])
def test_a_path_that_loses_all_long_datagrams_is_one_too(every, spans):
    """Each eighth is long."""
    traces = [(at, LISTENING, 0, 1, 1) for at in range(390)]
    traces += [(at, SENT - (500 if at % 8 else 900), at, 0, 1) for at in range(8, 390)]
    traces += [(at + 1, RECEIVED, at, 0, 1) for at in range(8, 390) if at % every]
    assert [one[2:] for one in holes(np.array(traces, layouts.TRACE))] == spans


@pytest.mark.parametrize("block", [7, ROUNDS])
@pytest.mark.parametrize(("length", "spans"), [(6, []), (12, [(20, 32), (300, 312)])])
def test_the_sound_rounds_between_two_losses_of_long_datagrams_are_no_hole(length, spans, block):
    long = {start + at for start in (20, 300) for at in range(length)}
    traces = [(at, LISTENING, 0, 1, 1) for at in range(390)]
    traces += [(at, SENT - (900 if at in long else 500), at, 0, 1) for at in range(8, 390)]
    traces += [(at + 1, RECEIVED, at, 0, 1) for at in range(8, 390) if at not in long]
    assert [one[2:] for one in holes(np.array(traces, layouts.TRACE), block=block)] == spans


@pytest.mark.parametrize("taken", [105, 135, 215, 350])
def test_a_checkpoint_or_a_resumed_gathering_finds_the_same(taken):
    traces = exchange(lost=FAULT)
    rows = fed(IslandRows(ISLAND, live=True), traces)
    rows.take(taken)
    mark = msgspec.msgpack.decode(msgspec.msgpack.encode(rows.bookmark(taken)), type=Bookmark)
    tabled = msgspec.json.decode(msgspec.json.encode(rows.tabled), type=Tabled)
    for resumed in IslandRows.at(mark, ISLAND, live=True), IslandRows(ISLAND, True, tabled):
        assert holes(traces, resumed, 50) == [("isle-0/1", "isle-0/0", 100, 200)]


@pytest.mark.parametrize("block", [7, ROUNDS])
@pytest.mark.parametrize(("of_five", "spans"), [(4, [(100, 199)]), (2, [(100, 197)]), (1, [])])
def test_a_lossy_way_to_one_port_is_measured(of_five, spans, block):
    found = holes(exchange(lost=[at for at in FAULT if at % 5 < of_five]), block=block)
    assert found == [("isle-0/1", "isle-0/0", *span) for span in spans]


@pytest.mark.parametrize("block", [7, ROUNDS])
@pytest.mark.parametrize(("age", "late"), [(6, False), (7, True), (20, True)])
def test_so_is_a_slow_one(age, late, block):
    found = holes(exchange(delay=age), block=block)
    assert [(to, start <= 1, until) for to, _, start, until in found] == [
        ("isle-0/1", True, NEVER)
    ] * late


@pytest.mark.parametrize("block", [7, ROUNDS])
@pytest.mark.parametrize(
    ("stated", "age", "late"),
    [(5, 2, False), (5, 3, True), (5, 6, True), (2, 4, False), (2, 5, True)],
)
def test_a_stated_delay_and_a_real_one_add_up(stated, age, late, block):
    link = {"at": 100, "until": 200, "do": "link", "nodes": ["isle-0/0"], "delay_ms": 20 * stated}
    found = holes(exchange(link, delay=age), block=block)
    assert found == [("isle-0/1", "isle-0/0", 101 + stated, 200)] * late


@pytest.mark.parametrize("stated", [0, 5])
def test_slow_code_at_both_ends_is_not(stated):
    """The sender takes four rounds for each, and the receiver runs in each tenth."""
    traces = [(at, LISTENING, 0, 1, 1) for at in range(0, 390, 10)]
    traces += [(at, SENT - 500 - stated * SENT_PER_DELAY, at, 0, 1) for at in range(8, 370, 4)]
    traces += [((at + 14) // 10 * 10, RECEIVED, at, 0, 1) for at in range(8, 370, 4)]
    assert not holes(np.array(traces, layouts.TRACE))


@pytest.mark.parametrize("block", [1, 7, ROUNDS])
@pytest.mark.parametrize(("start", "until"), [(385, NEVER), (389, NEVER), (383, 395)])
def test_so_are_losses_that_begin_in_the_last_20_rounds(start, until, block):
    found = holes(exchange(lost=range(start, until)), block=block)
    assert found == [("isle-0/1", "isle-0/0", start, until)]


def test_a_receiver_that_stalls_into_the_end_has_lost_nothing():
    assert not holes(exchange(skipped=range(385, ROUNDS)))


@pytest.mark.serial
def test_a_firewall_that_lacks_one_controllers_port_is_a_silence(start, write, mishaps):
    write(scenario(300))
    port = free_port()
    mishaps.firewall.write_text(str(port + 1))
    options = "--spread", "--hosts", ",".join(NAMES[:2]), "--port", port, "--host-index"
    first = start("host0", *options, 0)
    start("host1", *options, 1, env=mishaps.env())
    first.ends(0)
    for far in "isle-0/0", "isle-0/2":
        for node, peer in (far, "isle-0/1"), ("isle-0/1", far):
            assert first.covered("silence", node=node, peer=peer) == set(range(300))
    assert not first.faults("silence", node="isle-0/3", detail="datagrams")


LOSES_SETPOINTS = """
from gridsieve.engine.live.processes import monitor_worker
Outlet = monitor_worker.Outlet
monitor_worker.Outlet = lambda send, *rest: Outlet(lambda _, more: send([], more), *rest)
"""


@pytest.mark.serial
def test_no_slowdown_is_advised_for_a_plant_that_no_setpoint_reaches(part, write, tmp_path):
    write(scenario(300))
    (tmp_path / "sitecustomize.py").write_text(LOSES_SETPOINTS)
    first = part(0, 2, "--spread")
    part(1, 2, "--spread", env={"PYTHONPATH": str(tmp_path)})
    first.ends(3)
    assert "the way between hosts to its plant" in first.text and "--slowdown" not in first.text


@pytest.mark.serial
@pytest.mark.parametrize("mishap", ["lossy", "slow_way"])
def test_so_is_loss_or_delay_at_that_port_alone(start, write, mishaps, mishap):
    write(scenario(300))
    port = free_port()
    mishaps.one_port.write_text(str(port + 1))
    getattr(mishaps, mishap).write_text("300")
    options = "--spread", "--hosts", ",".join(NAMES[:2]), "--port", port, "--host-index"
    first = start("host0", *options, 0)
    start("host1", *options, 1, env=mishaps.env())
    first.ends(0)
    assert first.faults("silence", node="isle-0/0", peer="isle-0/1", detail="datagrams")
    assert not first.faults("silence", node="isle-0/3", detail="datagrams")


@pytest.mark.serial
def test_so_is_a_delay_that_is_too_long_only_with_the_stated_one(start, write, mishaps):
    """The port takes 4 rounds, and all links are stated to take 5."""
    nodes = [f"isle-0/{n}" for n in range(4)]
    write(scenario(300, {"at": 0, "do": "link", "nodes": nodes, "delay_ms": 100}))
    port = free_port()
    mishaps.one_port.write_text(str(port + 1))
    mishaps.slow_way.write_text("80")
    options = "--spread", "--hosts", ",".join(NAMES[:2]), "--port", port, "--host-index"
    first = start("host0", *options, 0)
    start("host1", *options, 1, env=mishaps.env())
    first.ends(0)
    assert first.faults("silence", node="isle-0/0", peer="isle-0/1", detail="datagrams")
    assert not first.faults("silence", node="isle-0/3", detail="datagrams")


def test_a_silence_ends_once_the_link_has_made_up_for_it_though_it_still_loses_a_tenth():
    link, lost = _Link(), {*range(100, 200, 2), *range(200, 1000, 10)}
    for round in range(1000):
        (link.lose if round in lost else link.arrive)(round, 100)
    assert [(hole.start, hole.until) for hole in link.lossy] == [(100, 271)]
