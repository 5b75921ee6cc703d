# `caught` was called `broken` at the seam between the judge's chunks

A model that tested the verdict gave an ammeter a fault that the stated errors can hide. Its neighbors named it in time and trusted it later, which is allowed.
A run of 4,090 rounds held, and one of 4,300 broke in round 4,096.

The judge reads a run in chunks, each with 256 rounds of history. It carried the count of unnamed rounds across the seam, but worked out
"was it ever named" from the chunk alone. A pause of one round made it forget the naming too.

`Chunk.streak` and `Chunk.accrued` now carry every long count across the seam, and a fault that can hide need be named only once. Comparing
whole verdicts across chunk sizes showed three more dependences, all in figures: margins were cut off at the length of a chunk, each chunk put its
own first five failures into words, and a sensor margin of 0 appeared in whichever chunk looked first. The old test of seams had hidden
the second, by comparing only each promise's first violation.

The tests are `tests/judge/test_judge_properties.py`, and `test_a_fault_that_the_stated_errors_can_hide_need_be_named_only_once` in `tests/judge/test_duties.py`.
