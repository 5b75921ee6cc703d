"""Many scenarios, spread over the cores, and what came of them."""

import shlex
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import nullcontext
from functools import partial
from pathlib import Path

from msgspec import Struct, field, structs

from gridsieve import scenario as scenarios
from gridsieve.judge.verdict import PROMISES
from gridsieve.runner.precheck import load_plug_ins, precheck
from gridsieve.scenario.model import Control, Program, Scenario
from gridsieve.system import folders
from gridsieve.system.workers import each
from gridsieve.tools.fuzz.cases import generate, generate_wide
from gridsieve.tools.fuzz.hardware import add_hardware, add_protection, add_reserves
from gridsieve.tools.fuzz.shrink import shrink
from gridsieve.tools.fuzz.splits import add_splits
from gridsieve.tools.fuzz.trial import Failure, Trial, attempt, exit_code, keep

SHRUNK_PER_KIND = 3  # the rest are most likely the same bug; replaying one shrinks it
LISTED = 10  # seeds on a line of the summary

Source = int | Path  # a seed, or a scenario's file


class _Draw(Struct, frozen=True):
    policy: str | None
    wide: bool
    hardware: bool
    channels: bool
    splits: bool
    protection: bool
    reserves: bool
    program: Program | None  # which every converter runs


class FailedCase(Struct, kw_only=True):
    """A scenario that failed."""

    seed: int | None  # None for a file
    source: str  # the seed in words, or the file
    failures: list[Failure]
    replay: str  # a command
    file: str = ""  # its scenario
    shrunk: bool = False


class FuzzOutcome(Struct, kw_only=True):
    """The lists name each scenario by its seed, or by its file."""

    first_seed: int | None
    cases: int
    policy: str | None  # None: each file's own
    held: dict[str, int] = field(default_factory=lambda: dict.fromkeys(PROMISES, 0))
    link_rounds: int = 0
    outside: list[int | str] = []  # where the judge found an assumption left
    false_alarms: list[int | str] = []
    failed: list[FailedCase] = []
    kinds: dict[str, int] = {}  # the scenarios with each kind of failure
    caused: dict[str, int] = {}  # the scenarios that were unsafe for each cause

    @property
    def exit_code(self) -> int:
        return exit_code(found for case in self.failed for found in case.failures)


def run(
    sources: Sequence[Source],
    out: Path | None,
    workers: int | None = None,
    progress: Callable[[Trial], None] | None = None,
    *,
    policy: str | None = None,
    wide: bool = False,
    hardware: bool = False,
    channels: bool = False,
    splits: bool = False,
    protection: bool = False,
    reserves: bool = False,
    program: Program | None = None,
) -> FuzzOutcome:
    """Try each seed or file. Failures are kept in the new folder `out`, or in a temporary one.

    Shrinking takes minutes, so it is done only for `out`, or for a single scenario.
    """
    if policy is not None or isinstance(sources[0], int):
        tables = {"island": [{"name": "any", "controllers": 1}]}
        if program is not None:
            policy = policy or ("average" if program.screens else None)
            tables["program"] = [structs.asdict(program) | {"nodes": ["any/0"]}]
        probe = scenarios.from_dict(tables, policy=policy)
        load_plug_ins(probe)
        policy, program = probe.control.policy, next(iter(probe.programs), None)
    draw = _Draw(policy, wide, hardware, channels, splits, protection, reserves, program)
    command = _command(sources, draw) + "\n"
    with folders.claim(out / "command.txt", command) if out else nullcontext():
        outcome, failed = _try_all(sources, draw, workers, progress)
        if failed:
            folder = out or Path(tempfile.mkdtemp(prefix="gridsieve-fuzz-"))
            _name_files(failed, folder, SHRUNK_PER_KIND if out or len(sources) == 1 else 0)
            list(each(partial(_write, draw), failed, workers))
    return outcome


def _try_all(
    sources: Sequence[Source],
    draw: _Draw,
    workers: int | None,
    progress: Callable[[Trial], None] | None,
) -> tuple[FuzzOutcome, list[tuple[Source, FailedCase]]]:
    outcome = FuzzOutcome(first_seed=_seed(sources[0]), cases=len(sources), policy=draw.policy)
    failed = []
    caused: Counter[str] = Counter()
    for source, trial in zip(sources, each(partial(_try, draw), sources, workers), strict=True):
        name = source if isinstance(source, int) else str(source)
        for promise, status in trial.promises.items():
            outcome.held[promise] += status == "held"
        outcome.link_rounds += trial.link_rounds
        caused.update(trial.caused)
        if trial.outside:
            outcome.outside.append(name)
        if trial.false_alarms:
            outcome.false_alarms.append(name)
        if trial.failures:
            case = FailedCase(
                seed=_seed(source),
                source=f"seed {source}" if isinstance(source, int) else str(source),
                failures=trial.failures,
                replay=_command([source], draw),
            )
            failed.append((source, case))
        if progress:
            progress(trial)
    outcome.failed = [case for _, case in failed]
    kinds = Counter(found.kind for case in outcome.failed for found in case.failures)
    outcome.kinds, outcome.caused = dict(kinds.most_common()), dict(caused.most_common())
    return outcome, failed


