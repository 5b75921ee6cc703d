"""A node's check of its own sensors, its doubts of others, and whom those name."""

import random
from itertools import combinations, groupby, product

import pytest
from control_rig import NAMES, Rig, false_share

from gridsieve.control.params import FLOOD_ROUNDS, READING_LIFE_ROUNDS
from gridsieve.control.readings.reading import sign_reading, with_drop
from gridsieve.control.readings.supposition import refuted
from gridsieve.control.sample import Sample
from gridsieve.control.sensing.sensors import Sensors

ROUGH = {"converters": {"droop_error": 0.1, "lag_ms": 20.0}}
RING = "ab bc cd de ef fa"


def naming(rig, subject):
    index = NAMES.index(subject)
    return "".join(n for n, node in rig.nodes.items() if node.controller.links.doubts.named[index])


def named(rig):
    return "".join(name for name in rig.nodes if naming(rig, name))


def fault(sensor, kind, size=None, at=80, until=400, node="a"):
    event = {"at": at, "until": until, "do": "sensor", "nodes": node, "sensor": sensor}
    return event | {"fault": kind} | ({} if size is None else {"size": size})


def signing(rig, name, voltage=0.0, doubts=""):
    """Malware that changes the node's signed readings, and nothing else."""
    made = {}

    def edit(packet):
        for at, true in enumerate(packet.readings):
            if NAMES[true.origin] == name:
                changed = {
                    "voltage": true.voltage + voltage,
                    "doubts": tuple(map(NAMES.index, doubts)),
                }
                packet.readings[at] = made.setdefault(
                    true.signed, rig.resign(true, name, **changed)
                )

    rig.lie(" ".join(link for link in rig.sent if link[0] == name), edit)


def samples(grid, draw, rounds, voltage_gain, current_gain, droop, lag, bias=lambda round: 0.0):
    """A converter with these true values, under a setpoint and a load that jump, with gaps."""
    accuracy, reference, setpoint, current = grid.accuracy, 1.0, 1.0, 0.5
    for round in range(rounds):
        if draw.random() < 0.02:
            setpoint, current = draw.uniform(0.9, 1.1), draw.uniform(-1.0, 1.0)
        reference = setpoint + lag * (reference - setpoint)
        noise = [max(-4.0, min(4.0, draw.gauss())) for _ in range(2)]
        voltage = voltage_gain * (reference - droop * current) + accuracy.voltage_noise * noise[0]
        share = current_gain * current + accuracy.current_noise * noise[1] + bias(round)
        if draw.random() > 0.01:
            yield Sample(round, voltage, share, 0.0, setpoint, [0.0])


@pytest.mark.parametrize("corner", list(product((-1, 1), repeat=3)))
def test_sensors_at_each_corner_of_the_data_sheet_are_sound(corner):
    site = Rig(**ROUGH)["a"].site
    grid, sensors, draw = site.grid, Sensors(site), random.Random(str(corner))
    gains = 1 + corner[0] * grid.accuracy.voltage_error, 1 + corner[1] * grid.accuracy.current_error
    droop, lag = (
        grid.make(0).droop * (1 + corner[2] * grid.make(0).droop_error),
        draw.choice([0, grid.make(0).lag]),
    )
    for sample in samples(grid, draw, 10_000, *gains, droop, lag):
        sensors.sense(sample)
        assert sensors.sound, sample.round


