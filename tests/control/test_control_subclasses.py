"""A user's subclass is called for just what it overrides, and keeps whatever it is shown."""

import pytest
from control_rig import Rig

from gridsieve.control import screened
from gridsieve.control.message import Spare, blank_message
from gridsieve.control.screened import Screened

EACH_ROUND = "judge", "recall", "prepare", "rule", "report", "steer", "redo_setpoint"


def noting(method, called):
    def override(self, *given):
        called.add(method)
        return getattr(Screened, method)(self, *given)

    return override


@pytest.mark.parametrize("method", EACH_ROUND)
@pytest.mark.parametrize("where", ["class", "instance"])
def test_each_override_is_called(method, where):
    called = set()

    class OnTheInstance(Screened):
        def __init__(self, site, options):
            super().__init__(site, options)
            setattr(self, method, noting(method, called).__get__(self))

    in_the_class = type("Mine", (Screened,), {method: noting(method, called)})
    rig = Rig(policy=in_the_class if where == "class" else OnTheInstance).settle()
    rig.delay("ab", 3)
    assert not rig.run(5).isolations() and called == {method}


@pytest.mark.skipif(screened.__file__.endswith(".py"), reason="it is not compiled")
def test_what_it_inherits_is_not_looked_up_in_a_round():
    asked = []

    class Mine(Screened):
        def __getattribute__(self, name):
            asked.append(name)
            return super().__getattribute__(name)

    rig = Rig(policy=Mine).settle()
    asked.clear()
    rig.run(5)
    assert not asked


def values(message):
    return message.sender, message.round, message.est_share, list(message.quoted_shares)


@pytest.mark.parametrize("every", [1, 2, 7])
def test_a_message_that_it_keeps_never_changes(every):
    kept, columns = [], []

    class Keeper(Screened):
        def judge(self, own, neighbor):
            if own.round % every == 0:
                kept.extend((one, values(one)) for one in (neighbor.message, neighbor.previous))
            elif own.round % every == 4:
                columns.append((neighbor.message.quoted_shares, values(neighbor.message)[-1]))

        def steer(self, own, message):
            if own.round % every == 0:
                kept.append((message, values(message)))
            return super().steer(own, message)

    Rig(policy=Keeper).settle().run(30)
    assert len(kept) > 30 and all(values(message) == then for message, then in kept)
    assert all(list(column) == then for column, then in columns)


def test_its_fields_start_each_round_at_zero():
    found = []

    class Mine(Screened):
        def fields(self):
            return ("mine",)

        def prepare(self, own, message):
            found.append((message["mine"], message.lift, message.gate, message.est_share))
            super().prepare(own, message)
            message["mine"] = 1.0

    Rig(policy=Mine).settle().run(5)
    assert len(found) > 5 and not any(map(any, found))


def test_a_message_that_nobody_keeps_is_filled_again():
    spare = Spare(())
    spare.message = blank_message(0, ())
    spare.message.round, place = 1, id(spare.message)
    assert id(spare.take(0)) == place and spare.message.round == 1
    held = spare.message
    assert spare.take(0) is not held
