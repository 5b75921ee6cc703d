"""What the seven checks have in common."""

from abc import ABC, abstractmethod
from typing import ClassVar

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.progress import Progressing
from gridsieve.judge.scorecard import Scorecard
from gridsieve.judge.setting import Setting
from gridsieve.judge.timeline import Timeline


class Check(Progressing, ABC):
    """Judges one promise in one island. It sees each chunk of rounds once, in order."""

    promise: ClassVar[str]

    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.graph = setting.graph
        self.names = setting.graph.names
        self.scorecard = Scorecard(self.promise, setting)

    @property
    def timeline(self) -> Timeline:
        return self.setting.timeline

    def learn(self) -> None:
        """Work out what follows from the setting: before the first chunk, and when that changes."""

    @abstractmethod
    def see(self, chunk: Chunk) -> None: ...

    def book(self) -> None:
        """Put into the scorecard what it has followed across chunks, as that stands by now."""
