"""Start real runs, watch their processes from outside, and read what they leave."""

import json
import math
import os
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pyarrow.parquet as pq

SECRET = "a secret for the tests alone"
ENDLESS = 50_000


def scenario(rounds: int, *events: dict, islands: int = 1, controllers: int = 4) -> str:
    """Islands isle-0, isle-1 and so on. Their rounds are long enough for a busy machine."""
    lines = [f"rounds = {rounds}", "round_ms = 20", "[[island]]", 'name = "isle"']
    lines += [f"count = {islands}", f"controllers = {controllers}", "degree = [3, 3]"]
    for event in events:
        lines += ["[[event]]", *(f"{key} = {json.dumps(value)}" for key, value in event.items())]
    return "\n".join(lines) + "\n"


def hijack(at: int, node: str) -> dict:
    return {"at": at, "do": "hijack", "nodes": [node], "attack": "constant", "share": 0.0}


def wait_for(condition, seconds: float = 60.0):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.02)
    return result


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def alive(processes: list[psutil.Process]) -> list[psutil.Process]:
    found = []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                found.append(process)
    return found


class Command:
    """One ``gridsieve run``, with its output in a file."""

    def __init__(self, folder: Path, out: str, *options, secret: str = SECRET, **popen):
        self.out = folder / out
        self._log = folder / f"{out}-{time.monotonic_ns()}.log"
        words = ["run", "scenario.toml", "--out", out, "--no-report", *map(str, options)]
        with self._log.open("w") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "gridsieve", *words],
                cwd=folder,
                stdout=log,
                stderr=log,
                env=os.environ | {"GRIDSIEVE_SECRET": secret},
                start_new_session=True,
                **popen,
            )

    @property
    def text(self) -> str:
        return self._log.read_text()

    def says(self, words: str) -> None:
        def said() -> bool:
            ended = self.process.poll() is not None
            assert words in self.text or not ended, self.text
            return words in self.text

        wait_for(said)

    def reach(self, round: int) -> None:
        """Wait until this round is due."""
        self.says("started")
        wait_for(lambda: self.round() >= round)

    def round(self) -> int:
        """The round that is due now."""
        manifest = self.manifest
        pace = (manifest["paces"] or [manifest | {"round": 0, "seconds": 0}])[-1]
        since = time.time() - manifest["started_unix"] - pace["seconds"]
        return pace["round"] + math.floor(since / (0.02 * pace["slowdown"]))

    def ends(self, *statuses: int) -> None:
        assert self.process.wait(120) in statuses, self.text

    def family(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children(recursive=True)

    def controllers(self) -> dict[str, psutil.Process]:
        """The processes that hold a store open, by node."""
        found = {}
        for process in self.family():
            with suppress(psutil.NoSuchProcess):
                for path in (Path(file.path) for file in process.open_files()):
                    if path.name == "store":
                        found["/".join(path.parts[-3:-1])] = process
        return found

    def signal_all(self, number: int) -> None:
        os.killpg(self.process.pid, number)

    @property
    def manifest(self) -> dict:
        return json.loads((self.out / "run.json").read_text())

    @property
    def summary(self) -> dict:
        return json.loads((self.out / "summary.json").read_text())

    def rows(self, table: str, **equal) -> list[dict]:
        filters = [(column, "==", value) for column, value in equal.items()] or None
        return pq.read_table(self.out / f"{table}.parquet", filters=filters).to_pylist()

    def rounds_of(self, node: str) -> set[int]:
        return {row["round"] for row in self.rows("rounds", node=node)}

    def isolations(self) -> set[tuple[str, str]]:
        return {(r["observer"], r["subject"]) for r in self.rows("verdicts", verdict="hijacked")}
