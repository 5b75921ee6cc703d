# Real syncs of 6 to 10 rounds gave a false `broken` on `caught`

A model that tested live runs found it. The engine recorded each, and the judge dropped them like short gaps. An isolation can wait for two, which is its whole deadline.

They now count as the slow disk that the manual says they are. Like any delay of up to 10 rounds, they do not end the quiet.
The test is `test_so_do_syncs_of_under_10_rounds_but_they_do_not_end_the_quiet`.
