"""What an island goes on from after a takeover: its nodes' stores and memories, and its plant.

Each segment has what has changed in the rounds that it counts, and a checkpoint has all of it.
The writes of later rounds are kept apart, since those may turn out to be void.
"""

from collections import defaultdict, deque
from typing import TypeVar

from gridsieve.records import store
from gridsieve.records.observations import Scheduled, Snapshot, Stepped, Stored
from gridsieve.records.segment import PLANT, Pages, Saved

Key = TypeVar("Key")
Change = Stored | Snapshot | Stepped


class IslandState:
    """It begins as that of an island which has not run."""

    def __init__(self, number: int) -> None:
        self.number = number
        self.snapshot: bytes | None = None
        self.inputs: list[bytes] = []  # of the plant's rounds since
        self.memories: dict[int, dict[str, bytes]] = defaultdict(dict)  # by place
        self.scheduled: dict[int, Scheduled] = {}  # by event
        self._stores: dict[int, Pages] = defaultdict(dict)
        self._early: dict[int, Pages] = {}
        self._ahead: dict[int, deque[Change]] = defaultdict(deque)  # by place, or PLANT

    def add(self, saved: Saved) -> None:
        """From the log, beginning with a checkpoint."""
        if saved.is_whole:
            self._stores.clear()
            self.memories.clear()
            self.inputs = []
        for place, pages in saved.pages.items():
            _update(self._stores[place], pages)
        self._early |= saved.early
        self.scheduled |= {one.event: one for one in saved.scheduled}
        for place, changed in saved.memories.items():
            _update(self.memories[place], changed)
        if saved.snapshot is not None:
            self.snapshot, self.inputs = saved.snapshot, []
        self.inputs += saved.inputs

    def expect(self, seen: Change) -> None:
        """From a running worker. It takes effect once its round counts."""
        self._ahead[seen.place if isinstance(seen, Stored) else PLANT].append(seen)

    def advance(self, rounds: int) -> Saved:
        """Let the rounds before this one count. Returns what that has changed."""
        changes = Saved(self.number)
        for place, ahead in self._ahead.items():
            while ahead and ahead[0].round < rounds:
                seen = ahead.popleft()
                if isinstance(seen, Stored):
                    self._store(place, seen, changes)
                elif isinstance(seen, Stepped):
                    self.inputs.append(seen.data)
                    changes.inputs.append(seen.data)
                else:
                    self.snapshot = changes.snapshot = seen.data
                    self.inputs, changes.inputs = [], []
        return self._with_the_rest(changes)

    def whole(self) -> Saved:
        """A checkpoint. Call ``advance`` first."""
        pages = {place: dict(own) for place, own in self._stores.items()}
        whole = Saved(self.number, True, pages, dict(self._early), snapshot=self.snapshot)
        whole.memories = {place: dict(own) for place, own in self.memories.items() if own}
        whole.inputs = list(self.inputs)
        return self._with_the_rest(whole)

    def images(self) -> dict[int, bytes]:
        """The stores that hold anything, by place."""
        return {place: image_of(pages) for place, pages in self._stores.items() if pages}

    def early_images(self) -> dict[int, bytes]:
        return {place: image_of(pages) for place, pages in self._early.items()}

    def _with_the_rest(self, saved: Saved) -> Saved:
        """What each segment repeats."""
        saved.scheduled = [*self.scheduled.values()]
        return saved

    def _store(self, place: int, seen: Stored, changes: Saved) -> None:
        held = self._stores[place]
        written = (dict.fromkeys(held, b"") if seen.is_whole else {}) | seen.pages
        if changed := {at: page for at, page in written.items() if page != held.get(at, b"")}:
            _update(held, changed)
            changes.pages.setdefault(place, {}).update(changed)
        if held and place not in self._early:
            self._early[place] = changes.early[place] = dict(held)
        gone = dict.fromkeys(self.memories[place], b"") if seen.is_whole else {}
        if remembered := gone | seen.memory:
            _update(self.memories[place], remembered)
            changes.memories.setdefault(place, {}).update(remembered)


def _update(held: dict[Key, bytes], changed: dict[Key, bytes]) -> None:
    """An empty value is one that is gone."""
    for key, value in changed.items():
        if value:
            held[key] = value
        else:
            held.pop(key, None)


def pages_of(image: bytes) -> Pages:
    """Those that are not blank."""
    starts = range(0, len(image), store.PAGE)
    pages = (image[start : start + store.PAGE].rstrip(b"\0") for start in starts)
    return {number: page for number, page in enumerate(pages) if page}


def image_of(pages: Pages) -> bytes:
    numbers = range(max(pages, default=-1) + 1)
    return b"".join(pages.get(number, b"").ljust(store.PAGE, b"\0") for number in numbers)
