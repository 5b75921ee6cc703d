# In mid-run, `explain` took an injected liar for an honest observer

A model that tested the tools found it. Injected events reach `scenario.toml` only when the run is gathered, so the liar's slander counted as an honest node's failed evidence.

`explain` now takes the injected events from the log, which costs one pass over it. The test is `test_an_injected_liars_word_counts_for_nothing_while_the_run_goes_on`.
