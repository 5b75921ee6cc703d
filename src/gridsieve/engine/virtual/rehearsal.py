"""How far ``stealth`` may lie to a detector, found by rehearsing the run with that very detector.

The sizes become an option of the event, so the run folder has them, and no node tries anything.
journal/rehearsing-stealth.md has the designs that lost.
"""

import json
import signal
from bisect import bisect_left
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve.attacks.stealth import Lie, Stealth, faces_a_detector, grossest
from gridsieve.control.neighbor import FAULTY, HIJACKED, SUSPECT
from gridsieve.engine.node import outfit
from gridsieve.engine.virtual.supervisor import HANG_S
from gridsieve.engine.virtual.world import World
from gridsieve.errors import SimulatorError
from gridsieve.faults.seeds import derive
from gridsieve.records.raw import Notes
from gridsieve.scenario import event_numbers, resolve, split
from gridsieve.scenario.model import Event, Scenario
from gridsieve.scenario.place import Place
from gridsieve.system import workers
from gridsieve.system.children import Ended
from gridsieve.system.rounds import NEVER

_PARTS = [0.8**step for step in range(32)]  # of a lie, that are tried
_MARGIN = 0.8  # on what just passed, as a live run's timing differs
# The rounds before and after a lie's start. Most trials are short, and the last is a long one.
_SHORT, _LONG = (250, 150), (10_000, 10_000)
_INJECTED_ROUNDS = 400  # of an injected lie, as the run goes on meanwhile
_AFTERMATH = 50  # rounds after a lie, in which a mark may still come
_UNTIL = "rehearsed_until"
_ALARMS = (SUSPECT, FAULTY, HIJACKED)

_Alarms = dict[tuple[int, int], int]  # by observer and liar, the round of the first


def rehearsed(
    scenario: Scenario, since: int = 0, cores: int | None = None, *, whole: bool = False
) -> Scenario:
    """With ``sizes`` for each ``stealth`` from this event on, wherever it faces a detector.

    The ``whole`` run is rehearsed where no clock waits for that.
    """
    jobs = []
    for part, numbers in zip(split(scenario), event_numbers(scenario), strict=True):
        if _has_stealth(part) and (plugins.specs(part) or faces_a_detector(part)):
            jobs.append((part, numbers, bisect_left(numbers, since), whole))
    found: list[dict[int, Event]] = []
    if jobs:
        with plugins.rehearser(scenario) as helper:
            try:
                found = helper.call(_size_all, jobs, cores)
            except Ended as ended:
                words = f"a plug-in crashed or hung in the rehearsal of stealth, which {ended.how}"
                raise SimulatorError(words) from None
    events = [
        _without_sizes(event) if number >= since else event
        for number, event in enumerate(scenario.events)
    ]
    for number, sized in (item for island in found for item in island.items()):
        known = events[number].options
        options = known | {"sizes": known.get("sizes", {}) | sized.options["sizes"]}
        if (until := min(sized.options[_UNTIL], known.get(_UNTIL, NEVER))) < scenario.rounds:
            options[_UNTIL] = until
        events[number] = replace(events[number], options=options)
    return replace(scenario, events=events)


def injected(
    table: dict[str, Any], scenario: Scenario, code: bytes | None, now: int
) -> dict[str, Any]:
    """The table of a ``stealth`` that is to begin now, in a live run with this packed code."""
    event = resolve.injected(table, scenario, now, Place("event"))
    # It will begin in a later round, for which the seed would draw other variants.
    draw = Random(derive(scenario.seed, "stealth", now))
    drawn = {option: draw.choice(choices) for option, choices in Stealth.variants.items()}
    until = min(event.until or NEVER, now + _INJECTED_ROUNDS)
    event = replace(event, until=until, options=drawn | event.options)
    with plugins.received(code, "this machine"), plugins.fixed(scenario):
        whole = replace(scenario, events=[*scenario.events, event])
        options = rehearsed(whole, len(scenario.events)).events[-1].options
    return table | {"options": options} if "sizes" in options else table


def _has_stealth(part: Scenario) -> bool:
    return any(event.attack == "stealth" for event in part.events)


def _without_sizes(event: Event) -> Event:
    """Those of an earlier run may be for another detector."""
    if event.attack != "stealth":
        return event
    kept = {key: one for key, one in event.options.items() if key not in ("sizes", _UNTIL)}
    return replace(event, options=kept)


def _with_size(event: Event, part: Scenario, lie: Lie) -> Event:
    sizes = event.options.get("sizes", {}) | {part.islands[0].name: list(lie)}
    return replace(event, options=event.options | {"sizes": sizes})


def _size_all(
    jobs: list[tuple[Scenario, list[int], int, bool]], cores: int | None
) -> list[dict[int, Event]]:
    return list(workers.each(lambda job: _size_island(*job), jobs, cores))


