# After Ctrl-C or a failure, `compare` and `export` left a marker that barred the next try

A model that tested the records saw it once. A claimed folder was given back only if it held nothing else, and never after a failure of the simulator.
`compare` also drew its page outside the claim.

`tools/output.py` now removes what the tool wrote, by name, whatever ends it. `attack` and `study` use it too. SIGKILL still leaves the folder. The
tests are `test_a_comparison_that_is_cut_short_leaves_nothing` in `tests/tools/report/test_compare.py` and `test_an_export_that_is_cut_short_leaves_nothing`
in `tests/tools/report/test_export.py`.
