"""One scenario, run on the virtual engine in this process and judged."""

import re
import tempfile
import traceback
from pathlib import Path

from msgspec import Struct

from gridsieve import api
from gridsieve.errors import SimulatorError
from gridsieve.judge.verdict import Status
from gridsieve.scenario.model import Scenario


class Failure(Struct, frozen=True):
    kind: str  # failures of one kind are taken for one bug
    words: str
    round: int | None = None


class Trial(Struct, kw_only=True):
    failures: list[Failure]  # the earliest of each kind, in the order of time
    promises: dict[str, Status] = {}
    link_rounds: int = 0
    outside: list[str] = []  # the assumptions that the judge found left
    excused: list[str] = []  # the kinds of failure that it excused


def attempt(scenario: Scenario) -> Trial:
    with tempfile.TemporaryDirectory(prefix="gridsieve-trial-") as folder:
        try:
            api.record(scenario, Path(folder), engine="virtual", workers=1)
            verdict = api.open_run(folder, workers=1).verdict
        except Exception as error:  # a crash is a finding like any other
            return Trial(failures=[_crash(error)])
    broken = [
        Failure(
            f"{promise}: {found.clause}",
            f"{found.node or found.island}: {found.words}",
            found.round,
        )
        for promise, finding in verdict.findings.items()
        for found in finding.violations
    ]
    earliest: dict[str, Failure] = {}
    for failure in sorted(broken, key=lambda failure: failure.round or 0):
        earliest.setdefault(failure.kind, failure)
    return Trial(
        failures=[
            *earliest.values(),
            *(Failure("inconclusive", reason) for reason in verdict.inconclusive[:1]),
        ],
        promises=verdict.promises,
        link_rounds=verdict.link_rounds,
        # A disk fault is within the assumptions, although it excuses a setpoint from moving.
        outside=sorted(
            {left.assumption for left in verdict.islands[0].assumptions_left} - {"disk"}
        ),
        excused=sorted(
            {
                f"{promise}: {found.clause}"
                for promise, finding in verdict.findings.items()
                for found in finding.excused
            }
        ),
    )


def _crash(error: Exception) -> Failure:
    """Named by the exception that ends its traceback; a SimulatorError has that in its text."""
    words = str(error) if isinstance(error, SimulatorError) else traceback.format_exc()
    causes = re.findall(r"^[\w.]+(?=: |$)", words, re.MULTILINE)
    return Failure(f"error: {causes[-1] if causes else type(error).__name__}", words.rstrip())
