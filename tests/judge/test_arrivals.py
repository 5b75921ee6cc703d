"""`caught` goes by the lies that arrived. In older folders, by those that surely did."""

import struct

import pytest
from judge_rigs import calm, event
from judge_spoiling import holds, inconclusive, pair
from pandas.testing import assert_frame_equal

from gridsieve.control.controller import Controller
from gridsieve.control.screened import Screened
from gridsieve.control.wire.packet import sender_of

HOSTS = [{"name": "a", "nodes": ["i/0"], "islands": ["i"]}, {"name": "b", "nodes": ["i/1"]}]
ISOLATION = f"{pair('i/1', 'i/0')} and verdict == 'hijacked'"
WEATHER = {"loss": 0.2, "spike_rate": 0.05, "spike_ms": 40, "duplicate": 0.1}


def lie(at, **keys):
    return event(at, "hijack", "i/0", attack="offset", share=0.001, **keys)


@pytest.mark.parametrize("attack", [{"attack": "constant", "share": 0.125}, {"attack": "garbage"}])
def test_the_records_have_what_left_the_network_for_a_running_controller(tmp_path, attack):
    hijack = event(30, "hijack", "i/0", until=90, every=3, **attack)
    passed = []

    def tap(round, sender, receiver, datagram):
        if len(datagram) >= 8 and f"i/{sender_of(datagram)}" == sender:
            passed.append((round + 1, sender, receiver, datagram))

    down = event(50, "crash", "i/1", until=60)
    run = calm(tmp_path / "run", hijack, down, rounds=120, network=WEATHER, options={"tap": tap})
    handed = [one for one in passed if one[0] < 120 and (one[2] != "i/1" or not 50 <= one[0] <= 60)]
    neighbors = {f"i/{at}": sorted((at + step) % 8 for step in (-2, -1, 1, 2)) for at in range(8)}
    assert {one[:3] for one in handed} == {
        (row.round, f"i/{sender}", row.node)
        for row in run.read("rounds").itertuples()
        for slot, sender in enumerate(neighbors[row.node])
        if row.delivered >> slot & 1 and (row.node, row.round) != ("i/1", 60)
    }
    arrivals = run.read("arrivals").query("to != 'i/1'")
    assert set(arrivals.sent) == set(range(30, 90, 3))
    if attack["attack"] == "constant":
        assert set(arrivals["round"] - arrivals.sent) == {1, 5}
        shares = {(*one[:3], *struct.unpack_from("<d", one[3], 32)) for one in handed}
        false = {one[:3] for one in shares if one[3] == 0.125 and one[2] != "i/1"}
        assert set(zip(arrivals["round"], arrivals.node, arrivals.to, strict=True)) == false


def test_a_lie_that_a_real_network_lost_is_not_due(tmp_path):
    """Its sender saw it leave, and no heartbeat was lost."""
    lost = {"at": 50, "until": 53, "do": "link", "links": [["i/0", "i/1"]], "loss": 1.0}
    run = calm(tmp_path / "run", lie(50, until=53), lost, rounds=120)
    run.forget(1)
    run.set("lies", "to == 'i/1'", delivered=50)
    run.info(engine="live", hosts=HOSTS)
    assert run.read("verdicts").query(ISOLATION).empty
    holds(run)


def test_and_one_that_arrived_is_due_whatever_else_was_lost(tmp_path):
    run = calm(tmp_path / "run", lie(50, until=51), rounds=120)
    way = {"receiver": 1, "sender": 0, "round": 0, "until": 120}
    run.info(engine="live", hosts=HOSTS, lossy=[way])
    run.set("verdicts", ISOLATION, verdict="suspect")
    assert run.judge().promises["caught"] == "broken"


def test_a_plain_lie_that_waited_for_a_paused_neighbor_is_due(tmp_path):
    run = calm(tmp_path / "run", lie(50, until=51), event(51, "pause", "i/1", until=90), rounds=140)
    assert list(run.read("arrivals").query("to == 'i/1'")["round"]) == [90]
    holds(run)
    run.set("verdicts", ISOLATION, verdict="suspect")
    assert run.judge().findings["caught"].violations[0].round == 109


