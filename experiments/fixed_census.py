"""Hold a census at a fixed period, where the shipped one is held when something has changed.

    python -m experiments.fixed_census

Compiled code cannot be patched, so this runs the package's Python source, and is slow.
"""

import sys
from importlib import machinery

sys.path_hooks.insert(
    0,
    machinery.FileFinder.path_hook(
        (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
        (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    ),
)
sys.path_importer_cache.clear()

from contextlib import ExitStack  # noqa: E402
from unittest.mock import patch  # noqa: E402

import numpy as np  # noqa: E402

from experiments import rivals  # noqa: E402
from gridsieve.control import census, follower, leash, upset, windows  # noqa: E402
from studies.trials import Plan, judged, table  # noqa: E402

WATCH = 600
AT_REST = 300  # rounds after a step


def trial(job):
    """The verdict, and the readings signed in a controller's 100 rounds: at rest, and before."""
    island, seed, period = job
    epochs = []
    sign = census.sign_reading

    def counted(key, origin, flags, epoch, *rest):
        epochs.append(epoch)
        return sign(key, origin, flags, epoch, *rest)

    with ExitStack() as patches:
        patches.enter_context(patch.object(census, "sign_reading", counted))
        if period:
            for module in (windows, upset, leash, follower):
                patches.enter_context(patch.object(module, "epoch_spacing", lambda size: period))
            patches.enter_context(patch.object(census.Census, "_worth_opening", lambda *_: True))
        verdict = judged(rivals.stepped(island, seed, {}, WATCH))
    resting = np.array(epochs) % WATCH >= AT_REST
    hundreds = 3 * AT_REST * verdict.controllers / 100
    return verdict, resting.sum() / hundreds, (~resting).sum() / hundreds


def main():
    plan = Plan()
    rows = []
    for island in ("degree 3 to 6", "ladder of 16"):
        for period in (None, 12, 24, 96):
            jobs = [(island, seed, period) for seed in plan.seeds(10)]
            verdicts, *rates = zip(*plan.each(trial, jobs), strict=True)
            costs = [f"{np.mean(rate):.1f}" for rate in rates]
            rows.append([island, period or "triggered", *rivals.figures(verdicts), *costs])
    table(["island", "period", *rivals.HEADER, "censuses at rest", "after a step"], rows)


if __name__ == "__main__":
    main()
