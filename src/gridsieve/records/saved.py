"""What an island goes on from after a takeover: its controllers' stores and its plant's state.

Each segment has what has changed in the rounds that it counts, and a checkpoint has all of it.
The writes of later rounds are kept apart, since those may turn out to be void.
"""

from collections import defaultdict, deque

from gridsieve.records import raw, store
from gridsieve.records.observations import Prolonged, Snapshot, Stored
from gridsieve.records.segment import PLANT, Pages, Rows, Saved
from gridsieve.scenario.model import Island
from gridsieve.system.rounds import NEVER


class IslandState:
    """It begins as that of an island which has not run."""

    def __init__(self, number: int, island: Island) -> None:
        self.number = number
        self.snapshot: bytes | None = None
        self.snapshot_round = NEVER
        self.prolonged: dict[int, Prolonged] = {}  # by event, until each is over
        self._row_bytes = raw.plant_size(island)
        self._rows: dict[int, bytes] = {}  # the plant's, by round
        self._stores: dict[int, Pages] = defaultdict(dict)
        self._early: dict[int, Pages] = {}
        self._ahead: dict[int, deque[Stored | Snapshot]] = defaultdict(deque)  # by place, or PLANT

    def add(self, saved: Saved) -> None:
        """From the log, beginning with a checkpoint."""
        if saved.is_whole:
            self._stores.clear()
        for place, pages in saved.pages.items():
            self._write(place, pages)
        self._early |= saved.early
        self.prolonged = {one.event: one for one in saved.prolonged}
        if saved.snapshot is not None:
            self.snapshot = saved.snapshot
        self.snapshot_round = saved.snapshot_round
        for rows in saved.rows:
            self.add_rows(rows)

    def add_rows(self, rows: Rows) -> None:
        """Of its plant."""
        size = self._row_bytes
        for round, at in enumerate(range(0, len(rows.data), size), rows.first_round):
            self._rows[round] = rows.data[at : at + size]

    def expect(self, seen: Stored | Snapshot) -> None:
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
                elif seen.data is None:
                    self.snapshot_round = NEVER
                else:
                    self.snapshot = changes.snapshot = seen.data
                    self.snapshot_round = seen.round
        self.prolonged = {at: one for at, one in self.prolonged.items() if one.until > rounds}
        self._forget_rows(rounds)
        return self._with_the_rest(changes)

    def go_on_from(self, first: int) -> None:
        """The rows from that round on are void."""
        self._rows = {round: row for round, row in self._rows.items() if round < first}
        self._forget_rows(first)

    def whole(self) -> Saved:
        """A checkpoint. Call ``advance`` first."""
        pages = {place: dict(own) for place, own in self._stores.items()}
        whole = Saved(self.number, True, pages, dict(self._early), self.snapshot)
        whole.rows = self.plant_rows(NEVER)
        return self._with_the_rest(whole)

    def plant_rows(self, rounds: int) -> list[Rows]:
        """Those before that round that a restart needs."""
        counted = sorted(round for round in self._rows if round < rounds)
        return [Rows(self.number, PLANT, round, self._rows[round]) for round in counted]

    def images(self) -> dict[int, bytes]:
        """The stores that hold anything, by place."""
        return {place: image_of(pages) for place, pages in self._stores.items() if pages}

    def early_images(self) -> dict[int, bytes]:
        return {place: image_of(pages) for place, pages in self._early.items()}

    def _with_the_rest(self, saved: Saved) -> Saved:
        """What each segment repeats."""
        saved.snapshot_round, saved.prolonged = self.snapshot_round, [*self.prolonged.values()]
        return saved

    def _forget_rows(self, rounds: int) -> None:
        """A plant goes on from its snapshot's row, or from the last one that counts."""
        oldest = min(self.snapshot_round, max((at for at in self._rows if at < rounds), default=0))
        self._rows = {round: row for round, row in self._rows.items() if round >= oldest}

    def _store(self, place: int, seen: Stored, changes: Saved) -> None:
        held = self._stores[place]
        written = (dict.fromkeys(held, b"") if seen.is_whole else {}) | seen.pages
        if changed := {at: page for at, page in written.items() if page != held.get(at, b"")}:
            self._write(place, changed)
            changes.pages.setdefault(place, {}).update(changed)
        if held and place not in self._early:
            self._early[place] = changes.early[place] = dict(held)

    def _write(self, place: int, pages: Pages) -> None:
        held = self._stores[place]
        for number, page in pages.items():
            if page:
                held[number] = page
            else:
                held.pop(number, None)


def pages_of(image: bytes) -> Pages:
    """Those that are not blank."""
    starts = range(0, len(image), store.PAGE)
    pages = (image[start : start + store.PAGE].rstrip(b"\0") for start in starts)
    return {number: page for number, page in enumerate(pages) if page}


def image_of(pages: Pages) -> bytes:
    numbers = range(max(pages, default=-1) + 1)
    return b"".join(pages.get(number, b"").ljust(store.PAGE, b"\0") for number in numbers)
