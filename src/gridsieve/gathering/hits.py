"""The rounds in which a live run's events really began and ended, from what its hosts observed.

An owner gives a late order new rounds. But a signal can be late too, and an owner can stall while
it posts an order.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import TypeVar, get_args

from msgspec.structs import replace

from gridsieve.faults import timeline
from gridsieve.gathering.witness import Witness
from gridsieve.records.faults import HAD_ORDER, Fault
from gridsieve.records.history import History
from gridsieve.records.observations import (
    Lingering,
    OfNode,
    OrderPosted,
    OrdersRead,
    Postponed,
    Prolonged,
    Restarting,
    Scheduled,
    Signalled,
    Stage,
)
from gridsieve.runfolder.tables import Hit
from gridsieve.scenario.model import Event, Island, Scenario
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

_Kind = TypeVar("_Kind", bound=OfNode)


def _by_node(homes: Mapping[str, Witness], kind: type[_Kind]) -> dict[str, list[_Kind]]:
    found = defaultdict(list)
    for host in dict.fromkeys(homes.values()):
        for seen in host.seen[kind]:
            if homes.get(seen.node) is host:
                found[seen.node].append(seen)
    return found


class Schedule:
    """The run's events, with the rounds that one island's owners have given them."""

    def __init__(
        self, history: History, island: Island, moves: Iterable[Scheduled], rounds: int
    ) -> None:
        self.scenario, self.orders, self.cuts = history.scenario, history.orders, history.cuts
        self._listed, self._island, self._rounds = history.scenario.events, island, rounds
        self._moves = {one.event: one for one in moves if one.event < len(self._listed)}
        if self._moves:
            self.scenario = replace(self.scenario, events=[*self._listed])
            self.cuts = dict(self.cuts)
        for number, one in self._moves.items():
            self.scenario.events[number] = one.applied_to(listed := self._listed[number])
            if (cut := self.cuts.get(number)) and cut.until:
                until = max(cut.until + one.round - listed.at, one.until)
                self.cuts[number] = cut._replace(until=until)
            if (order := self.order_of(number)) is not None and order not in self._moves:
                self.scenario.events[order] = replace(self._listed[order], at=one.round)

    def order_of(self, event: int) -> int | None:
        """The injected event that it is; or the reinstatement after which it, a hijack, goes on.

        That one may name no node of this island, and then has its round here from the hijack.
        """
        before = bisect_right(self.orders, event)
        return self.orders[before - 1] if before else None

    def correct(self, hit: Hit) -> bool:
        """Whether its island got as far as that."""
        if moved := self._moves.get(hit.event):
            hit.round, hit.until = moved.round, moved.until if moved.until <= self._rounds else None
        return hit.round < self._rounds

    def faults(self) -> Iterator[Fault]:
        """For each node of a late order, the rounds from its date until it began."""
        for number, moved in sorted(self._moves.items()):
            listed, until = (
                self._listed[number],
                moved.round if moved.round < self._rounds else None,
            )
            if listed.at < min(moved.round, self._rounds):
                for node in dict.fromkeys(listed.by_island()[self._island.name].named):
                    yield Fault(listed.at, until, node, None, "silence", "order")


class Signals:
    """Crashes and pauses on one island. ``homes`` has each node's machines."""

    def __init__(
        self,
        scenario: Scenario,
        numbers: Iterable[int],
        homes: Mapping[str, Witness],
        prolonged: Mapping[int, Prolonged],
        rounds: int,
    ) -> None:
        self._seed = scenario.seed
        self._homes, self._prolonged = homes, prolonged
        self._told, self._restarting = _by_node(homes, Signalled), _by_node(homes, Restarting)
        self._lingering = _by_node(homes, Lingering)
        self._rounds = rounds
        self._events: dict[str, dict[int, Event]] = defaultdict(dict)  # by node and number
        for number in numbers:
            event = scenario.events[number]
            if number in prolonged:
                event = replace(event, until=prolonged[number].until)
            for node in homes.keys() & event.nodes if event.kind.target == "process" else ():
                self._events[node][number] = event
        for seen in chain(*_by_node(homes, Postponed).values()):
            own, number = self._events[seen.node], seen.event
            if number in own:
                own[number] = replace(own[number], at=seen.round, until=seen.until)
        self._stuck: dict[str, int] = {}  # by node: a start that was due, and never came
        self.slow_starts: list[Restarting] = []  # of the user's code, in the hits corrected so far
        self._taken: dict[str, list[tuple[int, int | None]]] = {}

    def correct(self, hit: Hit) -> bool:
        """Whether it happened. Each edge waits for the last step before it, its own or not."""
        event, steps = self._events[hit.node][hit.event], self._steps(hit.node)

        def real(round: int) -> int | None:
            taken = steps[bisect_right(steps, round, key=lambda step: step[0]) - 1][1]
            return None if taken is None else max(round, taken)

        # A host that rejoins takes only the last of the steps that it missed.
        later = (taken for at, taken in steps if event.at < at < (event.until or self._rounds))
        start = next((at for at in (real(event.at), *later) if at is not None), None)
        if start is None:
            return False
        late = self._prolonged.get(hit.event)
        if late and late.round in self._homes[hit.node].firsts:  # its first run may have ended
            start = max(start, late.round)
        hit.round = start
        if event.until is not None:
            until = max(real(event.until) or event.until, start)
            hit.until = until if until <= self._rounds else None
        return True

    def faults(self) -> Iterator[Fault]:
        """The disks that held up a node's last start to the end, or the death before that."""
        for node in sorted(self._events):
            opening = [one for one in self._restarting[node] if one.stage == "opening"]
            steps = self._steps(node)
            since = self._stuck.get(node, self._rounds)
            if opening and steps and steps[-1][1] == self._rounds:
                last = max(one.round for one in opening)
                since = last if last >= steps[-1][0] else since
            if self._rounds - since > TIMELY_ROUNDS:
                yield Fault(since, None, node, None, "slow_sync")

    def _steps(self, node: str) -> list[tuple[int, int | None]]:
        """A ``cache`` of a method makes a cycle, which keeps all that the witnesses have seen."""
        if node not in self._taken:
            self._taken[node] = self._find_steps(node)
        return self._taken[node]

    def _find_steps(self, node: str) -> list[tuple[int, int | None]]:
        """Each step's planned round, and the real one if it was taken."""
        told = {seen.planned: seen.round for seen in reversed(self._told[node])}
        lingered = {seen.round for seen in self._lingering[node]}  # the killed process did not end
        steps: list[tuple[int, int | None]] = []
        for step in timeline.steps_of(self._seed, 0, node, list(self._events[node].values())):
            real = told.get(step.round)
            if real is not None and step.action == "start":
                real = self._back(node, step.round, real)
            elif step.round in lingered:
                real = self._logged_until(node, step.round)
                if real >= self._rounds:
                    self._stuck.setdefault(node, step.round)
            steps.append((step.round, self._rounds if node in self._stuck else real))
        return steps

    def _back(self, node: str, planned: int, started: int) -> int:
        """A node is down until it has opened its store and started its policy or program.

        If it does not while its host runs, only its disk accounts for that. The user's code is no
        excuse: if that hangs, or takes longer than a gap may last, the crash ended as it began.
        """
        reboot = self._reboot(node, started)
        own = [one for one in self._restarting[node] if one.planned >= planned]
        opening, opened, _, ready = (
            [one.round for one in own if one.stage == stage and one.round < reboot]
            for stage in get_args(Stage)
        )
        never = self._logged_until(node, started) if len(opening) > len(opened) else started
        back = max(started, min(ready, default=never))
        starting = [one for one in own if one.stage == "starting" and one.round < reboot]
        first = min(starting, key=lambda one: (one.planned, -one.round), default=None)
        if first is None or min(ready, default=self._rounds) - first.round <= TIMELY_ROUNDS:
            return back
        self.slow_starts.append(first)
        return max(started, first.round)

    def _reboot(self, node: str, round: int) -> int:
        """The first round of its host's next start after this round."""
        return min((first for first in self._homes[node].firsts if first > round), default=NEVER)

    def _logged_until(self, node: str, round: int) -> int:
        """Where the log ends of that start of its host which ran this round."""
        logged = self._homes[node].logged.within(round, self._reboot(node, round))
        return max((until for _, until in logged), default=round)


