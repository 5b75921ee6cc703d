"""The data set of a whole sweep. A sweep keeps no run's rows, so each run is made again."""

import os
import shlex
import tempfile
from pathlib import Path

import pyarrow as pa

from gridsieve import api
from gridsieve.errors import InputError, SimulatorError
from gridsieve.runfolder import names
from gridsieve.runfolder.tables import reader
from gridsieve.runner import trust
from gridsieve.scenario import Scenario, limits, parquet, settings
from gridsieve.scenario.place import Place, named_file, read_text, shown, vetting
from gridsieve.system import folders, workers
from gridsieve.tools.archive import Archive
from gridsieve.tools.export.files import DATA_SET, files_of, write_table
from gridsieve.tools.output import whole_or_none
from gridsieve.tools.scratch import scratch_run
from gridsieve.tools.sweep import tables
from gridsieve.tools.sweep.finished import IDENTITY
from gridsieve.tools.sweep.labelling import measure
from gridsieve.tools.sweep.plan import MOST_RUNS
from gridsieve.tools.sweep.trial import RunFigures

_TABLE = "sweep.parquet"
_TYPES = pa.int64(), pa.float64(), pa.string()
# A sweep of 0.4.0 has no checksum, and its other figures went by other rules.
_NEVER_REDEFINED = "voltage_deviation", "share_max", "range_excursion", "false_isolations"


def is_sweep(folder: Path) -> bool:
    return os.path.lexists(folder / IDENTITY)


def export(
    folder: Path | str, out: Path | str, *, csv: bool = False, run_code: bool = False
) -> list[Path]:
    """Write each table of the data set as a folder, with a part for each run that has figures."""
    folder, out = (Path(path).expanduser().absolute() for path in (folder, out))
    try:
        names.require_plain(folder, (IDENTITY, _TABLE))
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from None
    runs = _runs(folder)
    rows = runs.to_pylist()
    stems = [path for name in DATA_SET for path in files_of(out / name, csv)]
    written = [*stems, *files_of(out / "runs", True)]

    def remake(number: int) -> None:
        row = rows[number]
        with tempfile.TemporaryDirectory(dir=out) as scratch:
            scenario = _scenario(row.get("replay"), folder, run_code)
            trust.require(folder, scenario, run_code, flag="--trust-code or --run-code")
            run = scratch_run(scenario, scratch)
            figures = RunFigures.of(run.verdict, scenario, measure(run))
            (again,) = pa.table(tables.results([figures])).to_pylist()
            compared = again if "checksum" in row else _NEVER_REDEFINED
            for name in (name for name in compared if again[name] != row.get(name, again[name])):
                raise InputError(
                    f"{folder}: run {number} now gives other figures, such as its {name}, so the "
                    "scenario, a plug-in or gridsieve has changed since the sweep. "
                    "Make the sweep again"
                )
            for name in DATA_SET:
                stems = files_of(out / name, csv)
                parts = [stem / f"run={number}" / f"part{stem.suffix}" for stem in stems]
                for part in parts:
                    folders.make(part.parent)
                write_table(Archive(run.folder), name, parts)

    identity = read_text(folder / IDENTITY)
    drafts = ["tmp*", *(path.name for path in written)]
    with trust.stored(folder, run_code), whole_or_none(out / "source.json", identity, drafts):
        for stem in stems:
            stem.mkdir()
        list(workers.each(remake, [at for at, row in enumerate(rows) if not row["error"]]))
        tables.save(runs, out / "runs")
    return written


def _runs(folder: Path) -> pa.Table:
    """The sweep's table, with each run's number."""
    path, place = folder / _TABLE, Place(str(folder / _TABLE))
    if not path.is_file():
        raise InputError(f"{folder}: this sweep is not finished; repeat its command first")
    try:
        with reader(path) as file:
            place.at_most(file.metadata.num_rows, MOST_RUNS, "runs")
            runs = parquet.unpack(file, limits.FILE_BYTES, place)
    except pa.ArrowException as error:
        raise SimulatorError(f"{folder}: {_TABLE} is damaged: {error}") from None
    runs = runs.add_column(0, "run", pa.array(range(len(runs)), pa.int64()))
    for field in runs.schema:
        if field.type not in _TYPES or runs.column_names.count(field.name) > 1:
            raise place.error(f"no sweep writes a column such as {shown(field.name)}")
    for name in {"status", "error", "voltage_deviation", "share_max"}.difference(runs.column_names):
        raise place.error(f"it lacks the column {name!r}, which every sweep has")
    return runs


def _scenario(replay: object, folder: Path, trust_code: bool) -> Scenario:
    """What a run's `replay` command would run."""
    place = Place(str(folder / _TABLE), "replay")
    if replay is None:
        raise InputError("only a sweep of a scenario's file, and of no class, can be exported")
    try:
        source, *words = shlex.split(str(replay))[2:]
        options = list(zip(words[::2], words[1::2], strict=True))
        seed = int(dict(options)["--seed"])
    except (KeyError, ValueError):
        raise place.error(f"no sweep writes a command such as {shown(replay)}") from None
    changes = settings.parse_one("--set", [value for option, value in options if option == "--set"])
    with vetting(lambda file: trust.require_near(folder, file, trust_code)):
        named_file(Path(), os.path.expanduser(source))
        return api.load(source, overrides=changes | {"seed": seed})
