# The data set of `export`

**Problem.** For Tarnvale, `export` wrote 1.1 GB from a folder of 113 MB. Its data set had no line currents, no setpoints and nothing by link, and it took no sweep.

## Size

Nearly all of that was CSV of tables that the folder already has. Those now need `--csv`. With two more tables, in zstd with split bytes, the export was 225 MB.
The script that reproduces compare-amperes-not-greatest reads `plant.csv`, so it needs that option too, and passes with it.
Since the records are rounded it is 61 MB, from a folder of 34 MB. The table of links has over four times the rows of `labelled` in under half its room, because its rows go by sender and so repeat their values side by side.

## Line currents

| option | cost |
|---|---|
| Record them | About 1.3 bytes for each in every row of every run, where a row has 12 to 16. |
| Ohm's law on the true voltages | Not what a sensor read, and blind to a broken line sensor. |
| **Step the plant again under the recorded setpoints** | Chosen. The whole export takes 9 s of CPU for Tarnvale. |

The second plant must give the recorded voltages and shares in each round, or that round's line currents are null. So a later plant, or a restarted host, gives gaps and not wrong numbers. A live run of `four-bus` had none.

## A sweep

A sweep keeps no rows, as it may have a million runs. `export` makes each run again from its `replay` command, and refuses one whose figures differ.
That could run a stranger's plug-in, which `export` has promised never to do, so plug-ins need `--run-code`.

## Rows that need a choice

At a limit, `sent_*` has the node's asked share, and while it doubts its sensors the last readings that it believed. Faults from `verify --outside` are labelled with their slack. An attack that only drives its converter is not `lying`, except for a plug-in's in a folder of 0.2.0.

In `carried`, the first of several lies in one round counts. On a link without delay, `received` is about the datagram of the round before. In `readings`, the setpoint is the one that the converter followed, and the ripples come from `peaks`. A sweep's export is refused if a run comes out differently.
