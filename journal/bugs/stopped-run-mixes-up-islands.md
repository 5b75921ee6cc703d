# In a stopped run, `export` and `report` paired islands with other islands' records

A model that tested the verdict stopped a virtual run before a small island, listed first, had begun. `export` then labelled a liar `normal`.
With islands of unequal sizes, `report` and `export` ended in a traceback.

The judge's list of islands leaves out those that ran no round. Four tools took a place in that list for a place in the scenario.

`Archive.dossier` now takes the island's name, so the mistake cannot be written. The test is
`test_each_island_is_exported_and_drawn_with_its_own_events` in `tests/judge/test_stopped_runs.py`. It costs nothing.
