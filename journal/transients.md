# Screening a converter that has not settled

## The problem

Every sample had to lie on its droop line. The built-in plant settles within a round, so healthy samples always did. On a rig of four averaged buck converters,
[a load step of 8% marked two of them `faulty`](bugs/a-load-step-marked-real-converters-faulty.md).

A transient is not small beside a fault. An ammeter that is 0.15 off misses the line by 0.0075, and must be marked within 50 rounds. That rig's 48 V converters sag by 0.03 after a step, and take 250 ms to settle.
And a rig's data sheet says nothing of its loops.

## The options

Only the last was built. The figures for the others are estimates.

| rule | why not |
|---|---|
| Wait some rounds after a step, or ask that a miss lasts so long | Loads that never rest switch it off, and no one time suits both a 20 Hz loop and the 50 rounds. |
| A bound that decays, from the size of the current's step | It must decay as slowly as the slowest converter. With the means behind it, a fault that begins with a step shows after about 55 rounds. |
| Learn the converter's response, by a Kalman filter or a bank of models | The first transient comes before any learning, so it needs the bounds below anyway. A fault teaches it wrongly, and that outlasts the repair. |
| **Bound the loop's own equation** | Chosen. |

A PI loop's current is `kp` times its error plus `ki` times the error's integral. Differentiated, that is `miss + settling · miss' + inertia · droop · current' = 0`. The two times are unknown, but bounded and positive.
So the slopes give an interval for the miss at rest, with a sign: a rising current excuses only a voltage that is too low. An ammeter's bias moves the current and the miss the same way, and shows at once.
The interval closes as soon as things stand still, however large the step was. The equation is linear, so the old tests of one sample and of the running means apply to it unchanged.

The settled plant keeps the exact tests. It is known to have no transient, and a calm round there does no more work than a few branches.

## What the first form lacked

Each row adds to those above it. The draws changed a little between rows, so compare only roughly.

| form | runs with a false doubt | faults marked after over 40 rounds |
|---|---|---|
| the settled plant's tests | 51 of 100 | |
| the equation, with room for what happens between two samples | 5 of 200 | 23 in 200 runs, 14 of them noisy ammeters |
| count leaps that only one sensor shows, and do not steer by them | 36 of 600 | 10 in 400 |
| such a leap counts only if the other sensors have been still for some samples | 12 of 600 | |
| it takes two samples to narrow the interval; wider bounds | 10 of 1,200 | 28 in 600 |
| leave out grids that swing by themselves; take the mean of the slopes, not of their intervals | 1 of 1,099 | 20 in 551 |
| the means take every sample, and no longer skip the unsettled ones | 5 of 2,170 | 16 in 551 |
| not kept: half the room for what happens between samples | 5 of 1,099 | 9 in 551 |

- **Noise has no mean,** and a noisy ammeter looks like a load that leaps. But a true leap moves the lines or the voltage too. My first count took each sample by itself, and a sample just after a step shows only the current.
- **Steering hid faults.** A node that acts on a false reading moves its true current, which then excuses the miss. A voltmeter that was 0.1 off took 8 rounds to mark, and drove a share to 2.5 meanwhile. With the hold it takes one or two.
- **I expected skipping unsettled samples to keep the means clean.** It did, but slopes cancel only in a mean without gaps.
- **A line's inductance** breaks Ohm's law, and a step at the far end may not show at this end until the next sample. So a line is judged a round late.

The product's own plant with dynamics then came, and the fuzzer's data sheets found five more faults. My model had used only the default sensors.

| fault | mend |
|---|---|
| With exact sensors, a miss of 1e-6 was a fault. The loop overshoots each small step of its setpoint alike. | The setpoint's lag may be negative, and the interval has a least width. |
| The hold never ended after a repair, as the miss never fell under an exact sensor's room. | It ends when the miss is under half the leap. |
| A meter took a line's small inductive drop for a dispute. | It gets the same room as the others. |
| Noise or a step in the ammeter hid a true slope, or gave it the wrong sign. | The slopes have a room of their own. |
| A stated lag is in series with the loop. | It counts toward the settling time, twice. |

Room for a noisy slope grows with the bound on the inertia. So a simulated plant gets its own times, three times over, which are mostly far shorter than a rig's bounds.

On the seeds from 20,000, five loops of 20 or 30 Hz were then still marked under moving loads. The equation lacked the capacitor's current, which no ammeter reads. The change of the voltage's slope stands for it.
That mended all five. On fresh seeds, late faults were about as many as before: 144 of 3,162, against 145 of 3,141.

