"""Who lies and how: random plans, their mutations, and their simpler forms."""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

import msgspec
from msgspec import structs

from gridsieve.errors import InputError
from gridsieve.judge.terms import QUIET
from gridsieve.scenario import bursts, false_data
from gridsieve.scenario.assumptions import Standing
from gridsieve.scenario.attacks import ATTACKS, VALUES
from gridsieve.scenario.events import fitting
from gridsieve.scenario.generate import rounded
from gridsieve.scenario.model import Event, Scenario
from gridsieve.scenario.place import Place
from gridsieve.scenario.robustness import is_robust
from gridsieve.tools.fuzz import bounds, gangs, lies
from gridsieve.tools.fuzz.lies import Keys

_WEIGHTS = {name: one.search_weight for name, one in ATTACKS.items() if one.search_weight}
# By the attack of the event that each stands for. A sensor's fault is no liar's doing.
_CHANNELS = {
    keys.get("attack"): name for name, keys in false_data.CHANNELS.items() if name != "sensor"
}
_FALSE_DATA = 0.6  # of the attacks that can have a shape become false data on one of those
_CYCLED = 0.4  # of that has a duty cycle
_CONTACTS = 0.3  # of the byzantine liars lie about breakers too
_GANG_DRAWS = 200
_EARLIEST = 20  # a round by which the island has met


class AttackPlan(NamedTuple):
    target: int  # the index of an island's scenario
    liars: tuple[str, ...]
    at: int
    keys: Keys  # the rest of the event's table


