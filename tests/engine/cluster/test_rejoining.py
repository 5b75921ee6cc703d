"""A host joins its own run and no other, and nothing that failed before bars it."""

import shutil
import signal
from contextlib import suppress

import psutil
import pytest
from live_rigs import ENDLESS, NAMES, hijack, scenario, wait_for
from machine_share import free_port
from processes import alive

from gridsieve import scenario as scenarios
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.live import operator
from gridsieve.records import log, store
from gridsieve.runfolder import names
from gridsieve.runner import live, recording

pytestmark = pytest.mark.serial

SPREAD = "--spread", "--slowdown", 1
OPEN_ENDED = "open_ended = true\n" + scenario(ENDLESS, hijack(20, "isle-0/2"))
POLICY = "from gridsieve.control.{} import {} as Base\nclass Mine(Base): pass\n"
SCREENED, AVERAGE = POLICY.format("screened", "Screened"), POLICY.format("baselines", "Average")


def files(folder) -> dict:
    """But for the votes, which a host gives before it knows the run's terms."""
    found = (path for path in folder.rglob("*") if not path.name.startswith(names.REGISTERS))
    return {path: path.read_bytes() for path in found if path.is_file()}


def two_hosts() -> list:
    return ["--hosts", ",".join(NAMES[:2]), "--port", free_port()]


def run_on_and_stop(clock, *hosts) -> None:
    """The first of the hosts has just been started again. All must reach the end."""
    hosts[0].says("started")
    back = max(command.logged() for command in hosts)
    wait_for(lambda: any(command.logged() > back + 30 for command in hosts))
    end = operator.stop(hosts[0].out)
    for command in hosts:
        command.ends(0)
    assert clock.summary["rounds_run"] == end
    assert all(max(clock.rounds_of(f"isle-0/{place}")) > back + 30 for place in range(4))


@pytest.mark.parametrize("what", ["secret", "version of the plug-in"])
def test_a_rejoin_with_another_secret_or_plug_in_is_refused_by_name(part, write, tmp_path, what):
    write(OPEN_ENDED)
    plug_in, options = tmp_path / "mine.py", (*SPREAD, "--policy", "mine.py:Mine")
    plug_in.write_text(SCREENED)
    first, second = (part(index, 2, *options) for index in range(2))
    first.reach(50)
    second.kill(first)
    before = files(second.out)
    other = {"secret": "the secret of somebody else"} if what == "secret" else {}
    plug_in.write_text(SCREENED if other else AVERAGE)
    for out in (second.out.name, "empty"):
        refused = part(1, 2, *options, out=out, **other)
        assert refused.process.wait(20) == 2 and f"another {what}" in refused.text
    assert files(second.out) == before
    plug_in.write_text(SCREENED)
    run_on_and_stop(first, part(1, 2, *options), first)


# Host 0 asks the others only once the part that it has started has a folder, and that lingers.
PART_FIRST = """
import glob, time
from gridsieve.engine.cluster.seat import Seat
def __init__(self, *given, real=Seat.__init__, **more):
    real(self, *given, **more)
    time.sleep(2.5 * self.hosts.is_guest)
def join(self, real=Seat.join, **more):
    while not (self.hosts.is_guest or glob.glob("host0/host-1/records")):
        self.tend(), time.sleep(0.02)
    real(self, **more)
Seat.__init__, Seat.join = __init__, join
"""


@pytest.mark.parametrize(
    ("other", "patch"),
    [("--hosts", ""), ("--hosts", PART_FIRST), ("--out", "")],
    ids=["--hosts", "--hosts, after its part", "--out"],
)
def test_a_second_run_of_the_scenario_does_not_join_the_first(
    start, write, patched, tmp_path, other, patch
):
    write(OPEN_ENDED)
    hosts = two_hosts()
    first, second = (start(f"host{at}", *hosts, *SPREAD, "--host-index", at) for at in range(2))
    first.reach(20)
    first.kill()
    first.out.rename(tmp_path / "kept")
    if other == "--hosts":
        others = "--hosts", f"{NAMES[2]},{NAMES[1]}"
        stranger = start("host0", *hosts, *SPREAD, *others, env=patched(patch))
    else:
        stranger = start("another", *hosts, *SPREAD, "--host-index", 0)
    assert stranger.process.wait(20) == 2 and other in stranger.text
    assert not files(stranger.out)
    shutil.rmtree(stranger.out, ignore_errors=True)
    run_on_and_stop(first, start("host0", *hosts, *SPREAD, "--host-index", 0), second)


