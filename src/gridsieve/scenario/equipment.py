"""Batteries, PV with MPPT, standby, and relays that shed loads: their keys and their time."""

from math import inf

from gridsieve.scenario.model import Bus, Island, Scenario, Source
from gridsieve.scenario.place import Place

INITIAL_SOC = 0.5
ROUND_TRIP_EFFICIENCY = 0.9
SHED_AFTER_MS = 100.0
RECONNECT_AFTER_MS = 5000.0

_MOST_HOURS = 200.0  # for which a battery may carry its converter's rating
NEEDS = {
    "initial_soc": "capacity_kwh",
    "min_soc": "capacity_kwh",
    "round_trip_efficiency": "capacity_kwh",
    "shed_after_ms": "shed_below",
    "reconnect_after_ms": "shed_below",
    "trip_after_ms": "trip_above",
}


def check_keys(bus: Source, place: Place) -> None:
    for key, needed in NEEDS.items():
        if getattr(bus, key, None) is not None and getattr(bus, needed) is None:
            raise (place / needed).error(f"missing; {key} has no meaning without it")
    if bus.mppt and bus.capacity_kwh:
        raise (place / "mppt").error("a bus has one converter; give the battery a bus of its own")
    if bus.mppt and bus.standby:
        raise (place / "standby").error("PV with mppt gives all that it has, so it cannot stand by")
    if isinstance(bus, Bus) and bus.rating_kw is None:
        for key in (key for key in Source.__struct_fields__ if getattr(bus, key) is not None):
            raise (place / "rating_kw").error(f"missing; only a converter has a {key}")


def most_share(scenario: Scenario) -> float:
    """What PV with MPPT may give, and may ask the other converters to take."""
    return min(float(scenario.limits.share), 1.0)


def ramp_step(bus: Bus, round_s: float) -> float:
    """The most that a converter's power can rise, per unit, in a round that stands for so long."""
    return (bus.ramp_kw_per_s or inf) * round_s / (bus.rating_kw or 1.0)


def round_seconds(scenario: Scenario, island: Island) -> float:
    """How much of the island's own time a round stands for: that of its profiles, if they agree."""
    return scenario.round_ms / 1000 * _pace(scenario, island)


def round_hours(scenario: Scenario, island: Island) -> float:
    return scenario.round_ms / 3_600_000 * _pace(scenario, island)


def _pace(scenario: Scenario, island: Island) -> float:
    paces = _paces(scenario, island)
    return paces.pop() if len(paces) == 1 else 1.0


def _paces(scenario: Scenario, island: Island) -> set[float]:
    """A profile that does not change within the run counts only if none does."""
    prefix = f"{island.name}/"
    own = [one for one in scenario.series if any(node.startswith(prefix) for node in one.nodes)]
    changing = [one for one in own if one.values[8:] != one.values[:-8]]
    return {one.compress for one in changing or own}


def check_ramps(scenario: Scenario, island: Island) -> None:
    """Before a run only, as stored runs of formats 1 to 5 may have such profiles."""
    paces = _paces(scenario, island)
    if len(paces) > 1 and any(bus.ramp_kw_per_s for bus in island.buses):
        raise (Place("") / "profile" / "compress").error(
            f"the ramps of island {island.name!r} count in its profiles' time, so these"
            f" must agree; they have {min(paces):g} and {max(paces):g}"
        )


def check(scenario: Scenario, place: Place) -> None:
    for island in scenario.islands:
        if scenario.rig and island.relay_count:
            here = Place(place.file, f"island {island.name!r}")
            raise here.error("trip_above, max_a and trip_isolated_after_ms need a simulated plant")
        for bus in island.equipped_buses:
            here = Place(place.file, f"bus {bus.name!r} of island {island.name!r}")
            if scenario.rig:
                raise here.error(
                    "capacity_kwh, mppt, standby, ramp_kw_per_s and shed_below need a simulated"
                    " plant"
                )
            if bus.capacity_kwh and bus.rating_kw:
                _check_capacity(bus.capacity_kwh, bus.rating_kw, here / "capacity_kwh")
        if all(bus.mppt for bus in island.converters):
            cause = "all converters have mppt, so none would hold the voltage"
            raise Place(place.file, f"island {island.name!r}").error(cause)
        stores = any(bus.capacity_kwh for bus in island.buses)
        if island.share_by_charge and not stores:
            here = Place(place.file, f"island {island.name!r}") / "share_by_charge"
            raise here.error("it has no battery; give those converters a capacity_kwh")
        if stores and len(paces := _paces(scenario, island)) > 1:
            raise (place / "profile" / "compress").error(
                f"the batteries of island {island.name!r} charge in its profiles' time, so these"
                f" must agree; they have {min(paces):g} and {max(paces):g}"
            )


def _check_capacity(kwh: float, rating_kw: float, place: Place) -> None:
    if kwh > _MOST_HOURS * rating_kw:
        raise place.error(
            f"{kwh:g} would last {kwh / rating_kw:.0f} hours at its rating. Is it in kWh?"
        )
