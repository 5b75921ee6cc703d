"""Copying a log to its backups, in a seeded simulation with slow, cut-off and wiped hosts."""

from random import Random

import pytest

from gridsieve.engine.cluster.replication import CONNECTIONS, Replication
from gridsieve.records.segment import SegmentKey

CANDIDATES = [1, 2, 3]
PATIENCE_S = 0.75


class Ring:
    """Host 0 has rejoined on an empty disk. Its earlier log is spread over its candidates."""

    def __init__(self, seed):
        self.random = random = Random(seed)
        earlier = [SegmentKey(0, 0, number) for number in range(60)]
        self.disks = {host: {*random.sample(earlier, 20)} for host in CANDIDATES}
        self.unsynced = {host: set() for host in CANDIDATES}
        self.incarnations = dict.fromkeys(CANDIDATES, 0)
        self.own, self.new, self.cut, self.now, self.preferred = set(), [], set(), 0.0, 1
        self.state = Replication(
            lambda: sorted(self.own), SegmentKey(0, 900, 0), CANDIDATES, PATIENCE_S
        )
        self.tasks = {}  # by host and connection: the task, and whether the host has taken it
        self.connected = {}  # likewise: the start of the host that the connection leads to

    def add(self, keys):
        self.new += sorted(keys - self.own)
        self.own |= keys

    def segment(self):
        self.now += 0.25
        self.add({SegmentKey(0, 900, sum(key.incarnation == 900 for key in self.own))})

    def update(self):
        new, self.new = self.new, []
        self.state.update(self.now, (self.preferred, self.incarnations[self.preferred]), new)

    def work(self, host=None, number=None):
        """One connection takes its next step: it gets a task, is heard, or gets its answer."""
        if host is None:
            host, number = self.random.choice(CANDIDATES), self.random.randrange(CONNECTIONS)
        self.update()
        end = host, number
        if end not in self.tasks:
            if task := self.state.take(self.now, host, number):
                self.tasks[end] = task, None
            return
        task, there = self.tasks.pop(end)
        start = self.incarnations[host]
        if host in self.cut or self.connected.setdefault(end, start) != start:
            self.connected.pop(end, None)
            self.state.end(task, failed=True)
        elif there is None:
            (self.disks if task.synced else self.unsynced)[host].update(task.keys)
            self.tasks[end] = task, self.has(host)
        else:
            self.answer(task, there)

    def answer(self, task, there):
        if task.keys:
            self.state.answered(task.host)
        else:
            self.state.listed(task.host, there)
            if there - self.own:
                self.add(there)
                self.state.fetched(task.host)
        self.state.end(task, failed=False)

    def has(self, host):
        return self.disks[host] | self.unsynced[host]

    def restart(self):
        host = self.random.choice(CANDIDATES)
        self.incarnations[host] += 1
        self.unsynced[host] = set()
        self.disks[host] = self.random.choice([set(), self.disks[host]])

    def partition(self):
        self.cut = {host for host in CANDIDATES if self.random.random() < 0.4}

    def prefer(self):
        self.preferred = self.random.choice(CANDIDATES)

    def settle(self):
        for _ in range(60):
            for host in CANDIDATES:
                for number in range(CONNECTIONS):
                    self.work(host, number)


@pytest.mark.parametrize("seed", range(100))
def test_once_the_faults_are_over_the_backup_has_the_whole_log(seed):
    ring = Ring(seed)
    steps = {
        ring.segment: 8,
        ring.work: 200,
        ring.restart: 0.5,
        ring.partition: 1,
        ring.prefer: 0.3,
    }
    for step in ring.random.choices(list(steps), list(steps.values()), k=2500):
        step()
    ring.cut = set()
    ring.settle()
    assert ring.state.is_idle and ring.state.chosen == ring.preferred
    assert ring.has(ring.preferred) >= ring.own


def test_a_new_segment_waits_for_no_backlog_and_for_no_silent_host():
    ring = Ring(0)
    ring.settle()
    ring.segment()
    ring.update()
    (unanswered,) = ring.state.take(ring.now, 1, 5).keys
    ring.now += PATIENCE_S
    ring.update()
    assert ring.state.take(ring.now, 2, 5).keys == [unanswered]
    ring.state.listed(2, [unanswered])
    backlog = [ring.state.take(ring.now, 2, number) for number in range(3)]
    assert [task and task.synced for task in backlog] == [True, True, None]
    ring.segment()
    ring.update()
    assert ring.state.take(ring.now, 2, 2) == (2, [max(ring.own)], False)


def test_the_log_that_a_host_has_lost_comes_back_from_every_candidate():
    ring = Ring(0)
    everything = set().union(*ring.disks.values())
    ring.settle()
    assert ring.has(1) == ring.own == everything
