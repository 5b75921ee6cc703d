"""A cached property that a fork can use, whatever its parent's other threads were doing."""

import functools
import os
from collections.abc import Callable
from threading import RLock
from typing import Any, TypeVar

Value = TypeVar("Value")

_properties: list[object] = []


def cached_property(function: Callable[[Any], Value]) -> functools.cached_property[Value]:
    _properties.append(made := functools.cached_property(function))
    return made


def _renew_locks() -> None:
    """Python 3.11 gives each a lock for all instances, whose holder may not exist in the fork."""
    for one in _properties:
        vars(one)["lock"] = RLock()


os.register_at_fork(after_in_child=_renew_locks)
