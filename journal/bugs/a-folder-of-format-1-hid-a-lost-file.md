# A folder of format 1 hid a lost file

Found by a model that tested old folders. With a damaged file of `plant`, `export` gave nulls and status 0. With a missing file of `rounds`, `gather` replaced the only whole verdict.

**Cause.** Format 1 has no manifest. `export` dropped what the readers had found, and a missing file looked like rounds that were never run.

**Fix.** `export` fails on what the readers find. In such a folder, an island of a finished run with no lost host that has no row in one of those tables is named as damage, so the old verdict is kept.

**Tests.** `test_a_folder_of_format_1_with_a_damaged_table_is_not_exported`, and the next.
