"""The plant against published results and against another circuit simulator."""

import re
import shutil
import subprocess

import numpy as np
import pyarrow.parquet as pq
import pytest
from plant_rigs import circuit_of, random_island, settle

from gridsieve import scenario
from gridsieve.engine import virtual
from gridsieve.plant import Plant
from gridsieve.plant.draws import true_droops, true_ohms
from gridsieve.scenario.model import Bus, Converters, Event, Island, Line, Scenario

# The authors' stored run for arXiv:2005.00068 (DecodEPFL).
RIG_VOLTS = [50.692210, 50.207584, 50.735052, 50.119793, 50.249016, 50.820569]
RIG_WEIGHTS = [1.5, 1.08, 1.2, 1.15, 1.0, 1.15]
RIG_AMPS_PER_WEIGHT = 4.8671

# A. Garces, alejandrogarces/SOC_DCDistribution (MIT): from, to, r, load, generation, voltage.
FEEDER = [
    (1, 2, 0.0053, 0.70, 0, 0.995039),
    (2, 3, 0.0054, 0, 0, 0.993782),
    (3, 4, 0.0054, 0.36, 0, 0.989632),
    (4, 5, 0.0063, 0.04, 0, 0.989377),
    (4, 6, 0.0051, 0.36, 0, 0.987773),
    (3, 7, 0.0037, 0, 0, 0.995179),
    (7, 8, 0.0079, 0.32, 0, 0.992632),
    (7, 9, 0.0072, 0.80, 1.50, 1.000218),
    (3, 10, 0.0053, 0, 0, 0.994623),
    (10, 11, 0.0038, 0.45, 0, 0.995067),
    (11, 12, 0.0079, 0.68, 1.35, 1.000358),
    (11, 13, 0.0078, 0.10, 0, 0.994282),
    (10, 14, 0.0083, 0, 0, 0.994968),
    (14, 15, 0.0065, 0.22, 0, 0.994014),
    (15, 16, 0.0064, 0.23, 0, 0.994491),
    (16, 17, 0.0074, 0.43, 0, 0.991281),
    (16, 18, 0.0081, 0.34, 1.08, 1.000482),
    (14, 19, 0.0078, 0.09, 0, 0.996437),
    (19, 20, 0.0084, 0.21, 0, 0.994663),
    (19, 21, 0.0082, 0.21, 0.70, 1.000453),
]


def test_the_21_bus_feeder_has_its_published_voltages_and_loss():
    # At 1 kV and 1 MW, one per unit of resistance is one ohm. A huge converter holds bus 1.
    island = Island(
        name="feeder",
        volts=1000,
        buses=[Bus(name="1", rating_kw=1e11)]
        + [Bus(name=str(to), load_kw=1000 * (load - made)) for _, to, _, load, made, _ in FEEDER],
        lines=[Line(start=str(a), end=str(b), ohm=r) for a, b, r, *_ in FEEDER],
    )
    ohms = [line.ohm for line in island.lines]
    circuit = circuit_of(island)
    circuit.settle()
    error = np.abs(np.subtract(circuit.voltage, [1.0] + [row[-1] for row in FEEDER])).max()
    loss = np.sum(np.square(np.divide(circuit.flow, 1000)) * ohms)
    print(f"worst voltage error {error:.1e} per unit, loss {loss:.6f}")
    assert error < 1e-5
    assert loss == pytest.approx(0.026129, abs=1e-5)


def test_the_six_converter_rig_settles_at_its_published_state(tmp_path):
    rig = scenario.load("case-a")
    island = rig.islands[0]
    (tmp_path / "scenario.toml").write_text(scenario.dumps(rig))
    virtual.run(rig, tmp_path, workers=1)
    last = pq.read_table(tmp_path / "plant.parquet", filters=[("round", ">=", rig.rounds - 100)])
    volts = last["voltage"].to_numpy().reshape(100, 6) * island.volts
    rated = [bus.rating_kw * 1000 / island.volts for bus in island.converters]
    amps = last["share"].to_numpy().reshape(100, 6) * rated / RIG_WEIGHTS
    volts_off = np.abs(volts - RIG_VOLTS).max()
    amps_off = np.abs(amps / RIG_AMPS_PER_WEIGHT - 1).max()
    print(f"worst errors: {volts_off * 1000:.4f} mV, {amps_off * 100:.5f}% in current")
    assert volts_off < 0.001
    assert amps_off < 0.001


