"""A signal may come while a library builds a class from a string, as in many an import."""

import subprocess
import sys

COMMAND = """
import sys
from gridsieve import cli

def interrupted(**_):
    try:
        exec("raise KeyboardInterrupt")
    except KeyboardInterrupt:
        sys.exit(3)

cli.gridsieve = interrupted
cli.main()
"""


def test_the_command_keeps_its_status(tmp_path):
    (tmp_path / "command.py").write_text(COMMAND)
    assert subprocess.run([sys.executable, "-m", "command"], cwd=tmp_path).returncode == 3
