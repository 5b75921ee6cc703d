# A lie that is consistent moves its converter

## The problem

The manual called `spoof` consistent. Yet `screened` found a false share of 10⁻¹² after 3 rounds, just as it found one of 0.2. A model that swept the size of the lie saw the flat curve.
[The entry on naming](naming.md) had given the cause as a feature: "The size of a `spoof` does not matter, because it is named by its setpoint, which starts afresh in each round."
That is a flaw of the attack. So the column `readings` in the comparison of defences measured a tell that only our defence looks for.

The attack was a second controller beside the real one. In each round it was given the real one's setpoint, moved to fit the lie, so its setpoint never went on from its own last message.

## The options

A message has to keep three things at once: the sample lies on the droop line, the setpoint goes on from the last one, and its move follows from the law.

| option | what happens |
|---|---|
| The second controller keeps its own setpoint, and sees the true share plus the error | It lowers its setpoint to shed the error, and nothing follows. The sample leaves the droop line, so the node calls itself `faulty`. That is the channel `sensor`. |
| It also simulates its converter | Its false share settles at the common one, and no lie is left. |
| It says that it did not steer, as `byzantine` does | No honest node says so for long. That is another tell. |
| **The real controller gets the false readings, and the converter's setpoint is moved against their error** | All three hold, because this is an honest node with a load that does not exist. |

I reasoned the first three out, and built only the last. So a lasting false share cannot be both consistent and harmless: the converter has to give as much less.
It is also what papers mean by false data on a sensor that the converter's own loop uses.

The former attack is a fair test of the doubt about a setpoint that jumps, and of the proofs against replays. It lives on for those as `tests/attacks/second_controller.py`.

## What it took

| without it | the tell |
|---|---|
| The error follows the converter's lag | A sample is off the droop line while the converter is on its way. |
| With dynamics, the share's error follows the voltage loop: at once by `settling / (settling + inertia)`, and the rest with the sum of those times | The false current leaps while the true one's miss of the droop line has the other sign. |
| The attack senses on after its event, until the error has faded | The controller reads back a setpoint that it never gave, and does not steer for a round, at any size of lie. |
| After a restart it takes the converter's setpoint for one of its own | The first message shows the true share. |

A reinstatement ends the fading at once, as the node then counts as clean. If it comes in the middle of the fading, the node may doubt its own sensors for a while: that showed in 1 of 120 drawn runs.
After a restart the attack does not know the error with which it gave the last setpoint. Under a sine, its setpoint may therefore be off by up to twice the lie.
If the sensors read in steps, a false reading lay between two, which a detector can check. I had left that, as rounding it again adds up to half a step to its miss of the droop line.
But the lie itself can be whole steps, and then only the rounds in which it comes or goes are rounded twice. In 288 runs with steps of up to 2 A and 1 V, `screened` marked no spoofer, before or after. A lie of under half a step is now none.

## What came out

In those 120 runs, on islands of 8 with 5% loss and a quarter with dynamics, no promise broke and there was no false alarm.

| lie | named before its end |
|---|---|
| share, 0.02 to 0.4 | none of 64, but for the one above |
| voltage, 0.001 and 0.003 | 0 of 25 |
| voltage, 0.01 and 0.03 | 27 of 31 |

Spoofers that flip a share of 0.6 or 1 now swing the grid, and break `agreement` as a swinging actuator does. They did no harm before, as they only talked.
`check` said which nodes would be named for "false readings in their messages". That rested on the tell, and its column is gone.

## The figures, before and after

All other cells of the two tables on `four-bus` came out as before.

