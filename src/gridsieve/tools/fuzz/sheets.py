"""The wide draw: data sheets and islands from all over what a file may say.

Each choice is made for some scenarios only, so that a failure seldom has many causes.
"""

from random import Random

from msgspec.structs import replace

from gridsieve.scenario import generate, limits, shapes
from gridsieve.scenario.graph import Edge
from gridsieve.scenario.model import Event, Island, Limits, Settings

_SMALLEST_KW = 10.0  # about, of a drawn converter


class Usual:
    """The usual draw, which leaves everything as it was drawn."""

    def recipe(self, recipe: generate.Recipe, settings: Settings) -> generate.Recipe:
        """The recipe to use. The settings are changed to go with it."""
        return recipe

    def darken(self, island: Island) -> None:
        """Put converters at a limit from the start."""

    def links(self, links: list[Edge], size: int) -> list[Edge]:
        return links

    def events(self, events: list[Event]) -> list[Event]:
        return events

    def has_far_buses(self) -> bool:
        return False


class Wide(Usual):
    def __init__(self, seed: int) -> None:
        self._random = Random(f"fuzz/{seed}/wide")

    def _sometimes(self, chance: float) -> bool:
        return self._random.random() < chance

    def recipe(self, recipe: generate.Recipe, settings: Settings) -> generate.Recipe:
        choice, sensors = self._random.choice, settings.sensors
        if self._sometimes(0.4):
            settings.converters.lag_ms = settings.round_ms * choice((3, 5, 10, 20))
        if self._sometimes(0.2):
            sensors = replace(sensors, current_noise=choice((0.005, 0.01, 0.02)))
        if self._sometimes(0.15):
            sensors = replace(sensors, voltage_noise=choice((0.0, 0.001, 0.002)))
        if self._sometimes(0.15):
            limit = choice((0.02, 0.03, 0.1))
            settings.limits = Limits(voltage=(1 - limit, 1 + limit), share=choice((0.9, 1.0, 1.2)))
        if self._sometimes(0.15):
            volts, amperes = recipe.volts, 1000 * _SMALLEST_KW / recipe.volts
            sensors = replace(
                sensors,
                resolution_v=generate.rounded(volts * choice((0.0, 0.0003, 0.001))),
                resolution_a=generate.rounded(amperes * choice((0.002, 0.01, 0.02))),
            )
        settings.sensors = sensors
        if self._sometimes(0.5):
            recipe = replace(recipe, droop=choice((0.01, 0.03, 0.1, 0.15, 0.2)))
        return replace(recipe, load=0.88) if self._sometimes(0.1) else recipe

    def darken(self, island: Island) -> None:
        """PV at night: most converters can give nothing, and the load fits the rest."""
        if not self._sometimes(0.2):
            return
        converters = island.converters
        count = int(len(converters) * self._random.uniform(0.55, 0.9))
        for bus in self._random.sample(converters, count):
            bus.min_kw = bus.max_kw = 0.0
        free = sum(bus.rating_kw or 0.0 for bus in converters if bus.max_kw is None)
        part = free / sum(bus.rating_kw or 0.0 for bus in converters)
        for bus in island.buses:
            bus.load_kw = generate.rounded(part * bus.load_kw)
            bus.load_a = generate.rounded(part * bus.load_a)
            bus.load_ohm = bus.load_ohm and generate.rounded(bus.load_ohm / part)

    def links(self, links: list[Edge], size: int) -> list[Edge]:
        if not self._sometimes(0.2):
            return links
        degree = min(self._random.choice((12, 20, limits.LINKS_PER_NODE)), size - 1)
        return shapes.random_links(size, degree * 2 // 3, degree, 1.0, self._random)

    def events(self, events: list[Event]) -> list[Event]:
        for event in events:
            if event.fault == "slow" and self._sometimes(0.5):
                event.delay_ms = self._random.choice((1200.0, 3000.0))
        return [] if self._sometimes(0.25) else events

    def has_far_buses(self) -> bool:
        return self._sometimes(0.15)
