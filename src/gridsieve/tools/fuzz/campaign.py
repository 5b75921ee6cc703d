"""Many seeds, spread over the cores, and what came of them."""

import shlex
import tempfile
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from pathlib import Path

from msgspec import Struct

from gridsieve import api
from gridsieve import scenario as scenarios
from gridsieve.judge.verdict import PROMISES
from gridsieve.runfolder import folders
from gridsieve.tools.fuzz.cases import generate
from gridsieve.tools.fuzz.shrink import shrink
from gridsieve.tools.fuzz.trial import Failure, Trial, attempt
from gridsieve.workers import each

DEFAULT_POLICY = "screened"
SHRUNK_PER_KIND = 3  # the rest are most likely the same bug; replaying a seed shrinks it


class Case(Struct, kw_only=True):
    """A seed that failed."""

    seed: int
    failures: list[Failure]
    replay: str  # a command
    file: str = ""  # its scenario
    shrunk: bool = False


class Outcome(Struct, kw_only=True):
    first_seed: int
    cases: int
    policy: str
    held: dict[str, int]  # for each promise, the cases that put it to the test and kept it
    link_rounds: int
    outside: list[int]  # the seeds in which the judge found an assumption left
    failed: list[Case]

    @property
    def exit_code(self) -> int:
        """1 if a promise broke, 3 if a case crashed or proved nothing, and otherwise 0."""
        kinds = {found.kind.partition(":")[0] for case in self.failed for found in case.failures}
        return 1 if kinds.intersection(PROMISES) else 3 if kinds else 0


def run(
    seeds: range,
    out: Path | None,
    workers: int | None = None,
    progress: Callable[[Trial], None] | None = None,
    *,
    policy: str | None = None,
) -> Outcome:
    """Try each seed. Failures are kept in the new folder `out`, or else in a temporary one.

    Shrinking takes minutes, so it is done only for `out`, or for a single seed.
    """
    probe = scenarios.from_dict({"island": [{"controllers": 1}]}, policy=policy)
    api.load_plug_ins(probe)
    policy = probe.control.policy
    with (
        folders.claim(out / "command.txt", _command(seeds, policy) + "\n") if out else nullcontext()
    ):
        outcome = _try_all(seeds, policy, workers, progress)
        if outcome.failed:
            folder = out or Path(tempfile.mkdtemp(prefix="gridsieve-fuzz-"))
            _keep(outcome, folder, SHRUNK_PER_KIND if out or len(seeds) == 1 else 0, workers)
    return outcome


def _try_all(
    seeds: range, policy: str, workers: int | None, progress: Callable[[Trial], None] | None
) -> Outcome:
    outcome = Outcome(
        first_seed=seeds.start,
        cases=len(seeds),
        policy=policy,
        held=dict.fromkeys(PROMISES, 0),
        link_rounds=0,
        outside=[],
        failed=[],
    )
    for seed, trial in zip(seeds, each(partial(_try, policy), seeds, workers), strict=True):
        for promise, status in trial.promises.items():
            outcome.held[promise] += status == "held"
        outcome.link_rounds += trial.link_rounds
        if trial.outside:
            outcome.outside.append(seed)
        if trial.failures:
            replay = _command(range(seed, seed + 1), policy)
            outcome.failed.append(Case(seed=seed, failures=trial.failures, replay=replay))
        if progress:
            progress(trial)
    return outcome


def _try(policy: str, seed: int) -> Trial:
    return attempt(generate(seed, policy))


def _keep(outcome: Outcome, out: Path, shrunk_per_kind: int, workers: int | None) -> None:
    seen: Counter[str] = Counter()
    for case in outcome.failed:
        seen[case.failures[0].kind] += 1
        case.shrunk = seen[case.failures[0].kind] <= shrunk_per_kind
        case.file = str(out / f"seed-{case.seed}.toml")
    list(each(partial(_write, outcome.policy), outcome.failed, workers))


def _write(policy: str, case: Case) -> None:
    scenario, failure = generate(case.seed, policy), case.failures[0]
    if case.shrunk:
        scenario, failure = shrink(scenario, failure, attempt)
    heading = "".join(f"# {_printable(line)}\n" for line in _in_words(failure).splitlines())
    folders.write_new(Path(case.file), heading + scenarios.dumps(scenario))


def _printable(line: str) -> str:
    """A plug-in's message may hold anything, and a TOML comment may not."""
    return "".join(letter if letter.isprintable() else " " for letter in line)


def _command(seeds: range, policy: str) -> str:
    words = ["gridsieve", "fuzz", "--start", str(seeds.start), "--seeds", str(len(seeds))]
    return shlex.join(words if policy == DEFAULT_POLICY else [*words, "--policy", policy])


def _in_words(failure: Failure) -> str:
    when = "" if failure.round is None else f", round {failure.round}"
    return f"{failure.kind}{when}: {failure.words}"


def describe(outcome: Outcome) -> str:
    lines = []
    for case in outcome.failed:
        command = shlex.join(["gridsieve", "run", case.file, "--engine", "virtual", "--out", "DIR"])
        lines += [
            f"seed {case.seed}: {_in_words(case.failures[0])}",
            f"  replay: {case.replay}",
            f"  {'shrunk' if case.shrunk else 'whole'}: {command}",
        ]
    last = outcome.first_seed + outcome.cases - 1
    lines += [
        f"Seeds {outcome.first_seed} to {last}: {len(outcome.failed)} of {outcome.cases} scenarios "
        f"failed, in {outcome.link_rounds:,} link-rounds.",
        *(
            f"  {count} {kind}"
            for kind, count in Counter(c.failures[0].kind for c in outcome.failed).most_common()
        ),
        "Put to the test and held: "
        + ", ".join(f"{promise} {count}" for promise, count in outcome.held.items()),
    ]
    if outcome.outside:
        seeds = ", ".join(map(str, outcome.outside[:10]))
        lines.append(
            f"{len(outcome.outside)} left an assumption for a time, such as seeds {seeds}."
        )
    return "\n".join(lines)
