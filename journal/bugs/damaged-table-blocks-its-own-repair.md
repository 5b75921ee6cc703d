# A flipped bit in a table kept `gather` from making it anew

A model that tested the operator's tools found it. A node's name in `verdicts.parquet` had changed. `gather` took that for an isolation that the logs lacked, or ended in a traceback.

Tables never shrink, and the check for that believed files that the manifest showed to be altered. It now leaves those out.

The test is `test_a_damaged_table_does_not_stand_against_its_logs`. It costs nothing.
