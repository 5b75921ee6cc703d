# A few absurd numbers ended in a traceback, or in a run that stood still

A model that tested 0.4.0 found them: `--slowdown 1e308`, ratings of 1e-30 and 1e12 with dynamics, `ohm = 1e-30`, bounds nested 1,500 deep, and 2^63 seeds. Each lacked a bound on one side.

All are now refused with 2. A slowdown lies within 1e-6 to 1e6, and a rating or a line's resistance is at least 1e-12. With dynamics, the plant's own step is checked, since no one key decides it: it must be 10 ns or more. A rating of 0.01 kW beside 30 kW needs 126 ns, and 1e12 kW needs 1 ns.
The sizes are checked before a run, and not when a scenario is read, so stored folders still open.

The tests are in `test_odd_numbers.py` and `test_cli_refusals.py`.
