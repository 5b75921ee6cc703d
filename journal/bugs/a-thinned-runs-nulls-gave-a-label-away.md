# A thinned run's data set gave a sensor's label away by its nulls

Found by a tester, a model. After a thinned span, only the node with a lasting fault had null `sent_sensed_*`.

**Cause.** It sends the last reading that it believed, which may date from a thinned round. An earlier mend made that null, for this node alone.

**Fix.** In such a round, the two columns are null for the whole island.

**Rejected.** Dropping those rounds would lose the rest of the run, with any later attack. Holding the reading through the span would make one up if the node had believed a sample meanwhile.

**Cost.** The healthy nodes lack these two columns in those rounds. A null still tells that some node of the island doubts its sensors, as `status` does.

**Test.** `test_thinning_makes_up_no_reading_that_a_faulty_node_sent`.
