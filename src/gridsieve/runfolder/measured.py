"""From what the hosts of a live run observed to what happened: a pure function of their logs."""

from gridsieve.engine.node import outfit, timeline
from gridsieve.runfolder.history import History
from gridsieve.runfolder.segment import Fault
from gridsieve.runfolder.series import Gaps
from gridsieve.runfolder.tables import Hit
from gridsieve.scenario.model import Scenario


def measure(
    scenario: Scenario, history: History, gaps: Gaps, scheduled: list[Hit]
) -> tuple[list[Hit], list[Fault], list[str]]:
    """The scheduled hits with the rounds in which signals really went out; faults; failures."""
    real = {
        (seen.node, seen.until): seen.round
        for own in history.incarnations.values()
        for seen in own.observations
        if seen.what == "applied"  # ``until`` holds the round for which it was planned
    }
    planned = {
        (part.islands[0].nodes[step.place], step.round)
        for part in outfit.split(scenario)
        for step in timeline.steps(part)
    }
    happened = []
    for hit in scheduled:
        if scenario.events[hit.event].do in ("crash", "pause"):
            if (hit.node, hit.round) in planned:
                if (hit.node, hit.round) not in real:
                    continue
                hit.round = real[hit.node, hit.round]
            if hit.until is not None:
                hit.until = max(real.get((hit.node, hit.until), hit.until), hit.round)
        happened.append(hit)
    return happened, [], []
