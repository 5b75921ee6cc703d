"""All hosts of a run have the same programs, and the same data for its plug-ins."""

import pytest
from live_rigs import ENDLESS, scenario, wait_for

from gridsieve.engine.live import operator
from gridsieve.records.mirror import read_ledger

pytestmark = pytest.mark.serial

PROGRAM = "#!/bin/sh\nread _; echo ready; while read round _ now _; do echo $round $now; done\n"
POLICY = """
from gridsieve.control.screened import Screened

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        print(site.name, file=open(options["log"], "a"))
"""
OPTIONS = (
    *("--spread", "--policy", "mine.py:Mine"),
    *("--set", 'control.options={table="table.csv",log="log.txt"}'),
    *("--set", 'program=[{nodes=["isle-0/1"],command=["./firmware"]}]'),
)


def has_entered_an_output(host):
    return any(b"output" in note.payload for note in read_ledger(host.out).notes["inputs"])


def test_a_host_with_other_files_is_refused_but_not_for_those_that_the_run_made(
    part, write, tmp_path
):
    write("open_ended = true\n" + scenario(ENDLESS))

    def restore():
        for name, text in {"firmware": PROGRAM, "mine.py": POLICY, "table.csv": "1"}.items():
            (tmp_path / name).write_text(text)
            (tmp_path / name).chmod(0o755)

    def assert_refused(words):
        for out in (second.out.name, "empty"):
            refused = part(1, 2, *OPTIONS, out=out)
            assert refused.process.wait(30) == 2 and words in refused.text
        restore()

    restore()
    first, second = (part(index, 2, *OPTIONS) for index in range(2))
    first.reach(20)
    second.kill(first)
    for name in ("firmware", "table.csv"):
        (tmp_path / name).write_text(PROGRAM + "# edited")
        assert_refused(name)
    (tmp_path / "table.csv").unlink()
    assert_refused("table.csv")
    part(1, 2, *OPTIONS).says("started")
    operator.stop(first.out)
    first.ends(0, 1)


IN_A_FOLDER = """
import os
from contextlib import suppress
from gridsieve.control.screened import Screened

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        os.system("echo $$ >> model/made")
        for name in "gains", "made", "state":
            with suppress(FileNotFoundError):
                open(f"{options['model']}/{name}").close()

    def steer(self, own, message):
        open("model/state", "ab", 0).write(b"more")
        return super().steer(own, message)
"""
FOLDER = "--spread", "--policy", "mine.py:Mine", "--set", 'control.options={model="model"}'


@pytest.mark.parametrize("is_new", [False, True])
def test_a_host_that_reads_other_data_from_a_named_folder_cannot_rejoin(
    part, write, tmp_path, is_new
):
    write("open_ended = true\n" + scenario(ENDLESS))
    (tmp_path / "mine.py").write_text(IN_A_FOLDER)
    for version in "12":
        (tmp_path / version).mkdir()
        for name in "gains", "made", "state":
            (tmp_path / version / name).write_text(version)

    def use(version):
        (tmp_path / "next").symlink_to(version)
        (tmp_path / "next").replace(tmp_path / "model")

    use("1")
    first, second = (part(index, 2, *FOLDER) for index in range(2))
    first.reach(20)
    second.kill(first)
    use("2")
    if is_new:
        (tmp_path / "2" / "gains").touch()
    for out in (second.out.name, "empty"):
        again = part(1, 2, *FOLDER, out=out)
        wait_for(lambda one=again: "started" in one.text or one.process.poll() is not None)
        assert again.process.poll() == 2 and "model/gains" in again.text
    use("1")
    part(1, 2, *FOLDER, out="new").says("started")
    operator.stop(first.out)
    first.ends(0, 1)


def in_two_homes(part, tmp_path, theirs, policy, *options):
    hosts = []
    for index, gains in enumerate(["1", theirs]):
        (model := tmp_path / f"home-{index}" / "model").mkdir(parents=True)
        (model / ("gains" if gains else "other")).write_text(str(gains))
        (model / "unread").write_text(str(index))
        (model.parent / "gains.py").write_text(f"X = {gains}")
        (model.parent / "mine.py").write_text(
            "import os; os.chdir(os.path.dirname(__file__))" + policy
        )
        policy_here = "--policy", f"{model.parent}/mine.py:Mine"
        hosts.append(part(index, 2, "--spread", *policy_here, *(options or FOLDER[-2:])))
    return hosts


