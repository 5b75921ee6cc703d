"""Loads that never rest, and converters that depend on the sun."""

import math
from array import array
from collections.abc import Callable
from random import Random

from gridsieve.scenario.generate import rounded
from gridsieve.scenario.model import Island, Series

_PERIODS = (300, 1000, 3000)  # rounds
_ROW_ROUNDS = 2


def solar(island: Island, random: Random) -> list[str]:
    """Let some converters only supply, and only as much as the sun gives. Returns their names."""
    if random.random() >= 0.3:
        return []
    size, sun = len(island.converters), random.choice((0.2, 0.5, 0.95))
    fields = random.sample(island.converters, random.choice((1, size // 4, size // 2)))
    fields = [bus for bus in fields if bus.max_kw is None]
    for bus in fields:
        bus.min_kw, bus.max_kw = 0.0, rounded(sun * (bus.rating_kw or 0.0))
    return [f"{island.name}/{bus.name}" for bus in fields]


def draw(island: Island, rounds: int, random: Random) -> list[Series]:
    period = random.choice(_PERIODS)

    def wave(middle: float, swing: float, phase: float) -> Callable[[int], float]:
        return lambda round: middle * (1 + swing * math.sin(2 * math.pi * round / period + phase))

    names = [f"{island.name}/{bus.name}" for bus in island.buses]
    made = []
    if sway := random.choice((0, 0, 0, 0, 0, 0.003, 0.03, 0.3)):
        made.append(_series("factor", names[: len(names) // 2], rounds, wave(1.0, sway, 0.0)))
    if random.random() < 0.25:  # clouds, which reach one field after another
        made += [
            _series("max_kw", [name], rounds, wave(bus.max_kw, 0.3, place / len(names)))
            for place, (name, bus) in enumerate(zip(names, island.buses, strict=True))
            if bus.max_kw is not None
        ]
    return made


def _series(drives: str, nodes: list[str], rounds: int, value: Callable[[int], float]) -> Series:
    rows = range(0, rounds, _ROW_ROUNDS)
    values = array("d", (round(value(row), 5) for row in rows))
    return Series(
        drives=drives, nodes=nodes, rounds=array("i", rows).tobytes(), values=values.tobytes()
    )
