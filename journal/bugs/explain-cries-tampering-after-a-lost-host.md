# `explain` cried tampering after a host was lost or replaced

A model that tested the tools found it. The verdict was 0, and `explain` said that the evidence did not stand, because it knew only scheduled crashes.

It now reads `faults.parquet` with the judge's reader, and takes each fault as the event that it counts as. A lost host's store may be absent or behind. A restart on the host's own disk still excuses nothing.

The tests are `test_explain_allows_for_a_host_that_was_lost_or_replaced` and the one after it.
