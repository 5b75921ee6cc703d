# A program's wrong answer passed if its node had ended

Found by a model that tested 8f5c3ec1. In strict time, the fork server waited for the line of a crashed node's program, and threw it away.

**Cause.** The check was in the node's process.

**Fix.** `Pipes` keeps the question and the answer so far in shared memory, and checks it for whoever reads. An answer is owed until it has been checked.

**Test.** `test_a_wrong_answer_counts_though_its_node_has_ended`.
