# `verify` and `report` crashed on a folder of format 2 with a damaged `faults.parquet`

A model that tested old folders emptied that file, and got a traceback that named none. The code that rebuilds arrivals read it a second time, outside the guard that turns a failure into damage.

It is now inside. The test is `test_a_damaged_table_of_faults_is_named_in_a_folder_of_format_2`.
