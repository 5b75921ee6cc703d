"""Random ways to lie: the keys of an event, but for who lies and when."""

from collections.abc import Callable
from random import Random
from typing import Any

from gridsieve.scenario.attacks import ATTACKS
from gridsieve.scenario.false_data import DO, translate
from gridsieve.scenario.generate import rounded
from gridsieve.scenario.place import Place
from gridsieve.scenario.waveform import SHAPES

Keys = dict[str, Any]

_PERIODS = (3, 7, 14, 27, 48, 96, 200)  # rounds: from a turn's fraction to the promises' window
_LULLS = 0.25  # of the liars that leave no proof pose as nodes at rest


def size(random: Random, least: float, most: float) -> float:
    """Of either sign, and even over the orders of magnitude."""
    return rounded(random.choice((1, -1)) * least * (most / least) ** random.random())


def draw(attack: str, random: Random) -> Keys:
    keys: Keys = {"attack": attack}
    if "share" in ATTACKS[attack].keys:
        keys |= _one_or_both(_values(attack, random), random)
    if "age" in ATTACKS[attack].keys:
        keys["age"] = random.choice((1, 5, 30, 150))
    if "direction" in ATTACKS[attack].keys:
        keys["direction"] = random.choice((1, -1))
    if attack in _OPTIONS:
        keys["options"] = _OPTIONS[attack](random)
    return keys


def with_lulls(keys: Keys) -> Keys:
    """A stream of its own leaves a seed's other draws as they are."""
    aside, options = Random(repr(keys)), dict(keys.get("options", {}))
    if keys["attack"] == "forge":
        options |= _some(aside, _LULLS, lull=True)
    elif keys["attack"] == "byzantine":
        for tactic in ("first", "second"):
            options[tactic] = options[tactic] | _some(aside, _LULLS, lull=True)
    else:
        return keys
    return keys | {"options": options}


def false_data(channel: str, round_ms: float, random: Random) -> Keys:
    """The keys of the event that stands for false data on this channel, in any shape."""
    given = _one_or_both(_values("spoof", random), random)
    if channel == "sensor":
        given = dict([given.popitem()])
    keys = {"do": DO, "channel": channel, "shape": random.choice(SHAPES)} | given
    if keys["shape"] == "sine":
        keys["hz"] = rounded(1000 / round_ms / random.choice(_PERIODS))
    return dict(translate(keys, Place(channel)))


def cycle(random: Random) -> Keys:
    """A duty cycle."""
    return {"period": random.choice(_PERIODS), "duty": random.choice((0.2, 0.5, 0.5, 0.8))}


def _one_or_both(values: Keys, random: Random) -> Keys:
    return dict(random.sample(sorted(values.items()), random.choice((1, 1, 2))))


def _values(attack: str, random: Random) -> Keys:
    if attack in ("constant", "forge"):
        return {"share": rounded(random.uniform(-0.5, 1.5)), "voltage": 1 + size(random, 2e-3, 0.3)}
    if attack == "ramp":
        return {"share": size(random, 1e-6, 1e-2), "voltage": size(random, 1e-7, 1e-3)}
    if attack == "spoof":
        return {"share": size(random, 5e-3, 1.5), "voltage": size(random, 1e-3, 0.1)}
    return {"share": size(random, 1e-5, 1.0), "voltage": size(random, 1e-5, 0.3)}


def _some(random: Random, chance: float, **keys: object) -> Keys:
    """Each key with this chance. What is left out is honest."""
    return {key: value for key, value in keys.items() if random.random() < chance}


def _spoof(random: Random) -> Keys:
    return _some(
        random,
        0.3,
        flip=random.choice(_PERIODS),
        late=random.choice((5, 14, 29, 60, 120)),
        relay=False,
        spare=random.choice((0, 1, 1, 2)),
    )


def _tactic(random: Random) -> Keys:
    sizes = _some(
        random,
        0.7,
        est_voltage=size(random, 2e-3, 0.1),
        est_share=size(random, 0.02, 0.5),
        # Half are about as large as a line's far end can miss.
        voltage=random.choice((size(random, 2e-3, 8e-3), size(random, 2e-3, 0.3))),
        share=random.choice((size(random, 0.01, 1.0), size(random, 0.5, 2.0))),
    )
    return (
        sizes
        | _some(random, 0.3, far_voltage=size(random, 0.01, 0.2))
        | _some(random, 0.6, relay=random.choice(("none", "none", "high", "low", "old")))
        | _some(random, 0.3, doubt=random.choice(("high", "low", "all", "self")))
        | _some(random, 0.12, talk=False, sign=False, isolate=True)
    )


def _byzantine(random: Random) -> Keys:
    first = _tactic(random)
    opposite = {key: -value if isinstance(value, float) else value for key, value in first.items()}
    return {
        "first": first,
        "second": random.choice((opposite, opposite, _tactic(random), {}, {"talk": False})),
        "switch": random.choice(("never", "clock", "clock", "voltage", "share", "once")),
        "period": round(2 ** random.uniform(1, 8.5)),
        "duty": random.choice((0.5, rounded(random.uniform(0.1, 0.9)))),
        "aim": random.choice(("same", "same", "side", "apart", "liar")),
        "late": random.choice((0, 0, 0, 14, 60, 120)),
        "equivocate": random.random() < 0.25,
        "puppets": random.random() < 0.6,
    }


_OPTIONS: dict[str, Callable[[Random], Keys]] = {
    "spoof": _spoof,
    "byzantine": _byzantine,
    "drive": lambda random: {"setpoint": random.choice((0.5, 0.95, 1.0, 1.03, 1.06, 1.5))},
    "forge": lambda random: _some(random, 0.5, noise=1e-6),
}
