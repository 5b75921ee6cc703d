# `study` refused its own `prices.csv` if a bus was named `-T1`

A model that tested the tools priced the table and gave it back. The writer puts `'` before what a spreadsheet would take for a formula, and the
reader kept it.

The reader now takes it off, unless a bus has that very name. The test is `test_its_own_table_of_prices_is_read_back` in
`tests/tools/study/test_study_figures.py`.
