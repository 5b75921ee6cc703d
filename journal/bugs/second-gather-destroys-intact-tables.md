# A second `gather` replaced good tables with smaller ones after a log was damaged

A model that tested the records found it. One flipped bit in the log of a killed and gathered run, and the next `gather` sealed tables without that segment: three isolations became none.

Any log file at all counted as proof that the tables could be made again. Now `run.json` lists the segments that incomplete tables were made of, and they give way only to a superset.
Folders of 0.2.0 have no list, so there the draft must have at least as many rows for each island, and every isolation. Counting alone was my first idea for all folders, but a lost segment can hide behind another host's log that arrives at the same time.

The tests are `test_tables_stay_if_their_logs_have_lost_a_segment` and the seeded `test_no_sequence_of_gatherings_and_kills_lessens_what_a_folder_held`.
While a listed segment is missing, no other log is added either. `gather` says so, and a new folder takes what there is.
