"""Make a live run that broke a promise smaller, by its tape, for as long as it breaks the same way.

What was measured of the machines stays true of the smaller run. So only the end, the events of the
plant and of malware, and the datagrams that came in their own round are taken out.
"""

import shlex
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

from msgspec import Struct, structs

from gridsieve import judge
from gridsieve.engine import replay as engine
from gridsieve.engine.replay.survey import Survey, survey
from gridsieve.errors import InputError
from gridsieve.runner import replaying, trust
from gridsieve.system import folders
from gridsieve.tools.fuzz.shrink import RUNS, TAIL
from gridsieve.tools.fuzz.trial import Failure, trial_of
from gridsieve.tools.grammar import counted

Part = TypeVar("Part")

_DROPPED = ("plant", "malware")  # the targets of events that leave no trace in a run's timing
_LISTED = 8


class Shrunk(Struct, kw_only=True):
    failure: Failure
    folder: str
    island: str
    rounds: int
    events: list[int]  # that are left, by their indexes in the live run
    early: list[tuple[int, str]]  # each round and node that still gets a datagram of that round
    has_code: bool

    def __str__(self) -> str:
        early = ", ".join(f"{node} in round {round}" for round, node in self.early[:_LISTED])
        early += f" and {len(self.early) - _LISTED:,} more" if self.early[_LISTED:] else ""
        words = ["gridsieve", "replay", self.folder, "--out", "NEW"]
        return "\n".join(
            [
                str(self.failure),
                f"  shrunk to {self.island}, {counted(self.rounds, 'round')} and "
                f"{counted(len(self.events), 'event')}",
                f"  messages that come in their own round: {early or 'none'}",
                f"  replay: {shlex.join([*words, '--trust-code'] if self.has_code else words)}",
            ]
        )


class _Search:
    def __init__(self, original: engine.Original, start: Survey, code: replaying.Code) -> None:
        self.best, self._runs_left = start, RUNS
        self._original, self._code = original, code
        self.events = dict(zip(start.events, code.scenario.events, strict=True))
        self.failure: Failure | None = None

    def run(self, case: Survey, out: Path) -> list[Failure]:
        events = [self.events[number] for number in case.kept_events]
        code = self._code._replace(scenario=structs.replace(self._code.scenario, events=events))
        replaying.fill(out, self._original, [case], code, workers=1)
        return trial_of(judge.judge(out, workers=1)).failures

    def takes(self, case: Survey) -> bool:
        """If it still breaks the same clause. The first case sets which that is."""
        if not self._runs_left:
            return False
        self._runs_left -= 1
        with tempfile.TemporaryDirectory(prefix="gridsieve-trial-") as folder:
            for found in self.run(case, Path(folder)):
                if found.promise and found.kind == (self.failure or found).kind:
                    self.best, self.failure = case, found
                    return True
        return False

    def shorten(self) -> None:
        assert self.failure is not None
        for end in ((self.failure.round or 0) + tail for tail in (TAIL, 11 * TAIL)):
            if end >= self.best.end or self.takes(replace(self.best, end=end)):
                return

    def take_out(self, parts: Sequence[Part], without: Callable[[Sequence[Part]], Survey]) -> None:
        """All of them, else each half, and so on."""
        if parts and not self.takes(without(parts)) and len(parts) > 1 and self._runs_left:
            self.take_out(parts[: len(parts) // 2], without)
            self.take_out(parts[len(parts) // 2 :], without)


def shrink_run(
    folder: Path,
    out: Path | None,
    *,
    policy: str | None = None,
    programs: Sequence[Sequence[str]] = (),
    trust_code: bool = False,
) -> Shrunk:
    """Fill the new folder `out`, or a temporary one, with a replay that can be replayed itself."""
    original = engine.Original(folder)
    if out and out.exists() and any(out.iterdir()):
        raise folders.taken(out)
    number = _broken_island(original, folder)
    as_run = structs.replace(replaying.only(original.scenario, number), expect=None)
    with replaying.using_code(original, as_run, policy, programs, trust_code) as code:
        whole = survey(original, number, lists_early=True)
        search = _Search(original, whole, code)
        if not search.takes(whole):
            raise InputError(f"{folder}: its replay breaks no promise, so there is none to shrink")
        _simplify(search, sorted(whole.early or []))
        out = out or Path(tempfile.mkdtemp(prefix="gridsieve-fuzz-"))
        search.run(best := search.best, out)
        engine.keep_tape(original, best, out)
    assert search.failure is not None
    (island,), early = as_run.islands, sorted({*(whole.early or [])} - best.deferred)
    return Shrunk(
        failure=search.failure,
        folder=str(out),
        island=island.name,
        rounds=best.end,
        events=best.kept_events,
        early=[(round, island.nodes[place]) for round, place in early if round < best.end],
        has_code=bool(trust.names_of_code(code.scenario)),
    )


def _broken_island(original: engine.Original, folder: Path) -> int:
    findings = judge.judge(folder).findings.values()
    if not (found := [one for finding in findings for one in finding.violations]):
        raise InputError(f"{folder}: this run broke no promise, so there is none to shrink")
    first = min(found, key=lambda one: one.round or 0)
    return [island.name for island in original.scenario.islands].index(first.island)


def _simplify(search: _Search, early: list[tuple[int, int]]) -> None:
    def without_events(numbers: Sequence[int]) -> Survey:
        return replace(search.best, dropped=search.best.dropped.union(numbers))

    def later(turns: Sequence[tuple[int, int]]) -> Survey:
        return replace(search.best, deferred=search.best.deferred.union(turns))

    search.shorten()
    end, events = search.best.end, search.events.items()
    search.take_out([number for number, one in events if one.at >= end], without_events)
    droppable = [number for number, one in events if one.kind.target in _DROPPED and one.at < end]
    search.take_out(droppable, without_events)
    search.take_out([turn for turn in early if turn[0] < end], later)
    search.shorten()
