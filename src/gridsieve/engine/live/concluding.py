"""Give the verdict on a run whose islands have ended, and decide which tables are made here."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live import limits
from gridsieve.engine.live.judging import LocalJudge
from gridsieve.engine.verdicts import Verdicts
from gridsieve.gathering import conclusion
from gridsieve.gathering.conclusion import Conclusion, Outcome
from gridsieve.records import log
from gridsieve.records.info import RunInfo
from gridsieve.runfolder import sizes
from gridsieve.scenario.model import Scenario


def conclude(scenario: Scenario, seat: Seat, judge: LocalJudge, logged: dict[int, Outcome]) -> None:
    """Enter the verdict. Call this again if the store was silent, or another entry came first.

    ``logged`` keeps the outcomes that it has read until then.
    """

    def judge_here(islands: list[int]) -> dict[int, bytes]:
        seat.logs.fetch(islands).result()
        return judge.outcomes(islands)

    ledger = seat.ledger
    as_of = len(ledger)
    with suppress(OSError):
        conclusion.read_outcomes(ledger, seat.logs.counted_segment, logged)
        seat.conclude(conclusion.conclude(scenario, ledger, logged, judge_here), as_of)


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
