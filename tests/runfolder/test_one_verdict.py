"""However the hosts are cut apart, no run gets both `held` and `broken`."""

import math
from contextlib import ExitStack, closing
from threading import Event
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from follow_rigs import as_live, frames_of
from log_rigs import save
from machine_share import free_port

from gridsieve import judge
from gridsieve import scenario as scenarios
from gridsieve.engine.cluster.client import Caller, Pool
from gridsieve.engine.cluster.collector import Collector
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.loop import Loop
from gridsieve.engine.cluster.messages import (
    Done,
    Leave,
    Obey,
    Refused,
    Status,
    Welcome,
)
from gridsieve.engine.cluster.server import Server
from gridsieve.engine.live.concluding import give_verdict
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.launcher import gathering
from gridsieve.engine.live.orderbook import Offer
from gridsieve.engine.verdicts import Verdicts
from gridsieve.gathering.gather import gather
from gridsieve.records.info import Rival
from gridsieve.records.mark import Mark
from gridsieve.records.orders import Stop
from gridsieve.system.interrupts import Interrupts

ISLANDS = [{"name": f"isle-{at}", "controllers": 4, "degree": 3} for at in range(3)]
PLAN = scenarios.from_dict({"rounds": 400, "island": ISLANDS})


@pytest.fixture(scope="module")
def segments(tmp_path_factory):
    return as_live(frames_of(PLAN, tmp_path_factory.mktemp("run")), PLAN)


def verdict_of(side, cut, rival, segments, out, islands=None, plan=PLAN):
    """By the hosts on one side, which have the others' logs up to the cut."""
    save(out, [one for one in segments if one.key.host in side or one.rounds <= cut])
    verdicts = Verdicts(workers=1, islands=islands)
    verdicts.rival = lambda: rival
    with gathering(out, verdicts):
        give_verdict(out, plan, {}, verdicts, pytest.fail)
    return verdicts.on(out)


@pytest.mark.parametrize(("side", "lacking"), [({0}, "h1, h2"), ({1, 2}, "h0")])
def test_no_side_holds_a_run_whose_end_only_the_other_has(segments, tmp_path, side, lacking):
    verdict = verdict_of(side, 300, Rival.MAY_KNOW_MORE, segments, tmp_path)
    assert verdict.status == "inconclusive" and verdict == judge.judge(tmp_path)
    assert [f"records of {lacking} are not" in line for line in verdict.inconclusive] == [True]
    gather(tmp_path, sync=False)
    assert judge.judge(tmp_path).status == "held"


def test_nor_does_it_without_the_long_tables(segments, tmp_path):
    verdict = verdict_of({0}, 300, Rival.MAY_KNOW_MORE, segments, tmp_path, islands=[])
    assert verdict.status == "inconclusive"


@pytest.mark.parametrize(
    ("rival", "status"), [(Rival.MAY_KNOW_MORE, "broken"), (Rival.MAY_DECIDE, "inconclusive")]
)
def test_a_side_that_another_may_outvote_only_names_its_break(tmp_path, rival, status):
    overload = {"at": 50, "do": "load", "island": "isle-0", "scale": 2.6}
    plan = scenarios.from_dict({"rounds": 400, "island": ISLANDS, "event": [overload]})
    (out := tmp_path / "out").mkdir()
    logged = as_live(frames_of(plan, tmp_path / "virtual"), plan)
    verdict = verdict_of({0}, 300, rival, logged, out, plan=plan)
    assert verdict.status == status and verdict == judge.judge(out)
    assert any("safe failed" in line for line in verdict.inconclusive) == (status != "broken")
    gather(out, sync=False)
    assert judge.judge(out).status == "broken"


@pytest.mark.parametrize(("cut", "rival"), [(400, Rival.MAY_DECIDE), (300, Rival.NONE)])
def test_a_side_that_has_every_end_or_no_rival_holds_it(segments, tmp_path, cut, rival):
    verdict = verdict_of({0, 1}, cut, rival, segments, tmp_path)
    assert verdict.status == "held" and verdict == judge.judge(tmp_path)


