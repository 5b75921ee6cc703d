"""Progress on standard error: a bar on a terminal, a line for each tenth in a pipe."""

import sys
import time
from bisect import insort
from collections import defaultdict
from typing import Self

from rich import progress

from gridsieve.cli import terminal
from gridsieve.cli.feeds import Feeds
from gridsieve.cli.verdict import pace
from gridsieve.records.observations import Marked, Observation
from gridsieve.scenario.model import Event, Scenario
from gridsieve.tools.grammar import counted

REDRAW_SECONDS = 0.1


class Bar:
    """Counts up to a total. It has no thread of its own, because its process forks."""

    def __init__(self, unit: str) -> None:
        self.unit = unit
        self.remark = ""
        self._console = terminal.console(sys.stderr)
        self._drawn_at = 0.0
        self._tenth = 0
        self._bar = progress.Progress(
            progress.BarColumn(bar_width=24),
            progress.TextColumn("{task.description}", markup=False),
            progress.TimeRemainingColumn(compact=True),
            console=self._console,
            auto_refresh=False,
            transient=True,
            redirect_stdout=False,
            redirect_stderr=False,
            disable=not self._console.is_interactive,
        )
        self._task = self._bar.add_task("starting", total=None)

    def __enter__(self) -> Self:
        self._bar.start()
        return self

    def __exit__(self, *error: object) -> None:
        self.stop()

    def stop(self) -> None:
        if self._bar.live.is_started:
            self._bar.stop()

    def count(self, done: int, total: int) -> None:
        words = f"{self.unit} {done:,} of {total:,}{self.remark}"
        if self._bar.disable:
            if done * 10 // total > self._tenth:
                self._tenth = done * 10 // total
                self.note(words)
        elif time.monotonic() - self._drawn_at > REDRAW_SECONDS or done >= total:
            self._drawn_at = time.monotonic()
            self._bar.update(
                self._task, completed=done, total=total, description=words, refresh=True
            )

    def note(self, text: str, style: str = "") -> None:
        self._console.print(terminal.text(text, style), soft_wrap=True)


class RunBar(Bar):
    """Follows an engine, and names each node as the first honest neighbor isolates it."""

    def __init__(self, scenario: Scenario, engine: str, feeds: Feeds | None = None) -> None:
        super().__init__("round")
        self._feeds = feeds
        self._rounds = scenario.rounds
        self._name = scenario.name
        self._engine = engine
        self._turns: dict[str, list[Event]] = defaultdict(list)  # hijacks and reinstatements
        self._named: dict[str, int] = {}  # by isolated node: its reinstatements until then
        self._reloaded: set[str] = set()  # isolated nodes, also from before a resume
        self._lag = ""
        for event in scenario.events:
            self._learn(event)

    def started(self, controllers: int, slowdown: float) -> None:
        fleet = counted(controllers, "controller")
        # Only the verdict can say that a run kept real time.
        live = self._engine == "live"
        how = f"live at slowdown {slowdown:g}" if live else pace(self._engine, slowdown)
        self.note(f"{self._name}: started {fleet}, {how}")
        if self._feeds:
            self._feeds.start(controllers)

    def advanced(self, round: int) -> None:
        count = len(self._reloaded.union(self._named))
        isolated = f"{counted(count, 'node')} isolated" if count else ""
        self.remark = "".join(f", {words}" for words in (isolated, self._lag) if words)
        self.count(round, self._rounds)
        if self._feeds:
            self._feeds.advance(round)

    def news(self, seen: list[Observation]) -> None:
        for one in (one for one in seen if isinstance(one, Marked) and one.mark == "hijacked"):
            if self._hijacks(one.node, one.round)[-1:] != [True]:
                self._reloaded.add(one.subject)
        if self._feeds:
            self._feeds.tell(seen)

    def lagging(self, words: str) -> None:
        self._lag = words

    def injected(self, event: Event) -> None:
        self.note(f"round {event.at}: {event.do} {', '.join(event.named)} (injected)")
        self._learn(event)

    def isolated(self, round: int, observer: str, subject: str, reason: str) -> None:
        hijacks = self._hijacks(subject, round)
        reinstatements = hijacks.count(False)
        told = reinstatements <= self._named.get(subject, -1)
        if told or self._hijacks(observer, round)[-1:] == [True]:
            return
        self._named[subject] = reinstatements
        words = f"round {round}: {subject} isolated by {observer} ({reason})"
        if any(hijacks):  # even if reinstated since: a restarted observer reloads old isolations
            self.note(words, "yellow")
        else:
            self.note(f"{words}, but it is honest", "red")

    def broken(self, round: int, island: str, node: str, promise: str, words: str) -> None:
        self.note(f"round {round}: {promise} is broken at {node or island}: {words}", "red")

    def _learn(self, event: Event) -> None:
        if event.kind.changes_honesty:
            for node in event.nodes:
                insort(self._turns[node], event, key=lambda turn: (turn.at, turn.kind.compromises))

    def _hijacks(self, node: str, round: int) -> list[bool]:
        """Its past so far: True for each hijack, and False for each reinstatement."""
        return [turn.kind.compromises for turn in self._turns[node] if turn.at <= round]
