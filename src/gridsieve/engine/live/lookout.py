"""Brings one live page what it shows: glances at all hosts' logs, and the ledger's facts."""

from contextlib import suppress

from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live.following import UNREADABLE, Follower, Logs, host_names
from gridsieve.engine.live.glances import Outlook
from gridsieve.engine.live.news import SILENT_S, broken
from gridsieve.ledger.entries import Break, Order
from gridsieve.records import orders
from gridsieve.scenario.model import Scenario


class Lookout:
    def __init__(self, scenario: Scenario, seat: Seat, logs: Logs, period_s: float) -> None:
        self._scenario, self._seat, self._logs = scenario, seat, logs
        self._slowdown = round(1000 * period_s / scenario.round_ms, 6)
        self._follower = Follower(scenario, logs, lambda _: True, with_rows=True)
        self._entries = 0  # of the ledger, that have been read

    def close(self) -> None:
        self._follower.close()

    def look(self, drawn: dict[int, int]) -> Outlook:
        """What is new. ``drawn`` has, by island, the first round whose plant's rows are wanted."""
        follower = self._follower
        glances = follower.poll(self._seat.ledger)
        ledger = self._seat.ledger  # it has each order that those have obeyed
        new, self._entries = ledger.entries[self._entries :], len(ledger)
        outlook = Outlook(host_names(ledger), glances, slowdown=self._slowdown)
        outlook.scenario = self._scenario if len(new) == len(ledger) else None
        outlook.events = orders.events_of(one for one in new if isinstance(one, Order))
        outlook.breaks = [broken(one) for one in new if isinstance(one, Break)]
        for number, island in enumerate(ledger.islands):
            if island.is_over:
                outlook.ended.append(number)
            elif island.owner is not None:
                outlook.owners[number] = ledger.writers[island.owner].index
        heard = {one.index for one in ledger.live() if follower.silence_s(one.id) < SILENT_S}
        outlook.silent = sorted({one.index for one in ledger.writers.values()} - heard)
        for number, since in drawn.items():
            if number in follower.progress and follower.progress[number].rounds > since:
                with suppress(*UNREADABLE):
                    outlook.rows += self._logs.plant_rows(number, since)
        return outlook
