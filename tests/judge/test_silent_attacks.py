"""A user's attack that withholds messages has been tested, but has told no lie."""

import pytest
from judge_rigs import calm, event
from judge_spoiling import holds, inconclusive

ATTACK = """
from gridsieve.attacks import Attack

class Mine(Attack):
    def tamper(self, slot, packet):
        {}
"""


@pytest.fixture
def attacked(tmp_path):
    def run(tamper):
        (tmp_path / "mine.py").write_text(ATTACK.format(tamper))
        hijack = event(250, "hijack", "i/2", until=350, attack=f"{tmp_path / 'mine.py'}:Mine")
        return calm(tmp_path / "run", hijack)

    return run


def test_one_that_sends_empty_datagrams_gets_a_verdict(attacked):
    holds(attacked("return [b''] if slot % 2 else None"))


def test_so_does_one_that_sends_nothing(attacked):
    run = attacked("return [] if slot % 2 else None")
    holds(run)
    assert not run.judge().liars


def test_one_that_does_nothing_has_tested_nothing(attacked):
    inconclusive(attacked("return None"), "never sent a false value")


def test_one_that_is_silent_before_it_lies_is_timed_from_its_lie(attacked):
    run = attacked("return [] if self.round < 300 else [self.seal(slot, b'false')]")
    assert [liar.first_lie for liar in run.judge().liars] == [300]