def _seed(source: Source) -> int | None:
    return source if isinstance(source, int) else None


def _scenario(draw: _Draw, source: Source) -> Scenario:
    if isinstance(source, int):
        policy = draw.policy or Control().policy
        drawn = (generate_wide if draw.wide else generate)(source, policy, draw.channels)
        if draw.program is not None:
            (island,) = drawn.islands
            nodes = island.nodes[: len(island.converters)]
            drawn = structs.replace(drawn, programs=[structs.replace(draw.program, nodes=nodes)])
        drawn = add_splits(drawn) if draw.splits else drawn
        drawn = add_hardware(drawn) if draw.hardware else drawn
        drawn = add_reserves(drawn) if draw.reserves else drawn
        return add_protection(drawn) if draw.protection else drawn
    scenario = scenarios.load(source, policy=draw.policy)
    precheck(scenario, str(source), plug_ins=True)
    return scenario


def _try(draw: _Draw, source: Source) -> Trial:
    return attempt(_scenario(draw, source))


def _name_files(failed: list[tuple[Source, FailedCase]], out: Path, shrunk_per_kind: int) -> None:
    seen: Counter[str] = Counter()
    for number, (source, case) in enumerate(failed, 1):
        seen[case.failures[0].kind] += 1
        case.shrunk = seen[case.failures[0].kind] <= shrunk_per_kind
        stem = f"seed-{source}" if isinstance(source, int) else f"{number}-{source.stem}"
        case.file = str(out / f"{stem}.toml")


def _write(draw: _Draw, job: tuple[Source, FailedCase]) -> None:
    source, case = job
    scenario, failure = _scenario(draw, source), case.failures[0]
    if case.shrunk and len(scenario.islands) == 1:
        scenario, failure = shrink(scenario, failure, attempt)
    keep(scenario, Path(case.file), [failure])


def _command(sources: Sequence[Source], draw: _Draw) -> str:
    policy = draw.policy
    if isinstance(sources[0], int):
        words = ["--start", str(sources[0]), "--seeds", str(len(sources))]
        words += [f"--{name}" for name, value in structs.asdict(draw).items() if value is True]
        if program := draw.program:
            words += ["--program", shlex.join(program.command)]
            words += [f"--{name}" for name in ("screens", "contacts") if getattr(program, name)]
        policy = None if policy == Control().policy else policy
    else:
        words = list(map(str, sources))
    return shlex.join(["gridsieve", "fuzz", *words, *(["--policy", policy] if policy else [])])


def describe(outcome: FuzzOutcome) -> str:
    lines = []
    for case in outcome.failed:
        command = shlex.join(["gridsieve", "run", case.file, "--engine", "virtual", "--out", "DIR"])
        lines += [
            f"{case.source}: {case.failures[0]}",
            f"  replay: {case.replay}",
            f"  {'shrunk' if case.shrunk else 'whole'}: {command}",
        ]
    first = outcome.first_seed
    lines += [
        ("" if first is None else f"Seeds {first} to {first + outcome.cases - 1}: ")
        + f"{len(outcome.failed)} of {outcome.cases} scenarios failed, "
        f"in {outcome.link_rounds:,} link-rounds.",
        *counts(outcome.kinds, outcome.caused),
        "Put to the test and held: "
        + ", ".join(f"{promise} {count}" for promise, count in outcome.held.items()),
    ]
    for names, what in (
        (outcome.false_alarms, "had a false alarm"),
        (outcome.outside, "left an assumption for a time"),
    ):
        if names:
            lines.append(f"{len(names)} {what}, such as {', '.join(map(str, names[:LISTED]))}.")
    return "\n".join(lines)


def counts(kinds: dict[str, int], caused: dict[str, int]) -> Iterable[str]:
    """A line for each kind of failure, and one for the incidents that have a cause."""
    yield from (f"  {count} {kind}" for kind, count in kinds.items())
    if caused:
        causes = ", ".join(f"{cause} {count}" for cause, count in caused.items())
        yield f"Unsafe where no controller could have helped, by cause: {causes}"
