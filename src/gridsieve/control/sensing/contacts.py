"""A node's check of its breaker contacts, against its lines' currents and the other watchers' word.

Healthy watchers of a breaker read the same in the same round, so of two that differ one is not.
"""

from typing import final

from mypy_extensions import i64

from gridsieve.control.params import FREE_ROUNDS, NEVER, READING_LIFE_ROUNDS, STUCK_SAMPLES
from gridsieve.control.readings.supposition import refuted
from gridsieve.control.sensing.ohm import flows
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.control.site import Site


@final
class ContactCheck:
    def __init__(self, site: Site, sensors: Sensors) -> None:
        # The watchers that differ, with the dates of their first and last readings that did.
        self.at_odds: dict[int, tuple[int, int]] = {}
        self.any_at_odds = False
        self._site, self._sensors = site, sensors
        mine = site.grid.contacts[site.index]
        self._own_lines = [  # each with the place of its contact
            (line, mine.index(feeder.breaker))
            for line, feeder in enumerate(site.grid.feeders[site.index])
            if feeder.breaker in mine
        ]
        self._outvoted_until: i64 = NEVER
        self._round: i64 = NEVER
        self._opened: i64 = 0  # in that round
        self._flowing: i64 = 0  # samples in a row with a current in a line that reads open
        self._failed_at: i64 = NEVER

    def differs(self, origin: i64, date: i64, opened: i64) -> bool:
        """Take a reading, and tell whether this node read one of its contacts otherwise."""
        sensors, grid = self._sensors, self._site.grid
        differs = False
        if date <= sensors.round and sensors.has_sample(date):
            mine, theirs = sensors.opened_at(date), grid.contacts[origin]
            for place, breaker in enumerate(grid.contacts[self._site.index]):
                if breaker in theirs:
                    differs |= mine >> place & 1 != opened >> theirs.index(breaker) & 1
        if differs:
            self.at_odds[origin] = self.at_odds.get(origin, (date, date))[0], date
            self._recount()
        else:
            self.clear(origin)
        return differs

    def clear(self, origin: i64) -> None:
        if self.any_at_odds and self.at_odds.pop(origin, None) is not None:
            self._recount()

    def fails(self, date: i64) -> bool:
        """Whether the node must doubt its own sensors."""
        sensors = self._sensors
        if (sensors.opened or self._opened) and sensors.round > self._round:
            self._round, self._opened = sensors.round, sensors.opened
            self._flowing = self._flowing + 1 if self._an_open_line_flows() else i64(0)
            if self._flowing >= STUCK_SAMPLES:  # an arc may outlast the contact's travel
                self._failed_at = sensors.round
        return date < self._outvoted_until or date - self._failed_at < FREE_ROUNDS

    def _an_open_line_flows(self) -> bool:
        sensors, accuracy = self._sensors, self._site.make.accuracy
        return any(
            sensors.opened >> place & 1 and flows(accuracy, sensors.lines[line])
            for line, place in self._own_lines
        )

    def _recount(self) -> None:
        """A reading outlasts its fault, so only those outvote a node that differed at one time."""
        spans, grid, me = self.at_odds, self._site.grid, self._site.index
        self.any_at_odds, self._outvoted_until = len(spans) > 0, NEVER
        for _, date in spans.values():
            voters = {node for node, (first, last) in spans.items() if first <= date <= last}
            if refuted(grid, me, voters):
                self._outvoted_until = max(self._outvoted_until, i64(date) + READING_LIFE_ROUNDS)
