"""A policy's methods are those that it has at each call."""

import pytest

import gridsieve
from gridsieve.control.neighbor import FAULTY, Finding
from gridsieve.control.screened import Screened


def doubt(*_):
    return Finding(FAULTY, "from now on")


@pytest.mark.parametrize("place", ["instance", "class", "another class"])
def test_a_method_that_a_policy_replaces_later_is_called(place):
    class Changing(Screened):
        def steer(self, own, message):
            if own.round == 60 and self.site.index == 0:
                if place == "another class":
                    self.__class__ = type("Later", (Changing,), {"judge": doubt})
                else:
                    (self if place == "instance" else Changing).judge = doubt
            return super().steer(own, message)

    scenario = gridsieve.build({"rounds": 70, "island": [{"controllers": 4}]}, policy=Changing)
    marks = gridsieve.run(scenario, engine="virtual", report=False).frame("verdicts")
    late = marks.query("reason == 'from now on' and observer.str.endswith('/0')")
    assert len(late) == 3 and late["round"].min() == 61
