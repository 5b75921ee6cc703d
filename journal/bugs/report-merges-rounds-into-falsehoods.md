# A long report drew an isolation before its hijack, and a peak in the wrong round

A model that tested the pages in Chromium ran 20,000 rounds. A node hijacked in round 12347 was cut off from 12344, and the readout gave 131% in a
round that had 31%. Verdicts and extremes were both moved to the edges of columns of five rounds.

Spans now keep their true ends; if there are too many, the shortest breaks are closed. Each extreme keeps its round, and a reading among merged rounds
names the round that it is of. The tests are the first two in `tests/tools/report/test_report_long_runs.py`. The thinning's test of a spike now asks for its
very round.
