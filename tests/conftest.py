"""What tests of every area share."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest
from hypothesis import settings

# A loaded machine must not fail a property, and a run must not depend on the ones before it.
settings.register_profile("gridsieve", deadline=None, derandomize=True, database=None)
settings.load_profile("gridsieve")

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


def pytest_configure():
    """A background job inherits an ignored SIGINT, and would hand it on to the Ctrl-C tests."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
