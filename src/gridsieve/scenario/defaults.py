"""Leaving out of a table what need not be said."""

from collections.abc import Mapping
from functools import cache
from typing import Any

from msgspec import Struct, structs


def without_defaults(table: Mapping[str, Any], kind: type[Struct]) -> dict[str, Any]:
    """A table less the keys that say nothing.

    ``omit_defaults`` goes by identity, so it misses the defaults of a copied or unpickled struct.
    """
    defaults = _defaults(kind)
    return {key: value for key, value in table.items() if defaults.get(key, ...) != value}


@cache
def _defaults(kind: type[Struct]) -> dict[str, Any]:
    return {field.encode_name: field.default for field in structs.fields(kind)}
