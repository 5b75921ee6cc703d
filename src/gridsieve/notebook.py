"""What a notebook needs: folders that nobody has to name, and plug-ins that have no file."""

import hashlib
import re
import sys
import tempfile
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import Any

from gridsieve.errors import InputError


@cache
def _session() -> tempfile.TemporaryDirectory[str]:
    return tempfile.TemporaryDirectory(prefix="gridsieve-", ignore_cleanup_errors=True)


def folder(given: str | Path | None) -> Path:
    """The folder that was asked for, or else a new one that lasts until Python exits."""
    if given is not None:
        return Path(given).expanduser()
    return Path(tempfile.mkdtemp(prefix="run-", dir=_session().name))


def plain(value: Any) -> Any:
    """What a scenario's file would hold in place of a class, a path or one of NumPy's values."""
    if isinstance(value, type):
        return _as_file(value)
    if isinstance(value, Path):
        return str(value)
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"a scenario cannot hold {value!r}")


def with_files(value: Any) -> Any:
    """The same tables, with each class in them replaced by ``file.py:Class``."""
    if isinstance(value, Mapping):
        return {key: with_files(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [with_files(item) for item in value]
    return _as_file(value) if isinstance(value, type) else value


def without_file(text: str) -> str:
    """The text with each such class under its own name again."""
    return re.sub(r'[^\s"]*/gridsieve-[^/]*/cell-[0-9a-f]{16}\.py:', "", text)


def _as_file(plug_in: type) -> str:
    """Write a plug-in file that holds the class as it is now, with the globals that it uses.

    A file is the one form that reaches controllers in other processes and on other machines.
    """
    import cloudpickle  # type: ignore[import-untyped]

    try:
        pickled = cloudpickle.dumps(plug_in)
    except Exception as error:
        cause = f"it cannot be sent to the controllers: {error}"
        raise InputError(f"plug-in {plug_in.__name__}: {cause}") from None
    source = (
        "import pickle, sys\n"
        f"sys.path += [path for path in {[str(Path(path).resolve()) for path in sys.path]!r}"
        " if path not in sys.path]\n"
        f"{plug_in.__name__} = pickle.loads({pickled!r})\n"
    ).encode()
    path = Path(_session().name, f"cell-{hashlib.sha256(source).hexdigest()[:16]}.py")
    if not path.exists():
        path.write_bytes(source)
    return f"{path}:{plug_in.__name__}"
