"""Where no controller can keep every promise: a node cannot tell worlds that ask different things.

The converters' disks are full, so that no controller could make its own sample follow.
"""

from itertools import pairwise

from judge_rigs import broken, calm, event
from test_two_worlds import alike_until, mimics, world

from gridsieve import scenario
from gridsieve.scenario.robustness import is_robust

ROUNDS = 420
SEED = 90  # in its weather, a loss joins two short spikes
APART = 0.005  # what `agreement` allows


def named(names):
    return [f"i/{name}" for name in names]


def grid(loads_kw, lines, links):
    return {
        "name": "i",
        "buses": [{"name": name, "rating_kw": 50, "load_kw": kw} for name, kw in loads_kw.items()],
        "lines": [{"from": a, "to": b, "ohm": ohm} for a, b, ohm in lines],
        "links": [list(pair) for pair in links],
    }


def binds(run, promise):
    """Whether the judge holds the controllers to this promise in the last round."""
    verdict = run.judge()
    left = [each for each in verdict.islands[0].assumptions_left if promise in each.promises]
    return all(each.until < ROUNDS - 60 for each in left)


def excuses(run):
    found = run.judge().findings["range"]
    assert found.violations == []
    return {each.excuse for each in found.excused}


def sensed(run, column, nodes):
    rows = run.read("plant")
    return rows[rows.node.isin(named(nodes)) & (rows["round"] >= ROUNDS - 201)][column]


def test_liars_that_are_down_and_leave_their_keys_look_like_a_healthy_majority(tmp_path):
    """d must follow L where both are healthy, L must not follow d, and d could not follow L.

    So on links that are not robust, `range` counts liars that are down against the majority.
    """
    names = "wcdLabe"
    lines = [(a, b, 0.2 if b == "L" else 0.02) for a, b in pairwise(names)]
    isle = grid(dict.fromkeys(names, 20), lines, ["wc", "cd", "dL", "La", "Lb", "Le"])
    frozen = (
        event(0, "disk", *named(names), fault="full"),
        event(130, "load", *named("Labe"), scale=0.6),
    )
    same = {"isle": isle, "rounds": ROUNDS}
    honest = world(tmp_path / "honest", *frozen, **same)
    near = world(tmp_path / "near", *frozen, mimics(honest, 0, *named("wcd")), **same)
    gang = mimics(honest, 0, *named("Labe")), event(120, "crash", *named("ab"))
    far = world(tmp_path / "far", *frozen, *gang, **same)

    assert alike_until(honest, near, names.index("L")) == ROUNDS
    assert alike_until(honest, far, names.index("d")) == ROUNDS
    assert binds(near, "range") and binds(honest, "agreement") and binds(far, "agreement")
    most_at_l = sensed(near, "sensed_share", "Labe").max()
    assert sensed(far, "sensed_share", "wcd").min() > most_at_l + 10 * APART
    apart = "agreement", "share estimates apart"
    assert apart not in broken(honest.judge())
    assert excuses(far) == {"healthy_majority"}
    least_at_d = sensed(far, "sensed_share", "wcd").min()  # as `range` would ask
    honest.set("rounds", "node == 'i/d' and round > 400", est_share=least_at_d)
    assert apart in broken(honest.judge())


def test_a_lasting_spike_of_10_rounds_makes_messages_late(tmp_path):
    """They are read when they are 11 rounds old, so `hold` forbids what `agreement` asks."""
    isle = grid({"a": 20, "b": 20}, [("a", "b", 0.03)], ["ab"])
    network = {"spike_rate": 0.01, "spike_ms": 100, "spike_rounds": 40}
    run = calm(tmp_path / "run", rounds=900, isle=isle, network=network)
    assert broken(run.judge()) == set()
    run.drop("faults", "kind == 'long_spike'")
    assert broken(run.judge()) == {("agreement", "a connected node is ok")}
    run.set("rounds", "status == 'degraded'", status="ok")
    assert broken(run.judge()) == {("hold", "rounds until degraded")}


PAIR = grid({"a": 20, "b": 20}, [("a", "b", 0.03)], ["ab"])


