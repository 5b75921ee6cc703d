# `explain` exited with 0 where an honest observer had isolated an honest node

A model that tested the tools found it, in the tutorial's own case. The text said FALSE, but only evidence that claimed a proof counted as a problem, and `threshold` claims none.

Every false isolation now gives status 1, as the manual says. The test is `test_an_isolation_of_an_honest_node_gives_status_1_under_any_policy`. An older test of a plug-in's hunch had expected 0.
