"""Any writer's segments from the run's store. The calls block, and any thread may make them."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from operator import call
from typing import TypeVar

from gridsieve.engine.cluster.loop import Job, Loop
from gridsieve.ledger.entries import Segment
from gridsieve.ledger.log import is_ended, read_segment
from gridsieve.ledger.proof import require_its_successors
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Damaged, Name, NoMajority
from gridsieve.records.mirror import Mirror

_READ_AHEAD = 8  # segments
_RETRY_S = 0.25

Result = TypeVar("Result")
Insist = Callable[[Callable[[], Segment]], Segment]


@dataclass
class LogReader:
    loop: Loop
    store: Mirror
    ledger: Ledger  # the loop's own
    answered_s: Callable[[], float]  # a clock that stands still while the store does not answer
    lost_after_s: float  # by that clock
    explain: Callable[[OSError], str]
    _fetches: list[Job[str | None]] = field(default_factory=list)
    _missed: dict[Name, float] = field(default_factory=dict)  # since when

    def segment(self, writer: str, number: int) -> Segment:
        return self.loop.run(read_segment(self.store, Name(writer, number)))

    def awaited_segment(self, writer: str, number: int) -> Segment:
        """For a caller that cannot ask again."""
        name = Name(writer, number)
        return self.loop.run(self._persist(lambda _: read_segment(self.store, name)))

    def counted_segment(self, writer: str, number: int) -> Segment:
        """One that the ledger names. ``Damaged``: the store answers, and has lacked it for long."""
        return self.loop.run(self._read_counted(Name(writer, number)))

    def payloads(self, writer: str, numbers: range, insist: Insist = call) -> Iterator[bytes]:
        """Without the empty ones, with which a writer only shows that it lives.

        A read that fails is given to ``insist``, so that no other has to be made again.
        """
        names = (Name(writer, number) for number in numbers)
        reads = (self.loop.start(self._read_counted(name)) for name in names)
        ahead = deque(islice(reads, _READ_AHEAD))
        try:
            for number in numbers:
                try:
                    segment = ahead.popleft().result()
                except OSError:
                    segment = insist(partial(self.counted_segment, writer, number))
                if segment.payload:
                    yield segment.payload
                ahead.extend(islice(reads, 1))
        finally:
            for job in ahead:
                job.close()

    def fetch(self, islands: Collection[int] | None) -> Job[str | None]:
        """Begin to copy these islands' spans into this host's folder. It ends with what is lost."""
        self._fetches = [job for job in self._fetches if not job.is_done()]
        self._fetches.append(job := self.loop.start(self._fetch(islands)))
        return job

    def length(self, writer: str, known: int = 0) -> int:
        """How many segments its log has. A tombstone is none."""
        length = self.loop.run(self.store.length(writer, known))
        if length > known and self.loop.run(is_ended(self.store, writer, length)):
            return length - 1
        return length

    def close(self) -> None:
        for job in self._fetches:
            job.close()

    async def _fetch(self, islands: Collection[int] | None) -> str | None:
        try:
            await self._persist(partial(self.store.fetch_spans, self.ledger, islands, ()))
        except Damaged as error:
            return str(error)
        except OSError as error:
            return self.explain(error)
        return None

    async def _persist(self, step: Callable[[Callable[[], None]], Awaitable[Result]]) -> Result:
        """It gives up only once the step has not advanced for long, which that says by a call."""
        since = math.inf

        def advanced() -> None:
            nonlocal since
            since = math.inf

        while True:
            try:
                return await step(advanced)
            except OSError:
                since = min(since, self.answered_s())
                if self.answered_s() > since + self.lost_after_s:
                    raise
            await asyncio.sleep(_RETRY_S)

    async def _read_counted(self, name: Name) -> Segment:
        """A read that merely fails says nothing of whether the segment is there."""
        try:
            segment = await read_segment(self.store, name)
        except (FileNotFoundError, NoMajority) as error:
            since = self._missed.setdefault(name, self.answered_s())
            if self.answered_s() > since + self.lost_after_s:
                raise Damaged(f"the run has lost a part of a log: {error}") from None
            raise
        self._missed.pop(name, None)
        require_its_successors(self.ledger, name, segment)
        return segment