def netlist(island, ohms, droops, setpoints):
    cards = ["island", ".options reltol=1e-10 vntol=1e-10 abstol=1e-10"]
    for number, (line, ohm) in enumerate(zip(island.lines, ohms, strict=True)):
        if ohm is not None:
            cards.append(f"Rline{number} n{line.start} n{line.end} {ohm!r}")
    for bus in island.buses:
        node = f"n{bus.name}"
        cards.append(f".nodeset v({node})={island.volts}")
        cards.append(f"Bload{node} {node} 0 I=({bus.load_kw * 1000!r})/max(v({node}),1)")
        cards.append(f"Iload{node} {node} 0 {bus.load_a!r}")
        if bus.load_ohm:
            cards.append(f"Rload{node} {node} 0 {bus.load_ohm!r}")
    for bus, droop, setpoint in zip(island.converters, droops, setpoints, strict=True):
        rated = bus.rating_kw * 1000 / island.volts
        amps = f"{rated!r}*({setpoint!r}-v(n{bus.name})/{island.volts})/{droop!r}"
        low = -1.5 * rated if bus.min_kw is None else bus.min_kw * 1000 / island.volts
        high = 1.5 * rated if bus.max_kw is None else bus.max_kw * 1000 / island.volts
        cards.append(f"Bsource{bus.name} 0 n{bus.name} I=max({low!r},min({high!r},{amps}))")
    return "\n".join([*cards, ".control", "set numdgt=13", "op", "print all", "quit", ".endc"])


def error_against_ngspice(plant, island, cards, folder):
    path = folder / "island.cir"
    path.write_text(cards + "\n.end\n")
    done = subprocess.run(["ngspice", "-b", path], capture_output=True, text=True, timeout=60)
    volts = dict(re.findall(r"^n(\w+) = (\S+)$", done.stdout, re.MULTILINE))
    expected = [float(volts[bus.name]) / island.volts for bus in island.bus_order]
    error = np.abs(np.subtract([*plant.voltage, *plant.bus_voltage], expected)).max()
    print(f"worst voltage error {error:.1e} per unit")
    return error


needs_ngspice = pytest.mark.skipif(not shutil.which("ngspice"), reason="ngspice is not installed")


@needs_ngspice
@pytest.mark.parametrize("wiring", ["ring", "radial", "mesh", "mixed loads"])
def test_a_generated_island_matches_ngspice(wiring, tmp_path):
    if wiring == "mixed loads":
        fleet = Scenario(islands=[random_island(7, converters=16, passive=8)])
    else:
        fleet = scenario.from_dict({"island": [{"name": "a", "controllers": 16, "wiring": wiring}]})
    island = fleet.islands[0]
    setpoints = [1.2, *np.linspace(1.0, 1.04, 15).tolist()]
    plant = Plant(fleet, island)
    settle(plant, setpoints)
    cards = netlist(island, true_ohms(fleet, island), true_droops(fleet, island), setpoints)
    assert plant.share[0] == 1.5
    assert error_against_ngspice(plant, island, cards, tmp_path) < 1e-9


@needs_ngspice
@pytest.mark.parametrize("seed", range(6))
def test_limits_a_trip_an_open_line_and_droop_error_match_ngspice(seed, tmp_path):
    island = random_island(seed, converters=16, passive=8, chords=4)
    nodes, chord = island.nodes, island.lines[-1]
    ends = {chord.start, chord.end}
    events = [
        Event(at=1, do="limit", nodes=nodes[:1], min_kw=0, max_kw=2),
        Event(at=2, do="limit", nodes=nodes[1:2], min_kw=18),
        Event(at=3, do="trip", nodes=nodes[2:3]),
        Event(at=4, do="line", lines=[(f"isle/{chord.start}", f"isle/{chord.end}")]),
    ]
    fleet = Scenario(islands=[island], events=events, converters=Converters(droop_error=0.1))
    setpoints = [1.05, 0.95, *np.linspace(1.0, 1.02, 14).tolist()]
    plant = Plant(fleet, island)
    settle(plant, setpoints)
    flags = [(plant.at_floor(index), plant.at_ceiling(index)) for index in range(4)]
    assert flags == [(False, True), (True, False), (True, True), (False, False)]

    sun, diesel, tripped = island.converters[:3]
    sun.min_kw, sun.max_kw, diesel.min_kw, tripped.min_kw, tripped.max_kw = 0, 2, 18, 0, 0
    ohms = [
        None if {line.start, line.end} == ends else ohm
        for line, ohm in zip(island.lines, true_ohms(fleet, island), strict=True)
    ]
    cards = netlist(island, ohms, true_droops(fleet, island), setpoints)
    assert error_against_ngspice(plant, island, cards, tmp_path) < 1e-9
