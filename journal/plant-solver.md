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

## Limits that move, and the false collapse

One converter at a share of 1.4 and a droop of 0.01, with its setpoint lowered by 0.04, landed at 0.525
where the exact answer is 0.959. At the old voltage it was at its lower limit, so nothing held the
voltage, and the solver took its longest step, 0.1. That crossed the whole band between the limits,
0.03 wide, and the operating point in it. The wrong guess had been that a step of 0.1 is too short to
jump over anything. Limits of a converter's own make the band as narrow as one likes.

| rule | what fails without it |
|---|---|
| A step ends in the middle of any band that it would cross. | A fall of the setpoint beside a converter that sits at a low ceiling still collapses. |
| After a brownout, descend again from the highest reference. | An island stays at the low operating point after a trip has ended. With low ceilings that happens at ordinary loads, not only above 1.05. |

Either rule alone mends the case of one converter. A shorter longest step was not tried: no fixed length suits every band.

A limit can also force a current (`min_kw` above 0), which would drive an unloaded island's voltage up
without end. Such a current now fades as generation does.

In 300,000 solves with references from 0 to 2, droops from 1e-4 to 0.3, random limits and loads of
up to 100 times the usual, none failed. One in ten was repeated on a fresh plant. 10 of those 30,000 gave another
operating point under load, as a grid with several stable ones may. Another 331 had no load,
where converters that carry nothing leave the voltage wherever it was.

A collapse during a run used to raise an error if no setpoints could end it. A trip or a cloud now
does that to a well-built island, and it is what the user wants to see. So it is always a result, and only
the check before the run refuses a load, with limits, trips and open lines left out.

## With limits, trips and profiles

CPU time in µs per converter-round, compiled, on a ring: the worst of three runs of
`python experiments/plant_numpy.py` on a busy AMD EPYC machine.

| converters | steady loads | every load moves every round | the same, with empty caches |
|---|---|---|---|
| 16 | 0.40 | 0.51 | 4.8 |
| 64 | 0.29 | 0.36 | 1.8 |
| 256 | 0.28 | 0.32 | 0.79 |

The solver uses no BLAS, and so gives the same bits on any number of cores.

## The model's edges

The solver works to 1e-9 per unit. A converter clips setpoints to 0 to 2, and ignores NaN; if its limits cross, the ceiling wins. Below 0.7 per unit generation
becomes a constant current, and it has faded to nothing at 1.5. A brownout ends as soon as a higher operating point exists. The test of a load before a run puts
every setpoint at `1 + droop`, or `1 − droop` for generation, and leaves out converters' own limits, trips and open lines.

A reading is rounded last, to any `resolution_v` or `resolution_a`, and controllers allow for half a step. `bias`, `drift` and `noise` add up, `stuck` hides them,
and `dead` hides everything. Adding an event or an island changes no other sensor's noise.
