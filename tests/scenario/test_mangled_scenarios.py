"""Whatever stands at whichever key, the result is a scenario or an InputError."""

import datetime
import tomllib
from collections.abc import Iterator

import pytest

from gridsieve import scenario
from gridsieve.errors import InputError

ODD_VALUES = [
    *(0, -1, 1, 10**30, 1e-300, 1e12, 0.5, float("nan"), float("-inf"), True),
    *("", "*", "[", "a/b", "x.py:", "\0.csv", "\0.py:A", "a" * 5000, datetime.date(2026, 1, 1)),
    *([], [[]], [1, 2], ["a", "b"], [{}], {}, {"a": 1}),
]


def paths(value: object, path: str = "") -> Iterator[str]:
    if path:
        yield path[1:]
    if isinstance(value, dict | list):
        for step, item in value.items() if isinstance(value, dict) else enumerate(value[:2]):
            yield from paths(item, f"{path}.{step}")


DATA = tomllib.loads(scenario.starter())
DATA["event"] = DATA["event"][::2]
EXTRA = [
    *(f"island.0.{key}" for key in ("volts", "load", "passive", "shape", "rating_spread", "buses")),
    *(f"event.0.{key}" for key in ("until", "every", "options", "links", "island", "disk")),
    *("name", "profile", "control.options", "sensors", "sensors.line_error"),
]


@pytest.mark.parametrize("path", [*paths(DATA), *EXTRA])
def test_no_value_causes_a_traceback(path):
    refused = 0
    for value in ODD_VALUES:
        try:
            built = scenario.from_dict(DATA, overrides={path: value})
        except InputError as error:
            assert "\n" not in str(error)
            refused += 1
        else:
            assert scenario.loads(scenario.dumps(built)) == built, value
    assert refused >= 10
