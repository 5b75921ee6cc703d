# `compare` credited a shorter run with the harm that it never reached

A model that tested the tools compared a run with its own first 320 rounds, and got +3.80 s and three promises that only the first broke. The shifts
covered the common rounds, and those two figures each whole run.

Both now come from the incidents and violations before each island's common end, and a note gives the lengths. The verdict keeps only the earliest
violations, so with islands of unequal lengths a promise may be missed in the longer ones. The test is
`test_runs_of_two_lengths_are_compared_in_the_rounds_that_both_ran` in `tests/tools/report/test_compare.py`.
