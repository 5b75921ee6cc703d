"""The virtual engine: its cost with records and judging, by size of island and by cores."""

from functools import partial

from bench import fleets, floor, processes, trial
from bench.live import CORES, LOADS
from bench.trial import Bench

VIRTUAL = ("--engine", "virtual")
FEW_CORES = 4
SIZES = {64: 1.4, 256: 3}  # each with the most that it may cost, over islands of 16
ALIKE_CONTROLLERS = 512


def cost(bench: Bench) -> None:
    """CPU of the whole command for the large fleet on 4 cores, beside the live floor."""
    for load, (draw, _) in LOADS.items():
        case = f"virtual, {bench.controllers} controllers, {load}"
        scenario = draw(bench.controllers, bench.rounds, bench.seed, uneven=True)
        work = partial(trial.run, bench, case, scenario, *VIRTUAL, cores=FEW_CORES)
        try:
            done, least = floor.around(work, bench.scratch, bench.controllers, CORES)
        except processes.FailedError as error:  # an older version may refuse one of the loads
            bench.sheet.fail(f"{case}, seed {bench.seed}: {error}")
            continue
        whole = 1e6 * done.run.cpu_seconds / bench.controllers / bench.rounds
        bench.sheet.add(case, "CPU us, the rounds alone", done.cpu_us)
        bench.sheet.add(case, "CPU us, the whole command", whole)
        bench.sheet.add(case, "s, the whole command", done.run.seconds)
        bench.sheet.add(case, "of the floor", whole / least.cpu_us, 1 / 5)


def islands(bench: Bench) -> None:
    """The cost of a controller in islands of 64 and of 256, over that in islands of 16."""
    case, costs = "virtual, by size of island", {}
    for size in (fleets.USUAL, *SIZES):
        scenario = fleets.alike(ALIKE_CONTROLLERS, size, bench.rounds, bench.seed)
        costs[size] = trial.run(bench, case, scenario, *VIRTUAL, cores=FEW_CORES).cpu_us
        bench.sheet.add(case, f"CPU us at {size}", costs[size])
    for size, most in SIZES.items():
        bench.sheet.add(
            case, f"{size} over {fleets.USUAL}", costs[size] / costs[fleets.USUAL], most
        )


def scaling(bench: Bench) -> None:
    """The whole command, judging included, for the large fleet on 1, 4, 16 and all cores."""
    case = f"virtual, {bench.controllers} controllers, by cores"
    scenario = fleets.working(bench.controllers, bench.rounds, bench.seed, uneven=True)
    for cores in sorted({min(cores, processes.cores()) for cores in (1, 4, 16, processes.cores())}):
        done = trial.run(bench, case, scenario, *VIRTUAL, cores=cores)
        bench.sheet.add(case, f"s on {cores} cores", done.run.seconds)