def test_after_gather_the_next_run_is_a_new_one_and_both_can_be_gathered(start, write, tmp_path):
    write(scenario(100, hijack(40, "isle-0/1")))
    hosts = [*two_hosts(), "--data", "parts", "--wait", 9]
    old = start("old", *hosts, *SPREAD)
    old.logs(20)
    family = old.family()
    old.process.kill()
    wait_for(lambda: not alive(family))
    shutil.copytree(old.out, tmp_path / "copy")
    start("old", *hosts, verb=["gather"]).ends(3)
    new = start("new", *hosts, *SPREAD)
    new.ends(0)
    assert new.manifest["run"] != old.manifest["run"] and not new.faults("restart")
    copy = start("copy", *hosts, verb=["gather"])  # its part has been set aside by now
    copy.ends(3)
    assert copy.rounds_of("isle-0/1") == old.rounds_of("isle-0/1")


def test_a_host_that_has_left_rejoins_its_run_but_does_not_revive_it(part, write, tmp_path):
    write(OPEN_ENDED)
    first, second, third = (part(index, 3, *SPREAD) for index in range(3))

    def leave(command) -> None:
        command.says("started")
        first.logs(first.logged() + 30)
        command.process.send_signal(signal.SIGINT)
        command.ends(0)

    leave(second)
    leave(part(1, 3, *SPREAD))
    first.process.send_signal(signal.SIGINT)
    for command in first, third:
        command.ends(0)
    assert "disk=keep" in first.faults("restart", node="isle-0/1")[0]["detail"]
    old = first.manifest["run"]
    first.out.rename(tmp_path / "kept")
    for command in [part(index, 3, *SPREAD, "--wait", 5) for index in (1, 2, 0)]:
        command.ends(3)  # host 1 has not heard of the end
        assert "started" not in command.text and "name a new --out" in command.text
    second, third, first = (part(index, 3, *SPREAD, out=f"new{index}") for index in (1, 2, 0))
    run_on_and_stop(first, first, second, third)
    assert first.manifest["run"] != old and not first.faults("restart")


@pytest.mark.parametrize("data", [(), ("--data", "parts")], ids=["in --out", "in --data"])
def test_a_guest_that_has_left_takes_a_new_out_for_the_next_run(part, write, data):
    write(OPEN_ENDED)
    options = *SPREAD, *data, "--wait", 15
    first, second, third = (part(index, 3, *options, out="old") for index in range(3))
    first.reach(30)
    second.process.send_signal(signal.SIGINT)
    second.ends(0)
    (early := part(1, 3, *options, out="new")).ends(2)
    assert str(first.out) in early.text
    first.process.send_signal(signal.SIGINT)
    for command in first, third:
        command.ends(0)
    new, second, third = (part(index, 3, *options, out="new") for index in range(3))
    run_on_and_stop(new, new, second, third)
    assert new.manifest["run"] != first.manifest["run"] and not new.faults("restart")


def test_a_guest_that_never_started_leaves_no_part(part, write):
    write(OPEN_ENDED)
    alone = part(1, 2, "--wait", 1)
    alone.ends(3)
    assert not (alone.out / "host-1").exists()


def test_a_guest_with_data_takes_orders_for_its_out(part, write, tmp_path):
    write(OPEN_ENDED)
    first, second = (part(index, 2, *SPREAD, "--data", "parts") for index in range(2))
    second.says("started")
    end = operator.stop(second.out)
    for command in first, second:
        command.ends(0)
    assert first.summary["rounds_run"] == end


def test_a_store_that_is_not_the_nodes_own_gives_way_to_the_logged_one(part, write):
    write(OPEN_ENDED)
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    first.logs(60)
    ours, theirs = sorted(second.out.glob("host-1/state/*/*/store"))
    wait_for(lambda: store.read(theirs.parent).setpoint)
    second.kill(first)
    shutil.copy(theirs, ours)
    run_on_and_stop(first, part(1, 2, *SPREAD), first)
    assert first.promise("durable") == "held"


def test_gather_from_hosts_writes_nothing_into_a_folder_of_other_things(part, write, tmp_path):
    write(scenario(ENDLESS))
    first, _ = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(20)
    first.kill()
    (tmp_path / "mine").mkdir()
    (tmp_path / "mine/notes.txt").touch()
    part(0, 2, "--wait", 1, out="mine", verb=["gather"]).ends(2)
    assert len(files(tmp_path / "mine")) == 1


def test_gather_copies_nothing_of_a_later_run_into_a_finished_folder(start, write, tmp_path):
    write(scenario(40))
    hosts = [*two_hosts(), "--data", "parts", "--wait", 6]
    for name in "ab":
        start(name, *hosts, *SPREAD).ends(0)
    (earlier,) = (tmp_path / "parts").glob("earlier-*")
    shutil.rmtree(earlier)
    again = start("a", *hosts, verb=["gather"])
    again.ends(0)
    assert not log.files(again.out)


