"""An island's own run without attacks and faults, or its start, on the virtual engine."""

from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve.errors import InputError, SimulatorError
from gridsieve.judge.terms import QUIET, Array
from gridsieve.scenario import events, series
from gridsieve.scenario.model import Control, Island, Scenario
from gridsieve.scenario.place import Place
from gridsieve.scenario.schedule import Schedule
from gridsieve.tools.check.departures import MOST_CONTROLLERS
from gridsieve.tools.check.result import Rehearsal
from gridsieve.tools.scratch import logged_grid, scratch_verdict

_BUDGET = 2_000_000  # controller-rounds for the whole fleet: about half a minute of one core
_OPENING = 2 * QUIET  # rounds


class Trace(NamedTuple):
    """A grid's true values, by round."""

    voltage: Array  # by bus
    share: Array  # by converter, as is the next
    setpoint: Array


def affordable_rounds(scenario: Scenario) -> int:
    tried = sum(i.size for i in scenario.islands if is_tried(scenario.control_of(i), i))
    return min(scenario.rounds, max(_OPENING, _BUDGET // max(tried, 1)))


def is_tried(control: Control, island: Island) -> bool:
    """A larger island would take too long."""
    return control.policy == "screened" and island.size <= MOST_CONTROLLERS


def peaceful(part: Scenario, rounds: int) -> Scenario:
    """One island with only what moves its loads, limits and lines, and no program.

    A rig stays, for the limits and gains that it gives the controllers. The plant is built in.
    """
    (island,) = part.islands
    moves = [event for event in part.events if event.kind.moves_grid and event.named]
    driven = series.read(part.series, {island.name: island}, rounds, Path(), Place(part.name))
    alone = replace(part, programs=[], expect=None, open_ended=False, rounds=rounds)
    alone.islands = [replace(island, plant=None, plant_options={})]
    return replace(alone, events=events.fitting(moves, rounds), series=driven)


def rehearse(part: Scenario, rounds: int) -> tuple[Rehearsal, Trace | None]:
    """With it come its first rounds, if nothing moves in them. They save a trial at fixed loads."""
    trial = peaceful(part, rounds)
    try:
        with TemporaryDirectory(prefix="gridsieve-check-") as folder:
            verdict = scratch_verdict(trial, folder, simulate_rig=True)
            opening = None if verdict.inconclusive else _opening(trial, folder)
    except (OSError, InputError, SimulatorError) as error:  # the rest of the analysis still holds
        return Rehearsal(rounds=0, broken=[], prevented_by=str(error)), None
    broken = [name for name, status in verdict.promises.items() if status == "broken"]
    left = [one for island in verdict.islands for one in island.assumptions_left]
    return Rehearsal(rounds=rounds, broken=broken, assumptions_left=left), opening


def _opening(part: Scenario, folder: str) -> Trace | None:
    (island,) = part.islands
    schedule = Schedule(part, island)
    schedule.advance(0)
    if min(part.rounds, schedule.due) < _OPENING or island.equipped_buses:
        return None
    return Trace(*(values[:_OPENING] for values in logged_grid(part, folder)))