@pytest.mark.parametrize(
    ("lossy", "lies", "status"),
    [
        ((0, 1, 0), 1, "inconclusive"),
        ((1, 0, 60), 1, "inconclusive"),
        ((1, 0, 0), 12, "held"),
        ((1, 0, 0), 13, "broken"),
    ],
    ids=["the other way", "only later", "few lies", "enough lies"],
)
def test_in_format_2_lost_heartbeats_mean_that_a_few_lies_may_be_lost(
    tmp_path, lossy, lies, status
):
    lie = event(50, "hijack", "i/0", until=50 + lies, attack="offset", share=0.001)
    run = calm(tmp_path / "run", lie, rounds=120)
    hosts = [{"name": "a", "nodes": ["i/0"], "islands": ["i"]}, {"name": "b", "nodes": ["i/1"]}]
    way = dict(zip(("receiver", "sender", "round"), lossy, strict=True), until=120)
    run.as_format_2()
    run.info(engine="live", hosts=hosts, lossy=[way])
    run.set("verdicts", f"{pair('i/1', 'i/0')} and verdict == 'hijacked'", verdict="suspect")
    assert run.judge().promises["caught"] == status


class Unheeding(Controller):
    """Nodes 0 and 1 throw each other's messages of round 50 away."""

    def receive(self, frame):
        if self.own.round != 51 or {self.site.index, sender_of(frame.dump())} != {0, 1}:
            super().receive(frame)


def in_format_2(path, *, lost):
    """A real network loses the lie and no heartbeat, or a flawed controller ignores it."""
    loss = {"at": 50, "until": 51, "do": "link", "links": [["i/0", "i/1"]], "loss": 1.0}
    if lost:
        run = calm(path, lie(50, until=51), loss, rounds=120)
        run.forget(1)
        run.set("lies", "to == 'i/1'", delivered=50)
    else:
        run = calm(path, lie(50, until=51), rounds=120, options={"build": Unheeding})
    run.as_format_2()
    run.write("rounds", run.read("rounds").drop(columns="delivered"))
    run.info(engine="live", hosts=HOSTS)
    return run


def test_in_format_2_a_lost_lie_leaves_the_tables_of_one_that_was_ignored(tmp_path):
    one, other = (in_format_2(tmp_path / str(lost), lost=lost) for lost in (True, False))
    for table in (path.stem for path in one.path.glob("*.parquet")):
        assert_frame_equal(one.read(table), other.read(table), check_dtype=False, check_exact=True)
    for run in (one, other):
        inconclusive(run, "a lie that the network lost")


def test_on_one_machine_no_lie_is_lost_without_a_trace(tmp_path):
    run = in_format_2(tmp_path / "run", lost=False)
    run.info(hosts=[{"name": "a", "nodes": ["i/0", "i/1"], "islands": ["i"]}])
    assert run.judge().promises["caught"] == "broken"


@pytest.mark.parametrize(
    ("policy", "overruns", "status"), [("own", 1, 3), ("own", 0, 0), ("screened", 1, 0)]
)
def test_a_lie_that_slow_code_may_have_kept_from_itself_is_no_pass(
    tmp_path, policy, overruns, status
):
    """A stall of its process fills its socket too, and leaves the same records."""
    lost = {"at": 50, "until": 51, "do": "link", "links": [["i/0", "i/1"]], "loss": 1.0}
    control = {"policy": type("Mine", (Screened,), {}) if policy == "own" else policy}
    run = calm(tmp_path / "run", lie(50, until=51), lost, rounds=120, control=control)
    run.forget(1)
    full = {"round": 48, "until": 54, "node": "i/1"}
    run.info(engine="live", full_sockets=[full], overruns={"i/1": overruns})
    assert run.judge().exit_code == status
