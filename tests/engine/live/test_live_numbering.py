"""Injected events give one scenario and the same orders to workers, in any order of arrival."""

from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.engine.live.injection import Checker
from gridsieve.engine.live.orders import Numbering
from gridsieve.errors import InputError
from gridsieve.records.agenda import Agenda
from gridsieve.records.orders import EventId, Injected
from gridsieve.scenario.model import Event

NODES = [f"a/{number}" for number in range(4)]
ISLAND = 'rounds = 90000\n[[island]]\nname = "a"\ncontrollers = 8\n'
PLANNED = [Event(at=5, do="hijack", attack="random", nodes=NODES[:3]), Event(at=7, do="load")]


def concurrent(random):
    """Each as if no host knew of another's, and many in one round."""
    return [
        Injected(
            EventId(1 + number // 3, number % 3, 0),
            Event(
                at=10 * random.randint(1, 6),
                do=random.choice(["hijack", "reinstate", "reinstate", "load"]),
                nodes=random.sample(NODES, random.randint(1, 3)),
            ),
        )
        for number in range(12)
    ]


@pytest.mark.parametrize("seed", range(100))
def test_the_order_of_arrival_changes_neither_the_list_nor_what_the_workers_have(seed):
    random, whole = Random(seed), Agenda(PLANNED)
    whole.add(events := concurrent(random))
    random.shuffle(events)
    agenda, numbering = Agenda(PLANNED), Numbering(PLANNED)
    had = {number: (number, event) for number, event in enumerate(PLANNED)}
    for injected in events:
        agenda.add([injected])
        numbered, amendments = numbering.add(injected)
        assert numbered[0].name.source == injected.id and numbered[0].number == len(had)
        for number, rank, event in amendments:  # a worker takes only a new end for a known number
            had[number] = rank, replace(had.get(number, (0, event))[1], until=event.until)
    for part in ("events", "names", "indexes", "orders", "cuts", "ranks"):
        assert getattr(agenda, part) == getattr(whole, part)

    def outline(ranked):
        return sorted((e.at, e.do, e.nodes, e.until or 0) for _, e in ranked if e.until != e.at)

    assert outline(had.values()) == outline(enumerate(whole.events))
    loads = [event for _, event in sorted(had.values(), key=lambda one: one[0])]
    assert [e for e in loads if e.do == "load"] == [e for e in whole.events if e.do == "load"]
    for order in (event for event in whole.events if event.do == "reinstate"):
        lasting = (e for e in whole.events if e.do == "hijack" and e.active(order.at))
        assert not any({*e.nodes} & {*order.nodes} for e in lasting if e.at < order.at)


def tables(random):
    lasting = ['do = "trip"', 'do = "cut"', 'do = "hijack", attack = "random"']
    while True:
        keys = random.choice(
            [
                f'do = "load", scale = {random.choice([0.5, 1, 3, 9, 20])}',
                f'do = "limit", max_kw = {random.randint(5, 50)}',
                'do = "hijack", attack = "random"',
                'do = "reinstate"',
                f"{random.choice(lasting)}, for = {random.randint(1, 60)}",
            ]
        )
        yield f"{{{keys}, nodes = {random.sample(NODES, random.randint(1, 2))}}}"


@pytest.mark.parametrize("seed", range(5))
def test_events_that_are_over_change_no_check_and_cost_nothing(seed):
    model, random, at, refused = scenarios.loads(ISLAND), Random(seed), 50, 0
    forgetful, thorough, numbering = Checker(model), Checker(model), Numbering([])
    for counter, table in zip(range(300), tables(random), strict=False):
        at += random.choice([0, 3, 20])
        forgetful.forget_before(at - 50, {model.islands[0].name})
        outcomes = []
        for checker in forgetful, thorough:
            with suppress(InputError):
                outcomes.append(checker.check(table, at))
        refused += not outcomes
        if outcomes:
            event, same = outcomes
            at, injected = event.at, Injected(EventId(counter, 0, 0), event)
            assert event == same and numbering.add(injected)[0][0].number == len(model.events)
            model = scenarios.extended(model, event)
            for checker in forgetful, thorough:
                checker.add([injected])
        assert len(forgetful._relevant) < 60
    assert forgetful.agenda.events == model.events and len(model.events) > 200 and refused
