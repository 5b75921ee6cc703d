"""An attack that the manual calls consistent has no tell: only the size of its lie can show."""

import pytest

import gridsieve
from gridsieve.scenario.resolve import POLICIES

LIAR = "i/1"
PLUG_INS = """
from gridsieve.attacks import Attack
from gridsieve.control.neighbor import SUSPECT, Finding
from gridsieve.control.screened import Screened

class Tap(Attack):
    '''Writes down what its node hears.'''

    def hear(self, inbox):
        with open(self.options["path"], "a") as file:
            print(*(datagram.hex() for datagram in inbox), file=file)
        return inbox

class Pedant(Screened):
    '''Objects to any message that does not go on from the last, as an honest node's does.'''

    def judge(self, own, neighbor):
        last, new = neighbor.previous, neighbor.message
        if new.continues(last) and last.steering:
            make = self.site.grid.make(new.sender)
            reference = last.setpoint_after + make.lag * (last.reference - last.setpoint_after)
            if (
                not new.steering
                or new.setpoint_before != last.setpoint_after
                or (new.last_voltage, new.last_share) != (last.est_voltage, last.est_share)
                or abs(new.reference - reference) > 1e-9
            ):
                return Finding(SUSPECT, "it does not go on")
"""
TIMES = {
    "it starts and ends": [{"at": 100, "until": 160}],
    "from the first round": [{"at": 0}],
    "in bursts": [{"at": 100, "until": 220, "period": 14, "duty": 0.5}],
    "every third round": [{"at": 100, "until": 160, "every": 3}],
    "two at once": [{"at": 100, "until": 180}, {"at": 130, "until": 200}],
}
AWAY = [
    {"at": 120, "until": 135, "do": "crash", "nodes": [LIAR]},
    {"at": 150, "until": 170, "do": "pause", "nodes": [LIAR]},
]


@pytest.fixture
def plug_ins(tmp_path):
    (path := tmp_path / "mine.py").write_text(PLUG_INS)
    return path


def run(policy, events, rounds=260, **tables):
    island = {"name": "i", "controllers": 5, "degree": 4} | tables.pop("island", {})
    tables |= {"rounds": rounds, "control": {"policy": policy}, "island": [island], "event": events}
    return gridsieve.run(tables, engine="virtual", workers=1, report=False)


def hijacks(times, attack="spoof", **keys):
    return [{"do": "hijack", "nodes": [LIAR], "attack": attack} | keys | each for each in times]


def heard(plug_ins, policy, events):
    """Every datagram that a neighbor got."""
    (path := plug_ins.with_name("heard")).write_text("")
    tap = {"at": 0, "do": "hijack", "nodes": ["i/0"], "attack": f"{plug_ins}:Tap"}
    run(policy, [tap | {"options": {"path": str(path)}}, *events], converters={"lag_ms": 20})
    return path.read_text()


@pytest.mark.parametrize("policy", [*POLICIES, "Pedant"])
def test_a_lie_of_nothing_sends_what_the_honest_node_would(plug_ins, policy):
    policy = policy if policy in POLICIES else f"{plug_ins}:{policy}"
    honest = heard(plug_ins, policy, AWAY)
    assert len(honest) > 100_000
    nothing = hijacks([each for times in TIMES.values() for each in times], share=0.0)
    assert heard(plug_ins, policy, [*AWAY, *nothing]) == honest
    assert heard(plug_ins, policy, [*AWAY, *hijacks([{"at": 100}], share=1e-9)]) != honest


@pytest.mark.parametrize("attack", ["offset", "actuator"])
def test_so_does_false_data_of_nothing_on_the_other_channels(plug_ins, attack):
    events = [*AWAY, *hijacks(TIMES["in bursts"], attack, share=0.0, voltage=0.0)]
    assert heard(plug_ins, "screened", events) == heard(plug_ins, "screened", AWAY)


