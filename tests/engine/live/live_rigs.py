"""Start real runs, watch their processes from outside, and read what they leave."""

import json
import math
import os
import signal
import subprocess
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import psutil
import pyarrow.parquet as pq
import pytest
from processes import alive, is_judge

from gridsieve.engine.live import operator
from gridsieve.errors import InputError

SECRET = "a secret for the tests alone"
NAMES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
ENDLESS = 50_000
MOST_AWAY_ROUNDS = 100  # 2 s of the grid's time
LAST_SAMPLE_SERVES = 12  # rounds, at most, until a controller counts as without its plant
# For a test whose host may be away for over 2 s: see journal/held-means-that-it-ran.md.
LONG_OUTAGE = pytest.mark.usefixtures("long_outage")
# For sitecustomize.py: no host answers another while the file "cut" exists.
CUT_OFF = """
import os
from gridsieve.engine.cluster.client import Client
async def ask(*given, ask=Client.ask, **named):
    if os.path.exists("cut"):
        given[0].close()
        raise TimeoutError("timed out")
    return await ask(*given, **named)
Client.ask = ask
"""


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


def stop_alone(out: Path) -> None:
    """On the last host that runs. It cannot know that the others are dead, and not cut off."""
    with pytest.raises(InputError, match="no other has answered"):
        operator.stop(out)


def during(clock: "Command", rounds: int, begin, end) -> set[int]:
    """Keep a fault up for so many rounds. Returns those that surely lay inside it."""
    begin()
    first = clock.round()
    clock.reach(first + rounds)
    end()
    return set(range(first + 3, first + rounds - 3))


class Command:
    """One ``gridsieve run``, with its output in a file."""

    excused: tuple[str, ...] = ()  # words of the reasons for status 3 that a test does not mind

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
        with self._log.open("w") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "gridsieve", *words],
                cwd=folder,
                stdout=log,
                stderr=log,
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
        status = self.process.wait(120)
        if status == 3 and 0 in statuses and self.excused and self._has_only_excused_reasons():
            return
        assert status in statuses, self.text

    def _has_only_excused_reasons(self) -> bool:
        is_judged = (self.out / "summary.json").exists() and "error:" not in self.text
        return is_judged and bool(self.summary["inconclusive"]) and not self.reasons

    @property
    def reasons(self) -> list[str]:
        """For which it is inconclusive, but for those that are ``excused``."""
        given = self.summary["inconclusive"]
        return [one for one in given if not any(words in one for words in self.excused)]

    def promise(self, name: str) -> str:
        """What became of it. One that was put to the test counts as held beside excused reasons."""
        found = self.summary["findings"][name]
        is_excused = self.excused and self._has_only_excused_reasons() and found["margins"]
        return "held" if is_excused else str(found["status"])

    def ends_contested(self) -> None:
        """With 3, for the one reason that the missing hosts may have given a verdict too."""
        self.ends(3)
        (reason,) = self.reasons
        assert "another host may have given a verdict" in reason
        assert (self.out / "manifest.sha256").exists()

    def settled(self) -> "Command":
        """Gather once this has ended, as a user does who knows the missing hosts to be lost."""
        self.ends(0, 1, 3)
        gathering = Command(self.out.parent, self.out.name, verb=["gather"])
        gathering.ends(0, 1, 3)
        return gathering

    def ends_soundly(self) -> None:
        """With 3 if a host was lost so early that an island is untested, and else with 0.

        When it was lost is up to the scheduler, so that is read from the plant's rows.
        """
        self.ends(0, 3)
        last: dict[str, int] = {}
        for row in self.rows("plant"):
            island = row["node"].partition("/")[0]
            last[island] = max(last.get(island, 0), row["round"])
        due = {
            3 * any(self._is_untested(island, round + late) for island, round in last.items())
            for late in (0, LAST_SAMPLE_SERVES)
        }
        assert self.process.returncode in due, self.text
        reasons = self.summary["inconclusive"]
        assert bool(reasons) == bool(self.process.returncode), self.text
        causes = "was away for", "was not simulated", "the node away"
        assert all(any(words in one for words in causes) for one in reasons), reasons

    def _is_untested(self, island: str, lost: int) -> bool:
        """By "A host that stays away" in docs/verify.md, if all events are lasting hijacks."""
        rounds = self.manifest["rounds_run"]
        isolated = {subject for _, subject in self.isolations()}
        return rounds - lost > MOST_AWAY_ROUNDS or any(
            node.startswith(f"{island}/")
            and event["at"] < rounds
            and lost < min(event["at"] + (1 if node in isolated else 50), rounds)
            for event in tomllib.loads((self.out / "scenario.toml").read_text())["event"]
            for node in event["nodes"]
        )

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
