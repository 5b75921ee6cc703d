import subprocess
import sys
import textwrap
from contextlib import closing
from pathlib import Path

import pytest
from plug_in_scripts import DETECTOR, PRELUDE
from rig_bench import Bench, Gateway, build_server


@pytest.fixture(scope="session")
def server(tmp_path_factory):
    if not Path("/usr/include/modbus/modbus.h").exists():
        pytest.skip("libmodbus is not installed")
    return build_server(tmp_path_factory.mktemp("server"))


@pytest.fixture
def bench(server, shell):
    with closing(Bench(server, shell.folder)) as bench:
        yield bench


@pytest.fixture
def gateway(bench):
    with closing(Gateway(bench)) as gateway:
        yield gateway


@pytest.fixture
def script(tmp_path):
    """Runs the parts as a user's script, beside ``detector.py``. Gives what it prints."""
    (tmp_path / "detector.py").write_text(DETECTOR)

    def run(*parts, engine="virtual"):
        text = "\n".join([f"ENGINE = {engine!r}", PRELUDE, *map(textwrap.dedent, parts)])
        (tmp_path / "main.py").write_text(text)
        done = subprocess.run(
            [sys.executable, "-B", "main.py"], cwd=tmp_path, text=True, capture_output=True
        )
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    return run
