"""What a plant of the user's is given, in volts and amperes."""

from librt.vecs import vec

from gridsieve.plant.custom import Inputs
from gridsieve.scenario.model import Island, Scenario
from gridsieve.scenario.schedule import Schedule


def stated_inputs(island: Island) -> Inputs:
    """Those that no event or profile has touched."""
    untouched = Schedule(Scenario(islands=[island]), island)
    return inputs_of(
        untouched, 0, vec[float]([1.0] * island.size), island.volts, rated_amperes(island)
    )


def rated_amperes(island: Island) -> list[float]:
    return [kw * (1000 / island.volts) for kw in island.base_kw[: len(island.converters)]]


def inputs_of(
    now: Schedule, round: int, setpoints: vec[float], volts: float, rated_a: list[float]
) -> Inputs:
    a_per_kw = 1000 / volts
    return Inputs(
        round,
        setpoint_v=[one * volts for one in list(setpoints)[: len(rated_a)]],
        min_a=[share * full for share, full in zip(now.min_share, rated_a, strict=True)],
        max_a=[share * full for share, full in zip(now.max_share, rated_a, strict=True)],
        load_w=[1000 * kw for kw in now.power_kw],
        load_a=[kw * a_per_kw for kw in now.current_kw],
        load_siemens=[kw * a_per_kw / volts for kw in now.resistance_kw],
        closed=[not openings for openings in now.openings],
    )
