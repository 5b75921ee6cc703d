"""Which runs a sweep consists of: every combination of the varied values, with every seed."""

import hashlib
import itertools
import math
import os
import shlex
import tomllib
from collections.abc import Callable, Iterable, Mapping
from numbers import Integral
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import msgspec

from gridsieve import api, plugins
from gridsieve import scenario as scenarios
from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins.copy import OUTPUT
from gridsieve.plugins.named import Role, words_in
from gridsieve.plugins.originals import digest_of
from gridsieve.runner.precheck import precheck
from gridsieve.scenario import Scenario, classes, limits, settings
from gridsieve.scenario.files import plain
from gridsieve.scenario.model import Settings
from gridsieve.scenario.overrides import outermost_first
from gridsieve.scenario.place import read_bytes, read_text
from gridsieve.system.version import build

FORMAT = 3
MOST_VARIANTS = 1_000
MOST_RUNS = 1_000_000

_SEEDS_TRIED = 10
_USERS_KEYS = {"options", "plant_options", "plant", "program", "files"}


class Cell(NamedTuple):
    variant: int
    seed: int


class Identity(msgspec.Struct):
    """``sweep.json``. Results may be taken over only by a sweep that has the same."""

    format: int
    version: str
    vary: list[tuple[str, list[str]]]
    first_seed: int
    inputs_sha256: str
    session: str = ""  # if it has a class: of the Python process that began it


class SweepPlan:
    """Making one checks every variant, so that a wrong value is refused before anything runs.

    It also fills the copy of the user's files that is in use, and so needs `plugins.hosting`.
    """

    def __init__(
        self,
        source: api.Source,
        seeds: int,
        vary: Mapping[str, Iterable[object]],
        overrides: Mapping[str, object],
        notify: Callable[[str], None],
        local: bool = True,
    ) -> None:
        self.vary = {key: _choices(key, values) for key, values in vary.items()}
        _check_size(seeds, self.vary, overrides)
        self.variants = [
            dict(zip(self.vary, values, strict=True))
            for values in itertools.product(*self.vary.values())
        ]
        self._overrides = {key: _plain(key, value) for key, value in overrides.items()}
        self._inputs = _Inputs(source, [self._overrides, self.vary])
        self._source = source if isinstance(source, str | Path) else self._inputs.tables
        self.with_classes: set[int] = set()  # variants
        notes: list[str] = []
        for index in sorted(range(len(self.variants)), key=self._plug_ins_of):
            scenario = self._first_that_runs(self.variants[index], seeds, notes.append)
            if plugins.needs_fork(scenario):
                self.with_classes.add(index)
                if not local:
                    _refuse_class(scenario)
        for note in dict.fromkeys(notes):
            notify(note)
        self._inputs.check()
        if copy := plugins.current():
            code = copy.digests(Role.CODE, Role.LISTED)
            self._inputs.mix(ascii({name: one for name, one in code.items() if one != OUTPUT}))
        self.name = scenario.name
        first = self._first_seed
        self.seeds = range(first, first + seeds)
        if self.seeds[-1] > limits.SEED:
            raise InputError(f"--seeds {seeds} from {first} passes the last seed, {limits.SEED}")
        spelled = [(key, _spell(values)) for key, values in self.vary.items()]
        session = classes.SESSION if self.with_classes else ""
        self.identity = Identity(FORMAT, build(), spelled, first, self._inputs.sha256, session)

    def _plug_ins_of(self, variant: int) -> list[str]:
        """To order the work by, since each change of files costs a worker a new process."""
        return [word for word in words_in(self.variants[variant]) if ".py:" in word]

    @property
    def _first_seed(self) -> Any:
        return self._overrides.get("seed", self._inputs.tables.get("seed", Settings().seed))

    @property
    def _is_file(self) -> bool:
        return isinstance(self._source, str | Path)

    def cells(self) -> list[Cell]:
        """Seed by seed, so that variants with the same plug-ins' files advance together."""
        variants = sorted(range(len(self.variants)), key=self._plug_ins_of)
        groups = [list(group) for _, group in itertools.groupby(variants, self._plug_ins_of)]
        return [Cell(index, seed) for group in groups for seed in self.seeds for index in group]

    def columns(self) -> dict[str, list[Any]]:
        """Each varied key's value by variant: as numbers if all of them are, else as text."""
        columns = {}
        for key, choices in self.vary.items():
            values: list[Any] = [variant[key] for variant in self.variants]
            numeric = all(type(value) in (int, float) and abs(value) < 2**53 for value in values)
            names = _spell(choices)
            columns[key] = values if numeric else [names[choices.index(one)] for one in values]
        return columns

    def scenario(self, cell: Cell) -> Scenario:
        try:
            return self._load(self.variants[cell.variant] | {"seed": cell.seed})
        finally:
            self._inputs.check()

    def replay(self, cell: Cell) -> str | None:
        """The command that makes this run again, and keeps its folder."""
        if not self._is_file or cell.variant in self.with_classes:
            return None
        source = os.path.expanduser(str(self._source))  # once quoted, a shell would not
        source = f"./{source}" if source.startswith("-") else source
        words = ["gridsieve", "run", source, "--engine", "virtual"]
        for key, value in outermost_first(self._overrides | self.variants[cell.variant]).items():
            if key != "seed":
                words += ["--set", f"{key}={settings.spell(value)}"]
        out = f"runs/replay-{cell.variant}-{cell.seed}"
        return shlex.join([*words, "--seed", str(cell.seed), "--out", out])

    def _load(
        self, changes: Mapping[str, object], notify: Callable[[str], None] | None = None
    ) -> Scenario:
        ordered = outermost_first({**self._overrides, **changes})
        return api.resolve(self._source, overrides=ordered, notify=notify)

    def _first_that_runs(
        self, variant: Mapping[str, object], seeds: int, notify: Callable[[str], None]
    ) -> Scenario:
        """One seed may draw a grid that cannot be run. If several do, the input is wrong."""
        errors = []
        for step in range(min(seeds, _SEEDS_TRIED) if type(self._first_seed) is int else 1):
            try:
                seed = {"seed": self._first_seed + step} if step else {}
                scenario = self._load({**variant, **seed}, notify)
                name = str(self._source) if self._is_file else scenario.name
                precheck(scenario, name, plug_ins=True)
                return scenario
            except InputError as error:
                errors.append(error)
        raise errors[0]


