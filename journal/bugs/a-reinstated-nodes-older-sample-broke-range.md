# A reinstated node's older sample broke `range`

A model that tested live runs put 22 ms between three hosts, in strict time, and reinstated liars. In the round after its reinstatement, a node had heard nobody under its new key, and reported its own newest sample. That was 2 or 3 rounds old. The judge called it outside the range, though the node's sound voltmeter had read exactly that. 0.4.0 does the same.

**Cause.** The promise is about what healthy nodes sensed. The judge asked whether the node was healthy in the round in which the plant took the sample, and not in the round in which the node had it.

**Fix.** A sample that sound sensors took before a reinstatement counts in the rounds in which `sample_age` shows it to be the healthy node's newest, up to the age of 10 rounds, beyond which the node has a measured fault. The value is the plant's, so nothing that malware made of it counts. The judge now reads `sample_age` of every live run, since a plant on the same host can be late too. The second checker in `tests/outside` has the same rule.

**Not chosen.** Counting every sample when it is used would lengthen the window for all nodes. Counting this one in the round in which it was taken would need rows that the running judge has yet to see. Keeping the node `joining` would change a controller that did nothing wrong.

**Tests.** `test_a_reinstated_node_may_report_the_older_sample_that_it_has`, which also compares the running judge with `verify`, and `test_no_other_old_sample_backs_an_estimate`.
