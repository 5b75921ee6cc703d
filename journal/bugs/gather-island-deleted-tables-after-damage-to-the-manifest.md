# With a damaged manifest, `gather --island` deleted the other islands' tables

The model that mended `gather` read this in the code, and showed it in a test. A damaged manifest read as one that lists nothing. Adding an island then removed every table file that the new manifest did not list.

Now no island is added beside a damaged manifest. All tables are made anew if the logs are whole, and otherwise they stay.
The test is `test_a_damaged_manifest_costs_no_table_that_was_added_before`.