## Results

[experiments/transients.py](../experiments/transients.py) draws rings of four converters at 48 to 750 V, with voltage loops of 20 to 300 Hz, capacitors over a range of 30, and lines of up to 10 ms.
Loads move by up to 0.7 of a rating, at any moment of a round. Faults begin 0 to 50 rounds after the loads do, and half are just over the least size that `caught` names.
These are the seeds 30,000 to 33,999, which guided no change. The last column is the settled plant's tests on the seeds 10,000 to 10,999.

| loads | runs with a false doubt | faults marked after over 40 rounds, or never | false doubts before |
|---|---|---|---|
| at rest | 0 of 529 | 2 of 441 | 4 of 119 |
| one step, and back | 0 of 546 | 1 of 488 | 89 of 120 |
| a ramp | 0 of 479 | 5 of 416 | 29 of 124 |
| a random walk | 0 of 518 | 8 of 457 | 59 of 131 |
| a swing | 0 of 523 | 25 of 459 | 60 of 138 |
| a step every 1 to 25 rounds | 3 of 523 | 63 of 470 | 119 of 141 |
| a random leap in every round | 3 of 487 | 40 of 431 | 99 of 120 |

The median fault is marked after 5 rounds or fewer in every row. Five of the six false doubts are of converters whose droop has a filter of 16 ms, and four of those passed for a noisy ammeter. The sixth is a doubt along lines of 10 ms, which I did not trace.

Another 395 draws are left out, because a share passed 0.6 before any load moved. In those that I looked at, the steering law swings on stiff converters whose droop has a filter. The screen may mark those too.

I also gave dynamics to the fuzzer's seeds 71,000,000 to 71,000,249, usual and wide, and every third one a voltage loop of 10, 30, 50 or 300 Hz. Three of the 500 runs had a false alarm, all at 10 Hz.
Two are one island, which swings between 0.6 and 0.97 by itself. I did not trace the third, the wide seed 71000136. In all, 20 runs failed, and 4 of those had the default loop.

On the settled plant, 500 usual and 500 wide seeds from 33,000,000 failed 14 times both at 9cd4876 and with these changes, on the same seeds. That was before [one of them was mended](bugs/a-slow-converter-stayed-faulty-after-a-restart-and-a-repair.md).
Taking a sample costs about 80 ns there, as before, and about 600 ns on a plant with dynamics (compiled, least of 30 tries on a busy machine).

## Told speeds

That left 6 false doubts in 3,605 runs, 3 false alarms in 500 fuzzed runs, and 144 late marks of 3,162. I expected that telling each node its own loop would mend most of both.
By itself it mended almost nothing. On the recorded samples of 1,859 of those runs, mostly the restless ones, bounds of twice the true values gave 7 false doubts for 6, and 136 late marks for 152.
Two thirds of the late ones were noisy sensors, and five of the six false ones passed for that. So the rule for noise was the weak part.

| cause | mend |
|---|---|
| The wide seed 71000136 has a lag of 200 ms. That is in series with the loop, and a first-order equation fails where the setpoint turns around. | The lag is stated, so the miss is taken against the lagged setpoint. |
| A filtered droop answers a leap by less than the voltmeter's noise. The rule took that noise off, and saw no answer. | It no longer does, and the least answer follows from the stated filter and capacitor. |
| One sample just after a step, where the capacitor carries the current, closed the interval of a running mean. | It takes two samples to narrow that too. |

| rule for noise, on those recordings | runs with a false doubt, told and not | late, told and not |
|---|---|---|
| a count of lone leaps, as before | 7, 6 | 136, 152 |
| running means of each sensor's moves | 89, 55 | 84, 113 |
| the same with the lines' currents, and twice the margin | 2, 0 | 136, 201 |
| **a cumulative sum of what is unexplained** | see below | |

A mean remembers one large step for 40 rounds, so noise that began with a step was marked late. A cumulative sum forgets it at once. Healthy nodes reached 3.3 least faults in it, and the threshold is 5.
Its first form marked many nodes of a fuzzed island: a loop of 10 Hz takes back a swell of 0.3 at a steady current. So only a change of the voltage's slope counts.

These are the seeds 50,000 to 51,999, which guided no change. Of them, 203 swing by themselves.

| loads | runs with a false doubt | faults marked after over 40 rounds: told | not told |
|---|---|---|---|
| at rest, a step, a ramp or a walk | 0 of 1,053 | 0 of 941 | 4 |
| a swing | 0 of 274 | 6 of 245 | 9 |
| a step every 1 to 25 rounds | 0 of 245 | 25 of 224 | 30 |
| a random leap in every round | 0 of 225 | 15 of 200 | 24 |

