"""The hardware draw: dynamics, mixed makes, batteries, MPPT and relays, put on a drawn scenario.

It has a stream of its own, so the scenario's grid, weather and events stay those of its seed.
"""

from random import Random

from gridsieve.scenario import dynamics
from gridsieve.scenario.equipment import round_hours
from gridsieve.scenario.generate import nominal_kw, rounded
from gridsieve.scenario.model import Event, Island, OwnSensors, Scenario


def add_hardware(scenario: Scenario) -> Scenario:
    random, (island,) = Random(f"fuzz/{scenario.seed}/hardware"), scenario.islands
    kinds = [_dynamics, _makes, _batteries, _relays]
    chosen = random.sample(kinds, random.choice((1, 1, 2, 2, 4)))
    for kind in (kind for kind in kinds if kind in chosen):
        kind(scenario, island, random)
    return scenario


def _dynamics(scenario: Scenario, island: Island, random: Random) -> None:
    island.dynamics = True
    loops = random.choice(((100.0,), (100.0,), (50.0, 100.0), (100.0, 300.0), (30.0, 100.0)))
    for bus in island.converters:
        bus.voltage_loop_hz = hertz = random.choice(loops)
        bus.current_loop_hz = min(hertz * random.choice((5, 10, 10)), 1000.0)
        bus.integral_hz = hertz / random.choice((5, 5, 10))
        bus.droop_filter_ms = random.choice((0.0, 0.0, 1.0))
        seconds = dynamics.CAPACITOR_S * random.choice((1, 1, 2, 4))
        bus.capacitance_mf = rounded(1e6 * seconds * (bus.rating_kw or 0.0) / island.volts**2)
    for line in island.lines:
        line.inductance_uh = rounded(1e6 * dynamics.LINE_S * line.ohm * random.uniform(0.1, 1.0))


def _makes(scenario: Scenario, island: Island, random: Random) -> None:
    def make() -> dict[str, float]:
        step_a = 1000 * min(island.base_kw) / island.volts
        choices = {
            "droop": (0.02, 0.03, 0.04, 0.06, 0.1),
            "droop_error": (0.0, 0.05, 0.1),
            "lag_ms": (0.0, 5.0, 20.0, 50.0),
            "voltage_noise": (0.0, 0.0002, 0.001),
            "current_noise": (0.0, 0.0005, 0.003),
            "voltage_error": (0.0, 0.002, 0.005),
            "current_error": (0.0, 0.01, 0.02),
            "resolution_v": (0.0, rounded(0.0003 * island.volts)),
            "resolution_a": (0.0, rounded(0.003 * step_a)),
        }
        return {
            key: random.choice(values) for key, values in choices.items() if random.random() < 0.5
        }

    makes = [make() for _ in range(random.choice((2, 2, 3, island.size)))]
    nodes: list[OwnSensors] = [*island.converters, *island.meters]
    for node in nodes:
        for key, value in random.choice(makes).items():
            if hasattr(node, key):
                setattr(node, key, value)


def _batteries(scenario: Scenario, island: Island, random: Random) -> None:
    """Some fill or empty within the run. PV may then give all that it has."""
    hours = scenario.rounds * round_hours(scenario, island)
    others = [bus for bus in island.converters if bus.max_kw is None]
    for place, bus in enumerate(random.sample(others, random.randint(0, len(others)))):
        runs = random.uniform(0.05, 1.0) if 5 * place < len(others) else 4.0
        bus.capacity_kwh = rounded(runs * hours * (bus.rating_kw or 0.0))
        bus.initial_soc = random.choice((0.0, 0.5, 1.0) if runs <= 1.0 else (0.5, 0.9, 1.0))
        bus.round_trip_efficiency = random.choice((0.8, 0.9, 1.0))
    if random.random() < 0.7:
        for bus in (bus for bus in island.converters if bus.max_kw is not None):
            bus.mppt = True


def _relays(scenario: Scenario, island: Island, random: Random) -> None:
    """Some are set so close to nominal that an ordinary step trips them."""
    loads = [bus for bus in island.buses if nominal_kw(bus, island.volts) > 0]
    for bus in random.sample(loads, len(loads) // random.choice((2, 4, 8))):
        bus.shed_below = random.choice((0.8, 0.9, 0.95, 0.98))
        bus.shed_after_ms = scenario.round_ms * random.choice((0, 3, 10, 30))
        bus.reconnect_after_ms = scenario.round_ms * random.choice((50, 500, 5000))


def add_reserves(scenario: Scenario) -> Scenario:
    """Sources that hold back, and often an outage of some or all of the others."""
    random, (island,) = Random(f"fuzz/{scenario.seed}/reserves"), scenario.islands
    hours = scenario.rounds * round_hours(scenario, island)
    plain = [bus for bus in island.converters if not bus.mppt]
    count = max(round(len(plain) * random.choice((0.1, 0.3, 0.5, 0.8))), 1)
    kinds = random.choice((["link"], ["backup"], ["reserve"], ["link", "backup", "reserve", ""]))
    for bus in random.sample(plain, count):
        kind = random.choice(kinds)
        bus.standby = kind in ("link", "backup") or None
        if kind != "link":
            bus.capacity_kwh = rounded(random.uniform(0.5, 3.0) * hours * (bus.rating_kw or 0.0))
            bus.initial_soc = random.choice((0.3, 0.5, 0.9, 1.0))
        if kind == "reserve" or (kind == "backup" and random.random() < 0.3):
            bus.min_soc = random.choice((0.2, 0.4, 0.8))
    stores = any(bus.capacity_kwh for bus in island.converters)
    island.share_by_charge = stores and random.random() < 0.5
    others = [f"{island.name}/{bus.name}" for bus in plain if not (bus.standby or bus.min_soc)]
    if others and random.random() < 0.6:
        at = random.randrange(scenario.rounds)
        until = min(at + random.choice((5, 50, 300)), scenario.rounds)
        away = random.sample(others, random.randint(1, min(len(others), count)))
        scenario.events.append(Event(at=at, until=until, do="trip", nodes=away))
    return scenario


def add_protection(scenario: Scenario) -> Scenario:
    """Relays, cut-outs and ramps. Some relays are too tight for an ordinary day."""
    random, (island,) = Random(f"fuzz/{scenario.seed}/protection"), scenario.islands
    times = [scenario.round_ms * rounds for rounds in (1, 10, 10, 30, 30, 300)]
    for bus in random.sample(island.converters, random.randint(1, len(island.converters))):
        bus.trip_above, bus.trip_after_ms = random.choice((1.1, 1.2, 1.4)), random.choice(times)
    for bus in random.sample(island.converters, len(island.converters) // random.choice((3, 9))):
        rise = random.choice((0.001, 0.005, 0.02))  # of its share, in a round
        bus.ramp_kw_per_s = rounded(rise * (bus.rating_kw or 0.0) * 1000 / scenario.round_ms)
    rated_a = 1000 * max(island.base_kw) / island.volts
    for line in random.sample(island.lines, min(random.choice((0, 1, 4)), len(island.lines))):
        line.max_a = rounded(rated_a * random.choice((0.2, 0.5, 1.0, 2.0)))
        line.trip_after_ms = random.choice(times)
    guarded = [f"{island.name}/{bus.name}" for bus in island.converters if bus.trip_above]
    if random.random() < 0.5:
        scenario.events.append(
            Event(at=random.randrange(scenario.rounds), do="restore", nodes=guarded)
        )
    if random.random() < 0.5:
        island.trip_isolated_after_ms = scenario.round_ms * random.choice((0, 2, 20))
    return scenario