@pytest.mark.parametrize("seed", range(120))
def test_no_step_of_load_or_setpoint_makes_healthy_sensors_unsound(seed):
    """Any data sheet, mostly at its corners, and readings that jump, swing, creep and rest."""
    draw = random.Random(seed)
    sheet = {
        "voltage_noise": draw.choice([0.0, 0.0005, 0.002]),
        "current_noise": draw.choice([0.0, 0.001, 0.02]),
        "voltage_error": draw.choice([0.0, 0.001, 0.01]),
        "current_error": draw.choice([0.0, 0.005, 0.03]),
    }
    converters = {"droop_error": draw.choice([0.0, 0.1, 0.3]), "lag_ms": draw.choice([0, 5, 20])}
    site = Rig(2, sensors=sheet, converters=converters)["a"].site
    grid = site.grid
    grid.make(0).droop = draw.choice([0.01, 0.02, 0.05, 0.1])
    voltage_gain, current_gain, droop_gain = (
        1 + most * draw.choice([-1, 1, draw.uniform(-1, 1)])
        for most in (sheet["voltage_error"], sheet["current_error"], grid.make(0).droop_error)
    )
    sensors, lag = Sensors(site), grid.make(0).lag * draw.choice([0, 1, draw.random()])
    reference = setpoint = wanted = 1.0
    current = load = 0.0
    for round in range(3000):
        if round % 150 == 0:
            pace, size = draw.choice([1, 0.3, 0.03, 0.0]), draw.choice([0.5, 0.05, 0.002])
            ease = draw.choice([1, 1, 0.01])
        if draw.random() < pace:
            wanted, load = 1 + size * draw.uniform(-1, 1), draw.choice([-1.5, 0, 0.3, 1.5])
        setpoint += ease * (wanted - setpoint)
        current += ease * (load - current)
        reference = setpoint + lag * (reference - setpoint)
        noise = [max(-4.0, min(4.0, draw.gauss())) for _ in range(2)]
        voltage = voltage_gain * (reference - droop_gain * grid.make(0).droop * current)
        voltage += sheet["voltage_noise"] * noise[0]
        share = current_gain * current + sheet["current_noise"] * noise[1]
        if draw.random() > 0.005:
            sensors.sense(Sample(round, voltage, share, 0.0, setpoint, [0.0]))
            assert sensors.sound, round


@pytest.mark.parametrize("sign", [-1, 1])
def test_a_bias_that_one_sample_hides_shows_in_the_mean(sign):
    site = Rig()["a"].site
    grid, sensors = site.grid, Sensors(site)
    grid.make(0).droop, gain = (
        0.02,
        1 - sign * grid.accuracy.voltage_error,
    )  # which works against the bias
    draw, bias = random.Random(1), lambda round: sign * 0.151 * (100 <= round < 300)
    for sample in samples(grid, draw, 500, gain, 1.0, grid.make(0).droop, 0.0, bias):
        sensors.sense(sample)
        if not 100 <= sample.round < 140 and not 300 <= sample.round < 460:
            assert sensors.faulty == (140 <= sample.round < 300), sample.round


COARSE = {"sensors": {"voltage_error": 0.005, "current_error": 0.01}}


@pytest.mark.parametrize("rounds", [1, 1500], ids=["step", "creep"])
@pytest.mark.parametrize("sign", [-1, 1])
def test_a_fault_that_coarse_sensors_hide_shows_as_a_change(sign, rounds):
    def bias(round):
        return sign * 0.151 * min(max(round - 99, 0) / rounds, 1) * (round < 200 + rounds)

    site = Rig(**COARSE)["a"].site
    grid, sensors, faulty = site.grid, Sensors(site), {}
    gain = 1 - sign * grid.accuracy.voltage_error
    for sample in samples(
        grid, random.Random(1), 1000 + rounds, gain, 1.0, grid.make(0).droop, 0.0, bias
    ):
        sensors.sense(sample)
        faulty[sample.round] = sensors.faulty
    rounds_flagged = [round for round in faulty if faulty[round]]
    assert 100 <= rounds_flagged[0] < 140 + rounds and rounds_flagged[-1] < 390 + rounds


def test_no_repair_of_a_hidden_fault_is_flagged_late():
    site = Rig(**COARSE)["a"].site
    for size in range(10, 160, 2):
        sensors, draw = Sensors(site), random.Random(size)

        def bias(round, size=size):
            return size / 1000 * (round < 100)

        for sample in samples(site.grid, draw, 800, 0.996, 1.0, site.make.droop, 0.0, bias):
            sensors.sense(sample)
            assert not sensors.faulty or sample.round < 290, size


@pytest.mark.parametrize("value", [float("nan"), float("inf"), -1e300, 0.0])
@pytest.mark.parametrize("limited", [False, True])
def test_no_voltmeter_reading_reaches_the_law_unless_it_is_sound(value, limited):
    sensors = Sensors(Rig()["a"].site)
    sensors.sense(Sample(0, 0.975, 0.5, 1.0, 1.0, [value]))
    sensors.sense(Sample(1, value, 0.5, 1.0, 1.0, [0.0], limited, limited))
    assert sensors.faulty and (sensors.voltage, sensors.share) == (0.975, 0.5)
    assert abs(sensors.low_voltage) <= 1000 and abs(sensors.high_voltage) <= 1000