@pytest.mark.parametrize(("theirs", "status"), [("1", 0), ("2", 2), (None, 2)])
def test_nor_does_a_run_begin_with_one(part, write, tmp_path, theirs, status):
    write(scenario(40))
    for host in in_two_homes(part, tmp_path, theirs, IN_A_FOLDER):
        assert host.process.wait(120) == status, host.text
        assert ("model/gains" in host.text) == bool(status)


def test_nor_is_there_a_verdict_if_they_read_it_only_later(part, write, tmp_path):
    write(scenario(40))
    late = IN_A_FOLDER.replace('"gains", ', "").replace('state", "ab", 0).write(b"more', "gains")
    hosts = in_two_homes(part, tmp_path, "2", late)
    assert hosts[0].process.wait(120) == 3 and "List it in the scenario's `files`" in hosts[0].text


IMPORTER = """
import importlib, sys; sys.path.insert(0, os.getcwd())
from importlib import util
from gridsieve.control.screened import Screened
{}
class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        {}
"""
BY_NAME = "X = importlib.import_module('gains').X"
BY_PATH = (
    "gains = util.module_from_spec(spec := util.spec_from_file_location('gains', 'gains.py')); "
    "spec.loader.exec_module(gains)"
)
MADE = "open(t := f't{os.getpid()}', 'w').write(f'X = {t!r}'); os.replace(t, 'gains.py'); "


@pytest.mark.parametrize(
    ("top", "later", "status"),
    [
        (BY_NAME, "", 2),
        ("", BY_NAME, 2),
        ("", BY_PATH, 2),
        (MADE + BY_NAME, "", 0),
    ],
    ids=["name", "name late", "path late", "generated"],
)
def test_hosts_compare_modules_that_no_import_statement_names(
    part, write, tmp_path, top, later, status
):
    write(scenario(40))
    for host in in_two_homes(part, tmp_path, "2", IMPORTER.format(top, later)):
        assert host.process.wait(120) == status, host.text
        assert ("gains" in host.text) == bool(status)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one takes it for the user's code")
def test_a_module_may_have_been_generated_on_only_one_host(part, write, tmp_path):
    write(scenario(40))
    generates = "os.path.exists('gains.py') or open('gains.py', 'w').write('X = 1'); import gains"
    for home in (homes := [tmp_path / "first", tmp_path / "second"]):
        home.mkdir()
        here = "import os; os.chdir(os.path.dirname(__file__))"
        (home / "mine.py").write_text(here + IMPORTER.format(generates, ""))
    (homes[0] / "gains.py").write_text("X = 1")
    hosts = [
        part(index, 2, "--spread", "--policy", f"{home}/mine.py:Mine")
        for index, home in enumerate(homes)
    ]
    wait_for(lambda: any(host.process.poll() is not None for host in hosts))
    assert not any("another version" in host.text for host in hosts), [one.text for one in hosts]


LOGGER = """
from gridsieve.control.screened import Screened

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.logs = site.name == "isle-1/0"
        self.log = self.logs and {}

    def steer(self, own, message):
        if self.logs:
            open("log.txt", "ab", 0).write(b"more")
        return super().steer(own, message)
"""
DIES_BEFORE_IT_TELLS = """
import asyncio
from gridsieve.engine.cluster.inputs import Inputs
Inputs.keep_telling = lambda *_: asyncio.sleep(0)
"""
LATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like edited data")


@pytest.mark.parametrize(
    ("opening", "out", "is_untold"),
    [
        ('open("log.txt", "a")', None, False),
        ('open("log.txt", "w").close()', "empty", False),
        ("None", None, True),
        ("None", "empty", False),
        pytest.param("None", "empty", True, marks=LATE),
    ],
    ids=["held", "emptied", "late", "late and no disk", "and lost at once"],
)
def test_the_log_of_an_earlier_run_bars_no_rejoin(
    part, write, tmp_path, patched, opening, out, is_untold
):
    write("open_ended = true\n" + scenario(ENDLESS, islands=2))
    (tmp_path / "mine.py").write_text(LOGGER.format(opening))
    (tmp_path / "log.txt").write_text("earlier")
    options = "--policy", "mine.py:Mine", "--set", 'control.options={log="log.txt"}'
    env = patched(DIES_BEFORE_IT_TELLS) if is_untold else None
    first, second = part(0, 2, *options), part(1, 2, *options, env=env)
    first.reach(20)
    wait_for(lambda: "more" in (tmp_path / "log.txt").read_text())
    if opening == "None" and out and not is_untold:  # else it is the open bug
        wait_for(lambda: has_entered_an_output(first))
    second.kill(first)
    again = part(1, 2, *options, out=out or second.out.name)
    wait_for(lambda: "started" in again.text or again.process.poll() is not None)
    assert "log.txt" not in again.text and again.process.poll() is None
    operator.stop(first.out)
    first.ends(0, 1)


