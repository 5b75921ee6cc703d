"""Start real runs, watch their processes from outside, and read what they leave."""

import json
import math
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import psutil
import pyarrow.parquet as pq
from processes import alive, is_judge

from gridsieve.engine.live.part import Part
from gridsieve.records import log
from gridsieve.scenario.parts import Split

SECRET = "a secret for the tests alone"
NAMES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
ENDLESS = 50_000


def scenario(rounds: int, *events: dict, islands: int = 1, controllers: int = 4) -> str:
    """Islands isle-0, isle-1 and so on. Their rounds are long enough for a busy machine."""
    lines = [f"rounds = {rounds}", "round_ms = 20", "[[island]]", 'name = "isle"']
    lines += [f"count = {islands}", f"controllers = {controllers}", "degree = [3, 3]"]
    for event in events:
        lines += ["[[event]]", *(f"{key} = {json.dumps(value)}" for key, value in event.items())]
    return "\n".join(lines) + "\n"


def part_of(model, folder: Path, hosts: int = 1, **more) -> Part:
    """Of a cell that has all the islands."""
    islands, names = list(range(len(model.islands))), NAMES[:hosts]
    crew = {"names": names, "addresses": names, "capacities": [1] * hosts}
    return Part(model, Split.of(model), folder, islands, "0" * 16, key, **crew | more)


def key(purpose: str) -> bytes:
    return sha256(purpose.encode()).digest()


def hijack(at: int, node: str) -> dict:
    return {"at": at, "do": "hijack", "nodes": [node], "attack": "constant", "share": 0.0}


def wait_for(condition, seconds: float = 60.0):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.02)
    return result


def during(clock: "Command", rounds: int, begin, end) -> set[int]:
    """Keep a fault up for so many rounds. Returns those that surely lay inside it."""
    begin()
    first = clock.round()
    clock.reach(first + rounds)
    end()
    return set(range(first + 3, first + rounds - 3))


class Command:
    """One ``gridsieve run``, with its output in a file."""

    def __init__(
        self, folder: Path, out: str, *options, secret: str = SECRET, env=None, verb=None, **popen
    ):
        self._start = None
        self.out = folder / out
        self._log = folder / f"{out}-{time.monotonic_ns()}.log"
        words = [
            *(verb or ["run", "scenario.toml", "--out"]),
            out,
            "--no-report",
            *map(str, options),
        ]
        with self._log.open("w") as file:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "gridsieve", *words],
                cwd=folder,
                stdout=file,
                stderr=file,
                env=os.environ | {"GRIDSIEVE_SECRET": secret} | (env or {}),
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
        """The round that is due now, at the first slowdown. Only host 0 can tell."""
        if self._start is None:
            self._start = wait_for(lambda: (info := self.manifest)["started_unix"] and info)
        since = time.time() - self._start["started_unix"]
        return math.floor(since / (0.02 * self._start["slowdown"]))

    def wait(self, rounds: int) -> None:
        self.reach(self.round() + rounds)

    def ends(self, *statuses: int) -> None:
        assert self.process.wait(120) in statuses, self.text

    @property
    def reasons(self) -> list[str]:
        """For which it is inconclusive."""
        return self.summary["inconclusive"]

    def promise(self, name: str) -> str:
        return self.summary["findings"][name]["status"]

    def logged(self, island: int = 0) -> int:
        """The rounds of an island that are confirmed, as far as this host has their records."""
        frames = [entry.outline() for entry in log.index(self.folders).values()]
        own = {one.key.id for one in frames if one.start and island in one.start.epochs}
        counted = (one for one in frames if one.key.id in own and one.key.seat == 0)
        return max((one.rounds for one in counted), default=0)

    def stepped(self) -> int:
        """How far its own rows reach, whether they count or wait for a helper's."""
        own = (one for key, one in log.index(self.folders).items() if not key.seat)
        return max(one.head.first_round for one in own)

    def logs(self, rounds: int, island: int = 0) -> None:
        """Wait until it has so many."""
        wait_for(lambda: self.logged(island) >= rounds or self.process.poll() is not None)
        assert self.process.poll() is None, self.text

    @property
    def folders(self) -> list[Path]:
        """Those in which it may keep its records."""
        return [self.out, *self.out.glob("host-*")]

    def settled(self) -> "Command":
        """Gather once this has ended, as a user does who knows the missing hosts to be lost."""
        self.ends(0, 1, 3)
        gathering = Command(self.out.parent, self.out.name, verb=["gather"])
        gathering.ends(0, 1, 3)
        return gathering

    def family(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children(recursive=True)

    def workers(self) -> list[psutil.Process]:
        """Its family but for the judge, which outlasts the rounds."""
        return [process for process in self.family() if not is_judge(process)]

    def controllers(self) -> dict[str, psutil.Process]:
        """The processes that hold a store open, by node."""
        found = {}
        for process in self.family():
            with suppress(psutil.NoSuchProcess):
                for path in (Path(file.path) for file in process.open_files()):
                    if path.name == "store":
                        found["/".join(path.parts[-3:-1])] = process
        return found

    def others(self) -> list[psutil.Process]:
        """Its plant processes, and last its monitor. All are forked in that order."""
        leaves = {process for process in self.workers() if not process.children()}
        return sorted(leaves - set(self.controllers().values()), key=lambda process: process.pid)

    def kill(self, clock=None) -> int:
        """Returns the round in which the signal went out."""
        family = self.family()
        self.signal_all(signal.SIGKILL)
        round = (clock or self).round()
        self.process.wait()
        wait_for(lambda: not alive(family))
        return round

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

    def faults(self, kind: str, **equal) -> list[dict]:
        rows = [row for row in self.rows("faults") if row["kind"] == kind]
        return [row for row in rows if equal.items() <= row.items()]

    def covered(self, kind: str, **equal) -> set[int]:
        """The rounds of these faults."""
        end = self.manifest["rounds_run"]
        spans = ((row["round"], row["until"] or end) for row in self.faults(kind, **equal))
        return {round for span in spans for round in range(*span)}

    def isolations(self) -> set[tuple[str, str]]:
        return {(r["observer"], r["subject"]) for r in self.rows("verdicts", verdict="hijacked")}
