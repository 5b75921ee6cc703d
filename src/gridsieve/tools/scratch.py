"""A run that is only wanted for its verdict and its rows, as a search or a sweep makes many."""

from pathlib import Path

import numpy as np

import gridsieve.engine.virtual  # noqa: F401 - now, so that forked workers need not each import it
from gridsieve import api, judge, plugins
from gridsieve.errors import SimulatorError
from gridsieve.gathering.follower import Follower
from gridsieve.judge import tables
from gridsieve.judge.terms import Array
from gridsieve.judge.verdict import Verdict
from gridsieve.records import log
from gridsieve.runfolder.assembly import IslandRows
from gridsieve.runfolder.series import Batches
from gridsieve.runner import recording
from gridsieve.scenario.model import Scenario


def scratch_run(scenario: Scenario, folder: str) -> api.Run:
    """Run and judge on one core. Nothing is synced, since the folder is thrown away."""
    plugins.hosted(scenario, _record, scenario, Path(folder), False, True)
    return api.Run(Path(folder), judge.judge(Path(folder), workers=1))


def scratch_verdict(scenario: Scenario, folder: str, *, simulate_rig: bool = False) -> Verdict:
    """The same verdict, from the logs alone. Making tables is a large part of a short run."""
    out = Path(folder)
    plugins.hosted(scenario, _record, scenario, out, simulate_rig, False)
    found = Follower(out, scenario, workers=1).conclude()
    if found.info.failures:
        raise SimulatorError(found.info.failures[0])
    return found.verdict


def logged_rows(scenario: Scenario, folder: str) -> Batches:
    """After that, for a single island: what its tables of rounds would hold."""
    (island,) = scenario.islands
    found = IslandRows(island, live=False)
    for entry in log.index([Path(folder)]).values():
        for parcel in log.parcels(entry.frame(), [0])[1].values():
            parcel.lines, parcel.records = [], {}
            found.add(entry.head.key, parcel)
    return found.take(scenario.rounds, last=True)


def logged_grid(scenario: Scenario, folder: str) -> tuple[Array, Array, Array]:
    """Of those, by round: the voltages in `bus_order`, and each converter's share and setpoint."""
    (island,) = scenario.islands
    rows, converters = logged_rows(scenario, folder), len(island.converters)

    def read(table: str, column: str) -> Array:
        return tables.as_numpy(rows[table][column], np.nan).reshape(scenario.rounds, -1)

    voltage, share, setpoint = (
        read("plant", name)[:, :converters] for name in ("voltage", "share", "setpoint")
    )
    if island.plain_buses:
        voltage = np.hstack([voltage, read("buses", "voltage")])
    return voltage, share, setpoint


def _record(scenario: Scenario, folder: Path, simulate_rig: bool, gathers: bool) -> None:
    recording.record(
        scenario,
        folder,
        engine="virtual",
        workers=1,
        sync=False,
        gathers=gathers,
        simulate_rig=simulate_rig,
    )