@pytest.mark.parametrize("follows", [0.0, 1.0], ids=["setpoint still", "setpoint follows"])
@pytest.mark.parametrize("pace", [0.0001, 0.002])
def test_an_asked_share_stays_within_the_noise_of_what_was_lately_true(follows, pace):
    site = Rig()["a"].site
    sensors, draw, truths = Sensors(site), random.Random(1), []
    droop, noise = site.make.droop, site.grid.accuracy.voltage_noise
    for round in range(4000):
        swing = pace * abs(round % 200 - 100)
        read = 1 + swing + noise * max(-4.0, min(4.0, draw.gauss()))
        setpoint = 1 + follows * swing
        sensors.sense(Sample(round, read, 1e-6 * round, 0.0, setpoint, [0.0], True, True))
        truths = [*truths[-20:], (follows - 1) * swing / droop]
        room = 4 * noise / droop + 1e-9
        assert min(truths) - room <= sensors.asked_share <= max(truths) + room or round < 20


def test_limits_trips_and_open_lines_raise_no_doubt():
    events = [
        {"at": 70, "until": 200, "do": "limit", "nodes": "a", "max_kw": 5},
        {"at": 100, "until": 250, "do": "trip", "nodes": "c"},
        {"at": 130, "do": "load", "nodes": "bd", "scale": 2.0},
        {"at": 160, "until": 280, "do": "line", "lines": [["isle/d", "isle/e"]]},
    ]
    rig, asked = Rig(6, None, RING, events, **ROUGH).settle(), []
    for _ in rig.each(300):
        asked.append(rig["c"].output.asked_share)
        assert not any(node.controller.links.doubts.opponents for node in rig.nodes.values())
    assert not rig.changes and asked[150] > 0.3  # what its droop line asks for, though it gives 0


@pytest.mark.parametrize("f", [0, 1])
@pytest.mark.parametrize(
    ("kind", "size"), [("bias", 3.0), ("noise", 3.0), ("drift", 0.1), ("dead", None)]
)
def test_a_broken_line_sensor_gets_nobody_named(kind, size, f):
    rig, disputes = Rig(6, None, RING, [fault("line", kind, size)], control={"f": f}).settle(), 0
    for _ in rig.each(200):
        disputes += bool(rig["d"].controller.links.doubts.opponents)
        assert named(rig) == ""
    assert bool(disputes) == (kind != "dead")


def test_a_false_signed_voltage_is_named_by_all_and_isolated_by_none():
    rig = Rig(6, None, RING, **ROUGH).settle()
    signing(rig, "a", voltage=0.012)
    rig.run(100)
    assert naming(rig, "a") == "abcdef" and named(rig) == "a"
    assert rig.transcript("d", "a")[-1].reason.endswith("at odds with isle/b, isle/f")
    assert not rig.isolations()
    rig.mend()
    assert named(rig.run(READING_LIFE_ROUNDS + 30)) == ""


def test_a_reading_that_is_ahead_of_the_witnesses_samples_is_still_checked():
    rig = Rig(6, None, RING).settle()
    doubts = rig["b"].controller.links.doubts
    doubts.watch_reading(0, rig.round, 1.04, ())
    assert doubts.mine(rig.round) == ()
    assert rig.run(1) and doubts.mine(rig.round) == (0,)


@pytest.mark.parametrize(
    ("first", "outvoted"),
    [([(0.04, ())], True), ([(0.04, ()), (0.0, ())], False), ([(0.04, ()), (0.04, (0,))], False)],
    ids=["at once", "one is mended", "one has owned up"],
)
def test_a_node_doubts_itself_only_if_its_far_ends_contradict_it_at_one_time(first, outvoted):
    rig = Rig(6, None, RING).settle()
    doubts, date = rig["b"].controller.links.doubts, rig.round - 1
    for origin, (off, signed) in [*((0, each) for each in first), (2, (0.04, ()))]:
        doubts.watch_reading(origin, date, rig.plant.voltage[origin] + off, signed)
        mine = doubts.mine(rig.round)
    assert mine == ((1,) if outvoted else (0, 2))


def test_a_neighbors_jumping_setpoint_says_nothing_about_a_nodes_own_voltmeter():
    def afresh(packet):
        packet.message.steering = False
        packet.message.setpoint_after += 1e-9

    rig = Rig(6, None, RING).settle()
    rig.lie("ab cb", afresh)
    assert rig.run(10)["b"].controller.links.doubts.mine(rig.round) == (0, 2)


