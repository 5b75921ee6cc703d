"""Where a value stands in a user's file, and the errors that point at it."""

import difflib
import os
import re
import tomllib
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from gridsieve.errors import InputError
from gridsieve.scenario import limits

T = TypeVar("T")

_vet = ContextVar[Callable[[Path], None] | None]("vet", default=None)

_TYPE_WORDS = {
    "float": "a number",
    "int": "a whole number",
    "str": "text in quotes",
    "bool": "true or false",
    "array": "a list",
    "object": "a table",
}


@dataclass(frozen=True, slots=True)
class Place:
    """A file and a key in it. ``place / "buses" / 2`` is the third bus."""

    file: str
    key: str = ""

    def __truediv__(self, step: str | int) -> "Place":
        if isinstance(step, int):
            return Place(self.file, f"{self.key}[{step}]")
        step = step if step.isprintable() else repr(step)
        joint = ": " if " " in self.key else "."  # "line 3: ohm", but "island[0].droop"
        return Place(self.file, f"{self.key}{joint}{step}" if self.key else step)

    def error(self, cause: str) -> InputError:
        return InputError(": ".join(part for part in (self.file, self.key, cause) if part))

    def unknown(self, what: str, word: str, known: Iterable[str]) -> InputError:
        """The error for a word that is none of `known`, with the nearest one that is."""
        choices = list(known)
        by_fold = {choice.casefold(): choice for choice in choices}
        cause = f"unknown {what} {shown(word)}"
        folded = word[:200].casefold()
        in_full = [choice for choice in by_fold if choice.endswith(f"/{folded}")]
        near = difflib.get_close_matches(folded, by_fold)
        if nearest := in_full or [one for one in near if what != "key" or _is_slip(folded, one)]:
            return self.error(f"{cause}; did you mean {by_fold[nearest[0]]!r}?")
        if len(choices) > 20:
            choices.sort(key=lambda choice: choice.casefold() not in near)
        more = ", ..." if len(choices) > 20 else ""
        return self.error(f"{cause}; expected one of {', '.join(choices[:20])}{more}")

    def choose(self, what: str, word: object, known: Collection[str]) -> str:
        """Return `word` if it is one of `known`."""
        if word is None:
            raise self.error(f"missing; expected one of {', '.join(known)}")
        if not isinstance(word, str) or word not in known:
            raise self.unknown(what, str(word), known)
        return word

    def at_most(self, found: int, limit: int, what: str) -> None:
        if found > limit:
            raise self.error(f"{found:,} {what}; the limit is {limit:,}")

    def convert(self, data: object, kind: type[T]) -> T:
        """Turn plain data into `kind`, or say which key is wrong and why."""
        try:
            return msgspec.convert(data, kind)
        except msgspec.ValidationError as error:
            raise self._explain(str(error), data, inspect.type_info(kind)) from None

    def _explain(self, message: str, value: Any, kind: inspect.Type) -> InputError:
        cause, _, path = message.partition(" - at `")
        place = self
        for key, index in re.findall(r"\.(\w+)|\[(\d+)\]", path):
            step = key or int(index)
            place, value = place / step, value[step]
            if isinstance(kind, inspect.StructType):
                kind = next(field.type for field in kind.fields if field.encode_name == step)
            elif isinstance(kind, inspect.ListType):
                kind = kind.item_type
            if isinstance(kind, inspect.UnionType):  # a table that may be left out
                kind = kind.types[0]
        if cause.startswith("Object contains unknown") and isinstance(kind, inspect.StructType):
            keys = [field.encode_name for field in kind.fields]
            stray: str = next(key for key in value if key not in keys)
            return (place / stray).unknown("key", stray, keys)
        if isinstance(kind, inspect.LiteralType):
            return place.unknown("value", str(value), map(str, kind.values))
        if missing := re.match(r"Object missing required field `(\w+)`", cause):
            return (place / missing[1]).error("missing")
        if cause.startswith("Expected `array`") and len(getattr(kind, "item_types", ())) == 2:
            cause = "Expected a pair, as in [a, b]"
        cause = re.sub(r"`([\w |]+)`", _in_words, cause.partition(", got ")[0])
        cause = cause.replace(f"{limits.MAGNITUDE}", f"{limits.MAGNITUDE:g}")
        return place.error(f"{cause[0].lower()}{cause[1:]}, got {shown(value)}")


def _is_slip(given: str, key: str) -> bool:
    """Whether it is that key, misspelt or cut short. `max_soc` is no way to write `initial_soc`."""

    def is_like(one: str, other: str, least: float) -> bool:
        return difflib.SequenceMatcher(None, one, other).ratio() >= least

    theirs = key.split("_")
    return is_like(given, key, 0.88) or all(
        any(is_like(word, one, 0.7) or one.startswith(word[:4]) for one in theirs)
        for word in re.split(r"[\W_]+", given)
    )


def _in_words(types: re.Match[str]) -> str:
    names = (name for name in types[1].split(" | ") if name != "null")
    return " or ".join(_TYPE_WORDS.get(name, name) for name in names)


def shown(value: object) -> str:
    """A user's value, quoted and short enough for a message."""
    text = repr(value)
    return text if len(text) <= 80 else f"{text[:77]}..."


def absolute(path: Path) -> str:
    """The file that the kernel finds there: ``..`` leaves a link's target. Other links stay."""
    parts = path.absolute().parts
    last = max((at for at, part in enumerate(parts) if part == ".."), default=0)
    return str(Path(os.path.realpath(Path(*parts[: last + 1])), *parts[last + 1 :]))


@contextmanager
def vetting(vet: Callable[[Path], None]) -> Iterator[None]:
    """In this block, `vet` may refuse each file that a scenario names, before it is read."""
    token = _vet.set(vet)
    try:
        yield
    finally:
        _vet.reset(token)


def named_file(base: Path, name: str) -> Path:
    """A file that a scenario names. Somebody else's may name a pipe or a device that never ends."""
    if vet := _vet.get():
        vet(base / name)
    if os.path.exists(path := base / name) and not (path.is_file() or path.is_dir()):
        raise Place(str(path)).error("a pipe or a device, not a file")
    return path


def read_bytes(path: Path) -> bytes:
    place = Place(str(path))
    try:
        with path.open("rb") as file:
            size = os.fstat(file.fileno()).st_size
            limit = limits.FILE_BYTES if size else limits.STREAM_BYTES
            content = b"" if size > limit else file.read((size or limit) + 1)
    except (OSError, ValueError) as error:
        raise place.error(f"cannot be read: {getattr(error, 'strerror', error)}") from None
    if max(size, len(content)) > limit:
        raise place.error(f"larger than the limit of {limit // 2**20:,} MiB")
    return content


def read_text(path: Path) -> str:
    return decoded(read_bytes(path), Place(str(path)))


def decoded(content: bytes, place: Place) -> str:
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        cause = 'not UTF-8 text; save it as UTF-8, which a spreadsheet calls "CSV UTF-8"'
        raise Place(place.file, f"line {line}").error(cause) from None


def parse_toml(text: str, place: Place) -> dict[str, Any]:
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        cause = f"not valid TOML: {error}"
        # Quoted, a line shows its no-break spaces, and its backslashes and curly quotes stand out.
        if at := re.search(r"\(at line (\d+)", cause):
            cause += ": " + shown(text.split("\n")[int(at[1]) - 1].rstrip("\r"))
        raise place.error(cause) from None
