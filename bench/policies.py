"""What a user's policy costs that adds nothing to the built-in one."""

from bench import fleets, trial, workloads
from bench.live import CORES, REAL_TIME
from bench.trial import Bench
from bench.virtual import ALIKE_CONTROLLERS, FEW_CORES, VIRTUAL

EMPTY = """
from gridsieve.control.screened import Screened

class Empty(Screened):
    def judge(self, own, neighbor):
        return None
"""


def empty(bench: Bench) -> None:
    """An empty subclass over the built-in policy: live in half a squall, and virtual at rest."""
    (file := bench.folder() / "empty.py").write_text(EMPTY)
    squall = workloads.squall(bench.controllers // 2, bench.seed, varied=bench.varied)
    resting = fleets.alike(ALIKE_CONTROLLERS, fleets.USUAL, bench.rounds, bench.seed)
    for name, scenario, options, cores in (
        ("strict time", squall, REAL_TIME, CORES),
        ("time waits", squall, (), CORES),
        ("virtual", resting, VIRTUAL, FEW_CORES),
    ):
        case = f"an empty policy, {name}"
        ours, theirs = (
            trial.run(bench, case, scenario, *options, *policy, cores=cores).cpu_us
            for policy in ((), ("--policy", f"{file}:Empty"))
        )
        bench.sheet.add(case, "CPU us of the built-in one", ours)
        bench.sheet.add(case, "CPU us", theirs)
        bench.sheet.add(case, "ratio", theirs / ours, 1.3)
