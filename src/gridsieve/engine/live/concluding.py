"""Give the verdict on a run whose islands have ended, and decide which tables are made here."""

import math
from collections.abc import Callable
from pathlib import Path

from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live import limits
from gridsieve.engine.live.judging import LocalJudge
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import MachineError
from gridsieve.gathering import conclusion
from gridsieve.gathering.conclusion import Conclusion, Outcome
from gridsieve.records import log
from gridsieve.records.info import RunInfo
from gridsieve.runfolder import sizes
from gridsieve.scenario.model import Scenario


class Concluder:
    """Enters the verdict. Ask again if the store was silent, or another entry came first."""

    def __init__(self, scenario: Scenario, seat: Seat, judge: LocalJudge) -> None:
        self._scenario, self._seat, self._judge = scenario, seat, judge
        self._logged: dict[int, Outcome] = {}  # that it has read so far, by island
        self._failing_since = math.inf

    def conclude(self) -> None:
        """An error that outlasts the wait for a lost segment ends this host, and another tries."""
        seat, ledger = self._seat, self._seat.ledger
        as_of = len(ledger)
        try:
            conclusion.read_outcomes(ledger, seat.logs.counted_segment, self._logged)
            payload = conclusion.conclude(self._scenario, ledger, self._logged, self._judge_here)
            seat.conclude(payload, as_of)
            self._failing_since = math.inf
        except OSError as error:
            self._failing_since = min(self._failing_since, now := seat.logs.answered_s())
            if now > self._failing_since + 2 * seat.logs.lost_after_s:
                raise MachineError(f"this host cannot give the verdict: {error}") from error

    def _judge_here(self, islands: list[int]) -> dict[int, bytes]:
        self._seat.loop.wait(self._seat.logs.fetch(islands))
        return self._judge.outcomes(islands)


def tell(scenario: Scenario, seat: Seat, verdicts: Verdicts, note: Callable[[str], None]) -> None:
    assert seat.ledger.verdict is not None
    found = verdicts.conclusion = Conclusion.decode(seat.ledger.verdict.payload)
    if seat.makes_folder:
        verdicts.tell(found.verdict)
        fit_to_disk(seat.out, scenario, found.info, verdicts, note)


def fit_to_disk(
    out: Path, scenario: Scenario, info: RunInfo, verdicts: Verdicts, note: Callable[[str], None]
) -> None:
    """If all long tables are wanted and would not fit, ask for none."""
    logged = sum(path.stat().st_size for path in log.files(out))
    if verdicts.islands is None and len(info.hosts) > 1 and room(out, scenario, info) + logged < 0:
        note("this disk has no room for all hosts' logs and their tables")
        verdicts.islands = []


def room(out: Path, scenario: Scenario, info: RunInfo) -> float:
    """The bytes that stay free at the peak, if the logs that are here give up no rows."""
    controllers = sum(island.size for island in scenario.islands)
    by_host = [host.nodes for host in info.hosts]
    needed = sizes.peak_bytes(scenario, controllers, info.rounds_run, by_host)
    needed *= 1 if info.complete else 2  # the logs then stay beside the tables
    needed += controllers * sizes.STORE_BYTES
    disk = next(one for one in (out, *out.absolute().parents) if one.exists())
    return limits.free_bytes(disk) - needed
