# `compare` said that a current moved by up to 5 A, when another moved by 88

A model that tested the tools drove a converter beside one of 5 kW and two of 200 kW. `compare` picked the greatest change per unit, and printed its
amperes as the most.

Shifts are now taken and ranked in volts and amperes. The test is `test_the_amperes_are_the_most_that_any_honest_converter_moved` in
`tests/tools/report/test_compare.py`. It costs nothing.