class Deliveries:
    """Every other event. ``homes`` has the machines of each node, and of the island's plant."""

    def __init__(
        self,
        schedule: Schedule,
        island: Island,
        homes: Mapping[str, Witness],
        prolonged: Mapping[int, Prolonged],
        rounds: int,
    ) -> None:
        self._events, self._island = schedule.scenario.events, island
        self._homes, self._prolonged, self._rounds = homes, prolonged, rounds
        self._order_of, self._cut_short = schedule.order_of, schedule.cuts
        # The first round in which a host had posted an order, and a node or a plant had read it.
        self._posted: dict[tuple[Witness, int], int] = {}
        self._read: dict[tuple[str, int], int] = {}
        for host in dict.fromkeys(homes.values()):
            for posted in sorted(host.seen[OrderPosted], key=lambda seen: seen.round):
                self._posted.setdefault((host, posted.order), posted.round)
            for read in sorted(host.seen[OrdersRead], key=lambda seen: seen.round):
                self._read.setdefault((read.node, read.order), read.round)
        self._had: dict[tuple[int, str], int] = {}
        self._faults: set[Fault] = set()

    def correct(self, hit: Hit) -> bool:
        """Whether it may have had an effect. Where a log is missing, it may.

        An event that several nodes carry out is in force once the last of them has it.
        """
        event, island = self._events[hit.event], self._island.name
        actor = island if event.kind.target == "plant" else hit.node
        dated = event.at
        if late := self._prolonged.get(hit.event):
            if event.goes_by_date and self._came_late(late, island):
                dated = late.round
            hit.until = late.until if late.until <= self._rounds else None
            hit.round = max(dated, self._begun(late, actor))
            if event.kind.compromises or event.kind.attacks:  # a part may have run before
                hit.round = self._homes[hit.node].first_run(event.at, hit.round)
        if hit.event in self._cut_short:
            cut = self._cut_short[hit.event]
            own_end = late.until if late else cut.until
            until = min(self._obeyed(cut.order, hit.node), own_end or self._rounds)
            hit.until = until if until < self._rounds else None
        if (order := self._order_of(hit.event)) is None:
            return True
        end = hit.until or self._rounds
        hit.round = max(hit.round, self._obeyed(order, actor))
        happened = hit.round < end
        if not happened and event.at < end:
            self._too_late(event, hit.node, hit.round)
        elif dated > event.at:
            self._too_late(event, hit.node, dated)
        if event.kind.target in ("operator", "network"):
            links = event.links_on(self._island)
            nodes = event.actors_on(self._island)
            obeyed = [hit.round, *(max(dated, self._obeyed(order, node)) for node in nodes)]
            last = max([*obeyed, *(self._unsure_until(order, node) for node in nodes)])
            first, hit.round = min(obeyed), min(last, end - happened)
            if event.kind.target == "operator" and obeyed[0] < hit.round:
                self._faults.add(Fault(obeyed[0], hit.round, hit.node, None, "silence", HAD_ORDER))
            for a, b in links if first < hit.round else []:
                for ends in ((a, b), (b, a)):
                    self._faults.add(Fault(first, hit.round, *ends, "silence", "order"))
        return happened

    def _begun(self, late: Prolonged, actor: str) -> int:
        """It names the round by which all have it. One that lags may read a late order sooner."""
        read = self._read.get((actor, late.event), late.round)
        return min(read, late.round) if self._came_late(late, actor) else late.round

    def _came_late(self, late: Prolonged, actor: str) -> bool:
        """Else it had the event long before, and a takeover has put that off."""
        return self._posted.get((self._homes[actor], late.event), -1) >= late.round

    def miss(self, hit: Hit) -> None:
        """A crash or a pause did not happen. That is no mystery if its order was not there."""
        event = self._events[hit.event]
        is_injected = self._order_of(hit.event) is not None
        if is_injected and (came := self._obeyed(hit.event, hit.node)) > event.at:
            self._too_late(event, hit.node, came)

    def _too_late(self, event: Event, node: str, came: int) -> None:
        until = came if came < self._rounds else None
        self._faults.add(Fault(event.at, until, node, None, "silence", "order"))

    def faults(self) -> list[Fault]:
        """The events that came too late, and the links on which one was in force only in part."""
        return sorted(self._faults, key=repr)

    def _unsure_until(self, order: int, node: str) -> int:
        """The end of the rounds in which its host ran unlogged, and may have lacked an order."""
        host = self._homes[node]
        posted = self._posted.get((host, order), self._rounds)
        return max((span.until for span in host.gone if span.until <= posted), default=0)

    def _obeyed(self, order: int, name: str) -> int:
        if (order, name) not in self._had:
            self._had[order, name] = self._find_obeyed(order, name)
        return self._had[order, name]

    def _find_obeyed(self, order: int, name: str) -> int:
        """The first round in which a node or a plant had an order; the run's end if it never had.

        Its host logs by when all had it. One that ran meanwhile says exactly when.
        """
        host, at = self._homes[name], self._events[order].at
        if at >= self._rounds or at not in host.logged:
            return at
        if (posted := self._posted.get((host, order), self._rounds)) == at:
            return at
        read = self._read.get((name, order), posted)
        _, unlogged = next(iter(host.logged.within(at, self._rounds)))
        return max(at, min(posted, read, unlogged))
