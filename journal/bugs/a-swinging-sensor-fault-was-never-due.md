# A sensor fault that swung was never due

A model that tested 0.4.0 from outside found this. A detector that took 450 rounds to mark a sine of 1 Hz got `caught: held`.

**Cause.** The deadline lasted only for a streak of rounds in which the sensor was far off, and a sine passes zero every 50 rounds. A duty cycle did the same.

**Fix.** Each sensor has one count, which goes on until the mark comes or the sensor has had no fault for over 50 rounds. A node's voltmeter and ammeter no longer share a deadline. False data in the shape of a step has the allowance for noise that a bias has.

**Test.** The rows `misses a sine` and `misses bursts` of `tests/judge/test_flaws_beside_nuisances.py`.

On a user's plant, one cell stayed wrong at first: its converter seemed to be at a limit, where the promise pauses the deadline. It came right with [the new reading of flags](a-swing-that-touched-a-limit-was-a-stir.md).

My first fix added bursts up as one fault, but asked for a new mark in each. A fault that the data sheet hides need be named only once, so the stock controller failed falsely. A model that tested the fix found that.
Both counts now go by the same span (`test_and_only_once_for_all_its_bursts` in `tests/judge/test_duties.py`).
It also found two true misses of the stock controller. A small bias in one round of four was never marked, which [the test for a noisy ammeter](a-small-droop-hides-a-noisy-ammeter.md) mends. With noisy sensors a mark lapses after a pause, which is an expected failure in that file.