No run had a false doubt, told or not, and with a fault or without. Late marks fell from 4.6% to 2.9% where the loop is told, and to 4.2% where it is not.

[Two worlds](../tests/control/test_two_transient_worlds.py) show that no rule gets both to zero: loads that vary as much, but leap four times a round, give every node the very samples of a biased or noisy sensor.
That does not show that each of the late marks above is forced, as those loads step at most once a round.

Two false alarms were left: the seed 71000172 at 10 Hz, and 93000739 with `--hardware`. Those grids swing between about 0.55 and 1.4 within each round, and for ten rounds the samples catch only their troughs.
No mean of such samples says anything, so a node whose voltage and currents keep leaping together makes no test of its droop line.
That mends the second. In the first, two far nodes see the swing only as a slow drift of 0.06, and are still marked.

The fuzzer then showed a drift that was marked late with the default loop. The running mean's baseline had been taken while the start still blurred it, and stayed that wide. It now sharpens.
Reading that code showed a worse case: a hidden fault that was mended during a long transient was missed as a step, and then counted as a creep for good. The memory of steps now skips blurred means.

## Ripple in step with the rounds

[Those far nodes](bugs/a-swing-that-beats-with-the-rounds-marks-healthy-converters.md) sampled an alias. I had taken that for a matter of unstable grids. But a single-phase inverter on 50 Hz draws at 100 Hz, which is just the rounds' rate.
With `--hum`, one load has a sine of 0.02 to 0.15 of a rating, at 50 to 300 Hz. A third of those stable grids had a false doubt.

| option | why not, or why |
|---|---|
| Sensors that give each round's mean | Not built. It delays the law's input by half a round, and a converter that touches its limit within the round is off its line in the mean too. |
| Sampling at a random instant | Not built. The alias becomes noise, which is a fault too, and Ohm's law needs both ends at one instant. |
| **A peak detector on each sensor** | Chosen. A sample is within its ripple of the round's mean, whatever the frequency, and the law's inputs stay as they are. |

Only the ripple beyond the change between two samples counts, and only if two rounds in a row have it. So one load step gets no more room than before.

| form, on the seeds from 60,000 | runs with a false doubt |
|---|---|
| no peak detectors | 65 of 194 |
| one ripple for the voltage, and one for all ammeters | 2 of 194. A step of the converter's current hid a line's ripple. |
| the lines have a ripple of their own | 1 of 387. At 150 Hz the samples alternate, and passed for a noisy ammeter. |
| one sensor's ripple explains another's leaps, and never its own | 0 of 194, with that one |

These are the seeds 70,000 to 70,999 with `--told`, which guided no change. A noisy sensor's noise also fills its own peak detector here.

| | without peak detectors | with them |
|---|---|---|
| hum: runs with a false doubt | 319 of 947 | 1 |
| no hum: faults marked after over 40 rounds, or never | 34 of 811 | 39 |
| hum: the same | | 126 of 864 |

A hum of 0.15 ranges over twice the least fault of an ammeter, and hides such a fault. Only a sensor that averages would show it.
The one false doubt is of a converter that feeds 0.9 of its output current forward and filters its droop over 16 ms. Its current ranges over 0.31 and its voltage over 0.0003, which is just what a noisy ammeter gives.
Three such converters were doubted in the runs with hum and a fault too. [That is mended](bugs/an-inverters-ripple-passed-for-a-noisy-ammeter.md). One run without hum, 70062, has a doubt with or without peak detectors. [That is mended too](bugs/a-far-converters-droop-broke-ohms-law.md).

`fuzz --hardware` had no false alarm on the 2,000 seeds from 98,000,000. Its 26 failures, three of them of `caught`, are all failures of the same kinds without peak detectors.
The next 2,000, from 99,000,000, had 23 failures and no false alarm. One [broke `range`](bugs/another-converters-steps-biased-an-asked-share.md). After that mend, 2,000 from 99,100,000 had 17, all of `agreement` or `safe`.

The five expected failures for late marks under loads that leap in every round stay. In none was the fault marked within 199 rounds: with instant samples, with peak detectors, or with each round's mean fed to the same rules.
The room that hides them comes from the leaps between samples, and not from what happens within a round. A rule that needs less would have to know the loop, and not only bounds on it.

`screen` then disagreed with the run on a ringing grid, since a log had no ripple. `export` now writes it, and `screen` reads it.
