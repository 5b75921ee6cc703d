"""What the seven checks have in common."""

from abc import ABC, abstractmethod
from typing import ClassVar

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.ledger import Ledger
from gridsieve.judge.setting import Setting


class Check(ABC):
    """Judges one promise in one island. It sees each chunk of rounds once, in order."""

    promise: ClassVar[str]

    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.graph = setting.graph
        self.timeline = setting.timeline
        self.names = setting.graph.names
        self.ledger = Ledger(self.promise, setting)

    @abstractmethod
    def see(self, chunk: Chunk) -> None: ...