TELLS_LAST = """
import asyncio
from gridsieve.engine.cluster import inputs
async def settle(self, member, *given, real=inputs.Inputs.settle, **more):
    while not inputs._tellers(member.ledger):
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.5)
    await real(self, member, *given, **more)
inputs.Inputs.settle = settle
"""


def test_a_log_that_another_host_empties_is_no_changed_input(part, write, tmp_path, patched):
    write("open_ended = true\n" + scenario(ENDLESS, islands=2))
    (tmp_path / "mine.py").write_text(LOGGER.format('open("log.txt", "w").close()'))
    (tmp_path / "log.txt").write_text("earlier")
    options = "--policy", "mine.py:Mine", "--set", 'control.options={log="log.txt"}'
    first, second = part(0, 2, *options), part(1, 2, *options, env=patched(TELLS_LAST))
    second.logs(10, island=1)
    operator.stop(first.out)
    first.ends(0)


TELLS_AFTER_THE_OTHERS_ROUNDS = """
import asyncio, os
from gridsieve.engine.cluster import inputs
from gridsieve.engine.live.cell import Cell
async def settle(self, member, *given, real=inputs.Inputs.settle, **more):
    while not (member.ledger.islands[0].ended or member.ledger.orders):
        await asyncio.sleep(0.05)
    await real(self, member, *given, **more)
def fetch_past(self, real=Cell._fetch_past):
    while open("log.txt").read() == "earlier":
        inputs.time.sleep(0.05)
    return real(self)
if "SECOND" in os.environ:
    inputs.Inputs.settle = settle
Cell._fetch_past = fetch_past
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like edited data")
def test_even_if_this_hosts_rounds_are_over_before_it_hears_of_that(part, write, tmp_path, patched):
    write(scenario(20, islands=2))
    (tmp_path / "mine.py").write_text(LOGGER.format('open("log.txt", "w").close()'))
    (tmp_path / "log.txt").write_text("earlier")
    options = "--policy", "mine.py:Mine", "--set", 'control.options={log="log.txt"}'
    env = patched(TELLS_AFTER_THE_OTHERS_ROUNDS)
    first = part(0, 2, *options, env=env)
    wait_for((first.out / "run.json").exists)  # and so it has its copy
    part(1, 2, *options, env=env | {"SECOND": "1"})
    first.process.wait(120)
    assert "log.txt has changed" not in first.text


@pytest.mark.parametrize(
    ("option", "mode"), [("model/gains", "a"), ("model", "a+")], ids=["named", "in a folder"]
)
def test_nor_do_the_hosts_different_logs_of_an_earlier_run_bar_the_start(
    part, write, tmp_path, option, mode
):
    write(scenario(40))
    policy = IMPORTER.format("", f"self.log = open('model/gains', '{mode}')")
    options = "--set", f'control.options={{log="{option}"}}'
    for host in in_two_homes(part, tmp_path, "2", policy, *options):
        assert host.process.wait(120) == 0, host.text


def test_an_island_that_is_taken_over_brings_its_own_files(part, write, tmp_path):
    write(scenario(200, islands=3))
    reading = "open(f'gains/{site.name[:6]}').read()"
    (tmp_path / "mine.py").write_text("import os" + IMPORTER.format("", reading))
    (tmp_path / "gains").mkdir()
    for island in range(3):
        (tmp_path / "gains" / f"isle-{island}").write_text(str(island))
    first, second, third = (part(index, 3, "--policy", "mine.py:Mine") for index in range(3))
    second.logs(20, island=1)
    second.process.terminate()
    for host, status in (first, 0), (second, 3), (third, 0):
        host.ends(status)
    assert first.faults("restart", node="isle-1/0")