def must_hold(path, honest):
    """The round in which a first holds. It must, if a liar on a perfect link sends it the same."""
    at = honest.read("rounds").query("node == 'i/a' and status == 'degraded' and round > 200")
    at = int(at["round"].min())
    lying = world(path, mimics(honest, 0, "i/b"), isle=PAIR, rounds=at + 1, seed=SEED)
    assert alike_until(lying, honest, 0) == at + 1
    assert lying.judge().promises["hold"] == "held"
    lying.set("rounds", f"node == 'i/a' and round == {at}", status="ok")
    assert ("hold", "rounds until degraded") in broken(lying.judge())
    return at


def test_short_spikes_and_losses_can_add_up_to_force_a_hold(tmp_path):
    slow = event(0, "link", "i/a", loss=0.2, delay_ms=45)
    network = {"spike_rate": 0.02, "spike_ms": 50, "spike_rounds": 8}
    run = world(tmp_path / "honest", slow, isle=PAIR, rounds=ROUNDS, seed=SEED, network=network)
    must_hold(tmp_path / "lying", run)
    assert ("agreement", "a connected node is ok") in broken(run.judge())


def test_and_so_does_the_longest_stall_behind_the_slowest_link(tmp_path):
    events = event(0, "link", "i/a", delay_ms=50), event(250, "pause", "i/b", until=260)
    run = world(tmp_path / "honest", *events, isle=PAIR, rounds=280, seed=SEED)
    assert must_hold(tmp_path / "lying", run) == 265


def test_a_majority_that_is_over_130_rounds_away_looks_like_none(tmp_path):
    """n1 must follow n0 where both are healthy, and neither may follow a liar past nominal."""
    names = [f"n{number}" for number in range(64)]
    shortcuts = [("n32", name) for name in names[2::5] if name != "n32"]
    # The wires barely join the three parts, and the sensors' steps hide the rest.
    lines = [(a, b, 1e5 if b in ("n1", "n31") else 0.02) for a, b in pairwise(names)]
    loads_kw = dict.fromkeys(names, 20) | {"n0": -10}
    links = [*pairwise(names), *shortcuts]
    low = grid(loads_kw, lines, links)
    high = grid(loads_kw | dict.fromkeys(names[31:], -10), lines, links)
    slow = (
        event(0, "disk", *named(names), fault="full"),
        event(0, "link", *named(names[3:]), delay_ms=50),
        {"at": 0, "do": "link", "links": [named(pair) for pair in shortcuts], "loss": 1.0},
    )
    sensors = {"resolution_v": 0.2, "resolution_a": 1.0, "voltage_noise": 0, "current_noise": 0}
    same = {"rounds": ROUNDS, "control": {"f": 6}, "sensors": sensors}
    honest = world(tmp_path / "honest", *slow, isle=low, **same)
    honest.inputs = {node: honest.inputs[node] for node in range(3)}
    one = world(tmp_path / "one", *slow, mimics(honest, 0, "i/n0"), isle=low, **same)
    idle = event(0, "hijack", *named(names[2:31]), attack="byzantine")
    many = world(tmp_path / "many", *slow, mimics(honest, 0, "i/n1"), idle, isle=high, **same)

    assert alike_until(honest, one, 1) == alike_until(honest, many, 0) == ROUNDS
    assert binds(one, "range") and binds(many, "range") and binds(honest, "agreement")
    assert sensed(one, "sensed_voltage", names[1:]).max() < 1 - 2 * APART
    assert sensed(many, "sensed_voltage", ["n0", *names[31:]]).min() > 1
    assert one.judge().promises["range"] == many.judge().promises["range"] == "held"
    assert ("agreement", "voltage estimates apart") in broken(honest.judge())


def test_liars_that_leave_their_keys_look_healthy_by_their_voltages_too(tmp_path):
    """The same three worlds, with the four under nominal and the three over it."""
    names = "wcdLabe"
    lines = [(a, b, 0.4 if b == "L" else 0.02) for a, b in pairwise(names)]
    loads_kw = dict.fromkeys("wcd", 10) | dict.fromkeys("Labe", 25)
    same = {"isle": grid(loads_kw, lines, ["wc", "cd", "dL", "La", "Lb", "Le"]), "rounds": ROUNDS}
    frozen = event(0, "disk", *named(names), fault="full")
    honest = world(tmp_path / "honest", frozen, **same)
    near = world(tmp_path / "near", frozen, mimics(honest, 0, *named("wcd")), **same)
    gang = mimics(honest, 0, *named("Labe")), event(120, "crash", *named("ab"))
    far = world(tmp_path / "far", frozen, *gang, **same)

    assert alike_until(honest, near, names.index("L")) == ROUNDS
    assert alike_until(honest, far, names.index("d")) == ROUNDS
    assert binds(near, "range") and binds(honest, "agreement") and binds(far, "agreement")
    most_at_l = sensed(near, "sensed_voltage", "Labe").max()
    assert most_at_l + APART < 1 < sensed(far, "sensed_voltage", "wcd").min()
    apart = "agreement", "voltage estimates apart"
    assert apart not in broken(honest.judge())
    assert excuses(far) == {"healthy_majority"}
    honest.set("rounds", "node == 'i/d' and round > 400", est_voltage=1.0)  # as `range` would ask
    assert apart in broken(honest.judge())


