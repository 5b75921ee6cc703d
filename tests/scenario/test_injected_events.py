"""An injected event leaves a scenario that a file could have held."""

from random import Random

import pytest

from gridsieve import scenario as scenarios
from gridsieve.errors import InputError

ISLAND = 'rounds = 5000\n[[island]]\nname = "a"\ncontrollers = 8\n'
LIE = 'do = "hijack", attack = "offset", share = 0.1'
REINSTATE = 'do = "reinstate"'


def planned(*events: str):
    listed = ", ".join(f"{{{event}}}" for event in events)
    return scenarios.loads(f"event = [{listed}]\n{ISLAND}")


def inject(scenario, table: str, at: int):
    event = scenarios.read_event(f"{{{table}}}", scenario, at)
    return scenarios.extended(scenario, event), event


def lying(scenario, round: int) -> list[str]:
    hijacks = [one for one in scenario.events if one.do == "hijack" and one.active(round)]
    return sorted(node for one in hijacks for node in one.nodes)


def test_a_scheduled_reinstatement_ends_an_injected_hijack():
    scenario = planned('at = 500, do = "reinstate", nodes = ["a/3"]')
    assert inject(scenario, f'{LIE}, nodes = ["a/3"]', 250)[1].until == 500
    assert inject(scenario, f'{LIE}, nodes = ["a/3"]', 500)[1].at == 501
    assert inject(scenario, f'{LIE}, nodes = ["a/3"], for = 30', 495)[1].until == 531
    for keys in ('nodes = ["a/3"], until = 600', 'nodes = ["a/3", "a/4"]'):
        with pytest.raises(InputError, match="'a/3' is still hijacked in round 500"):
            inject(scenario, f"{LIE}, {keys}", 250)


def test_two_liars_of_one_hijack_are_reinstated_at_once():
    scenario = planned(f'at = 10, {LIE}, nodes = ["a/1", "a/2", "a/5"]')
    scenario, first = inject(scenario, 'do = "reinstate", nodes = ["a/1"]', 72)
    scenario, second = inject(scenario, 'do = "reinstate", nodes = ["a/2"]', 72)
    assert (first.at, second.at) == (72, 84)
    assert [lying(scenario, at) for at in (72, 84)] == [["a/2", "a/5"], ["a/5"]]


@pytest.mark.parametrize("seed", range(20))
def test_any_accepted_sequence_reads_back_as_a_file(seed):
    random, at, confirmed = Random(seed), 50, {}

    def table():
        nodes = [f"a/{node}" for node in random.sample(range(3), random.randint(1, 3))]
        return f"{random.choice([LIE, REINSTATE])}, nodes = {nodes}"

    scenario = planned(
        f'at = 60, until = 200, {LIE}, nodes = ["a/0", "a/1"]',
        f'at = 200, {REINSTATE}, nodes = ["a/1"]',
    )
    for _ in range(40):
        at += random.choice([0, 0, 1, 10])
        try:
            after, event = inject(scenario, table(), at)
        except InputError:
            continue
        confirmed[len(scenario.events)], scenario, at = event, after, event.at
        assert scenarios.loads(scenarios.dumps(scenario)).events == scenario.events
    assert len(confirmed) > 20
    for number, event in confirmed.items():
        kept = scenario.events[number]
        assert (kept.at, kept.do, kept.nodes) == (event.at, event.do, event.nodes)


@pytest.mark.parametrize("at", range(100, 110))
def test_a_reinstatement_fits_between_two_short_bursts(at):
    scenario = planned(f'at = 50, {LIE}, nodes = ["a/1"], period = 10, duty = 0.8')
    assert inject(scenario, f'{REINSTATE}, nodes = ["a/1"]', at)[1].at == max(at, 108)


def test_a_reinstatement_is_refused_if_bursts_leave_it_no_round():
    cycles = (f'at = {at}, {LIE}, nodes = ["a/{at}"], period = 10' for at in (1, 6))
    with pytest.raises(InputError, match="too often"):
        inject(planned(*cycles), f'{REINSTATE}, nodes = ["a/1", "a/6"]', 100)