class _Inputs:
    """The scenario as the user wrote it, the options, and the tables that these name.

    A digest of the first seed's runs would miss a change in what other seeds draw.
    """

    def __init__(self, source: api.Source, options: object) -> None:
        self.tables: Mapping[str, Any]
        folders, self._files = [Path.cwd()], {}
        if isinstance(source, str | Path):
            path = scenarios.locate(source)
            self._files[path] = _version(path)
            folders.insert(0, path.parent)
            try:
                self.tables = tomllib.loads(read_text(path))
            except (ValueError, RecursionError):
                self.tables = {}  # loading it says what is wrong
        else:
            tables = scenarios.to_dict(source) if isinstance(source, Scenario) else source
            self.tables = _plain("scenario", tables)
        given = [self.tables, options]
        digest = hashlib.sha256(classes.by_name(repr(given)).encode())
        for word in dict.fromkeys(words_in(_less_users_code(given))):
            for path in dict.fromkeys(folder / os.path.expanduser(word) for folder in folders):
                if os.path.isfile(path):
                    self._files[path] = _version(path)
                    digest.update(read_bytes(path))
        self.sha256 = digest.hexdigest()

    def mix(self, digest: str) -> None:
        self.sha256 = hashlib.sha256(f"{self.sha256}{digest}".encode()).hexdigest()

    def check(self) -> None:
        for path, version in self._files.items():
            if _version(path) != version:
                raise SimulatorError(f"{path} changed during the sweep, so the runs would differ")


def _less_users_code(value: object) -> object:
    """Tables or overrides without the keys whose files the sweep's copy has."""
    if isinstance(value, list):
        return list(map(_less_users_code, value))
    if not isinstance(value, Mapping):
        return value
    kept = (key for key in value if _USERS_KEYS.isdisjoint(str(key).split(".")))
    return {key: _less_users_code(value[key]) for key in kept}


def _refuse_class(scenario: Scenario) -> NoReturn:
    name = classes.by_name(next(filter(classes.is_spec, plugins.specs(scenario))))
    raise InputError(
        f"--scheduler: {name} is a class in this Python process, which no other machine has. "
        f"Save it in a file, and name it as FILE.py:{name}"
    )


def _version(path: Path) -> tuple[int, int, str]:
    """Not its ctime, which moves when an installer makes another hard link to it."""
    found = path.stat()
    return found.st_ino, found.st_mtime_ns, digest_of(str(path))


def _spell(values: list[object]) -> list[str]:
    """A class goes by its name, unless that would not tell the values apart."""
    whole = list(map(settings.spell, values))
    short = list(map(classes.by_name, whole))
    return short if len(set(short)) == len(short) else whole


def _plain(key: str, value: object) -> Any:
    """Python's own types in place of NumPy's and of classes, which a notebook is likely to pass."""
    try:
        return msgspec.to_builtins(value, enc_hook=plain)
    except TypeError:
        raise InputError(f"{key}: a scenario cannot hold {value!r}") from None


def _choices(key: str, values: Iterable[object]) -> list[object]:
    if key == "seed":
        raise InputError("--vary seed: seeds come from --seeds, and the first from --seed")
    if isinstance(values, str) or not isinstance(values, Iterable):
        raise InputError(f"--vary {key}: give a list of values")
    choices = [_plain(key, value) for value in itertools.islice(values, MOST_VARIANTS + 1)]
    if not choices:
        raise InputError(f"--vary {key}: give at least one value")
    if any(value in choices[:place] for place, value in enumerate(choices)):
        raise InputError(f"--vary {key}: a value is given twice")
    return choices


def _check_size(seeds: int, vary: dict[str, list[object]], overrides: Mapping[str, object]) -> None:
    variants = math.prod(map(len, vary.values()))
    if not isinstance(seeds, Integral):
        raise InputError('seeds says how many; give the first as overrides={"seed": N}')
    if seeds < 1:
        raise InputError(f"--seeds must be at least 1, not {seeds}")
    if variants > MOST_VARIANTS:
        raise InputError(f"--vary: {variants:,} combinations; the limit is {MOST_VARIANTS:,}")
    if variants * seeds > MOST_RUNS:
        raise InputError(f"--seeds: {variants * seeds:,} runs in all; the limit is {MOST_RUNS:,}")
    for key, fixed in itertools.product(vary, overrides):
        if f"{fixed}.".startswith(f"{key}."):
            raise InputError(f"--vary {key}: {fixed} is also given a fixed value")
