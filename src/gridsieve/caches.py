"""What a function of ``functools.cache`` or ``lru_cache`` remembers. Python has no call for it."""

import functools
import gc
from types import CodeType, FunctionType
from typing import Any

CACHED = type(functools.cache(print))

Entry = tuple[tuple[Any, ...], dict[str, Any], object]  # a call's arguments, keywords and result


def can_be_filled(cached: object) -> bool:
    return isinstance(cached, CACHED) and isinstance(cached.__wrapped__, FunctionType)


def entries(cached: Any) -> list[Entry]:
    """Each result is asked of the cache, so none of the user's code runs."""
    tables = [one for one in gc.get_referents(cached) if type(one) is dict]
    *_, keys = (table for table in tables if table is not vars(cached))
    calls = [_call(key, cached.cache_parameters()["typed"]) for key in keys]
    return [(given, named, cached(*given, **named)) for given, named in calls]


def fill(cached: Any, wanted: Any) -> None:
    """In place, as other modules may hold the function. Its own code is set aside meanwhile."""
    function = cached.__wrapped__
    code, defaults = function.__code__, function.__kwdefaults__
    cached.cache_clear()
    function.__code__ = _telling(len(code.co_freevars))
    try:
        for given, named, result in wanted:
            function.__kwdefaults__ = {"_told_result": result}
            cached(*given, **named)
    finally:
        function.__code__, function.__kwdefaults__ = code, defaults


def _call(key: Any, typed: bool) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A key is a lone word or number; or the arguments, a mark, the keywords, and the types."""
    if type(key) is not tuple:
        return (key,), {}
    mark = next((at for at, one in enumerate(key) if one is _keyword_mark()), None)
    if mark is None:
        return key[: len(key) // (1 + typed)], {}
    count = (len(key) - 1 - mark * (1 + typed)) // (2 + typed)
    named = key[mark + 1 :][: 2 * count]
    return key[:mark], dict(zip(named[::2], named[1::2], strict=True))


@functools.cache
def _keyword_mark() -> object:
    return next(one for one in gc.get_referents(functools.cache(print)) if type(one) is object)


def _telling(cells: int) -> CodeType:
    """A function takes only code that has as many free variables as its closure has cells."""
    names = "".join(f"cell{at}, " for at in range(cells))
    outer = eval(f"lambda {names}: lambda *_, _told_result, **__: (_told_result, {names})[0]")
    code: CodeType = outer(*range(cells)).__code__
    return code
