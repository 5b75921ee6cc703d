# On busy cores the judge starved, and `--fail-fast` came late

This was a known issue of 0.4.0. The judge had niceness 10, so it got a tenth of what any other program got. The live tests of a break in mid-run hid that, as they switched `os.nice` off.

Where time waits, no round can be lost to the judge, so it now keeps its priority. In strict time it still uses only idle cores, since a round that it delays is skipped.

The cost is that the judge competes with the controllers on a full machine. That was not measured.

`test_fail_fast_ends_a_run_at_the_first_broken_promise` now runs unpatched, on one core beside two busy loops.