def test_the_part_of_an_earlier_run_with_another_order_of_hosts_is_set_aside(part, write):
    write(scenario(40))
    for outs in (["a", "b"], ["b", "c"]):
        for command in [part(index, 2, *SPREAD, out=out) for index, out in enumerate(outs)]:
            command.ends(0)
    assert len(list(command.out.with_name("b").glob("earlier-*-host-1/records/*.log"))) == 1


def test_hosts_leave_the_folder_of_a_killed_run_on_one_machine_alone(start, part, write):
    write(scenario(ENDLESS))
    killed = start("out", "--slowdown", 1)
    killed.reach(30)
    killed.kill()
    before = files(killed.out)
    for command in [part(index, 2, *SPREAD, out="out") for index in range(2)]:
        assert command.process.wait(20) == 2 and "gridsieve gather" in command.text
    assert files(killed.out) == before


def test_a_guest_may_make_the_folder_while_host_0_claims_it(tmp_path, monkeypatch):
    out, may_use, ran = tmp_path / "new", Hosts.may_use, []

    def and_the_guest_comes(*arguments):
        answer = may_use(*arguments)
        (out / "host-1").mkdir(parents=True)
        return answer

    monkeypatch.setattr(Hosts, "may_use", and_the_guest_comes)
    monkeypatch.setattr(live, "run", lambda *_, **__: ran.append(True))
    model = scenarios.loads(scenario(10))
    recording.record(model, out, hosts=Hosts(NAMES, index=0))
    assert ran and (out / "scenario.toml").read_text() == scenarios.dumps(model)


DIES_JUDGING = """
import os
from gridsieve.runner import live
live.gather = lambda *_, **__: os._exit(9)
"""


@pytest.mark.parametrize("guest", ["stands by", "stands in"])
def test_a_replacement_for_a_host_0_that_died_judging_gives_that_runs_verdict(
    part, write, tmp_path, guest
):
    write(scenario(80))
    (tmp_path / "sitecustomize.py").write_text(DIES_JUDGING)
    first = part(0, 2, *SPREAD, env={"PYTHONPATH": str(tmp_path)})
    second = part(1, 2, *SPREAD, "--wait", 60 if guest == "stands by" else 5)
    first.ends(9)
    run = first.manifest["run"]
    shutil.rmtree(first.out)
    if guest == "stands in":
        second.ends(0)
        judged = second
    else:
        for command in (part(0, 2, *SPREAD, "--wait", 9), second):
            command.ends(0)
        judged = first
    assert judged.manifest["run"] == run and len(judged.rounds_of("isle-0/0")) > 70

    shutil.rmtree(judged.out)  # after the verdict, the same commands are a new run
    for command in [part(index, 2, *SPREAD) for index in range(2)]:
        command.ends(0)
    assert first.manifest["run"] != run


def test_a_replacement_for_host_0_that_got_no_answer_can_try_again(part, write):
    write(OPEN_ENDED)
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(50)
    first.kill()
    shutil.rmtree(first.out)
    second.signal_all(signal.SIGSTOP)
    part(0, 2, *SPREAD, "--wait", 1).ends(3)
    second.signal_all(signal.SIGCONT)
    run_on_and_stop(first, part(0, 2, *SPREAD), second)


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize("source", ["its folder", "the hosts"])
def test_a_host_rejoins_after_a_gather(part, start, write, victim, source):
    write(OPEN_ENDED)
    hosts = [part(index, 2, *SPREAD) for index in range(2)]
    clock = hosts[0]
    clock.reach(50)
    hosts.pop(victim).kill(clock)
    if source == "the hosts":
        gather = part(victim, 2, "--wait", 1, verb=["gather"])
    else:
        gather = start(f"host{victim}", verb=["gather"])
    gather.ends(0, 3)
    assert (gather.out / "summary.json").exists()
    run_on_and_stop(clock, part(victim, 2, *SPREAD), *hosts)


def test_a_guest_rejoins_after_a_gather_in_its_own_part(part, start, write, tmp_path):
    write(OPEN_ENDED)
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(50)
    second.kill(first)
    (tmp_path / "mine").symlink_to(second.out / "host-1")
    start("mine", verb=["gather"]).ends(0, 3)
    assert (second.out / "host-1/summary.json").exists()
    run_on_and_stop(first, part(1, 2, *SPREAD), first)
    assert not first.summary["damage"]


NO_BLOCKS = "import shutil\nshutil.disk_usage = lambda _: shutil._ntuple_diskusage(1, 1, 0)\n"
NO_INODES = """
import os, sys
def refuse(event, arguments):
    if event == "open" and "host-1" in str(arguments[0]) and not os.path.isfile(arguments[0]):
        if arguments[2] & (os.O_WRONLY | os.O_RDWR):
            raise OSError(28, os.strerror(28))
sys.addaudithook(refuse)
"""


