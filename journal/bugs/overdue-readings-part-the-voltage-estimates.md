# Voltage estimates part in two fuzzed runs that held before

**Open.** A model that fuzzed its own changes to the controller found them, among 500 runs: `generate(25700012)`, where they part by 0.009, and `generate_wide(25800249)`. Both held before 0c577f4.

The cause is not traced, and no mend was tried. The suspect is that commit's wait for overdue readings, which keeps `range` where readings run out one after another. They fail without the rule for very late readings too.
If the suspect is right, `range` comes before `agreement`. The expected failure is the fuzzer's case `overdue-readings-part-the-voltage-estimates`, which is the first run, not shrunk.
