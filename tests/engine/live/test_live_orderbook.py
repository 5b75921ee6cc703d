"""Hosts' order books in a seeded simulation, with lost disks, replaced hosts and partitions."""

from itertools import count, permutations
from random import Random

import pytest

from gridsieve.engine.live import orderbook
from gridsieve.engine.live.orderbook import OrderBook
from gridsieve.records.orders import Stop
from gridsieve.scenario.model import Event


class Start:
    """One start of a host. A start that has been replaced may run on, with its own disk."""

    def __init__(self, fleet, host, disk):
        self.host, self.disk, self.incarnation = host, disk, next(fleet.names)
        self.book = OrderBook(host, fleet.size, self.incarnation)
        self.book.saved(disk)
        self.book.ask()
        self.writing = []
        self.unconfirmed = []


class Fleet:
    def __init__(self, size, seed=0):
        self.size, self.random, self.names = size, Random(seed), count(1)
        self.hosts = [Start(self, host, []) for host in range(size)]
        self.doubles = []
        self.sides = [0] * size
        self.in_flight = []  # sender, receiver, offer, and whether it is to be answered
        self.synced_by = {}  # by event: each host that has ever synced it
        self.confirmed = set()
        self.round = 0

    def inject(self, start):
        self.round += self.random.randrange(3)
        event = Event(at=self.round, do="load")
        start.unconfirmed.append(start.book.add_event(event, start.incarnation).id)

    def write(self, start):
        """Begin a write, or end the one that is out."""
        if not start.writing:
            start.writing = start.book.unsaved()
            return
        self.land(start, start.writing)
        start.book.saved(start.writing)
        start.writing = []

    def land(self, start, copies):
        start.disk += copies
        for copy in copies:
            self.synced_by.setdefault(copy.injected.id, set()).add(start.host)

    def send(self, start):
        other = self.random.choice(self.hosts)
        if other.host != start.host and start.book.owes(other.host):
            self.in_flight.append((start, other, start.book.offer(other.host), True))

    def deliver(self, _):
        if self.in_flight:
            message = self.in_flight.pop(self.random.randrange(len(self.in_flight)))
            sender, receiver, offer, asks = message
            self.in_flight += [message] * (self.random.random() < 0.1)
            if self.sides[sender.host] == self.sides[receiver.host]:
                receiver.book.take(sender.host, offer)
                self.in_flight += [
                    (receiver, sender, receiver.book.offer(sender.host), False)
                ] * asks

    def partition(self, _):
        self.sides = [self.random.randrange(2) for _ in self.hosts]

    def restart(self, start):
        if start in self.hosts:
            self.land(start, start.writing[: self.random.randrange(3)])
            self.hosts[start.host] = again = Start(self, start.host, start.disk)
            assert {one.id for one in start.book.ready} <= {one.id for one in again.book.ready}
            start.writing, start.disk = [], list(start.disk)

    def replace(self, start):
        """With an empty disk or an old one. Two disks are proof against one loss at a time."""
        known = {one.id for start in self.hosts for one in start.book.known}
        due = {id: min(2, len(hosts)) for id, hosts in self.synced_by.items() if id in known}
        if self.doubles:
            self.doubles.clear()
        elif all(len(self.holders(id)) >= disks for id, disks in due.items()):
            kept = self.random.choice([0, self.random.randrange(len(start.disk) + 1)])
            self.hosts[start.host] = Start(self, start.host, start.disk[:kept])
            self.doubles += [start] * (self.random.random() < 0.5)

    def holders(self, id):
        return [one for one in self.hosts if any(copy.injected.id == id for copy in one.disk)]

    def check(self):
        for start in self.hosts + self.doubles:
            self.confirmed.update(filter(start.book.is_safe, start.unconfirmed))
            ready = [one.id for one in start.book.ready]
            assert len(set(ready)) == len(ready)
            assert set(ready) <= {copy.injected.id for copy in start.disk}
            self.confirmed.update(ready)
        assert all(len(self.synced_by[id]) >= min(2, self.size) for id in self.confirmed)

    def settle(self):
        """Go on without faults, until no host has anything to do."""
        for turn in count():
            for start in self.hosts:
                self.write(start)
            pairs = [(a, b) for a, b in permutations(self.hosts, 2) if a.book.owes(b.host)]
            if not pairs and not any(one.writing or one.book.unsaved() for one in self.hosts):
                return
            assert turn < 2000
            for near, far in pairs:
                far.book.take(near.host, near.book.offer(far.host))
                near.book.take(far.host, far.book.offer(near.host))


@pytest.mark.parametrize("seed", range(200))
def test_what_was_confirmed_or_obeyed_anywhere_is_obeyed_everywhere_in_the_end(seed, monkeypatch):
    monkeypatch.setattr(orderbook, "_CHANGES_AT_ONCE", 1 + seed % 7)
    fleet = Fleet(1 + seed % 5, seed)
    steps = {fleet.inject: 2, fleet.write: 15, fleet.send: 25, fleet.deliver: 50}
    steps |= {fleet.partition: 0.5, fleet.restart: 0.7, fleet.replace: fleet.size > 1}
    for step in fleet.random.choices(list(steps), list(steps.values()), k=800):
        step(fleet.random.choice(fleet.hosts + fleet.doubles))
        fleet.check()
    fleet.hosts[-1].book.add_stop(Stop(0, "asked"))
    fleet.settle()
    fleet.check()
    obeyed = {frozenset(one.id for one in start.book.ready) for start in fleet.hosts}
    assert len(obeyed) == 1 and obeyed.pop() >= fleet.confirmed != set()
    assert {start.book.stop for start in fleet.hosts} == {Stop(0, "asked")}


def test_a_host_alone_among_several_obeys_nothing():
    book = OrderBook(0, 2, 1)
    event = book.add_event(Event(at=60, do="load"), 0)
    book.saved(book.unsaved())
    assert not (book.ready or book.unsaved() or book.is_safe(event.id))


def test_an_offer_holds_only_what_is_new():
    fleet = Fleet(2)
    for _ in range(300):
        fleet.inject(fleet.hosts[0])
    fleet.settle()
    fleet.inject(fleet.hosts[0])
    assert len(fleet.hosts[0].book.offer(1).copies) == 1


_NO_HOLDER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no holder answers")


@pytest.mark.parametrize("reached", [1, pytest.param(2, marks=_NO_HOLDER)])
def test_a_host_that_lost_its_disk_gets_a_confirmed_event_back(reached):
    books = [OrderBook(host, 3, 1 + host) for host in range(3)]

    def swap(*hosts):
        for one, other in [*permutations(hosts)] * 3:
            books[one].saved(books[one].unsaved())
            books[other].take(one, books[one].offer(other))

    event = books[0].add_event(Event(at=9, do="trip", nodes=["i/0"]), 0)
    swap(0, 1)
    books[0] = OrderBook(0, 3, 4)
    swap(0, reached)
    assert books[0].ready == [event]