def _size_island(part: Scenario, numbers: list[int], since: int, whole: bool) -> dict[int, Event]:
    """By event's number. Bursts share a size, and each attack is sized beside the earlier ones."""
    if not faces_a_detector(part):
        return {}
    events = dict(zip(numbers, part.events, strict=True))
    attacks: dict[str, dict[int, Event]] = {}
    for number in sorted(numbers[since:], key=lambda number: events[number].at):
        if events[number].attack == "stealth":
            event = _without_sizes(events.pop(number))
            attacks.setdefault(repr(replace(event, at=0, until=None)), {})[number] = event
    sized: dict[int, Event] = {}
    for bursts in attacks.values():
        lie, until = _size(part, events | sized, bursts, whole)
        for number, event in bursts.items():
            event = replace(event, options=event.options | {_UNTIL: until})
            sized[number] = _with_size(event, part, lie)
    return sized


def _size(
    part: Scenario, others: dict[int, Event], bursts: dict[int, Event], whole: bool
) -> tuple[Lie, int]:
    """The lie, and the round from which a catch of it does not show that none would pass."""
    first = next(iter(bursts.values()))
    last = max(event.until or NEVER for event in bursts.values())
    end = min(last + _AFTERMATH, part.rounds)
    spans = [range(max(first.at - a, 0), min(first.at + b, end)) for a, b in (_SHORT, _LONG)]
    if whole:
        spans[-1] = range(part.rounds)
    lie, until, failures = grossest(first), first.at, []
    for rounds in (distinct := dict.fromkeys(spans)):
        try:
            rehearsal = _Rehearsal(part, others, bursts, rounds)
        except SimulatorError as error:  # a plug-in may need rounds that this span lacks
            failures.append(error)
            continue
        if (passing := _greatest(lie, rehearsal.passes)) is None:
            return _scaled(lie, _PARTS[-1]), NEVER  # the detector truly catches it
        lie = passing
        if rounds.start == 0:  # or the run's detectors will have seen more than these
            until = rounds.stop
    if len(failures) == len(distinct):
        raise failures[-1]
    return lie, until


def _greatest(lie: Lie, passes: Callable[[Lie], bool]) -> Lie | None:
    """That passes, if any does. Each of its four values is cut down by itself, and then all."""
    if passes(lie):
        return lie
    alone = []
    for axis, value in enumerate(lie):
        only = tuple(each if at == axis else 0.0 for at, each in enumerate(lie))
        part = _greatest_part(only, passes) if value else 0.0
        alone.append(value if part == 1.0 else _MARGIN * part * value)
    part = _greatest_part(tuple(alone), passes) if any(alone) else 0.0
    return _scaled(tuple(alone), part) if part else None


def _greatest_part(lie: Lie, passes: Callable[[Lie], bool]) -> float:
    if passes(lie):
        return 1.0
    step = bisect_left(_PARTS, True, lo=1, key=lambda part: passes(_scaled(lie, part)))
    return _PARTS[step] if step < len(_PARTS) else 0.0


def _scaled(lie: Lie, part: float) -> Lie:
    return tuple(part * value for value in lie)


class _Rehearsal:
    """Some rounds of an island. An alarm that comes without the lie too does not count."""

    def __init__(
        self, part: Scenario, others: dict[int, Event], bursts: dict[int, Event], rounds: range
    ) -> None:
        self._part, self._bursts, self._rounds = part, bursts, rounds
        self._others = {  # all nodes start out running
            number: event
            for number, event in others.items()
            if event.do not in ("crash", "pause") or event.at >= rounds.start
        }
        first = next(iter(bursts.values()))
        self._at, self._liars = first.at, {*map(part.islands[0].nodes.index, first.nodes)}
        self._without = self._alarms({}, lambda _: False)

    def passes(self, lie: Lie) -> bool:
        sized = {at: _with_size(event, self._part, lie) for at, event in self._bursts.items()}
        try:
            return not self._is_noticed(self._alarms(sized, self._is_noticed))
        except SimulatorError:  # the detector cannot bear this lie
            return False

    def _is_noticed(self, alarms: _Alarms) -> bool:
        return any(round < self._without.get(pair, NEVER) for pair, round in alarms.items())

    def _alarms(self, lies: dict[int, Event], enough: Callable[[_Alarms], bool]) -> _Alarms:
        events = dict(sorted((self._others | lies).items()))
        part = replace(self._part, events=list(events.values()))
        kits = outfit.kits(part, f"virtual run with seed {part.seed}".encode(), list(events))
        alarms: _Alarms = {}
        world = World(part, kits, Notes(partial(self._note, alarms)), lambda *_: None, None, None)
        patience_s = HANG_S + max((one.timeout_s for one in part.programs), default=0.0)
        try:
            signal.setitimer(signal.ITIMER_REAL, plugins.START_S)  # whose signal ends this process
            world.round = self._rounds.start
            world.start()
            while world.round < self._rounds.stop and not enough(alarms):
                signal.setitimer(signal.ITIMER_REAL, patience_s)
                world.open_window(1)
                world.run_until(world.round + 1)
            world.end_plant()
        finally:
            world.close()
            signal.setitimer(signal.ITIMER_REAL, 0)
        return alarms

    def _note(self, alarms: _Alarms, line: bytes) -> None:
        if line.startswith(b"\n["):
            round, observer, subject, kind, word, *_ = json.loads(line)
            is_ours = subject in self._liars and observer not in self._liars and round >= self._at
            if is_ours and kind == "verdict" and word in _ALARMS:
                alarms.setdefault((observer, subject), round)