def test_a_setpoint_that_jumps_between_two_messages_is_named():
    def afresh(packet):
        packet.message.steering = False
        packet.message.setpoint_after += 1e-9

    rig = Rig().settle()
    rig.lie("ab ac ad", afresh)
    assert set(naming(rig.run(30), "a")) >= set("bcd") and not rig.isolations()


@pytest.mark.parametrize(("victims", "result"), [("b", ""), ("bc", "a"), ("bcdef", "a")])
def test_slander_names_nobody_but_the_slanderer(victims, result):
    rig = Rig(6, None, RING).settle()
    signing(rig, "a", doubts=victims)
    assert named(rig.run(100)) == result


def test_doubts_of_a_node_end_with_its_reinstatement():
    rig = Rig(6, None, RING).settle()
    signing(rig, "a", voltage=0.03)
    assert naming(rig.run(100), "a")
    rig.mend()
    rig.hand(rig.order("a"), "abcdef")
    for _ in rig.each(FLOOD_ROUNDS + READING_LIFE_ROUNDS):
        assert named(rig) == ""


@pytest.mark.parametrize("seed", range(20))
def test_no_compromised_set_inside_the_assumptions_can_get_a_healthy_node_named(seed):
    draw = random.Random(seed)
    size, f = draw.randrange(3, 9), draw.randrange(3)
    pairs = ["".join(pair) for pair in combinations(NAMES[:size], 2)]
    links = draw.sample(pairs, draw.randrange(1, len(pairs) + 1))
    grid = Rig(size, " ".join(links), control={"f": f}).grid
    for count in range((size + 1) // 2):
        for bad in map(set, combinations(range(size), count)):
            healthy = set(range(size)) - bad
            if all(len(bad.intersection(grid.links[node])) <= f for node in healthy):
                for node, some in product(healthy, range(count + 1)):
                    assert not any(refuted(grid, node, set(x)) for x in combinations(bad, some))


def test_a_setpoint_that_no_sample_showed_raises_no_doubt():
    site = Rig(**ROUGH)["a"].site
    sensors, lag = Sensors(site), site.make.lag
    for round in range(30):
        sensors.sense(Sample(round, 0.975 + 1e-6 * round, 0.5 + 1e-6 * round, 0.0, 1.0, [0.0]))
    left = 0.1 * (1 - lag) * lag  # of a setpoint of 1.1 in round 30
    sensors.sense(Sample(31, 0.975 + left, 0.5, 0.0, 1.0, [0.0]))
    assert not sensors.faulty


@pytest.mark.parametrize("bias", [-0.03, 0.03])
def test_a_slow_converter_that_restarts_on_a_false_sample_is_sound_once_that_is_mended(bias):
    exact = dict.fromkeys(["voltage_noise", "voltage_error", "current_noise", "current_error"], 0)
    site = Rig(sensors=exact, converters={"lag_ms": 200})["a"].site
    sensors = Sensors(site)
    for round in range(400, 700):
        true = 0.975 - bias / 3 * site.make.lag ** (round - 400)  # still on its way
        sensors.sense(Sample(round, true + bias * (round < 410), 0.5, 0.0, 1.0, [0.0]))
    assert 400 < sensors.unsound_at < 420


def test_a_small_bias_from_the_start_shows_against_the_data_sheet():
    site = Rig()["a"].site
    sensors = Sensors(site)
    for sample in samples(site.grid, random.Random(1), 50, 1.0, 1.0, 0.05, 0.0, lambda _: 0.043):
        sensors.sense(sample)
    assert sensors.faulty


def test_a_sensor_that_was_mended_during_a_long_pause_is_not_flagged_afterward():
    site = Rig(**COARSE)["a"].site
    sensors, draw = Sensors(site), random.Random(1)
    for sample in samples(site.grid, draw, 600, 0.997, 1.0, 0.05, 0.0, lambda k: 0.1 * (k < 100)):
        if not 90 <= sample.round < 400:
            sensors.sense(sample)
            assert not sensors.faulty


def test_no_line_is_judged_by_a_sample_that_a_broken_sensor_may_have_given():
    rig = Rig(6, None, RING, [fault("voltage", "dead", at=62, until=63, node="b")]).settle()
    doubts = rig.run(10)["b"].controller.links.doubts
    doubts.watch_reading(0, 61, 1.04, ())
    doubts.watch_reading(2, 69, 1.04, ())
    assert doubts._until == {2: 69 + READING_LIFE_ROUNDS}


def test_a_node_that_owns_up_to_a_broken_sensor_has_no_opponent_but_itself():
    rig = Rig(6, None, RING).settle()
    signing(rig, "a", voltage=0.03, doubts="a")
    assert rig.run(100)["d"].controller.links.doubts.opponents == {0: {0}}


def test_the_doubts_of_a_node_that_is_cut_out_count_no_more():
    rig = Rig(6, None, RING).settle()
    signing(rig, "a", doubts="b")
    doubts = rig.run(100)["d"].controller.links.doubts
    assert doubts.disputed[1]
    rig.lie("ae af", false_share)
    assert rig.run(10) and not doubts.disputed[1]


def test_a_self_doubt_that_outlives_its_signer_does_not_make_it_faulty_again():
    rig = Rig(6, None, RING, [fault("voltage", "dead", at=62, until=180)]).settle()
    rig.run(125)["a"].running = False  # its last reading still doubts it
    rig.run(20).start("a")
    rig.changes.clear()
    assert "a" in named(rig) and rig.run(10).story("b", "a") == "trusted"


STEPPED = {"sensors": {"resolution_a": 0.15}}  # 1.4 times the noise


def idle(sensors, share, line, rounds):
    draw, step = random.Random(1), 0.15 * 380 / 40_000

    def read(noise):
        return step * round(noise * draw.gauss() / step)

    for at in range(rounds):
        sensors.sense(
            Sample(at, 1 + 0.001 * draw.uniform(-1, 1), read(share), 1.0, 1.0, [read(line)])
        )
        yield sensors.faulty


@pytest.mark.parametrize(
    ("share", "line", "faulty"),
    [(0.001, 0.001, False), (0.0, 0.001, True), (0.0, 0.0, False)],
    ids=["healthy", "dead", "all quieter than their data sheet"],
)
def test_a_stepped_ammeter_that_stays_at_zero_is_dead_if_the_lines_show_noise(share, line, faulty):
    marks = list(idle(Sensors(Rig(**STEPPED)["a"].site), share, line, 3000))
    assert set(marks[41:]) == {faulty}


def test_a_mended_node_is_counted_again_after_a_turn_though_it_is_still_faulty():
    rig = Rig(6, None, RING, [fault("current", "dead", until=120)]).settle()
    assert "a" not in rig.run(80).board("d")
    assert "a" in rig.run(15).board("d") and rig.story("d", "a").endswith("faulty")


def test_a_mended_node_doubts_a_liar_while_it_is_still_faulty():
    rig = Rig(6, None, RING, [fault("current", "dead", until=120, node="b")]).settle()
    signing(rig.run(60), "a", voltage=0.03)
    assert "d" in naming(rig.run(95), "a") and rig.story("d", "b").endswith("faulty")


def test_a_mended_node_signs_no_doubt_that_its_own_fault_caused():
    hidden = [fault("voltage", "bias", 0.03, until=120), fault("current", "bias", -0.6, until=110)]
    rig = Rig(2, events=hidden).settle()
    doubts = rig["a"].controller.links.doubts
    signed = [doubts.mine(rig.round) for _ in rig.each(130)]
    assert [each for each, _ in groupby(signed)] == [(), (1,), (0,), ()]


def test_a_node_stays_outvoted_when_a_witnesss_line_falls_idle():
    rig = Rig(5, "ab ac bc cd de").settle()
    doubts, truth = rig["a"].controller.links.doubts, rig.plant.voltage
    key = rig["c"].controller.keyring.signing
    rig.cut("ba ca")
    for turn in range(4):
        date, drop = rig.run(20).round - 1, truth[2] - truth[1] - 0.04
        doubts.watch_reading(1, date, truth[1] + 0.04, ())
        drops = with_drop(0, 0, drop, flows=turn == 0)
        doubts.hear_witness(sign_reading(key, rig.grid, 2, 0, 0, date, truth[2], 0.5, (), drops))
        assert {doubts.mine(rig.round) for _ in rig.each(60)} == {(0,)}
