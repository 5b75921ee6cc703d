"""A break that the run's ledger has confirmed stays, whatever becomes of its rows."""

from collections.abc import Iterator

from gridsieve.judge.island import IslandOutcome
from gridsieve.judge.verdict import PROMISES, PromiseFinding, Violation
from gridsieve.records.info import RunInfo
from gridsieve.records.observations import Broken

_CLAUSE = "confirmed as the run went on"


def uphold(
    run: RunInfo, outcomes: dict[str, IslandOutcome], *, is_damaged: bool, has_outside: bool
) -> Iterator[tuple[str, PromiseFinding]]:
    """Each such promise that its island's outcome does not show as broken, with its finding.

    Only a judge that has every row can find otherwise. After a restart of the island, it also
    needs an excuse for that break, and a fault from outside. A replay's rows are its own.
    """
    is_whole = run.complete and not (is_damaged or run.failures)
    for seen in run.breaks if run.replay is None or run.replay.identical else ():
        outcome = outcomes.get(seen.island)
        if seen.promise not in PROMISES or (outcome is None and run.replay):
            continue
        if outcome is not None:
            ran_once = len(run.cell_of(seen.island).epochs) == 1 and seen.round < outcome.rounds
            is_judged = is_whole and (ran_once or (has_outside and _excuses(outcome, seen)))
            if is_judged or outcome.verdict.promises[seen.promise] == "broken":
                continue
            outcome.verdict.promises[seen.promise] = outcome.verdict.status = "broken"
        violation = Violation(
            island=seen.island, node=seen.node, round=seen.round, clause=_CLAUSE, words=seen.words
        )
        yield (
            seen.promise,
            PromiseFinding(status="broken", violations=[violation], violation_count=1),
        )


def _excuses(outcome: IslandOutcome, seen: Broken) -> bool:
    left = (one for one in outcome.verdict.assumptions_left if seen.promise in one.promises)
    is_unjudged = any(one.start <= seen.round < one.until for one in left)
    return is_unjudged or bool(outcome.findings[seen.promise].excused_count)
