# Reinstating one of two liars counted the other twice

A model that tested the pages in Chromium reinstated one node of a hijack of two, and the verdict had three liars.
The hijack goes on for the other node as a new event, and the judge listed a liar for each node and event.

A hijack that begins as the same lie of the same node ends now counts with that one, from its first lie and with the better of their fates. Its duties are judged as before.
The test is `test_reinstating_one_of_two_liars_counts_the_other_once` in `tests/tools/report/test_report_truth.py`.
