"""What tests of every area share."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path

import machine_share
import processes
import pytest
import scipy.linalg  # noqa: F401 (its BLAS is loaded here, to be limited below)
from hypothesis import settings
from threadpoolctl import threadpool_limits

from gridsieve.plugins import hosts
from gridsieve.runner import deputy
from gridsieve.system import workers

# A loaded machine must not fail a property, and a run must not depend on the ones before it.
settings.register_profile("gridsieve", deadline=None, derandomize=True, database=None)
settings.load_profile("gridsieve")
# Each worker would spin a thread on every core for tiny matrices. Commands keep their default.
threadpool_limits(1, "blas")
os.environ["XDG_STATE_HOME"] = os.path.join(tempfile.gettempdir(), f"gridsieve-tests-{os.getuid()}")

SHARED = next(processes.marks)  # of what a fixture for several tests starts
SMALL = """
name = "small"
rounds = 420

[[island]]
name = "isle"
controllers = 6
degree = [3, 4]

[[event]]
at = 210
do = "hijack"
nodes = ["isle/2"]
attack = "constant"
share = 0.0
"""


class Shell:
    """Runs ``gridsieve`` as a user does: in a process of its own, here in a scratch folder."""

    def __init__(self, folder: Path):
        self.folder = folder
        (folder / "small.toml").write_text(SMALL)

    def start(self, *words, **options) -> subprocess.Popen:
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen(
            [sys.executable, "-m", "gridsieve", *map(str, words)],
            cwd=self.folder,
            text=True,
            **streams | options,
        )

    def __call__(self, *words, expect: int = 0) -> subprocess.CompletedProcess:
        with self.start(*words) as process:
            out, err = process.communicate()
        assert process.returncode == expect, out + err
        return subprocess.CompletedProcess(words, process.returncode, out, err)

    def files(self) -> dict[Path, bytes | None]:
        found = self.folder.rglob("*")
        return {path: path.read_bytes() if path.is_file() else None for path in found}


@pytest.fixture
def shell(tmp_path) -> Shell:
    """A shell whose folder holds ``small.toml``: six controllers, one of which lies."""
    return Shell(tmp_path)


@pytest.fixture(scope="module")
def module_shell(tmp_path_factory) -> Shell:
    return Shell(tmp_path_factory.mktemp("shell"))


@pytest.fixture(autouse=True, scope="session")
def calls_stay_in_this_process():
    """Else a thread that one test has left would hide the patches of the next from gridsieve."""
    deputy.forks_itself = True


@pytest.fixture(autouse=True, scope="session")
def shared_fixtures_leave_no_process():
    yield
    processes.assert_none_left(SHARED)


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef):
    with nullcontext() if fixturedef.scope == "function" else processes.marking(SHARED):
        return (yield)


@pytest.fixture(autouse=True)
def a_test_leaves_no_process():
    with processes.marking(next(processes.marks)) as mark:
        yield
    hosts._dismiss()  # a trial keeps one for the next, until its campaign ends
    processes.assert_none_left(mark)


def pytest_configure():
    """A background job inherits an ignored SIGINT, and one under nohup an ignored SIGHUP. Both
    would be handed on to the commands that tests send them to. A handler is not."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda *_: None)


def pytest_addoption(parser):
    words = "fail a test that would skip, unless it is marked `machine`"
    parser.addoption("--no-skips", action="store_true", help=words)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = yield
    unrun = report.skipped and not hasattr(report, "wasxfail")
    if unrun and item.config.option.no_skips and not item.get_closest_marker("machine"):
        report.outcome, report.longrepr = "failed", f"{report.longrepr[2]}, under --no-skips"
    return report


def pytest_xdist_auto_num_workers(config):
    cores = workers.cores()
    return machine_share.room(cores) if config.option.markexpr == "serial" else max(1, int(cores))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Tests that share a module's fixtures go to one worker, in order. Others go to any."""
    own, others = [], []
    for item in items:
        fixtures = item._fixtureinfo.name2fixturedefs.values()
        if shares_fixtures := any(definitions[-1].scope == "module" for definitions in fixtures):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
        name = item.path.stem if shares_fixtures else item.nodeid
        is_dealt_out = item.get_closest_marker("serial") and not machine_share.is_own_part(name)
        (others if is_dealt_out else own).append(item)
    config.hook.pytest_deselected(items=others)
    items[:] = own


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    with machine_share.own_cores() if item.get_closest_marker("serial") else nullcontext():
        return (yield)


@pytest.fixture(scope="module")
def browser():
    from playwright.sync_api import sync_playwright

    if (chromium := shutil.which("chromium")) is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as driver:
        yield driver.chromium.launch(executable_path=chromium, args=["--disable-quic"])


@pytest.fixture
def visit(browser):
    """Opens a page's file. Afterwards, it must have asked for nothing else and logged nothing."""
    context = browser.new_context(offline=True, viewport={"width": 1300, "height": 900})
    page, noise = context.new_page(), []
    page.on("request", lambda asked: asked.is_navigation_request() or noise.append(asked.url))
    for event in ("console", "pageerror", "dialog"):
        page.on(event, lambda what: noise.append(str(what)))

    def visit(path):
        page.goto(Path(path).as_uri())
        page.wait_for_selector("#viewer[data-island], figure:last-child svg")
        return page

    yield visit
    context.close()
    assert noise == []


@pytest.fixture
def exact_records(monkeypatch):
    """Virtual runs in this process round no value."""
    monkeypatch.setattr("gridsieve.engine.virtual.island.plant_sizes", lambda *_: {})