class Target:
    """One island's scenario without its own hijacks, and the gangs that may attack it."""

    def __init__(self, peace: Scenario, liars: int | None, victim: str | None) -> None:
        self.peace = peace
        (self.island,) = peace.islands
        self._standing = Standing(self.island, peace)
        lasting = (event for event in peace.events if event.until is None)
        self._down = {node for e in lasting if e.kind.target == "process" for node in e.nodes}
        # On robust links `range` binds however many lie, so as many may as were asked for.
        self.any_number = liars is not None and is_robust(self.island, peace.control.f)
        self.gangs = [(victim,)] if victim else self._gangs(liars)

    def _gangs(self, liars: int | None) -> list[tuple[str, ...]]:
        """If a number is asked for, the largest gangs up to it."""
        island, random = self.island, Random(f"attack/{self.peace.seed}/{self.island.name}")
        drawn: set[tuple[str, ...]] = {(node,) for node in island.nodes}
        largest = island.size - 1 if self.any_number else gangs.largest(island)
        for _ in range(_GANG_DRAWS):
            most = min(liars or random.randint(1, max(1, largest)), largest)
            drawn.add(tuple(gangs.draw(island, self.peace.control.f, most, random, self._down)))
        lawful = [gang for gang in sorted(drawn) if self.allows(gang)]
        size = max(map(len, lawful), default=0)
        return [gang for gang in lawful if liars is None or len(gang) == size]

    def allows(self, gang: tuple[str, ...]) -> bool:
        hijack = Event(at=0, do="hijack", nodes=list(gang))
        bears = bounds.keeps_to_f if self.any_number else bounds.withstands
        return (
            bool(gang)
            and self._down.isdisjoint(gang)
            and self._standing.walled_in(self._standing.hit(hijack)) < len(gang)
            and bears(self.island, [*self.peace.events, hijack], self.peace)
        )

    def moment(self, random: Random) -> int:
        """Early, once the island is calm, or with one of its events. A quiet round must follow."""
        cues = [round for event in self.peace.events for round in (event.at, event.until) if round]
        fitting = [at for at in (_EARLIEST, QUIET, *cues) if at + QUIET < self.peace.rounds]
        return random.choice(fitting[:1] * len(fitting) + fitting or [self.peace.rounds // 10])


class Space:
    """All plans against some islands. Without ``channels``, each is one hijack that lasts."""

    def __init__(self, targets: list[Target], channels: bool = True) -> None:
        self.targets, self._channels = targets, channels
        self._open = [number for number, target in enumerate(targets) if target.gangs]
        if not self._open:
            raise InputError(
                "no hijack keeps this scenario inside the promises' assumptions; `gridsieve check` "
                "says why. Name a --victim to attack it all the same"
            )

    def event(self, plan: AttackPlan) -> tuple[Event, bursts.Cycle | None]:
        """A man in the middle sits on one link that leaves each of the plan's nodes."""
        target, place = self.targets[plan.target], Place("plan")
        table = {"at": plan.at, "do": "hijack", "nodes": list(plan.liars)} | plan.keys
        keys, cycle = bursts.read(table, place)
        event, islands = msgspec.convert(keys, Event), {target.island.name: target.island}
        false_data.complete(event, islands, target.peace.seed, target.peace.round_ms, place)
        return event, cycle

    def scenario(self, plan: AttackPlan) -> Scenario:
        return attacked(self.targets[plan.target].peace, *self.event(plan))

    def draw(self, random: Random) -> AttackPlan:
        number = random.choice(self._open)
        target = self.targets[number]
        (attack,) = random.choices(list(_WEIGHTS), list(_WEIGHTS.values()))
        gang = random.choice(target.gangs)
        plan = AttackPlan(number, gang, target.moment(random), lies.draw(attack, random))
        aside = Random(repr(plan))  # a stream of its own leaves a seed's other plans as they are
        if self._channels and ATTACKS[attack].shaped and aside.random() < _FALSE_DATA:
            other = plan._replace(keys=self._false_data(aside.choice(list(_CHANNELS)), aside))
            return other if self._can_hit(other) else plan
        if self._channels and attack == "byzantine" and aside.random() < _CONTACTS:
            plan = plan._replace(keys=_with_contacts(plan.keys, aside))
        return plan._replace(keys=lies.with_lulls(plan.keys)) if self._channels else plan

    def _can_hit(self, plan: AttackPlan) -> bool:
        island = self.targets[plan.target].island
        if plan.keys.get("do") == "intercept":
            return all(island.neighbors()[island.nodes.index(node)] for node in plan.liars)
        meters = set(island.nodes[len(island.converters) :])
        return meters.isdisjoint(plan.liars) or self.event(plan)[0].can_hit_a_meter

    def _false_data(self, attack: str | None, random: Random) -> Keys:
        keys = lies.false_data(_CHANNELS[attack], self.targets[0].peace.round_ms, random)
        return keys | lies.cycle(random) if random.random() < _CYCLED else keys

    def mutate(self, plan: AttackPlan, random: Random) -> AttackPlan:
        """Draw a few of the plan's parts afresh, or nudge them."""
        fresh, target = self.draw(random), self.targets[plan.target]
        while True:
            rate = random.choice((0.1, 0.25))
            if "do" in plan.keys:
                other = self._false_data(plan.keys.get("attack"), random)
            else:
                other = lies.draw(plan.keys["attack"], random)
            child = plan._replace(keys=_cross(plan.keys, other, rate, random))
            if random.random() < rate:
                child = child._replace(at=target.moment(random))
            if random.random() < 0.3:
                child = child._replace(liars=random.choice(target.gangs))
            elif random.random() < rate:
                child = fresh._replace(keys=child.keys)
            if child != plan and _complete(child.keys) and self._can_hit(child):
                return child
            if random.random() < rate:  # an attack without keys may have nothing to vary
                return fresh

    def simpler(self, plan: AttackPlan) -> dict[str, AttackPlan]:
        """The plan less one liar, or with one of its keys made honest, by what was dropped."""
        allows = self.targets[plan.target].allows
        fewer = {liar: tuple(node for node in plan.liars if node != liar) for liar in plan.liars}
        return {liar: plan._replace(liars=rest) for liar, rest in fewer.items() if allows(rest)} | {
            path: plan._replace(keys=keys) for path, keys in _less_one(plan.keys) if _complete(keys)
        }


def attacked(peace: Scenario, event: Event, cycle: bursts.Cycle | None) -> Scenario:
    events = fitting(cycle.bursts(event, peace.rounds), peace.rounds) if cycle else [event]
    return structs.replace(peace, events=[*peace.events, *events])


def _cross(keys: Keys, other: Keys, rate: float, random: Random) -> Keys:
    crossed: Keys = {}
    for key in sorted(keys.keys() | other.keys()):
        value = keys.get(key)
        if isinstance(value, dict):
            value = _cross(value, other.get(key, {}), rate, random)
        elif random.random() < rate:
            value = other.get(key)
            if key in _NUDGED and key in keys and random.random() < 0.5:
                value = _nudge(keys[key], random)
        if value is not None:
            crossed[key] = value
    return crossed


_NUDGED = ("share", "voltage", "est_share", "est_voltage", "far_voltage", "period", "flip", "late")


def _nudge(value: float, random: Random) -> float:
    moved = value * 2 ** random.uniform(-0.7, 0.7)
    return max(1, round(moved)) if isinstance(value, int) else rounded(max(-2.0, min(moved, 2.0)))


def _less_one(keys: Keys) -> Iterator[tuple[str, Keys]]:
    for key, value in keys.items():
        yield key, {other: keys[other] for other in keys if other != key}
        if isinstance(value, dict):
            yield from ((f"{key}.{path}", keys | {key: less}) for path, less in _less_one(value))


def _with_contacts(keys: Keys, random: Random) -> Keys:
    options = dict(keys["options"])
    for tactic in ("first", "second"):
        options[tactic] = options[tactic] | {"contacts": random.choice(("hide", "feign"))}
    return keys | {"options": options}


def _complete(keys: Keys) -> bool:
    """Whether a scenario's file may say this."""
    if ("duty" in keys) > ("period" in keys) or ("hz" in keys) != (keys.get("shape") == "sine"):
        return False
    if keys.get("do") == "intercept":
        return any(key in keys for key in VALUES)
    if (attack := ATTACKS.get(keys.get("attack", ""))) is None:
        return False
    if attack.keys:
        return any(key in keys for key in attack.keys)
    return bool(keys.get("options")) or not attack.drives
