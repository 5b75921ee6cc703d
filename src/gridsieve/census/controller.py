"""One converter's controller: samples and datagrams in; datagrams, writes and a setpoint out."""

from math import isnan
from typing import Final

from mypy_extensions import i64, mypyc_attr

from gridsieve.census.census import Census
from gridsieve.census.fields import LARGEST
from gridsieve.census.ledger import Ledger, Write
from gridsieve.census.links import Change, Links
from gridsieve.census.message import JOINING, OLDEST_SAMPLE, SENSOR_FAULT, Message
from gridsieve.census.neighbor import NEVER, TIMELY, Neighbor
from gridsieve.census.own import Own
from gridsieve.census.physics import at_limit
from gridsieve.census.policy import Policy
from gridsieve.census.ranks import clip
from gridsieve.census.sample import CURRENT_LIMIT, Sample
from gridsieve.census.selfcheck import SelfCheck, on_scale
from gridsieve.census.site import Keys, Site

STATUSES: Final = ("ok", "degraded", "joining", "sensor_fault")
_OK: Final = 0
_DEGRADED: Final = 1
_JOINING: Final = 2
_SENSOR_FAULT: Final = 3

_BRIEFLY: Final = 14  # rounds of joining, for which the others may count on a node to move
_AWAIT_ALL: Final = 30  # rounds for which a joining node waits for silent neighbors ...
_AWAIT_NOTICE: Final = 60  # ... for the next notice from one that it hears ...
_AWAIT_AGREEMENT: Final = 120  # ... and for those and its disk, in all
_AWAIT_JOINER: Final = 20  # rounds for which it then stays joining if its neighbors all are too
_VOLTAGE_SPAN: Final = 0.1  # setpoints aim no further than this from nominal


