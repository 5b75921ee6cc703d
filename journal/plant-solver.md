# Solving the plant: compiled sparse Newton, not NumPy

The plant runs every round in both engines. In a live run it wakes after hundreds of controllers
have been through the caches. The aim was 1 to 2 µs per converter-round at 16 converters, and the
same bits on any number of cores.

## Options

1. NumPy, with a dense inverse kept between rounds (`experiments/plant_numpy.py`). It has no faults,
   brownouts or line search, which flatters it.
2. Typed Python compiled by mypyc, with a sparse star-mesh factorisation kept between rounds.

µs per converter-round on a ring, the range of four runs of that script on a busy AMD EPYC machine.
Cold means that 128 MiB were written before each step. The two agree within 1e-9.

| converters | compiled, warm | NumPy, warm | compiled, cold | NumPy, cold |
|---|---|---|---|---|
| 16 | 0.24 to 0.44 | 2.1 to 3.8 | 2.1 to 3.2 | 17 to 22 |
| 64 | 0.26 to 0.30 | 0.7 to 1.1 | 0.8 to 1.0 | 4.3 to 5.3 |
| 256 | 0.18 to 0.30 | 0.4 to 0.6 | 0.4 to 0.5 | 1.6 to 2.6 |

The compiled one wins by 6 to 11 times at 16 converters, needs no BLAS, and keeps NumPy out of the
plant's process. With wholly cold caches it misses the aim at 16. Uncompiled it costs 7 to 9 µs and
gave the same bits in a run with faults, load steps and current limits.

The plan was to set the factorisation up with SciPy. A minimum-degree order in plain Python turned
out to be 25 lines. With it, `precheck` of 10,000 controllers with three load steps takes 0.04 s.

## Brownout or abort

Under a hijack, a baseline policy can drive converters to opposite limits, and a constant-power load
then has no solution. Aborting there would leave the most interesting runs without a verdict. So
loads turn resistive below 0.7 and generation fades above 1.3. The bus currents are then the gradient
of a potential that always has a minimum, and Newton steps with a line search find it. In 300,000
solves with random references from 0 to 2, droops from 1e-4 to 0.3, and loads from generation to
100 times the usual, none failed, and solving again moved no voltage by more than 2e-11.

Why 0.7 and not 0.5: with every converter at its limit of 1.5, a low operating point exists whenever
the load exceeds 1.5 times the knee. At 0.5, an island loaded to 0.8 could stay browned out after
the attack had ended. At 0.7 that takes a load of 1.05, which is outside the promises anyway.

An island is refused only if it browns out with every converter helping.

## What went wrong

mypyc types the start of `sum()` as an int, so `sum(vec[float])` passed every test uncompiled and
raised `TypeError` compiled. The plant uses `math.fsum`, and its tests are worth running both ways.
