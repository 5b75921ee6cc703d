"""Drive the `gridsieve` command, and watch the processes of a run that was started here."""

import json
import re
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
from outside_check import check
from outside_scenarios import SCENARIOS

VIRTUAL = ("--engine", "virtual", "--workers", 1)


def wait_for(condition, seconds: float = 120):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.02)
    return result


class Run:
    def __init__(self, shell, name: str, options: tuple, out: str):
        if not (file := shell.folder / f"{name}.toml").exists():
            file.write_text(SCENARIOS[name])
        self.path, self._log = shell.folder / out, shell.folder / f"{out}.log"
        words = ["run", file, "--out", out, "--no-report", *options]
        with self._log.open("w") as log:
            self.process = shell.start(*words, stdout=log, stderr=log, start_new_session=True)

    @property
    def text(self) -> str:
        return self._log.read_text()

    def read(self, name: str) -> dict:
        return json.loads((self.path / f"{name}.json").read_text())

    def reported(self) -> list[tuple[str, str]]:
        """The isolations shown on the terminal so far, as observer and subject."""
        return [pair[::-1] for pair in re.findall(r"(\S+/\S+) isolated by (\S+/\S+)", self.text)]

    def started(self) -> None:
        wait_for(lambda: "started" in self.text or self.process.poll() is not None)
        assert "started" in self.text, self.text

    def family(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children(recursive=True)

    def controllers(self) -> dict[str, psutil.Process]:
        """The processes that hold a file of a node's state folder open."""
        found = {}
        for process in self.family():
            with suppress(psutil.NoSuchProcess):
                for folder in {Path(file.path).parent for file in process.open_files()}:
                    if folder.parent.parent.name == "state":
                        found["/".join(folder.parts[-2:])] = process
        return found

    def wrong(self, **options) -> list[str]:
        status = self.process.wait()
        assert (self.path / "summary.json").exists(), self.text
        return check(self.path, status, **options)


@contextmanager
def running(shell, name: str, *options, out: str = "run"):
    run = Run(shell, name, options, out)
    try:
        yield run
    finally:
        run.process.kill()
        run.process.wait()
