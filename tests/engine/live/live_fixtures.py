"""For the tests of live runs, on one machine and on several."""

import signal
import subprocess
from pathlib import Path

import pytest
from live_rigs import NAMES, Command
from machine_share import free_port


@pytest.fixture
def start(tmp_path):
    """Starts commands on ``scenario.toml`` in a scratch folder, and leaves none running."""
    commands = []

    def start(out, *options, **keywords) -> Command:
        commands.append(Command(tmp_path, out, *options, **keywords))
        return commands[-1]

    yield start
    for command in commands:
        if command.process.poll() is None:
            command.signal_all(signal.SIGKILL)
            command.process.wait()


@pytest.fixture
def patched(tmp_path):
    """Gives the environment in which every process of a command begins with this code."""

    def patched(code):
        (draft := tmp_path / "draft").write_text(code)  # a command may be reading the last one
        draft.replace(tmp_path / "sitecustomize.py")
        return {"PYTHONPATH": str(tmp_path)}

    return patched


@pytest.fixture
def write(tmp_path):
    return (tmp_path / "scenario.toml").write_text


class Mishaps:
    """Files that, while they exist, make a host's real network or disk fail."""

    def __init__(self, library, folder):
        self._library = library
        names = "CUT", "LOSSY", "SLOW_WAY", "SLOW_DISK", "BAD_DISK"
        self._flags = {name: folder / name for name in names}
        self.cut, self.lossy, self.slow_way, self.slow_disk, self.bad_disk = self._flags.values()
        self.firewall = self._flags["FIREWALL"] = folder / "FIREWALL"
        self.one_port = self._flags["ONE_PORT"] = folder / "ONE_PORT"
        self.within_a_host = self._flags["WITHIN_A_HOST"] = folder / "WITHIN_A_HOST"
        self.full_disk = self._flags["FULL_DISK"] = folder / "FULL_DISK"
        self.no_address = self._flags["NO_ADDRESS"] = folder / "NO_ADDRESS"

    def env(self) -> dict:
        return {name: str(path) for name, path in self._flags.items()} | {
            "LD_PRELOAD": self._library
        }


@pytest.fixture(scope="session")
def mishap_library(tmp_path_factory):
    library = tmp_path_factory.mktemp("mishaps") / "mishaps.so"
    source = Path(__file__).with_name("mishaps.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return str(library)


@pytest.fixture
def mishaps(mishap_library, tmp_path):
    return Mishaps(mishap_library, tmp_path)


@pytest.fixture
def part(start):
    """Starts one host's part, as a scheduler would."""
    port = free_port()

    def part(index, count, *options, out=None, **keywords):
        hosts = ["--hosts", ",".join(NAMES[:count]), "--host-index", index, "--port", port]
        return start(out or f"host{index}", *hosts, *options, **keywords)

    return part
