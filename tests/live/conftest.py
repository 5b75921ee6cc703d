import signal

import pytest
from live_rigs import Command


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
def write(tmp_path):
    return (tmp_path / "scenario.toml").write_text