def test_a_pair_that_is_cut_off_looks_like_a_node_behind_a_liar(tmp_path):
    """a and b must agree where both are healthy, and each must stay put where the other lies."""
    names, ring = "abcde", ["ab", "bc", "cd", "de", "ea"]
    # The wires barely join the pair to the others, and the sensors' steps hide the rest.
    lines = [("a", "b", 0.2), ("b", "c", 1e7), ("c", "d", 0.02), ("d", "e", 0.02)]
    sensors = {"resolution_v": 0.2, "resolution_a": 1.0, "voltage_noise": 0, "current_noise": 0}

    def run(name, rest_kw, cut, *events):
        isle = grid(dict.fromkeys(names, rest_kw) | dict.fromkeys("ab", 20), lines, ring)
        lost = {"at": 0, "do": "link", "links": [named(pair) for pair in cut], "loss": 1.0}
        frozen = event(0, "disk", *named(names), fault="full"), event(130, "load", "i/a", scale=1.4)
        same = {"isle": isle, "rounds": ROUNDS, "sensors": sensors}
        return world(tmp_path / name, *frozen, lost, *events, **same)

    honest = run("honest", 20, ["bc", "ea"])
    high = run("high", 35, ["ea"], mimics(honest, 0, "i/b"))
    low = run("low", 10, ["bc"], mimics(honest, 0, "i/a"))

    assert alike_until(honest, high, 0) == alike_until(honest, low, 1) == ROUNDS
    assert binds(high, "range") and binds(low, "range") and binds(honest, "agreement")
    least_at_a = sensed(high, "sensed_share", "acde").min()
    assert least_at_a > sensed(low, "sensed_share", "bcde").max() + 5 * APART
    assert high.judge().promises["range"] == low.judge().promises["range"] == "held"
    assert ("agreement", "share estimates apart") in broken(honest.judge())


def test_with_a_node_down_robust_links_leave_two_groups_that_must_lean_to_agree(tmp_path):
    """ab and cd must agree where all are healthy, and each must stay put where the other lies."""
    names, links = "abcdm", ["ab", "bc", "cd", "da", "ma", "mc"]
    # The wires barely join m to the others, and the sensors' steps hide the rest.
    lines = [("a", "b", 0.02), ("b", "c", 0.4), ("c", "d", 0.02), ("d", "m", 1e7)]
    sensors = {"resolution_v": 0.2, "resolution_a": 1.0, "voltage_noise": 0, "current_noise": 0}
    frozen = event(0, "disk", *named(names), fault="full"), event(0, "crash", "i/m")

    def run(name, m_kw, *events):
        isle = grid(dict.fromkeys("ab", 20) | dict.fromkeys("cd", -20) | {"m": m_kw}, lines, links)
        assert is_robust(scenario.from_dict({"island": [isle]}).islands[0], 1)
        return world(tmp_path / name, *frozen, *events, isle=isle, rounds=ROUNDS, sensors=sensors)

    honest = run("honest", 0)
    low = run("low", 20, mimics(honest, 0, *named("cd")))
    high = run("high", -20, mimics(honest, 0, *named("ab")))

    assert alike_until(honest, low, 0) == alike_until(honest, high, 2) == ROUNDS
    assert binds(low, "range") and binds(high, "range") and binds(honest, "agreement")
    most_at_a = sensed(low, "sensed_voltage", "abm").max()
    assert most_at_a + APART < sensed(high, "sensed_voltage", "cdm").min()
    assert ("agreement", "voltage estimates apart") not in broken(honest.judge())
    assert "toward_nominal" in excuses(low) | excuses(high)
    assert low.judge().promises["range"] == high.judge().promises["range"] == "held"
