# Perfect firmware broke `caught` for lies that it was never shown

Found by a model that tested firmware which isolates at the first false value. Brief lies were overtaken by a true message, or came while the node joined. A detector in Python missed the same lies.

**Cause.** A lie counted as arrived once the controller had the datagram. Only a policy that screens sees all of those.

**Fix.** The engine traces a well-formed message that the policy or program never got as `PASSED_OVER`. That is no arrival of a lie, and no loss on the network. The liar still counts as `uncaught`.

**Test.** `test_no_mark_is_due_for_lies_that_were_never_shown`.

Listing every message would break programs that expect each neighbor once. Stored runs lack the trace, and keep their verdicts.
