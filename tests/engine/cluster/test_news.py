"""Host 0 hears each piece of another host's news once."""

import asyncio
from contextlib import suppress
from random import Random

from gridsieve.engine.cluster.news import KEPT, Newsroom
from gridsieve.records.observations import Contact, Note


class Way:
    """In place of a client. Answers overtake each other, and some are lost."""

    host = 1

    def __init__(self, random, loss):
        self.far, self.random, self.loss = Newsroom(), random, loss

    async def ask(self, request, expected):
        answer = await self.far.answer(request)
        for _ in range(self.random.randrange(5)):
            await asyncio.sleep(0)
        if self.random.random() < self.loss:
            raise ConnectionError
        return answer


def test_no_piece_is_lost_or_repeated_through_broken_connections_and_restarts():
    async def attempt(asking):
        with suppress(ConnectionError):
            await asking

    async def listen(seed):
        near, way, told = Newsroom(), Way(Random(seed), 0.0), []
        for _ in ("a start", "and the next"):
            way.far, way.loss = Newsroom(), 0.3
            async with asyncio.TaskGroup() as askers:
                for _ in range(50):
                    told.append(Note(len(told), ""))
                    way.far.exchange(told[-1:])
                    askers.create_task(attempt(near.catch_up(way)))
                    await asyncio.sleep(0)
            way.loss = 0.0
            await near.catch_up(way)
        assert near.exchange([]) == told

    for seed in range(20):
        asyncio.run(listen(seed))


def test_what_a_host_could_not_keep_is_counted():
    near, way = Newsroom(), Way(Random(0), 0.0)
    told = [Note(round, "") for round in range(KEPT + 7)]
    way.far.exchange(told)
    asyncio.run(near.catch_up(way))
    assert near.exchange([]) == [Contact(0, 1, answers=True, missed=7), *told[7:]]
