"""How a run at the default slowdown follows a machine that gets busy or stalls."""

import os
import signal
import time
from types import SimpleNamespace

import pytest
from live_rigs import scenario

from gridsieve import scenario as scenarios
from gridsieve.engine.live import dial, lookout, metronome, news, panel
from gridsieve.engine.live.governor import Governor, rounded_up


def govern(behind, first=1.0, rounds=2000) -> list[float]:
    """The slowdown after each beat. ``behind`` gets the round and the slowdown."""
    governor, chosen = Governor(first, rounds), []
    for round in range(0, rounds, metronome.BEAT):
        governor.see(round, behind(round, governor.slowdown))
        chosen.append(governor.slowdown)
    return chosen


@pytest.mark.parametrize(
    "behind",
    [
        lambda round, _: [1.0 * (round % 1000 < 8)] * 100,  # a census of all islands at once
        lambda round, _: [2.0] + [0.0] * 199,  # one slow core
        lambda round, _: [500.0 * (round == 100)] * 100,
    ],
)
def test_real_time_is_not_given_up_for_a_few_rounds(behind):
    assert set(govern(behind)) == {1}


def test_repeated_long_gaps_of_one_member_slow_the_run():
    assert max(govern(lambda round, _: [9.0 * (round % 50 == 0)] + [0.0] * 999)) > 1


@pytest.mark.parametrize(
    ("needed", "rounds"), [(1.3, 300), (3, 300), (9, 300), (1.3, 9000), (9, 9000)]
)
def test_a_run_slows_down_before_it_has_missed_a_twentieth(needed, rounds):
    missed = []

    def behind(round, slowdown):
        missed.append(metronome.BEAT * max(0.0, 1 - slowdown / needed) * (round >= 100))
        return [missed[-1]] * 10

    chosen = govern(behind, rounds=rounds)
    assert needed <= max(chosen) <= rounded_up(1.6 * needed)
    assert sum(missed) < 0.05 * rounds


def test_it_speeds_up_again_but_only_to_the_first_pace():
    chosen = govern(lambda round, _: [1.0 * (100 <= round < 120)], first=2.2)
    assert max(chosen) > 4 and min(chosen) == chosen[-1] == 2.2


def test_a_member_that_is_always_late_cannot_make_a_run_endless():
    assert max(govern(lambda *_: [3.0])) == 20


def test_time_stands_soon_after_the_last_beat_and_goes_on_from_there():
    face, pages, (heard, told) = dial.create(), panel.create(1), os.pipe()
    own, members = dial.Dial(face, True), dial.Dial(face)
    start = time.monotonic()
    own.set(start, 0.02)
    model = scenarios.loads(scenario(1000))
    keeper = metronome.Metronome(own, panel.Panel(pages, 0, 1), model, told)
    keeper.beat()
    horizon = own.horizon
    time.sleep(0.5)
    assert members.position() == horizon
    assert members.due(horizon + 1) > time.monotonic() - 0.1
    keeper.beat()
    assert horizon <= members.position() <= horizon + metronome.LEAD
    (paced,) = news.parse(os.read(heard, 999))
    assert paced.slowdown == 1 and paced.seconds > 0.5
    assert members.due(paced.round) == pytest.approx(start + paced.seconds, abs=1e-6)
    with pytest.raises(TypeError):
        members.set(0.0, 1.0)
    for descriptor in (face, pages, heard, told):
        os.close(descriptor)


def test_a_core_without_rest_beside_one_with_room_means_a_crowd(monkeypatch):
    now, idle = [0.0], [0.0, 0.0]
    monkeypatch.setattr(lookout, "time", SimpleNamespace(monotonic=lambda: now[0]))
    monkeypatch.setattr(lookout, "idle_seconds", lambda _: list(idle))
    watcher, seen = lookout.Lookout(), []
    for first, second in [(0.9, 0.1), (0.9, 0.0), (0.9, 0.1), (0.9, 0.1), (0.1, 0.0)]:
        now[0] += 1
        idle[:] = idle[0] + first, idle[1] + second
        seen.append(watcher.crowded())
    assert seen == [False, True, True, False, False]


@pytest.mark.serial
def test_a_machine_that_stalls_makes_the_run_longer_and_not_real_time(start, write):
    write(scenario(260))
    run = start("out")
    run.reach(215)
    run.signal_all(signal.SIGSTOP)
    time.sleep(2)
    run.signal_all(signal.SIGCONT)
    run.ends(0)
    summary, first = run.summary, run.manifest["paces"][0]["slowdown"]
    assert "real time" not in run.text and not summary["real_time"]
    assert 260 * 0.02 * (summary["slowdown"] - first) >= 2 - 0.02 * first * metronome.LEAD
    assert 260 * 0.02 * summary["slowdown"] < time.time() - run.manifest["started_unix"]
    assert len(run.rounds_of("isle-0/0")) > 240


@pytest.mark.serial
@pytest.mark.parametrize("options", [(), ("--slowdown", 1)])
def test_rounds_that_grow_dear_are_slowed_unless_a_slowdown_was_given(
    start, write, tmp_path, options
):
    (tmp_path / "mine.py").write_text(
        "import time\n"
        "from gridsieve.control.baselines import Average\n"
        "class Mine(Average):\n"
        "    def prepare(self, own, message):\n"
        "        time.sleep(0.035 * (message.round > 100))\n"
        "        super().prepare(own, message)\n"
    )
    write(scenario(260))
    run = start("out", "--policy", "mine.py:Mine", *options)
    run.ends(0, 1, 3)
    missing = 1 - len(run.rows("rounds")) / (4 * 260)
    if options:
        assert run.summary["slowdown"] == 1 and run.manifest["paces"] == [] and missing > 0.2
    else:
        assert run.summary["slowdown"] > 1.3 and missing < 0.05


@pytest.mark.serial
def test_nobody_waits_for_a_stopped_controller_or_launcher(start, write):
    write(scenario(200))
    run = start("out")
    run.reach(30)
    stopped = run.controllers()["isle-0/1"]
    stopped.suspend()
    run.process.send_signal(signal.SIGSTOP)
    run.reach(130)
    stopped.resume()
    run.process.send_signal(signal.SIGCONT)
    run.ends(0, 1, 3)
    assert len(run.rounds_of("isle-0/0") - run.rounds_of("isle-0/1")) > 60
