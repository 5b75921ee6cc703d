# `attack` and `study` failed if another island had a program

A model that tested the tools got only inconclusive trials, and a `worst.toml` that `run` refused. One island's scenario kept every island's programs,
and the `[expect]` of the whole.

It now keeps its own programs and no gate. The test is `test_another_islands_program_and_the_gate_stay_out_of_a_search` in
`tests/tools/study/test_study_figures.py`.
