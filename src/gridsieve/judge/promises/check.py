"""What the seven checks have in common."""

from abc import ABC, abstractmethod
from typing import ClassVar

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import Ledger
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import Array


class Check(ABC):
    """Judges one promise in one island. It sees each chunk of rounds once, in order."""

    promise: ClassVar[str]

    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.graph = setting.graph
        self.timeline = setting.timeline
        self.names = setting.graph.names
        self.ledger = Ledger(setting.case.island.name)

    @abstractmethod
    def see(self, chunk: Chunk) -> None: ...

    def excused(self, first: int, stop: int) -> Array:
        """For each of these rounds, whether the island was outside this promise's assumptions."""
        return self.setting.assumptions.excuse(self.promise, first, stop)

    def excused_converters(self, chunk: Chunk) -> Array:
        """The same by round and node, for a clause about a node's true voltage or share."""
        return self.setting.assumptions.excuse_converters(self.promise, chunk.first, chunk.share)