@mypyc_attr(allow_interpreted_subclasses=True)
class Controller:
    def __init__(
        self,
        site: Site,
        keys: Keys,
        policy: Policy,
        incarnation: int,
        setpoint: float | None,
        notices: list[bytes],
    ) -> None:
        self.site = site
        self.keys = keys
        self.policy = policy
        self.incarnation: i64 = incarnation or 1  # an echo of 0 means "unheard"
        self.ledger = Ledger(site, keys, setpoint, notices)
        neighbors = [
            Neighbor(index, slot, keys.links[slot]) for slot, index in enumerate(site.neighbors)
        ]
        self.census = Census(site, keys, self.incarnation, neighbors)
        self.own = Own(neighbors)
        self.own.surveys = self.census.surveys
        self.links = Links(site, keys, policy, self.ledger, self.census, self.own)
        self.status: i64 = _JOINING
        self.holding = False
        self.serial: i64 = 0
        self.sample = Sample(NEVER, 0.0, 0.0, 0.0, 0.0, [])
        self.announced = False  # that it is joining
        self.joining_since: i64 = -1
        self.linked_since: i64 = -1
        self.storing_at: i64 = -1  # the last round in which it had something left to sync
        self.self_check = SelfCheck(site.grid)
        self.clamped = False

    @property
    def est_voltage(self) -> float:
        return self.own.est_voltage

    @property
    def est_share(self) -> float:
        return self.own.est_share

    @property
    def setpoint(self) -> float:
        return self.own.setpoint

    @property
    def committed(self) -> float:
        return self.ledger.committed

    @property
    def heard(self) -> i64:
        return self.links.heard

    def step(self, round: i64, sample: Sample | None, datagrams: list[bytes]) -> list[bytes]:
        """Run one round. Returns a datagram for each neighbor, by slot."""
        own, links = self.own, self.links
        if sample is not None and self.sample.round < sample.round <= round:
            self._sense(sample)
        age = round - self.sample.round
        own.blind = age > TIMELY
        lost = age > (OLDEST_SAMPLE if own.joined else TIMELY)
        skipped = round - own.round - 1
        if own.round < 0 or skipped > TIMELY or lost:
            self._rejoin(round)
        own.round = round

        self.census.begin()
        for datagram in datagrams:
            links.receive(datagram)
        for neighbor in own.neighbors:
            neighbor.trail.close(round)
        links.review(round)
        if links.screens:
            self.census.advance(round, self.sample.round, links.usable > 0)
            own.tally, own.counted = self.census.tally, self.census.mine
            own.cut_out = self.census.cut_out

        message = Message(self.site.index, self.incarnation, self.serial, round, links.usable)
        self.serial += 1
        message.flags = SENSOR_FAULT if own.sensor_fault else 0
        if not own.joined and not self._join(round):
            message.flags |= JOINING
            own.pinned = round - self.joining_since > _BRIEFLY
        else:
            self._estimate(message)
            self._drive(message)
        return links.send(message)

    def take_write(self) -> Write | None:
        """What must go to the disk now. The first round only shows what was found there."""
        if self.serial <= 1 and not self.ledger.queue:
            return None
        return self.ledger.take_write(self.own.round, self.own.setpoint)

    def confirm(self, round: i64, ok: bool) -> None:
        notices = self.ledger.confirm(round, ok, self.holding)
        for notice in notices:
            self.links.enact(notice)
        if notices:
            self.links.review(round)

    def order(self, round: i64, order: bytes) -> None:
        if self.links.reinstate(round, order):
            self.census.discard()
            self._rejoin(round)

    def take_changes(self) -> list[Change]:
        changes = self.links.changes
        self.links.changes = []
        return changes

    def _sense(self, raw: Sample) -> None:
        self.sample = sample = on_scale(raw)
        if self.links.screens:
            self.own.sensor_fault = not self.self_check.passes(sample)
            if not self.own.sensor_fault:
                self.census.sense(sample, self.own.pinned)

    def _rejoin(self, round: i64) -> None:
        """After a start, a pause or a time without samples, nothing known is current."""
        if self.own.round < 0:
            self.links.started_at = round
        self.status = _JOINING
        self.own.joined = self.holding = self.own.pinned = False
        self.announced = False
        self.joining_since = round
        self.linked_since = -1
        self.census.wake(round)
        self.own.est_voltage = self.own.est_share = 0.0

    def _join(self, round: i64) -> bool:
        own, links = self.own, self.links
        if isnan(own.setpoint) and not own.blind:
            own.setpoint = self.sample.setpoint
        if not self.announced or own.blind:
            self.announced = True
            return False  # one message must say so: the next does not continue from the last
        if not links.linked:
            self.linked_since = -1
            if any(not neighbor.accused() for neighbor in links.neighbors):
                return False
        if self.linked_since < 0:
            self.linked_since = round
        stored = self.ledger.settled() or self.ledger.failing
        ready = stored and links.caught_up(round, round - self.joining_since < _AWAIT_ALL)
        if not stored:
            self.storing_at = round
        # A neighbor that has anything to hand back does so within some rounds.
        lull = round - max(self.linked_since, self.storing_at)
        if not ready and lull < _AWAIT_NOTICE and round - self.linked_since < _AWAIT_AGREEMENT:
            return False
        own.joined = True
        own.joined_at = round
        own.est_voltage, own.est_share = self.sample.voltage, self.sample.share
        return True

    def _estimate(self, message: Message) -> None:
        own, sample = self.own, self.sample
        message.voltage = message.input_voltage = sample.voltage
        message.low_voltage = message.high_voltage = sample.voltage
        message.share = message.input_share = sample.share
        message.low_share = message.high_share = sample.share
        message.reference = sample.reference
        message.sensed_at = sample.round
        message.last_voltage, message.last_share = own.est_voltage, own.est_share
        for neighbor in own.neighbors:
            if neighbor.usable:
                theirs = neighbor.message
                age = message.round - theirs.round
                message.quote(neighbor.index, age, theirs.est_voltage, theirs.est_share)
        self.policy.prepare(own, message)
        _make_lawful(message)
        voltage, share = self.policy.rule(message)
        if self.links.screens and not (abs(voltage) <= LARGEST and abs(share) <= LARGEST):
            raise ValueError(f"the policy's estimates are {voltage} and {share}")
        own.est_voltage = message.est_voltage = _sendable(voltage)
        own.est_share = message.est_share = _sendable(share)
        own.remember()

    def _drive(self, message: Message) -> None:
        own, round = self.own, message.round
        self.holding = not self.links.usable
        if self.holding and self.status == _JOINING and self._stays_joining(round):
            self.holding = False
            own.pinned = own.setpoint != self.ledger.committed
            return
        overdue = self.ledger.overdue(round)
        frozen = own.blind or overdue
        if self.holding:
            own.held_at = round
        # On a failing disk it falls back now, or any later hold would jolt the island. But one
        # that has failed since the start may be old, and its setpoint far off.
        failed = overdue and self.ledger.failing and self.ledger.confirmed_at >= 0
        if self.holding or (failed and not own.blind):
            if not isnan(self.ledger.committed):
                own.setpoint = self.ledger.committed
        elif not frozen:
            span = _VOLTAGE_SPAN + CURRENT_LIMIT * self.site.grid.droop
            wanted = self.policy.steer(own, message)
            if isnan(wanted):
                raise ValueError("the policy's setpoint is not a number")
            own.setpoint = clip(wanted, 1.0 - span, 1.0 + span)
            self.clamped = own.setpoint != wanted
        limited = at_limit(self.site.grid.accuracy, self.sample.share)
        own.pinned = self.holding or frozen or self.clamped or limited
        self.status = _SENSOR_FAULT if own.sensor_fault else _DEGRADED if self.holding else _OK

    def _stays_joining(self, round: i64) -> bool:
        """With no usable neighbor. Falling back on another committed setpoint would be a move."""
        committed = self.ledger.committed
        if not isnan(committed) and committed != self.own.setpoint:
            return True
        return round - self.own.joined_at < _AWAIT_JOINER and self.links.awaits_joiner()


def _make_lawful(message: Message) -> None:
    """Whatever a policy or a lying census put in, neighbors must find no proof against it."""
    message.input_voltage = _sendable(message.input_voltage)
    message.input_share = _sendable(message.input_share)
    message.low_voltage = min(_sendable(message.low_voltage), message.voltage)
    message.high_voltage = max(_sendable(message.high_voltage), message.voltage)
    message.low_share = min(_sendable(message.low_share), message.share)
    message.high_share = max(_sendable(message.high_share), message.share)


def _sendable(value: float) -> float:
    if isnan(value):
        raise ValueError("the policy gave a value that is not a number")
    return clip(value, -LARGEST, LARGEST)
