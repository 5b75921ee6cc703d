"""A condition for which threads and coroutines alike can wait."""

from collections.abc import Callable
from threading import Condition


class Watched(Condition):
    """Each of the ``watchers`` is called, with the lock held, whenever all threads are notified."""

    def __init__(self) -> None:
        super().__init__()
        self.watchers: set[Callable[[], object]] = set()

    def notify_all(self) -> None:
        super().notify_all()
        for watcher in self.watchers:
            watcher()
