"""Injected events keep their indexes, and are checked as they would be in a file."""

from contextlib import suppress
from random import Random

import pytest

from gridsieve import scenario as scenarios
from gridsieve.engine.live.injection import Checker
from gridsieve.errors import InputError

NODES = [f"a/{number}" for number in range(4)]
ISLAND = 'rounds = 90000\n[[island]]\nname = "a"\ncontrollers = 8\n'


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
    forgetful, thorough = Checker(model), Checker(model)
    for _, table in zip(range(300), tables(random), strict=False):
        at += random.choice([0, 3, 20])
        forgetful.forget_before(at - 50, {model.islands[0].name})
        outcomes = []
        for checker in forgetful, thorough:
            with suppress(InputError):
                outcomes.append(checker.check(table, at))
        refused += not outcomes
        if outcomes:
            event, same = outcomes
            assert event == same
            for checker in forgetful, thorough:
                checker.add(event)
                assert checker.agenda.orders[-1] == len(model.events)
            at, model = event.at, scenarios.extended(model, event)
        assert len(forgetful._relevant) < 60
    assert forgetful.agenda.events == model.events and len(model.events) > 200 and refused