def alarms(done):
    marks = done.frame("verdicts")
    return marks[~marks["verdict"].isin(["trusted", "stale"])].to_dict("records")


@pytest.mark.parametrize(
    ("lie", "lag_ms"), [({"share": 1e-12}, 0), ({"share": 0.2, "voltage": -0.0005}, 20)], ids=str
)
@pytest.mark.parametrize("times", TIMES)
def test_a_spoof_goes_on_from_its_last_message_whatever_its_size(plug_ins, times, lie, lag_ms):
    events = [*AWAY, *hijacks(TIMES[times], **lie)]
    done = run(f"{plug_ins}:Pedant", events, converters={"lag_ms": lag_ms})
    assert alarms(done) == []
    assert {liar.fate for liar in done.verdict.liars} == {"unnoticed"}


@pytest.mark.parametrize("lie", [{"share": 0.2}, {"share": -0.2}, {"voltage": 0.0005}], ids=str)
@pytest.mark.parametrize("times", ["it starts and ends", "in bursts"])
def test_nor_does_a_slow_voltage_loop_give_it_away(times, lie):
    done = run("screened", hijacks(TIMES[times], **lie), 400, island={"dynamics": True})
    assert alarms(done) == []


@pytest.mark.parametrize("lie", [{"share": 0.2}, {"voltage": 0.002, "shape": "sine", "hz": 1}])
def test_sensors_that_read_in_steps_are_off_by_whole_steps(tmp_path, lie):
    (path := tmp_path / "mine.py").write_text(
        PLUG_INS
        + """
class Counter(Screened):
    def judge(self, own, neighbor):
        amperes = neighbor.message.share * self.site.grid.ratings[neighbor.index] / 0.38
        counts = amperes, 3800 * neighbor.message.voltage
        if any(abs(each - round(each)) > 1e-6 for each in counts):
            return Finding(SUSPECT, "it reads between two steps")
"""
    )
    sheet = {"sensors": {"resolution_a": 1, "resolution_v": 0.1}, "converters": {"lag_ms": 20}}
    done = run(f"{path}:Counter", hijacks(TIMES["it starts and ends"], **lie), **sheet)
    assert alarms(done) == []
    assert [liar.fate for liar in done.verdict.liars] == ["unnoticed"]


def test_a_false_share_is_a_load_that_the_others_carry():
    done = run("screened", hijacks([{"at": 100, "until": 300}], share=0.2), 450)
    shares = done.frame("plant").pivot(index="round", columns="node", values="share")
    short = shares.drop(columns=LIAR).mean(axis=1) - shares[LIAR]
    assert short[[99, 299, 449]].tolist() == pytest.approx([0, 0.2, 0], abs=0.01)
    assert done.verdict.status == "held"
    assert 300 <= done.frame("claims")["round"].max() < 305


def test_a_false_voltage_is_named_by_its_size():
    def fate(voltage):
        events = hijacks([{"at": 100}], voltage=voltage)
        return run("screened", events, island={"wiring": "mesh"}).verdict.liars[0].fate

    assert [fate(0.001), fate(0.03)] == ["unnoticed", "left_out"]


def test_nothing_is_false_once_the_node_is_reinstated():
    events = hijacks([{"at": 100, "until": 150}], share=0.2)
    events.append({"at": 150, "do": "reinstate", "nodes": [LIAR]})
    done = run("screened", events, 400, converters={"lag_ms": 20})
    assert done.frame("claims")["round"].max() == 149
    assert (alarms(done), done.verdict.status) == ([], "held")


def test_false_readings_that_arrive_do_not_stand_for_a_plain_lie_that_was_lost():
    once = hijacks([{"at": 100, "until": 101}], share=0.1, options={"spare": 0})
    liars = []
    for seed in range(1, 5):
        verdict = run("screened", once, seed=seed, network={"loss": 0.2}).verdict
        assert verdict.promises["caught"] != "broken"
        liars += verdict.liars
    assert any(liar.isolated_by < liar.neighbors for liar in liars)
