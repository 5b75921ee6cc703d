# A run with a budget could not be gathered into a new folder

A model that tested 0.4.0 got status 3 for a missing draft from `gather NEW PART`, and from `gather --hosts` on host 1. The half-made tables then barred a second try.

With a budget, rows always moved into tables span by span, to free the log's room. A folder without a log has none to free, and no `records/` in which to note its progress.

Now such a folder is gathered in a draft like any other. The test is `test_a_budgeted_run_is_gathered_into_a_new_folder`.
