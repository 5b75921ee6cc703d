"""One scenario, run on the virtual engine in this process and judged."""

import re
import tempfile
import traceback
from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec import Struct, field

from gridsieve.errors import SimulatorError
from gridsieve.judge.promises.safe import NO_TRIP
from gridsieve.judge.verdict import PROMISES, Status, Verdict
from gridsieve.scenario import attachments, dumps
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders
from gridsieve.tools.scratch import scratch_verdict


class Failure(Struct, frozen=True):
    kind: str  # failures of one kind are taken for one bug
    words: str
    round: int | None = None

    @property
    def promise(self) -> str | None:
        """None if the run crashed or proved nothing."""
        word = self.kind.partition(":")[0]
        return word if word in PROMISES else None

    def __str__(self) -> str:
        when = "" if self.round is None else f", round {self.round}"
        return f"{self.kind}{when}: {self.words}"


class Extremes(Struct, kw_only=True):
    """The worst that a run did to the physical grid after start-up, per unit."""

    peak_share: float = 0.0
    share_spread: float = 0.0  # in a quiet round
    bus_voltage_error: float = 0.0
    mean_voltage_error: float = 0.0  # in a quiet round


class Trial(Struct, kw_only=True):
    failures: list[Failure]  # the earliest of each kind, in the order of time
    caused: list[str] = []  # the causes of incidents that broke `safe`; these are no failures
    false_alarms: int = 0
    promises: dict[str, Status] = {}
    link_rounds: int = 0
    outside: list[str] = []  # the assumptions that the judge found left
    excused: list[str] = []  # the kinds of failure that it excused
    margins: dict[str, float] = {}  # by kind: the part of its limit that was used
    extremes: Extremes = field(default_factory=Extremes)


def attempt(scenario: Scenario) -> Trial:
    with tempfile.TemporaryDirectory(prefix="gridsieve-trial-") as folder:
        try:
            verdict = scratch_verdict(scenario, folder)
        except Exception as error:  # a crash is a finding like any other
            return Trial(failures=[_crash(error)])
    return trial_of(verdict)


def trial_of(verdict: Verdict) -> Trial:
    earliest: dict[str, Failure] = {}
    for failure in sorted(_broken(verdict), key=lambda failure: failure.round or 0):
        earliest.setdefault(failure.kind, failure)
    findings = verdict.findings.items()
    return Trial(
        failures=[
            *earliest.values(),
            *(Failure("inconclusive", reason) for reason in verdict.inconclusive[:1]),
        ],
        caused=sorted(verdict.unsafe_incidents.keys() - {"none"}),
        false_alarms=verdict.false_alarms or 0,
        promises=verdict.promises,
        link_rounds=verdict.link_rounds,
        # A full disk and an overload are fair tests, although each excuses a clause.
        outside=sorted(
            {left.assumption for island in verdict.islands for left in island.assumptions_left}
            - {"disk", "load"}
        ),
        excused=sorted(
            {f"{name}: {each.clause}" for name, found in findings for each in found.excused}
        ),
        margins={
            f"{name}: {each.clause}": each.worst / each.limit
            for name, found in findings
            for each in found.margins
            if each.limit > 0
        },
        extremes=_extremes(verdict),
    )


def exit_code(failures: Iterable[Failure]) -> int:
    """1 if a promise broke, 3 if a run only crashed or proved nothing, and otherwise 0."""
    broke = [failure.promise is not None for failure in failures]
    return 1 if any(broke) else 3 if broke else 0


def keep(scenario: Scenario, path: Path, remarks: Iterable[object]) -> None:
    """Write the scenario under a comment. A plug-in's words may hold what a comment may not."""
    lines = [line for remark in remarks for line in str(remark).splitlines()]
    plain = ("".join(each if each.isprintable() else " " for each in line) for line in lines)
    folders.write_new(path, "".join(f"# {line}\n" for line in plain) + dumps(scenario))
    for name, table in attachments(scenario):  # named by their content, so files may share them
        folders.publish(path.with_name(name), table)


def _broken(verdict: Verdict) -> Iterator[Failure]:
    unsafe = [incident for incident in verdict.incidents if incident.breaks]
    for each in unsafe:
        if each.cause is None:
            words = f"{each.node}: its {each.what} reaches {each.worst:.4f}, until {each.until}"
            yield Failure(
                f"safe: a {each.what} outside its limits, with no cause", words, each.round
            )
    for promise, finding in verdict.findings.items():
        for found in finding.violations:
            if promise != "safe" or not unsafe or found.clause == NO_TRIP:
                words = f"{found.node or found.island}: {found.words}"
                yield Failure(f"{promise}: {found.clause}", words, found.round)


def _extremes(verdict: Verdict) -> Extremes:
    harm, islands = verdict.harm, verdict.islands
    voltages = [each for each in (harm.voltage_min, harm.voltage_max) if each is not None]
    return Extremes(
        peak_share=harm.share_max or 0.0,
        share_spread=max((island.share_spread or 0.0 for island in islands), default=0.0),
        bus_voltage_error=max((abs(voltage - 1) for voltage in voltages), default=0.0),
        mean_voltage_error=max(
            (island.mean_voltage_error or 0.0 for island in islands), default=0.0
        ),
    )


def _crash(error: Exception) -> Failure:
    """Named by the exception that ends its traceback; a SimulatorError has that in its text."""
    words = str(error) if isinstance(error, SimulatorError) else traceback.format_exc()
    causes = re.findall(r"^[\w.]+(?=: |$)", words, re.MULTILINE)
    return Failure(f"error: {causes[-1] if causes else type(error).__name__}", words.rstrip())