@pytest.mark.parametrize("full", [NO_BLOCKS, NO_INODES], ids=["blocks", "inodes"])
def test_a_try_to_rejoin_on_a_full_disk_does_not_end_the_run(part, write, tmp_path, full):
    write(OPEN_ENDED)
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(50)
    second.kill(first)
    (tmp_path / "sitecustomize.py").write_text(full)
    failed = part(1, 2, *SPREAD, env={"PYTHONPATH": str(tmp_path)})
    assert failed.process.wait(30) in (2, 3) and "started" not in failed.text
    run_on_and_stop(first, part(1, 2, *SPREAD), first)


@pytest.mark.parametrize("old", ["a machine that is put back", "a snapshot"])
def test_a_restart_on_an_outdated_disk_loses_no_isolation(part, write, tmp_path, old):
    write("open_ended = true\n" + scenario(ENDLESS))
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(30)
    if old == "a snapshot":
        second.signal_all(signal.SIGSTOP)
        shutil.copytree(second.out, tmp_path / "old")
        second.signal_all(signal.SIGCONT)
    else:
        second.kill(first)
        second.out.rename(tmp_path / "old")
        second = part(1, 2, *SPREAD)
        second.says("started")
    lie = {key: value for key, value in hijack(0, "isle-0/2").items() if key != "at"}
    first.logs(operator.inject(first.out, lie).event.at + 80)
    second.kill(first)
    shutil.rmtree(second.out)
    (tmp_path / "old").rename(second.out)
    run_on_and_stop(first, part(1, 2, *SPREAD), first)
    restart = first.faults("restart", node="isle-0/1")[-1]
    assert "disk=keep" in restart["detail"] and first.promise("durable") == "held"
    reloaded = first.rows("verdicts", observer="isle-0/1", verdict="hijacked")[-1]
    assert reloaded["round"] >= restart["round"]


@pytest.mark.parametrize(
    ("victim", "name"), [(1, f"host-1/records/{names.LABEL}"), (0, "run.json")]
)
def test_a_host_rejoins_although_a_file_that_names_its_run_is_damaged(part, write, victim, name):
    write(OPEN_ENDED)
    hosts = [part(index, 2, *SPREAD) for index in range(2)]
    clock = hosts[0]
    clock.reach(50)
    dead = hosts.pop(victim)
    dead.kill(clock)
    (dead.out / name).write_bytes(bytes((dead.out / name).stat().st_size))
    run_on_and_stop(clock, part(victim, 2, *SPREAD), *hosts)


NO_WAY = """
import os
from gridsieve.ledger.transport import TcpNetwork
connect = TcpNetwork._connect
def or_not(*arguments):
    if os.path.exists("amiss"):
        print(file=open("tries", "a"))
        raise TimeoutError("timed out")
    return connect(*arguments)
TcpNetwork._connect = or_not
"""


def test_a_judged_host_0_waits_for_a_host_that_it_cannot_reach(part, start, write, tmp_path):
    write(OPEN_ENDED)
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(50)
    first.kill()
    start("host0", verb=["gather"]).ends(0, 3)
    (tmp_path / "sitecustomize.py").write_text(NO_WAY)
    (amiss := tmp_path / "amiss").touch()
    (tries := tmp_path / "tries").touch()
    back = part(0, 2, *SPREAD, env={"PYTHONPATH": str(tmp_path)})
    wait_for(lambda: tries.stat().st_size > 10 or back.process.poll() is not None)
    amiss.unlink()
    run_on_and_stop(first, back, second)


def test_a_verdict_from_before_its_last_start_does_not_bar_host_0(part, start, write):
    write(OPEN_ENDED)
    first, second = (part(index, 2, *SPREAD) for index in range(2))
    first.reach(50)
    first.kill()
    start("host0", verb=["gather"]).ends(0, 3)
    back = part(0, 2, *SPREAD)
    back.says("started")
    first.wait(50)
    for command in (back, second):
        command.kill(first)
    back = part(0, 2, *SPREAD)
    second = part(1, 2, *SPREAD)
    second.says("started")
    run_on_and_stop(first, back, second)


def test_a_part_that_is_told_to_end_is_started_again_in_an_open_ended_run(start, write):
    write(OPEN_ENDED)
    run = start("out", *two_hosts(), *SPREAD)
    run.reach(50)

    def is_a_part(process):
        with suppress(psutil.NoSuchProcess):  # it has just ended
            return "runner.far_end" in " ".join(process.cmdline())

    def parts():
        return set(filter(is_a_part, alive(psutil.Process(run.process.pid).children())))

    (told,) = parts()
    told.terminate()
    (again,) = wait_for(lambda: parts() - {told}, 20)
    wait_for(lambda: len({key.epoch for key in log.index([run.out]) if key.seat}) > 1)
    run_on_and_stop(run, run)
    assert not alive([again])
