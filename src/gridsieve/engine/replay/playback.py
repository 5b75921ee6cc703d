"""One island of a replay. Nobody has a turn: each plays a round once all that it rests on is."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from gridsieve.engine.replay.original import Original
from gridsieve.engine.replay.players import NodePlayer, PlantPlayer, Player
from gridsieve.engine.replay.stage import Stage
from gridsieve.engine.replay.survey import KEPT_ROUNDS, Survey
from gridsieve.engine.replay.trace import Trace
from gridsieve.engine.virtual.island import Job, Watcher
from gridsieve.engine.virtual.world import BaseWorld
from gridsieve.records.segment import Rows


@dataclass
class Playbacks:
    """Makes the world of each island of a job, which are those of the ``surveys``."""

    original: Original
    surveys: list[Survey]
    traced: str | None  # a node
    debugged: str | None  # likewise

    def __call__(
        self,
        job: Job,
        number: int,
        note: Callable[[bytes], object],
        watcher: Watcher,
        position: Any,
    ) -> BaseWorld:
        survey, debugged = self.surveys[number], self.debugged
        world = Playback(self.original, survey, job, number, note, watcher, position, debugged)
        for node in world.nodes:
            node.is_debugged = node.station.kit.name == self.debugged
            if node.station.kit.name == self.traced:
                node.trace = Trace(job.out, node.station.kit)
        return world


class Playback(Stage):
    def __init__(
        self,
        original: Original,
        survey: Survey,
        job: Job,
        number: int,
        note: Callable[[bytes], object],
        watcher: Watcher,
        position: Any,
        debugged: str | None,
    ) -> None:
        super().__init__(original, survey, job, number, watcher, position, debugged)
        self.plant = PlantPlayer(self)
        self.nodes = [NodePlayer(self, self.plant, station, note) for station in self.stations]
        self.plant.nodes = self.nodes
        kits = [station.kit for station in self.stations]
        for node, kit in zip(self.nodes, kits, strict=True):
            node.links = [
                (self.nodes[at], kits[at].neighbors.index(kit.place)) for at in kit.neighbors
            ]
        self._players: list[Player] = [self.plant, *self.nodes]

    def start(self) -> None:
        """The tape says when each one does."""

    def end_plant(self) -> None:
        if self.plant.has_begun:
            self.enter_plant(self.round, True)
            self.plant.kept.plant.end()

    def close(self) -> None:
        super().close()
        for node in self.nodes:
            if node.trace:
                node.trace.close()

    def open_window(self, rounds: int) -> None:
        self.window_end = self.round + rounds

    def window(self, island: int) -> list[Rows]:
        """Some may be of later rounds, on which those of the window rested."""
        rows = [replace(piece, island=island) for one in self._players for piece in one.rows]
        for player in self._players:
            player.rows = []
        return rows

    def run_until(self, end: int) -> None:
        for round in range(self.round, end):
            for player in self._players:
                while player.due <= round:
                    _play(player)
            self.attendance.forget_before(round)
            for player in self._players:
                if round - KEPT_ROUNDS not in self.survey.awaited.get(player.place, ()):
                    player.forget(round - KEPT_ROUNDS)
            self.round = round + 1


def _play(player: Player) -> None:
    """Its next item, after all that this rests on. Only a forged tape can have a circle."""
    waiting = [player]
    while waiting:
        needed = next((one for one in waiting[-1].needs() if one not in waiting), None)
        if needed is None:
            waiting.pop().play()
        else:
            waiting.append(needed)
