"""What the players of one island share: its tape, its scenario, and the live run's rows."""

from __future__ import annotations

from typing import Any

from msgspec.structs import replace

from gridsieve.engine.node import outfit
from gridsieve.engine.replay.original import Attendance, Original
from gridsieve.engine.replay.survey import Survey
from gridsieve.engine.virtual.island import Job, Watcher, secret_of
from gridsieve.engine.virtual.network import LinkEnds
from gridsieve.engine.virtual.world import BaseWorld, Station
from gridsieve.scenario.model import Event

_PATIENCE_S = 30 * 86_400.0  # for a program's answer, which a debugger may hold up


class Stage(BaseWorld):
    def __init__(
        self,
        original: Original,
        survey: Survey,
        job: Job,
        number: int,
        watcher: Watcher,
        position: Any,
        debugged: str | None,
    ) -> None:
        self.survey, self.tape = survey, original.tape(survey.number)
        self.attendance = Attendance(original, survey.number)
        head, as_run = self.tape.head, job.parts[number]
        self.events = as_run.events  # with those that were injected
        self._stated = dict(zip(survey.kept_events, as_run.events, strict=True))
        kept = (at for at in head.events if at not in survey.dropped)
        planned = {at: self.as_stated(at, head.events[at]) for at in kept}
        self.part = replace(
            as_run,
            rounds=head.rounds,
            open_ended=head.open_ended,
            events=list(planned.values()),
            programs=[
                replace(one, timeout_s=_PATIENCE_S) if debugged in one.nodes else one
                for one in as_run.programs
            ],
        )
        self.secret = original.key_seed or secret_of(as_run)
        self._numbers = dict(zip(survey.kept_events, job.event_numbers[number], strict=True))
        kits = [
            kit._replace(
                event_numbers=[*map(self.renumbered, kit.event_numbers)],
                repeats=[one._replace(number=self.renumbered(one.number)) for one in kit.repeats],
            )
            for kit in outfit.kits(self.part, self.secret, list(planned))
        ]
        stations = [Station(kit, LinkEnds(), watcher.isolated) for kit in kits]
        super().__init__(self.part, stations, survey.end, position)

    def as_stated(self, number: int, event: Event) -> Event:
        """A taped event with the scenario's options, which may have been rehearsed for new code."""
        stated = self._stated.get(number, event)
        return replace(event, options=stated.options) if event.attack == "stealth" else event

    def renumbered(self, event: int) -> int:
        """The index in the replay's scenario, which may lack some of the live run's events."""
        return self._numbers.get(event, event)