| | a3b90305 | 751180d6 |
|---|---|---|
| `four-bus`, a false share of 0.2 in the `readings`: rounds to an alarm under `screened`; under `trust` | 3; 4.9 | never; never |
| the worst voltage error under `cooperative`, `screening` and `observer` | 33 V | 5.5 V, as without the lie |
| the same in Tarnvale's weather | 44 V | 5.9 V |
| spoofers named, of a share of 0.03 or 0.1 | all, in 4 rounds | none |
| of a voltage of 0.002 | all, in 4 rounds | none |
| Tarnvale's 20 spoofers that were left out | 20 | 6 |
| Tarnvale's liars with no alarm, of 17, under `screened`; under `trust` | 1; 4 to 5 | 2 to 3; 5 to 6 |
| the README's table, found if alone, at 0.4%, 0.6%, 0.8% and 1% | 0%, 54%, 96%, 97% | 4%, 59%, 99%, 100% |
| its median rounds at 0.8%, 1% and 5% | 5, 5, 5 | 12, 10, 7 |
| of 249 fuzzed runs with a `spoof`, those that fail | at least 4 | 31 |

The README's table had been of `byzantine`, which falsifies only its signed readings and was called consistent. It is now of `spoof`.
So the comparison had flattered `screened` twice: it found a lie that it cannot find, and the others suffered harm that a consistent lie does not do them.

I had expected that no false share is ever named. Of 120 lone liars with a share of 0.5, 9 were. I ran 6 of those again without the droop's error, and none was: the attack moves the setpoint by the stated droop, so the node's own check sees the rest.
Learning the true droop would end that, and was not built.

The fuzzer also found a false `broken` of my making, in 2 of those 249 runs. With `spare`, the plain lie is told in the lying rounds, and the readings stay false for some more. The judge took the arrival of those for that of a plain lie which the network had lost.

## The fuzzer's figures before and just after

[The manual](../docs/fuzz.md#results) has a later and larger sample, in which 2.3% of the usual runs fail.

These are from commit a3b90305, whose `spoof` left its converter alone. Each column has 2,500 seeds, which no tuning used. [`experiments/campaign.py run`](../experiments/campaign.py) ran them.

| runs, of 2,500 | usual | `--wide` | `--hardware` | `--channels` |
|---|---|---|---|---|
| first seed | 110000000 | 110100000 | 110200000 | 110300000 |
| **failed** | **25** | **39** | **22** | **20** |
| failed, with no `hijack`, `intercept` or `disk` event | 0 | 5 | 2 | 0 |
| `range`, `hold` or `durable` | 0 | 0 | 0 | 0 |
| `stale`, by a false alarm | 0 | 1 | 0 | 0 |
| `caught`: a broken sensor stayed trusted | 0 | 0 | 0 | 3 |
| `agreement`: share estimates apart | 15 | 18 | 12 | 10 |
| `agreement`: voltage estimates apart | 2 | 4 | 0 | 0 |
| `agreement`: true shares apart | 5 | 14 | 2 | 8 |
| `agreement`: mean voltage off | 0 | 5 | 0 | 0 |
| `safe`: a bus, with no cause | 4 | 2 | 5 | 3 |
| `safe`: a converter, with no cause | 1 | 4 | 6 | 3 |
| only unsafe with a cause | 181 | 215 | 303 | 198 |

A run can fail in several ways. A run that is only unsafe with a cause, such as an overload, has not failed, although its verdict is `broken`. No plain lie went uncaught.
In 862 million link-rounds there were four false alarms, all of [one mended ammeter](bugs/a-hidden-repair-passes-for-a-creep.md).

**With today's `spoof`, about 4% of the usual runs fail.** At 751180d6, 249 of the first 1,000 seeds had one. Of those, 31 failed, and 27 of them would not have without the converter's moves. That adds to the 1% above.
Two of those were a false `broken`, which is mended. In nearly all others the lie has a `flip` or an `every`, so the converter keeps swinging and `agreement` breaks. In one further run, five such liars made healthy meters call themselves `faulty`.

Of the first 1,000 seeds of each column, 49 fail. With the controller of 0.4.0, under the same judge, 48 do.
With all three options, 11 of 400 runs from 110400000 failed at 3222e5c8, with no false alarm. One of those was only inconclusive, as a liar in it never lied.

