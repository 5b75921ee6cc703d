"""Hosts' desks on one ledger, without a store, a network or a process. A round lasts an hour."""

import os
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

from gridsieve.engine.live import following, injector
from gridsieve.engine.live.desk import Desk
from gridsieve.engine.live.news import News
from gridsieve.engine.live.orders import Order as Posted
from gridsieve.engine.live.processes import clock
from gridsieve.engine.verdicts import Verdicts
from gridsieve.ledger import entries
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Voter
from gridsieve.records import log
from gridsieve.records.payload import Payload
from gridsieve.records.saved import IslandState
from gridsieve.records.segment import Host, Segment, SegmentKey, Start
from gridsieve.system.processes import memory_file

HOUR_S = 3600.0


class Fleet:
    """Island K begins on host K, and so on round the hosts."""

    def __init__(self, model, hosts=1):
        self.model, self.ledger, self.logs = model, Ledger(), defaultdict(list)
        self.exits = ExitStack()
        self.ledger.apply(entries.Start("run", {}, [one.size for one in model.islands]))
        self.seats = {}
        self.hosts = [self.join(index, alone=hosts == 1) for index in range(hosts)]
        for island in range(len(model.islands)):
            self.hosts[island % hosts].take(island)

    def join(self, index, alone=False):
        seat = Seat(self, f"writer-{len(self.seats)}", index, alone)
        self.seats[seat.writer] = seat
        return seat


class Seat:
    def __init__(self, fleet, writer, index, alone):
        self.fleet, self.ledger, self.writer = fleet, fleet.ledger, writer
        self.index, self.alone, self.folder, self.answers = index, alone, Path(), True
        self.logs = self
        self.before_order = lambda: None
        voter = Voter(str(index), writer, writer)
        self.ledger.apply(entries.Join(writer, voter, 100, index=index, name=f"h{index}"))
        self.progress, self.reached = Mock(), {}
        self.desk = desk = Desk(fleet.model, self, self.progress, Verdicts(), 0.02, True)
        self.handlers = {following.TOPIC: desk._logs.answer, injector.TOPIC: desk._answer}
        self.news = News(fleet.model, self, desk._logs, self.progress, set(), 0.01)
        fleet.exits.callback(self.news.close)

    # As the product's seat.

    def order(self, id, make):
        self.before_order()
        self.ledger.apply(entries.Order(self.writer, id, *make(self.ledger)))

    def call(self, writer, topic, body, timeout_s=None):
        if not (other := self.fleet.seats[writer]).answers:
            raise TimeoutError("timed out")
        return other.handlers[topic](body)

    def segment(self, writer, number):
        return self.fleet.logs[writer][number]

    def length(self, writer, known=0):
        return len(self.fleet.logs[writer])

    def is_ended(self, writer, length):
        return False

    @property
    def confirmed(self):
        return self.length(self.writer)

    def helping(self):
        return {}

    # For the tests.

    def take(self, island):
        self.ledger.apply(entries.Takeover(self.writer, [entries.Placement(island, self.writer)]))

    def fence(self, other):
        other.answers = False
        reached = list(other.reached.values())
        self.ledger.apply(entries.Fence(self.writer, other.writer, other.confirmed, reached))

    def run(self, island, round, first=0, warm_up=lambda dispatcher: None, states=()):
        return Cell(self, island, round, first, warm_up, states)

    def log(self, island, rounds, *seen, first=0, orders=0, names_its_crew=True, **more):
        """A confirmed segment, by which so many rounds count."""
        epochs, number = {island: self.ledger.islands[island].epoch}, self.confirmed
        segment = Segment(SegmentKey.first(epochs), rounds, observations=list(seen), **more)
        if names_its_crew:
            crew = [Host(f"h{self.index}", [], [])]
            segment.start = Start(engine="live", epochs=epochs, hosts=crew)
        known = self.reached.get(island)
        began = (known.first_segment, known.first_round) if known else (number, first)
        where = island, epochs[island], began[0], *began, rounds, orders
        self.reached[island] = entries.Progress(*where)
        payload = Payload([log.encode("run", segment)]).encode()
        self.fleet.logs[self.writer].append(entries.Segment(list(self.reached.values()), payload))

    def told(self, kind=object):
        """All that its feed has got so far."""
        for _ in range(4):
            self.news._tell_logged(self.news._follower.poll(self.ledger, None), self.ledger)
        self.news.tell()
        news = (one for call in self.progress.news.call_args_list for one in call.args[0])
        return [one for one in news if isinstance(one, kind)]


class Cell:
    """Its time stands still in the middle of a round."""

    def __init__(self, seat, island, round, first, warm_up, states):
        self.logged, self.posted = [], []
        (self.state,) = states or [IslandState(island)]
        dispatching = seat.desk.dispatcher({island: self.state}, self.logged.append, first)
        self.dispatcher = seat.fleet.exits.enter_context(dispatching)
        self.clock = clock.SharedClock(descriptor := memory_file("clock", clock.SIZE), True)
        os.close(descriptor)
        self.clock.set_first(first)
        self.clock.set_end(seat.fleet.model.rounds)
        self.go_to(round)
        configs = Mock(order=lambda number, amendments: Posted(number, {island: amendments}, {}))
        if self.dispatcher.has_rounds():
            self.posted += self.dispatcher.brief(configs)
            warm_up(self.dispatcher)
            self.dispatcher.attach(configs, Mock(clock=self.clock, post=self.posted.append))

    def go_to(self, round):
        self.clock.set(time.monotonic() - (round + 0.5) * HOUR_S, HOUR_S)

    @property
    def events(self):
        """As its workers have them, by index."""
        amendments = (one for order in self.posted for own in order.events.values() for one in own)
        return {one.number: one.event for one in amendments}
