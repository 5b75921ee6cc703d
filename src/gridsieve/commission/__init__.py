"""Commissioning: from a scenario to what each controller is told.

Each host works this out for itself, and neighbors redo each other's arithmetic bit for bit. So it
uses only operations whose result is defined to the last bit: no ``math.exp``, ``**`` or BLAS.
"""

from decimal import Context, Decimal
from zlib import crc32

from gridsieve.commission import speeds
from gridsieve.control.law.gains import Gains
from gridsieve.control.site import Accuracy, Feeder, Grid, Make, Site
from gridsieve.plant import kron
from gridsieve.scenario import sheets
from gridsieve.scenario.breakers import breakers, node_buses
from gridsieve.scenario.model import Island, Scenario
from gridsieve.scenario.robustness import is_robust
from gridsieve.scenario.sheets import DataSheet

_LEAST_RESPONSE: float = 0.01  # a converter that is alone cannot move its own share at all


def sites(scenario: Scenario, island: Island) -> list[Site]:
    """Each controller's site, by index: the island's drawings, without loads or events."""
    ratings, meters = island.base_kw, len(island.meters)
    nodes_at: dict[str, list[int]] = {bus.name: [] for bus in island.buses}
    for node, bus in enumerate(island.node_buses):
        nodes_at[bus].append(node)
    kw_per_siemens = island.volts * island.volts / 1000
    feeders: list[list[Feeder]] = [[] for _ in ratings]
    switchgear = breakers(island, scenario.control.f)
    breaker_of = {line: number for number, one in enumerate(switchgear) for line in one.lines}
    for number, line in enumerate(island.lines):
        for near, far in ((line.start, line.end), (line.end, line.start)):
            for node in nodes_at[near]:
                resistance = line.ohm * ratings[node] / kw_per_siemens
                feeders[node].append(Feeder(nodes_at[far], resistance, breaker_of.get(number, -1)))
    stated, limits = sheets.by_node(scenario, island), scenario.limits
    programmed = {node for program in scenario.programs for node in program.nodes}
    impedances = _impedances(island, [sheet.droop for sheet in stated], kw_per_siemens)
    grid = Grid(
        f=scenario.control.f,
        robust=is_robust(island, scenario.control.f),
        volts=float(island.volts),
        round_ms=float(scenario.round_ms),
        makes=_makes(scenario, island, stated, impedances),
        dynamic=scenario.rig is not None or island.dynamics,
        slowest=speeds.bounds(scenario, island, stated),
        low_voltage=float(limits.voltage[0]),
        high_voltage=float(limits.voltage[1]),
        share_limit=float(limits.share),
        low_setpoint=float(scenario.setpoint_limits[0]),
        high_setpoint=float(scenario.setpoint_limits[1]),
        accuracy=_accuracy(scenario, sheets.greatest(stated)),
        names=island.nodes,
        ratings=ratings,
        meters=meters,
        programmed=[node in programmed for node in island.nodes],
        links=island.neighbors(),
        feeders=feeders,
        buses=node_buses(island),
        breakers=[one.ends for one in switchgear],
        watchers=[list(one.watchers) for one in switchgear],
        impedances=impedances,
        phase=crc32(island.name.encode()),
    )
    return [Site(grid, i, name) for i, name in enumerate(island.nodes)]


def _accuracy(scenario: Scenario, sheet: DataSheet[float]) -> Accuracy:
    return Accuracy(
        sheet.voltage_noise,
        sheet.current_noise,
        sheet.voltage_error,
        sheet.current_error,
        scenario.sensors.line_error,
        sheet.voltage_step,
        sheet.current_step,
    )


def _makes(
    scenario: Scenario, island: Island, stated: list[DataSheet[float]], impedances: list[float]
) -> list[Make]:
    """By node. Those that state the same share one."""
    ratings, converters = island.base_kw, len(island.converters)
    settling_ms = scenario.round_ms * (scenario.rig.SETTLING if scenario.rig else 1.0)
    least_droop = min(sheet.droop for sheet in stated[:converters])

    def make(smallest: int) -> Make:
        sheet = stated[smallest]
        accuracy = _accuracy(scenario, sheet)
        lag = _decay(settling_ms / sheet.lag_ms) if sheet.lag_ms else 0.0
        gains = Gains(
            least_droop,
            sheet.droop,
            lag,
            scenario.rig is not None,
            accuracy.current_noise,
            accuracy.voltage_noise + accuracy.voltage_rounding,
            accuracy.current_error,
            impedances,
            ratings,
            converters,
        )
        return Make(sheet.droop, sheet.droop_error, lag, accuracy, ratings[smallest], gains)

    nodes = [*island.converters, *island.meters]
    own = [tuple(getattr(node, key, None) for key in sheets.KEYS) for node in nodes]
    largest_first = sorted(range(len(nodes)), key=ratings.__getitem__, reverse=True)
    smallest = {own[node]: node for node in largest_first}
    makes = {keys: make(node) for keys, node in smallest.items()}
    return [makes[keys] for keys in own]


def _decay(time_constants: float) -> float:
    return float(Context().exp(Decimal(-time_constants)))


def _impedances(island: Island, droops: list[float], kw_per_siemens: float) -> list[float]:
    """The step of each setpoint that moves its converter's share by 1, at the stated ohms."""
    import numpy as np  # only here, so that a controller's process does not load NumPy

    size = len(island.converters)
    stiffness = np.divide(island.base_kw, droops)[:size]  # kW a unit
    admittance = kron(island) * kw_per_siemens + np.diag(stiffness)
    # Gauss-Jordan, element by element. The diagonal dominates, so no rows need be swapped.
    system = np.hstack([admittance, np.diag(stiffness)])
    for bus in range(size):
        row = system[bus] / system[bus, bus]
        system -= np.outer(system[:, bus], row)
        system[bus] = row
    response = 1.0 - np.diag(system[:, size:])
    steps = droops[:size] / np.maximum(response, _LEAST_RESPONSE)
    return [float(f"{step:.4g}") for step in steps] + droops[size:]
