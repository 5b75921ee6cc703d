"""The files of a run folder that all islands share."""

from collections.abc import Mapping
from pathlib import Path
from tempfile import TemporaryDirectory

from gridsieve import scenario as scenarios
from gridsieve.gathering.island import IslandRecords, IslandResult
from gridsieve.judge.hosts import copied_nodes
from gridsieve.records.info import PublicKeys, RunInfo
from gridsieve.runfolder import manifest, names, tables
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders


def write_scenario(out: Path, files: Mapping[str, bytes]) -> None:
    for name, content in files.items():
        if names.matches(name, names.SCENARIO) and "/" not in name:
            folders.replace(out / name, content, sync=False)


def planned(files: Mapping[str, bytes]) -> Scenario:
    """The scenario in these files of a log."""
    with TemporaryDirectory(prefix="gridsieve-") as scratch:
        write_scenario(Path(scratch), files)
        return scenarios.read_resolved(Path(scratch, "scenario.toml"))


def write(
    out: Path,
    planned: Scenario,
    scenario: Scenario,
    info: RunInfo,
    results: list[IslandResult],
    islands: Mapping[int, IslandRecords],
) -> None:
    """All the rest, after ``write_scenario``."""
    records, keys = islands.values(), PublicKeys()
    if scenario is not planned:
        folders.replace(out / "scenario.toml", scenarios.dumps(scenario).encode(), sync=False)
    tables.write(
        out,
        scenario,
        [batch for one in records for batch in one.verdicts],
        [batch for one in records for batch in one.left_out],
        {lie: stages for one in records for lie, stages in one.lies.items()},
        sorted((hit for one in results for hit in one.measured.hits), key=lambda hit: hit.event),
        [fault for one in results for fault in one.measured.faults],
    )
    for one in records:
        keys.fill(one.keys)
    keys.save(out, sync=False)
    copied = (f"state/{node}/store" for node in sorted(copied_nodes(info)))
    info.stores = {name: manifest.digest_of(out / name) for name in copied if (out / name).exists()}
    info.stores |= sorted(lost for one in results for lost in one.lost_stores.items())
    info.save(out, sync=False)
