"""The virtual engine: its cost with records, at two sizes and on more and more cores."""

from bench import fleets, processes, trial
from bench.live import SHAPES
from bench.trial import Bench

TARGET_US = 40
TARNVALE, HUGE = 640, 10_000
VIRTUAL = ("--engine", "virtual")


def cost(bench: Bench) -> None:
    """CPU for each controller and round, at 640 controllers and at 10,000."""
    for shape, uneven in SHAPES.items():
        case, costs = f"virtual, {shape}", []
        for controllers in (TARNVALE, HUGE):
            scenario = fleets.working(controllers, bench.rounds, bench.seed, uneven=uneven)
            costs.append(trial.run(bench, case, scenario, *VIRTUAL).cpu_us)
            bench.sheet.add(case, f"CPU us at {controllers}", costs[-1], TARGET_US)
        bench.sheet.add(case, f"{HUGE} over {TARNVALE}", costs[1] / costs[0], 1)


def scaling(bench: Bench) -> None:
    """The whole command, judging included, for the large fleet on 1, 4, 16 and all cores."""
    case = f"virtual, {bench.controllers} controllers, uneven islands"
    scenario = fleets.working(bench.controllers, bench.rounds, bench.seed, uneven=True)
    for cores in sorted({min(cores, processes.cores()) for cores in (1, 4, 16, processes.cores())}):
        done = trial.run(bench, case, scenario, *VIRTUAL, cores=cores)
        bench.sheet.add(case, f"s on {cores} cores", done.run.seconds)
        bench.sheet.add(case, f"CPU us on {cores} cores", done.cpu_us, TARGET_US)
