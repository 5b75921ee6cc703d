"""Which runs a sweep consists of: every combination of the varied values, with every seed."""

import hashlib
import itertools
import math
import shlex
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from gridsieve import api, settings
from gridsieve import scenario as scenarios
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario import Scenario
from gridsieve.scenario.place import read_bytes
from gridsieve.tools.sweep.trial import Job, build, plug_in_files

FORMAT = 1
MOST_VARIANTS = 1_000
MOST_RUNS = 1_000_000


class Cell(NamedTuple):
    variant: int
    seed: int


class Identity(msgspec.Struct):
    """``sweep.json``. Results may be taken over only by a sweep with the very same one."""

    format: int
    version: str
    vary: list[tuple[str, list[str]]]
    first_seed: int
    inputs_sha256: str


class Plan:
    """Making one checks every variant, so that a wrong value is refused before anything runs."""

    def __init__(
        self,
        source: api.Source,
        seeds: int,
        vary: Mapping[str, Iterable[object]],
        overrides: Mapping[str, object],
        notify: Callable[[str], None],
    ) -> None:
        self.vary = {key: _choices(key, values) for key, values in vary.items()}
        _check_size(seeds, self.vary, overrides)
        self.variants = [
            dict(zip(self.vary, values, strict=True))
            for values in itertools.product(*self.vary.values())
        ]
        self._source = source
        self._overrides = {key: _plain(key, value) for key, value in overrides.items()}
        self._plug_ins: dict[str, bytes] = {}
        digest = hashlib.sha256()
        notes: list[str] = []
        for variant in self.variants:
            scenario = self._load(variant, notes.append)
            api.precheck(scenario, str(source) if self._is_file else scenario.name, plug_ins=True)
            digest.update(scenarios.dumps(scenario).encode())
            for file in plug_in_files(scenario):
                digest.update(self._plug_ins.setdefault(file, read_bytes(Path(file))))
        for note in dict.fromkeys(notes):
            notify(note)
        self._watched = dict(self._plug_ins)
        if isinstance(source, str | Path):
            path = scenarios.locate(source)
            self._watched[str(path)] = read_bytes(path)
        self.name = scenario.name
        self.seeds = range(scenario.seed, scenario.seed + seeds)
        spelled = [(key, list(map(settings.spell, values))) for key, values in self.vary.items()]
        self.identity = Identity(FORMAT, build(), spelled, scenario.seed, digest.hexdigest())

    @property
    def _is_file(self) -> bool:
        return isinstance(self._source, str | Path)

    def cells(self) -> list[Cell]:
        """Seed by seed, so that the variants advance together."""
        return [Cell(index, seed) for seed in self.seeds for index in range(len(self.variants))]

    def job(self, cell: Cell) -> Job:
        """The run, resolved here: a worker on another machine has none of the user's files."""
        for file, content in self._watched.items():
            if Path(file).read_bytes() != content:
                raise SimulatorError(f"{file} changed during the sweep, so the runs would differ")
        scenario = self._load(self.variants[cell.variant] | {"seed": cell.seed})
        sources = {file: self._plug_ins[file] for file in plug_in_files(scenario)}
        return Job(scenario, sources, self.identity.version)

    def replay(self, cell: Cell) -> str | None:
        """The command that makes this run again, and keeps its folder."""
        if not self._is_file:
            return None
        words = ["gridsieve", "run", str(self._source), "--engine", "virtual"]
        for key, value in (self._overrides | self.variants[cell.variant]).items():
            if key != "seed":
                words += ["--set", f"{key}={settings.spell(value)}"]
        out = f"runs/replay-{cell.variant}-{cell.seed}"
        return shlex.join([*words, "--seed", str(cell.seed), "--out", out])

    def _load(
        self, changes: Mapping[str, object], notify: Callable[[str], None] | None = None
    ) -> Scenario:
        return api.resolve(self._source, overrides={**self._overrides, **changes}, notify=notify)


def _plain(key: str, value: object) -> object:
    """Python's own types in place of NumPy's, which a notebook is likely to pass."""
    try:
        return msgspec.to_builtins(value, enc_hook=lambda number: number.tolist())
    except AttributeError:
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
    if seeds < 1:
        raise InputError(f"--seeds must be at least 1, not {seeds}")
    if variants > MOST_VARIANTS:
        raise InputError(f"--vary: {variants:,} combinations; the limit is {MOST_VARIANTS:,}")
    if variants * seeds > MOST_RUNS:
        raise InputError(f"--seeds: {variants * seeds:,} runs in all; the limit is {MOST_RUNS:,}")
    for key in vary:
        if key in overrides:
            raise InputError(f"--vary {key}: this key is also given a fixed value")