@pytest.mark.parametrize(
    ("count", "claims"),  # in turn: who claims, which hosts it reaches, and whether it wins
    [
        (2, [(1, [], False), (0, [], False)]),
        (2, [(0, [1], True), (1, [], False)]),
        (3, [(0, [], False), (1, [2], True)]),
        (3, [(0, [2], True), (1, [2], False)]),
        (3, [(0, [1], True), (1, [2], False)]),
        (3, [(1, [2], True), (0, [1, 2], False)]),
        (4, [(1, [2], False), (0, [3], False)]),
        (4, [(0, [2, 3], True), (1, [2, 3], False)]),
        (5, [(0, [1], False), (1, [2, 3], False), (1, [2, 3, 4], True), (0, [1, 2, 3, 4], False)]),
        (5, [(1, [2, 3], True), (2, [3, 4], True), (0, [3, 4], False)]),
    ],
)
def test_host_0_and_a_stand_in_never_both_win_the_vote(tmp_path, count, claims):
    names, port, ways = [f"127.0.0.{1 + at}" for at in range(count)], free_port(), set()

    def answering(here):
        async def answer(hello, request):
            return Welcome(position=math.inf) if (hello.host, here) in ways else Refused("cut off")

        return answer

    with ExitStack() as exits:
        loop = exits.enter_context(closing(Loop()))
        held = exits.enter_context(closing(HostLog(tmp_path, 0)))
        callers = [
            Caller(Hosts(names, at, port=port), names, b"secret", "digest", Mark(run="a run"))
            for at in range(count)
        ]
        servers = [
            exits.enter_context(closing(Server(loop, caller, held, answering(at))))
            for at, caller in enumerate(callers)
        ]
        deciders = 0
        for host, reached, wins in claims:
            ways |= {(host, other) for other in reached}
            with closing(Collector(loop, callers[host], held, lambda: None, True)) as collector:
                assert collector.await_ends(Interrupts()) == reached
                assert collector.wins_vote(servers[host]) == wins
                deciders += collector.share_of_votes(servers[host], alone=True) > 1 / 2
        assert deciders == any(wins for *_, wins in claims)


@pytest.mark.parametrize("position", [5.0, math.inf])
def test_a_host_that_had_left_gets_its_vote_back_while_host_0_still_runs(tmp_path, position):
    async def answer(hello, request):
        return Welcome(position=position)

    names, port = ["127.0.0.1", "127.0.0.2"], free_port()
    first, second = (
        Caller(Hosts(names, at, port=port), names, b"secret", "digest", Mark(run="a run"))
        for at in (0, 1)
    )
    with ExitStack() as exits:
        loop = exits.enter_context(closing(Loop()))
        held = exits.enter_context(closing(HostLog(tmp_path, 0)))
        back = exits.enter_context(closing(Server(loop, second, held, answer)))
        asking = loop.start(back.take_back_vote())
        assert not loop.run(back.votes_for(1))
        exits.enter_context(closing(Server(loop, first, held, answer)))
        asking.result()
        assert loop.run(back.votes_for(1)) == (position < math.inf)


@pytest.fixture
def machines(tmp_path):
    """Two hosts, whose names lead to the addresses that were last started."""
    named, port = ["127.0.0.1", "127.0.0.2"], free_port()

    async def answer(hello, request):
        return request if isinstance(request, Obey) else Welcome(position=math.inf)

    def start(host, address):
        named[host] = address
        caller = Caller(Hosts(["a", "b"], host, port=port), [*named], b"s", "d", Mark(run="a run"))
        moved = Event()
        server = Server(loop, caller, held, answer, lambda *_: moved.set())
        exits.callback(server.close)
        pool = Pool(loop, caller)

        def wins():
            with closing(Collector(loop, caller, held, lambda: None, True)) as collector:
                return collector.wins_vote(server)

        def ask(*words):
            return loop.run(pool.ask(1 - host, *words))

        return SimpleNamespace(server=server, moved=moved, ask=ask, wins=wins)

    with ExitStack() as exits:
        exits.enter_context(patch.object(Hosts, "current_address_of", lambda _, at: named[at]))
        loop = exits.enter_context(closing(Loop()))
        held = exits.enter_context(closing(HostLog(tmp_path, 0)))
        yield start


def replaced(machines):
    first, old = machines(0, "127.0.0.1"), machines(1, "127.0.0.2")
    (new := machines(1, "127.0.0.3")).ask(Status(terms=True), Welcome)
    assert first.moved.wait(60)
    return first, old, new


def test_a_machine_that_was_replaced_gives_no_vote(machines):
    first, old, new = replaced(machines)
    for machine, left in (old, set()), (new, {1}):
        machine.ask(Leave(), Done)
        machine.ask(Status(), Welcome)
        assert first.server.left == left


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a stop names no start")
def test_nor_does_it_stop_the_run(machines):
    _, old, _ = replaced(machines)
    with pytest.raises(ConnectionError):
        old.ask(Obey(Offer(stop=Stop(9, "asked"))), Obey)


def test_host_0_and_its_replacement_never_both_win_the_vote(machines):
    assert not (machines(0, "127.0.0.1").wins() and machines(0, "127.0.0.3").wins())


TWO_WORLDS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it has left")


@pytest.mark.parametrize("rejoins", [False, pytest.param(True, marks=TWO_WORLDS)])
def test_a_host_that_has_left_backs_host_0_unless_it_joins_a_replacement(machines, rejoins):
    """The old machine hears the same in both worlds. A replacement would have every log's end."""
    old, guest = machines(0, "127.0.0.1"), machines(1, "127.0.0.2")
    guest.ask(Leave(), Done)
    guest.ask(Status(), Welcome)
    if rejoins:
        machines(0, "127.0.0.3")
        machines(1, "127.0.0.4").ask(Status(terms=True), Welcome)
    assert old.wins()
    if rejoins:
        pytest.fail("it decides beside its replacement")
